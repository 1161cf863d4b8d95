package blocks

import (
	"errors"
	"fmt"
	"testing"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/lab/faketime"
	"forkguard.dev/forkguard/internal/lab/skip"
)

// conformance is what every kind of storage must do.
var conformance = map[string]func(*cluster){
	"a sweep frees only garbage":       sweepFreesOnlyGarbage,
	"a sweep races with deduplication": sweepRacesWithDeduplication,
	"blocks of every size come back": func(c *cluster) {
		for _, writer := range []service{c.nodes[0], c.client()} {
			blocks, names := someBlocks(100, 300)
			for _, size := range []int{2, 4083, 4084, 4085, 64 << 10, 1 << 20, format.MaxBlock} {
				if size < 1<<20 || !testing.Short() {
					blocks = append(blocks, random(size))
				}
			}
			c.wantMissing(writer, names, names)
			c.must(writer.Put(c.ctx, blocks))
			c.must(writer.Put(c.ctx, [][]byte{{1}, {1}}))
			for _, reader := range []service{c.nodes[len(c.nodes)-1], c.client()} {
				c.wantBlocks(reader, append(blocks, []byte{1}))
				c.wantMissing(reader, append(names, format.Hash{1}), []format.Hash{{1}})
			}
		}
	},
	"absent and ill-sized blocks are errors": func(c *cluster) {
		for _, s := range []service{c.nodes[0], c.client()} {
			if _, err := s.Get(c.ctx, format.Hash{1}); !errors.Is(err, ErrNotFound) {
				c.Errorf("got %v for an absent block", err)
			}
			for _, size := range []int{0, format.MaxBlock + 1} {
				if s.Put(c.ctx, [][]byte{make([]byte, size)}) == nil {
					c.Errorf("a block of %d bytes was taken", size)
				}
			}
		}
	},
	"what was put or synced survives a power cut": func(c *cluster) {
		put, _ := someBlocks(50, 1000)
		c.must(c.client().Put(c.ctx, put))
		c.powerCycle()
		c.wantBlocks(c.client(), put)

		kept, _ := someBlocks(50, 1000)
		for _, n := range c.nodes {
			n.Keep(1, kept)
			c.must(n.Sync())
		}
		c.powerCycle()
		c.wantBlocks(c.client(), kept)
	},
}

// powerCycle also empties the caches, so that they cannot hide a loss.
func (c *cluster) powerCycle() {
	c.cutPower(c.nodes...)
	for _, n := range c.nodes {
		c.must(n.fs.RemoveAll(n.fs.PathJoin(n.dir, "cache")))
		c.start(n)
	}
}

func conform(t *testing.T, options ...func(*cluster)) {
	for name, check := range conformance {
		for _, size := range []int{1, 5} {
			t.Run(fmt.Sprintf("%s/%d nodes", name, size), func(t *testing.T) {
				t.Parallel()
				check(newCluster(t, size, options...))
			})
		}
	}
}

func TestConformanceOfDisks(t *testing.T) {
	skip.Slow(t)
	conform(t)
}

func TestBlocksGoToTheirThreeOwners(t *testing.T) { faketime.Test(t, testBlocksGoToTheirThreeOwners) }

func testBlocksGoToTheirThreeOwners(t *testing.T) {
	c := newCluster(t, 5)
	blocks, names := someBlocks(200, 100)
	c.must(c.client().Put(c.ctx, blocks[:100]))
	for _, n := range c.nodes {
		n.Keep(1, blocks[100:])
	}
	c.eventually("three copies of each", func() bool { return c.placed(names) })
}
