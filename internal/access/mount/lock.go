//go:build linux

package mount

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sync/semaphore"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/access/vfs/meta"
	"forkguard.dev/forkguard/internal/sys/proc"
)

// This file serves flock and fcntl. Each owner's lock on a file is a verified lock
// of the client's, so it holds between machines. The mount also keeps the ranges
// itself, to settle conflicts among its own programs without a server, and to
// lock files that have been removed. fence.go has what a lock means for writes.

// closeGrace is how long a call that may not wait for a lock waits all the same,
// if the lock's file may just have been closed. The kernel tells a mount of the
// last close only after that has returned, and flock ends no sooner.
const closeGrace = 150 * time.Millisecond

// A lockKey names one owner's lock of one kind on one file.
type lockKey struct {
	file  uint64 // see lockedAs
	kind  client.LockKind
	owner uint64 // the kernel's number for a process, or the handle for flock
}

// A fileLock is what one owner holds. But for key, shared and inUse, which never
// change, and the atomic fields, it is guarded by fileSystem.mu.
type fileLock struct {
	key    lockKey
	serial uint64
	shared *client.Lock
	// inUse is held in part by each update that the lock fences, and in whole to unlock.
	inUse *semaphore.Weighted

	forfeited atomic.Bool // it counts as lost, though shared is not: see forfeitDatabase
	// firstCalls counts those that are taking it while its owner holds nothing. No page is that owner's work until they end.
	firstCalls atomic.Int32

	storing sync.Mutex // guards stored, and is taken before fileSystem.mu
	stored  string     // its file in the home, if it has one: see package holders

	ranges  []client.Range // they stay when the lock is lost, until its owner lets go
	local   bool           // the file was removed before this was taken, so shared holds nothing
	node    *node
	unlocks int    // that are under way
	pid     uint32 // the process that took it, or 0 if that cannot be seen
	calls   int    // that are taking it now
	// through has the ranges by the handle that each was last taken through. The kernel may
	// give a closed file's number as an owner to another before it reports that close.
	through map[uint64][]client.Range
	// dropped has the nodes whose writes under it were given up, until an unlock has reported that.
	dropped []*node
	// outdated is set once it is lost, and its node is known not to show the newest version.
	outdated bool
	// showsWaitFor is the range that it shows other machines this mount to be waiting for, or nil: see waiters.go.
	showsWaitFor *client.Range
}

// isExclusive reports whether some range of l is. The caller holds mu.
func (l *fileLock) isExclusive() bool {
	return slices.ContainsFunc(l.ranges, func(r client.Range) bool { return r.Exclusive })
}

func (l *fileLock) lost() bool {
	select {
	case <-l.shared.Lost():
		return true
	default:
		return l.forfeited.Load()
	}
}

// add records that l has taken r through a handle. The caller holds mu.
func (l *fileLock) add(r client.Range, handle uint64) {
	l.remove(r)
	l.ranges = including(l.ranges, r)
	l.through[handle] = including(l.through[handle], r)
}

// remove records that l has given up r. The caller holds mu.
func (l *fileLock) remove(r client.Range) {
	l.ranges = without(l.ranges, r)
	for handle, ranges := range l.through {
		l.through[handle] = without(ranges, r)
		if len(l.through[handle]) == 0 {
			delete(l.through, handle)
		}
	}
}

func rangeOf(lk *fuse.FileLock) client.Range {
	return client.Range{Start: lk.Start, End: min(lk.End, endOfLocks-1) + 1, Exclusive: lk.Typ == syscall.F_WRLCK}
}

func describeLock(r client.Range, pid uint32) fuse.FileLock {
	lk := fuse.FileLock{Start: r.Start, End: min(r.End-1, math.MaxInt64), Typ: syscall.F_RDLCK, Pid: pid}
	if r.Exclusive {
		lk.Typ = syscall.F_WRLCK
	}
	return lk
}

// conflicts reports whether two owners cannot hold a and b at once.
func conflicts(a, b client.Range) bool {
	return a.Start < b.End && b.Start < a.End && (a.Exclusive || b.Exclusive)
}

// without returns what is left of ranges outside r.
func without(ranges []client.Range, r client.Range) (left []client.Range) {
	for _, held := range ranges {
		if held.Start < r.Start {
			left = append(left, client.Range{Start: held.Start, End: min(held.End, r.Start), Exclusive: held.Exclusive})
		}
		if held.End > r.End {
			left = append(left, client.Range{Start: max(held.Start, r.End), End: held.End, Exclusive: held.Exclusive})
		}
	}
	return left
}

// uncovered returns the parts of r that lie in none of ranges.
func uncovered(r client.Range, ranges []client.Range) []client.Range {
	parts := []client.Range{r}
	for _, held := range ranges {
		parts = without(parts, held)
	}
	return parts
}

// including returns ranges with r in place of what it overlaps, joined to its neighbours.
func including(ranges []client.Range, r client.Range) (all []client.Range) {
	for _, held := range without(ranges, r) {
		touches := held.End == r.Start || held.Start == r.End
		if touches && held.Exclusive == r.Exclusive {
			r.Start = min(r.Start, held.Start)
			r.End = max(r.End, held.End)
		} else {
			all = append(all, held)
		}
	}
	return append(all, r)
}

// lockedAs returns the number that names n's file in a lockKey. Only a file that
// was removed before it was saved has no ID. The caller holds mu.
func (n *node) lockedAs() uint64 { return cmp.Or(n.info.ID, meta.Inode(&n.info)) }

// keyFor says whose lock a request is about. The caller holds mu.
func keyFor(n *node, in *fuse.LkIn) lockKey {
	if in.LkFlags&fuse.FUSE_LK_FLOCK != 0 {
		return lockKey{file: n.lockedAs(), kind: client.FileLock, owner: in.Fh}
	}
	return lockKey{file: n.lockedAs(), kind: client.RangeLock, owner: in.Owner}
}

// conflict returns a lock of another owner on this mount that is in the way of r.
// One that is lost is in the way only on its own node, but there of every lock that would
// show a newer version, since its owner may still be reading the old. The caller holds mu.
func (f *fileSystem) conflict(n *node, key lockKey, r client.Range) (fuse.FileLock, bool) {
	for _, other := range f.locks {
		if other.key == key || other.key.file != key.file || other.key.kind != key.kind {
			continue
		}
		lost := other.lost()
		for _, held := range other.ranges {
			if (!lost || other.node == n) && (other.outdated || conflicts(held, r)) {
				return describeLock(held, other.pid), true
			}
		}
	}
	return fuse.FileLock{}, false
}

func (f *fileSystem) GetLk(interrupt <-chan struct{}, in *fuse.LkIn, out *fuse.LkOut) fuse.Status {
	return f.serve(interrupt, &in.InHeader, func(ctx context.Context, n *node) error {
		r := rangeOf(&in.Lk)
		f.mu.Lock()
		key := keyFor(n, in)
		found, blocked := f.conflict(n, key, r)
		hasEntry := !n.gone && n.info.ID != 0
		f.mu.Unlock()
		out.Lk = fuse.FileLock{Typ: syscall.F_UNLCK}
		if blocked {
			out.Lk = found
			return nil
		}
		var shared *client.Lock
		if hasEntry {
			l := f.useLock(n, in)
			defer f.doneWith(l)
			shared = l.shared
		} else if rival, err := f.findRival(ctx, n); rival != nil { // A lock would be on that.
			shared = f.client.NewLock(f.pathOf(n), rival.ID, key.kind)
		} else {
			return err
		}
		holder, err := shared.Test(ctx, r)
		if holder != nil {
			out.Lk = describeLock(holder.Range, 0) // Its process is on another machine.
		}
		if meta.IsElsewhere(err) {
			return nil
		}
		return err
	})
}

func (f *fileSystem) SetLk(interrupt <-chan struct{}, in *fuse.LkIn) fuse.Status {
	return f.serve(interrupt, &in.InHeader, func(ctx context.Context, n *node) error {
		return f.setLock(ctx, n, in, nil)
	})
}

func (f *fileSystem) SetLkw(interrupt <-chan struct{}, in *fuse.LkIn) fuse.Status {
	return f.serve(interrupt, &in.InHeader, func(ctx context.Context, n *node) error {
		// Any signal ends the wait for a lock, as programs use alarm to limit it.
		waiting, stop := context.WithCancel(ctx)
		defer stop()
		go func() {
			select {
			case <-interrupt:
				stop()
			case <-waiting.Done():
			}
		}()
		return f.setLock(ctx, n, in, waiting)
	})
}

// setLock takes or releases a range. It waits for other owners only as long as
// waiting lasts, and not at all if that is nil.
func (f *fileSystem) setLock(ctx context.Context, n *node, in *fuse.LkIn, waiting context.Context) error {
	if in.Lk.Typ == syscall.F_UNLCK {
		f.mu.Lock()
		l := f.locks[keyFor(n, in)]
		f.mu.Unlock()
		err := f.unlock(ctx, l, rangeOf(&in.Lk))
		if errors.As(err, new(unsavedAtUnlock)) {
			f.mu.Lock()
			defer f.mu.Unlock()
			n.noteTold(in.Fh)
		}
		return err
	}
	if err := f.identify(ctx, n); err != nil {
		return err
	}
	if err := f.awaitEarlierUnlocks(ctx, n, in); err != nil {
		return err
	}
	err := errLostEarly
	for err == errLostEarly {
		err = f.addRange(ctx, n, in, waiting)
	}
	return err
}

// errLostEarly says that a lock went to another machine before its owner had been told of it.
var errLostEarly = errors.New("the lock was lost while it was being taken")

// addRange makes one attempt at the lock that a request asks for.
func (f *fileSystem) addRange(ctx context.Context, n *node, in *fuse.LkIn, waiting context.Context) error {
	r := rangeOf(&in.Lk)
	l := f.useLock(n, in)
	defer f.doneWith(l)
	if l.forfeited.Load() {
		return client.ErrLockLost
	}
	if err := f.yieldForChange(ctx, l, r, waiting != nil); err != nil {
		return err
	}
	wasHeld := f.holds(l)
	if !wasHeld {
		l.firstCalls.Add(1)
	}
	err := f.acquire(ctx, l, in, waiting)
	if !wasHeld {
		if err == nil {
			f.collectLatePages(ctx, l)
		}
		l.firstCalls.Add(-1)
	}
	if errors.Is(err, client.ErrLockLost) && f.forgetIfLostEarly(l) {
		return errLostEarly
	}
	if err != nil {
		return err
	}
	for _, open := range append(f.openSiblings(n), n) {
		if l.key.kind == client.RangeLock || f.isAskersDraft(open, in) {
			f.shareDraft(ctx, open)
		}
	}
	err = cmp.Or(f.storeHolding(l, f.handle(in.Fh)), f.showNewestToAll(ctx, n), f.showNewestWAL(ctx, l, r))
	if err == nil {
		err = f.showNewestMapped(ctx, l, proc.Thread(in.Pid))
	}
	if err != nil && !wasHeld {
		f.mu.Lock()
		defer f.mu.Unlock()
		f.startUnlock(l, r) // The program is told that it has no lock.
	}
	return err
}

// shareDraft keeps what was done to n before a lock from undoing what other
// machines write under their locks from now on. The caller holds no lock.
func (f *fileSystem) shareDraft(ctx context.Context, n *node) {
	var cut bool
	_ = n.with(ctx, func() error { // If ctx has ended, the lock's call fails next.
		f.mu.Lock()
		defer f.mu.Unlock()
		if d := n.draft; d != nil && !n.refused && f.isLocked(n) {
			d.locked = true
			f.underLocks[n] = struct{}{}
			cut = d.truncated
		}
		return nil
	})
	if cut {
		f.saveCutNow(ctx, n)
	}
}

// awaitEarlierUnlocks lets a request start from what its owner's unlocks leave. One
// that was interrupted goes on, and its owner's number may be another process's by now.
func (f *fileSystem) awaitEarlierUnlocks(ctx context.Context, n *node, in *fuse.LkIn) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	l := f.locks[keyFor(n, in)]
	if l == nil {
		return nil
	}
	return f.awaitUnlocks(ctx, l)
}

// awaitUnlocks waits until no unlock of l is under way. The caller holds mu, which is
// let go of meanwhile.
func (f *fileSystem) awaitUnlocks(ctx context.Context, l *fileLock) error {
	for l.unlocks > 0 && ctx.Err() == nil {
		released := f.lockReleased
		f.mu.Unlock()
		select {
		case <-released:
		case <-ctx.Done():
		}
		f.mu.Lock()
	}
	return ctx.Err()
}

// identify sees to it that an open file has an entry, whose ID can name its locks.
func (f *fileSystem) identify(ctx context.Context, n *node) error {
	// The servers check the lock's path, so they must have any deferred rename.
	if err := f.queue.Drain(ctx); err != nil || f.infoOf(n).ID != 0 {
		return err
	}
	if err := cmp.Or(f.flush(ctx, n), f.queue.Drain(ctx)); err != nil || f.infoOf(n).ID != 0 {
		return err
	}
	return f.showNewest(ctx, n)
}

// showNewestToAll is showNewest for every descriptor of n's file, but for those that keep
// the version which the holder of a lost lock may still be reading.
func (f *fileSystem) showNewestToAll(ctx context.Context, n *node) error {
	hasLostLock := func(sibling *node) bool { return len(f.lostOn(sibling)) > 0 }
	for _, open := range append(slices.DeleteFunc(f.openSiblings(n), hasLostLock), n) {
		if err := f.showNewest(ctx, open); err != nil {
			return err
		}
		f.forgetOvertaking(open, false)
	}
	return nil
}

// showNewestMapped brings the other files up to date that a new holder may store to through a mapping. Their
// pages are saved whole, so with old bytes in them they could only be refused: see pagesUndo.
func (f *fileSystem) showNewestMapped(ctx context.Context, l *fileLock, holder proc.Thread) error {
	files := map[*node]proc.FileID{}
	f.mu.Lock()
	for _, h := range f.handles {
		if n := h.node; h.reads && h.writes && n.hasPages && !n.isNew && n.lockedAs() != l.key.file {
			files[n] = f.conn.FileID(n.inode())
		}
	}
	f.mu.Unlock()
	if len(files) == 0 {
		return nil
	}
	mapped := holder.SharedMappings()
	for n, id := range files {
		if slices.Contains(mapped, id) && len(f.lostOn(n)) == 0 {
			_ = f.showNewest(ctx, n) // A failure is for those who write that file to hear of.
		}
	}
	return ctx.Err()
}

// showNewest brings an open file up to date for a program that has locked it.
func (f *fileSystem) showNewest(ctx context.Context, n *node) error {
	f.snapshot.Expire()
	f.mu.Lock()
	rewrites := n.draft != nil && n.draft.truncated
	f.mu.Unlock()
	if rewrites {
		f.collectPages(ctx, n) // What becomes of the truncation depends on what was written after it.
	}
	err := n.with(ctx, func() error {
		f.mu.Lock()
		gone := n.gone
		if n.draft != nil && n.draft.lostItsLock() {
			n.dropFenced()
		}
		f.mu.Unlock()
		if gone {
			return nil
		}
		return f.catchUp(ctx, n)
	})
	return cmp.Or(err, f.lowerSize(ctx, n), f.freshPages(ctx, n), f.showSize(ctx, n))
}

// useLock returns the lock that a request is about. The caller must call doneWith.
func (f *fileSystem) useLock(n *node, in *fuse.LkIn) *fileLock {
	f.mu.Lock()
	defer f.mu.Unlock()
	key := keyFor(n, in)
	l := f.locks[key]
	if l == nil {
		l = &fileLock{key: key, serial: f.next(), inUse: semaphore.NewWeighted(wholeGate), through: map[uint64][]client.Range{}}
		l.shared = f.client.NewLock(n.path(), n.info.ID, key.kind)
		f.locks[key] = l
	}
	l.calls++
	l.node = n
	l.pid = cmp.Or(l.pid, in.Lk.Pid)
	return l
}

func (f *fileSystem) doneWith(l *fileLock) {
	f.mu.Lock()
	defer f.mu.Unlock()
	l.calls--
	f.forgetIfEmpty(l)
}

// forgetIfEmpty drops a lock that nobody holds or wants. The caller holds mu.
func (f *fileSystem) forgetIfEmpty(l *fileLock) {
	if len(l.ranges) == 0 && l.calls == 0 && l.unlocks == 0 && f.locks[l.key] == l {
		delete(f.locks, l.key)
	}
}

// forgetIfLostEarly drops l if it is lost while its owner holds nothing, and reports whether it did.
func (f *fileSystem) forgetIfLostEarly(l *fileLock) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	if !l.lost() || len(l.ranges) > 0 {
		return false
	}
	if f.locks[l.key] == l {
		delete(f.locks, l.key)
	}
	return true
}

func (f *fileSystem) holds(l *fileLock) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return len(l.ranges) > 0
}

// yieldForChange does what must come before a lock is changed from one mode to
// the other. A downgrade lets readers in, so it saves. A flock that waits for an
// upgrade lets go first, as on Linux, or two of them would wait for each other.
func (f *fileSystem) yieldForChange(ctx context.Context, l *fileLock, r client.Range, waits bool) error {
	f.mu.Lock()
	changesMode := slices.ContainsFunc(l.ranges, func(held client.Range) bool {
		return held.Exclusive != r.Exclusive && conflicts(held, r)
	})
	f.mu.Unlock()
	switch {
	case changesMode && !r.Exclusive:
		return f.saveUnder(ctx, l)
	case changesMode && waits && l.key.kind == client.FileLock:
		return f.unlock(ctx, l, r)
	}
	return nil
}

// acquire adds the range of a request to what l holds.
func (f *fileSystem) acquire(ctx context.Context, l *fileLock, in *fuse.LkIn, waiting context.Context) error {
	r := rangeOf(&in.Lk)
	handle := in.Fh
	f.mu.Lock()
	mayBeClosing := l.key.kind == client.FileLock || f.closingLocks > 0
	f.mu.Unlock()
	if waiting != nil {
		f.yieldToWaiters(waiting, l, r)
	}
	released, err := f.take(ctx, l, r, handle, l.shared.TryLock)
	if err == syscall.EAGAIN {
		if err := f.saveBeforeWaiting(ctx, l, in); err != nil {
			return err
		}
	}
	if err != syscall.EAGAIN || waiting == nil && !mayBeClosing {
		return err
	}
	gaveUp := syscall.EINTR
	if waiting == nil {
		grace, stop := context.WithTimeout(ctx, closeGrace)
		defer stop()
		waiting = grace
		gaveUp = syscall.EAGAIN
	}
	wait := func(_ context.Context, r client.Range) error { return f.waitInSight(waiting, l, r) }
	for err == syscall.EAGAIN && waiting.Err() == nil {
		if released != nil {
			select {
			case <-released:
			case <-waiting.Done():
				return gaveUp
			}
		}
		released, err = f.take(ctx, l, r, handle, wait)
	}
	if err != nil && waiting.Err() != nil {
		return gaveUp
	}
	return err
}

// saveBeforeWaiting saves what the asker has done to l's file under no lock, once another owner
// is found to be in the way. Saved later, it would undo what that owner has yet to write.
func (f *fileSystem) saveBeforeWaiting(ctx context.Context, l *fileLock, in *fuse.LkIn) error {
	f.mu.Lock()
	asked := l.node
	f.mu.Unlock()
	for _, n := range append(f.openSiblings(asked), asked) {
		if !f.isAskersDraft(n, in) {
			continue
		}
		var early bool
		err := n.with(ctx, func() error {
			f.mu.Lock()
			defer f.mu.Unlock()
			early = n.draft != nil && !n.draft.merges() && !n.refused
			if early {
				n.draft.locked = true // The save keeps what that owner has saved already.
				f.underLocks[n] = struct{}{}
			}
			return nil
		})
		if early {
			err = f.flushOwn(ctx, n)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// isAskersDraft reports whether n has a draft that is known to be the work of the process
// that asks for a lock, or to have come through its descriptor.
func (f *fileSystem) isAskersDraft(n *node, in *fuse.LkIn) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	d := n.draft
	return d != nil && (slices.Contains(d.handles, in.Fh) || d.wasWrittenBy(in.Lk.Pid))
}

// isLocked reports whether a program on this mount has a lock on n's file that holds
// between machines. The caller holds mu.
func (f *fileSystem) isLocked(n *node) bool {
	for _, l := range f.locks {
		if l.key.file == n.lockedAs() && len(l.ranges) > 0 && !l.local {
			return true
		}
	}
	return false
}

// isLockedInPart reports whether programs on this mount have range locks on n's file that
// leave other machines free to lock some byte from an offset on.
func (f *fileSystem) isLockedInPart(n *node, from uint64) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	var held []client.Range
	for _, l := range f.locks {
		if l.key.file == n.lockedAs() && l.key.kind == client.RangeLock && !l.local {
			held = append(held, l.ranges...)
		}
	}
	return len(held) > 0 && len(uncovered(client.Range{Start: from, End: endOfLocks}, held)) > 0
}

// isBlocked reports whether what is held on this mount keeps l from having r. The caller holds mu.
func (f *fileSystem) isBlocked(n *node, l *fileLock, r client.Range) bool {
	_, blocked := f.conflict(n, l.key, r)
	return blocked || f.joinsWALElsewhere(l, r)
}

// take asks for r through a handle, and fails with EAGAIN if another owner is in the way.
// If that owner is on this mount, the channel is closed when any lock is next released.
func (f *fileSystem) take(ctx context.Context, l *fileLock, r client.Range, handle uint64, ask func(context.Context, client.Range) error) (released <-chan struct{}, err error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	n := l.node
	granted := false
	for err == nil && !f.isBlocked(n, l, r) {
		var local bool
		f.mu.Unlock()
		local, err = f.takeShared(ctx, l, r, ask)
		if err == nil {
			granted = true
			err = f.noteOutdated(ctx, n)
		}
		f.mu.Lock()
		if err != nil {
			break
		}
		// An unlock by the same owner may have taken away what was granted. And the
		// answer may have shown that another owner's lock is lost.
		err = f.awaitUnlocks(ctx, l)
		stillHeld := local || len(uncovered(r, l.shared.Ranges())) == 0
		if err == nil && stillHeld && !f.isBlocked(n, l, r) {
			l.add(r, handle)
			l.local = local
			f.wakeLockWaiters() // A downgrade releases too.
			return nil, nil
		}
	}
	if granted {
		l.unlocks++
		go f.release(l, uncovered(r, l.ranges)) // If this fails, the device has stopped.
	}
	switch {
	case err == nil:
		return f.lockReleased, syscall.EAGAIN
	case errors.Is(err, client.ErrLocked):
		return nil, syscall.EAGAIN
	}
	return nil, err
}

// lostOn returns the lost locks that are still held through n.
func (f *fileSystem) lostOn(n *node) (lost []*fileLock) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, l := range f.locks {
		if l.node == n && len(l.ranges) > 0 && l.lost() {
			lost = append(lost, l)
		}
	}
	return lost
}

// noteOutdated marks the lost locks on n if its file has other contents by now.
func (f *fileSystem) noteOutdated(ctx context.Context, n *node) error {
	lost := f.lostOn(n)
	if len(lost) == 0 {
		return nil
	}
	return n.with(ctx, func() error {
		newest, err := f.newest(ctx, n)
		if err != nil && !meta.IsMissing(err) {
			return err
		}
		f.mu.Lock()
		defer f.mu.Unlock()
		for _, l := range lost {
			l.outdated = l.outdated || err != nil || newest.Tree != n.info.Tree
		}
		return nil
	})
}

// takeShared asks the servers for r, unless the file has been removed.
func (f *fileSystem) takeShared(ctx context.Context, l *fileLock, r client.Range, ask func(context.Context, client.Range) error) (local bool, err error) {
	for {
		f.mu.Lock()
		n := l.node
		at := n.path()
		local = l.local
		if len(l.ranges) == 0 {
			local = n.gone
		}
		f.mu.Unlock()
		if local {
			return true, nil
		}
		l.shared.SetPath(at)
		if err := ask(ctx, r); !meta.IsElsewhere(err) {
			return false, err
		}
		err := n.with(ctx, func() error { return f.relocate(ctx, n, at) })
		if err != nil && !meta.IsMissing(err) {
			return false, err
		}
	}
}

// wakeLockWaiters has the calls that wait for a lock on this mount look again.
// The caller holds mu.
func (f *fileSystem) wakeLockWaiters() {
	close(f.lockReleased)
	f.lockReleased = make(chan struct{})
}

// unlock saves what was written under l, which may be nil, and releases r. It
// does release if the save fails, and goes on without the caller if ctx ends.
func (f *fileSystem) unlock(ctx context.Context, l *fileLock, r client.Range) error {
	if l == nil {
		return nil
	}
	f.mu.Lock()
	done := f.startUnlock(l, r)
	f.mu.Unlock()
	select {
	case err := <-done:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// startUnlock saves and releases in the background. Until that has ended, l is granted
// nothing, or it would be released too. The caller holds mu.
func (f *fileSystem) startUnlock(l *fileLock, ranges ...client.Range) <-chan error {
	l.unlocks++
	done := make(chan error, 1)
	go func() {
		saved := f.saveUnder(f.life, l)
		if saved != nil || l.lost() {
			f.dropUnsaved(l)
		}
		if l.lost() {
			f.Logger.Warn("a lost lock is being released", "lock", f.describe(l))
		}
		f.forfeitDatabase(l)
		if saved != nil {
			saved = unsavedAtUnlock{saved}
		}
		done <- cmp.Or(saved, f.release(l, ranges))
	}()
	return done
}

// An unsavedAtUnlock says why an unlock has dropped writes. Their descriptors report that too.
type unsavedAtUnlock struct{ error }

func (e unsavedAtUnlock) Unwrap() error { return e.error }

// release gives up ranges, and so ends an unlock that has been counted in l.unlocks.
func (f *fileSystem) release(l *fileLock, ranges []client.Range) error {
	defer f.dropHolding(l)
	err := l.inUse.Acquire(f.life, wholeGate)
	if err == nil {
		defer l.inUse.Release(wholeGate)
	}
	for _, r := range ranges {
		if err == nil {
			err = l.shared.Unlock(f.life, r)
		}
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, r := range ranges {
		given := []client.Range{r}
		if err != nil {
			given = uncovered(r, l.shared.Ranges()) // The rest is left for a later unlock, or the close.
		}
		for _, part := range given {
			l.remove(part)
		}
	}
	l.unlocks--
	f.forgetIfEmpty(l)
	f.wakeLockWaiters()
	if errors.Is(err, client.ErrLockLost) {
		return nil // If that has cost a write, saveUnder has said so.
	}
	return err
}

// unlockAtClose releases a process's fcntl locks on a file, as closing any
// descriptor of that file does.
func (f *fileSystem) unlockAtClose(ctx context.Context, n *node, in *fuse.FlushIn) error {
	f.mu.Lock()
	l := f.locks[lockKey{file: n.lockedAs(), kind: client.RangeLock, owner: in.LockOwner}]
	f.mu.Unlock()
	err := f.unlock(ctx, l, client.WholeFile(false))
	reportsLoss := l != nil && l.lost() && !f.handle(in.Fh).hasWritten
	if errors.As(err, new(unsavedAtUnlock)) && !reportsLoss {
		return nil // Those writes were not this descriptor's, and an error would have it repeat its own.
	}
	return err
}

// unlockHandle releases the locks that belong to a handle, and not to a process.
func (f *fileSystem) unlockHandle(handle uint64) {
	var unlocks []<-chan error
	f.mu.Lock()
	for _, l := range f.locks {
		ranges := l.through[handle]
		if len(ranges) == 0 {
			continue
		}
		if len(l.through) == 1 {
			ranges = []client.Range{client.WholeFile(false)} // That cannot be refused.
		}
		unlocks = append(unlocks, f.startUnlock(l, ranges...))
	}
	f.closingLocks += len(unlocks)
	f.mu.Unlock()
	for _, done := range unlocks {
		if err := <-done; err != nil && f.life.Err() == nil {
			f.Logger.Error("releasing the lock of a closed file failed", "error", err)
		}
		f.mu.Lock()
		f.closingLocks--
		f.mu.Unlock()
	}
}
