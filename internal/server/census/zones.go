package census

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/rpc/wire"
)

// judgeZones joins a count to what is true of the voters now. It returns nil if the nodes have no failure zones.
func (c *Census) judgeZones(r *result) *wire.ZoneVerdict {
	nodes := c.Blocks.Members()
	if len(format.FailureZoneSizes(nodes)) == 0 {
		return nil
	}
	risk := cmp.Or(riskToLog(nodes, c.Blocks.Voters(), c.Blocks.OutOfWork()), riskToBlocks(nodes, r))
	return &wire.ZoneVerdict{InOneZone: r.inOneZone, Risk: risk}
}

// riskToLog says why the log might stop without one of the zones, or nothing.
func riskToLog(nodes []format.Node, voters, outOfWork []format.NodeID) string {
	sizes := format.FailureZoneSizes(nodes)
	if len(sizes) < format.MinFailureZones {
		return fmt.Sprintf("that takes %d zones, and the active nodes are in %d", format.MinFailureZones, len(sizes))
	}
	working, inZone := 0, map[format.FailureZone]int{}
	for _, n := range nodes {
		if slices.Contains(voters, n.ID) && !slices.Contains(outOfWork, n.ID) {
			working++
			inZone[n.FailureZone]++
		}
	}
	for _, zone := range slices.Sorted(maps.Keys(inZone)) {
		if left := working - inZone[zone]; left <= len(voters)/2 {
			return fmt.Sprintf("without zone %s, only %d of the %d voters would answer", zone, left, len(voters))
		}
	}
	return ""
}

// riskToBlocks says why blocks might be lost with one of the zones, or nothing.
func riskToBlocks(nodes []format.Node, r *result) string {
	for i, then := range r.members[:min(len(r.members), len(nodes))] {
		if then.FailureZone != nodes[i].FailureZone {
			return "the blocks have not been counted since the zones changed"
		}
	}
	switch {
	case len(format.FailureZoneSizes(r.members)) < format.MinFailureZones:
		return "the blocks have not been counted since there are enough zones"
	case r.inOneZone > 0:
		return fmt.Sprintf("%d of the blocks have all their copies in one zone", r.inOneZone)
	}
	return ""
}
