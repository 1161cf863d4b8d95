package blocks

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"forkguard.dev/forkguard/internal/lab/faketime"
	"forkguard.dev/forkguard/internal/server/blocks/pack"
)

func TestBlocksAreNotLostWhileTheirRescueAdvances(t *testing.T) {
	faketime.Test(t, func(t *testing.T) {
		faketime.Parallel(t)
		c := newCluster(t, 2, withRacks)
		for _, n := range c.nodes {
			c.eventually("the node is refilled", n.Refilled)
		}
		for _, n := range c.nodes {
			n.walking.Lock() // or repair would make the copies
			defer n.walking.Unlock()
		}
		blocks, names := someBlocks(30*requestsAtOnce, 100)
		for i, data := range blocks {
			c.must(c.nodes[1].disk.Put([]pack.Block{{Hash: names[i], Data: data}}))
		}
		c.nodes[0].rack().faults.Store("/bl", func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileSyncData {
				time.Sleep(copyCountTimeout / 20)
			}
			return nil
		})
		if lost, err := c.nodes[0].Lost(c.ctx, names); len(lost) > 0 || err != nil {
			t.Errorf("%d blocks count as lost: %v", len(lost), err)
		}
	})
}
