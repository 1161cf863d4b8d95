package blocks

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"forkguard.dev/forkguard/internal/lab/faketime"
	"forkguard.dev/forkguard/internal/lab/fixture"
	"forkguard.dev/forkguard/internal/rpc/blockrpc"
	"forkguard.dev/forkguard/internal/rpc/wire"
	"forkguard.dev/forkguard/internal/server/blocks/pack"
	"forkguard.dev/forkguard/internal/sys/bubble"
)

// copiedByOthers leaves out a node whose count a restart would reset.
func (c *cluster) copiedByOthers(n *testNode) int64 { return c.copied() - n.Stats().Copied }

func TestAnEmptyNodeIsSentEachBlockOnce(t *testing.T) {
	faketime.Test(t, func(t *testing.T) {
		c := newCluster(t, 3)
		blocks, names := someBlocks(300, 100<<10)
		c.must(c.client().Put(c.ctx, blocks))
		c.settles(names)
		time.Sleep(time.Second)
		n := c.nodes[0]
		before := c.copiedByOthers(n)
		c.stop(n)
		n.fs = vfs.NewCrashableMem()
		c.start(n)
		c.eventually("the refill ends", n.Refilled)
		// On a busy machine an offer can lapse, and its blocks are then rightly sent again.
		copied := c.copiedByOthers(n) - before
		if !c.placed(names) || copied < int64(len(names)) || copied > int64(len(names)) && bubble.Inside() {
			t.Errorf("%d blocks were copied for %d", copied, len(names))
		}
	})
}

func TestAnOfferThatIsNotKeptHoldsNobodyUpForLong(t *testing.T) {
	faketime.Test(t, func(t *testing.T) {
		c := newCluster(t, 3)
		blocks, names := someBlocks(1, 100)
		if c.nodes[0].answerOffer(blockrpc.Offers{{Hash: names[0], Size: 1 << 30}}).Held[0] {
			t.Fatal("the first offer is declined")
		}
		c.must(c.nodes[1].disk.Put([]pack.Block{{Hash: names[0], Data: blocks[0], Used: time.Now()}}))
		c.nodes[1].wantRepair()
		c.settles(names)
	})
}

func TestAReceiverTakesWhatItsClientsLeave(t *testing.T) {
	// taken returns the megabytes that a node accepts in five seconds of fake time, or about a limit.
	taken := func(pressure blockrpc.Pressure) (megabytes int) {
		synctest.Test(t, func(t *testing.T) {
			config := Config{Dir: "/blocks", Endpoint: wire.NewEndpoint(newKey(), nil), Pressure: func() blockrpc.Pressure { return pressure }}
			n := fixture.Must(open(config, vfs.NewMem(), usualTiming))
			defer n.Close()
			for end := time.Now().Add(5 * time.Second); time.Now().Before(end) && megabytes < 20_000; megabytes += 4 {
				_, names := someBlocks(1, 16)
				n.answerOffer(blockrpc.Offers{{Hash: names[0], Size: 4e6}})
				n.expected.end([]pack.Block{{Hash: names[0]}})
			}
		})
		return megabytes
	}
	overloaded, strained, calm := taken(blockrpc.Overloaded), taken(blockrpc.Strained), taken(blockrpc.Calm)
	if overloaded < 200 || strained < 3*overloaded || calm < 3*strained {
		t.Errorf("it takes %d MB when overloaded, %d when strained and %d when calm", overloaded, strained, calm)
	}
}
