//go:build linux

package vfs

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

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
// change, and the atomic fields, it is guarded by mu.
type fileLock struct {
	key    lockKey
	serial uint64
	shared *client.Lock
	// inUse is held in part by each update that the lock fences, and in whole to unlock.
	inUse *semaphore.Weighted

	forfeited atomic.Bool // it counts as lost, though shared is not: see forfeitDatabase
	// firstCalls counts those that are taking it while its owner holds nothing. No page is that owner's work until they end.
	firstCalls atomic.Int32

	storing sync.Mutex // guards stored, and is taken before mu
	stored  string     // its file in the home, if it has one: see package holders

	ranges  []client.Range // they stay when the lock is lost, until its owner lets go
	local   bool           // the file was removed before this was taken, so shared holds nothing
	closed  bool           // its only handle has ended, so nobody works under it while it is being released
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

// The locker takes and releases locks for programs, with the saves and reads that go with that.
type locker struct {
	*shared
	table    *nodeTable
	locks    *lockTable
	reader   *reader
	pages    *pageCache
	versions *versions
	saver    *saver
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
	l.closed = false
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
func keyFor(n *node, in *LockRequest) lockKey {
	if in.Kind == client.FileLock {
		return lockKey{file: n.lockedAs(), kind: client.FileLock, owner: in.Handle}
	}
	return lockKey{file: n.lockedAs(), kind: client.RangeLock, owner: in.Owner}
}

// conflict returns a lock of another owner on this mount that is in the way of r.
// One that is lost is in the way only on its own node, but there of every lock that would
// show a newer version, since its owner may still be reading the old. The caller holds mu.
func (lt *lockTable) conflict(n *node, key lockKey, r client.Range) *Lock {
	for _, other := range lt.locks {
		if other.key == key || other.key.file != key.file || other.key.kind != key.kind {
			continue
		}
		lost := other.lost()
		for _, held := range other.ranges {
			if (!lost || other.node == n) && (other.outdated || conflicts(held, r)) {
				return &Lock{held, other.pid}
			}
		}
	}
	return nil
}

func (f *FS) GetLk(in *LockRequest) (found *Lock, status syscall.Errno) {
	status = f.serve(byDescriptor, &in.Request, func(ctx context.Context, n *node) error {
		r := in.Range
		f.mu.Lock()
		key := keyFor(n, in)
		found = f.locks.conflict(n, key, r)
		hasEntry := !n.gone && n.info.ID != 0
		f.mu.Unlock()
		if found != nil {
			return nil
		}
		var holder *client.LockHolder
		var err error
		if hasEntry {
			l := f.locks.useLock(n, in)
			defer f.locks.doneWith(l)
			_, err = f.locker.askShared(ctx, l, r, func(ctx context.Context, r client.Range) (err error) {
				holder, err = l.shared.Test(ctx, r)
				return err
			})
		} else if rival, findErr := f.reader.findRival(ctx, n); rival != nil { // A lock would be on that.
			holder, err = f.client.NewLock(f.table.pathOf(n), rival.ID, key.kind).Test(ctx, r)
		} else {
			return findErr
		}
		if holder != nil {
			found = &Lock{Range: holder.Range} // Its process is on another machine.
		}
		if meta.IsElsewhere(err) {
			return nil
		}
		return err
	})
	return found, status
}

func (f *FS) SetLk(in *LockRequest) syscall.Errno {
	return f.serve(byDescriptor, &in.Request, func(ctx context.Context, n *node) error {
		return f.locker.setLock(ctx, n, in, nil)
	})
}

func (f *FS) SetLkw(in *LockRequest) syscall.Errno {
	return f.serve(byDescriptor, &in.Request, func(ctx context.Context, n *node) error {
		// Any signal ends the wait for a lock, as programs use alarm to limit it.
		waiting, stop := context.WithCancel(ctx)
		defer stop()
		go func() {
			select {
			case <-in.Interrupt:
				stop()
			case <-waiting.Done():
			}
		}()
		return f.locker.setLock(ctx, n, in, waiting)
	})
}

// setLock takes or releases a range. It waits for other owners only as long as
// waiting lasts, and not at all if that is nil.
func (lc *locker) setLock(ctx context.Context, n *node, in *LockRequest, waiting context.Context) error {
	if in.Unlock {
		lc.mu.Lock()
		l := lc.locks.locks[keyFor(n, in)]
		lc.mu.Unlock()
		err := lc.unlock(ctx, l, in.Range)
		if errors.As(err, new(unsavedAtUnlock)) {
			lc.mu.Lock()
			defer lc.mu.Unlock()
			n.noteTold(in.Handle)
		}
		return err
	}
	if err := lc.identify(ctx, n); err != nil {
		return err
	}
	if err := lc.locks.awaitEarlierUnlocks(ctx, n, in); err != nil {
		return err
	}
	err := errLostEarly
	for err == errLostEarly {
		err = lc.addRange(ctx, n, in, waiting)
	}
	return err
}

// errLostEarly says that a lock went to another machine before its owner had been told of it.
var errLostEarly = errors.New("the lock was lost while it was being taken")

// addRange makes one attempt at the lock that a request asks for.
func (lc *locker) addRange(ctx context.Context, n *node, in *LockRequest, waiting context.Context) error {
	r := in.Range
	l := lc.locks.useLock(n, in)
	defer lc.locks.doneWith(l)
	if l.forfeited.Load() {
		return client.ErrLockLost
	}
	if err := lc.yieldForChange(ctx, l, r, waiting != nil); err != nil {
		return err
	}
	wasHeld := lc.locks.holds(l)
	if !wasHeld {
		l.firstCalls.Add(1)
	}
	err := lc.acquire(ctx, l, in, waiting)
	if !wasHeld {
		if err == nil {
			lc.collectLatePages(ctx, l)
		}
		l.firstCalls.Add(-1)
	}
	if errors.Is(err, client.ErrLockLost) && lc.locks.forgetIfLostEarly(l) {
		return errLostEarly
	}
	if err != nil {
		return err
	}
	for _, open := range append(lc.table.openSiblings(n), n) {
		if l.key.kind == client.RangeLock || lc.isAskersDraft(open, in) {
			lc.shareDraft(ctx, open)
		}
	}
	err = cmp.Or(lc.locks.storeHolding(l, lc.table.handle(in.Handle)), lc.showNewestToAll(ctx, n), lc.showNewestWAL(ctx, l, r))
	if err == nil {
		err = lc.showNewestMapped(ctx, l, proc.Thread(in.PID))
	}
	if err != nil && !wasHeld {
		lc.mu.Lock()
		defer lc.mu.Unlock()
		lc.startUnlock(l, r) // The program is told that it has no lock.
	}
	return err
}

// shareDraft keeps what was done to n before a lock from undoing what other
// machines write under their locks from now on. The caller holds no lock.
func (lc *locker) shareDraft(ctx context.Context, n *node) {
	var cut bool
	_ = n.with(ctx, func() error { // If ctx has ended, the lock's call fails next.
		lc.mu.Lock()
		defer lc.mu.Unlock()
		if d := n.draft; d != nil && !n.refused && lc.locks.isLocked(n) {
			d.locked = true
			lc.table.underLocks[n] = struct{}{}
			cut = d.truncated
		}
		return nil
	})
	if cut {
		lc.saver.saveCutNow(ctx, n)
	}
}

// awaitEarlierUnlocks lets a request start from what its owner's unlocks leave. One
// that was interrupted goes on, and its owner's number may be another process's by now.
func (lt *lockTable) awaitEarlierUnlocks(ctx context.Context, n *node, in *LockRequest) error {
	lt.mu.Lock()
	defer lt.mu.Unlock()
	l := lt.locks[keyFor(n, in)]
	if l == nil {
		return nil
	}
	return lt.awaitUnlocks(ctx, l)
}

// awaitUnlocks waits until no unlock of l is under way. The caller holds mu, which is
// let go of meanwhile.
func (lt *lockTable) awaitUnlocks(ctx context.Context, l *fileLock) error {
	for l.unlocks > 0 && ctx.Err() == nil {
		released := lt.lockReleased
		lt.mu.Unlock()
		select {
		case <-released:
		case <-ctx.Done():
		}
		lt.mu.Lock()
	}
	return ctx.Err()
}

// identify sees to it that an open file has an entry, whose ID can name its locks.
func (lc *locker) identify(ctx context.Context, n *node) error {
	// The servers check the lock's path, so they must have any deferred rename.
	if err := lc.reader.queue.Drain(ctx); err != nil || lc.table.infoOf(n).ID != 0 {
		return err
	}
	if err := cmp.Or(lc.saver.flush(ctx, n), lc.reader.queue.Drain(ctx)); err != nil || lc.table.infoOf(n).ID != 0 {
		return err
	}
	return lc.showNewest(ctx, n)
}

// showNewestToAll is showNewest for every descriptor of n's file, but for those that keep
// the version which the holder of a lost lock may still be reading.
func (lc *locker) showNewestToAll(ctx context.Context, n *node) error {
	hasLostLock := func(sibling *node) bool { return len(lc.locks.lostOn(sibling)) > 0 }
	for _, open := range append(slices.DeleteFunc(lc.table.openSiblings(n), hasLostLock), n) {
		if err := lc.showNewest(ctx, open); err != nil {
			return err
		}
		lc.table.forgetOvertaking(open, false)
	}
	return nil
}

// showNewestMapped brings the other files up to date that a new holder may store to through a mapping. Their
// pages are saved whole, so with old bytes in them they could only be refused: see pagesUndo.
func (lc *locker) showNewestMapped(ctx context.Context, l *fileLock, holder proc.Thread) error {
	files := map[*node]proc.FileID{}
	lc.mu.Lock()
	for _, h := range lc.table.writableHandles() {
		if n := h.node; h.reads && n.hasPages && !n.isNew && n.lockedAs() != l.key.file {
			files[n] = lc.conn.FileID(n.inode())
		}
	}
	lc.mu.Unlock()
	if len(files) == 0 {
		return nil
	}
	mapped := holder.SharedMappings()
	for n, id := range files {
		if slices.Contains(mapped, id) && len(lc.locks.lostOn(n)) == 0 {
			_ = lc.showNewest(ctx, n) // A failure is for those who write that file to hear of.
		}
	}
	return ctx.Err()
}

// showNewest brings an open file up to date for a program that has locked it.
func (lc *locker) showNewest(ctx context.Context, n *node) error {
	lc.reader.snapshot.Expire()
	lc.mu.Lock()
	rewrites := n.draft != nil && n.draft.truncated
	lc.mu.Unlock()
	if rewrites {
		lc.pages.collectPages(ctx, n) // What becomes of the truncation depends on what was written after it.
	}
	err := n.with(ctx, func() error {
		isLost := n.draft != nil && n.draft.lostItsLock()
		if isLost {
			lc.versions.keepIfBystander(n)
		}
		lc.mu.Lock()
		gone := n.gone
		if isLost {
			n.dropFenced()
		}
		lc.mu.Unlock()
		if gone {
			return nil
		}
		return lc.versions.catchUp(ctx, n)
	})
	return cmp.Or(err, lc.pages.lowerSize(ctx, n), lc.pages.freshPages(ctx, n), lc.pages.showSize(ctx, n))
}

// useLock returns the lock that a request is about. The caller must call doneWith.
func (lt *lockTable) useLock(n *node, in *LockRequest) *fileLock {
	lt.mu.Lock()
	defer lt.mu.Unlock()
	key := keyFor(n, in)
	l := lt.locks[key]
	if l == nil {
		l = &fileLock{key: key, serial: lt.table.next(), inUse: semaphore.NewWeighted(wholeGate), through: map[uint64][]client.Range{}}
		l.shared = lt.client.NewKeptLock(n.path(), n.info.ID, key.kind)
		lt.locks[key] = l
	}
	l.calls++
	l.node = n
	l.pid = cmp.Or(l.pid, in.Process)
	return l
}

func (lt *lockTable) doneWith(l *fileLock) {
	lt.mu.Lock()
	defer lt.mu.Unlock()
	l.calls--
	lt.forgetIfEmpty(l)
}

// forgetIfEmpty drops a lock that nobody holds or wants. The caller holds mu.
func (lt *lockTable) forgetIfEmpty(l *fileLock) {
	if len(l.ranges) == 0 && l.calls == 0 && l.unlocks == 0 && lt.locks[l.key] == l {
		delete(lt.locks, l.key)
	}
}

// forgetIfLostEarly drops l if it is lost while its owner holds nothing, and reports whether it did.
func (lt *lockTable) forgetIfLostEarly(l *fileLock) bool {
	lt.mu.Lock()
	defer lt.mu.Unlock()
	if !l.lost() || len(l.ranges) > 0 {
		return false
	}
	if lt.locks[l.key] == l {
		delete(lt.locks, l.key)
	}
	return true
}

func (lt *lockTable) holds(l *fileLock) bool {
	lt.mu.Lock()
	defer lt.mu.Unlock()
	return len(l.ranges) > 0
}

// yieldForChange does what must come before a lock is changed from one mode to
// the other. A downgrade lets readers in, so it saves. A flock that waits for an
// upgrade lets go first, as on Linux, or two of them would wait for each other.
func (lc *locker) yieldForChange(ctx context.Context, l *fileLock, r client.Range, waits bool) error {
	lc.mu.Lock()
	changesMode := slices.ContainsFunc(l.ranges, func(held client.Range) bool {
		return held.Exclusive != r.Exclusive && conflicts(held, r)
	})
	lc.mu.Unlock()
	switch {
	case changesMode && !r.Exclusive:
		return lc.saveUnder(ctx, l)
	case changesMode && waits && l.key.kind == client.FileLock:
		return lc.unlock(ctx, l, r)
	}
	return nil
}

// acquire adds the range of a request to what l holds.
func (lc *locker) acquire(ctx context.Context, l *fileLock, in *LockRequest, waiting context.Context) error {
	r := in.Range
	handle := in.Handle
	lc.mu.Lock()
	mayBeClosing := l.key.kind == client.FileLock || lc.locks.closingLocks > 0
	lc.mu.Unlock()
	if waiting != nil {
		lc.yieldToWaiters(waiting, l, r)
	}
	released, err := lc.take(ctx, l, r, handle, l.shared.TryLock)
	if err == syscall.EAGAIN {
		if err := lc.saveBeforeWaiting(ctx, l, in); err != nil {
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
	wait := func(_ context.Context, r client.Range) error { return lc.waitInSight(waiting, l, r) }
	for err == syscall.EAGAIN && waiting.Err() == nil {
		if released != nil {
			select {
			case <-released:
			case <-waiting.Done():
				return gaveUp
			}
		}
		released, err = lc.take(ctx, l, r, handle, wait)
	}
	if err != nil && waiting.Err() != nil {
		return gaveUp
	}
	return err
}

// saveBeforeWaiting saves what the asker has done to l's file under no lock, once another owner
// is found to be in the way. Saved later, it would undo what that owner has yet to write.
func (lc *locker) saveBeforeWaiting(ctx context.Context, l *fileLock, in *LockRequest) error {
	lc.mu.Lock()
	asked := l.node
	lc.mu.Unlock()
	for _, n := range append(lc.table.openSiblings(asked), asked) {
		if !lc.isAskersDraft(n, in) {
			continue
		}
		var early bool
		err := n.with(ctx, func() error {
			lc.mu.Lock()
			defer lc.mu.Unlock()
			early = n.draft != nil && !n.draft.merges() && !n.refused
			if early {
				n.draft.locked = true // The save keeps what that owner has saved already.
				lc.table.underLocks[n] = struct{}{}
			}
			return nil
		})
		if early {
			err = lc.saver.flushOwn(ctx, n)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// isAskersDraft reports whether n has a draft that is known to be the work of the process
// that asks for a lock, or to have come through its descriptor.
func (lc *locker) isAskersDraft(n *node, in *LockRequest) bool {
	lc.mu.Lock()
	defer lc.mu.Unlock()
	d := n.draft
	return d != nil && (slices.Contains(d.handles, in.Handle) || d.wasWrittenBy(in.Process))
}

// isLocked reports whether a program on this mount has a lock on n's file that holds
// between machines. The caller holds mu.
func (lt *lockTable) isLocked(n *node) bool {
	for _, l := range lt.locks {
		if l.key.file == n.lockedAs() && len(l.ranges) > 0 && !l.local {
			return true
		}
	}
	return false
}

// isLockedInPart reports whether programs on this mount have range locks on n's file that
// leave other machines free to lock some byte from an offset on.
func (lt *lockTable) isLockedInPart(n *node, from uint64) bool {
	lt.mu.Lock()
	defer lt.mu.Unlock()
	var held []client.Range
	for _, l := range lt.locks {
		if l.key.file == n.lockedAs() && l.key.kind == client.RangeLock && !l.local {
			held = append(held, l.ranges...)
		}
	}
	return len(held) > 0 && len(uncovered(client.Range{Start: from, End: EndOfLocks}, held)) > 0
}

// isBlocked reports whether what is held on this mount keeps l from having r. The caller holds mu.
func (lt *lockTable) isBlocked(n *node, l *fileLock, r client.Range) bool {
	return lt.conflict(n, l.key, r) != nil || lt.joinsWALElsewhere(l, r)
}

// take asks for r through a handle, and fails with EAGAIN if another owner is in the way.
// If that owner is on this mount, the channel is closed when any lock is next released.
func (lc *locker) take(ctx context.Context, l *fileLock, r client.Range, handle uint64, ask func(context.Context, client.Range) error) (released <-chan struct{}, err error) {
	lc.mu.Lock()
	defer lc.mu.Unlock()
	n := l.node
	granted := false
	for err == nil && !lc.locks.isBlocked(n, l, r) {
		var local bool
		lc.mu.Unlock()
		local, err = lc.askShared(ctx, l, r, ask)
		if err == nil {
			granted = true
			err = lc.noteOutdated(ctx, n)
		}
		lc.mu.Lock()
		if err != nil {
			break
		}
		// An unlock by the same owner may have taken away what was granted. And the
		// answer may have shown that another owner's lock is lost.
		err = lc.locks.awaitUnlocks(ctx, l)
		stillHeld := local || len(uncovered(r, l.shared.Ranges())) == 0
		if err == nil && stillHeld && !lc.locks.isBlocked(n, l, r) {
			l.add(r, handle)
			l.local = local
			lc.locks.wakeLockWaiters() // A downgrade releases too.
			return nil, nil
		}
	}
	if granted {
		l.unlocks++
		go lc.locks.release(l, uncovered(r, l.ranges)) // If this fails, the device has stopped.
	}
	switch {
	case err == nil:
		return lc.locks.lockReleased, syscall.EAGAIN
	case errors.Is(err, client.ErrLocked):
		return nil, syscall.EAGAIN
	}
	return nil, err
}

// lostOn returns the lost locks that are still held through n.
func (lt *lockTable) lostOn(n *node) (lost []*fileLock) {
	lt.mu.Lock()
	defer lt.mu.Unlock()
	for _, l := range lt.locks {
		if l.node == n && len(l.ranges) > 0 && l.lost() {
			lost = append(lost, l)
		}
	}
	return lost
}

// noteOutdated marks the lost locks on n if its file has other contents by now.
func (lc *locker) noteOutdated(ctx context.Context, n *node) error {
	lost := lc.locks.lostOn(n)
	if len(lost) == 0 {
		return nil
	}
	return n.with(ctx, func() error {
		newest, err := lc.reader.newest(ctx, n)
		if err != nil && !meta.IsMissing(err) {
			return err
		}
		lc.mu.Lock()
		defer lc.mu.Unlock()
		for _, l := range lost {
			l.outdated = l.outdated || err != nil || newest.Tree != n.info.Tree
		}
		return nil
	})
}

// askShared asks the servers about r wherever l's file is by now, unless the file has been removed.
func (lc *locker) askShared(ctx context.Context, l *fileLock, r client.Range, ask func(context.Context, client.Range) error) (local bool, err error) {
	for {
		lc.mu.Lock()
		n := l.node
		at := n.path()
		local = l.local
		if len(l.ranges) == 0 {
			local = n.gone
		}
		lc.mu.Unlock()
		if local {
			return true, nil
		}
		l.shared.SetPath(at)
		if err := ask(ctx, r); !meta.IsElsewhere(err) {
			return false, err
		}
		err := n.with(ctx, func() error { return lc.reader.relocate(ctx, n, at) })
		if err != nil && !meta.IsMissing(err) {
			return false, err
		}
	}
}

// wakeLockWaiters has the calls that wait for a lock on this mount look again.
// The caller holds mu.
func (lt *lockTable) wakeLockWaiters() {
	close(lt.lockReleased)
	lt.lockReleased = make(chan struct{})
}

// unlock saves what was written under l, which may be nil, and releases r. It
// does release if the save fails, and goes on without the caller if ctx ends.
func (lc *locker) unlock(ctx context.Context, l *fileLock, r client.Range) error {
	if l == nil {
		return nil
	}
	lc.mu.Lock()
	done := lc.startUnlock(l, r)
	lc.mu.Unlock()
	select {
	case err := <-done:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// startUnlock saves and releases in the background. Until that has ended, l is granted
// nothing, or it would be released too. The caller holds mu.
func (lc *locker) startUnlock(l *fileLock, ranges ...client.Range) <-chan error {
	l.unlocks++
	done := make(chan error, 1)
	go func() {
		saved := lc.saveUnder(lc.life, l)
		if saved != nil || l.lost() {
			lc.dropUnsaved(l)
		}
		if l.lost() {
			lc.Logger.Warn("a lost lock is being released", "lock", lc.locks.describe(l))
		}
		lc.locks.forfeitDatabase(l)
		if saved != nil {
			saved = unsavedAtUnlock{saved}
		}
		done <- cmp.Or(saved, lc.locks.release(l, ranges))
	}()
	return done
}

// An unsavedAtUnlock says why an unlock has dropped writes. Their descriptors report that too.
type unsavedAtUnlock struct{ error }

func (e unsavedAtUnlock) Unwrap() error { return e.error }

// release gives up ranges, and so ends an unlock that has been counted in l.unlocks.
func (lt *lockTable) release(l *fileLock, ranges []client.Range) error {
	defer lt.dropHolding(l)
	err := l.inUse.Acquire(lt.life, wholeGate)
	if err == nil {
		defer l.inUse.Release(wholeGate)
	}
	for _, r := range ranges {
		if err == nil {
			err = l.shared.Unlock(lt.life, r)
		}
	}
	lt.mu.Lock()
	defer lt.mu.Unlock()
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
	lt.forgetIfEmpty(l)
	lt.wakeLockWaiters()
	if errors.Is(err, client.ErrLockLost) {
		return nil // If that has cost a write, saveUnder has said so.
	}
	return err
}

// unlockAtClose releases a process's fcntl locks on a file, as closing any
// descriptor of that file does.
func (lc *locker) unlockAtClose(ctx context.Context, n *node, in *HandleRequest) error {
	lc.mu.Lock()
	l := lc.locks.locks[lockKey{file: n.lockedAs(), kind: client.RangeLock, owner: in.Owner}]
	lc.mu.Unlock()
	err := lc.unlock(ctx, l, client.WholeFile(false))
	reportsLoss := l != nil && l.lost() && !lc.table.handle(in.Handle).hasWritten
	if errors.As(err, new(unsavedAtUnlock)) && !reportsLoss {
		return nil // Those writes were not this descriptor's, and an error would have it repeat its own.
	}
	return err
}

// unlockHandle releases the locks that belong to a handle, and not to a process.
func (lc *locker) unlockHandle(handle uint64) {
	var unlocks []<-chan error
	lc.mu.Lock()
	for _, l := range lc.locks.locks {
		ranges := l.through[handle]
		if len(ranges) == 0 {
			continue
		}
		if len(l.through) == 1 {
			ranges = []client.Range{client.WholeFile(false)} // That cannot be refused.
			l.closed = true
		}
		unlocks = append(unlocks, lc.startUnlock(l, ranges...))
	}
	lc.locks.closingLocks += len(unlocks)
	lc.mu.Unlock()
	for _, done := range unlocks {
		if err := <-done; err != nil && lc.life.Err() == nil {
			lc.Logger.Error("releasing the lock of a closed file failed", "error", err)
		}
		lc.mu.Lock()
		lc.locks.closingLocks--
		lc.mu.Unlock()
	}
}
