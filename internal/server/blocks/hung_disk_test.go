package blocks

import (
	"errors"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/lab/faketime"
	"forkguard.dev/forkguard/internal/server/blocks/disks"
	"forkguard.dev/forkguard/internal/server/blocks/pack"
)

// hang has the chosen calls to the packs of /a wait until the test ends. Its label can still be read.
func hang(t *testing.T, n *testNode, kind errorfs.OpReadWrite) {
	ended := make(chan struct{})
	t.Cleanup(func() { close(ended) })
	n.rack().fail("/a", func(op errorfs.Op) error {
		if op.Kind.ReadOrWrite() != kind || strings.HasSuffix(op.Path, "label") {
			return nil
		}
		<-ended
		return syscall.EIO
	})
}

func TestNoWorkWaitsForeverForAHungDisk(t *testing.T) {
	t.Parallel()
	isNone := func(format.Hash) bool { return false }
	for name, work := range map[string]struct {
		hangs errorfs.OpReadWrite
		do    func(*cluster, *testNode, []format.Hash)
	}{
		"a purge": {errorfs.OpIsWrite, func(c *cluster, n *testNode, names []format.Hash) {
			n.SetPurged(func(format.Hash) bool { return true })
			if err := n.Erase(c.ctx, names); !errors.Is(err, disks.ErrOut) {
				c.must(errors.Join(err, errors.New("the purge does not blame the disk")))
			}
		}},
		"a sweep": {errorfs.OpIsWrite, func(c *cluster, n *testNode, _ []format.Hash) {
			c.must(n.Sweep(c.ctx, isNone, time.Now().Add(time.Hour)))
		}},
		"a read": {errorfs.OpIsRead, func(_ *cluster, n *testNode, names []format.Hash) {
			for _, h := range names {
				n.disk.Get(h)
			}
		}},
	} {
		faketime.Run(t, name, func(t *testing.T) {
			faketime.Parallel(t)
			c, _, names := rackedCluster(t, 1)
			n := c.nodes[0]
			hang(t, n, work.hangs)
			work.do(c, n, names)
			if n.disk.Whole() || !n.repair() {
				t.Errorf("the disks are %+v, and repair has not ended", n.disk.Disks())
			}
		})
	}
}

func TestAHungDisksReplacementIsUsed(t *testing.T) {
	faketime.Test(t, func(t *testing.T) {
		faketime.Parallel(t)
		c, _, _ := rackedCluster(t, 1)
		n := c.nodes[0]
		hang(t, n, errorfs.OpIsWrite)
		blocks, _ := someBlocks(40, 100)
		for _, b := range blocks {
			c.must(n.disk.Put([]pack.Block{{Hash: format.BlockHash(b), Data: b}}))
		}
		c.awaitOut(n, true)
		n.rack().mend("/a")
		c.must(n.fs.RemoveAll("/a"))
		c.initDisk(n, "/a")
		c.awaitOut(n, false)
	})
}

func TestBlocksLeaveTheHomeAsSoonAsAFurtherDiskHasRoom(t *testing.T) {
	faketime.Test(t, func(t *testing.T) {
		c := newCluster(t, 1, withRacks)
		n := c.nodes[0]
		n.rack().areFull.Store(true)
		c.putSingly(10)
		c.giveDisks(n)
		c.eventually("the node is refilled", n.Refilled)
		time.Sleep(4 * n.timing.repairGap)
		n.rack().areFull.Store(false)
		c.eventually("the blocks have moved", func() bool { return !n.disk.HomeHasBlocks() })
	})
}
