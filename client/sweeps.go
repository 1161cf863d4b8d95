package client

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/device"
)

// AwaitSweeps returns once every node says that it has freed the contents of all versions that have expired.
// No purge can name those. It fails with [ErrUnswept], and names the nodes, if that takes over 20 seconds.
// For administrators, since it also has the nodes cut their logs.
func (c *Client) AwaitSweeps(ctx context.Context) error {
	return fail("purge", "", c.awaitSweeps(ctx, true))
}

// awaitSweeps need not cut the logs after a purge of some version, which does that.
func (c *Client) awaitSweeps(ctx context.Context, cutsLogs bool) error {
	const patience, pause = 20 * time.Second, 250 * time.Millisecond
	end := time.Now().Add(patience)
	reading, cancel := context.WithDeadline(ctx, end)
	now, err := c.device.Read(reading, device.ReadRequest{Queries: []format.Query{{Kind: format.Ping}}, Late: true})
	cancel()
	if errors.Is(err, ErrNoAnswer) {
		return fmt.Errorf("%w: too few nodes answer to say what has expired; purge again once they do", ErrUnswept)
	}
	if err != nil {
		return err
	}
	var horizon uint64 // as first given by a node that has caught up; it starts at 1
	for {
		nodes := c.Nodes(ctx)
		if horizon == 0 {
			horizon = horizonAsOf(nodes, now.Size)
		}
		late := unswept(nodes, horizon)
		if horizon > 1 && len(late) == 0 && cutsLogs {
			cutting, cancel := context.WithTimeout(ctx, patience)
			late = c.device.CutLogs(cutting)
			cancel()
		}
		if horizon == 1 || horizon > 0 && len(late) == 0 {
			return nil
		}
		select {
		case <-time.After(pause):
		case <-ctx.Done():
		}
		if ctx.Err() != nil || time.Now().After(end) {
			return fmt.Errorf("%w: %s; purge again after the next rounds of garbage collection (see docs/space.md)", ErrUnswept, strings.Join(late, "; "))
		}
	}
}

// horizonAsOf returns the horizon, or 0 if no node has reached the given size. One that lags may not have heard of an expiry.
func horizonAsOf(nodes []NodeStatus, size uint64) (horizon uint64) {
	for _, n := range nodes {
		if n.Size >= size {
			horizon = max(horizon, n.Horizon)
		}
	}
	return horizon
}

// unswept describes the nodes that have not swept up to a horizon, which is 0 while it is unknown.
func unswept(nodes []NodeStatus, horizon uint64) (late []string) {
	for _, n := range nodes {
		switch {
		case !n.Up:
			late = append(late, fmt.Sprintf("node %d does not answer", n.ID))
		case horizon == 0:
			late = append(late, fmt.Sprintf("node %d has not caught up", n.ID))
		case n.Swept >= horizon:
		case n.Trouble != "":
			late = append(late, fmt.Sprintf("node %d has not freed them, and says %q", n.ID, n.Trouble))
		default:
			late = append(late, fmt.Sprintf("node %d has not freed them", n.ID))
		}
	}
	return late
}
