package blocks

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/lab/faketime"
	"forkguard.dev/forkguard/internal/server/blocks/pack"
)

func threeZones(c *cluster) { c.zones = 3 }

func (c *cluster) zoneOf(n *testNode) format.FailureZone {
	if c.zones == 0 {
		return ""
	}
	return format.FailureZone(fmt.Sprint(int(n.ID) % c.zones))
}

func (c *cluster) inZones(zones ...format.FailureZone) []*testNode {
	return slices.DeleteFunc(slices.Clone(c.nodes), func(n *testNode) bool { return !slices.Contains(zones, n.FailureZone) })
}

func (c *cluster) wantInTwoZones(names []format.Hash) {
	c.Helper()
	for _, h := range names {
		var holders spread
		for _, id := range c.holders(h) {
			holders = holders.with(&c.nodes[id].Node)
		}
		if !holders.manyZones {
			c.Fatalf("a block is only on nodes %v", c.holders(h))
		}
	}
}

// plantInZone puts blocks on all the nodes of a zone, which cannot repair them until the test ends.
func (c *cluster) plantInZone(zone format.FailureZone, blocks [][]byte) {
	for _, n := range c.inZones(zone) {
		n.walking.Lock()
		c.Cleanup(n.walking.Unlock)
		for _, b := range blocks {
			c.must(n.disk.Put([]pack.Block{{Hash: format.BlockHash(b), Data: b, Used: time.Now()}}))
		}
	}
}

func TestNoPutIsConfirmedByOneZoneAlone(t *testing.T) {
	faketime.Test(t, testNoPutIsConfirmedByOneZoneAlone)
}

func testNoPutIsConfirmedByOneZoneAlone(t *testing.T) {
	faketime.Parallel(t)
	c := newCluster(t, 9, threeZones)
	for _, n := range c.inZones("1", "2") {
		c.stop(n)
	}
	blocks, names := someBlocks(20, 1000)
	brief, cancel := context.WithTimeout(c.ctx, time.Second)
	defer cancel()
	if c.nodes[0].Put(brief, blocks) == nil {
		t.Fatal("the blocks were confirmed")
	}
	c.start(c.nodes[7])
	c.must(c.nodes[0].Put(c.ctx, blocks))
	c.wantInTwoZones(names)
}

func TestAnUpdateCannotRelyOnCopiesInOneZone(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 9, threeZones)
	blocks, names := someBlocks(5, 1000)
	c.plantInZone("1", blocks)
	c.wantHealth(c.nodes[0], names, InOneZone)
	if lost, err := c.nodes[0].Lost(c.ctx, names); len(lost) > 0 || err != nil {
		t.Fatalf("%d blocks are lost, %v", len(lost), err)
	}
	c.wantInTwoZones(names)
}

func TestTheLogIsNotCutOnTheWordOfOneZone(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 9, threeZones)
	keeper := c.nodes[0]
	blocks, names := someBlocks(30, 1000)
	keeper.Keep(1, blocks)
	c.plantInZone("1", blocks)
	for _, n := range c.inZones("0", "2")[1:] {
		c.stop(n)
	}
	c.eventually("the others are known to be down", func() bool { return keeper.down() == 5 })
	c.must(keeper.Sync())
	c.wantInTwoZones(names)
}

func TestSavesGoOnWithoutAZoneAndCopiesBecomeWhole(t *testing.T) {
	faketime.Test(t, testSavesGoOnWithoutAZoneAndCopiesBecomeWhole)
}

func testSavesGoOnWithoutAZoneAndCopiesBecomeWhole(t *testing.T) {
	faketime.Parallel(t)
	c := newCluster(t, 9, threeZones, func(c *cluster) { c.timing.dead = time.Second })
	client := c.client()
	blocks, names := someBlocks(200, 1000)
	c.must(client.Put(c.ctx, blocks[:100]))
	c.cutPower(c.inZones("2")...)
	c.must(client.Put(c.ctx, blocks[100:]))
	c.wantInTwoZones(names[100:])
	c.wantBlocks(client, blocks)
	c.eventually("each block has three copies in the two zones", func() bool { return c.placed(names) })
	c.wantInTwoZones(names)

	c.stop(c.nodes[0])
	c.start(c.nodes[0])
	c.eventually("a restarted node does without the lost zone", func() bool { return !c.nodes[0].isRefilling() })

	for _, n := range c.inZones("2") {
		n.fs, n.dir = c.newDisk()
		c.start(n)
	}
	c.eventually("each block is back in three zones", func() bool { return c.placed(names) })
}

func TestBlocksStayReadableWhileAClusterGetsZones(t *testing.T) {
	faketime.Test(t, testBlocksStayReadableWhileAClusterGetsZones)
}

func testBlocksStayReadableWhileAClusterGetsZones(t *testing.T) {
	faketime.Parallel(t)
	c := newCluster(t, 9)
	client := c.client()
	blocks, names := someBlocks(300, 1000)
	c.must(client.Put(c.ctx, blocks))
	c.zones = 3
	for _, n := range c.nodes {
		n.FailureZone = c.zoneOf(n)
	}
	c.announce()
	c.eventually("the blocks have moved", func() bool {
		c.wantBlocks(client, blocks)
		return c.placed(names)
	})
	c.wantInTwoZones(names)
}

// A tightDisk has little room, but is not full.
type tightDisk struct{ vfs.FS }

func (tightDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: 2 << 20, TotalBytes: 10 << 20}, nil
}

// When all nodes hand over most of their blocks at once, each needs that room for those that it is sent.
func TestARoundOfRepairFreesRoomBeforeItHasHandedOverAll(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, func(c *cluster) { c.timing.repairGap, c.timing.ping = time.Hour, time.Hour })
	c.newDisk = func() (vfs.FS, string) { return tightDisk{vfs.NewMem()}, "/blocks" }
	n := c.add()
	n.State = format.NodeDraining
	c.announce()
	blocks, names := someBlocks(3*repairBatch, 1000)
	for i, b := range blocks {
		c.must(n.disk.Put([]pack.Block{{Hash: names[i], Data: b}}))
	}
	before := n.Stats().Bytes
	n.repair()
	if s := n.Stats(); s.Blocks == 0 || s.Bytes >= before {
		t.Errorf("after a round it has %d blocks, in %d bytes of %d", s.Blocks, s.Bytes, before)
	}
	c.eventually("all is handed over", func() bool { return n.repair() && c.placed(names) })
}
