package blocks

import (
	"context"
	"testing"
	"time"

	"forkguard.dev/forkguard/internal/lab/faketime"
)

func TestPutWholeWaitsForEveryCopy(t *testing.T) { faketime.Test(t, testPutWholeWaitsForEveryCopy) }

func testPutWholeWaitsForEveryCopy(t *testing.T) {
	c := newCluster(t, 3)
	blocks, names := someBlocks(5, 100)
	c.stop(c.nodes[2])
	c.must(c.nodes[0].Put(c.ctx, blocks))
	brief, cancel := context.WithTimeout(c.ctx, time.Second)
	defer cancel()
	if c.nodes[0].PutWhole(brief, blocks) == nil {
		t.Fatal("two copies have passed for three")
	}
	c.start(c.nodes[2])
	c.must(c.nodes[0].PutWhole(c.ctx, blocks))
	for _, h := range names {
		if len(c.holders(h)) != 3 {
			t.Fatal("a block lacks a copy")
		}
	}
}
