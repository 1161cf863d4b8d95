// Package mesh sends small messages from a node to all the others, as fast as
// it can and with no promise that they arrive.
package mesh

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/rpc/wire"
)

// Service is the one whose connections Serve takes.
const Service wire.Service = "forkguard4/mesh"

// MaxMessage is the length of the longest message. A longer one would end the link.
const MaxMessage = 24 << 10

const (
	maxQueued = 256
	redialIn  = 200 * time.Millisecond
	// What is not urgent waits until its link has rested this long for each
	// peer, so a node's writes do not grow with the size of the cluster.
	batchDelayPerPeer = 150 * time.Microsecond
)

// A Mesh is one node's links to the others.
type Mesh struct {
	Self            format.NodeID
	Endpoint        *wire.Endpoint
	Receive         func(message []byte)
	InitialMessages func() [][]byte     // what a peer is sent first, each time it is reached
	PeerLost        func(format.NodeID) // a peer that had been reached has hung up

	running    sync.WaitGroup
	mu         sync.Mutex
	peers      map[format.Node]*peer
	closed     bool
	batchDelay atomic.Int64 // a duration
}

type peer struct {
	queue  chan []byte
	urgent chan struct{}
	stop   context.CancelFunc
}

type frame [][]byte

func (f *frame) Code(c *codec.Coder) {
	codec.Each(c, (*[][]byte)(f), 2*maxQueued, func(c *codec.Coder, m *[]byte) { c.Bytes(m, MaxMessage) })
}

// SetMembers says who the others are.
func (m *Mesh) SetMembers(nodes []format.Node) {
	m.mu.Lock()
	defer m.mu.Unlock()
	old := m.peers
	m.peers = map[format.Node]*peer{}
	for _, n := range nodes {
		if n.ID == m.Self || n.State == format.NodeRemoved || m.closed {
			continue
		}
		p := old[n]
		if delete(old, n); p == nil {
			ctx, stop := context.WithCancel(context.Background())
			p = &peer{make(chan []byte, maxQueued), make(chan struct{}, 1), stop}
			m.running.Go(func() { m.link(ctx, n, p) })
		}
		m.peers[n] = p
	}
	m.batchDelay.Store(int64(len(m.peers)) * int64(batchDelayPerPeer))
	for _, p := range old {
		p.stop()
	}
}

// Send queues a message for every peer that is keeping up. It is urgent for
// some of them, or with a nil function for all.
func (m *Mesh) Send(message []byte, urgent func(format.NodeID) bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for n, p := range m.peers {
		offer(p.queue, message)
		if urgent == nil || urgent(n.ID) {
			offer(p.urgent, struct{}{})
		}
	}
}

func offer[T any](c chan T, v T) {
	select {
	case c <- v:
	default:
	}
}

func (m *Mesh) link(ctx context.Context, n format.Node, p *peer) {
	for ctx.Err() == nil {
		limit, cancel := context.WithTimeout(ctx, 2*time.Second)
		conn, err := m.Endpoint.Dial(limit, n.Addr, n.Key, Service)
		cancel()
		if err == nil {
			m.sendLoop(ctx, conn, p)
			m.PeerLost(n.ID)
		}
		select {
		case <-ctx.Done():
		case <-time.After(redialIn):
		}
	}
}

func (m *Mesh) sendLoop(ctx context.Context, conn *wire.Conn, p *peer) {
	ctx, hungUp := context.WithCancel(ctx)
	defer hungUp()
	context.AfterFunc(ctx, func() { conn.Close() })
	m.running.Go(func() { conn.Recv(); hungUp() })
	for len(p.queue) > 0 {
		<-p.queue // stale
	}
	// A write that hangs means a peer that is cut off. A new connection finds
	// it again sooner than this one's retransmissions would.
	stuck := time.AfterFunc(time.Second, hungUp)
	defer stuck.Stop()
	rested := time.NewTimer(0)
	for out := frame(m.InitialMessages()); conn.Send(0, &out) == nil; stuck.Reset(time.Second) {
		stuck.Stop()
		rested.Reset(time.Duration(m.batchDelay.Load()))
		select {
		case <-p.urgent:
		case <-rested.C:
		case <-ctx.Done():
		}
		select {
		case <-ctx.Done():
			return
		case message := <-p.queue:
			out = p.gather(append(out[:0], message))
		}
	}
}

// gather adds to a frame what else is queued, which is then no longer urgent.
func (p *peer) gather(out frame) frame {
	select {
	case <-p.urgent:
	default:
	}
	for len(p.queue) > 0 && len(out) < maxQueued {
		out = append(out, <-p.queue)
	}
	return out
}

// Serve hears a peer, which the caller knows to be a node, until it hangs up.
func (m *Mesh) Serve(conn *wire.Conn) {
	for {
		var in frame
		if _, body, err := conn.Recv(); err != nil || codec.Decode(body, &in) != nil {
			return
		}
		for _, message := range in {
			m.Receive(message)
		}
	}
}

// Close ends the links.
func (m *Mesh) Close() {
	m.mu.Lock()
	m.closed = true
	m.mu.Unlock()
	m.SetMembers(nil)
	m.running.Wait()
}
