package transfer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sync/semaphore"

	"forkguard.dev/forkguard/client"
)

const (
	// Small files wait for round trips, so many go at once. Large ones are
	// parallel by themselves and hold several blocks each, so few do.
	maxFiles      = 64
	maxLargeFiles = 2
	largeFile     = 1 << 20
	maxListers    = 64
	// A fetch holds no more than its file, so those are counted in bytes. A large one holds at most largestFetch.
	maxFetches                = 256
	maxFetching, largestFetch = 64 << 20, 24 << 20
)

// A walk copies one tree, many entries at a time.
type walk struct {
	ctx      context.Context
	cancel   context.CancelFunc
	observer Observer

	listers, files, fetches *workers
	large                   chan struct{}
	fetching                *semaphore.Weighted

	failing sync.Mutex
	err     error
	leftOut int
	gravest error // of the reasons for those: client.ErrTampering, client.ErrPermission or nil
}

func newWalk(ctx context.Context, o Observer) *walk {
	w := &walk{observer: o, large: make(chan struct{}, maxLargeFiles), fetching: semaphore.NewWeighted(maxFetching)}
	w.ctx, w.cancel = context.WithCancel(ctx)
	w.listers, w.files, w.fetches = newWorkers(w.ctx, maxListers), newWorkers(w.ctx, maxFiles), newWorkers(w.ctx, maxFetches)
	return w
}

// do runs one step. A failure that concerns only its entry leaves that out. Any other ends the walk.
func (w *walk) do(step func() error) error {
	if w.ctx.Err() != nil {
		return nil
	}
	w.ended(step())
	return nil
}

// ended takes the outcome of a step, or of work that a step has left for later.
func (w *walk) ended(err error) {
	switch {
	case err == nil:
	case concernsOneEntry(err) && w.ctx.Err() == nil:
		w.leaveOut(err)
	default:
		w.fail(err)
	}
	w.observer.Advanced(0)
}

// refusals are the client's errors that say nothing of the next entry.
var refusals = []error{
	client.ErrNotExist, client.ErrExist, client.ErrPermission, client.ErrInvalid, client.ErrNotDir, client.ErrIsDir,
	client.ErrNotEmpty, client.ErrLocked, client.ErrPinned, client.ErrCrossZone, client.ErrTooLarge, client.ErrNameTooLong,
	client.ErrGarbled, client.ErrUnprotected, client.ErrTooManyLinks, client.ErrPurged, client.ErrExpired,
	client.ErrOverQuota, client.ErrConflict,
}

// A lostBlock is the failure to get a good copy of a file's block. Other files may be whole.
type lostBlock struct{ error }

func (e lostBlock) Unwrap() error { return e.error }

// concernsOneEntry reports whether a transfer can go on after an error. It can after any of the local disk's.
func concernsOneEntry(err error) bool {
	if errors.As(err, new(*client.Alarm)) || errors.Is(err, client.ErrMayApply) {
		return false
	}
	if failed, ok := errors.AsType[*client.Error](err); ok {
		return slices.Contains(refusals, failed.Kind) || errors.As(err, new(lostBlock))
	}
	return true
}

func (w *walk) leaveOut(reason error) {
	w.observer.Skipped(reason)
	w.failing.Lock()
	defer w.failing.Unlock()
	w.leftOut++
	if errors.Is(reason, client.ErrTampering) {
		w.gravest = client.ErrTampering
	} else if w.gravest == nil && errors.Is(reason, client.ErrPermission) {
		w.gravest = client.ErrPermission
	}
}

// fail ends the walk. The first error stands, unless a later one tells of
// tampering, or of an update that may still apply.
func (w *walk) fail(err error) {
	w.failing.Lock()
	defer w.failing.Unlock()
	switch {
	case errors.Is(w.err, client.ErrTampering):
	case w.err == nil || errors.Is(err, client.ErrTampering):
		w.err = err
	case errors.Is(err, client.ErrMayApply):
		w.err = mayApply{w.err}
	}
	w.cancel()
}

type mayApply struct{ error }

func (e mayApply) Unwrap() []error { return []error{e.error, client.ErrMayApply} }

// directory runs step beside the caller if there is room, and else in its place.
func (w *walk) directory(step func() error) {
	if !w.listers.try(func() { w.do(step) }) {
		w.do(step)
	}
}

// file waits for room, and runs step beside the caller.
func (w *walk) file(size int64, step func() error) {
	w.observer.Found(size)
	w.files.run(func() {
		if size > largeFile {
			w.large <- struct{}{}
			defer func() { <-w.large }()
		}
		w.do(step)
	})
}

// fetch is file for a step that gets a file from the servers.
func (w *walk) fetch(size int64, step func() error) {
	w.observer.Found(size)
	w.fetches.run(func() {
		held := min(size, largestFetch)
		if held <= maxFetching/maxFetches {
			w.do(step)
		} else if w.fetching.Acquire(w.ctx, held) == nil {
			defer w.fetching.Release(held)
			w.do(step)
		}
	})
}

func (w *walk) wait() {
	w.listers.wait()
	w.files.wait()
	w.fetches.wait()
}

// result ends the walk and says how it went.
func (w *walk) result() error {
	defer w.cancel()
	err := cmp.Or(w.err, context.Cause(w.ctx))
	lostBlocks := w.gravest == client.ErrTampering
	switch {
	case w.leftOut == 0, err != nil && (!lostBlocks || errors.Is(err, client.ErrTampering)):
		return err
	case w.gravest == nil:
		return fmt.Errorf("left out %d of the entries", w.leftOut)
	}
	return errors.Join(fmt.Errorf("left out %d of the entries: %w", w.leftOut, w.gravest), err)
}
