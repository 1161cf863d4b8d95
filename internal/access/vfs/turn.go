//go:build linux

package vfs

import (
	"context"
	"math"
	"time"

	"forkguard.dev/forkguard/client"
)

// This file keeps a slow save from starving. A draft is saved only if its file
// has not changed meanwhile, so a machine that saves without a pause would always win. After
// a few lost races a save takes the file's turn: a lock on a byte that no program can lock.
// Other such saves wait while that is held. Only progress rests on it, and no byte does.

const (
	// racesBeforeTurn is how many races a save loses before it takes the turn.
	racesBeforeTurn = 3
	// turnInterval is how long a mount that keeps winning goes without a look at the turn.
	turnInterval = 100 * time.Millisecond
	// longestTurn is how long a save waits for another's turn, which any writer can keep for ever.
	// The mount then ignores the file's turn for as long again.
	longestTurn = 30 * time.Second
	// EndOfLocks is where the bytes that programs can lock end.
	EndOfLocks = math.MaxInt64 + 1
)

var turnRange = client.Range{Start: EndOfLocks, End: EndOfLocks + 1, Exclusive: true}

// A contest is the races of one save. Its user holds the node's lock.
type contest struct {
	fs    *saver
	node  *node
	lost  int
	turn  *client.Lock // nil unless it has been taken
	taken time.Time
	// heldUp is how long another's lock on the file's end has kept it waiting, until lastHeldUp.
	heldUp     time.Duration
	lastHeldUp time.Time
}

// prepare comes before each attempt. A save that has locked the file's end never waits for the turn, whose holder may be waiting for that.
func (c *contest) prepare(ctx context.Context) error {
	if c.lost >= racesBeforeTurn {
		c.fs.unlockEnd(c.node)
	}
	if c.node.endLock != nil {
		return nil
	}
	if err := c.await(ctx); err != nil || !c.node.splitsCall {
		return err
	}
	return c.fs.lockEnd(ctx, c.node)
}

// awaitEnd comes after an attempt has found the file's end locked, which any writer can keep for ever. An outage does not count as such a wait.
func (c *contest) awaitEnd(ctx context.Context) error {
	if !c.lastHeldUp.IsZero() {
		c.heldUp += min(time.Since(c.lastHeldUp), briefWait)
	}
	c.lastHeldUp = time.Now()
	if c.heldUp >= c.fs.longestTurn {
		c.noteOverdue()
	}
	return pause(ctx, turnInterval/10)
}

// noteOverdue has the mount ignore the file's turn and its end's lock for a while.
func (c *contest) noteOverdue(details ...any) {
	c.fs.Logger.With("path", c.fs.table.pathOf(c.node)).Warn("another device has held up appends for too long", details...)
	c.fs.mu.Lock()
	defer c.fs.mu.Unlock()
	c.node.family.turnWasOverdue = time.Now()
}

// await returns when it is time for the next attempt.
func (c *contest) await(ctx context.Context) error {
	if c.turn != nil && c.turn.Confirm(ctx) == nil {
		return pause(ctx, turnInterval-time.Since(c.taken)) // by when the others have noticed
	}
	c.turn = nil
	lock := c.lockIfDue()
	if lock == nil {
		return nil
	}
	if err := c.awaitFreeTurn(ctx, lock); err != nil {
		return err
	}
	// A save that is refused the turn, for whatever reason, goes on racing.
	if c.lost >= racesBeforeTurn && lock.TryLock(ctx, turnRange) == nil {
		c.turn = lock
		c.taken = time.Now()
	}
	return nil
}

// lockIfDue returns a lock for the turn, or nil if this attempt need not look at that.
func (c *contest) lockIfDue() *client.Lock {
	f := c.fs
	n := c.node
	f.mu.Lock()
	races := n.draft != nil && (n.draft.merges() || c.lost > 0) && n.info.ID != 0 && !n.gone
	// A first try at a file can cost the turn's holder only one race, so it needs no look.
	due := races && (c.lost > 0 || n.family.hasRaced && time.Since(n.family.turnWasFree) >= turnInterval)
	n.family.hasRaced = n.family.hasRaced || races
	ignored := time.Since(n.family.turnWasOverdue) < f.longestTurn
	at := n.path()
	id := n.info.ID
	f.mu.Unlock()
	if !due || ignored || c.lost == 0 && f.client.Owned(at) != nil {
		return nil
	}
	return f.client.NewLock(at, id, client.RangeLock)
}

// awaitFreeTurn waits while another save has the turn, unless that lasts too long. A wider
// lock, which a program can take without a mount, holds up nobody.
func (c *contest) awaitFreeTurn(ctx context.Context, lock *client.Lock) error {
	began := time.Now()
	for {
		asked := time.Now()
		holder, err := lock.Test(ctx, turnRange)
		if err != nil {
			return ctx.Err() // If the failure lasts, the save reports it.
		}
		if holder == nil || holder.Range != turnRange {
			c.fs.mu.Lock()
			c.node.family.turnWasFree = asked
			c.fs.mu.Unlock()
			return nil
		}
		if time.Since(began) >= c.fs.longestTurn {
			c.noteOverdue("device", holder.Device)
			return nil
		}
		if err := pause(ctx, turnInterval/4); err != nil {
			return err
		}
	}
}

// end gives up the turn, if the save has taken it.
func (c *contest) end(ctx context.Context) {
	if c.turn != nil {
		_ = c.turn.Unlock(ctx, turnRange) // It fails only if the turn is lost, or the device has stopped.
	}
}

func pause(ctx context.Context, d time.Duration) error {
	select {
	case <-time.After(d):
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}
