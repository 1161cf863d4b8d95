package gc

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/rpc/blockrpc"
	"forkguard.dev/forkguard/internal/server/blocks/bucket"
	"forkguard.dev/forkguard/internal/server/ledger/contents"
	"forkguard.dev/forkguard/internal/server/reach"
)

// sweepExpired sweeps, and raises Swept. The horizon is that from before the round.
func (c *Collector) sweepExpired(ctx context.Context, unusedSince time.Time, horizon uint64) (freed int, err error) {
	margin := c.Blocks.SweepMargin()
	idleSince, endsSlowdown := c.slowdown.limit(unusedSince.Add(-margin))
	idle, idleBy := c.growth.sizeBy(idleSince), c.growth.since()
	reached, kept := min(c.Ledger.Pruner.PrunedTo(), c.Ledger.History.SavedHorizon()), rootWalk(c.keptContents)
	// While the horizon is warm, the ledger keeps the states that lead to it from a checkpoint. If it has come to rest, so would their files.
	isAtRest := horizon == c.Ledger.History.Horizon()
	isUnswept := max(reached, c.Swept(), 1) < horizon
	if isAtRest && isUnswept {
		from := c.Ledger.History.Saved()
		if c.Ledger.History.Tip().State.Policy.HadScratch() {
			from = max(c.scratchFrom, idle)
		}
		if recent, ok := c.Ledger.Lister.WarmCheckpoint(from); ok {
			reached, kept = horizon, c.servedContents(recent)
		}
	}
	unusedSince = c.slowdown.before.atLatest(idleSince, reached).Add(margin)
	// What the node has freed in its own parts is garbage in those that it has taken over too.
	if former := c.formerSweep(); former.unusedSince.Before(c.last.time) && former.size > idle {
		idle, idleBy = former.size, former.unusedSince
		unusedSince = slices.MaxFunc([]time.Time{unusedSince, former.unusedSince.Add(margin)}, time.Time.Compare)
	}
	succeeded := c.beginSweep(unusedSince.Add(-margin))
	freed, err = c.sweep(ctx, unusedSince, kept)
	if spared := c.Blocks.TakeOldestSpared(); err == nil && !spared.IsZero() && idle > 0 && spared.Before(idleBy) {
		c.forgetSweep()
	} else if err == nil && !c.Blocks.LeftGarbage() {
		succeeded(min(reached, idle))
	}
	if endsSlowdown && (err == nil || errors.Is(err, bucket.ErrUnversioned)) {
		c.slowdown = slowdown{}
	}
	return freed, err
}

// A rootWalk visits the roots of the blocks that a sweep must spare.
type rootWalk func(pace func() error, visit contents.ContentFunc) error

func (c *Collector) keptContents(pace func() error, visit contents.ContentFunc) error {
	return c.Ledger.Lister.Contents(c.scratchFrom, pace, visit)
}

// servedContents are those that clients may ask for, and the scratch files from a checkpoint on, which they may still be reading.
func (c *Collector) servedContents(recent uint64) rootWalk {
	return func(pace func() error, visit contents.ContentFunc) error {
		if err := c.Ledger.Lister.ContentsSince(recent, pace, visit); err != nil {
			return err
		}
		return c.Ledger.Lister.ServedContents(pace, visit)
	}
}

// sweep frees the blocks that the last checkpoint and its history do not refer
// to, and that were last used before a time. That checkpoint's fence voids any
// later update whose blocks were not checked, and so used, after that time.
func (c *Collector) sweep(ctx context.Context, unusedSince time.Time, kept rootWalk) (freed int, err error) {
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
	if err := c.markLive(ctx, s, kept); err != nil {
		return 0, err
	}
	return s.unmarked(), c.Blocks.Sweep(ctx, s.isLive, unusedSince)
}

const indexTimeout = 30 * time.Second

func (c *Collector) markLive(ctx context.Context, s *candidates, kept rootWalk) error {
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
	isPurged := c.Ledger.History.Tip().State.Policy.IsPurged
	walker := &reach.Walker{Get: unlessGone, Visit: s.mark, IsPurged: isPurged}
	all := func(pace func() error, visit contents.ContentFunc) error {
		if err := c.Ledger.Lister.MergedBlocks(c.lastChain, visit); err != nil {
			return err
		}
		return kept(pace, visit)
	}
	err := reach.Walk(ctx, all, walker.ForAll)
	if err != nil || !anyGone.Load() {
		return err
	}
	// That of a version that is still served may come back, with a pack or from a backup, and then needs its blocks.
	walker = &reach.Walker{Get: c.index, Visit: s.mark, IsPurged: isPurged}
	err = reach.Walk(ctx, c.Ledger.Lister.ServedContents, walker.ForAll)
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
