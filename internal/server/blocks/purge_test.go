package blocks

import (
	"errors"
	"testing"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/lab/memorys3"
)

func TestErasingFromS3LeavesNoObjectAndNoCachedCopy(t *testing.T) {
	var g gate
	c := newCluster(t, 1, onS3(t), through(&g))
	n := c.nodes[0]
	blocks, names := someBlocks(2, 1000)
	c.must(n.Put(c.ctx, blocks))
	c.strandInBucketsTrash(&g, n, names[0])
	n.SetPurged(func(h format.Hash) bool { return h == names[0] })
	c.must(n.Erase(c.ctx, names[:1]))
	c.must(n.Put(c.ctx, blocks))
	if _, err := n.remote.Get(c.ctx, names[0]); !errors.Is(err, ErrNotFound) || n.remote.cache.Has(names[0]) {
		t.Fatalf("the bucket answers %v, and the cache %v", err, n.remote.cache.Has(names[0]))
	}
	c.wantBlocks(n, blocks[1:])
}

func TestANodeThatHasNotHeardOfAPurgeCannotBringItsBlockBack(t *testing.T) {
	c := newCluster(t, 3)
	blocks, names := someBlocks(2, 1000)
	c.must(c.nodes[0].Put(c.ctx, blocks))
	c.eventually("three copies", func() bool { return c.placed(names) })
	for _, n := range c.nodes[:2] {
		n.SetPurged(func(h format.Hash) bool { return h == names[0] })
		c.must(n.Erase(c.ctx, names[:1]))
	}
	c.must(c.nodes[2].Put(c.ctx, blocks))
	if holders := c.holders(names[0]); len(holders) != 1 || !c.placed(names[1:]) {
		t.Fatalf("the purged block is on %v, and its neighbour on %v", holders, c.holders(names[1]))
	}
}

// A purge relies on sweeps for the versions that have expired.
func TestSweepsLeaveNoGarbageInAnyCache(t *testing.T) {
	t.Parallel()
	inMemory := func(c *cluster) {
		_, config := memorys3.Start(c)
		c.s3 = &S3Config{Config: config}
	}
	for _, c := range []*cluster{newCluster(t, 4), newCluster(t, 4, inMemory)} {
		blocks, names := someBlocks(1, 1000)
		c.must(c.nodes[0].Put(c.ctx, blocks))
		c.eventually("three copies", func() bool { return c.s3 != nil || c.placed(names) })
		for _, n := range c.nodes {
			c.wantBlocks(n, blocks)
		}
		c.sweep(nothingLives, age())
		for _, n := range c.nodes {
			if _, isThere := n.Peek(names[0]); isThere {
				t.Errorf("node %d still has the block; with S3: %v", n.ID, c.s3 != nil)
			}
		}
	}
}
