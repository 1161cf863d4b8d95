package client

import (
	"cmp"
	"context"
	"slices"
	"strconv"

	"forkguard.dev/forkguard/internal/core/format"
)

// A Node is a server that the policy names.
type Node struct {
	ID int
	NodeInfo
	State NodeState
}

// A NodeState says what part a node plays.
type NodeState uint8

const (
	Active   = NodeState(format.NodeActive)
	Draining = NodeState(format.NodeDraining) // it answers, but hands its blocks and its vote to others
	Removed  = NodeState(format.NodeRemoved)  // for good
)

func (s NodeState) String() string {
	return [...]string{"active", "draining", "removed"}[min(s, Removed)]
}

// AddNode admits a server, or gives one a new address or failure zone, and returns its ID. For
// administrators. A new server needs the root keys. One that would make a second zone is refused.
func (c *Client) AddNode(ctx context.Context, info NodeInfo) (int, error) {
	return c.root().AddNode(ctx, info)
}

// AddNode is [Client.AddNode].
func (r *Root) AddNode(ctx context.Context, info NodeInfo) (int, error) {
	c := r.client
	same := func(n format.Node) bool { return n.Key == info.Key }
	err := r.edit(ctx, c, "add node", info.Addr, func(d *draft) error {
		id := slices.IndexFunc(d.Nodes, same)
		if id < 0 {
			id, d.Nodes = len(d.Nodes), append(d.Nodes, format.Node{})
			if h := r.charter(d); !slices.Contains(h.Nodes, info.Key) {
				h.Nodes = append(h.Nodes, info.Key)
			}
		}
		state := d.Nodes[id].State
		if state == format.NodeRemoved {
			return because(ErrInvalid, "node %d had that key and was removed; it needs a new one", id)
		}
		n, err := info.node(id)
		n.State = state
		n.FailureZone = cmp.Or(n.FailureZone, d.Nodes[id].FailureZone)
		d.Nodes[id] = n
		if err == nil && format.InTwoFailureZones(d.Nodes) && !format.InTwoFailureZones(d.before.Nodes) {
			return errTwoZones(`add the new nodes with names that end in the present zone, and then move them to two more at once with "forkguard node zone"`)
		}
		return err
	})
	return slices.IndexFunc(c.nodes(), same), err
}

// KnownNodes returns those of the newest policy that this device has seen. It asks no server.
func (c *Client) KnownNodes() []Node {
	if policy := c.device.KnownPolicy(); policy != nil {
		return publicPolicy(policy).Nodes
	}
	return nil
}

// SetNodeState drains a node, makes it active again or removes it. Remove a
// node that works only once it has drained. For administrators.
func (c *Client) SetNodeState(ctx context.Context, id int, state NodeState) error {
	return c.editAsAdmin(ctx, "change node", strconv.Itoa(id), func(d *draft) error {
		if id < 0 || id >= len(d.Nodes) {
			return because(ErrNotExist, "there is no such node")
		}
		d.Nodes[id].State = format.NodeState(state)
		return nil
	})
}

// SetFailureZones puts nodes, by their IDs, in failure zones, or with "" in none. Afterwards all
// active nodes must have a zone, or none may, and exactly two zones are refused. Votes and blocks then move by themselves. For administrators.
func (c *Client) SetFailureZones(ctx context.Context, zones map[int]string) error {
	if dropsZones(c.KnownNodes(), zones) {
		dropping, done := context.WithCancel(ctx)
		defer done()
		c.device.Cluster().WaiveZones(dropping)
	}
	return c.editAsAdmin(ctx, "set", "zones", func(d *draft) error {
		if d.Charter == nil { // and so it is under an older version of apply
			return because(ErrInvalid, `%v: run "forkguard root init" first`, errNoCharter)
		}
		for id, name := range zones {
			if id < 0 || id >= len(d.Nodes) || d.Nodes[id].State == format.NodeRemoved {
				return because(ErrNotExist, "there is no node %d", id)
			}
			zone := format.FailureZone(name)
			if err := zone.Check(); err != nil && zone != "" {
				return because(ErrInvalid, "%v", err)
			}
			d.Nodes[id].FailureZone = zone
		}
		if format.InTwoFailureZones(d.Nodes) {
			return errTwoZones(`name three at once, or drop the zones with "forkguard node zone =ID,ID..."`)
		}
		return nil
	})
}

// dropsZones reports whether a change takes every active node out of its zone.
func dropsZones(nodes []Node, zones map[int]string) bool {
	keepsZone := func(n Node) bool {
		zone, isNamed := zones[n.ID]
		return n.State == Active && (zone != "" || !isNamed)
	}
	return !slices.ContainsFunc(nodes, keepsZone)
}

func errTwoZones(wayOut string) error {
	return because(ErrInvalid, "the nodes would be in two zones, and it takes %d to go on without one: %s", format.MinFailureZones, wayOut)
}
