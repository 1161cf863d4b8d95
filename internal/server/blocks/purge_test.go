package blocks

import (
	"errors"
	"net/http"
	"strings"
	"testing"
	"time"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/lab/faketime"
	"forkguard.dev/forkguard/internal/lab/fixture"
	"forkguard.dev/forkguard/internal/lab/memorys3"
	"forkguard.dev/forkguard/internal/server/blocks/bucket"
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

func TestAPurgeReachesAPlaceThatTheNodeUsedBefore(t *testing.T) {
	t.Parallel()
	mistaken, config := memorys3.Start(t)
	c := newCluster(t, 1, func(c *cluster) { c.s3 = &S3Config{Config: config} })
	_, intended := memorys3.Start(t)
	name := c.putAndMove(intended)
	c.nodes[0].SetPurged(func(h format.Hash) bool { return h == name })
	c.must(c.nodes[0].Erase(c.ctx, []format.Hash{name}))
	if left := mistaken.Versions("blocks/"); len(left) > 0 {
		t.Errorf("the former bucket has %v", left)
	}
}

func TestOnlyACopyOfItsOwnFileSystemKeepsAPurgeFromABucket(t *testing.T) {
	t.Parallel()
	for _, other := range []struct {
		fs       format.Hash
		isErased bool
	}{{format.Hash{1}, true}, {format.Hash{}, false}} {
		store, config := memorys3.Start(t)
		b := fixture.Must(bucket.New(config))
		blocks, names := someBlocks(1, 100)
		fixture.Must(0, b.AddRecord(t.Context(), bucket.Record{FS: other.fs, Head: format.Head{Size: 1}}))
		fixture.Must(0, b.Put(t.Context(), names[0], blocks[0], 0))
		s := &Store{Config: Config{History: longerHistory{}, Cluster: 1}}
		err := s.eraseObjects(t.Context(), b, names)
		if left := store.Versions("blocks/"); (err == nil) != other.isErased || (len(left) == 0) != other.isErased {
			t.Errorf("beside the file system %v, the purge gives %v and leaves %v", other.fs, err, left)
		}
	}
}

func TestADiskThatComesBackIntoTheSettingsIsErasedAgain(t *testing.T) {
	faketime.Test(t, func(t *testing.T) {
		c, _, _ := rackedCluster(t, 1)
		n := c.nodes[0]
		for _, step := range []struct {
			disks []string
			isNew bool
		}{{[]string{"/a", "/b"}, false}, {[]string{"/b"}, false}, {[]string{"/a", "/b"}, true}} {
			c.stop(n)
			n.disks = step.disks
			if c.start(n); n.TakeNewDisk() != step.isNew {
				t.Errorf("with %v it errs", step.disks)
			}
		}
	})
}

func TestASweepTellsOfGarbageThatItSparesForALateUpload(t *testing.T) {
	t.Parallel()
	_, config := memorys3.Start(t)
	c := newCluster(t, 2, func(c *cluster) { c.s3 = &S3Config{Config: config} })
	blocks, names := someBlocks(1, 100)
	sweeper := c.sweeperOf(names[0])
	uploader := c.nodes[1-sweeper.ID]
	used := time.Now().Add(-time.Hour)
	c.eventually("it is uploaded", func() bool { return uploader.putObject(c.ctx, names[0], blocks[0], 0, used) == nil })
	c.sweep(nothingLives, time.Now().Add(-time.Minute))
	for _, n := range c.nodes {
		if spared := n.TakeOldestSpared(); !spared.Equal(used) {
			t.Errorf("node %d has spared garbage from %v", n.ID, spared)
		}
	}
	c.wantBlocks(sweeper, blocks)
	c.sweep(nothingLives, time.Now().Add(time.Minute))
	for _, n := range c.nodes {
		if spared := n.TakeOldestSpared(); !spared.IsZero() {
			t.Errorf("node %d still spares garbage from %v", n.ID, spared)
		}
	}
}

func TestNodesWithS3SweepThePartsOfOneWithout(t *testing.T) {
	t.Parallel()
	store, config := memorys3.Start(t)
	c := newCluster(t, 2)
	c.stop(c.nodes[0])
	c.s3 = &S3Config{Config: config}
	c.start(c.nodes[0])
	blocks, names := someBlocks(40, 100)
	for i, block := range blocks {
		c.must(c.nodes[0].remote.Put(c.ctx, names[i], block, 0))
	}
	c.sweep(nothingLives, time.Now().Add(time.Minute))
	if left := store.Keys("blocks/"); len(left) > 0 {
		t.Errorf("%d blocks are left", len(left))
	}
}

func TestGarbageLeavesTheDiskThoughTheStoreTakesNoBlock(t *testing.T) {
	t.Parallel()
	var g gate
	_, config := memorys3.Start(t)
	c := newCluster(t, 1, func(c *cluster) { c.s3 = &S3Config{Config: config} }, through(&g))
	g.Store(new(func(r *http.Request) bool {
		return r.Method != http.MethodPut || !strings.Contains(r.URL.Path, "/used/")
	}))
	n := c.nodes[0]
	blocks, names := someBlocks(2, 100)
	n.Keep(1, blocks)
	c.must(n.Sync())
	c.sweep(func(h format.Hash) bool { return h == names[0] }, time.Now().Add(time.Minute))
	if !n.disk.Has(names[0]) || n.disk.Has(names[1]) || n.LeftGarbage() {
		t.Errorf("the disk has %d blocks", n.disk.Count())
	}
}
