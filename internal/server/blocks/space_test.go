package blocks

import (
	"errors"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/lab/faketime"
	"forkguard.dev/forkguard/internal/rpc/blockrpc"
	"forkguard.dev/forkguard/internal/server/blocks/pack"
)

func TestANodeWithRoomKnowsWhenTheClusterIsFull(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		nodes  int
		voters []format.NodeID
	}{
		"one node is left to take blocks": {3, []format.NodeID{2}},
		"most voters are full":            {5, []format.NodeID{0, 1, 2}},
	} {
		faketime.Run(t, name, func(t *testing.T) {
			var full sync.Map
			c := newCluster(t, test.nodes, func(c *cluster) {
				c.newDisk = func() (vfs.FS, string) { return &fillableDisk{vfs.NewMem(), &full}, "/blocks" }
				c.voters = func() []format.NodeID { return test.voters }
			})
			roomy := c.nodes[2]
			full.Store(c.nodes[0].fs, true)
			c.eventually("one full disk is heard of", func() bool { return roomy.anyOtherFull(roomy.members.Load()) })
			if roomy.Full() {
				t.Fatal("one full disk stops saves")
			}
			full.Store(c.nodes[1].fs, true)
			c.eventually("saves are refused", roomy.Full)
			full.Clear()
			c.eventually("saves go on", func() bool { return !roomy.Full() })
		})
	}
}

func TestTinyBlocksFillANodeBeforeTheyTakeItsMemory(t *testing.T) {
	faketime.Test(t, testTinyBlocksFillANodeBeforeTheyTakeItsMemory)
}

func testTinyBlocksFillANodeBeforeTheyTakeItsMemory(t *testing.T) {
	faketime.Parallel(t)
	const limit = 1000
	c := newCluster(t, 1, func(c *cluster) { c.indexMemory = limit * indexBytes })
	n, client := c.nodes[0], c.client()
	var err error
	for sent := 0; err == nil && sent < 2*limit; sent += 100 {
		blocks, _ := someBlocks(100, 8)
		err = client.Put(c.ctx, blocks)
	}
	if s := n.Stats(); !errors.Is(err, blockrpc.ErrFull) || s.Blocks != limit || !s.IndexFull || !n.Full() {
		t.Fatalf("an upload gave %v, from a node with %+v", err, s)
	}
	c.sweep(nothingLives, age())
	c.must(client.Put(c.ctx, [][]byte{{1}}))
}

func TestNoSaveIsRefusedOnAnOldReportOfAFullDisk(t *testing.T) {
	t.Parallel()
	var full sync.Map
	c := newCluster(t, 3, func(c *cluster) {
		c.newDisk = func() (vfs.FS, string) { return &fillableDisk{vfs.NewMem(), &full}, "/blocks" }
		c.timing.ping = time.Hour
	})
	roomy := c.nodes[2]
	full.Store(c.nodes[0].fs, true)
	full.Store(c.nodes[1].fs, true)
	roomy.pingAll()
	c.eventually("saves are refused", roomy.Full)
	if !roomy.StillFull() {
		t.Fatal("a save is taken while two of three disks are full")
	}
	full.Clear()
	if roomy.StillFull() {
		t.Error("a save is refused although all disks have room")
	}
}

func TestANodeDrainsThoughTheOwnersThatHoldItsBlocksAreFull(t *testing.T) {
	faketime.Test(t, testANodeDrainsThoughTheOwnersThatHoldItsBlocksAreFull)
}

func testANodeDrainsThoughTheOwnersThatHoldItsBlocksAreFull(t *testing.T) {
	faketime.Parallel(t)
	var full sync.Map
	c := newCluster(t, 4, func(c *cluster) {
		c.newDisk = func() (vfs.FS, string) { return &fillableDisk{vfs.NewMem(), &full}, "/blocks" }
	})
	blocks, names := someBlocks(1, 100<<10)
	for _, n := range c.nodes {
		c.must(n.disk.Put([]pack.Block{{Hash: names[0], Data: blocks[0], Used: time.Now()}}))
	}
	leaver := c.nodes[0]
	for _, n := range c.nodes[1:] {
		full.Store(n.fs, true)
		c.eventually("the disk is full", func() bool { return !n.disk.Fits(1) })
	}
	leaver.State = format.NodeDraining
	c.announce()
	c.eventually("drained", func() bool { return leaver.Stats().Drained })
	c.wantBlocks(c.client(), blocks)
}

// Blocks that two full nodes own are also on nodes that stand in, and a new disk there must get them back.
func TestDisksCanBeReplacedInTurnWhileTwoOthersAreFull(t *testing.T) {
	faketime.Test(t, testDisksCanBeReplacedInTurnWhileTwoOthersAreFull)
}

func testDisksCanBeReplacedInTurnWhileTwoOthersAreFull(t *testing.T) {
	faketime.Parallel(t)
	var full sync.Map
	c := newCluster(t, 5, func(c *cluster) {
		c.newDisk = func() (vfs.FS, string) { return &fillableDisk{vfs.NewMem(), &full}, "/blocks" }
	})
	for _, n := range c.nodes[3:] {
		full.Store(n.fs, true)
	}
	blocks, names := someBlocks(100, 100)
	c.must(c.nodes[0].Put(c.ctx, blocks))
	roomy := c.nodes[:3]
	for _, n := range roomy {
		c.wipe(n)
		c.eventually("it is refilled", n.Refilled)
	}
	for i, h := range names {
		copies := 0
		for _, n := range roomy {
			if n.disk.Claim(h, time.Time{}) {
				copies++
			}
		}
		if copies < blockrpc.Replicas {
			t.Fatalf("block %d has %d copies", i, copies)
		}
	}
	full.Clear()
	c.eventually("the stand-ins have handed their copies over", func() bool {
		var copies int64
		for _, n := range c.nodes {
			copies += n.Stats().Blocks
		}
		return copies == int64(blockrpc.Replicas*len(blocks))
	})
}

func TestAFullNodeSpendsItsReserveOnlyOnBlocksThatTheOthersLack(t *testing.T) {
	faketime.Test(t, testAFullNodeSpendsItsReserveOnlyOnBlocksThatTheOthersLack)
}

func testAFullNodeSpendsItsReserveOnlyOnBlocksThatTheOthersLack(t *testing.T) {
	faketime.Parallel(t)
	var full sync.Map
	c := newCluster(t, 3, func(c *cluster) {
		c.newDisk = func() (vfs.FS, string) { return &fillableDisk{vfs.NewMem(), &full}, "/blocks" }
	})
	small := c.nodes[2]
	for _, n := range c.nodes {
		c.eventually("the first rounds of repair are over", n.Refilled)
	}
	full.Store(small.fs, true)
	var names []format.Hash
	keepOne := func(nodes ...*testNode) (written bool) {
		blocks, name := someBlocks(1, 100)
		names = append(names, name...)
		for _, n := range nodes {
			n.Keep(uint64(len(names)), blocks)
		}
		c.must(small.Sync())
		return small.disk.Has(name[0])
	}
	// It also writes a block if the others are slow to confirm it.
	c.eventually("a block is left to the others", func() bool { return !keepOne(c.nodes...) })
	if !keepOne(small) {
		t.Error("a block that the others lack is on no disk")
	}
	full.Clear()
	c.settles(names)
}

func TestNodesWithRoomStandInAtOnceForFullOwnersOfASmallBlock(t *testing.T) {
	faketime.Test(t, testNodesWithRoomStandInAtOnceForFullOwnersOfASmallBlock)
}

func testNodesWithRoomStandInAtOnceForFullOwnersOfASmallBlock(t *testing.T) {
	faketime.Parallel(t)
	var full sync.Map
	c := newCluster(t, 7, func(c *cluster) {
		c.newDisk = func() (vfs.FS, string) { return &fillableDisk{vfs.NewMem(), &full}, "/blocks" }
	})
	for _, n := range c.nodes[:3] {
		full.Store(n.fs, true)
	}
	// Any node writes a block if the others are slow to confirm it, or not yet known to be full. So there are several tries.
	var entry uint64
	c.eventually("each block has three copies, all on nodes with room", func() bool {
		entry++
		blocks, names := someBlocks(30, 100)
		for _, n := range c.nodes {
			n.Keep(entry, blocks)
		}
		for _, n := range c.nodes {
			c.must(n.Sync())
		}
		return !slices.ContainsFunc(names, func(h format.Hash) bool {
			holders := c.holders(h)
			return len(holders) != blockrpc.Replicas || holders[0] < 3
		})
	})
}
