package blocks

import (
	"errors"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/lab/faketime"
	"forkguard.dev/forkguard/internal/lab/fixture"
	"forkguard.dev/forkguard/internal/lab/memorys3"
	"forkguard.dev/forkguard/internal/rpc/blockrpc"
	"forkguard.dev/forkguard/internal/server/blocks/pack"
)

// failingReads makes reads of the first pack fail on the first node, while failing is set.
func failingReads(failing *atomic.Bool) func(*cluster) {
	return func(c *cluster) {
		c.newDisk = func() (vfs.FS, string) {
			first := len(c.nodes) == 0
			return errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
				reads := op.Kind == errorfs.OpFileReadAt || op.Kind == errorfs.OpOpen
				if first && reads && strings.HasSuffix(op.Path, "/1.pack1") && failing.Load() {
					return syscall.EIO
				}
				return nil
			})), "/blocks"
		}
	}
}

func TestAReadThatFailsIsNeitherAbsenceNorDamage(t *testing.T) {
	t.Parallel()
	var failing atomic.Bool
	c := newCluster(t, 1, failingReads(&failing))
	n := c.nodes[0]
	blocks, names := someBlocks(4, 100<<10) // too large for the cache
	c.must(n.Put(c.ctx, blocks))
	since := age()

	failing.Store(true)
	if _, err := n.Get(c.ctx, names[0]); !errors.Is(err, syscall.EIO) || errors.Is(err, ErrNotFound) {
		t.Errorf("a read that fails gave %v", err)
	}
	if n.Sweep(c.ctx, func(h format.Hash) bool { return h == names[0] || h == names[1] }, since) == nil {
		t.Error("a pack that cannot be read was compacted")
	}
	c.stop(n)
	if _, err := pack.Open(n.fs, n.dir); !errors.Is(err, syscall.EIO) {
		t.Fatalf("opening a pack that cannot be read gave %v", err)
	}

	failing.Store(false)
	c.start(n)
	c.wantBlocks(n, blocks[:2])
}

func TestACopyThatStaysUnreadableIsReplaced(t *testing.T) {
	faketime.Test(t, testACopyThatStaysUnreadableIsReplaced)
}

func testACopyThatStaysUnreadableIsReplaced(t *testing.T) {
	faketime.Parallel(t)
	var failing atomic.Bool
	c := newCluster(t, 3, failingReads(&failing))
	n := c.nodes[0]
	blocks, names := someBlocks(1, 100<<10)
	c.must(n.Put(c.ctx, blocks))
	c.settles(names)
	c.stop(n) // so that it writes to another pack
	c.start(n)
	failing.Store(true)
	c.wantBlocks(n, blocks)
	c.eventually("it has a new copy", func() bool { _, err := n.disk.Get(names[0]); return err == nil })
}

// A forgetfulDisk fails one sync when told to, and like Linux then never writes what that should have.
type forgetfulDisk struct {
	vfs.FS
	failNext *atomic.Bool
}

type forgetfulFile struct {
	vfs.File
	failNext *atomic.Bool
	failed   atomic.Bool
}

func (d forgetfulDisk) Create(name string, c vfs.DiskWriteCategory) (vfs.File, error) {
	f, err := d.FS.Create(name, c)
	return &forgetfulFile{File: f, failNext: d.failNext}, err
}

func (f *forgetfulFile) SyncData() error {
	if f.failNext.CompareAndSwap(true, false) {
		f.failed.Store(true)
		return syscall.EIO
	}
	if f.failed.Load() {
		return nil
	}
	return f.File.SyncData()
}

func TestKeptBlocksAreWrittenAgainAfterAFailedSync(t *testing.T) {
	t.Parallel()
	for _, metBy := range []string{"a checkpoint", "a compaction"} {
		var failNext atomic.Bool
		memory := vfs.NewCrashableMem()
		c := newCluster(t, 1, func(c *cluster) {
			c.newDisk = func() (vfs.FS, string) { return forgetfulDisk{memory, &failNext}, "/blocks" }
		})
		n := c.nodes[0]
		blocks, _ := someBlocks(10, 100)
		failNext.Store(true)
		n.Keep(1, blocks)
		if metBy == "a compaction" {
			n.disk.Sync()
		}
		if n.Sync() == nil {
			t.Fatalf("a failed sync that was met by %s is not reported", metBy)
		}
		c.must(n.Sync())
		n.fs = memory.CrashClone(vfs.CrashCloneCfg{})
		c.stop(n)
		c.start(n)
		c.wantBlocks(n, blocks)
	}
}

// The pack cannot be read when the pass lists it, and can be a moment later.
func TestAPassThatCannotListAPackDoesNotCallItUploaded(t *testing.T) {
	t.Parallel()
	var failures atomic.Int64
	_, config := memorys3.Start(t)
	disk := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileReadAt && op.Path == "/blocks/1.pack1" && failures.Add(-1) >= 0 {
			return syscall.EIO
		}
		return nil
	}))
	blocks, names := someBlocks(1, 100)
	waiting := fixture.Must(pack.Open(disk, "/blocks"))
	fixture.Must(0, waiting.Put([]pack.Block{{Hash: names[0], Data: blocks[0]}}))
	fixture.Must(0, waiting.Close())
	c := newCluster(t, 1, func(c *cluster) {
		c.s3 = &S3Config{Config: config}
		c.timing.repairGap = time.Hour // so that the test makes every pass
		c.newDisk = func() (vfs.FS, string) { return disk, "/blocks" }
	})
	n := c.nodes[0]
	request := blockrpc.Refill{Node: 7, Members: n.members.Load().digest}
	n.answerRefill(request)

	c.must(disk.Remove("/blocks/1.pack1.table"))
	failures.Store(1)
	if n.offload() || bool(n.answerRefill(request)) || n.Stats().Unsettled == 0 {
		t.Fatal("the node says that all of its blocks are in the object store")
	}
	c.eventually("a later pass uploads the block", func() bool { return n.offload() && bool(n.answerRefill(request)) })
	c.wantStored(n, blocks)
}
