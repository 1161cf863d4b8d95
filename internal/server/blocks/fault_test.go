package blocks

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/lab/faketime"
	"forkguard.dev/forkguard/internal/lab/skip"
	"forkguard.dev/forkguard/internal/rpc/blockrpc"
	"forkguard.dev/forkguard/internal/server/blocks/pack"
)

// filled returns a cluster that holds some blocks, each where it belongs.
func filled(t *testing.T, size int, options ...func(*cluster)) (*cluster, [][]byte, []format.Hash) {
	faketime.Parallel(t)
	c := newCluster(t, size, options...)
	blocks, names := someBlocks(300, 500)
	c.must(c.client().Put(c.ctx, blocks))
	c.settles(names)
	return c, blocks, names
}

func (c *cluster) settles(names []format.Hash) {
	c.Helper()
	c.eventually("every block on its three owners alone", func() bool { return c.placed(names) })
}

func TestAWipedNodeIsRefilled(t *testing.T) { faketime.Test(t, testAWipedNodeIsRefilled) }

func testAWipedNodeIsRefilled(t *testing.T) {
	c, _, names := filled(t, 5)
	c.stop(c.nodes[1])
	c.nodes[1].fs = vfs.NewCrashableMem()
	c.start(c.nodes[1])
	c.settles(names)
}

func TestADeadNodeIsReplacedUntilItReturns(t *testing.T) {
	faketime.Test(t, testADeadNodeIsReplacedUntilItReturns)
}

func testADeadNodeIsReplacedUntilItReturns(t *testing.T) {
	c, _, names := filled(t, 5, func(c *cluster) { c.timing.dead = time.Second })
	c.cutPower(c.nodes[1])
	more, moreNames := someBlocks(100, 500)
	c.must(c.client().Put(c.ctx, more))
	names = append(names, moreNames...)
	c.settles(names)
	c.start(c.nodes[1])
	c.settles(names)
}

func TestBlocksStayReadableWhileEveryNodeIsReplaced(t *testing.T) {
	faketime.Test(t, testBlocksStayReadableWhileEveryNodeIsReplaced)
}

func testBlocksStayReadableWhileEveryNodeIsReplaced(t *testing.T) {
	c, blocks, names := filled(t, 3)
	client, old := c.client(), slices.Clone(c.nodes)
	for _, n := range old {
		c.add()
		n.State = format.NodeDraining
	}
	c.announce()
	c.eventually("the old nodes are empty", func() bool {
		c.wantBlocks(client, blocks)
		c.wantMissing(client, names, nil)
		return !slices.ContainsFunc(old, func(n *testNode) bool { return !n.Stats().Drained || n.Stats().Bytes > 0 })
	})
	for _, n := range old {
		c.stop(n)
	}
	c.settles(names)
}

func TestNoCopyIsDroppedUntilAllOwnersAgreeAndHoldIt(t *testing.T) {
	faketime.Test(t, testNoCopyIsDroppedUntilAllOwnersAgreeAndHoldIt)
}

func testNoCopyIsDroppedUntilAllOwnersAgreeAndHoldIt(t *testing.T) {
	c, _, _ := filled(t, 4)
	leaver := c.nodes[0]
	had := leaver.Stats().Blocks
	keeps := func(why string) {
		t.Helper()
		if leaver.repair(); leaver.Stats().Blocks != had || leaver.Stats().Drained {
			t.Fatalf("%d of %d blocks are left although %s", leaver.Stats().Blocks, had, why)
		}
	}
	members := slices.Clone(*c.members.Load())
	members[0].State = format.NodeDraining
	leaver.SetMembers(members)
	keeps("the others still count on this node")

	c.stop(c.nodes[1])
	leaver.State = format.NodeDraining
	c.announce()
	keeps("an owner is down")

	c.start(c.nodes[1])
	c.eventually("drained", func() bool { return leaver.Stats().Drained })
}

func TestScrubbingFindsAndMendsFlippedBits(t *testing.T) {
	faketime.Test(t, testScrubbingFindsAndMendsFlippedBits)
}

func testScrubbingFindsAndMendsFlippedBits(t *testing.T) {
	c, _, names := filled(t, 3, func(c *cluster) { c.timing.scrub = 50 * time.Millisecond })
	n := c.nodes[0]
	files, err := n.fs.List(n.dir)
	c.must(err)
	name := files[slices.IndexFunc(files, func(f string) bool { return strings.HasSuffix(f, ".pack1") })]
	f, err := n.fs.OpenReadWrite(n.fs.PathJoin(n.dir, name), vfs.WriteCategoryUnspecified)
	c.must(err)
	_, err = f.WriteAt(random(2000), 10_000)
	c.must(errors.Join(err, f.Close()))
	c.eventually("the damage is noticed", func() bool { return n.Stats().Damaged >= 4 })
	c.settles(names)
}

func TestDamageThatAWriteMendsIsCounted(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1)
	n := c.nodes[0]
	blocks, _ := someBlocks(1, 500)
	c.must(n.Put(c.ctx, blocks))
	f, err := n.fs.OpenReadWrite(n.fs.PathJoin(n.dir, "1.pack1"), vfs.WriteCategoryUnspecified)
	c.must(err)
	_, err = f.WriteAt(random(100), 100)
	c.must(errors.Join(err, f.Close(), n.Put(c.ctx, blocks)))
	if got := n.Stats().Damaged; got != 1 {
		t.Errorf("%d damaged blocks were counted", got)
	}
}

func TestADrainingNodeMendsTheOnlyCopyThatIsLeft(t *testing.T) {
	faketime.Test(t, testADrainingNodeMendsTheOnlyCopyThatIsLeft)
}

func testADrainingNodeMendsTheOnlyCopyThatIsLeft(t *testing.T) {
	faketime.Parallel(t)
	c := newCluster(t, 2)
	stayer, leaver := c.nodes[0], c.nodes[1]
	blocks, _ := someBlocks(1, 100<<10) // too large for the caches
	c.must(stayer.Put(c.ctx, blocks))
	f, err := stayer.fs.OpenReadWrite(stayer.fs.PathJoin(stayer.dir, "1.pack1"), vfs.WriteCategoryUnspecified)
	c.must(err)
	_, err = f.WriteAt(random(100), 1000)
	c.must(errors.Join(err, f.Close()))

	leaver.State = format.NodeDraining
	c.announce()
	c.eventually("drained", func() bool { return leaver.Stats().Drained })
	c.wantBlocks(stayer, blocks)
}

func TestAPausedOrDeadNodeIsNotWaitedFor(t *testing.T) {
	skip.Slow(t)
	c, blocks, names := filled(t, 6)
	client := c.client()
	c.wantBlocks(client, blocks)
	c.nodes[1].paused.Lock()
	defer c.nodes[1].paused.Unlock()
	c.stop(c.nodes[2])

	// A timeout for each block that the paused node owns would take many minutes.
	for _, s := range []service{client, c.nodes[0]} {
		c.wantBlocks(s, blocks)
		more, _ := someBlocks(50, 500)
		for _, b := range more {
			c.must(s.Put(c.ctx, [][]byte{b}))
		}
		c.wantMissing(s, names, nil)
		ctx, cancel := context.WithTimeout(c.ctx, 3*time.Second)
		if _, err := s.Get(ctx, format.Hash{1}); !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("got %v for a block that a silent node may have", err)
		}
		cancel()
	}
}

func TestAnUpdateWaitsForItsBlocksHoldersButNotForEver(t *testing.T) {
	faketime.Test(t, testAnUpdateWaitsForItsBlocksHoldersButNotForEver)
}

func testAnUpdateWaitsForItsBlocksHoldersButNotForEver(t *testing.T) {
	faketime.Parallel(t)
	for _, dead := range []time.Duration{time.Hour, time.Second} {
		c := newCluster(t, 3, func(c *cluster) { c.timing.dead = dead })
		c.stop(c.nodes[1])
		c.stop(c.nodes[2])
		limit := time.Minute
		if dead == time.Hour {
			limit = copyCountTimeout + 2*time.Second
		}
		ctx, cancel := context.WithTimeout(c.ctx, limit)
		lost, err := c.nodes[0].Lost(ctx, []format.Hash{{1}})
		if cancel(); (len(lost) == 1) != (dead == time.Second) {
			t.Errorf("with nodes dead after %v: got %v, %v", dead, lost, err)
		}
	}
}

func TestOneCopyIsNotEnough(t *testing.T) { faketime.Test(t, testOneCopyIsNotEnough) }

func testOneCopyIsNotEnough(t *testing.T) {
	faketime.Parallel(t)
	c := newCluster(t, 3)
	c.stop(c.nodes[1])
	c.stop(c.nodes[2])
	blocks, names := someBlocks(1, 500)
	ctx, cancel := context.WithTimeout(c.ctx, time.Second)
	defer cancel()
	if err := c.nodes[0].Put(ctx, blocks); !errors.Is(err, context.DeadlineExceeded) {
		t.Fatalf("a put on one node of three gave %v", err)
	}
	c.wantMissing(c.nodes[0], names, names)
	c.start(c.nodes[1])
	c.wantMissing(c.nodes[0], names, nil)
	if len(c.holders(names[0])) != 2 {
		t.Error("a block with one copy was called durable")
	}
}

func TestAnAcknowledgedPutSurvivesAPowerCutAndALostDisk(t *testing.T) {
	faketime.Test(t, testAnAcknowledgedPutSurvivesAPowerCutAndALostDisk)
}

func testAnAcknowledgedPutSurvivesAPowerCutAndALostDisk(t *testing.T) {
	faketime.Parallel(t)
	c := newCluster(t, 3)
	var mu sync.Mutex
	var saved [][]byte
	ctx, cancel := context.WithCancel(c.ctx)
	var writers sync.WaitGroup
	for range 8 {
		writers.Go(func() {
			for ctx.Err() == nil {
				if b := random(200); c.nodes[0].Put(ctx, [][]byte{b}) == nil {
					mu.Lock()
					saved = append(saved, b)
					mu.Unlock()
				}
			}
		})
	}
	c.eventually("some puts", func() bool { mu.Lock(); defer mu.Unlock(); return len(saved) > 300 })
	mu.Lock()
	promised := slices.Clone(saved)
	mu.Unlock()
	c.cutPower(c.nodes...)
	cancel()
	writers.Wait()
	c.nodes[0].fs = vfs.NewCrashableMem()
	for _, n := range c.nodes {
		c.start(n)
	}
	c.wantBlocks(c.client(), promised)
}

// A fillableDisk is into its reserve while it is in the set full.
type fillableDisk struct {
	vfs.FS
	full *sync.Map
}

func (d *fillableDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	if _, full := d.full.Load(d); full {
		return vfs.DiskUsage{AvailBytes: 90 << 20, TotalBytes: 1 << 30}, nil
	}
	return vfs.DiskUsage{AvailBytes: 1 << 30, TotalBytes: 1 << 30}, nil
}

func TestFullDisksRefuseWritesAndLoseNothing(t *testing.T) {
	faketime.Test(t, testFullDisksRefuseWritesAndLoseNothing)
}

func testFullDisksRefuseWritesAndLoseNothing(t *testing.T) {
	var full sync.Map
	c, blocks, _ := filled(t, 4, func(c *cluster) {
		c.newDisk = func() (vfs.FS, string) { return &fillableDisk{vfs.NewMem(), &full}, "/blocks" }
	})
	client := c.client()
	more, names := someBlocks(40, 500)
	full.Store(c.nodes[0].fs, true)
	full.Store(c.nodes[1].fs, true)
	c.must(client.Put(c.ctx, more[:20]))

	full.Store(c.nodes[2].fs, true)
	for _, s := range []service{client, c.nodes[0]} {
		if err := s.Put(c.ctx, more[20:]); !errors.Is(err, blockrpc.ErrFull) {
			t.Errorf("with one disk left, a put gave %v", err)
		}
	}
	c.wantBlocks(client, append(blocks, more[:20]...))

	full.Clear()
	c.must(client.Put(c.ctx, more[20:]))
	c.settles(names)
}

// The memory that an upload came in must not be used again while a copy is owed.
func TestLateThirdCopiesAreIntact(t *testing.T) {
	c := newCluster(t, 3)
	client, late := c.client(), c.nodes[2]
	blocks, names := someBlocks(30, 100<<10)
	late.paused.Lock()
	for _, b := range blocks {
		c.must(client.Pool().Call(c.ctx, &c.nodes[0].Node, blockrpc.KindPut, len(b), &blockrpc.Blocks{{Data: b}}, nil))
	}
	late.paused.Unlock()
	c.eventually("the third copies arrive", func() bool { return c.placed(names) })
	if n := late.disk.Count(); n != int64(len(blocks)) {
		t.Errorf("the late node was sent %d different blocks", n)
	}
	c.wantBlocks(late, blocks)
}

func TestKeptBlocksWaitForRoomWithinABound(t *testing.T) {
	faketime.Test(t, testKeptBlocksWaitForRoomWithinABound)
}

func testKeptBlocksWaitForRoomWithinABound(t *testing.T) {
	if testing.Short() {
		t.Skip("moves many megabytes")
	}
	var full atomic.Bool
	c := newCluster(t, 1, func(c *cluster) {
		c.newDisk = func() (vfs.FS, string) {
			return errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
				if op.Kind == errorfs.OpFileWriteAt && full.Load() {
					return syscall.ENOSPC
				}
				return nil
			})), "/blocks"
		}
	})
	n := c.nodes[0]
	blocks, names := someBlocks(maxUnwritten>>20+1, 1<<20) // too large for the cache
	full.Store(true)
	n.Keep(1, blocks)
	if err := n.Sync(); !errors.Is(err, blockrpc.ErrFull) || !n.Backlogged() {
		t.Fatalf("on a full disk Sync gave %v, and Jammed %v", err, n.Backlogged())
	}
	c.wantBlocks(n, blocks)
	full.Store(false)
	if c.must(n.Sync()); n.Backlogged() || !c.placed(names) {
		t.Fatal("the blocks still wait")
	}
}

func TestANodeThatIsBehindDeniesNothing(t *testing.T) {
	faketime.Test(t, testANodeThatIsBehindDeniesNothing)
}

func testANodeThatIsBehindDeniesNothing(t *testing.T) {
	faketime.Parallel(t)
	c := newCluster(t, 3)
	blocks, _ := someBlocks(1, 100)
	// It alone will have the block, once it gets that far in the log.
	n, began := c.nodes[2], time.Now()
	c.stop(n)
	n.catchUp = func() error {
		if time.Since(began) < 3*time.Second {
			return errors.New("not ready")
		}
		n.serving.Load().Keep(1, blocks)
		return nil
	}
	c.start(n)
	c.wantBlocks(c.client(), blocks)
}

func TestUploadsOfManyClientsShareOneBound(t *testing.T) {
	skip.Slow(t)
	faketime.Test(t, testUploadsOfManyClientsShareOneBound)
}

func testUploadsOfManyClientsShareOneBound(t *testing.T) {
	if testing.Short() {
		t.Skip("moves many megabytes")
	}
	c := newCluster(t, 1)
	n, upload := c.nodes[0], blockrpc.Blocks{{Data: random(4 << 20)}}
	small, _ := someBlocks(1, 100)
	c.must(n.Put(c.ctx, small))
	// Every upload gets stuck once it is in memory.
	var arrived atomic.Int64
	resume := make(chan struct{})
	c.stop(n)
	n.cutOff = func() bool { arrived.Add(1); <-resume; return false }
	c.start(n)
	fit := arrivalBytes/(4<<20) - 1
	var callers sync.WaitGroup
	for range 10 {
		pool := c.client().Pool()
		for range 8 {
			callers.Go(func() { pool.Call(c.ctx, &n.Node, blockrpc.KindPut, upload.Size(), &upload, nil) })
		}
	}
	c.eventually("the uploads arrive", func() bool { return arrived.Load() >= fit })
	c.wantBlocks(c.client(), small)
	time.Sleep(500 * time.Millisecond)
	if got := arrived.Load(); got > fit {
		t.Errorf("%d uploads are in memory, and there is room for %d", got, fit)
	}
	close(resume)
	callers.Wait()
	c.must(c.client().Put(c.ctx, [][]byte{upload[0].Data}))
}

func TestADrainingNodeKeepsTheLastGoodOfFourCopies(t *testing.T) {
	faketime.Test(t, testADrainingNodeKeepsTheLastGoodOfFourCopies)
}

func testADrainingNodeKeepsTheLastGoodOfFourCopies(t *testing.T) {
	faketime.Parallel(t)
	c := newCluster(t, 4)
	blocks, names := someBlocks(1, 100<<10) // too large for the caches
	for _, n := range c.nodes {
		c.must(n.disk.Put([]pack.Block{{Hash: names[0], Data: blocks[0], Used: time.Now()}}))
	}
	leaver, stayers := c.nodes[0], c.nodes[1:]
	for _, n := range stayers {
		f, err := n.fs.OpenReadWrite(n.fs.PathJoin(n.dir, "1.pack1"), vfs.WriteCategoryUnspecified)
		c.must(err)
		_, err = f.WriteAt(random(100), 1000)
		c.must(errors.Join(err, f.Close()))
	}

	leaver.State = format.NodeDraining
	c.announce()
	c.eventually("drained", func() bool { return leaver.Stats().Drained })
	if _, err := c.client().Get(c.ctx, names[0]); err != nil {
		t.Error(err)
	}
}
