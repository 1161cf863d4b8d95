package blocks

import (
	"slices"
	"testing"
	"time"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/lab/faketime"
	"forkguard.dev/forkguard/internal/lab/memorys3"
	"forkguard.dev/forkguard/internal/rpc/blockrpc"
	"forkguard.dev/forkguard/internal/server/blocks/pack"
)

func (c *cluster) health(n *testNode, names []format.Hash) []Health {
	c.Helper()
	counter, err := n.NewCounter(c.ctx)
	c.must(err)
	health, err := counter.Count(c.ctx, names)
	c.must(err)
	return health
}

func (c *cluster) wantHealth(n *testNode, names []format.Hash, want Health) {
	c.Helper()
	got := c.health(n, names)
	if len(got) != len(names) || slices.Min(got) != want || slices.Max(got) != want {
		c.Fatalf("node %d counts %v, want only %v", n.ID, got, want)
	}
}

func TestADeadNodeIsMadeUpForOnlyOnceItsBlocksHaveAllTheirCopies(t *testing.T) {
	faketime.Test(t, testADeadNodeIsMadeUpForOnlyOnceItsBlocksHaveAllTheirCopies)
}

func testADeadNodeIsMadeUpForOnlyOnceItsBlocksHaveAllTheirCopies(t *testing.T) {
	c, _, names := filled(t, 5)
	dead := c.nodes[4]
	c.stop(dead)
	dead.State = format.NodeDraining
	c.announce()
	c.eventually("all are whole", func() bool { return slices.Min(c.health(c.nodes[0], names)) == Whole })
	if slices.ContainsFunc(names, func(h format.Hash) bool { return len(c.holders(h)) < 3 }) {
		t.Fatal("a block lacks a copy")
	}
}

func TestNewNodesDoNotMakeUpForTheOneThatHasTheBlocks(t *testing.T) {
	faketime.Test(t, testNewNodesDoNotMakeUpForTheOneThatHasTheBlocks)
}

func testNewNodesDoNotMakeUpForTheOneThatHasTheBlocks(t *testing.T) {
	c, _, names := filled(t, 1)
	founder := c.nodes[0]
	c.stop(founder)
	founder.State = format.NodeDraining
	for _, n := range []*testNode{c.add(), c.add(), c.add()} {
		n.repair()
		c.wantHealth(n, names, Lost)
		if n.Refilled() {
			t.Fatal("a node that has none of the blocks is said to be refilled")
		}
	}
	c.start(founder)
	c.eventually("a new node is refilled", c.nodes[1].Refilled)
	c.eventually("all are whole", func() bool { return slices.Min(c.health(c.nodes[1], names)) == Whole })
}

func TestACountAgreesWithTheDisksOfTheNodesThatAnswer(t *testing.T) {
	faketime.Test(t, testACountAgreesWithTheDisksOfTheNodesThatAnswer)
}

func testACountAgreesWithTheDisksOfTheNodesThatAnswer(t *testing.T) {
	c, _, names := filled(t, 5)
	c.eventually("all are placed", func() bool { return c.placed(names) })
	for _, n := range c.nodes[2:] {
		c.stop(n)
	}
	for i, got := range c.health(c.nodes[0], names) {
		if want := []Health{Lost, Short}[min(len(c.holders(names[i])), 1)]; got != want {
			t.Fatalf("a block on nodes %v counts as %v", c.holders(names[i]), got)
		}
	}
}

func TestACountKeepsNoBlockFromASweep(t *testing.T) {
	t.Parallel()
	store, config := memorys3.Start(t)
	for _, s3 := range []*S3Config{nil, {Config: config}} {
		c := newCluster(t, 1, func(c *cluster) { c.s3 = s3 })
		n := c.nodes[0]
		blocks, names := someBlocks(5, 100)
		c.must(n.Put(c.ctx, blocks))
		time.Sleep(2 * pack.TickLength)
		since := time.Now()
		c.wantHealth(n, names, Whole)
		c.must(n.Sweep(c.ctx, func(format.Hash) bool { return false }, since))
		c.wantHealth(n, names, Lost)
	}
	if marks := store.Keys("used/"); len(marks) > 0 {
		t.Errorf("marks are left: %q", marks)
	}
}

// The update that names the block may be ordered after the count on which those nodes are removed.
func TestAnUpdateDoesNotRelyOnDrainingNodesAlone(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4)
	for _, n := range c.nodes[2:] {
		n.State = format.NodeDraining
		n.walking.Lock() // so that it hands nothing over
		defer n.walking.Unlock()
	}
	c.announce()
	blocks, names := someBlocks(1, 100)
	for _, n := range c.nodes[2:] {
		c.must(n.disk.Put([]pack.Block{{Hash: names[0], Data: blocks[0], Used: time.Now()}}))
	}
	c.wantHealth(c.nodes[0], names, Short)
	c.wantMissing(c.nodes[0], names, nil)
	if holders := c.holders(names[0]); len(holders) != 2+blockrpc.Durable {
		t.Errorf("the block is said to be held, and is on nodes %v", holders)
	}
}

func TestABlockThatIsLeftOnlyInACacheIsRescued(t *testing.T) {
	t.Parallel()
	store, config := memorys3.Start(t)
	for _, s3 := range []*S3Config{nil, {Config: config}} {
		c := newCluster(t, 4, func(c *cluster) { c.s3 = s3 })
		blocks, names := someBlocks(1, 100)
		c.nodes[1].cacheInMemory(names[0], blocks[0])
		c.wantHealth(c.nodes[0], names, Lost)
		counter, err := c.nodes[0].NewCounter(c.ctx)
		c.must(err)
		counter.Rescue(c.ctx, names)
		c.eventually("it is whole", func() bool { return c.health(c.nodes[0], names)[0] == Whole })
	}
	if len(store.Keys("blocks/")) != 1 {
		t.Error("the block is not back in the bucket")
	}
}
