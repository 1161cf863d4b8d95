package blocks

import (
	"context"
	"sync"
	"testing"
	"time"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/lab/faketime"
	"forkguard.dev/forkguard/internal/rpc/blockrpc"
	"forkguard.dev/forkguard/internal/server/blocks/pack"
)

// asked returns how many blocks the running nodes have asked each other about.
func (c *cluster) asked() (n int64) {
	for _, node := range c.nodes {
		if s := node.serving.Load(); s != nil {
			n += s.Stats().Asked
		}
	}
	return n
}

// askedDuring returns what the nodes other than one have asked while do ran, and soon after.
func (c *cluster) askedDuring(but *testNode, do func()) int64 {
	time.Sleep(time.Second)
	before := c.asked() - but.Stats().Asked
	do()
	time.Sleep(time.Second)
	return c.asked() - but.Stats().Asked - before
}

func TestARestartCostsOnlyQuestionsAboutWhatWasMissed(t *testing.T) {
	faketime.Test(t, func(t *testing.T) {
		c, _, names := filled(t, 5)
		n := c.nodes[0]
		if asked := c.askedDuring(n, func() {
			c.stop(n)
			c.eventually("its absence is noticed", func() bool { return c.nodes[1].Stats().Unsettled > 0 })
			c.start(n)
			c.refilled(n)
		}); asked != 0 {
			t.Errorf("%d questions were asked for a node that lacked nothing", asked)
		}

		var lost format.Hash
		for _, h := range names {
			if n.disk.Drop(h, time.Now().Add(time.Hour)) {
				lost = h
				break
			}
		}
		asked := c.askedDuring(n, func() {
			n.Refill()
			c.refilled(n)
		})
		if !n.disk.Has(lost) || asked == 0 || asked > int64(len(names))/10 {
			t.Errorf("after %d questions about %d blocks, it has the one that it lacked: %v", asked, len(names), n.disk.Has(lost))
		}
	})
}

func TestAReviewAsksAboutEveryBlock(t *testing.T) {
	faketime.Test(t, func(t *testing.T) {
		c, _, names := filled(t, 3, func(c *cluster) { c.timing.review = 5 * time.Second })
		before := c.asked()
		c.eventually("each node has asked about each block", func() bool { return c.asked()-before >= 3*int64(len(names)) })
	})
}

func TestARangeHasOneCopyset(t *testing.T) {
	nodes := make([]format.Node, 40)
	for i := range nodes {
		nodes[i].ID = format.NodeID(i)
	}
	p := blockrpc.NewPlacement(nodes)
	_, names := someBlocks(200_000, 8)
	for _, h := range names {
		r := pack.RangeOf(h)
		if pack.RangeOf(r.Name()) != r || &p.Copyset(h)[0] != &p.Copyset(r.Name())[0] {
			t.Fatalf("%v has other owners than its range, %d", h, r)
		}
	}
}

// putEverywhere gives some nodes the same new blocks, in a pack of their own.
func (c *cluster) putEverywhere(count int, nodes ...*testNode) []format.Hash {
	blocks, names := someBlocks(count, 8)
	named := make([]pack.Block, count)
	for i := range named {
		named[i] = pack.Block{Hash: names[i], Data: blocks[i], Used: time.Now()}
	}
	for _, n := range nodes {
		c.must(n.disk.Put(named))
	}
	return names
}

// noRoundsByThemselves leaves every round of repair to the test.
func noRoundsByThemselves(c *cluster) { c.timing.repairGap, c.timing.ping = time.Hour, time.Hour }

func TestARoundEndsOnceTheNewestPacksHaveMendedAll(t *testing.T) {
	faketime.Test(t, func(t *testing.T) {
		c := newCluster(t, 2, noRoundsByThemselves)
		sender := c.nodes[1]
		c.putEverywhere(3<<16, c.nodes...) // three whole packs
		missed := c.putEverywhere(firstLook, sender)
		// The ranges of the missed blocks hold half as many old ones.
		if !sender.repair() || !c.placed(missed) || c.asked() > int64(len(missed)) {
			t.Errorf("%d questions were asked for %d blocks", c.asked(), len(missed))
		}
	})
}

func TestASweepKeepsNoNodeFromItsRefill(t *testing.T) {
	c := newCluster(t, 2)
	n, sweeper := c.nodes[0], c.nodes[1]
	c.putEverywhere(2*repairBatch, c.nodes...)
	sweeper.budget.SetLimit(1 << 10) // so that the sweep lasts minutes
	sweeper.budget.SetBurst(repairBatch * lookCost / 4)
	ctx, cancel := context.WithCancel(t.Context())
	var sweep sync.WaitGroup
	defer sweep.Wait()
	defer cancel()
	begun := make(chan struct{})
	begin := sync.OnceFunc(func() { close(begun) })
	sweep.Go(func() {
		if sweeper.Sweep(ctx, func(format.Hash) bool { begin(); return true }, time.Now().Add(time.Hour)); ctx.Err() == nil {
			t.Error("the sweep has ended by itself")
		}
	})
	<-begun
	n.Refill()
	c.refilled(n)
}
