package gc

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/rpc/blockrpc"
	"forkguard.dev/forkguard/internal/server/ledger"
	"forkguard.dev/forkguard/internal/server/reach"
)

// sweep frees the blocks that the last checkpoint and its history do not refer
// to, and that were last used before a time. That checkpoint's fence voids any
// later update whose blocks were not checked, and so used, after that time.
func (c *Collector) sweep(ctx context.Context, unusedSince time.Time) (freed int, err error) {
	s := new(candidates)
	var listing sync.Mutex
	err = c.Blocks.Sweep(ctx, func(h format.Hash) bool {
		listing.Lock()
		defer listing.Unlock()
		s.add(h)
		return true
	}, unusedSince)
	if s.close(); err != nil || s.count == 0 {
		return 0, err
	}
	if err := c.markLive(ctx, s); err != nil {
		return 0, err
	}
	return s.unmarked(), c.Blocks.Sweep(ctx, s.isLive, unusedSince)
}

const indexTimeout = 30 * time.Second

func (c *Collector) markLive(ctx context.Context, s *candidates) error {
	// An old version's index is gone if another node has swept up to a later horizon.
	var anyGone atomic.Bool
	unlessGone := func(ctx context.Context, h format.Hash) ([]byte, error) {
		block, err := c.index(ctx, h)
		if errors.Is(err, blockrpc.ErrMissing) {
			anyGone.Store(true)
			return nil, nil
		}
		return block, err
	}
	isPurged := c.Ledger.Tip().State.Policy.IsPurged
	walker := &reach.Walker{Get: unlessGone, Visit: s.mark, IsPurged: isPurged}
	kept := func(pace func() error, visit ledger.ContentFunc) error {
		if err := c.Ledger.MergedBlocks(c.lastChain, visit); err != nil {
			return err
		}
		return c.Ledger.Contents(c.scratchFrom, pace, visit)
	}
	err := reach.Walk(ctx, kept, walker.ForAll)
	if err != nil || !anyGone.Load() {
		return err
	}
	// That of a version that is still served may come back, with a pack or from a backup, and then needs its blocks.
	walker = &reach.Walker{Get: c.index, Visit: s.mark, IsPurged: isPurged}
	err = reach.Walk(ctx, c.Ledger.ServedContents, walker.ForAll)
	if errors.Is(err, blockrpc.ErrMissing) {
		return fmt.Errorf("no node has the index of a file, so nothing is freed until it is back, or that version has expired "+
			"and is in no snapshot; 'forkguard cluster lost' names the file if it is a present one: %w", err)
	}
	return err
}

// index fails with blockrpc.ErrMissing only if every node denies having the block.
func (c *Collector) index(ctx context.Context, h format.Hash) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, indexTimeout)
	defer cancel()
	return c.Blocks.Get(ctx, h)
}
