package blocks

import (
	"slices"
	"sync"
	"testing"
	"time"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/lab/faketime"
	"forkguard.dev/forkguard/internal/server/blocks/pack"
)

func nothingLives(format.Hash) bool { return false }

// age lets what has happened so far become clearly older than the time returned.
func age() time.Time {
	time.Sleep(1500 * time.Millisecond)
	return time.Now()
}

func (c *cluster) sweep(live func(format.Hash) bool, unusedSince time.Time) {
	for _, n := range c.nodes {
		if err := n.Sweep(c.ctx, live, unusedSince); err != nil {
			c.Error(err)
		}
	}
}

func sweepFreesOnlyGarbage(c *cluster) {
	blocks, names := someBlocks(80, 65<<10) // too large for the caches
	client := c.client()
	c.must(client.Put(c.ctx, blocks))
	live, asked, putAgain, garbage := names[:10], names[10:20], blocks[20:30], names[30:]

	c.eventually("the garbage is gone", func() bool {
		since := age()
		c.wantMissing(client, asked, nil)
		c.must(client.Put(c.ctx, putAgain))
		c.sweep(func(h format.Hash) bool { return slices.Contains(live, h) }, since)
		c.wantBlocks(client, blocks[:30])
		var swept int64
		for _, n := range c.nodes {
			swept += n.Stats().Swept
		}
		return swept >= int64(len(garbage)) && !slices.ContainsFunc(garbage, func(h format.Hash) bool { return c.holders(h) != nil })
	})
	c.wantMissing(client, names, garbage)
	var bytes int64
	for _, n := range c.nodes {
		bytes += n.Stats().Bytes
	}
	if most := int64(min(3, len(c.nodes)) * 41 * len(blocks[0])); bytes > most {
		c.Errorf("the packs still take %d bytes, over %d", bytes, most)
	}
	c.powerCycle()
	c.wantBlocks(client, blocks[:30])
}

func sweepRacesWithDeduplication(c *cluster) {
	blocks, names := someBlocks(200, 100)
	client := c.client()
	c.must(client.Put(c.ctx, blocks))
	since := age()

	// Each block is used just as a sweep has judged it.
	var users sync.WaitGroup
	var mu sync.Mutex
	var promised [][]byte
	seen := map[format.Hash]bool{}
	c.sweep(func(h format.Hash) bool {
		mu.Lock()
		defer mu.Unlock()
		if seen[h] {
			return false
		}
		seen[h] = true
		i := slices.Index(names, h)
		users.Go(func() {
			time.Sleep(time.Duration(i%20) * time.Millisecond)
			var missing []format.Hash
			var err error
			if i%3 == 0 {
				err = client.Put(c.ctx, blocks[i:i+1])
			} else {
				missing, err = client.Missing(c.ctx, names[i:i+1])
			}
			mu.Lock()
			defer mu.Unlock()
			if err == nil && missing == nil {
				promised = append(promised, blocks[i])
			}
		})
		return false
	}, since)
	users.Wait()
	c.sweep(nothingLives, since)
	if len(promised) < 20 {
		c.Fatalf("only %d blocks were promised", len(promised))
	}
	c.powerCycle()
	c.wantBlocks(client, promised)
}

func TestAUseFollowsABlockToItsNewOwners(t *testing.T) {
	faketime.Run(t, "remembered", func(t *testing.T) { useFollowsBlock(t, false) })
	faketime.Run(t, "forgotten in a restart", func(t *testing.T) { useFollowsBlock(t, true) })
}

func useFollowsBlock(t *testing.T, restart bool) {
	c, _, names := filled(t, 1)
	for range 3 {
		c.add()
	}
	c.settles(names)
	// Node 0 alone hears of this use, and then leaves.
	since := age()
	used := slices.DeleteFunc(names, func(h format.Hash) bool { return !c.nodes[0].disk.Claim(h, time.Now()) })
	c.nodes[0].State = format.NodeDraining
	if restart {
		c.stop(c.nodes[0])
		c.start(c.nodes[0])
	}
	c.announce()
	c.eventually("drained", func() bool { return c.nodes[0].Stats().Drained })
	for _, n := range c.nodes {
		c.must(n.Sweep(c.ctx, nothingLives, since))
		if !c.placed(used) {
			t.Fatalf("node %d swept a block that was used", n.ID)
		}
	}
}

func (c *cluster) copied() (copies int64) {
	for _, n := range c.nodes {
		n.repair()
		copies += n.Stats().Copied
	}
	return copies
}

func TestRepairDoesNotBringBackGarbage(t *testing.T) {
	faketime.Test(t, testRepairDoesNotBringBackGarbage)
}

func testRepairDoesNotBringBackGarbage(t *testing.T) {
	faketime.Parallel(t)
	c := newCluster(t, 3)
	blocks, names := someBlocks(300, 100)
	for _, n := range c.nodes {
		for i, h := range names {
			c.must(n.disk.Put([]pack.Block{{Hash: h, Data: blocks[i], Used: time.Now().Add(-time.Hour)}}))
		}
	}
	before, since, early := c.copied(), age(), c.nodes[0]
	live, garbage := names[:10], names[10:]
	c.must(early.Sweep(c.ctx, func(h format.Hash) bool { return slices.Contains(live, h) }, since))
	early.disk.Drop(live[0], time.Now())
	if copies := c.copied() - before; copies > 2 || !c.placed(live) {
		t.Fatalf("repair made %d copies, where one live block lacked one", copies)
	}

	// A new use overrules the sweep, and so does one that may have been forgotten.
	c.nodes[1].disk.Claim(garbage[0], time.Now())
	if c.copied(); !c.placed(garbage[:1]) || c.placed(garbage[1:2]) {
		t.Error("repair did not bring back just the block that was used")
	}
	c.stop(c.nodes[1])
	c.start(c.nodes[1])
	c.settles(names)
}

// Ages travel in whole seconds, and a purge counts on a sweep's freeing what was last used before some time.
func TestRepairMakesNoBlockLookNewer(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	blocks, names := someBlocks(1, 1000)
	for _, n := range c.nodes {
		c.must(n.disk.Put([]pack.Block{{Hash: names[0], Data: blocks[0], Used: time.Now().Add(-time.Hour - time.Second/2)}}))
	}
	for _, n := range c.nodes {
		n.repair()
	}
	for _, n := range c.nodes {
		for b := range n.disk.All() {
			if idle := time.Since(b.Used); idle < time.Hour+time.Second/4 {
				t.Errorf("on node %d it has been idle for only %v", n.ID, idle)
			}
		}
	}
}
