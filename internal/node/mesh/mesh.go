// Package mesh sends small messages from a node to all the others, as fast as
// it can and with no promise that they arrive.
package mesh

import (
	"context"
	"sync"
	"time"

	"forkguard.dev/forkguard/internal/codec"
	"forkguard.dev/forkguard/internal/format"
	"forkguard.dev/forkguard/internal/wire"
)

// Service is the one whose connections Serve takes.
const Service wire.Service = "forkguard1/mesh"

const (
	maxQueued  = 256
	maxMessage = 1024
	redialIn   = 200 * time.Millisecond
)

// A Mesh is one node's links to the others.
type Mesh struct {
	Self     format.NodeID
	Endpoint *wire.Endpoint
	Hear     func(message []byte)
	Greeting func() [][]byte // what a peer is sent first, each time it is reached

	running sync.WaitGroup
	mu      sync.Mutex
	peers   map[format.Node]*peer
	closed  bool
}

type peer struct {
	queue chan []byte
	stop  context.CancelFunc
}

type frame [][]byte

func (f *frame) Code(c *codec.Coder) {
	codec.Each(c, (*[][]byte)(f), 2*maxQueued, func(c *codec.Coder, m *[]byte) { c.Bytes(m, maxMessage) })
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
			p = &peer{make(chan []byte, maxQueued), stop}
			m.running.Go(func() { m.link(ctx, n, p.queue) })
		}
		m.peers[n] = p
	}
	for _, p := range old {
		p.stop()
	}
}

// Send queues a message for every peer that is keeping up.
func (m *Mesh) Send(message []byte) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, p := range m.peers {
		select {
		case p.queue <- message:
		default:
		}
	}
}

func (m *Mesh) link(ctx context.Context, n format.Node, queue chan []byte) {
	for ctx.Err() == nil {
		limit, cancel := context.WithTimeout(ctx, 2*time.Second)
		conn, err := m.Endpoint.Dial(limit, n.Addr, n.Key, Service)
		cancel()
		if err == nil {
			m.feed(ctx, conn, queue)
		}
		select {
		case <-ctx.Done():
		case <-time.After(redialIn):
		}
	}
}

func (m *Mesh) feed(ctx context.Context, conn *wire.Conn, queue chan []byte) {
	ctx, hungUp := context.WithCancel(ctx)
	defer hungUp()
	context.AfterFunc(ctx, func() { conn.Close() })
	m.running.Go(func() { conn.Recv(); hungUp() })
	for len(queue) > 0 {
		<-queue // stale
	}
	// A write that hangs means a peer that is cut off. A new connection finds
	// it again sooner than this one's retransmissions would.
	stuck := time.AfterFunc(time.Second, hungUp)
	defer stuck.Stop()
	for out := frame(m.Greeting()); conn.Send(0, &out) == nil; stuck.Reset(time.Second) {
		stuck.Stop()
		select {
		case <-ctx.Done():
			return
		case message := <-queue:
			for out = append(out[:0], message); len(queue) > 0 && len(out) < maxQueued; {
				out = append(out, <-queue)
			}
		}
	}
}

// Serve hears a peer, which the caller knows to be a node, until it hangs up.
func (m *Mesh) Serve(conn *wire.Conn) {
	for {
		var in frame
		if _, body, err := conn.Recv(); err != nil || codec.Decode(body, &in) != nil {
			return
		}
		for _, message := range in {
			m.Hear(message)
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
