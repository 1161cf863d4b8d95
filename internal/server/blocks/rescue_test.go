package blocks

import (
	"context"
	"testing"

	"forkguard.dev/forkguard/internal/lab/faketime"
)

// A node waits for its count before it stops, and a rescue of thousands of blocks can take minutes.
func TestARescueEndsWithItsCount(t *testing.T) { faketime.Test(t, testARescueEndsWithItsCount) }

func testARescueEndsWithItsCount(t *testing.T) {
	faketime.Parallel(t)
	c := newCluster(t, 4)
	blocks, names := someBlocks(1, 100)
	c.nodes[0].cacheInMemory(names[0], blocks[0])
	counter, err := c.nodes[0].NewCounter(c.ctx)
	c.must(err)
	ended, end := context.WithCancel(c.ctx)
	end()
	counter.Rescue(ended, names)
	c.wantHealth(c.nodes[0], names, Lost)
}
