package reach

import (
	"cmp"
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"forkguard.dev/forkguard/internal/core/format"
)

const indexReaders = 32

// Walk visits every block of some files, their roots too, in the background: see NewPacer.
// walkerOf gives the walker for the file that has a root.
func Walk[Visit ~func(root format.Hash, levels uint8) error](
	ctx context.Context, files func(pace func() error, visit Visit) error, walkerOf func(root format.Hash) *Walker,
) error {
	readers, ctx := errgroup.WithContext(ctx)
	readers.SetLimit(indexReaders)
	err := files(NewPacer(ctx), func(root format.Hash, levels uint8) error {
		walker := walkerOf(root)
		if levels > 1 {
			readers.Go(func() error { return walker.Below(ctx, root, levels) })
		}
		return cmp.Or(walker.Visit([]format.Hash{root}), ctx.Err())
	})
	return cmp.Or(readers.Wait(), err)
}

// ForAll is the argument of Walk that has w walk all the files.
func (w *Walker) ForAll(format.Hash) *Walker { return w }

// NewPacer returns what a long scan calls for each record. It keeps the scan to
// a quarter of a core, in slices too short to hold up a client.
func NewPacer(ctx context.Context) func() error {
	count, since := 0, time.Now()
	return func() error {
		count++
		if count%256 > 0 || time.Since(since) < time.Millisecond {
			return nil
		}
		select {
		case <-time.After(3 * min(time.Since(since), 10*time.Millisecond)):
		case <-ctx.Done():
		}
		since = time.Now()
		return ctx.Err()
	}
}
