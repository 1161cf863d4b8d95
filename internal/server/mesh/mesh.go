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
	"forkguard.dev/forkguard/internal/sys/crew"
)

// Service is the one whose connections Serve takes.
const Service wire.Service = "forkguard4/mesh"

// MaxMessage is the length of the longest message. A longer one would end the link.
const MaxMessage = 24 << 10

const (
	maxQueued = 256
	redialIn  = 200 * time.Millisecond
	// What is not urgent waits until the links have rested this long for each
	// peer, so a node's writes do not grow with the size of the cluster. A read
	// of what has just changed may wait that long for its vouches.
	batchDelayPerPeer = 50 * time.Microsecond
	// A write that hangs for about this long means a peer that is cut off. A new
	// connection finds it again sooner than this one's retransmissions would.
	stuckAfter = time.Second
)

// A Mesh is one node's links to the others. They rest and are written together, by a few workers.
type Mesh struct {
	Self            format.NodeID
	Endpoint        *wire.Endpoint
	Receive         func(message []byte)
	InitialMessages func() [][]byte     // what a peer is sent first, each time it is reached
	PeerLost        func(format.NodeID) // a peer that had been reached has hung up

	running    sync.WaitGroup
	batchDelay atomic.Int64 // a duration

	mu        sync.Mutex
	peers     map[format.Node]*peer
	closed    bool
	writers   *crew.Crew  // made by the first SetMembers
	rest      *time.Timer // made with them
	restedAt  time.Time   // when the rest ends
	isWaiting bool        // for that, so the timer is set
}

// A peer's fields are guarded by the mesh's mutex.
type peer struct {
	queue   frame
	isDue   bool
	writing *crew.Task // or nil while there is no connection
	stop    context.CancelFunc
}

type frame [][]byte

func (f *frame) Code(c *codec.Coder) {
	codec.Each(c, (*[][]byte)(f), 2*maxQueued, func(c *codec.Coder, m *[]byte) { c.Bytes(m, MaxMessage) })
}

// SetMembers says who the others are.
func (m *Mesh) SetMembers(nodes []format.Node) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.writers == nil {
		m.writers = crew.New()
		m.rest = time.AfterFunc(time.Hour, m.endRest)
	}
	old := m.peers
	m.peers = map[format.Node]*peer{}
	for _, n := range nodes {
		if n.ID == m.Self || n.State == format.NodeRemoved || m.closed {
			continue
		}
		p := old[n]
		if delete(old, n); p == nil {
			ctx, stop := context.WithCancel(context.Background())
			p = &peer{stop: stop}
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
	due, someWait := make([]*crew.Task, 0, 64), false
	for n, p := range m.peers {
		if p.writing == nil || len(p.queue) == maxQueued {
			continue
		}
		p.queue = append(p.queue, message)
		if urgent == nil || urgent(n.ID) {
			due = p.makeDue(due)
		} else {
			someWait = true
		}
	}
	if someWait && !m.isWaiting {
		if left := time.Until(m.restedAt); left > 0 {
			m.isWaiting = true
			m.rest.Reset(left)
		} else {
			due = m.allDue(due)
		}
	}
	m.writers.Wake(due...)
}

func (m *Mesh) endRest() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.isWaiting = false
	m.writers.Wake(m.allDue(nil)...)
}

// allDue appends the tasks of all links that have something queued, and begins the next rest.
func (m *Mesh) allDue(due []*crew.Task) []*crew.Task {
	for _, p := range m.peers {
		if len(p.queue) > 0 {
			due = p.makeDue(due)
		}
	}
	m.beginRest()
	return due
}

func (p *peer) makeDue(due []*crew.Task) []*crew.Task {
	p.isDue = true
	return append(due, p.writing)
}

func (m *Mesh) beginRest() { m.restedAt = time.Now().Add(time.Duration(m.batchDelay.Load())) }

func (m *Mesh) link(ctx context.Context, n format.Node, p *peer) {
	for ctx.Err() == nil {
		limit, cancel := context.WithTimeout(ctx, 2*time.Second)
		conn, err := m.Endpoint.Dial(limit, n.Addr, n.Key, Service)
		cancel()
		if err == nil {
			m.use(ctx, conn, p)
			m.PeerLost(n.ID)
		}
		select {
		case <-ctx.Done():
		case <-time.After(redialIn):
		}
	}
}

// use sends a peer's messages on a connection, until that fails.
func (m *Mesh) use(ctx context.Context, conn *wire.Conn, p *peer) {
	hangUp := func() { conn.Close() }
	defer context.AfterFunc(ctx, hangUp)()
	stuck := time.AfterFunc(stuckAfter, hangUp)
	send := func(out frame) {
		stuck.Reset(stuckAfter)
		defer stuck.Stop()
		if conn.Send(0, &out) != nil {
			hangUp()
		}
	}
	greet := sync.OnceFunc(func() { send(m.greeting()) })
	writing := crew.NewTask(func() {
		greet()
		if out := m.take(p); len(out) > 0 {
			send(out)
		}
	})
	m.setWriting(p, writing)
	m.writers.Wake(writing)
	conn.Recv() // nothing comes but the end
	hangUp()
	m.setWriting(p, nil)
	m.writers.Stop(writing)
	stuck.Stop()
}

func (m *Mesh) greeting() frame {
	out := m.InitialMessages()
	m.mu.Lock()
	defer m.mu.Unlock()
	m.beginRest()
	return out
}

func (m *Mesh) setWriting(p *peer, writing *crew.Task) {
	m.mu.Lock()
	defer m.mu.Unlock()
	p.writing, p.queue = writing, nil
}

func (m *Mesh) take(p *peer) (out frame) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if p.isDue {
		out, p.queue, p.isDue = p.queue, nil, false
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
	m.rest.Stop()
	m.writers.Close()
}
