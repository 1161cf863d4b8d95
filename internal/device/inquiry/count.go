package inquiry

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/rpc/wire"
)

// countCallTimeout bounds each call about a count. A node answers within a second.
const countCallTimeout = 10 * time.Second

// countAt has one node count the copies of every live block, and waits for that. Nothing verifies the answer.
func (c Cluster) countAt(ctx context.Context, node format.Node, fence bool) (*wire.CountAnswer, error) {
	conn, err := c.Dial(ctx, node)
	if err != nil {
		return nil, err
	}
	caller := wire.NewRPCClient(conn)
	defer caller.Close()
	for last := new(wire.CountAnswer); ; {
		answer := new(wire.CountAnswer)
		calling, cancel := context.WithTimeout(ctx, countCallTimeout)
		err := caller.Call(calling, wire.CallCount, &wire.CountRequest{Ticket: last.Ticket, Fence: fence}, answer)
		cancel()
		if err != nil || answer.Count != nil {
			return answer, err
		}
		if last.Ticket != 0 && answer.Counted != last.Counted {
			c.Activity.NoteApparent()
		}
		last = answer
	}
}

// A Count is client.BlockCount.
type Count struct {
	Short, Lost  int
	LostVersions []wire.ShortHash // sorted
	Absent       []int
	Zoned        bool
	ZoneRisk     string
	leaving      []format.NodeID
}

// CountBlocks tries until ctx ends, and then returns the last failure.
func (c Cluster) CountBlocks(ctx context.Context) (*Count, error) {
	for {
		count, err := c.countBlocks(ctx, c.Statuses(ctx), false)
		if err == nil || !pause(ctx, time.Second) {
			return count, err
		}
	}
}

// countBlocks asks the leader, whose count then shows in its status too.
func (c Cluster) countBlocks(ctx context.Context, statuses []NodeStatus, fence bool) (*Count, error) {
	at := slices.IndexFunc(statuses, func(n NodeStatus) bool { return n.Ready && n.Leader })
	if at < 0 {
		at = slices.IndexFunc(statuses, func(n NodeStatus) bool { return n.Ready })
	}
	nodes := c.Nodes()
	i := slices.IndexFunc(nodes, func(n format.Node) bool { return at >= 0 && n.ID == statuses[at].ID })
	if i < 0 {
		return nil, errors.New("no node is ready to count the blocks")
	}
	answer, err := c.countAt(ctx, nodes[i], fence)
	if err != nil {
		return nil, fmt.Errorf("node %d has not counted the blocks: %w", nodes[i].ID, err)
	}
	count := &Count{
		Short: int(min(answer.Count.Short, 1<<62)), Lost: int(min(answer.Count.Lost, 1<<62)),
		leaving: answer.Count.Leaving, LostVersions: slices.Sorted(slices.Values(answer.LostVersions)),
	}
	if zones := answer.Count.Zones; zones != nil {
		count.Zoned = true
		count.ZoneRisk = zones.Risk
	}
	for _, id := range answer.Count.Absent {
		count.Absent = append(count.Absent, int(id))
	}
	return count, nil
}

// pause reports whether the time has passed before ctx ended.
func pause(ctx context.Context, d time.Duration) bool {
	select {
	case <-time.After(d):
		return true
	case <-ctx.Done():
		return false
	}
}

// lossGrace is how long blocks must have been lost before a removal gives up. Their nodes may be restarting.
const lossGrace = 5 * time.Second

// AwaitDrained returns "" once a node can be removed with no more lost blocks than are accepted, and otherwise
// why it cannot. It gives each count to counted.
func (c Cluster) AwaitDrained(ctx context.Context, node, acceptLost int, counted func(*Count)) (obstacle string) {
	obstacle = "the blocks have yet to be counted"
	var lostSince time.Time
	for rest := time.Duration(0); pause(ctx, rest); {
		rest = 250 * time.Millisecond
		statuses := c.Statuses(ctx)
		i := slices.IndexFunc(statuses, func(n NodeStatus) bool { return int(n.ID) == node && n.Up && !n.CannotDrain })
		isUp := i >= 0
		if isUp && !statuses[i].Drained {
			obstacle = "it has yet to hand over its blocks or its vote"
			continue
		}
		began := time.Now()
		count, err := c.countBlocks(ctx, statuses, !isUp)
		if err != nil {
			if ctx.Err() == nil {
				obstacle = err.Error()
			}
			continue
		}
		rest = max(rest, time.Since(began)/2) // repair draws on the same budget
		counted(count)
		if count.Lost <= acceptLost {
			lostSince = time.Time{}
		} else if lostSince.IsZero() {
			lostSince = time.Now()
		}
		switch {
		case !lostSince.IsZero():
			obstacle = fmt.Sprintf("no node that answers has %d of the blocks", count.Lost)
			if time.Since(lostSince) > lossGrace {
				return obstacle
			}
		case count.Short > 0:
			obstacle = fmt.Sprintf("the nodes that stay have too few copies of %d of the blocks", count.Short)
		case !slices.Contains(count.leaving, format.NodeID(node)):
			obstacle = "the node that counted does not know it as draining"
		default:
			return ""
		}
	}
	return obstacle
}
