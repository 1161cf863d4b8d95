package blocks

import (
	"errors"
	"testing"
	"time"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/rpc/blockrpc"
	"forkguard.dev/forkguard/internal/rpc/wire"
)

// With Hold a client could date a block as it likes. With S3, one that seems to
// have waited for long has the node hold up everybody's small saves.
func TestClientsCannotMakeTheCallsOfNodes(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 2)
	blocks, names := someBlocks(1, 100)
	client, n := c.client().Pool(), c.nodes[0]
	batch := blockrpc.Blocks{{Data: blocks[0], Age: blockrpc.AgeOf(time.Now().Add(-time.Hour))}}
	if !n.refuses(c, client, blockrpc.KindStoreLocal, &batch, nil) || n.Stats().Blocks > 0 {
		t.Error("a client put a block straight on a disk")
	}
	for _, kind := range []wire.Kind{blockrpc.KindHaveLocal, blockrpc.KindUploads, blockrpc.KindFreed} {
		question := blockrpc.Names{{Hash: names[0]}}
		if !n.refuses(c, client, kind, &question, answerTo(kind)) {
			t.Errorf("call %d of a client was answered", kind)
		}
		if n.refuses(c, c.nodes[1].pool, kind, &question, answerTo(kind)) {
			t.Errorf("call %d of a node was refused", kind)
		}
	}
}

// refuses reports whether n refuses a call or answers it. A call that is cut short shows neither, and is
// made again: a node drops its connection to another whenever a ping on it is late.
func (n *testNode) refuses(c *cluster, caller *blockrpc.Pool, kind wire.Kind, request, result codec.Value) (refused bool) {
	c.Helper()
	c.must(caller.Retry(c.ctx, func() (bool, error) {
		err := caller.Call(c.ctx, &n.Node, kind, 0, request, result)
		_, refused = errors.AsType[wire.Refusal](err)
		if refused {
			return true, nil
		}
		return err == nil, err
	}))
	return refused
}

func answerTo(kind wire.Kind) codec.Value {
	if kind == blockrpc.KindUploads {
		return new(blockrpc.Uploads)
	}
	return new(blockrpc.Presence)
}
