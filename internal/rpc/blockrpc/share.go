package blockrpc

import (
	"bytes"
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/rpc/wire"
)

// A call costs both sides more than a small block in it does. So where many are wanted at once, as for a tree, they share calls.

const (
	// crowd is how many small blocks can be on their way before more of them share. A node serves no more calls of one connection at once.
	crowd = 16
	// largestShared is the size of the largest block that does.
	largestShared = 64 << 10
	// A call gathers blocks for shareWait, or until it has MaxShared of them or SharedBytes.
	shareWait              = 500 * time.Microsecond
	MaxShared, SharedBytes = 64, 512 << 10
)

// sharing gathers the small blocks that are to be fetched from each node.
type sharing struct {
	underWay atomic.Int32

	mu        sync.Mutex
	gathering map[format.NodeID]*sharedCall
}

type sharedCall struct {
	node  format.NodeID
	names Names
	bytes int
	timer *time.Timer

	ctx     context.Context // ends once nobody waits
	cancel  context.CancelFunc
	waiting int // guarded by sharing.mu

	done chan struct{}
	sent Blocks // unchecked, and perhaps fewer than names
	from *format.Node
}

// share returns the block if a call for several has brought it, and otherwise false. Nothing follows from that: it is then fetched alone.
func (d *download) share(ctx context.Context, size int) (block format.Checked, ok bool) {
	nodes := d.client.order(d.hash)
	if len(nodes) == 0 {
		return block, false
	}
	call, place := d.client.join(nodes[0].ID, d.hash, size)
	defer d.client.leave(call)
	select {
	case <-call.done:
	case <-ctx.Done():
		return block, false
	}
	if place >= len(call.sent) {
		return block, false
	}
	data := bytes.Clone(call.sent[place].Data) // or to cache it would keep all the others
	block, ok = format.CheckBlock(d.hash, data)
	return block, d.judge(call.from, len(data) == 0, ok) == nil
}

func (c *Client) join(node format.NodeID, h format.Hash, size int) (call *sharedCall, place int) {
	s := &c.sharing
	s.mu.Lock()
	defer s.mu.Unlock()
	if call = s.gathering[node]; call == nil {
		call = &sharedCall{node: node, done: make(chan struct{})}
		call.ctx, call.cancel = context.WithCancel(context.Background())
		call.timer = time.AfterFunc(shareWait, func() { c.fetchShared(call) })
		s.gathering[node] = call
	}
	call.names, call.bytes = append(call.names, Name{Hash: h}), call.bytes+size
	call.waiting++
	if len(call.names) == MaxShared || call.bytes+largestShared > SharedBytes {
		s.close(call)
		if call.timer.Stop() {
			go c.fetchShared(call)
		}
	}
	return call, len(call.names) - 1
}

// close lets no more blocks join a call. s.mu is held.
func (s *sharing) close(call *sharedCall) {
	if s.gathering[call.node] == call {
		delete(s.gathering, call.node)
	}
}

func (c *Client) leave(call *sharedCall) {
	c.sharing.mu.Lock()
	defer c.sharing.mu.Unlock()
	if call.waiting--; call.waiting == 0 {
		c.sharing.close(call)
		call.cancel()
	}
}

func (c *Client) fetchShared(call *sharedCall) {
	defer close(call.done)
	c.sharing.mu.Lock()
	c.sharing.close(call)
	c.sharing.mu.Unlock()
	type answer struct {
		blocks Blocks
		from   *format.Node
	}
	race := hedgedCall[answer]{client: c, near: call.names[0].Hash, rtt: &c.sharedGets, minDelay: getHedgeDelay, duplicates: c.duplicateGet}
	race.ask = func(n *format.Node) (answer, error) {
		var blocks Blocks
		err := c.pool.Call(context.Background(), n, KindFetchSmall, 0, &call.names, &blocks)
		if errors.As(err, new(wire.Refusal)) { // as by a node of an earlier release
			return answer{}, nil
		}
		return answer{blocks, n}, err
	}
	if got, err := race.run(call.ctx); err == nil {
		call.sent, call.from = got.blocks, got.from
	}
}
