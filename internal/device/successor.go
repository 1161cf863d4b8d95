package device

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"strconv"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/sys/durable"
)

// A successor may have to replay more history than one attempt has time for. One whose time ran out
// while it advanced is kept, and the next attempt goes on with it. Any other is given up, since
// the servers may show another history by then.

// pausedFile marks a successor that is kept. It holds the horizon that it has skipped to, which its journal lacks.
const pausedFile = "paused"

// Successor starts one, and has it take over the device's counter as the
// servers' history has it. The caller closes it, or gives it to Succeed.
// chosen is as for Trust.
func (d *Device) Successor(ctx context.Context, chosen format.Head) (*Device, error) {
	if err := d.mayLeave(); err != nil {
		return nil, err
	}
	c := d.config
	c.Dir = filepath.Join(c.Dir, successorDir)
	c.isSuccessor = true
	c.OnAlarm = nil
	c.Logger = slog.New(slog.DiscardHandler)
	c.Invited = nil // it may name the branch that is being left
	c.InviterDates.Epochs = nil
	c.Charter = d.Charter()
	// A node that was removed on one side may be all there is on the other.
	c.Nodes = append(c.Nodes[:len(c.Nodes):len(c.Nodes)], d.nodes()...)
	if skippedTo, isPaused := unpause(c.Dir); isPaused {
		next, err := startSuccessor(ctx, c, chosen, skippedTo)
		if err == nil || ctx.Err() != nil {
			return next, err
		}
	}
	if err := keepSpent(d.config.Dir); err != nil {
		return nil, err
	}
	if err := os.RemoveAll(c.Dir); err != nil {
		return nil, err
	}
	return startSuccessor(ctx, c, chosen, 0)
}

// unpause takes the mark away for good, so that a crash leaves none that is out of date.
func unpause(dir string) (skippedTo uint64, isPaused bool) {
	path := filepath.Join(dir, pausedFile)
	text, _ := os.ReadFile(path) // without it, no number is found
	skippedTo, err := strconv.ParseUint(string(text), 10, 64)
	return skippedTo, err == nil && os.Remove(path) == nil && durable.SyncDir(dir) == nil
}

func startSuccessor(ctx context.Context, c Config, chosen format.Head, skippedTo uint64) (*Device, error) {
	next, err := Open(c)
	if err != nil {
		return nil, err
	}
	next.Trust(chosen)
	next.mu.Lock()
	next.session.skippedTo = skippedTo
	next.mu.Unlock()
	began := next.head()
	if err = next.reachHead(ctx); err == nil {
		return next, nil
	}
	next.Close(ctx)
	if ctx.Err() != nil && next.head().Size > began.Size {
		// If this fails, the next attempt starts afresh.
		durable.WriteFile(filepath.Join(c.Dir, pausedFile), strconv.AppendUint(nil, next.session.skippedTo, 10))
	}
	return nil, err
}

// reachHead reads, since a successor that was kept may have nothing to seal.
func (d *Device) reachHead(ctx context.Context) error {
	if _, err := d.Read(ctx, lateStat()); err != nil {
		return err
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.sealer.sealAll(ctx)
}
