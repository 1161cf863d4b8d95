// Package collect frees what has expired: old history in the ledger, and the
// blocks that nothing refers to any more. Each node collects its own garbage,
// in rounds. docs/history.md says why that is safe.
package collect

import (
	"context"
	"crypto/rand"
	"errors"
	"log/slog"
	"time"

	"forkguard.dev/forkguard/internal/codec"
	"forkguard.dev/forkguard/internal/format"
	"forkguard.dev/forkguard/internal/node/ledger"
)

// Blocks is the cluster's block store.
type Blocks interface {
	Get(ctx context.Context, h format.Hash) ([]byte, error)
	Sweep(ctx context.Context, live func(format.Hash) bool, unusedSince time.Time) error
}

// A Collector works on one ledger.
type Collector struct {
	Ledger  *ledger.Ledger
	Blocks  Blocks
	Propose func(item []byte) error
	// Barrier makes an epoch after all that this node has proposed, and returns
	// the size of the history that ends with it.
	Barrier func() (uint64, error)
	Logger  *slog.Logger

	last moment // of the last round
}

// A moment ties the node's clock to the history: whoever has seen a history of
// that size has done so after that time.
type moment struct {
	time time.Time
	size uint64
}

const (
	pollEvery = 250 * time.Millisecond
	// The first round comes early, so that a restart delays the second little.
	firstAfter = time.Minute
)

// period is the time between rounds, and so the least time that an upload has
// from its first block to its update.
func period(retention time.Duration) time.Duration {
	return min(max(retention/2, time.Second), 24*time.Hour)
}

// Run returns when ctx ends.
func (c *Collector) Run(ctx context.Context) {
	for since, failed := time.Now(), false; sleep(ctx, pollEvery) == nil; {
		retention := c.Ledger.Tip().State.Policy.Retention()
		wait := period(retention)
		if c.last.size == 0 || failed {
			wait = min(wait, firstAfter)
		}
		if retention == 0 || time.Since(since) < wait {
			continue
		}
		err := c.round(ctx, retention)
		if since, failed = time.Now(), err != nil; failed && ctx.Err() == nil {
			c.Logger.Warn("cannot collect garbage for now", "error", err)
		}
	}
}

func sleep(ctx context.Context, d time.Duration) error {
	select {
	case <-time.After(d):
	case <-ctx.Done():
	}
	return ctx.Err()
}

func (c *Collector) round(ctx context.Context, retention time.Duration) error {
	began, last, pace := time.Now(), c.last, newPacer(ctx)
	// Clients check the horizon by their own clocks, which may be a little behind.
	limits, err := c.Ledger.FindHorizon(began.Add(-min(retention/8, time.Hour)), pace)
	if err != nil {
		return err
	}
	limits.Fence = last.size
	now, err := c.agree(ctx, &limits)
	if err != nil {
		return err
	}
	pruned, err := c.Ledger.Prune(pace)
	freed := 0
	if err == nil && last.size > 0 {
		freed, err = c.sweep(ctx, last.time, pace)
	}
	if err != nil {
		return err
	}
	c.last = now
	c.Logger.Info("collected garbage", "horizon", c.Ledger.Horizon(), "records", pruned, "blocks", freed, "took", time.Since(began).Round(time.Millisecond))
	return nil
}

// agree puts limits through the log, and waits until a checkpoint holds them.
func (c *Collector) agree(ctx context.Context, limits *ledger.Limits) (now moment, err error) {
	item := ledger.Item{Limits: limits}
	rand.Read(item.Tickets[:])
	if err := c.Propose(codec.Encode(&item)); err != nil {
		return now, err
	}
	now.time = time.Now()
	if now.size, err = c.Barrier(); err != nil {
		return now, err
	}
	if c.Ledger.Limits().Fence < limits.Fence {
		return now, errors.New("the log lost the new limits")
	}
	for c.Ledger.Saved() < now.size && err == nil {
		err = sleep(ctx, pollEvery)
	}
	return now, err
}

// newPacer returns what a long scan calls for each record. It keeps the scan to
// a quarter of a core, in slices too short to hold up a client.
func newPacer(ctx context.Context) func() error {
	count, since := 0, time.Now()
	return func() error {
		if count++; count%256 > 0 || time.Since(since) < time.Millisecond {
			return nil
		}
		err := sleep(ctx, 3*min(time.Since(since), 10*time.Millisecond))
		since = time.Now()
		return err
	}
}
