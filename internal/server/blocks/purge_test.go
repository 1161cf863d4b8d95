package blocks

import (
	"errors"
	"testing"

	"forkguard.dev/forkguard/internal/core/format"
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
