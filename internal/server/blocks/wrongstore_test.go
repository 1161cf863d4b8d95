package blocks

import (
	"net/http"
	"testing"
	"time"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/lab/memorys3"
	"forkguard.dev/forkguard/internal/lab/openbug"
	"forkguard.dev/forkguard/internal/server/blocks/bucket"
)

func TestANodeWithAnotherEndpointUploadsNothingThere(t *testing.T) {
	t.Parallel()
	_, config := memorys3.Start(t)
	c := newCluster(t, 3, func(c *cluster) { c.s3 = &S3Config{Config: config} })
	other, elsewhere := memorys3.Start(t)
	config.Endpoint = elsewhere.Endpoint
	c.s3 = &S3Config{Config: config}
	odd := c.add()
	c.eventually("it sees that it differs from all", func() bool { return odd.probe(odd.members.Load().others) == 3 })
	odd.compareStoresAgain()
	c.eventually("it says so", func() bool { return odd.Stats().OtherStore })
	put, _ := someBlocks(10, 100)
	c.must(odd.Put(c.ctx, put))
	if strays := other.Keys("blocks/"); len(strays) > 0 {
		t.Errorf("%d blocks are in the other store", len(strays))
	}
}

// The sweeper's clock is ahead, so the use seems to be from before the time that it was given.
func TestAClockThatIsSecondsFastFreesNoBlockInUse(t *testing.T) {
	t.Parallel()
	store, config := memorys3.Start(t)
	c := newCluster(t, 1, func(c *cluster) { c.s3, c.timing.markError = &S3Config{Config: config}, usualTiming.markError })
	byFastClock := time.Now().Add(4 * time.Second)
	blocks, _ := someBlocks(1, 100)
	c.must(c.nodes[0].Put(c.ctx, blocks))
	c.must(c.nodes[0].Sweep(c.ctx, func(format.Hash) bool { return false }, byFastClock))
	if len(store.Keys("blocks/")) != 1 {
		t.Error("the block is gone")
	}
}

func TestADeadNodesBlocksAreCopiedWhileS3IsDown(t *testing.T) {
	t.Parallel()
	var g gate
	g.Store(new(func(*http.Request) bool { return false }))
	_, config := memorys3.Start(t)
	c := newCluster(t, 4, func(c *cluster) { c.s3, c.timing.dead = &S3Config{Config: config}, time.Second }, through(&g))
	blocks, _ := someBlocks(12, 100)
	for _, n := range c.nodes {
		n.Keep(1, blocks)
	}
	c.stop(c.nodes[3])
	for _, n := range c.nodes[:3] {
		c.eventually("each of the others has every block", func() bool { return n.Stats().Blocks == int64(len(blocks)) })
	}
}

func TestABlockThatOnlyOneZoneCanReadFromS3IsInOneZone(t *testing.T) {
	t.Parallel()
	_, config := memorys3.Start(t)
	c := newCluster(t, 3, threeZones)
	c.stop(c.nodes[0])
	c.s3 = &S3Config{Config: config}
	c.start(c.nodes[0])
	blocks, names := someBlocks(3, 100)
	for i, block := range blocks {
		c.must(c.nodes[0].remote.Put(c.ctx, names[i], block, 0))
	}
	c.wantHealth(c.nodes[0], names, InOneZone)
}

// See journal/correcting-a-prefix-lost-its-blocks.md.
func TestCorrectingTheOnlyEndpointLosesNoBlock(t *testing.T) {
	openbug.Expect(t)
	_, config := memorys3.Start(t)
	c := newCluster(t, 1, func(c *cluster) { c.s3 = &S3Config{Config: config} })
	blocks, names := someBlocks(1, 100)
	c.must(c.nodes[0].remote.Put(c.ctx, names[0], blocks[0], 0)) // so that no cache has it
	c.stop(c.nodes[0])
	_, intended := memorys3.Start(t)
	c.s3 = &S3Config{Config: intended}
	c.start(c.nodes[0])
	if _, err := c.nodes[0].fetch(c.ctx, names[0], nil); err != nil {
		openbug.Shown(t, "the block has stayed in the other store: %v", err)
	}
}

// A longerHistory holds every head.
type longerHistory struct{}

func (longerHistory) CatchUp() error                  { return nil }
func (longerHistory) Holds(format.Head) (bool, error) { return true, nil }
func (longerHistory) Latest() (format.Hash, format.Head, error) {
	return format.Hash{}, format.Head{Size: 2}, nil
}

// See journal/a-restored-copy-swept-an-idle-clusters-bucket.md.
func TestARestoredCopySparesTheBucketOfAStoppedOriginal(t *testing.T) {
	openbug.Expect(t)
	_, config := memorys3.Start(t)
	b, err := bucket.New(config)
	if err == nil {
		err = b.AddRecord(t.Context(), bucket.Record{Head: format.Head{Size: 1}})
	}
	if err != nil {
		t.Fatal(err)
	}
	restored := &Store{Config: Config{History: longerHistory{}, Cluster: 1}, remote: &remote{Bucket: b}}
	restored.timing.repairGap = -time.Second // as if the record were over a minute old
	if restored.checkOwner(t.Context()) == nil {
		openbug.Shown(t, "the copy takes the bucket for its own")
	}
}

// See journal/a-receipt-stood-for-an-object-that-was-not-there.md.
func TestANodeGivenAnotherEndpointInAnOutageUploadsNothingThere(t *testing.T) {
	openbug.Expect(t)
	var down gate
	down.Store(new(func(*http.Request) bool { return false }))
	_, config := memorys3.Start(t)
	c := newCluster(t, 2, func(c *cluster) { c.s3 = &S3Config{Config: config} }, through(&down))
	other, elsewhere := memorys3.Start(t)
	config.Endpoint = elsewhere.Endpoint
	c.s3 = &S3Config{Config: config}
	blocks, _ := someBlocks(1, 100)
	err := c.add().Put(c.ctx, blocks)
	if len(other.Keys("blocks/")) > 0 {
		openbug.Shown(t, "the block is in the other store, and the put gave %v", err)
	}
}
