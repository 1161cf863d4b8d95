package blocks

import (
	"slices"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/lab/faketime"
)

// Three nodes of eight fall silent, and never apply an entry of the log. The others
// do not know that yet when they apply it, sync and lose power.
func TestCarriedBlocksOutliveOwnersThatMissTheirEntry(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 8)
	blocks, names := someBlocks(1000, 100)
	present, absent := c.nodes[:5], c.nodes[5:]
	for _, n := range absent {
		n.paused.Lock()
	}
	for _, n := range present {
		n.Keep(1, blocks)
	}
	for _, n := range present {
		c.must(n.Sync())
	}
	c.cutPower(c.nodes...)
	for _, n := range absent {
		n.paused.Unlock()
	}
	for _, n := range present {
		c.start(n)
	}
	if slices.ContainsFunc(names, func(h format.Hash) bool { return len(c.holders(h)) < 2 }) {
		t.Fatal("a block is on fewer than two disks")
	}
	for _, n := range absent {
		c.start(n)
	}
	c.settles(names)
}

func TestADrainingNodeKeepsCarriedBlocksUntilItsSuccessorHasThem(t *testing.T) {
	faketime.Test(t, testADrainingNodeKeepsCarriedBlocksUntilItsSuccessorHasThem)
}

func testADrainingNodeKeepsCarriedBlocksUntilItsSuccessorHasThem(t *testing.T) {
	faketime.Parallel(t)
	c := newCluster(t, 2)
	leaver, successor := c.nodes[0], c.nodes[1]
	c.stop(successor)
	leaver.State = format.NodeDraining
	c.announce()
	blocks, names := someBlocks(20, 100)
	c.keep(1, blocks, leaver)
	if leaver.Stats().Drained {
		t.Fatal("the only node that has the blocks is said to be drained")
	}
	c.start(successor)
	c.settles(names)
}

// Three nodes of eight have no room. They answer pings all along, so nobody stands in for them.
func TestCarriedBlocksOutliveOwnersThatCannotWriteThem(t *testing.T) {
	faketime.Test(t, testCarriedBlocksOutliveOwnersThatCannotWriteThem)
}

func testCarriedBlocksOutliveOwnersThatCannotWriteThem(t *testing.T) {
	faketime.Parallel(t)
	c := newCluster(t, 8, func(c *cluster) {
		c.newDisk = func() (vfs.FS, string) {
			full := len(c.nodes) >= 5
			return errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
				if full && op.Kind == errorfs.OpFileWriteAt {
					return syscall.ENOSPC
				}
				return nil
			})), "/blocks"
		}
	})
	blocks, names := someBlocks(1000, 100)
	for _, n := range c.nodes {
		n.Keep(1, blocks)
	}
	for _, n := range c.nodes[:5] {
		c.must(n.Sync())
	}
	if slices.ContainsFunc(names, func(h format.Hash) bool { return len(c.holders(h)) < 2 }) {
		t.Fatal("a block is on fewer than two disks")
	}
}

// Two nodes stand in for three that are down, and lose power before their checkpoints. When they
// apply the entry again the three are back, but have skipped it by a snapshot.
func TestStandInsThatLosePowerWriteTheirBlocksAgain(t *testing.T) {
	faketime.Test(t, testStandInsThatLosePowerWriteTheirBlocksAgain)
}

func testStandInsThatLosePowerWriteTheirBlocksAgain(t *testing.T) {
	faketime.Parallel(t)
	c := newCluster(t, 5)
	blocks, names := someBlocks(200, 100)
	standIns := c.nodes[:2]
	away := c.nodes[2:]
	for _, n := range away {
		c.stop(n)
	}
	for _, n := range standIns {
		c.eventually("a node knows that three are down", func() bool { return n.down() == len(away) })
		n.Keep(1, blocks)
	}
	c.cutPower(standIns...)
	for _, n := range slices.Concat(away, standIns) {
		c.start(n)
	}
	for _, n := range standIns {
		c.eventually("a node knows that all are back", func() bool { return n.down() == 0 })
	}
	c.keep(1, blocks, standIns...)
	c.settles(names)
}
