package blocks

import (
	"slices"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/lab/faketime"
	"forkguard.dev/forkguard/internal/server/blocks/pack"
)

func (c *cluster) wipe(n *testNode) {
	c.stop(n)
	n.fs = vfs.NewCrashableMem()
	c.start(n)
}

func (c *cluster) refilled(n *testNode) {
	c.Helper()
	c.eventually("the node is refilled", func() bool { return !n.Stats().Refilling })
}

func TestDisksCanBeReplacedAsSoonAsEachIsRefilled(t *testing.T) {
	faketime.Test(t, testDisksCanBeReplacedAsSoonAsEachIsRefilled)
}

func testDisksCanBeReplacedAsSoonAsEachIsRefilled(t *testing.T) {
	c, _, names := filled(t, 5)
	for _, n := range c.nodes {
		c.wipe(n)
		c.refilled(n)
		if slices.ContainsFunc(names, func(h format.Hash) bool { return len(c.holders(h)) < 3 }) {
			t.Fatalf("node %d is said to be refilled while a block lacks a copy", n.ID)
		}
	}
}

func TestARefillDoesWithoutOneSilentNodeButNotTwo(t *testing.T) {
	faketime.Test(t, testARefillDoesWithoutOneSilentNodeButNotTwo)
}

func testARefillDoesWithoutOneSilentNodeButNotTwo(t *testing.T) {
	c, _, _ := filled(t, 5)
	n := c.nodes[0]
	c.stop(c.nodes[1])
	c.stop(c.nodes[2])
	c.wipe(n)
	c.eventually("the others have done what they can", func() bool {
		n.refilling.mu.Lock()
		defer n.refilling.mu.Unlock()
		return len(n.refilling.answered) == 2 && n.silent(&c.nodes[1].Node) && n.silent(&c.nodes[2].Node)
	})
	if !n.Stats().Refilling {
		t.Fatal("the node is said to be refilled, though two silent ones may hold blocks of its own")
	}
	c.start(c.nodes[1])
	c.refilled(n)
}

// A save is acknowledged at two copies, so the silent node may have the only other one. An
// operator who is told that the first disk is refilled may go on to empty the second.
func TestNewNodesAreNotRefilledWhileTheOnlyOldOneIsSilent(t *testing.T) {
	faketime.Test(t, testNewNodesAreNotRefilledWhileTheOnlyOldOneIsSilent)
}

func testNewNodesAreNotRefilledWhileTheOnlyOldOneIsSilent(t *testing.T) {
	c := newCluster(t, 3)
	old, added := c.nodes[0], c.nodes[1:]
	c.cutPower(c.nodes...)
	for _, n := range added {
		n.added = true
		n.fs = vfs.NewCrashableMem()
	}
	for _, when := range []string{"at first", "after a power cut"} {
		c.start(added[0])
		c.start(added[1])
		c.eventually("the new nodes have done what they can", func() bool {
			added[0].refilling.mu.Lock()
			defer added[0].refilling.mu.Unlock()
			return len(added[0].refilling.answered) == 1 && added[0].silent(&old.Node)
		})
		if !added[0].Stats().Refilling {
			t.Fatalf("%s a node that has got nothing is said to be refilled", when)
		}
		c.cutPower(added...)
	}
	c.start(old)
	c.start(added[0])
	c.refilled(added[0])
}

func TestAnEmptiedDiskIsNotRefilledWhileASilentNodeMayHaveItsBlocks(t *testing.T) {
	faketime.Test(t, testAnEmptiedDiskIsNotRefilledWhileASilentNodeMayHaveItsBlocks)
}

func testAnEmptiedDiskIsNotRefilledWhileASilentNodeMayHaveItsBlocks(t *testing.T) {
	c := newCluster(t, 5)
	emptied := c.nodes[0]
	silent := c.nodes[1]
	blocks, names := someBlocks(1, 100)
	c.stop(emptied)
	c.stop(silent)
	disk, err := pack.Open(silent.fs, silent.dir)
	c.must(err)
	c.must(disk.Write([]pack.Block{{Hash: names[0], Data: blocks[0]}}))
	c.must(disk.Close())

	emptied.ranBefore = true
	emptied.fs = vfs.NewCrashableMem()
	for _, when := range []string{"at first", "after a power cut"} {
		c.start(emptied)
		c.eventually("the others have done what they can", func() bool {
			emptied.refilling.mu.Lock()
			defer emptied.refilling.mu.Unlock()
			return len(emptied.refilling.answered) == 3 && emptied.silent(&silent.Node)
		})
		if !emptied.Stats().Refilling {
			t.Fatalf("%s the node is said to be refilled, with the only copy of a block on a silent node", when)
		}
		emptied.fs = emptied.fs.(*vfs.MemFS).CrashClone(vfs.CrashCloneCfg{})
		c.stop(emptied)
	}
	c.start(emptied)
	c.start(silent)
	c.eventually("the node is refilled", emptied.Refilled)
	c.wipe(silent)
	c.wantBlocks(emptied, blocks)

	// From now on it is like any node that restarts.
	c.stop(silent)
	c.stop(emptied)
	c.start(emptied)
	c.refilled(emptied)
}

func TestARoundThatCannotListAPackRefillsNobody(t *testing.T) {
	faketime.Test(t, testARoundThatCannotListAPackRefillsNobody)
}

func testARoundThatCannotListAPackRefillsNobody(t *testing.T) {
	var failing atomic.Bool
	c := newCluster(t, 2, failingReads(&failing))
	holder := c.nodes[0]
	other := c.nodes[1]
	blocks, names := someBlocks(1, 100<<10)
	c.must(holder.Put(c.ctx, blocks))
	c.stop(holder)
	c.start(holder)
	c.stop(other)
	failing.Store(true)
	c.must(holder.fs.Remove(holder.dir + "/1.pack1.table"))
	c.wipe(other)
	c.eventually("the node has been asked", func() bool {
		other.refilling.mu.Lock()
		request := other.refilling.request
		other.refilling.mu.Unlock()
		received, ok := holder.refills.open(holder.members.Load())[other.ID]
		return ok && received == request
	})
	rounds := holder.Stats().RepairRounds
	c.eventually("a whole round has passed", func() bool {
		holder.wantRepair()
		return holder.Stats().RepairRounds >= rounds+2
	})
	if holder.Stats().Unsettled == 0 {
		t.Error("the node reports that all of its blocks have their copies")
	}
	if holder.answerRefill(holder.refills.open(holder.members.Load())[other.ID]) {
		t.Fatal("the emptied node is told that it has been sent its share")
	}
	failing.Store(false)
	c.refilled(other)
	if !other.disk.Has(names[0]) {
		t.Fatal("the block has not come")
	}
}

func TestANodeThatIsPutBackAfterDrainingIsRefilledFirst(t *testing.T) {
	faketime.Test(t, testANodeThatIsPutBackAfterDrainingIsRefilledFirst)
}

func testANodeThatIsPutBackAfterDrainingIsRefilledFirst(t *testing.T) {
	c, _, names := filled(t, 3)
	for _, n := range c.nodes {
		c.eventually("a node is refilled", n.Refilled)
	}
	c.nodes[1].State = format.NodeDraining
	c.nodes[2].State = format.NodeDraining
	c.announce()
	c.eventually("two nodes have drained", func() bool { return c.nodes[1].Stats().Drained && c.nodes[2].Stats().Drained })
	c.stop(c.nodes[0])
	c.nodes[1].State = format.NodeActive
	c.nodes[2].State = format.NodeActive
	c.announce()
	n := c.nodes[1]
	for _, when := range []string{"at once", "after a restart"} {
		if n.Refilled() || !n.Stats().Refilling {
			t.Fatalf("%s, a node that has none of its blocks is said to be refilled", when)
		}
		c.eventually("the other node has done what it can", func() bool {
			n.refilling.mu.Lock()
			defer n.refilling.mu.Unlock()
			return len(n.refilling.answered) == 1 && n.silent(&c.nodes[0].Node)
		})
		if !n.Stats().Refilling {
			t.Fatalf("%s, it does without the node that has the only copies", when)
		}
		c.stop(n)
		c.start(n)
	}
	c.start(c.nodes[0])
	c.refilled(n)
	if slices.ContainsFunc(names, func(h format.Hash) bool { return !slices.Contains(c.holders(h), n.ID) }) {
		t.Error("it is said to be refilled while it lacks a block")
	}
}

func TestNodesThatDifferOnlyInAnAddressRefillEachOther(t *testing.T) {
	faketime.Test(t, testNodesThatDifferOnlyInAnAddressRefillEachOther)
}

func testNodesThatDifferOnlyInAnAddressRefillEachOther(t *testing.T) {
	c, _, _ := filled(t, 3)
	n := c.nodes[0]
	c.wipe(n)
	members := slices.Clone(*c.members.Load())
	members[0].Addr = "elsewhere:1"
	n.SetMembers(members)
	n.Refill()
	c.eventually("the node is refilled", n.Refilled)
}
