package collect

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"forkguard.dev/forkguard/internal/bulk"
	"forkguard.dev/forkguard/internal/format"
	"forkguard.dev/forkguard/internal/node/reach"
)

// suspects are the blocks on this node that nobody has used lately. Marking
// those, and not listing all that is live anywhere, takes 12 bytes for each
// local block. Two hashes that start alike are both kept if either is live.
type suspects struct {
	starts []uint64 // sorted
	live   []atomic.Bool
}

func startOf(h format.Hash) uint64 { return binary.BigEndian.Uint64(h[:]) }

func (s *suspects) find(h format.Hash) *atomic.Bool {
	if i, ok := slices.BinarySearch(s.starts, startOf(h)); ok {
		return &s.live[i]
	}
	return nil
}

func (s *suspects) mark(hs []format.Hash) error {
	for _, h := range hs {
		if live := s.find(h); live != nil {
			live.Store(true)
		}
	}
	return nil
}

// sweep frees the blocks that the last checkpoint and its history do not refer
// to, and that were last used before a time. That checkpoint's fence voids any
// later update whose blocks were not checked, and so used, after that time.
func (c *Collector) sweep(ctx context.Context, unusedSince time.Time, pace func() error) (freed int, err error) {
	var (
		s       suspects
		listing sync.Mutex
	)
	err = c.Blocks.Sweep(ctx, func(h format.Hash) bool {
		listing.Lock()
		defer listing.Unlock()
		s.starts = append(s.starts, startOf(h))
		return true
	}, unusedSince)
	if err != nil || len(s.starts) == 0 {
		return 0, err
	}
	slices.Sort(s.starts)
	s.starts = slices.Compact(s.starts)
	s.live = make([]atomic.Bool, len(s.starts))
	if err := c.markLive(ctx, &s, pace); err != nil {
		return 0, err
	}
	err = c.Blocks.Sweep(ctx, func(h format.Hash) bool {
		live := s.find(h)
		return live == nil || live.Load()
	}, unusedSince)
	for i := range s.live {
		if !s.live[i].Load() {
			freed++
		}
	}
	return freed, err
}

const (
	indexReaders = 32
	indexTimeout = 30 * time.Second
)

func (c *Collector) markLive(ctx context.Context, s *suspects, pace func() error) error {
	readers, ctx := errgroup.WithContext(ctx)
	readers.SetLimit(indexReaders)
	walker := &reach.Walker{Get: c.index, Visit: s.mark}
	err := c.Ledger.Contents(pace, func(root format.Hash, levels uint8) error {
		if s.mark([]format.Hash{root}); levels > 1 {
			readers.Go(func() error { return walker.Below(ctx, root, levels) })
		}
		return ctx.Err()
	})
	return cmp.Or(readers.Wait(), err)
}

// index fails, and with it the sweep, unless it gets the block or every node
// denies having it. That happens when another has swept up to a later horizon.
func (c *Collector) index(ctx context.Context, h format.Hash) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, indexTimeout)
	defer cancel()
	block, err := c.Blocks.Get(ctx, h)
	if errors.Is(err, bulk.ErrMissing) {
		return nil, nil
	}
	return block, err
}
