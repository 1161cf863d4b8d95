package inproc

import (
	"forkguard.dev/forkguard/internal/server/frontend"
	"forkguard.dev/forkguard/internal/server/ledger/epoch"
)

// Limits returns those in force at node i, which must be running.
func (c *Cluster) Limits(i int) epoch.Limits {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.nodes[i].Frontend().Ledger.History.Limits()
}

// Frontend returns that of node i, which must be running.
func (c *Cluster) Frontend(i int) *frontend.Frontend {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.nodes[i].Frontend()
}
