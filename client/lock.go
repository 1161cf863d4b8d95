package client

import (
	"cmp"
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/device"
)

// A Range is the bytes of a file from Start up to, and without, End.
type Range struct {
	Start, End uint64
	Exclusive  bool
}

// WholeFile returns the range of all bytes, however long a file grows.
func WholeFile(exclusive bool) Range { return Range{End: math.MaxUint64, Exclusive: exclusive} }

// A LockKind is one of two sets of locks, which never conflict with each other.
type LockKind uint8

const (
	RangeLock LockKind = iota // as with fcntl
	FileLock                  // as with flock
)

// A Lock is one owner's advisory locks on one file or directory. Two Locks conflict
// whether they are of one client or of two, and two holders at once means that the
// servers have forked them. A Lock is safe for concurrent use.
//
// The client renews it in the background. If that fails for two seconds, another
// owner can take it, and it is then lost for good. Save [Change.Under] it, so that
// nothing is written after that.
type Lock struct {
	client   *Client
	id       format.Stamp
	kind     format.HoldKind
	lost     chan struct{}
	mayCover bool // see keptlock.go

	mu       sync.Mutex
	path     string
	hold     *lockHold // nil while it holds nothing
	covering *lockHold // the same, while the state has a cover in place of its ranges
	ranges   []format.Range
	isLost   bool
	last     chan struct{} // closed when the last change to be asked for has ended
}

// A LockHolder describes a lock that is in the way.
type LockHolder struct {
	Range
	Device string // as "user/device"
}

// NewLock returns a lock, which holds nothing yet, for the entry with an [Info.ID].
// The root's is 0. The path matters only when the lock goes from nothing to something.
func (c *Client) NewLock(path string, id uint64, kind LockKind) *Lock {
	l := &Lock{client: c, id: format.Stamp(id), kind: format.RangeLock, path: path, lost: make(chan struct{})}
	if kind == FileLock {
		l.kind = format.FileLock
	}
	return l
}

// SetPath says where the entry is after a rename.
func (l *Lock) SetPath(path string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.path = path
}

// Ranges returns what l holds, in order.
func (l *Lock) Ranges() (ranges []Range) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, r := range l.ranges {
		ranges = append(ranges, Range(r))
	}
	return ranges
}

// Lost is closed once l is known to be gone for good: another owner has taken it, an
// alarm has been raised, or the client has been closed. A client that is cut off cannot
// know, so ask Held or Confirm before relying on l.
func (l *Lock) Lost() <-chan struct{} { return l.lost }

// Held reports whether l holds something that no other owner can have been given.
func (l *Lock) Held() bool {
	h := l.fence()
	return h != nil && h.Remaining() > 0
}

// Confirm returns nil once l is Held, or if it holds nothing. It waits for the servers
// only if a renewal is overdue.
func (l *Lock) Confirm(ctx context.Context) error {
	if h := l.fence(); h != nil && h.Remaining() == 0 {
		if err := h.AwaitValid(ctx); err != nil {
			return l.fail(err)
		}
	}
	select {
	case <-l.lost:
		return l.fail(ErrLockLost)
	default:
		return nil
	}
}

func (l *Lock) fence() *device.Hold {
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

func (l *Lock) fail(err error) error { return fail("lock", l.where(), err) }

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

// TryLock adds a range, in place of whatever l holds of it, or fails with ErrLocked
// and changes nothing. A shared range takes a reader, and an exclusive one a writer.
// Reads that begin afterwards see all that earlier holders saved.
func (l *Lock) TryLock(ctx context.Context, r Range) error {
	if r.Start >= r.End {
		return l.fail(because(ErrInvalid, "an empty range"))
	}
	const mostBlindTries = 3 // A lock that was in the way, and is gone by the next read, may have been a cover.
	began, blindTries := time.Now(), 0
	for pause := firstLockPause; ; pause = min(2*pause, longestLockPause) {
		refusal := l.tryOnce(ctx, r)
		if !errors.Is(refusal, ErrLocked) {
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
		return l.fail(l.client.device.NoAnswerError(ctx))
	}
}

func (l *Lock) tryOnce(ctx context.Context, r Range) error {
	return l.serially(ctx, func(report func(error) bool) {
		old := l.held()
		want := withRange(old, format.Range(r))
		changed, err := l.set(ctx, want)
		if heard := report(err); changed && (!heard || err != nil) {
			l.set(ctx, common(old, want)) // if this fails, the device has stopped
		}
	})
}

// Lock is TryLock that waits for other owners until ctx ends. It detects no deadlock.
func (l *Lock) Lock(ctx context.Context, r Range) error {
	err := l.TryLock(ctx, r)
	for pause := firstLockPause; errors.Is(err, ErrLocked); pause = min(2*pause, longestLockPause) {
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

// Unlock gives up whatever l holds of a range. Wait for saves under l first. If ctx
// ends, it goes on in the background.
func (l *Lock) Unlock(ctx context.Context, r Range) error {
	return l.serially(ctx, func(report func(error) bool) {
		_, err := l.set(ctx, withoutRange(l.held(), format.Range(r)))
		report(err)
	})
}

// Test returns a lock that keeps l from having a range, or nil.
func (l *Lock) Test(ctx context.Context, r Range) (*LockHolder, error) {
	if l.isCovered(format.Range(r)) {
		return nil, nil
	}
	holder, isCover, err := l.findHolder(ctx, r)
	if isCover {
		_ = l.askForCover(ctx) // One that stays counts as held.
		holder, _, err = l.findHolder(ctx, r)
	}
	return holder, err
}

// findHolder is Test that takes a cover for a lock. It prefers any other.
func (l *Lock) findHolder(ctx context.Context, r Range) (holder *LockHolder, isCover bool, err error) {
	d := l.client.device
	reading, err := l.readHolders(ctx)
	if err != nil {
		return nil, false, l.fail(err)
	}
	own := l.fence()
	for _, other := range reading.Found[0].Locks {
		held, conflicts := other.Conflict(format.Range(r))
		if conflicts && !own.HasID(other.HoldID) && !d.TermElapsed(other.Renewed) {
			holder, isCover = &LockHolder{Range(held), reading.Policy.DeviceName(other.Device)}, isMarked(other.Ranges)
			if !isCover {
				break
			}
		}
	}
	return holder, isCover, nil
}

// readHolders reads all locks of l's kind on its entry.
func (l *Lock) readHolders(ctx context.Context) (*device.ReadResult, error) {
	query := format.Query{Kind: format.Locks, Lock: l.kind, Stamp: l.id}
	if l.client.keys.token != nil { // a job may ask only about its own directories
		at, err := l.client.locate(ctx, l.where())
		if err != nil {
			return nil, err
		}
		query.Path = at.tags
	}
	return l.client.device.Read(ctx, device.ReadRequest{Queries: []format.Query{query}})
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
		return l.fail(l.client.device.NoAnswerError(ctx))
	}
}

func (l *Lock) held() []format.Range {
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
	h, old := l.holding(), l.held()
	switch {
	case !l.record(h, old):
		return false, ErrLockLost
	case slices.Equal(old, want):
		return false, l.Confirm(ctx)
	case len(want) > format.MaxRanges:
		return false, ErrTooManyLocks
	}
	if done, err := l.setUnderCover(ctx, old, want); done {
		return !slices.Equal(l.held(), old), err
	}
	switch {
	case len(want) == 0:
		l.record(nil, nil)
		return true, h.Unlock()
	case h != nil:
		l.record(h, common(old, want)) // what is given up is not relied on from here on
		return l.take(ctx, h, old, want)
	}
	at, err := l.client.locate(ctx, l.where())
	if err = cmp.Or(err, ctx.Err()); err != nil {
		return false, err
	}
	return l.take(ctx, l.client.lockCovers.newHold(l, at.tags), nil, want)
}

func (l *Lock) take(ctx context.Context, h *lockHold, old, want []format.Range) (changed bool, err error) {
	if done, err := l.tryCover(ctx, h, want); done {
		return true, err
	}
	status, err := h.Acquire(want)
	if errors.Is(err, ErrTooManyLocks) && l.client.lockCovers.releaseIdle() {
		status, err = h.Acquire(want)
	}
	if status != format.OK {
		l.record(l.holding(), old)
		return false, cmp.Or(err, refusals[status])
	}
	l.dropCover(h)
	if !l.record(h, want) {
		return false, cmp.Or(err, ErrLockLost)
	}
	return true, err
}

// withoutRange returns what is left of some ranges, which are in order, outside cut.
func withoutRange(ranges []format.Range, cut format.Range) (left []format.Range) {
	if cut.Start >= cut.End {
		return ranges
	}
	for _, r := range ranges {
		if r.Start < cut.Start {
			left = append(left, format.Range{Start: r.Start, End: min(r.End, cut.Start), Exclusive: r.Exclusive})
		}
		if r.End > cut.End {
			left = append(left, format.Range{Start: max(r.Start, cut.End), End: r.End, Exclusive: r.Exclusive})
		}
	}
	return left
}

// withRange returns some ranges with one more, which replaces what it overlaps.
func withRange(ranges []format.Range, added format.Range) (merged []format.Range) {
	all := append(withoutRange(ranges, added), added)
	slices.SortFunc(all, func(a, b format.Range) int { return cmp.Compare(a.Start, b.Start) })
	for _, r := range all {
		last := len(merged) - 1
		if last >= 0 && merged[last].End == r.Start && merged[last].Exclusive == r.Exclusive {
			merged[last].End = r.End
		} else {
			merged = append(merged, r)
		}
	}
	return merged
}

// common returns what is held under both of two sets of ranges.
func common(as, bs []format.Range) (both []format.Range) {
	for _, a := range as {
		for _, b := range bs {
			r := format.Range{Start: max(a.Start, b.Start), End: min(a.End, b.End), Exclusive: a.Exclusive && b.Exclusive}
			if r.Start < r.End {
				both = withRange(both, r)
			}
		}
	}
	return both
}
