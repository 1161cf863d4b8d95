package purge

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/proof"
	"forkguard.dev/forkguard/internal/core/state"
	"forkguard.dev/forkguard/internal/device/fault"
	"forkguard.dev/forkguard/internal/rpc/blockrpc"
)

// This file finds the present files that have one of a purge's versions. Any doubt about that stops the purge.

// searchSince notes the versions that have been saved since the last search.
// If any of those epochs has expired, or any of their indexes is missing, it lists the tree.
func (s *versionSearch) searchSince(ctx context.Context) error {
	view, err := s.client.ViewOf(ctx, "/")
	if err != nil {
		return err
	}
	var large []use
	readFrom := view.Epoch()
	err = s.client.Device().Records(ctx, max(s.searchedTo, 1), view.Epoch(), func(r *proof.Record) error {
		readFrom = r.Header.Number
		s.eachWrittenIn(r, func(u use) {
			if s.notePresent(u, u.root); u.levels > 1 {
				large = append(large, u)
			}
		})
		return nil
	})
	if err != nil {
		return err
	}
	unread, err := s.searchInside(ctx, large, s.notePresent)
	switch {
	case err != nil:
		return err
	case readFrom > s.searchedTo || len(unread) > 0:
		return s.searchPresent(ctx)
	}
	s.searchedTo = view.Epoch()
	return nil
}

// A writer can call any block an index of any height, so each height counts apart.
type rootAtLevel struct {
	root   format.Hash
	levels uint8
}

// A use is some contents that a path had in an epoch.
type use struct {
	rootAtLevel
	path      format.Path
	epoch     uint64
	isScratch bool
}

func useOf(path format.Path, n *format.Content, epoch uint64) use {
	return use{rootAtLevel{n.Root, n.Levels}, path, epoch, n.Scratch}
}

func useBy(dir format.Path, child *state.Child, epoch uint64) use {
	return useOf(append(slices.Clip(dir), child.Tag), &child.Entry.Content, epoch)
}

// maxListings is how often the tree is listed while an index is missing. Its file may just have been replaced, and freed.
const maxListings = 3

func (s *versionSearch) searchPresent(ctx context.Context) error {
	walker := newStateWalker(s.client)
	for listings := 1; ; listings++ {
		large, err := s.listPresent(ctx, walker)
		for errors.Is(err, fault.ErrExpired) {
			large, err = s.listPresent(ctx, walker)
		}
		if err != nil {
			return err
		}
		unread, err := s.searchInside(ctx, large, s.notePresent)
		if err != nil || len(unread) == 0 {
			return err
		}
		if listings == maxListings {
			return s.refuseFor(ctx, unread[0])
		}
	}
}

func (s *versionSearch) refuseFor(ctx context.Context, unread use) error {
	name, err := spell(ctx, s.client, s.client.Device().KnownPolicy(), unread.path, 0)
	if err != nil {
		return err
	}
	return fmt.Errorf("nothing is purged, since %q may hold one of the versions, and no node has the list of its blocks: bring that back, or remove the file", name)
}

// listPresent notes the files that are one of the versions, and returns those that have an index.
func (s *versionSearch) listPresent(ctx context.Context, walker *stateWalker) (large []use, _ error) {
	view, err := s.client.ViewOf(ctx, "/")
	if err != nil {
		return nil, err
	}
	s.searchedTo = view.Epoch()
	err = walker.walk(ctx, view.Epoch(), func(dir format.Path, child *state.Child) bool {
		if child.Entry.Content.Levels == 0 {
			return false
		}
		if s.files[uint64(child.Entry.ID)] {
			s.takeEntry(&child.Entry, view.Epoch())
		}
		u := useBy(dir, child, view.Epoch())
		if s.notePresent(u, u.root); u.levels > 1 {
			large = append(large, u)
		}
		return u.levels > 1
	})
	return large, err
}

// notePresent notes that a present file has a block, if that is one of the versions.
func (s *versionSearch) notePresent(u use, block format.Hash) {
	if _, isVersion := s.versions[block]; isVersion {
		s.inUse[block] = true
		s.holders = append(s.holders, u.path)
	}
}

// indexReaders is how many large files are looked into at once.
const indexReaders = 16

// searchInside notes each large file that has a whole version as one of its blocks, as after
// an append. It returns the files of which that is not known, since no node has one of their indexes.
func (s *versionSearch) searchInside(ctx context.Context, files []use, note func(use, format.Hash)) (unread []use, _ error) {
	var mu sync.Mutex
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(indexReaders)
	for _, f := range files {
		group.Go(func() error {
			found := map[format.Hash]bool{}
			err := s.client.EachBlock(ctx, f.root, f.levels, func(block format.Hash) {
				if _, isVersion := s.versions[block]; isVersion && block != f.root {
					found[block] = true
				}
			})
			mu.Lock()
			defer mu.Unlock()
			for block := range found {
				note(f, block)
			}
			if errors.Is(err, blockrpc.ErrMissing) {
				unread = append(unread, f)
				return nil
			}
			return err
		})
	}
	err := group.Wait()
	return unread, err
}
