package inproc

import (
	"testing"

	"forkguard.dev/forkguard/internal/lab/netcut"
	"forkguard.dev/forkguard/internal/rpc/wire"
)

// StartCuttable is Start for a cluster on which CutOff works.
func StartCuttable(t testing.TB, nodes int, users ...string) *Cluster {
	t.Helper()
	return start(t, nodes, users, func(c *Cluster) { c.links = make([]netcut.Network, nodes) })
}

func (c *Cluster) dialer(i int) wire.DialFunc {
	if i >= len(c.links) {
		return nil
	}
	return c.links[i].Dial
}

// Addr returns the address of node i.
func (c *Cluster) Addr(i int) string {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.infos[i].Addr
}

// CutOff holds up all that passes between node i and the other nodes, until heal is called. Clients still reach it.
func (c *Cluster) CutOff(i int) (heal func()) {
	own := []string{c.Addr(i)}
	for j := range c.links {
		c.links[j].Set(netcut.Cuts{All: j == i, To: own, From: own})
	}
	return func() {
		for j := range c.links {
			c.links[j].Set(netcut.Cuts{})
		}
	}
}
