package client

import (
	"context"
	"fmt"
	"slices"
	"strconv"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/device/inquiry"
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
	count, err := c.device.Cluster().CountBlocks(ctx)
	if err != nil {
		return nil, fail("count", "blocks", because(ErrNoAnswer, "%v", err))
	}
	return publicCount(count), nil
}

func publicCount(n *inquiry.Count) *BlockCount {
	return &BlockCount{Short: n.Short, Lost: n.Lost, LostVersions: len(n.LostVersions), Absent: n.Absent, Zoned: n.Zoned, ZoneRisk: n.ZoneRisk, versions: n.LostVersions}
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
	refusal := &NotRemovedError{Node: r.Node}
	refusal.Reason = c.device.Cluster().AwaitDrained(ctx, r.Node, r.AcceptLost, func(count *inquiry.Count) {
		if refusal.Count = publicCount(count); r.Counted != nil {
			r.Counted(refusal.Count)
		}
	})
	if refusal.Reason != "" {
		return refusal
	}
	return c.editAsAdmin(ctx, "remove node", strconv.Itoa(r.Node), func(d *draft) error {
		if d.Nodes[r.Node].State == format.NodeActive { // blocks have been moving back to it
			return because(ErrInvalid, "it has been made active again since the blocks were counted")
		}
		d.Nodes[r.Node].State = format.NodeRemoved
		return nil
	})
}
