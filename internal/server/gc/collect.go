// Package gc frees what has expired: old history in the ledger, and the
// blocks that nothing refers to any more. Each node collects its own garbage,
// in rounds. spec/history.md says why that is safe.
package gc

import (
	"context"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"log/slog"
	"os"
	"slices"
	"sync/atomic"
	"time"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/state"
	"forkguard.dev/forkguard/internal/server/blocks/bucket"
	"forkguard.dev/forkguard/internal/server/cold"
	"forkguard.dev/forkguard/internal/server/ledger"
	"forkguard.dev/forkguard/internal/server/ledger/epoch"
	"forkguard.dev/forkguard/internal/server/reach"
	"forkguard.dev/forkguard/internal/sys/longlock"
)

// Blocks is the cluster's block store.
type Blocks interface {
	Get(ctx context.Context, h format.Hash) ([]byte, error)
	Sweep(ctx context.Context, live func(format.Hash) bool, unusedSince time.Time) error
	// SweepMargin is how long before unusedSince a use may be, and yet spare its block.
	SweepMargin() time.Duration
	// LeftGarbage reports whether the last Sweep has had to leave some.
	LeftGarbage() bool
	// TakeOldestArrival returns the earliest last use of the blocks that have come since its last call, or zero.
	TakeOldestArrival() time.Time
	// TakeOldestSpared returns the earliest last use of the garbage that the last Sweep may have taken for newer, or zero.
	TakeOldestSpared() time.Time
	// Share returns the parts of an object store that Sweep now takes.
	Share() bucket.Share
	// LacksVersioning reports whether Sweep would fail with bucket.ErrUnversioned.
	LacksVersioning(ctx context.Context) bool
}

// A Collector works on one ledger.
type Collector struct {
	Ledger  *ledger.Ledger
	Blocks  Blocks
	Ages    *AgeTracker
	Clock   func() time.Time // the calendar, which says when rounds are due
	Propose func(item []byte) error
	Ready   func() bool // whether the node has caught up with the log
	// Barrier makes an epoch after all that this node has proposed, and returns
	// the size of the history that ends with it.
	Barrier func() (uint64, error)
	// Hurry asks for a checkpoint now, and does not wait for it.
	Hurry func()
	// LastRoundFile is an empty file, dated when the last round that was finished began.
	// So a round that a restart cuts short, or falls on, is made up for.
	LastRoundFile string
	// SweptFile keeps Swept over a restart. Without it, that starts from 0.
	SweptFile string
	Logger    *slog.Logger
	// Failing is set from a round that fails until one succeeds.
	Failing atomic.Bool

	swept        sweptState
	growth       growth
	slowdown     slowdown
	last         moment         // of the last round
	lastChain    cold.Chain     // at the last round; a reader or a backup may still be using it
	nextPrune    time.Time      // see pruneCooled
	scratchFrom  uint64         // scratch files are kept if a state of this size or a later one has them
	pruning      longlock.Mutex // keeps a count's walk and Prune apart
	pruneSteps   atomic.Uint64
	fencedPolicy format.Hash // see Fence
}

// A moment ties the node's clock to the history: whoever has seen a history of
// that size has done so after that time.
type moment struct {
	time time.Time
	size uint64
}

const (
	pollEvery  = 250 * time.Millisecond
	awaitEvery = 20 * time.Millisecond // while a round waits for the node
	retryAfter = time.Minute
	leastGap   = time.Second // see schedule.gap
	// Rounds that are no further apart than this make do with the node's regular checkpoints.
	crowdedPeriod = 3 * time.Second
)

// A schedule has all nodes make their rounds at the same times, whenever each
// was started. So no node holds on for long to garbage that the others have freed.
type schedule struct {
	// period is the time between rounds, and the least time that an upload has
	// from the last use of its blocks to its update.
	period time.Duration
	offset time.Duration // keeps rounds away from midnight, and what is done then
}

func scheduleOf(p *state.Policy) schedule {
	period := p.CollectionPeriod()
	return schedule{period, time.Duration(binary.BigEndian.Uint64(p.FS[:]) % uint64(period))}
}

// latest returns when a round was last due, as of t.
func (s schedule) latest(t time.Time) time.Time {
	return t.Add(-s.offset).Truncate(s.period).Add(s.offset)
}

// gap is the least time between rounds, and so the least that an update has
// from the check of its blocks to its place in the order.
func (s schedule) gap() time.Duration { return min(max(s.period/8, leastGap), 10*time.Minute) }

// Run returns when ctx ends.
func (c *Collector) Run(ctx context.Context) {
	ended, done := time.Now(), c.lastDone()
	// A round would only fail while the node is starting, and that would put off the next.
	for !c.Ready() && ctx.Err() == nil {
		sleep(ctx, awaitEvery)
	}
	var err error       // of the last round
	var tried time.Time // when that began
	var triedShare bucket.Share
	for ; ctx.Err() == nil; sleep(ctx, pollEvery) {
		c.pruneCooled(ctx)
		policy := c.Ledger.History.Tip().State.Policy
		s := c.pace(policy)
		now := c.Clock().Round(0)
		if done.After(now) { // the clock was set back
			done = now
		}
		// The first round frees no blocks, so it comes early and stands for no other.
		first, wait := c.last.size == 0, s.gap()
		// Nobody has swept the parts that this node has taken over, and a purge need not wait a whole period for that.
		share := c.Blocks.Share()
		owesSweep := share != triedShare && c.formerSweep().size > 0
		if first || owesSweep || c.Failing.Load() {
			wait = min(wait, retryAfter)
		}
		hasExpired := c.Ledger.History.Horizon() > 1 // so a repair, or the removal of a snapshot, can still make garbage
		hasRounds := policy.Collects() || hasExpired || s != scheduleOf(policy)
		if !hasRounds || time.Since(ended) < wait || !first && !owesSweep && !s.latest(now).After(done) {
			continue
		}
		// That can last for months, so the round is not repeated until it can do more, or the next is due.
		if errors.Is(err, bucket.ErrUnversioned) && !s.latest(now).After(tried) && c.Blocks.LacksVersioning(ctx) {
			ended = time.Now()
			continue
		}
		err = c.round(ctx, policy.Retention(), now.Sub(s.latest(now))+s.period)
		c.Failing.Store(err != nil)
		if ended, tried = time.Now(), now; err != nil && ctx.Err() == nil {
			c.Logger.Warn("cannot collect garbage for now", "error", err)
		} else if err == nil && !first {
			done, triedShare = c.noteDone(now), share
		}
	}
}

// pace returns the schedule that rounds have for now.
func (c *Collector) pace(policy *state.Policy) schedule {
	size := c.Ledger.History.Tip().Size()
	now := time.Now()
	s := c.slowdown.pace(now, scheduleOf(policy), max(c.Swept(), 1) >= c.Ledger.History.Horizon())
	if len(c.growth) == 0 || c.slowdown.at.Equal(now) {
		c.growth.add(now, size)
	}
	if c.slowdown.at.Equal(now) {
		c.slowdown.before = slices.Clone(c.growth)
	}
	return s
}

// pruneCooled deletes the ledger's copy of history that has become cold. That cannot wait for a round, but takes at most a tenth of the time.
func (c *Collector) pruneCooled(ctx context.Context) {
	began := time.Now()
	if began.Before(c.nextPrune) || !c.Ledger.Pruner.HasCooled() || !c.pruning.TryLock() {
		return
	}
	_, err := c.prune(reach.NewPacer(ctx))
	c.pruning.Unlock()
	if err == nil {
		err = c.Ledger.Pruner.Compact(ctx)
	}
	rest := 9 * time.Since(began)
	if err != nil && ctx.Err() == nil {
		c.Logger.Warn("cold history stays in the ledger for now", "error", err)
		rest = max(rest, retryAfter)
	}
	c.nextPrune = time.Now().Add(rest)
}

// prune is called under the lock.
func (c *Collector) prune(pace func() error) (int, error) {
	return c.Ledger.Pruner.Prune(func() error {
		c.pruneSteps.Add(1)
		return pace()
	})
}

func (c *Collector) lastDone() time.Time {
	if info, err := os.Stat(c.LastRoundFile); err == nil && info.ModTime().Before(c.Clock()) {
		return info.ModTime()
	}
	return c.noteDone(c.Clock().Round(0))
}

// noteDone may fail, which at worst costs one round too many or too few.
func (c *Collector) noteDone(t time.Time) time.Time {
	if os.WriteFile(c.LastRoundFile, nil, 0o600) == nil {
		os.Chtimes(c.LastRoundFile, t, t)
	}
	return t
}

func sleep(ctx context.Context, d time.Duration) error {
	select {
	case <-time.After(d):
	case <-ctx.Done():
	}
	return ctx.Err()
}

// round frees no block that was used within grace, or after the last round.
func (c *Collector) round(ctx context.Context, retention, grace time.Duration) error {
	size, horizon := c.Ledger.History.Tip().Size(), c.Ledger.History.Horizon()
	began, last, pace := time.Now(), c.last, reach.NewPacer(ctx)
	c.growth.add(began, size)
	limits, err := c.nextHorizon(retention, pace)
	if err != nil {
		return err
	}
	limits.SweepFence = last.size
	// Whoever has looked a scratch file up has at least half a period to read it.
	if began.Sub(last.time) >= c.Ledger.History.Tip().State.Policy.CollectionPeriod()/2 {
		c.scratchFrom = last.size
	}
	now, err := c.agree(ctx, &limits)
	if err != nil {
		return err
	}
	chain := c.Ledger.History.Chain()
	if err := c.pruning.LockWithin(ctx); err != nil {
		return err
	}
	pruned, err := c.prune(pace)
	c.pruning.Unlock()
	freed := 0
	if err == nil && last.size > 0 {
		// Counted back from began, in time that a change of the calendar does not move.
		freed, err = c.sweepExpired(ctx, began.Add(-max(grace, began.Sub(last.time))), horizon)
	}
	if err != nil && !errors.Is(err, bucket.ErrUnversioned) { // history expires all the same
		return err
	}
	c.last = now
	c.lastChain = chain
	if err := c.Ledger.Pruner.Compact(ctx); err != nil && ctx.Err() == nil {
		c.Logger.Warn("expired history stays on the disk for now", "error", err)
	}
	c.Logger.Info("collected garbage", "horizon", c.Ledger.History.Horizon(), "records", pruned, "blocks", freed, "took", time.Since(began).Round(time.Millisecond))
	if last.size == 0 && c.Blocks.LacksVersioning(ctx) { // the operator need not wait for a sweep to hear of it
		c.Logger.Warn(bucket.ErrUnversioned.Error())
	}
	return err
}

// nextHorizon returns the limits of a later horizon, or zero ones. Its marks are
// judged by the date that the nodes agree on, and not by this node's.
func (c *Collector) nextHorizon(retention time.Duration, pace func() error) (epoch.Limits, error) {
	_, date := c.Ledger.History.AgreedAge()
	limits, err := c.Ledger.Pruner.FindHorizon(date.Add(-state.ClockSlack(retention)), pace)
	if err != nil || limits.Horizon == 0 {
		return limits, err
	}
	// The votes are on the present period. Clients go by the one at the horizon,
	// which may have been longer.
	then, err := c.Ledger.History.PolicyAt(limits.Horizon)
	if err != nil || c.Ages.Old(max(retention, then.Retention())) < limits.Horizon {
		return epoch.Limits{}, err
	}
	return limits, nil
}

// agree puts limits through the log, and waits until a checkpoint holds them.
func (c *Collector) agree(ctx context.Context, limits *epoch.Limits) (now moment, err error) {
	item := epoch.Item{Limits: limits}
	rand.Read(item.Tickets[:])
	if err := c.Propose(codec.Encode(&item)); err != nil {
		return now, err
	}
	now.time = time.Now()
	if now.size, err = c.Barrier(); err != nil {
		return now, err
	}
	if c.Ledger.History.Limits().SweepFence < limits.SweepFence {
		return now, errors.New("the log lost the new limits")
	}
	// The nodes then sweep together. If one were stopped before its sweep, it would repair the others' garbage.
	if c.Ledger.History.Tip().State.Policy.CollectionPeriod() > crowdedPeriod {
		c.Hurry()
	}
	return now, c.awaitSaved(ctx, now.size)
}

func (c *Collector) awaitSaved(ctx context.Context, size uint64) (err error) {
	for c.Ledger.History.Saved() < size && err == nil {
		err = sleep(ctx, awaitEvery)
	}
	return err
}
