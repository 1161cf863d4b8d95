package cluster

import (
	"context"
	"slices"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/server/node"
)

// Add has an administrator admit a new node, starts it and returns its number.
// Like Remove, it must not overlap other calls.
func (c *Cluster) Add(ctx context.Context, admin *client.Client) (int, error) {
	n := c.Nodes()
	addrs, err := freeAddrs(1)
	if err != nil {
		return n, err
	}
	key, err := node.Init(c.NodePath(n, ""))
	if err != nil {
		return n, err
	}
	if _, err := admin.AddNode(ctx, client.NodeInfo{Key: key, Addr: addrs[0], FailureZone: zoneName(n, c.spec.Zones)}); err != nil {
		return n, err
	}
	c.spec.Addrs, c.spec.Grown = append(c.spec.Addrs, addrs[0]), true
	if err := c.store("cluster.json", c.spec); err != nil {
		return n, err
	}
	return n, c.Start(n)
}

// Remove has an administrator remove node n for good, and stops it.
func (c *Cluster) Remove(ctx context.Context, admin *client.Client, n int) error {
	if err := admin.SetNodeState(ctx, n, client.Removed); err != nil {
		return err
	}
	c.spec.Removed = append(c.spec.Removed, n)
	if err := c.store("cluster.json", c.spec); err != nil {
		return err
	}
	return c.Stop(n)
}

// Members returns the nodes that have not been removed.
func (c *Cluster) Members() []int { return c.all() }

// join lists every node, if the genesis does not.
func (c *Cluster) join() (nodes []format.Node, err error) {
	for n := 0; n < c.Nodes() && c.spec.Grown; n++ {
		key, err := node.ReadKey(c.NodePath(n, "key"))
		if err != nil {
			return nil, err
		}
		nodes = append(nodes, format.Node{ID: format.NodeID(n), Key: key.Public(), Addr: c.Addr(n)})
		if slices.Contains(c.spec.Removed, n) {
			nodes[n].State = format.NodeRemoved
		}
	}
	return nodes, nil
}
