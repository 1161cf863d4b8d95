package blocks

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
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
	"forkguard.dev/forkguard/internal/lab/fixture"
	"forkguard.dev/forkguard/internal/server/blocks/disks"
	"forkguard.dev/forkguard/internal/sys/bubble"
)

// A rack is a node's disks /a and /b beside its /blocks. Each can be given a fault.
type rack struct {
	vfs.FS
	memory  *vfs.MemFS
	faults  sync.Map    // of func(errorfs.Op) error, by folder
	areFull atomic.Bool // the further ones
}

func newRack(memory *vfs.MemFS) *rack {
	r := &rack{memory: memory}
	r.FS = errorfs.Wrap(memory, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if fault, ok := r.faults.Load(op.Path[:min(3, len(op.Path))]); ok && op.Kind != errorfs.OpFileClose {
			return fault.(func(errorfs.Op) error)(op)
		}
		return nil
	}))
	return r
}

func (r *rack) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	if r.areFull.Load() && len(path) == len("/a") {
		return vfs.DiskUsage{TotalBytes: 1 << 30}, nil
	}
	return vfs.DiskUsage{AvailBytes: 1 << 30, TotalBytes: 1 << 30}, nil
}

func (r *rack) fail(folder string, fault func(errorfs.Op) error) { r.faults.Store(folder+"/", fault) }

func (r *rack) mend(folder string) { r.faults.Delete(folder + "/") }

func allFail(errorfs.Op) error { return syscall.EIO }

func writesFail(err error) func(errorfs.Op) error {
	return func(op errorfs.Op) error {
		if op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			return err
		}
		return nil
	}
}

func withRacks(c *cluster) {
	c.newDisk = func() (vfs.FS, string) { return newRack(vfs.NewCrashableMem()), "/blocks" }
}

func (n *testNode) rack() *rack { return n.fs.(*rack) }

func (c *cluster) initDisk(n *testNode, folder string) {
	c.must(n.fs.MkdirAll(folder, 0o700))
	c.must(syncDir(n.fs, "/"))
	c.must(disks.Init(n.fs, folder, n.Node.Key))
}

// giveDisks restarts a node with /a and /b.
func (c *cluster) giveDisks(n *testNode) {
	c.stop(n)
	n.disks = []string{"/a", "/b"}
	for _, folder := range n.disks {
		c.initDisk(n, folder)
	}
	c.start(n)
}

// putSingly makes a write for each block, so that they spread over the disks.
func (c *cluster) putSingly(count int) (blocks [][]byte, names []format.Hash) {
	blocks, names = someBlocks(count, 500)
	client := c.client()
	for _, b := range blocks {
		c.must(client.Put(c.ctx, [][]byte{b}))
	}
	c.settles(names)
	return blocks, names
}

func rackedCluster(t *testing.T, size int) (c *cluster, blocks [][]byte, names []format.Hash) {
	c = newCluster(t, size, withRacks)
	c.giveDisks(c.nodes[0])
	for _, n := range c.nodes {
		c.eventually("the node is refilled", n.Refilled)
	}
	blocks, names = c.putSingly(60)
	return c, blocks, names
}

func (c *cluster) awaitOut(n *testNode, isOut bool) {
	c.eventually(fmt.Sprint("/a is out: ", isOut), func() bool { return n.disk.Whole() != isOut })
}

func TestADiskThatFailsCostsOnlyItsOwnBlocks(t *testing.T) {
	t.Parallel()
	for name, strike := range map[string]func(*rack) error{
		"errors":    func(r *rack) error { r.fail("/a", allFail); return nil },
		"read-only": func(r *rack) error { r.fail("/a", writesFail(syscall.EROFS)); return nil },
		"vanished":  func(r *rack) error { return r.RemoveAll("/a") },
		"unmounted": func(r *rack) error { return r.RemoveAll("/a/blocks") },
	} {
		for _, whileStopped := range []bool{false, true} {
			faketime.Run(t, fmt.Sprint(name, " while stopped ", whileStopped), func(t *testing.T) {
				c, _, names := rackedCluster(t, 3)
				n := c.nodes[0]
				lost, before := n.Stats().Disks[0].Blocks, c.copiedByOthers(n)
				if whileStopped {
					c.stop(n)
				}
				c.must(strike(n.rack()))
				if whileStopped {
					c.start(n)
				}
				_, more := c.putSingly(30)
				c.awaitOut(n, true)
				c.settles(append(names, more...))
				c.eventually("the refill ends", n.Refilled)
				// On a busy machine repair makes other copies too.
				if copied := c.copiedByOthers(n) - before; lost == 0 || copied < lost || copied > lost+int64(len(more)) && bubble.Inside() {
					t.Errorf("%d blocks were lost, and %d copied", lost, copied)
				}
				if left, _ := n.rack().memory.List("/a"); name == "unmounted" && len(left) > 0 {
					t.Errorf("the mount point has got %v", left)
				}
			})
		}
	}
}

func TestANodeThatHasLostADiskExcusesNoSilentNode(t *testing.T) {
	t.Parallel()
	for name, lose := range map[string]func(*cluster, *testNode){
		"it fails":        func(c *cluster, n *testNode) { n.rack().fail("/a", allFail); c.awaitOut(n, true) },
		"it is not named": func(c *cluster, n *testNode) { c.stop(n); n.disks = n.disks[1:]; c.start(n) },
		"it is replaced": func(c *cluster, n *testNode) {
			c.stop(n)
			c.must(n.fs.RemoveAll("/a"))
			c.giveDisks(n)
		},
	} {
		faketime.Run(t, name, func(t *testing.T) {
			c, _, names := rackedCluster(t, 3)
			n := c.nodes[0]
			c.stop(c.nodes[2])
			lose(c, n)
			c.settles(names)
			time.Sleep(5 * time.Second)
			if !n.Stats().Refilling {
				t.Fatal("the silent node may have the last copy of a block")
			}
			c.start(c.nodes[2])
			c.eventually("the refill ends", n.Refilled)
		})
	}
}

func TestAFullDiskKeepsItsBlocksAndTheOthersTakeMore(t *testing.T) {
	faketime.Test(t, func(t *testing.T) {
		c, blocks, _ := rackedCluster(t, 1)
		n := c.nodes[0]
		for _, folder := range n.disks {
			n.rack().fail(folder, writesFail(syscall.ENOSPC))
			more, _ := c.putSingly(20)
			blocks = append(blocks, more...)
		}
		n.cache.InvalidateAll()
		c.wantBlocks(n, blocks)
		if !n.disk.Whole() {
			t.Errorf("a full disk is out: %+v", n.Stats().Disks)
		}
	})
}

func TestKeptBlocksOutlastADiskThatFailsOrHangsBeforeTheirSync(t *testing.T) {
	t.Parallel()
	for _, hangs := range []bool{false, true} {
		faketime.Run(t, fmt.Sprint("hangs ", hangs), func(t *testing.T) {
			mended := make(chan struct{})
			fault := func(errorfs.Op) error {
				if hangs {
					<-mended
				}
				return syscall.EIO
			}
			c, _, _ := rackedCluster(t, 1)
			n := c.nodes[0]
			blocks, _ := someBlocks(40, 100)
			for _, b := range blocks {
				n.Keep(1, [][]byte{b})
			}
			old := n.rack()
			old.fail("/a", fault)
			c.must(n.Sync())
			after := newRack(old.memory.CrashClone(vfs.CrashCloneCfg{}))
			c.must(after.RemoveAll("/a"))
			old.mend("/a")
			close(mended)
			c.stop(n)
			n.fs = after
			c.start(n)
			c.wantBlocks(n, blocks)
		})
	}
}

func TestASoleNodeDeniesNoBlockWhileADiskIsOut(t *testing.T) {
	faketime.Test(t, func(t *testing.T) {
		c, blocks, names := rackedCluster(t, 1)
		n := c.nodes[0]
		n.rack().fail("/a", allFail)
		c.awaitOut(n, true)
		n.cache.InvalidateAll()
		for _, h := range names {
			if _, err := n.Get(c.ctx, h); errors.Is(err, ErrNotFound) {
				t.Fatal("a block is denied")
			}
		}
		n.rack().mend("/a")
		c.awaitOut(n, false)
		c.wantBlocks(n, blocks)
	})
}

func TestADiskThatComesBackLeavesNoBlockTwice(t *testing.T) {
	faketime.Test(t, func(t *testing.T) {
		c, blocks, names := rackedCluster(t, 3)
		n := c.nodes[0]
		n.rack().fail("/a", allFail)
		c.awaitOut(n, true)
		c.settles(names)
		n.rack().mend("/a")
		c.awaitOut(n, false)
		c.eventually("each block is there once", func() bool { return n.disk.Count() == int64(len(names)) })
		c.stop(c.nodes[1])
		c.stop(c.nodes[2])
		n.cache.InvalidateAll()
		c.wantBlocks(n, blocks)
	})
}

func TestADiskThatHasForgottenItsUsesIsNotSwept(t *testing.T) {
	faketime.Test(t, func(t *testing.T) {
		c, blocks, names := rackedCluster(t, 1)
		n := c.nodes[0]
		noneLive := func(format.Hash) bool { return false }
		since := age()
		c.wantMissing(n, names, nil) // an update that names them may follow
		n.rack().fail("/a", allFail)
		c.awaitOut(n, true)
		if c.sweep(noneLive, since); !n.LeftGarbage() {
			t.Error("a sweep counts that has missed a disk")
		}
		n.rack().mend("/a")
		c.awaitOut(n, false)
		if c.sweep(noneLive, since); !n.LeftGarbage() {
			t.Error("a sweep counts that has spared a disk")
		}
		c.wantBlocks(n, blocks)
		if c.sweep(noneLive, age()); n.LeftGarbage() || n.disk.Count() > 0 {
			t.Errorf("a later sweep leaves %d blocks", n.disk.Count())
		}
	})
}

func TestAPurgeIsNotDoneWhileADiskIsOut(t *testing.T) {
	faketime.Test(t, func(t *testing.T) {
		c, blocks, names := rackedCluster(t, 1)
		n := c.nodes[0]
		n.rack().fail("/a", allFail)
		c.awaitOut(n, true)
		n.SetPurged(func(format.Hash) bool { return true })
		if err := n.Erase(c.ctx, names); !errors.Is(err, disks.ErrOut) {
			t.Fatalf("erasing gives %v", err)
		}
		n.rack().mend("/a")
		c.awaitOut(n, false)
		time.Sleep(time.Second)
		c.must(n.Erase(c.ctx, names))
		stored := packBytes(n.fs, "/a/blocks", "/b/blocks", "/blocks")
		for _, b := range blocks {
			if bytes.Contains(stored, b) {
				t.Fatal("a pack has a purged block")
			}
		}
	})
}

func packBytes(fs vfs.FS, dirs ...string) (all []byte) {
	for _, dir := range dirs {
		for _, name := range fixture.Must(fs.List(dir)) {
			if strings.HasSuffix(name, ".pack1") {
				f := fixture.Must(fs.Open(dir + "/" + name))
				all = append(all, fixture.Must(io.ReadAll(f))...)
				f.Close()
			}
		}
	}
	return all
}

func TestANodeThatGetsDisksMovesItsBlocksThere(t *testing.T) {
	faketime.Test(t, func(t *testing.T) {
		c := newCluster(t, 1, withRacks)
		n := c.nodes[0]
		blocks, names := c.putSingly(60)
		c.giveDisks(n)
		c.eventually("the blocks have moved", func() bool {
			for _, h := range names {
				if !n.disk.Claim(h, time.Time{}) {
					t.Fatal("a block is denied while it moves")
				}
			}
			s := n.Stats()
			isCompacted := s.Bytes < int64(2*len(bytes.Join(blocks, nil)))
			return s.Disks[0].Blocks+s.Disks[1].Blocks == int64(len(names)) && s.Blocks == int64(len(names)) && isCompacted
		})
		after := newRack(n.rack().memory.CrashClone(vfs.CrashCloneCfg{}))
		c.stop(n)
		if left := len(packBytes(n.fs, "/blocks")); left > 0 {
			t.Errorf("%d bytes stay beside the log", left)
		}
		c.must(after.RemoveAll("/blocks"))
		n.fs = after
		c.start(n)
		c.wantBlocks(n, blocks)
	})
}

func TestANodeLeavesAnothersDiskAlone(t *testing.T) {
	faketime.Test(t, func(t *testing.T) {
		c, _, _ := rackedCluster(t, 1)
		n := c.nodes[0]
		c.stop(n)
		stranger := newKey().Public()
		if disks.Init(n.fs, "/a", stranger) == nil {
			t.Error("a disk has been given to another node")
		}
		set := fixture.Must(disks.Open(disks.Config{FS: n.fs, Home: "/other", Folders: n.disks, Owner: stranger, Logger: n.Logger}))
		if set.Count() > 0 || set.Whole() {
			t.Errorf("another node uses %+v", set.Disks())
		}
		c.must(set.Close())
		c.must(n.fs.Remove("/a/blocks/label"))
		if disks.Init(n.fs, "/a", stranger) == nil {
			t.Error("a folder with packs has been labelled")
		}
		if err := disks.Init(n.fs, "/mistyped", stranger); !errors.Is(err, os.ErrNotExist) {
			t.Errorf("labelling a folder that is not there gives %v", err)
		}
	})
}
