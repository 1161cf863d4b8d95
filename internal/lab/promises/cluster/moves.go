//go:build linux

package main

import (
	"fmt"
	"os"
	"strings"
)

// move gives a node a new port, as docs/operating.md says. The rules of network.go that name a port then miss it.
func (c *conductor) move(n *node) {
	port := max(n.port, monitorPort) + 1
	n.name = strings.Replace(n.name, fmt.Sprint(":", n.port), fmt.Sprint(":", port), 1)
	n.port = port
	c.mark(true, n)
	c.administer("node", "add", n.name)
	c.stop(n)
	c.start(n)
}

// moveDuringFault moves a node while another is down, paused or cut off.
func (c *conductor) moveDuringFault() {
	pair := c.victims(2)
	moved, away := pair[0], pair[1:]
	switch c.rng.IntN(3) {
	case 0:
		c.kill(away...)
		defer c.start(away...)
	case 1:
		defer c.pause(away...)()
	default:
		defer c.isolate(away)()
	}
	c.wait(0, 2)
	c.move(moved)
	c.wait(0, 2)
}

// loseMembership has a node come back with its key alone. Its join line may be from before a move.
func (c *conductor) loseMembership() {
	pair := c.victims(2)
	n := pair[1]
	c.spoilDisk(n)
	check(os.Remove(n.dir + "/membership"))
	n.join = c.names()
	if c.rng.IntN(2) == 0 {
		c.move(pair[0])
	}
	c.start(n)
	c.needsRepair = true
}
