package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"time"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/rpc/wire"
)

// A BlockCount says how well the servers keep the contents of all files, old versions
// and snapshots included. It is one node's word. Nothing proves it.
type BlockCount struct {
	// Short blocks can be read, but have too few copies on the active nodes that answered.
	// Lost ones are on no node that answered, nor in the object store.
	Short, Lost int
	// LostVersions is how many versions of files the lost blocks belong to.
	LostVersions int
	// Absent are the nodes that did not answer. They may have the lost blocks.
	Absent []int
	// Zoned says that the nodes have failure zones. ZoneRisk then says why the loss
	// of one could lose data or stop the cluster, and is empty if any one can be lost.
	Zoned    bool
	ZoneRisk string

	leaving  []format.NodeID
	versions []wire.ShortHash // sorted
}

// IsLost reports whether a version of a file has a lost block.
func (b *BlockCount) IsLost(file Info) bool {
	_, found := slices.BinarySearch(b.versions, wire.Shorten(file.ref.Root))
	return found && file.ref.Levels > 0
}

// CountBlocks has the servers count the copies of every block. For administrators.
func (c *Client) CountBlocks(ctx context.Context) (*BlockCount, error) {
	if err := c.checkAdmin(ctx); err != nil {
		return nil, fail("count", "blocks", err)
	}
	for {
		count, err := c.countBlocks(ctx, c.Nodes(ctx), false)
		if err == nil {
			return count, nil
		}
		if !pause(ctx, time.Second) {
			return nil, fail("count", "blocks", because(ErrNoAnswer, "%v", err))
		}
	}
}

func (c *Client) checkAdmin(ctx context.Context) error {
	policy, err := c.Policy(ctx)
	if err != nil {
		return err
	}
	me := c.Status().User
	if !slices.ContainsFunc(policy.Users, func(u User) bool { return u.Name == me && u.Admin }) {
		return because(ErrPermission, "only an administrator can do that")
	}
	return nil
}

// countBlocks asks the leader, whose count then shows in its status too.
func (c *Client) countBlocks(ctx context.Context, statuses []NodeStatus, fence bool) (*BlockCount, error) {
	at := slices.IndexFunc(statuses, func(n NodeStatus) bool { return n.Ready && n.Leader })
	if at < 0 {
		at = slices.IndexFunc(statuses, func(n NodeStatus) bool { return n.Ready })
	}
	nodes := c.nodes()
	i := slices.IndexFunc(nodes, func(n format.Node) bool { return at >= 0 && n.ID == statuses[at].ID })
	if i < 0 {
		return nil, errors.New("no node is ready to count the blocks")
	}
	answer, err := c.device.CountBlocks(ctx, nodes[i], fence)
	if err != nil {
		return nil, fmt.Errorf("node %d has not counted the blocks: %w", nodes[i].ID, err)
	}
	count := &BlockCount{
		Short: int(min(answer.Count.Short, 1<<62)), Lost: int(min(answer.Count.Lost, 1<<62)), LostVersions: len(answer.LostVersions),
		leaving: answer.Count.Leaving, versions: slices.Sorted(slices.Values(answer.LostVersions)),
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

// A Removal names a node for [Client.RemoveNode].
type Removal struct {
	Node int
	// AcceptLost is how many lost blocks are given up for good. The node may have their only copies.
	AcceptLost int
	// Counted, unless nil, is given each count.
	Counted func(*BlockCount)
}

// A NotRemovedError says why a node was left draining.
type NotRemovedError struct {
	Node   int
	Reason string
	// Count is the last one, or nil if there was none.
	Count *BlockCount
}

func (e *NotRemovedError) Error() string {
	return fmt.Sprintf("node %d has not drained: %s", e.Node, e.Reason)
}

// lossGrace is how long blocks must have been lost before a removal gives up. Their nodes may be restarting.
const lossGrace = 5 * time.Second

// RemoveNode drains a node, and removes it once every block has been counted on the nodes that stay,
// or in the object store. A node whose disk works must also have handed over all that it had, and its vote.
// It fails with a [*NotRemovedError] if blocks are lost, or ctx ends first. For administrators.
func (c *Client) RemoveNode(ctx context.Context, r Removal) error {
	policy, err := c.Policy(ctx) // the node may be new to this device
	if err != nil {
		return fail("remove node", strconv.Itoa(r.Node), err)
	}
	if !slices.ContainsFunc(policy.Nodes, func(n Node) bool { return n.ID == r.Node && n.State != Removed }) {
		return c.SetNodeState(ctx, r.Node, Removed) // there is nothing to count
	}
	if err := c.SetNodeState(ctx, r.Node, Draining); err != nil {
		return err
	}
	if err := c.awaitCounted(ctx, r); err != nil {
		return err
	}
	return c.editAsAdmin(ctx, "remove node", strconv.Itoa(r.Node), func(d *draft) error {
		if d.Nodes[r.Node].State == format.NodeActive { // blocks have been moving back to it
			return because(ErrInvalid, "it has been made active again since the blocks were counted")
		}
		d.Nodes[r.Node].State = format.NodeRemoved
		return nil
	})
}

func (c *Client) awaitCounted(ctx context.Context, r Removal) error {
	refusal := &NotRemovedError{Node: r.Node, Reason: "the blocks have yet to be counted"}
	var lostSince time.Time
	for rest := time.Duration(0); pause(ctx, rest); {
		rest = 250 * time.Millisecond
		statuses := c.Nodes(ctx)
		i := slices.IndexFunc(statuses, func(n NodeStatus) bool { return int(n.ID) == r.Node && n.Up && !n.CannotDrain })
		isUp := i >= 0
		if isUp && !statuses[i].Drained {
			refusal.Reason = "it has yet to hand over its blocks or its vote"
			continue
		}
		began := time.Now()
		count, err := c.countBlocks(ctx, statuses, !isUp)
		if err != nil {
			if ctx.Err() == nil {
				refusal.Reason = err.Error()
			}
			continue
		}
		rest = max(rest, time.Since(began)/2) // repair draws on the same budget
		refusal.Count = count
		if r.Counted != nil {
			r.Counted(count)
		}
		if count.Lost <= r.AcceptLost {
			lostSince = time.Time{}
		} else if lostSince.IsZero() {
			lostSince = time.Now()
		}
		switch {
		case !lostSince.IsZero():
			refusal.Reason = fmt.Sprintf("no node that answers has %d of the blocks", count.Lost)
			if time.Since(lostSince) > lossGrace {
				return refusal
			}
		case count.Short > 0:
			refusal.Reason = fmt.Sprintf("the nodes that stay have too few copies of %d of the blocks", count.Short)
		case !slices.Contains(count.leaving, format.NodeID(r.Node)):
			refusal.Reason = "the node that counted does not know it as draining"
		default:
			return nil
		}
	}
	return refusal
}
