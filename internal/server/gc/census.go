package gc

import (
	"context"
	"errors"

	"forkguard.dev/forkguard/internal/server/ledger/contents"
	"forkguard.dev/forkguard/internal/server/ledger/epoch"
	"forkguard.dev/forkguard/internal/server/ledger/store"
)

// These methods make a Collector the census.History of its ledger. Only one goroutine may call them.

// ServedContents is the ledger's, and keeps rounds from pruning meanwhile. It passes over history that
// no node has, or no node could be removed until that had expired.
func (c *Collector) ServedContents(ctx context.Context, get store.BlockFunc, pace func() error, visit contents.ContentFunc) error {
	if err := c.awaitPruning(ctx, pace); err != nil {
		return err
	}
	defer c.pruning.Unlock()
	if err := c.Ledger.Lister.ServedContentsThrough(get, pace, visit); !errors.Is(err, store.ErrLost) {
		return err
	}
	return nil
}

// awaitPruning takes the lock, and meanwhile passes on the progress of a pruning that has it.
func (c *Collector) awaitPruning(ctx context.Context, pace func() error) error {
	for steps := c.pruneSteps.Load(); ctx.Err() == nil; {
		awhile, cancel := context.WithTimeout(ctx, pollEvery)
		err := c.pruning.LockWithin(awhile)
		if cancel(); err == nil {
			return nil
		}
		if now := c.pruneSteps.Load(); now != steps {
			steps = now
			pace()
		}
	}
	return ctx.Err()
}

// AwaitCheckpoint returns once a checkpoint holds all that has been applied.
func (c *Collector) AwaitCheckpoint(ctx context.Context) error {
	size := c.Ledger.History.Tip().Size()
	if c.Ledger.History.Saved() < size {
		c.Hurry()
	}
	return c.awaitSaved(ctx, size)
}

// Fence voids the updates whose blocks were checked under an earlier policy than the present one.
// It first gives them a moment to be ordered.
func (c *Collector) Fence(ctx context.Context) error {
	policy := c.Ledger.History.Tip().Header.Policy
	if policy == c.fencedPolicy {
		return nil
	}
	size, err := c.Barrier()
	if err == nil {
		err = sleep(ctx, leastGap)
	}
	if err == nil {
		_, err = c.agree(ctx, &epoch.Limits{SweepFence: size})
	}
	if err == nil {
		c.fencedPolicy = policy
	}
	return err
}
