package client

import (
	"context"
	"fmt"
	"strings"
	"time"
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
	var horizon uint64 // as the nodes first gave it; it starts at 1
	for end := time.Now().Add(patience); ; {
		nodes := c.Nodes(ctx)
		if horizon == 0 {
			for _, n := range nodes {
				horizon = max(horizon, n.Horizon)
			}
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

// unswept describes the nodes that have not swept up to a horizon.
func unswept(nodes []NodeStatus, horizon uint64) (late []string) {
	for _, n := range nodes {
		switch {
		case !n.Up:
			late = append(late, fmt.Sprintf("node %d does not answer", n.ID))
		case n.Swept >= max(horizon, 1):
		case n.Trouble != "":
			late = append(late, fmt.Sprintf("node %d has not freed them, and says %q", n.ID, n.Trouble))
		default:
			late = append(late, fmt.Sprintf("node %d has not freed them", n.ID))
		}
	}
	return late
}
