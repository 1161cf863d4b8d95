package blocks

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/server/blocks/bucket"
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
	err = errors.Join(err, s.eraseObjects(ctx, s.remote.Bucket, some))
	for _, p := range s.remote.places.former {
		if failure := s.eraseFromFormerPlace(ctx, p, some); failure != nil {
			err = errors.Join(err, fmt.Errorf("in the former bucket %s at %s: %w", p.Bucket, p.Endpoint, failure))
		}
	}
	return err
}

// eraseFromFormerPlace leaves a store alone that has been copied to the present one, as fromFormerPlace does.
func (s *Store) eraseFromFormerPlace(ctx context.Context, p formerPlace, blocks []format.Hash) error {
	hasMoved, err := s.remote.HasStamp(ctx, p.record().Hash)
	if err != nil || hasMoved && p.Endpoint != s.S3.Endpoint {
		return err
	}
	if err := s.eraseObjects(ctx, p.store, blocks); !errors.Is(err, bucket.ErrNoBucket) {
		return err
	}
	return nil
}

// eraseObjects spares a place that a copy of this file system uses, or a trial on that copy would take the original's blocks.
// Another file system has none of these, since no two share a key.
func (s *Store) eraseObjects(ctx context.Context, place *bucket.Bucket, blocks []format.Hash) error {
	if err := s.checkRecords(ctx, place, false); err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(requestsAtOnce)
	for _, h := range blocks {
		group.Go(func() error { return place.Erase(ctx, h) })
	}
	return group.Wait()
}

// TakeNewDisk reports whether a further disk has come with blocks since its last call. That may have missed purges.
func (s *Store) TakeNewDisk() bool { return s.hasNewDisk.Swap(false) }
