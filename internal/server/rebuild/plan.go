package rebuild

import (
	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
)

const planVersion = 1

// A Plan is what all nodes of a new cluster start from.
type Plan struct {
	Cluster Cluster
	Head    format.Head // of the ledger that is kept
	Policy  uint64      // the number of that ledger's policy
	// Listed are the nodes as that policy has them, and Nodes the same at their present addresses.
	// A rebuild cannot amend the policy, since only an administrator can sign for that.
	Listed, Nodes []format.Node
	Voters        []format.NodeID
	LeftOut       []format.NodeID // have not been removed, and are taken for lost
}

// A Fate is what a Plan does with one node's ledger.
type Fate uint8

const (
	// Kept is for the state that the new log starts from.
	Kept Fate = iota
	// Behind is for an earlier state of the same history. The node catches up.
	Behind
	// SetAside is for a ledger that has what the plan's lacks. It stays on the disk, and the node starts empty.
	SetAside
)

// An Order is a Plan as one node is given it.
type Order struct {
	Plan
	Fate Fate
}

func (o *Order) Code(c *codec.Coder) {
	version := uint8(planVersion)
	codec.Uint(c, &version)
	if version != planVersion {
		c.Fail("an unknown version")
	}
	o.Cluster.Code(c)
	o.Head.Code(c)
	codec.Uint(c, &o.Policy)
	codec.List(c, &o.Listed, format.MaxNodes)
	codec.List(c, &o.Nodes, format.MaxNodes)
	codec.Each(c, &o.Voters, format.MaxNodes, codec.Uint)
	codec.Uint(c, &o.Fate)
	if o.Fate > SetAside {
		c.Fail("an unknown fate")
	}
	if c.More(len(o.LeftOut) > 0) {
		codec.Each(c, &o.LeftOut, format.MaxNodes, codec.Uint)
	}
}
