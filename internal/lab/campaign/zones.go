package campaign

import (
	"context"
	"errors"
	"time"

	"forkguard.dev/forkguard/internal/lab/harm"
)

// Clusters of zonedNodes are in three failure zones.
const zonedNodes = 9

func zonesFor(nodes int) int {
	if nodes == zonedNodes {
		return 3
	}
	return 0
}

// zoneFaults take out a whole failure zone. None excuses a refused save.
var zoneFaults = []fault{
	{name: "zone-killed", weight: 1, nodes: zonedNodes, strike: wholeZone("kill")},
	{name: "zone-paused", weight: 1, nodes: zonedNodes, strike: wholeZone("pause")},
	{name: "zone-cut", weight: 1, nodes: zonedNodes, strike: wholeZone("cut")},
	{name: "zone-partitioned", weight: 1, nodes: zonedNodes, strike: (*trial).partitionZone},
	{name: "zone-destroyed", weight: 1, nodes: zonedNodes, strike: thenCheckCold((*trial).destroyZone)},
}

// targetZone returns the nodes of the leader's zone half of the time, and otherwise those of any.
// It first waits until the cluster says that it can do without one.
func (t *trial) targetZone() ([]int, error) {
	isSafe := func(ctx context.Context) bool {
		count, err := t.admin.CountBlocks(ctx)
		return err == nil && count.Zoned && count.ZoneRisk == ""
	}
	err := await(t.ctx, "the cluster to be safe from the loss of a zone", func() bool { return within(time.Minute, isSafe) })
	return t.cluster.InZone(t.target() % t.cluster.Zones()), err
}

func wholeZone(op string) func(*trial) error {
	return func(t *trial) error {
		zone, err := t.targetZone()
		if err != nil {
			return err
		}
		return t.endure(t.do(op, zone...))
	}
}

// partitionZone leaves the clients in touch with both sides.
func (t *trial) partitionZone() error {
	zone, err := t.targetZone()
	if err != nil {
		return err
	}
	return t.endure(t.cluster.Partition(zone, t.except(zone...)))
}

func (t *trial) destroyZone() error {
	zone, err := t.targetZone()
	if err != nil {
		return err
	}
	err = errors.Join(t.do("pause", zone...), t.do("kill", zone...))
	for _, n := range zone {
		err = errors.Join(err, harm.Empty(t.data(n)))
	}
	if err := t.endure(err); err != nil {
		return err
	}
	err = t.heal()
	for _, n := range zone {
		err = errors.Join(err, t.awaitReady(n))
	}
	return err
}
