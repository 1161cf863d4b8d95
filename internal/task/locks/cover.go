package locks

import (
	"cmp"
	"context"
	"math"
	"slices"
	"sync"
	"time"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/state"
	"forkguard.dev/forkguard/internal/device"
	"forkguard.dev/forkguard/internal/device/fault"
)

// A lock that changes often, on a file that nobody else locks, takes a cover: all of the file, exclusively. Its ranges then
// change with no update, and the cover outlasts an unlock for the client's next lock there. So the state always
// has at least what an owner holds, and safety rests on nothing here.
//
// A cover also has coverMark. Whoever meets that waits instead of failing: each refused take has the nodes tell
// the holder, which goes back to what its owner holds. See journal/locks-that-are-kept.md.

const (
	// coverAfter is how many ranges must be taken on a file, with no pause of coverIdle, before a cover is worth its two round trips.
	coverAfter = 4
	// coverIdle is how long a cover outlasts its last use.
	coverIdle = time.Second
	// A file whose cover was asked for, or refused, goes without one for twice as long as the last time, within these bounds.
	leastCoverPause, mostCoverPause = 2 * time.Second, time.Minute
	// longestCoverWait is how long a cover is waited for. A silent holder's runs out well before, but any reader can hold the mark.
	longestCoverWait = 3 * format.LeaseTerm
	maxCovers        = 16
	// maxLockedFiles bounds those whose use is remembered.
	maxLockedFiles = 1024
)

var (
	coveredBytes = format.Range{End: 1 << 63, Exclusive: true}
	coverMark    = format.Range{Start: math.MaxUint64 - 1, End: math.MaxUint64, Exclusive: true}
)

// NewKept is New for a lock that may take a cover.
func NewKept(c Client, covers *Covers, path string, id format.Stamp, kind format.HoldKind) *Lock {
	l := New(c, covers, path, id, kind)
	l.mayCover = true
	return l
}

type lockedFile struct {
	id   format.Stamp
	kind format.HoldKind
}

// A lockUse is how a client has lately locked one file.
type lockUse struct {
	takes       int
	last        time.Time
	pause       time.Duration
	pausedUntil time.Time
	cover       *lockHold // or nil
}

// A lockHold is a hold of the device's, which may serve several locks in turn. It is guarded by Covers.mu.
type lockHold struct {
	*device.Hold
	file   lockedFile
	owner  *Lock // nil while it is an idle cover
	isLost bool
	idle   *time.Timer // ends it as a cover
}

// Covers decides which of a client's locks have a cover. The device calls in with its mutex held, so mu is never held to call the device.
type Covers struct {
	mu    sync.Mutex
	files map[lockedFile]*lockUse
	count int
}

// newHold returns one for a lock, which holds nothing yet, or nil if the device makes none.
func (k *Covers) newHold(l *Lock, path format.Path, newLock func(format.HoldKind, format.Path, format.Stamp, func()) *device.Hold) *lockHold {
	h := &lockHold{file: lockedFile{l.id, l.kind}, owner: l}
	h.Hold = newLock(l.kind, path, l.id, func() { k.lose(h) })
	if h.Hold == nil {
		return nil
	}
	h.OnWanted(func() { k.end(h, true) })
	return h
}

func (k *Covers) lose(h *lockHold) {
	k.mu.Lock()
	h.isLost = true
	k.forget(h)
	owner := h.owner
	k.mu.Unlock()
	if owner != nil {
		owner.markLost()
	}
}

// isCover reports whether h is one, and may stay so. The caller holds mu.
func (k *Covers) isCover(h *lockHold) bool {
	use := k.files[h.file]
	return use != nil && use.cover == h
}

// forget has h no longer count as a cover, and reports whether it did. The caller holds mu.
func (k *Covers) forget(h *lockHold) bool {
	if !k.isCover(h) {
		return false
	}
	k.files[h.file].cover = nil
	k.count--
	h.idle.Stop()
	return true
}

// noteTake counts a take, and reports whether it should ask for a cover.
func (k *Covers) noteTake(file lockedFile, now time.Time) bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	use := k.files[file]
	if use == nil {
		if k.files == nil || len(k.files) >= maxLockedFiles {
			k.forgetUncovered()
		}
		use = new(lockUse)
		k.files[file] = use
	}
	if now.Sub(use.last) > coverIdle {
		use.takes = 0
	}
	use.takes++
	use.last = now
	return use.takes >= coverAfter && use.cover == nil && k.count < maxCovers && !now.Before(use.pausedUntil)
}

func (k *Covers) forgetUncovered() {
	covered := map[lockedFile]*lockUse{}
	for file, use := range k.files {
		if use.cover != nil {
			covered[file] = use
		}
	}
	k.files = covered
}

// begin comes before h asks to be a cover, and reports whether it still may.
func (k *Covers) begin(h *lockHold) bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	use := k.files[h.file]
	if use == nil || use.cover != nil || h.isLost {
		return false
	}
	use.cover = h
	k.count++
	h.idle = time.AfterFunc(coverIdle, func() { k.end(h, false) })
	return true
}

// pause keeps a file that others lock too from being covered for a while. The caller holds mu.
func (k *Covers) pause(file lockedFile) {
	use, now := k.files[file], time.Now()
	if use == nil {
		return
	}
	if now.Sub(use.pausedUntil) > mostCoverPause {
		use.pause = 0
	}
	use.pause = min(max(2*use.pause, leastCoverPause), mostCoverPause)
	use.pausedUntil = now.Add(use.pause)
}

// refuse comes when h was not made a cover after all.
func (k *Covers) refuse(h *lockHold) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.forget(h)
	k.pause(h.file)
}

// end has a cover shrink to what its owner holds, in the background.
func (k *Covers) end(h *lockHold, isWanted bool) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if !k.forget(h) {
		return
	}
	if isWanted {
		k.pause(h.file)
	}
	if h.owner == nil {
		go h.Unlock() // It fails only if the device has stopped.
	} else {
		go h.owner.uncover(h)
	}
}

// use reports whether h is still a cover, and keeps it so for longer. With release it then belongs to nobody.
func (k *Covers) use(h *lockHold, release bool) bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	if !k.isCover(h) {
		return false
	}
	h.idle.Reset(coverIdle)
	if release {
		h.owner = nil
	}
	return true
}

// adopt gives a lock its file's idle cover, if there is one that can be relied on.
func (k *Covers) adopt(l *Lock) *lockHold {
	k.mu.Lock()
	defer k.mu.Unlock()
	h := k.idleCover(lockedFile{l.id, l.kind})
	if h != nil {
		h.owner = l
	}
	return h
}

// idleCover returns a file's, if it can be relied on, or nil. The caller holds mu.
func (k *Covers) idleCover(file lockedFile) *lockHold {
	if use := k.files[file]; use != nil && use.cover != nil && use.cover.owner == nil && use.cover.Remaining() > 0 {
		return use.cover
	}
	return nil
}

// isIdle reports whether a cover shows that nobody holds any of a file's covered bytes.
func (k *Covers) isIdle(file lockedFile) bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.idleCover(file) != nil
}

// releaseIdle gives up the covers that have no owner, and reports whether there were any.
func (k *Covers) releaseIdle() bool {
	var idle []*lockHold
	k.mu.Lock()
	for _, use := range k.files {
		if h := use.cover; h != nil && h.owner == nil {
			k.forget(h)
			idle = append(idle, h)
		}
	}
	k.mu.Unlock()
	for _, h := range idle {
		_ = h.Unlock() // It fails only if the device has stopped.
	}
	return len(idle) > 0
}

func fitsCover(ranges ...format.Range) bool {
	return !slices.ContainsFunc(ranges, func(r format.Range) bool { return r.End > coveredBytes.End })
}

// setUnderCover is set for a lock that has a cover, or can have its file's idle one. It reports whether that has done the job.
func (l *Lock) setUnderCover(ctx context.Context, old, want []format.Range) (done bool, err error) {
	if !fitsCover(want...) {
		return false, nil
	}
	if l.mayCover && len(old) == 0 {
		l.setCover(l.covers.adopt(l))
	}
	h := l.cover()
	if h == nil {
		return false, nil
	}
	if len(old) > 0 && len(want) > 0 {
		if err := l.Confirm(ctx); err != nil {
			return true, err
		}
	}
	if len(want) > 0 {
		l.covers.use(h, false) // If it is no cover any more, uncover comes next, and the state still has all of it.
		if !l.record(h, want) {
			return true, fault.ErrLockLost
		}
		return true, nil
	}
	l.setCover(nil)
	if l.covers.use(h, true) {
		return true, nil
	}
	return true, h.Unlock()
}

// tryCover asks for a cover in place of some ranges, if that is due and nobody else has a lock on the file.
// One whose holder is silent must not be broken for the sake of bytes that nobody wants.
func (l *Lock) tryCover(ctx context.Context, h *lockHold, want []format.Range) (done bool, err error) {
	if !l.mayCover || !fitsCover(want...) || !l.covers.noteTake(h.file, time.Now()) {
		return false, nil
	}
	reading, err := l.client.ReadLocks(ctx, l.where(), l.id, l.kind)
	if err != nil {
		return false, nil // If the failure lasts, the take reports it.
	}
	isOthers := func(other state.FoundLock) bool { return !h.HasID(other.HoldID) }
	if slices.ContainsFunc(reading.Found[0].Locks, isOthers) || !l.covers.begin(h) {
		l.covers.refuse(h)
		return false, nil
	}
	status, err := h.Acquire([]format.Range{coveredBytes, coverMark})
	if status != format.OK {
		l.covers.refuse(h)
		return false, nil
	}
	l.setCover(h)
	if !l.record(h, want) {
		return true, cmp.Or(err, fault.ErrLockLost)
	}
	return true, err
}

// dropCover comes when the state holds no more than l does.
func (l *Lock) dropCover(h *lockHold) {
	l.setCover(nil)
	l.covers.mu.Lock()
	defer l.covers.mu.Unlock()
	l.covers.forget(h)
}

// uncover has the state hold no more than l does, if h is still its cover.
func (l *Lock) uncover(h *lockHold) {
	_ = l.serially(context.Background(), func(report func(error) bool) { // If it fails, the lock is lost or the device has stopped.
		var err error
		if l.cover() == h && l.holding() == h {
			l.dropCover(h)
			_, err = h.Acquire(l.Ranges())
		}
		report(err)
	})
}

func (l *Lock) cover() *lockHold {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.covering
}

func (l *Lock) setCover(h *lockHold) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.covering = h
}

// isCovered reports whether a cover of l's client shows that no other owner has any of a range.
func (l *Lock) isCovered(r format.Range) bool {
	if !fitsCover(r) {
		return false
	}
	return l.cover() != nil && l.Held() || l.covers.isIdle(lockedFile{l.id, l.kind})
}

// isMarked reports whether a lock is a cover, or is only asking for the end of one.
func isMarked(ranges []format.Range) bool {
	return slices.ContainsFunc(ranges, func(r format.Range) bool { return r.Start == coverMark.Start })
}

// askForCover returns once the cover on l's file has ended, or has been waited for in vain.
func (l *Lock) askForCover(ctx context.Context) error {
	asker := New(l.client, l.covers, l.where(), l.id, l.kind)
	mark := format.Range{Start: coverMark.Start, End: coverMark.End}
	if err := asker.TryLock(ctx, mark); err != nil {
		return err
	}
	return asker.Unlock(ctx, mark)
}
