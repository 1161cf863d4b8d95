package blockrpc

import (
	"context"
	"errors"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/rpc/wire"
)

const (
	// No call waits longer than callLimit, unless its connection is carrying large
	// frames for a client, whose link may be slow. Then none waits longer than slowCallLimit.
	callLimit     = 30 * time.Second
	slowCallLimit = 30 * time.Minute

	dialLimit = 5 * time.Second
	redialGap = 50 * time.Millisecond
	// An unused connection is closed, or thousands of clients would each come
	// to hold two with every node.
	idleLimit = 10 * time.Second
	// backoff is how long a failure is held against a node that is not heard from.
	backoff = 5 * time.Second
	// UsualPending is a new Pool's MaxPending. Each call counts for callCost more than it carries.
	UsualPending, callCost = 96 << 20, 16 << 10
	// largeRequest is the size from which a request takes the second connection, where
	// it does not hold up small ones.
	largeRequest = 64 << 10
)

// A Pool calls nodes over lazily dialled connections, and remembers which of
// them have been failing.
type Pool struct {
	// OnTransfer is set by a client, before its first call. It becomes that of each wire.Conn.
	OnTransfer func()
	// MaxPending bounds the bytes that wait for one connection. It may be changed before the first call.
	MaxPending int64

	endpoint *wire.Endpoint
	ctx      context.Context
	close    context.CancelFunc
	idle     time.Duration

	mu    sync.RWMutex
	peers map[format.NodeID]*peer
	zones map[format.FailureZone]*zoneWatch
}

type peer struct {
	node                     format.Node
	links                    [2]link
	zone                     *zoneWatch
	heard, failed, overtaken moment
}

// A moment is a time that can be set and read concurrently.
type moment struct{ atomic.Int64 }

var start = time.Now().Add(-time.Hour) // so that a zero moment is long ago

func now() int64                     { return int64(time.Since(start)) }
func (m *moment) mark()              { m.Store(now()) }
func (m *moment) ago() time.Duration { return time.Duration(now() - m.Load()) }

// isUnanswered reports whether m is recent, with no answer since.
func (p *peer) isUnanswered(m *moment) bool { return m.Load() > p.heard.Load() && m.ago() < backoff }

type link struct {
	pending atomic.Int64
	heard   moment
	used    moment
	moved   moment // a part of a slow frame, if the pool has an OnTransfer
	mu      sync.Mutex
	dial    *dial
}

// A dial is an attempt to connect. Its fields may be read once done is closed.
type dial struct {
	done   chan struct{}
	caller *wire.RPCClient
	err    error
	ended  time.Time
	unhook func() bool
}

// NewPool returns a pool that calls in the name of e.
func NewPool(e *wire.Endpoint) *Pool {
	p := &Pool{MaxPending: UsualPending, endpoint: e, idle: idleLimit, peers: map[format.NodeID]*peer{}, zones: map[format.FailureZone]*zoneWatch{}}
	p.ctx, p.close = context.WithCancel(context.Background())
	return p
}

// Close ends all connections and calls.
func (p *Pool) Close() { p.close() }

func (p *Pool) peer(n *format.Node) *peer {
	p.mu.RLock()
	found := p.peers[n.ID]
	p.mu.RUnlock()
	if found.is(n) {
		return found
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if !p.peers[n.ID].is(n) {
		if p.zones[n.FailureZone] == nil {
			p.zones[n.FailureZone] = new(zoneWatch)
		}
		p.peers[n.ID] = &peer{node: *n, zone: p.zones[n.FailureZone]}
	}
	return p.peers[n.ID]
}

func (p *peer) is(n *format.Node) bool {
	return p != nil && p.node.Addr == n.Addr && p.node.Key == n.Key && p.node.FailureZone == n.FailureZone
}

// Down reports whether the last call to n, not long ago, went unanswered.
func (p *Pool) Down(n *format.Node) bool {
	peer := p.peer(n)
	return peer.isUnanswered(&peer.failed)
}

// Call makes one call, of about size bytes, to one node.
func (p *Pool) Call(ctx context.Context, n *format.Node, kind wire.Kind, size int, request, result codec.Value) error {
	peer := p.peer(n)
	l := &peer.links[0]
	if size > largeRequest {
		l = &peer.links[1]
	}
	cost := int64(size + callCost)
	defer l.pending.Add(-cost)
	defer l.used.mark()
	if l.pending.Add(cost) > p.MaxPending {
		return ErrBusy
	}
	ctx, cancel := l.limitCall(ctx)
	defer cancel()

	began := now()
	caller, err := p.connect(ctx, peer, l)
	if err == nil {
		err = caller.Call(ctx, kind, request, result)
	}
	refusal, refused := errors.AsType[wire.Refusal](err)
	switch {
	case err == nil || refused:
		peer.noteHeard()
		l.heard.mark()
	case ctx.Err() == nil:
		peer.noteMissed(&peer.failed)
	case context.Cause(ctx) == context.DeadlineExceeded && l.heard.Load() < began:
		peer.noteMissed(&peer.failed)
		if caller != nil {
			caller.Close() // frees what is queued; the peer may be gone without a word
		}
	}
	if err == nil {
		return nil
	}
	if err == context.Canceled {
		err = context.Cause(ctx)
	}
	for _, known := range Refusals {
		if string(refusal) == known.Error() {
			err = known
		}
	}
	return fmt.Errorf("node %d: %w", n.ID, err)
}

// limitCall returns a context whose cause is context.DeadlineExceeded once a call has waited too long.
func (l *link) limitCall(parent context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(parent)
	began := time.Now()
	timer := time.AfterFunc(callLimit, func() {
		for l.moved.ago() < callLimit && time.Since(began) < slowCallLimit {
			select {
			case <-time.After(callLimit - l.moved.ago()):
			case <-ctx.Done():
				return
			}
		}
		cancel(context.DeadlineExceeded)
	})
	return ctx, func() {
		timer.Stop()
		cancel(nil)
	}
}

func (p *Pool) connect(ctx context.Context, peer *peer, l *link) (*wire.RPCClient, error) {
	if p.ctx.Err() != nil {
		return nil, net.ErrClosed
	}
	l.mu.Lock()
	if l.dial == nil || l.dial.spent() {
		l.dial = &dial{done: make(chan struct{})}
		go p.dial(l, l.dial, &peer.node)
	}
	d := l.dial
	l.mu.Unlock()
	select {
	case <-d.done:
		return d.caller, d.err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (p *Pool) dial(l *link, d *dial, n *format.Node) {
	defer close(d.done)
	ctx, cancel := context.WithTimeout(p.ctx, dialLimit)
	defer cancel()
	conn, err := p.endpoint.Dial(ctx, n.Addr, n.Key, Service)
	if d.err, d.ended = err, time.Now(); err == nil {
		if p.OnTransfer != nil {
			conn.OnTransfer = func() {
				l.moved.mark()
				p.OnTransfer()
			}
		}
		d.caller = wire.NewRPCClient(conn)
		d.unhook = context.AfterFunc(p.ctx, func() { conn.Close() })
		p.closeWhenIdle(l, d)
	}
}

// closeWhenIdle watches d for as long as it is l's connection. A call is
// pending before it takes l.mu, so none is cut short.
func (p *Pool) closeWhenIdle(l *link, d *dial) {
	time.AfterFunc(p.idle/4, func() {
		l.mu.Lock()
		current := l.dial == d
		idle := current && l.pending.Load() == 0 && l.used.ago() >= p.idle
		if idle {
			l.dial = nil
		}
		l.mu.Unlock()
		if idle {
			d.unhook()
			d.caller.Close()
		} else if current && p.ctx.Err() == nil {
			p.closeWhenIdle(l, d)
		}
	})
}

// spent reports whether it is time for another attempt.
func (d *dial) spent() bool {
	select {
	case <-d.done:
	default:
		return false
	}
	if d.caller != nil {
		if !d.caller.Broken() {
			return false
		}
		d.unhook()
	}
	return time.Since(d.ended) > redialGap
}

// CallPresence makes a call that Holdings answer.
func (p *Pool) CallPresence(n *format.Node, kind wire.Kind, names Names) (Presence, error) {
	return p.callAbout(n, kind, &names, len(names))
}

// CallOffer makes a call of KindOffer.
func (p *Pool) CallOffer(n *format.Node, offers Offers) (Presence, error) {
	return p.callAbout(n, KindOffer, &offers, len(offers))
}

func (p *Pool) callAbout(n *format.Node, kind wire.Kind, questions codec.Value, count int) (Presence, error) {
	var h Presence
	err := p.Call(context.Background(), n, kind, count*len(format.Hash{}), questions, &h)
	if err == nil && len(h.Held) != count {
		err = fmt.Errorf("node %d: %w: %d answers to %d questions", n.ID, codec.ErrMalformed, len(h.Held), count)
	}
	return h, err
}

// Retry calls try, with growing pauses, until it says that it is done or ctx
// ends or the pool is closed. The last error is kept beside ctx's.
func (p *Pool) Retry(ctx context.Context, try func() (done bool, err error)) error {
	var last error
	for pause := 5 * time.Millisecond; ; pause = min(2*pause, 250*time.Millisecond) {
		done, err := try()
		if done {
			return err
		}
		if err != nil && err != ctx.Err() {
			last = err
		}
		select {
		case <-time.After(pause):
		case <-p.ctx.Done():
			return net.ErrClosed
		case <-ctx.Done():
			if last == nil {
				return ctx.Err()
			}
			return fmt.Errorf("%w (last: %v)", ctx.Err(), last)
		}
	}
}
