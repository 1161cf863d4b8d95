package blocks

import (
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/lab/memorys3"
	"forkguard.dev/forkguard/internal/rpc/blockrpc"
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

// See journal/bugs/correcting-a-prefix-lost-its-blocks.md.
func TestCorrectingTheOnlyEndpointLosesNoBlock(t *testing.T) {
	t.Parallel()
	_, config := memorys3.Start(t)
	c := newCluster(t, 1, func(c *cluster) { c.s3 = &S3Config{Config: config} })
	_, intended := memorys3.Start(t)
	name := c.putAndMove(intended)
	if _, err := c.nodes[0].fetch(c.ctx, name, nil); err != nil {
		t.Fatalf("the block has stayed in the other store: %v", err)
	}
	c.nodes[0].rescue(blockrpc.Names{{Hash: name}})
	c.eventually("it is in the right store", func() bool { has, _ := c.nodes[0].remote.Has(c.ctx, name); return has })
}

// A signature names its region. Records of earlier releases have none, like those of a node that was given none.
func TestAFormerPlaceIsReadInItsOwnRegion(t *testing.T) {
	t.Parallel()
	for _, region := range []string{"west", ""} {
		store, config := memorys3.Start(t)
		west := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if strings.Contains(r.Header.Get("Authorization"), "/west/") {
				store.ServeHTTP(w, r)
				return
			}
			w.WriteHeader(http.StatusBadRequest)
			if region == "" {
				io.WriteString(w, "<Error><Code>AuthorizationHeaderMalformed</Code><Region>west</Region></Error>")
			}
		}))
		t.Cleanup(west.Close)
		config.Endpoint, config.Region = west.URL, region
		c := newCluster(t, 1, func(c *cluster) { c.s3 = &S3Config{Config: config} })
		_, intended := memorys3.Start(t)
		name := c.putAndMove(intended)
		if _, err := c.nodes[0].fetch(c.ctx, name, nil); err != nil {
			t.Errorf("with the region %q: %v", region, err)
		}
	}
}

func TestCorrectingOnlyTheRegionMakesNoFormerPlace(t *testing.T) {
	t.Parallel()
	_, config := memorys3.Start(t)
	c := newCluster(t, 1, func(c *cluster) { c.s3 = &S3Config{Config: config} })
	config.Region = "there"
	for range 2 {
		c.putAndMove(config)
		if used := c.nodes[0].remote.places; len(used.former) > 0 || !used.hasPresent.Load() {
			t.Errorf("the node has the former places %v", used.former)
		}
	}
}

// putAndMove has a sole node store a block, and restarts it with other settings and no cache.
func (c *cluster) putAndMove(to bucket.Config) format.Hash {
	n := c.nodes[0]
	blocks, names := someBlocks(1, 100)
	c.must(n.Put(c.ctx, blocks))
	c.stop(n)
	c.must(n.fs.RemoveAll(n.fs.PathJoin(n.dir, "cache")))
	c.s3 = &S3Config{Config: to}
	c.start(n)
	return names[0]
}

func TestAFormerPlaceThatFailsDeniesNoBlock(t *testing.T) {
	t.Parallel()
	var g gate
	_, config := memorys3.Start(t)
	config.Prefix = "typo"
	c := newCluster(t, 1, func(c *cluster) { c.s3 = &S3Config{Config: config} }, through(&g))
	intended := c.s3.Config
	intended.Prefix = "fs"
	name := c.putAndMove(intended)
	g.Store(new(func(r *http.Request) bool { return !strings.Contains(r.URL.String(), "typo") }))
	if _, err := c.nodes[0].Get(c.ctx, name); !errors.Is(err, blockrpc.ErrBackend) {
		t.Errorf("got %v", err)
	}
}

// The store has a new address, and the old one is dead.
func TestAStoreThatHasMovedIsNotSoughtAtItsFormerEndpoint(t *testing.T) {
	t.Parallel()
	var g gate
	_, config := memorys3.Start(t)
	c := newCluster(t, 1, func(c *cluster) { c.s3 = &S3Config{Config: config} }, through(&g))
	c.putAndMove(config)
	g.Store(new(func(*http.Request) bool { return false }))
	if _, err := c.nodes[0].Get(c.ctx, format.Hash{1}); !errors.Is(err, ErrNotFound) {
		t.Errorf("got %v for a block that never was", err)
	}
}

// A longerHistory holds every head.
type longerHistory struct{}

func (longerHistory) CatchUp() error                  { return nil }
func (longerHistory) Holds(format.Head) (bool, error) { return true, nil }
func (longerHistory) Latest() (format.Hash, format.Head, error) {
	return format.Hash{}, format.Head{Size: 2}, nil
}

// See journal/bugs/a-restored-copy-swept-an-idle-clusters-bucket.md.
func TestARestoredCopySparesTheBucketOfAStoppedOriginal(t *testing.T) {
	t.Parallel()
	_, config := memorys3.Start(t)
	b, err := bucket.New(config)
	if err == nil {
		err = b.AddRecord(t.Context(), bucket.Record{Head: format.Head{Size: 1}})
	}
	if err != nil {
		t.Fatal(err)
	}
	restored := &Store{Config: Config{History: longerHistory{}, Cluster: 1}, remote: &remote{Bucket: b}}
	if restored.checkOwner(t.Context()) == nil {
		t.Errorf("the copy takes the bucket for its own")
	}
}

// Nodes that restore one backup each draw an id, and may upload before they have agreed on one.
func TestAnIDThatNeverServedStopsNoSweep(t *testing.T) {
	t.Parallel()
	_, config := memorys3.Start(t)
	b, err := bucket.New(config)
	if err != nil {
		t.Fatal(err)
	}
	isCutOff := true
	sibling := &Store{Config: Config{History: longerHistory{}, Cluster: 3, CutOff: func() bool { return isCutOff }}, remote: &remote{Bucket: b}}
	agreed := &Store{Config: Config{History: longerHistory{}, Cluster: 1}, remote: &remote{Bucket: b}}
	if err := errors.Join(sibling.record(t.Context()), agreed.checkOwner(t.Context())); err != nil {
		t.Fatal(err)
	}
	isCutOff = false
	if err := sibling.record(t.Context()); err != nil || agreed.checkOwner(t.Context()) == nil {
		t.Errorf("another restore that has served is passed over, and its record gave %v", err)
	}
}

// See journal/bugs/a-receipt-stood-for-an-object-that-was-not-there.md.
func TestANodeGivenAnotherEndpointInAnOutageUploadsNothingThere(t *testing.T) {
	t.Parallel()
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
		t.Errorf("the block is in the other store, and the put gave %v", err)
	}
}

// See journal/bugs/the-switch-to-s3-uploaded-blocks-again-and-again.md.
func TestANodeWithoutS3DoesNotSendBackWhatAnotherHasUploaded(t *testing.T) {
	t.Parallel()
	_, config := memorys3.Start(t)
	c := newCluster(t, 2)
	blocks, names := someBlocks(30, 100)
	c.must(c.nodes[0].Put(c.ctx, blocks))
	c.eventually("both have copies", func() bool { return c.placed(names) })
	c.stop(c.nodes[0])
	c.s3 = &S3Config{Config: config}
	c.start(c.nodes[0])
	c.eventually("they are uploaded", func() bool { return c.nodes[0].Stats().Blocks == 0 })
	c.eventually("repair has settled", c.nodes[1].repair)
	before := c.nodes[1].Stats().Copied
	if c.nodes[1].repair(); c.nodes[1].Stats().Copied != before || c.nodes[1].Stats().Blocks != int64(len(blocks)) {
		t.Errorf("it had sent %d copies, and now has %+v", before, c.nodes[1].Stats())
	}
}
