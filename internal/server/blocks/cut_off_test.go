package blocks

import (
	"errors"
	"slices"
	"testing"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/lab/faketime"
	"forkguard.dev/forkguard/internal/rpc/blockrpc"
	"forkguard.dev/forkguard/internal/rpc/wire"
)

// membersWithout returns the members as they look to somebody who cannot reach some of them.
func (c *cluster) membersWithout(unreachable ...format.NodeID) []format.Node {
	members := slices.Clone(*c.members.Load())
	for _, id := range unreachable {
		members[id].Addr = "127.0.0.1:1"
	}
	return members
}

// The client reaches one node of the majority, and the node that is cut off.
func TestANodeThatIsCutOffDisputesNoUpload(t *testing.T) {
	faketime.Test(t, testANodeThatIsCutOffDisputesNoUpload)
}

func testANodeThatIsCutOffDisputesNoUpload(t *testing.T) {
	faketime.Parallel(t)
	c := newCluster(t, 3)
	alone := c.nodes[2]
	c.stop(alone)
	alone.cutOff = func() bool { return true }
	c.start(alone)
	alone.SetMembers(c.membersWithout(0, 1))
	c.nodes[0].SetMembers(c.membersWithout(2))
	c.nodes[1].SetMembers(c.membersWithout(2))
	members := c.membersWithout(1)
	client := blockrpc.NewClient(wire.NewEndpoint(newKey(), nil), func() []format.Node { return members })
	defer client.Close()

	blocks, names := someBlocks(1, 100)
	c.must(client.Put(c.ctx, blocks))
	answer, err := client.Pool().CallPresence(&alone.Node, blockrpc.KindMissing, blockrpc.Names{{Hash: names[0]}})
	if !errors.Is(err, blockrpc.ErrBusy) {
		t.Errorf("it cannot know, yet it answers %v, %v", answer.Held, err)
	}
}
