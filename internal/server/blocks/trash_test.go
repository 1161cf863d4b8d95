package blocks

import (
	"errors"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/lab/memorys3"
	"forkguard.dev/forkguard/internal/rpc/blockrpc"
)

// Uploads that run at once can take a bucket past its quota. It then refuses even empty objects.
func TestASweepFreesABucketThatIsAtOrOverItsQuota(t *testing.T) {
	t.Parallel()
	for _, quota := range []int{10_000, 500} {
		store, config := memorys3.Start(t)
		c := newCluster(t, 1, func(c *cluster) { c.s3 = &S3Config{Config: config} })
		n := c.nodes[0]
		blocks, names := someBlocks(10, 1000)
		c.must(n.Put(c.ctx, blocks))
		store.SetQuota(quota)
		c.must(n.Sweep(c.ctx, func(h format.Hash) bool { return h == names[0] }, time.Now()))
		if left := store.Keys("blocks/"); len(left) != 1 {
			t.Errorf("with a quota of %d, %d blocks are left", quota, len(left))
		}
		c.wantStored(n, blocks[:1])
		c.stop(n)
		c.start(n)
		if count := n.remote.trash.Count(); count > 0 {
			t.Errorf("%d blocks are back in the node's trash", count)
		}
	}
}

func TestABlockThatIsUsedWhileAFullBucketIsSweptIsKept(t *testing.T) {
	t.Parallel()
	store, config := memorys3.Start(t)
	c := newCluster(t, 1, func(c *cluster) { c.s3 = &S3Config{Config: config} })
	blocks, _ := someBlocks(1, 1000)
	n := c.strandInTrash(store, blocks[0])
	c.powerCycle()
	c.wantBlocks(n, blocks)

	store.SetQuota(0)
	c.eventually("the trash is empty", func() bool { return n.remote.trash.Count() == 0 })
	c.wantStored(n, blocks)
}

func (c *cluster) sweeperOf(h format.Hash) *testNode {
	return c.nodes[c.placement.Load().Rank(format.Hash{h[0]})[0].ID]
}

// strandInTrash has a sweep of a full bucket delete a block that is then used, and returns the node that swept it.
func (c *cluster) strandInTrash(store *memorys3.Store, block []byte) *testNode {
	h := format.BlockHash(block)
	n := c.sweeperOf(h)
	c.must(n.remote.Put(c.ctx, h, block, 0)) // which leaves it in no cache
	useAndFill := func(format.Hash) bool {
		c.wantMissing(n, []format.Hash{h}, nil)
		store.SetQuota(1)
		return false
	}
	if err := n.Sweep(c.ctx, useAndFill, time.Now()); !errors.Is(err, blockrpc.ErrFull) {
		c.Fatalf("a sweep that could not put the block back: got %v", err)
	}
	return n
}

func TestANodeWithABlockInItsTrashIsNotDrained(t *testing.T) {
	t.Parallel()
	store, config := memorys3.Start(t)
	c := newCluster(t, 2, func(c *cluster) { c.s3 = &S3Config{Config: config} })
	blocks, _ := someBlocks(1, 1000)
	n := c.strandInTrash(store, blocks[0])
	n.State = format.NodeDraining
	c.announce()
	if n.Stats().Drained {
		t.Error("the node is drained, though the bucket lacks a block in its trash")
	}
	store.SetQuota(0)
	c.eventually("drained", func() bool { return n.Stats().Drained })
	c.wantStored(n, blocks)
}

func TestADrainedNodeMovesNoBlockToItsTrash(t *testing.T) {
	t.Parallel()
	store, config := memorys3.Start(t)
	c := newCluster(t, 2, func(c *cluster) { c.s3 = &S3Config{Config: config} })
	blocks, names := someBlocks(1, 1000)
	n := c.sweeperOf(names[0])
	c.must(n.remote.Put(c.ctx, names[0], blocks[0], 0))
	useFillAndDrain := func(format.Hash) bool {
		c.wantMissing(n, names, nil)
		store.SetQuota(1)
		n.State = format.NodeDraining
		c.announce()
		return false
	}
	if err := n.Sweep(c.ctx, useFillAndDrain, time.Now()); !errors.Is(err, errLeaving) {
		t.Errorf("the sweep ended with %v", err)
	}
	if len(store.Keys("blocks/")) != 1 {
		t.Error("the bucket has lost the block")
	}
}

func TestABlockInATrashOutlivesItsNode(t *testing.T) {
	t.Parallel()
	store, config := memorys3.Start(t)
	c := newCluster(t, 2, func(c *cluster) { c.s3 = &S3Config{Config: config} })
	blocks, names := someBlocks(1, 1000)
	n := c.strandInTrash(store, blocks[0])
	other := c.nodes[1-n.ID]
	c.eventually("the other node has a copy", func() bool { return other.disk.Has(names[0]) })
	c.stop(n)
	store.SetQuota(0)
	c.eventually("the bucket has the block", func() bool { return len(store.Keys("blocks/")) == 1 })
}

// strandInBucketsTrash has a node's sweep die as it is about to delete a block.
func (c *cluster) strandInBucketsTrash(g *gate, n *testNode, h format.Hash) {
	g.Store(new(func(r *http.Request) bool {
		return r.Method != http.MethodDelete || !strings.Contains(r.URL.Path, "/blocks/")
	}))
	defer g.Store(nil)
	if err := n.Sweep(c.ctx, func(other format.Hash) bool { return other != h }, age()); !errors.Is(err, blockrpc.ErrBackend) {
		c.Fatalf("a sweep that could not delete: got %v", err)
	}
}

func TestTheTrashOfANodeThatHasLeftIsEmptied(t *testing.T) {
	t.Parallel()
	var g gate
	store, config := memorys3.Start(t)
	c := newCluster(t, 2, func(c *cluster) { c.s3 = &S3Config{Config: config} }, through(&g))
	blocks, names := someBlocks(1, 1000)
	leaver := c.sweeperOf(names[0])
	c.must(leaver.Put(c.ctx, blocks))
	c.strandInBucketsTrash(&g, leaver, names[0])
	if len(store.Keys("trash/")) != 1 {
		t.Fatalf("the bucket has %q", store.Keys(""))
	}
	leaver.State = format.NodeDraining
	c.announce()
	c.must(c.nodes[1-leaver.ID].Sweep(c.ctx, nothingLives, age()))
	if left := slices.Concat(store.Versions("trash/"), store.Versions("blocks/")); len(left) > 0 {
		t.Errorf("the other node's sweep has left %q", left)
	}
}

// That copy guards against a delete of the earlier release's that is still under way, and readers can get it.
func TestASweepSaysIfAnEarlierReleasesTrashKeepsGarbage(t *testing.T) {
	t.Parallel()
	for _, want := range []struct {
		age            time.Duration
		isLive, isLeft bool
	}{{time.Hour, false, true}, {time.Hour, true, false}, {25 * time.Hour, false, false}} {
		store, config := memorys3.Start(t)
		c := newCluster(t, 1, func(c *cluster) { c.s3 = &S3Config{Config: config} })
		blocks, names := someBlocks(1, 1000)
		store.Write("trash/"+names[0].String()+"/7-A", blocks[0], want.age)
		c.sweep(func(format.Hash) bool { return want.isLive }, time.Now())
		isLeft := !want.isLive && len(store.Keys("trash/"))+len(store.Keys("blocks/")) > 0
		if said := c.nodes[0].LeftGarbage(); said != want.isLeft || isLeft != want.isLeft {
			t.Errorf("%+v: garbage is left: %v, and the node says: %v", want, isLeft, said)
		}
	}
}
