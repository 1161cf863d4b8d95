package blocks

import (
	"errors"
	"slices"
	"testing"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/lab/faketime"
)

func (c *cluster) tellsSizesWithANodeDown() {
	var names []format.Hash
	var want []uint32
	for size := 1; size < 40; size++ {
		block := random(size)
		c.must(c.nodes[1].Put(c.ctx, [][]byte{block}))
		names = append(names, format.BlockHash(block))
		want = append(want, uint32(size))
	}
	c.stop(c.nodes[1])
	if got, err := c.nodes[0].Sizes(c.ctx, names); err != nil || !slices.Equal(got, want) {
		c.Fatalf("got %v, %v", got, err)
	}
	c.start(c.nodes[1])
	if _, err := c.nodes[0].Sizes(c.ctx, []format.Hash{{1}}); !errors.Is(err, ErrNotFound) {
		c.Fatalf("a block that nobody has gave %v", err)
	}
}

func TestSizesOnDisks(t *testing.T) { faketime.Test(t, testSizesOnDisks) }

func testSizesOnDisks(t *testing.T) { newCluster(t, 5).tellsSizesWithANodeDown() }
func TestSizesInS3(t *testing.T)    { newCluster(t, 2, onS3(t)).tellsSizesWithANodeDown() }
