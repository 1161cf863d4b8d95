//go:build linux

package vfs

import (
	"context"
	"errors"
	"time"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/access/vfs/turns"
)

// This file decides when a draft's save looks at its file's turn: see package turns.

// EndOfLocks is where the bytes that programs can lock end.
const EndOfLocks = turns.EndOfLocks

// A contest is the races of one node's save. Its user holds the node's lock.
type contest struct {
	turns.Contest
	fs   *saver
	node *node
}

// prepare comes before each attempt. A save that has locked the file's end never waits for the turn, whose holder may be waiting for that.
func (c *contest) prepare(ctx context.Context) error {
	if c.NeedsTurn() {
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

// unlessOverdue returns how a wait has ended. If that was at its limit, the mount ignores the file's turn and its end's lock for as long again.
func (c *contest) unlessOverdue(err error) error {
	if !errors.Is(err, turns.ErrOverdue) {
		return err
	}
	c.fs.Logger.Warn(err.Error(), "path", c.fs.table.pathOf(c.node))
	c.fs.mu.Lock()
	defer c.fs.mu.Unlock()
	c.node.family.turnWasOverdue = time.Now()
	return nil
}

// await returns when it is time for the next attempt.
func (c *contest) await(ctx context.Context) error {
	if c.KeepsTurn(ctx) {
		return nil
	}
	lock := c.lockIfDue()
	if lock == nil {
		return nil
	}
	free, err := c.AwaitTurn(ctx, lock)
	c.fs.mu.Lock()
	c.node.family.turnWasFree = later(c.node.family.turnWasFree, free)
	c.fs.mu.Unlock()
	return c.unlessOverdue(err)
}

// lockIfDue returns a lock for the turn, or nil if this attempt need not look at that.
func (c *contest) lockIfDue() *client.Lock {
	f := c.fs
	n := c.node
	f.mu.Lock()
	races := n.draft != nil && (n.draft.merges() || c.Lost > 0 || n.family.hasRaced) && n.info.ID != 0 && !n.gone
	// A first try at a file can cost the turn's holder only one race, so it needs no look.
	due := races && (c.Lost > 0 || n.family.hasRaced && time.Since(n.family.turnWasFree) >= turns.Interval)
	n.family.hasRaced = n.family.hasRaced || races
	ignored := time.Since(n.family.turnWasOverdue) < c.Limit
	at := n.path()
	id := n.info.ID
	f.mu.Unlock()
	if !due || ignored || c.Lost == 0 && f.client.Owned(at) != nil {
		return nil
	}
	return f.client.NewLock(at, id, client.RangeLock)
}
