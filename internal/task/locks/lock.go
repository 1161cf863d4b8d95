// Package locks keeps track of the ranges that each owner holds, and waits for other owners. Package client describes the exported methods.
// No part of a lock is given up while an update under it may still apply.
// The device says for how long a hold can be relied on, and the verified state whether an update was still under it.
package locks

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/device"
	"forkguard.dev/forkguard/internal/device/fault"
)

// A Client is what locks need of one.
type Client interface {
	Device() Device
	// TakeAt calls take with a path's tags, and again if those turn out to have been outdated and it has changed nothing.
	TakeAt(ctx context.Context, path string, take func(format.Path) (changed bool, _ error)) (changed bool, _ error)
	// ReadLocks reads all locks of one kind on an entry.
	ReadLocks(ctx context.Context, path string, id format.Stamp, kind format.HoldKind) (*device.ReadResult, error)
}

// A Device is the part of device.Device that they need.
type Device interface {
	NewLock(kind format.HoldKind, path format.Path, file format.Stamp, onLost func()) *device.Hold
	NewSpareLock(kind format.HoldKind, path format.Path, file format.Stamp, onLost func()) *device.Hold
	TermElapsed(size uint64) bool
	NoAnswerError(ctx context.Context) error
}

// A Lock is one owner's locks on one entry.
type Lock struct {
	client   Client
	covers   *Covers
	id       format.Stamp
	kind     format.HoldKind
	lost     chan struct{}
	mayCover bool // see cover.go

	mu       sync.Mutex
	path     string
	hold     *lockHold // nil while it holds nothing
	covering *lockHold // the same, while the state has a cover in place of its ranges
	ranges   []format.Range
	isLost   bool
	uses     *sync.WaitGroup // the updates that are being submitted under what it holds now, or nil
	last     chan struct{}   // closed when the last change to be asked for has ended
}

// A Holder describes a lock that is in the way.
type Holder struct {
	Range  format.Range
	Device string
}

// New returns a lock that holds nothing yet. All locks of a client share their covers.
func New(c Client, covers *Covers, path string, id format.Stamp, kind format.HoldKind) *Lock {
	return &Lock{client: c, covers: covers, id: id, kind: kind, path: path, lost: make(chan struct{})}
}

func (l *Lock) SetPath(path string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.path = path
}

func (l *Lock) Lost() <-chan struct{} { return l.lost }

func (l *Lock) Held() bool {
	h := l.deviceHold()
	return h != nil && h.Remaining() > 0
}

func (l *Lock) Confirm(ctx context.Context) error {
	if h := l.deviceHold(); h != nil && h.Remaining() == 0 {
		if err := h.AwaitValid(ctx); err != nil {
			return l.fail(err)
		}
	}
	select {
	case <-l.lost:
		return l.fail(fault.ErrLockLost)
	default:
		return nil
	}
}

// Use returns what an update must rest on to be under l, or nil. Call done once the device has that update, or never will.
func (l *Lock) Use() (fence *device.Hold, done func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.hold == nil {
		return nil, func() {}
	}
	if l.uses == nil {
		l.uses = new(sync.WaitGroup)
	}
	l.uses.Add(1)
	return l.hold.Hold, l.uses.Done
}

// keepOnly has l rely on no more than some of its ranges, and returns once no update that was made under more can still apply.
// A fence names the hold, and not its ranges or its owner. So while the hold lasts, nothing else keeps such an update out.
func (l *Lock) keepOnly(h *lockHold, kept []format.Range) error {
	if len(kept) == 0 {
		l.record(nil, nil)
	} else {
		l.record(h, kept)
	}
	l.mu.Lock()
	uses := l.uses
	l.uses = nil
	l.mu.Unlock()
	if uses == nil {
		return nil
	}
	uses.Wait()
	return h.AwaitUpdates()
}

func (l *Lock) deviceHold() *device.Hold {
	if h := l.holding(); h != nil {
		return h.Hold
	}
	return nil
}

func (l *Lock) holding() *lockHold {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.hold
}

func (l *Lock) where() string {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.path
}

func (l *Lock) fail(err error) error { return fault.At("lock", l.where(), err) }

func (l *Lock) markLost() {
	l.mu.Lock()
	defer l.mu.Unlock()
	if !l.isLost {
		l.isLost = true
		l.hold = nil
		l.ranges = nil
		close(l.lost)
	}
}

func (l *Lock) TryLock(ctx context.Context, r format.Range) error {
	if r.Start >= r.End {
		return l.fail(fault.Because(fault.ErrInvalid, "an empty range"))
	}
	const mostBlindTries = 3 // A lock that was in the way, and is gone by the next read, may have been a cover.
	began, blindTries := time.Now(), 0
	for pause := firstLockPause; ; pause = min(2*pause, longestLockPause) {
		refusal := l.tryOnce(ctx, r)
		if !errors.Is(refusal, fault.ErrLocked) {
			return refusal
		}
		holder, isCover, err := l.findHolder(ctx, r)
		if holder == nil {
			blindTries++
		}
		switch {
		case err != nil:
			return err
		case holder != nil && !isCover, blindTries == mostBlindTries, time.Since(began) > longestCoverWait:
			return refusal
		case isCover:
			if err := l.pause(ctx, pause); err != nil {
				return err
			}
		}
	}
}

// The bounds of the pauses between two looks at a lock that is in the way.
const firstLockPause, longestLockPause = 2 * time.Millisecond, 50 * time.Millisecond

// pause waits for about so long.
func (l *Lock) pause(ctx context.Context, mean time.Duration) error {
	select {
	case <-time.After(mean/2 + rand.N(mean)):
		return nil
	case <-ctx.Done():
		return l.fail(l.client.Device().NoAnswerError(ctx))
	}
}

func (l *Lock) tryOnce(ctx context.Context, r format.Range) error {
	return l.serially(ctx, func(report func(error) bool) {
		old := l.Ranges()
		want := withRange(old, r)
		changed, err := l.set(ctx, want)
		if heard := report(err); changed && (!heard || err != nil) {
			l.set(ctx, common(old, want)) // if this fails, the device has stopped
		}
	})
}

func (l *Lock) Lock(ctx context.Context, r format.Range) error {
	err := l.TryLock(ctx, r)
	for pause := firstLockPause; errors.Is(err, fault.ErrLocked); pause = min(2*pause, longestLockPause) {
		if err := l.pause(ctx, pause); err != nil {
			return err
		}
		// A read costs less than a take, and leaves nothing in the history.
		holder, isCover, testErr := l.findHolder(ctx, r)
		if testErr != nil {
			return testErr
		}
		if holder == nil || isCover {
			err = l.TryLock(ctx, r)
		}
	}
	return err
}

func (l *Lock) Unlock(ctx context.Context, r format.Range) error {
	return l.serially(ctx, func(report func(error) bool) {
		_, err := l.set(ctx, withoutRange(l.Ranges(), r))
		report(err)
	})
}

func (l *Lock) Test(ctx context.Context, r format.Range) (*Holder, error) {
	if l.isCovered(r) {
		return nil, nil
	}
	holder, isCover, err := l.findHolder(ctx, r)
	if isCover {
		if err := l.askForCover(ctx); err != nil && !errors.Is(err, fault.ErrLocked) { // One that stays counts as held.
			return nil, err
		}
		holder, _, err = l.findHolder(ctx, r)
	}
	return holder, err
}

// findHolder is Test that takes a cover for a lock. It prefers any other.
func (l *Lock) findHolder(ctx context.Context, r format.Range) (holder *Holder, isCover bool, err error) {
	d := l.client.Device()
	reading, err := l.client.ReadLocks(ctx, l.where(), l.id, l.kind)
	if err != nil {
		return nil, false, l.fail(err)
	}
	own := l.deviceHold()
	for _, other := range reading.Found[0].Locks {
		held, conflicts := other.Conflict(r)
		if conflicts && !own.HasID(other.HoldID) && !d.TermElapsed(other.Renewed) {
			holder, isCover = &Holder{held, reading.Policy.DeviceName(other.Device)}, isMarked(other.Ranges)
			if !isCover {
				break
			}
		}
	}
	return holder, isCover, nil
}

// serially runs a change after all earlier ones, and to its end even if ctx ends first,
// so that l and the state never disagree. The change calls report once, which says
// whether the caller was still there to hear of the outcome.
func (l *Lock) serially(ctx context.Context, change func(report func(error) bool)) error {
	done, outcome, gone := make(chan struct{}), make(chan error), make(chan struct{})
	defer close(gone)
	l.mu.Lock()
	before := l.last
	l.last = done
	l.mu.Unlock()
	go func() {
		defer close(done)
		if before != nil {
			<-before
		}
		change(func(err error) bool {
			select {
			case outcome <- err:
				return true
			case <-gone:
				return false
			}
		})
	}()
	select {
	case err := <-outcome:
		return l.fail(err)
	case <-ctx.Done():
		return l.fail(l.client.Device().NoAnswerError(ctx))
	}
}

// Ranges returns what l holds, in order. The caller must not change them.
func (l *Lock) Ranges() []format.Range {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.ranges
}

// record notes what l holds, unless it has been lost meanwhile, and reports that it did.
func (l *Lock) record(h *lockHold, ranges []format.Range) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if !l.isLost {
		l.hold = h
		l.ranges = ranges
	}
	return !l.isLost
}

// set makes l hold exactly some ranges, and reports whether the state has changed.
// ctx bounds only the search for keys.
func (l *Lock) set(ctx context.Context, want []format.Range) (changed bool, err error) {
	h, old := l.holding(), l.Ranges()
	switch {
	case !l.record(h, old):
		return false, fault.ErrLockLost
	case slices.Equal(old, want):
		return false, l.Confirm(ctx)
	case len(want) > format.MaxRanges:
		return false, fault.ErrTooManyLocks
	}
	if len(want) == 0 && l.cover() == nil { // With its hold gone, the state refuses all updates under it.
		l.record(nil, nil)
		return true, h.Unlock()
	}
	if kept := common(old, want); !slices.Equal(kept, old) {
		if err := l.keepOnly(h, kept); err != nil {
			return true, err
		}
	}
	if done, err := l.setUnderCover(ctx, old, want); done {
		return !slices.Equal(l.Ranges(), old), err
	}
	if h != nil {
		return l.take(ctx, h, old, want)
	}
	return l.client.TakeAt(ctx, l.where(), func(tags format.Path) (bool, error) { return l.takeFirst(ctx, tags, want) })
}

// takeFirst is take for a lock that holds nothing.
func (l *Lock) takeFirst(ctx context.Context, tags format.Path, want []format.Range) (changed bool, err error) {
	if err := ctx.Err(); err != nil {
		return false, err
	}
	d := l.client.Device()
	changed, err = l.take(ctx, l.covers.newHold(l, tags, d.NewLock), nil, want)
	// No program can lock beyond a file's bytes. Mounts do, to keep saves in order, and that must not fail for their programs' locks.
	if errors.Is(err, fault.ErrTooManyLocks) && want[0].Start >= coveredBytes.End {
		if spare := l.covers.newHold(l, tags, d.NewSpareLock); spare != nil {
			return l.take(ctx, spare, nil, want)
		}
	}
	return changed, err
}

func (l *Lock) take(ctx context.Context, h *lockHold, old, want []format.Range) (changed bool, err error) {
	if done, err := l.tryCover(ctx, h, want); done {
		return true, err
	}
	status, err := h.Acquire(want)
	if errors.Is(err, fault.ErrTooManyLocks) && l.covers.releaseIdle() {
		status, err = h.Acquire(want)
	}
	if status != format.OK {
		l.record(l.holding(), old)
		return false, cmp.Or(err, fault.Refusals[status])
	}
	l.dropCover(h)
	if !l.record(h, want) {
		return false, cmp.Or(err, fault.ErrLockLost)
	}
	return true, err
}
