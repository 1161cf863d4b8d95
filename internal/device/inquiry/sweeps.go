package inquiry

import (
	"context"
	"fmt"
	"time"
)

// SweepPatience is how long AwaitSweeps should be given, and how long the nodes then have to cut their logs.
const SweepPatience = 20 * time.Second

// AwaitSweeps waits until every node says that it has freed what had expired at a size of the history, and
// then has them cut their logs if that is asked for. If it is not done by a time, it describes the nodes that are late.
func (c Cluster) AwaitSweeps(ctx context.Context, size uint64, cutsLogs bool, end time.Time) (late []string, isDone bool) {
	var horizon uint64 // as first given by a node that has caught up; it starts at 1
	for {
		nodes := c.Statuses(ctx)
		if horizon == 0 {
			horizon = horizonAsOf(nodes, size)
		}
		late = unswept(nodes, horizon)
		if horizon > 1 && len(late) == 0 && cutsLogs {
			cutting, cancel := context.WithTimeout(ctx, SweepPatience)
			late = c.cutLogs(cutting)
			cancel()
		}
		if horizon == 1 || horizon > 0 && len(late) == 0 {
			return nil, true
		}
		if !pause(ctx, 250*time.Millisecond) || time.Now().After(end) {
			return late, false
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
