package blocks

import (
	"testing"
	"time"

	"forkguard.dev/forkguard/internal/server/blocks/pack"
)

// One of the two nodes that took an upload has lost its disk, and the other is the last to answer.
func TestABlockWhoseLastHolderIsSlowIsNotLost(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, unhurried)
	blocks, names := someBlocks(1, 500)
	holder := c.nodes[2]
	holder.paused.Lock()
	c.must(holder.disk.Write([]pack.Block{{Hash: names[0], Data: blocks[0], Used: time.Now()}}))
	c.must(holder.disk.Sync())
	time.AfterFunc(300*time.Millisecond, holder.paused.Unlock)
	if lost, err := c.nodes[0].Lost(c.ctx, names); err != nil || len(lost) > 0 {
		t.Errorf("%d blocks are called lost: %v", len(lost), err)
	}
}
