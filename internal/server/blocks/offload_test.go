package blocks

import (
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/rpc/blockrpc"
)

// counting counts the requests that pass a gate: those that only ask whether an object is there, and all others.
func counting(g *gate) (checks, others *atomic.Int64) {
	checks, others = new(atomic.Int64), new(atomic.Int64)
	g.Store(new(func(r *http.Request) bool {
		if r.Method == http.MethodHead {
			checks.Add(1)
		} else if !r.URL.Query().Has("location") { // which a node asks only at first
			others.Add(1)
		}
		return true
	}))
	return checks, others
}

// unhurried leaves every node time to apply an entry, even on a busy machine.
func unhurried(c *cluster) { c.timing.repairGap, c.timing.ping = time.Second, 2*time.Second }

func (c *cluster) keep(entry uint64, blocks [][]byte, nodes ...*testNode) {
	for _, n := range nodes {
		n.Keep(entry, blocks)
	}
	for _, n := range nodes { // second, as each may wait for the others to have the blocks
		c.must(n.Sync())
	}
}

// offloaded waits for the packs to go too, or a restart would bring the blocks back.
func (c *cluster) offloaded(nodes ...*testNode) {
	c.Helper()
	for _, n := range nodes {
		c.eventually("the kept blocks are uploaded", func() bool { return n.Stats().Bytes == 0 })
	}
}

// wantStored asks the store alone, as a power cut can bring back dropped copies.
func (c *cluster) wantStored(via *testNode, blocks [][]byte) {
	c.Helper()
	for _, block := range blocks {
		_, err := via.remote.Get(c.ctx, format.BlockHash(block))
		c.must(err)
	}
}

func (c *cluster) owners(h format.Hash) (owners []*testNode) {
	for _, n := range blockrpc.Owners(c.placement.Load().Rank(h)) {
		owners = append(owners, c.nodes[n.ID])
	}
	return owners
}

func TestOneOwnerUploadsEachSmallBlockToS3(t *testing.T) {
	t.Parallel()
	var g gate
	c := newCluster(t, 5, onS3(t), through(&g), unhurried)
	blocks, _ := someBlocks(300, 1000)
	checks, requests := counting(&g)
	c.keep(1, blocks, c.nodes[1:]...)
	c.offloaded(c.nodes...)
	c.keep(1, blocks, c.nodes[0]) // it was behind with the log
	c.offloaded(c.nodes...)
	each := float64(requests.Load()) / float64(len(blocks))
	if t.Logf("%.2f requests for each block", each); each > 2.5 {
		t.Error("that should be a mark and the block")
	}
	if each := float64(checks.Load()) / float64(len(blocks)); each > 2.5 {
		t.Errorf("%.2f checks for each block, which should be two of the receipt", each)
	}
	c.wantStored(c.nodes[0], blocks)
}

// A node that has lost its ledger replays the whole log, after all have restarted.
func TestAReplayUploadsNothingToS3AgainAndHoldsUpNothing(t *testing.T) {
	t.Parallel()
	var g gate
	c := newCluster(t, 3, onS3(t), through(&g), func(c *cluster) { c.timing.ping = 2 * time.Second })
	old, _ := someBlocks(3*offloadBatch, 100)
	c.keep(1, old, c.nodes...)
	c.offloaded(c.nodes...)
	for _, n := range c.nodes {
		c.stop(n)
		c.start(n)
	}
	c.offloaded(c.nodes...)
	checks, requests := counting(&g)
	c.keep(1, old, c.nodes[0])
	if c.offloaded(c.nodes...); requests.Load() > 0 {
		t.Errorf("%d requests for blocks whose receipts are on disk", requests.Load())
	}
	if checks.Load() > int64(len(old)) {
		t.Errorf("%d checks of %d receipts", checks.Load(), len(old))
	}
	for _, n := range c.nodes {
		c.stop(n)
		c.must(n.fs.RemoveAll(n.fs.PathJoin(n.dir, "uploaded")))
		c.start(n)
	}

	var looks, writes atomic.Int64
	g.Store(new(func(r *http.Request) bool {
		switch r.Method {
		case http.MethodHead:
			looks.Add(1)
			time.Sleep(100 * time.Millisecond)
		case http.MethodPut:
			writes.Add(1)
		}
		return true
	}))
	fresh, _ := someBlocks(30, 100)
	c.nodes[0].walking.Lock()
	c.keep(1, old, c.nodes[0])
	c.keep(2, fresh, c.nodes...)
	time.Sleep(time.Second)
	c.nodes[0].walking.Unlock()
	c.offloaded(c.nodes[1:]...)
	if looks.Load() >= int64(len(old)) {
		t.Error("the new blocks waited for all the old ones")
	}
	c.offloaded(c.nodes[0])
	if n := writes.Load(); n > 6*int64(len(fresh)) {
		t.Errorf("%d writes for %d new blocks", n, len(fresh))
	}
	c.wantStored(c.nodes[0], fresh)
}

func TestAnotherOwnerTakesOverAnUploadToS3(t *testing.T) {
	t.Parallel()
	mishaps := map[string]func(*cluster, *testNode){
		"dies":  (*cluster).stop,
		"hangs": func(c *cluster, n *testNode) { n.paused.Lock(); c.Cleanup(n.paused.Unlock) },
		// Its requests go unanswered, until it takes the store to be down.
		"cannot reach the store": func(*cluster, *testNode) {},
	}
	for name, mishap := range mishaps {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var g gate
			c := newCluster(t, 3, onS3(t))
			blocks, names := someBlocks(1, 1000)
			owners, direct := c.owners(names[0]), c.s3
			c.s3 = new(*direct)
			through(&g)(c)
			tried := make(chan struct{}, 100)
			g.Store(new(func(r *http.Request) bool {
				tried <- struct{}{}
				select {
				case <-r.Context().Done():
				case <-t.Context().Done():
				}
				return false
			}))
			c.stop(owners[0])
			c.start(owners[0])
			c.s3 = direct

			c.keep(1, blocks, owners[0])
			<-tried
			c.keep(1, blocks, owners[1:]...)
			mishap(c, owners[0])
			c.offloaded(owners[1:]...)
			c.wantStored(owners[1], blocks)
		})
	}
}

// The best owner remembers an upload of the same bytes, which a sweep has undone.
func TestAnEarlierUploadToS3DoesNotCount(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, onS3(t))
	blocks, names := someBlocks(1, 1000)
	c.keep(1, blocks, c.nodes...)
	c.offloaded(c.nodes...)
	c.sweep(nothingLives, age())
	c.wantMissing(c.client(), names, names)

	c.keep(2, blocks, c.owners(names[0])[1:]...)
	c.offloaded(c.nodes...)
	c.wantStored(c.nodes[0], blocks)

	// Nor does the object count, while it is there: it needs a new mark.
	since := age()
	c.keep(3, blocks, c.nodes[0])
	c.offloaded(c.nodes...)
	c.sweep(nothingLives, since)
	c.wantStored(c.nodes[0], blocks)
}

// Two owners still have copies that they will drop without uploading them.
func TestAUseOfAWaitingBlockIsMarkedInS3(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, onS3(t))
	blocks, names := someBlocks(1, 1000)
	owners := c.owners(names[0])
	for _, n := range owners[1:] {
		n.walking.Lock()
	}
	c.keep(1, blocks, c.nodes...)
	c.offloaded(owners[0])
	since := age()
	c.wantMissing(c.client(), names, nil)
	for _, n := range owners[1:] {
		n.walking.Unlock()
	}
	c.offloaded(c.nodes...)
	c.sweep(nothingLives, since)
	c.wantStored(c.nodes[0], blocks)
}

func TestASlowS3StoreHoldsUpSavesAndRounds(t *testing.T) {
	t.Parallel()
	var g gate
	c := newCluster(t, 3, onS3(t), through(&g), unhurried, func(c *cluster) { c.timing.behind = 100 * time.Millisecond })
	blocks, names := someBlocks(1, 1000)
	owners := c.owners(names[0])
	owners[0].walking.Lock() // as if it had much else to upload
	c.keep(1, blocks, c.nodes...)
	c.eventually("saves are told to wait", owners[1].Behind)
	rounds := owners[1].Stats().RepairRounds
	time.Sleep(3 * c.timing.repairGap)
	if s := owners[1].Stats(); s.Blocks != 1 || s.RepairRounds > rounds+1 {
		t.Errorf("%d blocks are left after %d more rounds", s.Blocks, s.RepairRounds-rounds)
	}

	// Waiting for a store that is down would only fail saves that the nodes can hold.
	g.Store(new(func(r *http.Request) bool { return !strings.Contains(r.URL.Path, "/blocks/") }))
	owners[0].walking.Unlock()
	c.eventually("saves go on", func() bool { return owners[1].Stats().Unsettled > 0 && !owners[1].Behind() })
	g.Store(nil)
	c.offloaded(c.nodes...)
	c.eventually("all is well", func() bool { return owners[1].Stats().Unsettled == 0 && !owners[1].Behind() })
}

func TestAFloodToS3IsHeldUpBeforeItsBlocksAreOld(t *testing.T) {
	t.Parallel()
	var g gate
	c := newCluster(t, 1, onS3(t), through(&g), func(c *cluster) { c.timing.behind = usualTiming.behind })
	g.Store(new(func(*http.Request) bool { time.Sleep(200 * time.Millisecond); return true }))
	n := c.nodes[0]
	blocks, _ := someBlocks(1000, 100)
	c.must(n.Put(c.ctx, blocks[:32]))
	n.walking.Lock()
	defer n.walking.Unlock()
	if c.keep(1, blocks[:10], n); n.Behind() {
		t.Error("a few blocks hold saves up")
	}
	if c.keep(2, blocks, n); !n.Behind() {
		t.Error("a flood does not")
	}
	late, _ := someBlocks(2, 100)
	if !n.Throttle(c.ctx, late) {
		t.Error("a latecomer was not sent to the store")
	}
	c.wantStored(n, late)
}

// Whoever watches the gauge must not be told that all is well too early.
func TestBlocksStayUnsettledUntilARoundHasSeenThemOffToS3(t *testing.T) {
	t.Parallel()
	var g gate
	c := newCluster(t, 3, onS3(t), through(&g), func(c *cluster) { c.timing.repairGap, c.timing.ping = time.Hour, 10*time.Second })
	blocks, names := someBlocks(1, 1000)
	owners := c.owners(names[0])
	n := owners[1]
	other, _ := someBlocks(1, 1000)
	c.keep(0, other, n) // of no known entry, so it is left to nobody
	c.keep(1, blocks, c.nodes...)
	g.Store(new(func(*http.Request) bool { return false }))
	if n.offload() {
		t.Fatal("a pass worked without the store")
	}
	g.Store(nil)
	if !n.offload() || n.Stats().Blocks != 1 || n.Stats().Unsettled == 0 {
		t.Errorf("while a block waits for its best owner: %+v", n.Stats())
	}
	if !owners[0].offload() || !n.offload() || n.Stats().Blocks != 0 || n.Stats().Unsettled != 0 {
		t.Errorf("in the end: %+v", n.Stats())
	}
}
