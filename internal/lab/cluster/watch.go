package cluster

import (
	"context"
	"fmt"
	"slices"
	"time"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/device/inquiry"
)

// Wait returns when every node is ready, except those that are paused or cut
// off. It fails if one is not running.
func (c *Cluster) Wait(ctx context.Context) error {
	for {
		for _, n := range c.all() {
			if c.pid(n) == 0 {
				return c.died(n)
			}
		}
		statuses := c.ask(ctx)
		late := slices.DeleteFunc(c.sound(), func(n int) bool { return statuses[n].Ready })
		if len(late) == 0 {
			return nil
		}
		if !pause(ctx) {
			return fmt.Errorf("nodes %v are not ready, see %s: %w", late, c.NodePath(late[0], "log"), client.ErrNoAnswer)
		}
	}
}

// Leader returns the node that orders updates, and waits for one if need be.
func (c *Cluster) Leader(ctx context.Context) (int, error) {
	for {
		var leaders []int
		for n, s := range c.ask(ctx) {
			if s.Leader {
				leaders = append(leaders, n)
			}
		}
		if len(leaders) == 1 { // one that was deposed may not know it yet
			return leaders[0], nil
		}
		if !pause(ctx) {
			return 0, fmt.Errorf("no node leads: %w", client.ErrNoAnswer)
		}
	}
}

// sound returns the nodes that are running and neither paused nor cut off.
func (c *Cluster) sound() []int {
	isolated := c.cuts().Isolated
	return slices.DeleteFunc(c.all(), func(n int) bool {
		pid := c.pid(n)
		return pid == 0 || paused(pid) || slices.Contains(isolated, n)
	})
}

// ask returns what each node says of itself, or the zero status.
func (c *Cluster) ask(ctx context.Context) []inquiry.NodeStatus {
	ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	statuses := make([]inquiry.NodeStatus, c.Nodes())
	each(c.sound(), func(n int) error {
		if s, err := inquiry.AskNode(ctx, c.Addr(n)); err == nil {
			statuses[n] = s
		}
		return nil
	})
	return statuses
}

func pause(ctx context.Context) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(20 * time.Millisecond):
		return true
	}
}
