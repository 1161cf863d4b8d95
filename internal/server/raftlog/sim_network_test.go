package raftlog

import (
	"context"
	"errors"
	"hash/crc32"
	"io"
	"net"
	"slices"
	"time"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/rpc/wire"
)

// The simulated network is like TCP. A connection delivers its frames in order,
// and while its route is cut it holds them back, even once their sender is dead.

// A route is one direction between two nodes.
type route struct {
	cut     bool
	stalled wire.Service // the connections of this one service are cut
	delay   time.Duration
	rate    int       // how many bytes a second each connection carries, or 0 for any number
	held    []*socket // the receivers that wait for it
}

func (r *route) blocks(s wire.Service) bool { return r.cut || r.stalled == s }

// open ends a cut. Each connection takes its own time to find that out.
func (s *simulation) open(r *route) {
	r.cut = false
	r.stalled = ""
	for _, k := range r.held {
		k.holdUntil(max(k.retry, s.now+s.between(0, s.backoff)))
	}
	r.held = nil
}

func (s *simulation) travelTime(r *route) time.Duration {
	return r.delay + s.between(s.latency/4, s.latency)
}

type frame struct {
	arrives time.Duration
	kind    wire.Kind
	body    []byte
	end     bool // the sender has closed the connection
}

// A socket is one end of a connection.
type socket struct {
	process *process
	other   *socket
	service wire.Service
	dialled bool
	in, out *route

	inbox  []frame
	retry  time.Duration // nothing arrives before this
	busy   time.Duration // on a route with a rate, when the last frame in inbox will have been sent
	reader *task
	closed bool
	silent bool // its machine lost power, so the other end has not been told
}

func (k *socket) notify() {
	if k.reader != nil {
		k.process.sim.wake(k.reader)
	}
}

// holdUntil has nothing arrive before a time, as when TCP waits to send again.
func (k *socket) holdUntil(at time.Duration) {
	k.retry = at
	k.notify()
}

// outbound returns the node's ends of the connections that it has dialled.
func (n *simNode) outbound(service wire.Service) []*socket {
	if n.process == nil {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(n.process.sockets), func(k *socket) bool { return !k.dialled || k.service != service })
}

func (k *socket) post(f frame) {
	s := k.process.sim
	if k.closed {
		return
	}
	sent := s.now
	if k.in.rate > 0 && !f.end {
		sent = max(sent, k.busy) + time.Duration(len(f.body))*time.Second/time.Duration(k.in.rate)
		k.busy = sent
	}
	f.arrives = sent + s.travelTime(k.in)
	k.inbox = append(k.inbox, f)
	if k.reader != nil && len(k.inbox) == 1 {
		s.wakeAt(k.reader, f.arrives)
	}
}

func (k *socket) Send(kind wire.Kind, v codec.Value) error {
	s := k.process.sim
	if k.closed {
		return net.ErrClosed
	}
	body := codec.Encode(v)
	s.mix(uint64(kind), uint64(crc32.ChecksumIEEE(body)))
	if ms, ok := v.(*messages); ok {
		s.checkSent(k.process, k.other.process, *ms)
	}
	k.other.post(frame{kind: kind, body: body})
	if k.other.silent && k.other.process.node.process != nil { // its machine is back, and resets the connection
		k.other.silent = false
		k.post(frame{end: true})
	}
	return nil
}

// TrySend now and then finds the kernel's buffer full.
func (k *socket) TrySend(kind wire.Kind, v codec.Value) bool {
	return k.process.sim.rand.IntN(8) > 0 && k.Send(kind, v) == nil
}

func (k *socket) Recv() (wire.Kind, []byte, error) {
	s := k.process.sim
	for !k.closed {
		switch {
		case len(k.inbox) == 0:
		case k.in.blocks(k.service):
			k.in.held = append(k.in.held, k)
		case s.now < max(k.inbox[0].arrives, k.retry):
			s.wakeAt(s.running, max(k.inbox[0].arrives, k.retry))
		case k.inbox[0].end:
			k.Close()
			return 0, nil, io.ErrUnexpectedEOF
		default:
			f := k.inbox[0]
			k.inbox = k.inbox[1:]
			k.process.checked.heard[k.other.process.node] = k.process.log.ticks
			return f.kind, f.body, nil
		}
		k.reader = s.running
		s.park()
		k.reader = nil
	}
	return 0, nil, net.ErrClosed
}

func (k *socket) Close() error {
	if k.closed {
		return nil
	}
	k.closed = true
	k.notify()
	k.process.sockets = slices.DeleteFunc(k.process.sockets, func(o *socket) bool { return o == k })
	if k.out.rate > 0 {
		k.dropUnsent(true)
	}
	if !k.silent {
		k.other.post(frame{end: true})
	}
	return nil
}

// dropUnsent loses the last of the frames that are on their way from k, or all.
func (k *socket) dropUnsent(all bool) {
	if all {
		k.other.inbox = nil
	}
	inbox := k.other.inbox
	k.other.inbox = inbox[:k.process.sim.rand.IntN(len(inbox)+1)]
}

func (p *process) dial(ctx context.Context, n *format.Node, service wire.Service) (connection, error) {
	s := p.sim
	out := &s.routes[p.node.id][n.ID]
	in := &s.routes[n.ID][p.node.id]
	for wait := s.travelTime(out) + s.travelTime(in); ; wait = 200 * time.Millisecond {
		p.block(ctx, nil, s.now+wait)
		target := s.nodes[n.ID].process
		switch {
		case p.dead || ctx.Err() != nil:
			return nil, context.Canceled
		case out.blocks(service) || in.blocks(service):
		case target == nil:
			return nil, errors.New("connection refused")
		case !target.paused:
			near := &socket{process: p, service: service, dialled: true, in: in, out: out}
			near.other = &socket{process: target, service: service, in: out, out: in, other: near}
			p.sockets = append(p.sockets, near)
			target.accept(near.other)
			return near, nil
		}
	}
}

// accept starts a connection's handler, which may be overtaken by a later one.
func (p *process) accept(k *socket) {
	p.sockets = append(p.sockets, k)
	p.accepted++
	from := handshake{k.other.process.node.key, k.service, p.accepted, func() {}}
	late := p.sim.between(0, p.node.acceptDelay)
	p.run(func() {
		if p.sim.oneIn(2) {
			p.delay(late)
		}
		p.log.serve(k, from)
	})
}

// A simStream stands in for a wire.Stream.
type simStream struct {
	conn     connection
	watchdog timer
	unread   []byte
	ended    bool
}

func (p *process) newStream(conn connection, patience time.Duration) byteStream {
	return &simStream{conn: conn, watchdog: p.afterFunc(patience, func() { conn.Close() })}
}

func (s *simStream) Write(b []byte) (int, error) {
	return len(b), s.conn.Send(kindData, codec.Func(func(c *codec.Coder) { c.Fixed(b) }))
}

func (s *simStream) End() error { return s.conn.Send(kindDone, wire.Nothing) }

func (s *simStream) Read(b []byte) (int, error) {
	for len(s.unread) == 0 {
		if s.ended {
			return 0, io.EOF
		}
		kind, body, err := s.conn.Recv()
		if err != nil {
			return 0, err
		}
		s.unread = body
		s.ended = kind == kindDone
	}
	n := copy(b, s.unread)
	s.unread = s.unread[n:]
	return n, nil
}

func (s *simStream) Close() {
	s.watchdog.Stop()
	s.conn.Close()
}
