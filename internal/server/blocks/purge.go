package blocks

import (
	"context"
	"errors"
	"slices"

	"golang.org/x/sync/errgroup"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/server/blocks/pack"
)

// SetPurged says which blocks an administrator has purged. The store then neither gives nor takes them.
func (s *Store) SetPurged(isPurged func(format.Hash) bool) { s.purged.Store(&isPurged) }

// IsPurged goes by the last SetPurged.
func (s *Store) IsPurged(h format.Hash) bool {
	isPurged := s.purged.Load()
	return isPurged != nil && (*isPurged)(h)
}

func (s *Store) withoutPurged(blocks []pack.Block) []pack.Block {
	isPurged := func(b pack.Block) bool { return s.IsPurged(b.Hash) }
	if !slices.ContainsFunc(blocks, isPurged) {
		return blocks
	}
	return slices.DeleteFunc(slices.Clone(blocks), isPurged)
}

// Erase takes all purged blocks from this node's disk, and some of them from its memory and the object store.
// It misses a block whose write began before SetPurged and has not yet ended.
func (s *Store) Erase(ctx context.Context, some []format.Hash) error {
	for _, h := range some {
		s.cache.Invalidate(h)
	}
	err := s.Sync() // so that none waits in memory for the disk
	endFreeing := s.beginFreeing()
	err = errors.Join(err, s.disk.Erase(ctx, s.IsPurged, s.pace))
	if s.remote != nil {
		err = errors.Join(err, s.remote.cache.Erase(ctx, s.IsPurged, s.pace), s.remote.trash.Erase(ctx, s.IsPurged, s.pace))
	}
	endFreeing()
	if s.remote == nil {
		return err
	}
	return errors.Join(err, s.eraseObjects(ctx, some))
}

func (s *Store) eraseObjects(ctx context.Context, blocks []format.Hash) error {
	if err := s.checkOwner(ctx); err != nil { // or a trial on a restored copy would take the original's blocks
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(requestsAtOnce)
	for _, h := range blocks {
		group.Go(func() error { return s.remote.Erase(ctx, h) })
	}
	return group.Wait()
}
