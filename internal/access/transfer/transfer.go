// Package transfer copies files and trees between a local disk and Forkguard,
// with their modes, modification times, symlinks and empty directories.
package transfer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"forkguard.dev/forkguard/client"
)

const (
	// Small files wait for round trips, so many go at once. Large ones are
	// parallel by themselves and hold several blocks each, so few do.
	maxFiles      = 64
	maxLargeFiles = 2
	largeFile     = 1 << 20
	maxListers    = 16

	modeBits = fs.ModePerm | fs.ModeSetuid | fs.ModeSetgid | fs.ModeSticky
)

// An Observer follows a transfer. It is called from many goroutines.
type Observer interface {
	// Found adds to the bytes that have to be copied.
	Found(bytes int64)
	// Advanced reports any progress at all, and the bytes that it copied.
	Advanced(bytes int64)
	// Skipped reports an entry of a tree that was left out.
	Skipped(reason error)
}

// A LinkObserver is an Observer that is also told of each fetched symlink.
// The link gets its name only if Linking succeeds.
type LinkObserver interface {
	Linking(target string, link fs.FileInfo) error
}

// A SavedLinkObserver is an Observer that is also told of each local symlink that is put.
type SavedLinkObserver interface {
	SavingLink(local, target string, link fs.FileInfo)
}

// errImpossible is why an entry is left out that a colleague has made so that no disk can hold it.
var errImpossible = errors.New("no local file can be like it")

// A walk copies one tree, many entries at a time.
type walk struct {
	ctx      context.Context
	cancel   context.CancelFunc
	observer Observer

	listers, files errgroup.Group
	large          chan struct{}
	denied         atomic.Int64
	impossible     atomic.Int64

	failing sync.Mutex
	err     error
}

func newWalk(ctx context.Context, o Observer) *walk {
	w := &walk{observer: o, large: make(chan struct{}, maxLargeFiles)}
	w.ctx, w.cancel = context.WithCancel(ctx)
	w.listers.SetLimit(maxListers)
	w.files.SetLimit(maxFiles)
	return w
}

// do runs one step. An entry that this user may not touch is skipped, and so is
// an impossible one. Any other failure ends the walk.
func (w *walk) do(step func() error) error {
	if w.ctx.Err() != nil {
		return nil
	}
	err := step()
	switch {
	case errors.Is(err, fs.ErrPermission):
		w.denied.Add(1)
		w.observer.Skipped(err)
	case errors.Is(err, errImpossible):
		w.impossible.Add(1)
		w.observer.Skipped(err)
	case err != nil:
		w.fail(err)
	}
	w.observer.Advanced(0)
	return nil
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
	if !w.listers.TryGo(func() error { return w.do(step) }) {
		w.do(step)
	}
}

// file waits for room, and runs step beside the caller.
func (w *walk) file(size int64, step func() error) {
	w.observer.Found(size)
	w.files.Go(func() error {
		if size > largeFile {
			w.large <- struct{}{}
			defer func() { <-w.large }()
		}
		return w.do(step)
	})
}

func (w *walk) wait() {
	w.listers.Wait()
	w.files.Wait()
}

// result ends the walk and says how it went.
func (w *walk) result() error {
	defer w.cancel()
	if err := cmp.Or(w.err, context.Cause(w.ctx)); err != nil {
		return err
	}
	leftOut := w.denied.Load() + w.impossible.Load()
	if w.denied.Load() > 0 {
		return fmt.Errorf("left out %d of the entries: %w", leftOut, client.ErrPermission)
	}
	if leftOut > 0 {
		return fmt.Errorf("left out %d of the entries", leftOut)
	}
	return nil
}

// A meter is a writer that reports how much it is given.
type meter struct{ Observer }

func (m meter) Write(p []byte) (int, error) {
	m.Advanced(int64(len(p)))
	return len(p), nil
}

// Copy writes all of a file to w.
func Copy(ctx context.Context, w io.Writer, f *client.File, o Observer) error {
	_, err := f.WriteTo(ctx, io.MultiWriter(w, meter{o}))
	return err
}
