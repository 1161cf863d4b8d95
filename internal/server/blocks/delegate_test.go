package blocks

import (
	"errors"
	"net/http"
	"slices"
	"testing"
	"time"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/lab/memorys3"
	"forkguard.dev/forkguard/internal/rpc/blockrpc"
)

// addCutFromS3 adds a node whose every request to the object store fails.
func (c *cluster) addCutFromS3() *testNode {
	working := c.s3
	defer func() { c.s3 = working }()
	c.s3 = new(*working)
	var g gate
	g.Store(new(func(*http.Request) bool { return false }))
	through(&g)(c)
	return c.add()
}

func TestANodeThatIsCutFromS3StoresAndFindsBlocksThroughTheOthers(t *testing.T) {
	t.Parallel()
	_, config := memorys3.Start(t)
	c := newCluster(t, 2, func(c *cluster) { c.s3 = &S3Config{Config: config} })
	cut := c.addCutFromS3()
	blocks, names := someBlocks(310, 100)
	c.must(cut.Put(c.ctx, blocks[:300]))
	c.wantStored(c.nodes[0], blocks[:300])
	c.wantMissing(cut, names, names[300:])
}

func TestNodesThatAreAllCutFromS3SaySo(t *testing.T) {
	t.Parallel()
	_, config := memorys3.Start(t)
	c := newCluster(t, 0, func(c *cluster) { c.s3 = &S3Config{Config: config} })
	for range 3 {
		c.addCutFromS3()
	}
	blocks, names := someBlocks(1, 100)
	_, lostErr := c.nodes[0].Lost(c.ctx, names)
	for _, err := range []error{c.nodes[0].Put(c.ctx, blocks), lostErr} {
		if !errors.Is(err, blockrpc.ErrBackend) {
			t.Errorf("got %v", err)
		}
	}
}

func TestANodeWithAnotherPrefixUploadsNothingThere(t *testing.T) {
	t.Parallel()
	_, config := memorys3.Start(t)
	c := newCluster(t, 3, func(c *cluster) { c.s3 = &S3Config{Config: config} })
	config.Prefix += "other"
	c.s3 = &S3Config{Config: config}
	odd := c.add()
	c.eventually("it sees that it differs", func() bool { return odd.Stats().OtherStore })
	put, _ := someBlocks(10, 100)
	c.must(odd.Put(c.ctx, put))
	c.wantStored(c.nodes[0], put)

	kept, _ := someBlocks(40, 100)
	for _, n := range c.nodes {
		n.Keep(1, kept)
	}
	for _, n := range c.nodes {
		c.eventually("no block waits", func() bool { return n.Stats().Blocks == 0 })
	}
	c.wantStored(c.nodes[0], kept)
	if c.nodes[0].Stats().OtherStore {
		t.Error("a node with the right prefix is blamed")
	}
}

func TestPrefixesAreTheSameOnlyIfTheyGiveTheSameKeys(t *testing.T) {
	name := func(prefix string) format.Hash {
		s := new(Store)
		s.S3 = new(S3Config)
		s.S3.Bucket = "bucket"
		s.S3.Prefix = prefix
		return s.storeName()
	}
	if name("team") == name("/team") || name("") == name("/") {
		t.Error("a leading slash is overlooked")
	}
	if name("team") != name("team/") || name("") != name(".") {
		t.Error("prefixes that give the same keys are taken to differ")
	}
}

// As while S3 is turned on one node at a time.
func TestANodeWithoutS3FindsAnUpdatesBlocksThatAreOnlyThere(t *testing.T) {
	t.Parallel()
	_, config := memorys3.Start(t)
	c := newCluster(t, 3)
	c.s3 = &S3Config{Config: config}
	first := c.add()
	blocks, names := someBlocks(21, 100)
	c.must(first.Put(c.ctx, blocks[:20]))
	if lost, err := c.nodes[0].Lost(c.ctx, names[:20]); err != nil || len(lost) > 0 {
		t.Fatalf("%d blocks are lost, %v", len(lost), err)
	}
	if lost, err := c.nodes[0].Lost(c.ctx, names); err != nil || !slices.Contains(lost, names[20]) {
		t.Errorf("a block that nobody has is not lost: %v", err)
	}
	for _, h := range names[:20] { // or they would go with the only node that has S3
		if !slices.ContainsFunc(c.holders(h), func(id format.NodeID) bool { return id != first.ID }) {
			t.Errorf("no node without S3 has block %v", h)
		}
	}
}

// clusterWithOneS3Node returns one whose last node alone has S3, and has saved some blocks there.
func clusterWithOneS3Node(t *testing.T, options ...func(*cluster)) (c *cluster, only *testNode, blocks [][]byte) {
	_, config := memorys3.Start(t)
	c = newCluster(t, 3, options...)
	c.s3 = &S3Config{Config: config}
	only = c.add()
	blocks, _ = someBlocks(5, 100)
	c.must(only.Put(c.ctx, blocks))
	return c, only, blocks
}

func TestTheLastNodeWithS3IsNotDrainedUntilAnotherHasIt(t *testing.T) {
	t.Parallel()
	c, only, blocks := clusterWithOneS3Node(t)
	only.State = format.NodeDraining
	c.announce()
	only.compareStoresAgain()
	if only.Stats().Drained {
		t.Fatal("the node is drained, though no other can read its bucket")
	}
	if !only.Stats().LastWithS3 {
		t.Error("the node does not say what it waits for")
	}
	heir := c.nodes[0]
	c.stop(heir)
	c.start(heir) // with S3
	c.eventually("drained", func() bool { return only.Stats().Drained })
	c.stop(only)
	c.wantBlocks(heir, blocks)

	c.start(only)
	heir.State = format.NodeDraining
	c.announce()
	heir.compareStoresAgain()
	if heir.Stats().Drained {
		t.Error("a node is drained, though the only other with S3 is leaving too")
	}
}

// The others' count is what lets a node that is down be removed without --force.
func TestNobodyMakesUpForTheLastNodeWithS3WhileItIsDown(t *testing.T) {
	t.Parallel()
	// A count leaves out a node whose last ping was late, as it may be on a busy machine.
	c, only, blocks := clusterWithOneS3Node(t, func(c *cluster) { c.timing.ping = time.Hour })
	names := []format.Hash{format.BlockHash(blocks[0])}
	c.wantHealth(c.nodes[0], names, Whole)
	only.State = format.NodeDraining
	c.announce()
	for _, n := range c.nodes {
		c.wantHealth(n, names, Short)
	}
	c.stop(only)
	for _, n := range c.nodes[:3] {
		n.repair()
		c.wantHealth(n, names, Lost)
	}
	heir := c.nodes[0]
	c.stop(heir)
	c.start(heir) // with S3
	c.wantHealth(heir, names, Whole)
	c.wantBlocks(heir, blocks)
}
