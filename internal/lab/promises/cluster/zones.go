//go:build linux

package main

import (
	"os"
	"slices"
	"strconv"
)

// zoneOf returns a node's failure zone, or "" if the profile has none.
func (c *cluster) zoneOf(n *node) string {
	if c.profile.zones == 0 {
		return ""
	}
	return strconv.Itoa(n.id % c.profile.zones)
}

// onlyOneZoneIsImpaired reports whether the documents promise progress, however many nodes that zone has.
func (c *cluster) onlyOneZoneIsImpaired() bool {
	zones := map[string]bool{}
	for _, n := range c.members() {
		if n.impaired {
			zones[c.zoneOf(n)] = true
		}
	}
	return c.profile.zones > 0 && len(zones) == 1
}

// victimZone returns the nodes of one zone, which is the leader's over half of the time.
func (c *conductor) victimZone() []*node {
	zone := c.zoneOf(c.victims(1)[0])
	return slices.DeleteFunc(c.members(), func(n *node) bool { return c.zoneOf(n) != zone })
}

func (c *conductor) killZone() {
	nodes := c.victimZone()
	c.kill(nodes...)
	c.faultTime()
	c.start(nodes...)
}

func (c *conductor) cutZone() {
	defer c.isolate(c.victimZone())()
	c.faultTime()
}

func (c *conductor) destroyZone() {
	nodes := c.victimZone()
	c.kill(nodes...)
	c.say("%v have empty disks", nodes)
	for _, n := range nodes {
		check(os.RemoveAll(n.dir + "/data"))
	}
	c.faultTime()
	c.start(nodes...)
	c.needsRepair = true
}
