// Package tagwalk lists a tree by its tags, and needs no keys. So it sees just what
// apply does, private directories and entries with false names included.
package tagwalk

import (
	"context"
	"errors"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/state"
	"forkguard.dev/forkguard/internal/device"
	"forkguard.dev/forkguard/internal/device/fault"
)

const (
	// parallelWalks is how many reads a walk has under way. A node answers one
	// user no more calls about the past than that.
	parallelWalks = 4
	// pagesPerWalk is how many directories one of those reads lists. Nodes refuse more full pages.
	pagesPerWalk = 15
)

// A Walk lists one state.
type Walk struct {
	// Read answers queries about that state.
	Read func(context.Context, []format.Query) (*device.ReadResult, error)
	// Visit is called for one entry at a time, a directory before its children. It
	// reports whether to list those, and must copy what it keeps of the child.
	Visit func(dir format.Path, child *state.Child) bool
	// Listed, unless nil, is called like Visit, after the last entry of each directory.
	Listed func(dir format.Path, tree format.Hash)

	mu   sync.Mutex
	next []format.Query // pages that are still to be read
}

// Run visits all that is inside a directory.
func (t *Walk) Run(ctx context.Context, top format.Path) error {
	t.want(top, nil)
	for len(t.next) > 0 {
		round := t.next
		t.next = nil
		group, ctx := errgroup.WithContext(ctx)
		group.SetLimit(parallelWalks)
		for pages := range slices.Chunk(round, min(pagesPerWalk, len(round)/parallelWalks+1)) {
			group.Go(func() error { return t.read(ctx, pages) })
		}
		if err := group.Wait(); err != nil {
			return err
		}
	}
	return nil
}

// Enter has the walk list a further directory. Only Visit may call it.
func (t *Walk) Enter(dir format.Path) { t.want(dir, nil) }

func (t *Walk) want(dir format.Path, after *format.Tag) {
	t.next = append(t.next, format.Query{Kind: format.List, Path: dir, After: after, Limit: format.MaxPage})
}

func (t *Walk) read(ctx context.Context, pages []format.Query) error {
	reading, err := t.Read(ctx, pages)
	if half := len(pages) / 2; half > 0 && errors.Is(err, fault.ErrTooLarge) {
		if err := t.read(ctx, pages[:half]); err != nil {
			return err
		}
		return t.read(ctx, pages[half:])
	}
	if err != nil {
		return err
	}
	for i := range pages {
		if err := fault.Refusals[reading.Found[i].Status]; err != nil {
			return err
		}
		t.visitPage(pages[i].Path, &reading.Found[i])
	}
	return nil
}

func (t *Walk) visitPage(dir format.Path, page *state.Answer) {
	t.mu.Lock()
	defer t.mu.Unlock()
	var child state.Child
	for _, listed := range page.Children {
		child.Tag = listed.Tag.Name()
		child.Tree = listed.Tree
		listed.Decode(&child.Entry)
		hasChildren := child.Entry.Kind == format.Dir && child.Tree != format.Hash{}
		if t.Visit(dir, &child) && hasChildren {
			t.want(append(slices.Clip(dir), child.Tag), nil)
		}
	}
	if page.More {
		t.want(dir, new(page.Children[len(page.Children)-1].Tag))
	} else if t.Listed != nil {
		t.Listed(dir, page.Tree)
	}
}

// Key encodes a path, for use in a map.
func Key(path format.Path) string { return string(codec.Encode(&path)) }
