package raftlog

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/rpc/wire"
)

const (
	maxLinkQueue   = 64 << 20
	maxLinkFrame   = 1 << 20  // unless one message is larger
	maxPush        = 64 << 10 // larger frames are better encrypted side by side
	dialTimeout    = time.Second
	redialInterval = 20 * time.Millisecond
	probeInterval  = 200 * time.Millisecond
	probeTimeout   = 1500 * time.Millisecond
	// A probe that confirms at least telltaleSize bytes shows how fast the link is.
	telltaleSize = 64 << 10
	maxSlowness  = 6
	// maxSlowHandshakes is how often dialTimeout may be doubled. The peer gives a handshake five seconds.
	maxSlowHandshakes = 2
)

// A peer is another member.
type peer struct {
	id   format.NodeID
	node atomic.Pointer[format.Node]
	// Entries and items have links of their own, so that a large one does not
	// hold up the heartbeats.
	bulk, control link
	// slowHandshakes is how often the time allowed for a dial has been doubled.
	slowHandshakes atomic.Int32

	// Under Log.mu:
	heard          int      // on the leader, the tick of its last answer in this term, or 0
	promoted       int      // the tick at which this node made it a voter
	changed        int      // the tick at which this node last learnt of a change to its state
	appended       position // on the leader, its term, and the index after which it last sent entries
	synced         position // its last acknowledgement: see commit.go
	report         *peerReport
	reported       int  // the tick of that report
	answered       bool // it has answered this process, and so knows its address
	shutdownNotice *shutdownNotice
	fence          position // the latest that this node has given it
	polledInTerm   uint64   // the last term in which it asked after this node had stepped down

	reached  *format.Node // its record when a link last got through: see move.go
	wentBack bool         // a link may be using that, though it has moved

	holdUntil int // the tick until which the entries after its snapshot are kept for it

	delays     recentDelays // what it would add as the leader: see delay.go
	delayHeard time.Time
}

// A link is a connection in each direction, on which messages arrive in order
// and at most once, or not at all.
type link struct {
	service wire.Service
	wake    signal     // nil until something is sent
	inbound connection // under Log.mu
	number  uint64     // of inbound

	roundTrip atomic.Int64 // how long the last probe took, or 0 without a connection
	least     atomic.Int64 // about the shortest of the recent ones

	mu     sync.Mutex
	queue  messages
	queued int
	hangUp context.CancelFunc // ends the outbound connection, if there has been one
	// idle is the outbound connection while its writer has nothing to do. Whoever brings an event may then write to it: see push.
	idle        connection
	probed      time.Time // when the last probe was sent
	unconfirmed int       // the bytes since then
	// slowness is how often the time allowed for bytes has been doubled. With a fixed time,
	// a slow network or processor would have the same frame given up and sent again for ever.
	slowness int
}

func (k *link) lastRoundTrip() time.Duration  { return time.Duration(k.roundTrip.Load()) }
func (k *link) leastRoundTrip() time.Duration { return time.Duration(k.least.Load()) }

// A probe asks the peer to confirm what was sent to it.
type probe struct {
	sent time.Time
	size int // of what was sent since the probe before
}

// patience returns how long the confirmation of size bytes may take.
func (k *link) patience(size int) time.Duration {
	k.mu.Lock()
	defer k.mu.Unlock()
	return probeTimeout + transferTime(size)<<k.slowness
}

// timedOut gives the next probes more time.
func (k *link) timedOut(p *probe) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if p != nil && p.size >= telltaleSize {
		k.slowness = min(k.slowness+2, maxSlowness)
	}
}

// confirmed notes the round trip, and gives the next probes less time, if that would have been plenty for p.
func (k *link) confirmed(p *probe, now time.Time) {
	if p == nil {
		return
	}
	took := int64(max(now.Sub(p.sent), 1))
	least := cmp.Or(k.least.Load(), took)
	k.least.Store(min(took, least+least/64))
	k.roundTrip.Store(took)
	k.mu.Lock()
	defer k.mu.Unlock()
	if p.size >= telltaleSize && 4*now.Sub(p.sent) < transferTime(p.size)<<k.slowness {
		k.slowness = max(k.slowness-1, 0)
	}
}

func newPeer(n format.Node) *peer {
	p := &peer{id: n.ID, bulk: link{service: serviceBulk}, control: link{service: serviceControl}}
	p.node.Store(&n)
	return p
}

// update takes a peer's new record. If it has moved, the process at its old address
// may still run, and must no longer be heard or told anything as that node.
func (p *peer) update(n format.Node) {
	old := p.node.Swap(&n)
	if old.Addr != n.Addr || old.Key != n.Key {
		p.disconnect()
	}
}

func (p *peer) disconnect() {
	p.control.disconnect()
	p.bulk.disconnect()
}

func (k *link) disconnect() {
	if k.inbound != nil {
		k.inbound.Close()
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	k.idle = nil
	if k.hangUp != nil {
		k.hangUp()
	}
}

// send queues m, unless too much is waiting for that peer.
func (l *Log) send(to format.NodeID, m message) bool {
	k := l.enqueue(to, m)
	if k != nil {
		k.wake.raise()
	}
	return k != nil
}

// sendAtUnlock is send for the messages that every entry waits for. To wake a link's
// writer costs more than the write, so unlock tries that itself, once it has let go of l.mu.
func (l *Log) sendAtUnlock(to format.NodeID, m message) bool {
	k := l.enqueue(to, m)
	if k != nil && !slices.Contains(l.unpushed, k) {
		l.unpushed = append(l.unpushed, k)
	}
	return k != nil
}

// unlockAndPush lets go of l.mu, and then pushes what sendAtUnlock has queued.
func (l *Log) unlockAndPush() {
	links := append(make([]*link, 0, 2*MaxVoters), l.unpushed...)
	l.unpushed = l.unpushed[:0]
	l.mu.Unlock()
	for _, k := range links {
		k.push(l.host.now())
	}
}

// push writes the queue if that takes no waiting, and else leaves it to the writer. So it does when a probe is due.
func (k *link) push(now time.Time) {
	k.mu.Lock()
	defer k.mu.Unlock()
	switch {
	case len(k.queue) == 0:
	case k.idle != nil && k.queued <= maxPush && now.Sub(k.probed) <= probeInterval && k.idle.TrySend(kindData, &k.queue):
		k.unconfirmed += k.queued
		clear(k.queue)
		k.queue, k.queued = k.queue[:0], 0
	default:
		k.wake.raise()
	}
}

// enqueue returns the link that has taken m, or nil.
func (l *Log) enqueue(to format.NodeID, m message) *link {
	p := l.peers[to]
	if p == nil || l.ctx.Err() != nil {
		return nil
	}
	if m.report != nil {
		m.report.to = to
	}
	k := &p.control
	if m.bulky() {
		k = &p.bulk
	}
	if k.wake == nil {
		k.wake = newSignal()
		l.host.spawn(&l.running, func() { l.linkLoop(p, k) })
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.queued+m.size() > maxLinkQueue {
		return nil
	}
	k.queue, k.queued = append(k.queue, m), k.queued+m.size()
	return k
}

// setIdle lets others write to conn, unless it is nil or has been hung up.
func (k *link) setIdle(ctx context.Context, conn connection) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.idle = conn; ctx.Err() != nil {
		k.idle = nil
	}
}

// countFrame returns the probe that a frame of that size should be, or nil.
func (k *link) countFrame(size int, mayProbe bool, now time.Time) *probe {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.unconfirmed += size
	if isDue := size > maxLinkFrame || now.Sub(k.probed) > probeInterval; !isDue || !mayProbe {
		return nil
	}
	p := &probe{now, k.unconfirmed}
	k.probed, k.unconfirmed = now, 0
	return p
}

// take removes a frame's worth of messages from the queue. Nothing is pushed until the next setIdle.
func (k *link) take() (ms messages, size int) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.idle = nil
	n := 0
	for ; n < len(k.queue) && size < maxLinkFrame; n++ {
		size += k.queue[n].size()
	}
	ms, k.queue, k.queued = k.queue[:n], k.queue[n:], k.queued-size
	if len(k.queue) == 0 {
		k.queue = nil
	} else {
		k.wake.raise()
	}
	return ms, size
}

func (p *peer) dialPatience() time.Duration { return dialTimeout << p.slowHandshakes.Load() }

func (l *Log) dial(p *peer, s wire.Service) (connection, error) {
	return l.dialAt(p, p.node.Load(), s)
}

// dialAt gives more time next to a peer that is there but slow. One that cannot be reached
// gets none, as a new attempt notices a mended network sooner than TCP's retries do.
func (l *Log) dialAt(p *peer, at *format.Node, s wire.Service) (connection, error) {
	began := l.host.now()
	slowness := p.slowHandshakes.Load()
	ctx, cancel := l.host.withTimeout(l.ctx, p.dialPatience())
	defer cancel()
	conn, err := l.host.dial(ctx, at, s)
	switch {
	case errors.Is(err, wire.ErrSlowHandshake):
		p.slowHandshakes.Store(min(slowness+1, maxSlowHandshakes))
	case err != nil || l.host.now().Sub(began) < dialTimeout/2:
		p.slowHandshakes.Store(0)
	}
	return conn, err
}

func (l *Log) linkLoop(p *peer, k *link) {
	for l.await(k.wake) {
		ctx, hangUp := context.WithCancel(l.ctx)
		k.mu.Lock()
		k.hangUp = hangUp
		k.mu.Unlock()
		if conn, err := l.dialLink(ctx, p, k); err == nil {
			k.wake.raise()
			l.writeLink(ctx, k, conn)
		}
		hangUp()
		k.mu.Lock()
		k.queue, k.queued = nil, 0
		k.probed, k.unconfirmed = time.Time{}, 0
		k.mu.Unlock()
		l.mu.Lock()
		l.raft.ReportUnreachable(raftID(p.id))
		l.unlock()
		l.sleep(redialInterval)
	}
}

// writeLink writes k's queue to conn until that breaks. After a partition TCP can
// take many seconds to try again, so a link that confirms nothing is given up.
func (l *Log) writeLink(ctx context.Context, k *link, conn connection) {
	ctx, broken := context.WithCancel(ctx)
	defer broken()
	l.host.afterDone(ctx, func() { conn.Close() })
	var probing atomic.Pointer[probe]
	watchdog := l.host.afterFunc(time.Hour, func() {
		k.timedOut(probing.Load())
		broken()
	})
	defer watchdog.Stop()
	// No probe can follow a frame that the socket does not take.
	blocked := l.host.afterFunc(time.Hour, broken)
	defer blocked.Stop()
	l.host.spawn(&l.running, func() {
		defer broken()
		defer k.roundTrip.Store(0)
		for _, err := receive(conn, wire.Nothing); err == nil; _, err = receive(conn, wire.Nothing) {
			watchdog.Stop()
			k.confirmed(probing.Swap(nil), l.host.now())
		}
	})
	defer k.setIdle(ctx, nil)
	for ; l.host.await(ctx, k.wake); k.setIdle(ctx, conn) {
		ms, size := k.take()
		if ctx.Err() != nil {
			return // The peer may have moved, and conn is only closed in the background.
		}
		if len(ms) == 0 {
			continue
		}
		kind := kindData
		if p := k.countFrame(size, probing.Load() == nil, l.host.now()); p != nil {
			probing.Store(p)
			watchdog.Reset(k.patience(p.size))
			kind = kindProbe
		}
		blocked.Reset(stallTimeout + k.patience(size))
		if conn.Send(kind, &ms) != nil {
			return
		}
		blocked.Stop()
	}
}

// transferTime is how long size bytes may take on the slowest network expected.
func transferTime(size int) time.Duration { return time.Duration(size) * time.Second / (2 << 20) }

// adopt makes conn the link's connection, unless a later one has overtaken it.
// Then it may be from a process that has died, whose word is void.
func (l *Log) adopt(k *link, conn connection, number uint64) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if k.inbound != nil {
		if number < k.number {
			return false
		}
		k.inbound.Close()
	}
	k.inbound = conn
	k.number = number
	return true
}

var errSuperseded = errors.New("superseded")

func (l *Log) serveLink(p *peer, k *link, conn connection, number uint64) error {
	if !l.adopt(k, conn, number) {
		return errSuperseded
	}
	for {
		var ms messages
		kind, err := receive(conn, &ms)
		if err != nil {
			l.linkLost(p, k, conn)
			return err
		}
		if !l.deliver(p, k, conn, ms) {
			return errSuperseded
		}
		if kind == kindProbe {
			conn.Send(kindDone, wire.Nothing)
		}
	}
}

func (l *Log) deliver(p *peer, k *link, conn connection, ms messages) bool {
	l.mu.Lock()
	defer l.unlock()
	if k.inbound != conn || !l.isPeer(*p.node.Load()) {
		return false
	}
	for _, m := range ms {
		l.handleMessage(p, m)
	}
	return true
}

func (l *Log) handleMessage(p *peer, m message) {
	switch {
	case m.raft != nil:
		l.receiveRaft(p, m.raft)
	case m.syncedIndex != nil:
		p.synced = *m.syncedIndex
	case m.recoveryRequest != nil:
		p.synced = position{}
		l.answerRecoveryRequest(p, m.recoveryRequest)
	case m.report != nil:
		l.receiveReport(p, m.report)
	case m.roster != nil:
		l.receiveRoster(*m.roster)
	case m.shutdownNotice != nil:
		l.receiveShutdownNotice(p, *m.shutdownNotice)
	case m.delay != nil:
		l.receiveDelay(p, m.delay)
	case l.leading():
		l.batch.gather(p.id, m.item, l.host.now())
	}
}

// linkLost starts an election at once if it was the leader that hung up. If the
// leader lives, the other voters still hear it and refuse.
func (l *Log) linkLost(p *peer, k *link, conn connection) {
	l.mu.Lock()
	defer l.unlock()
	if k.inbound == conn && l.leader.known && l.leader.id == p.id && l.source == nil {
		l.forgetLeader()
		l.replaceLeader(p.id)
	}
	if k == &p.bulk && l.leader.id == p.id && l.fastElectionTicks == electionTicks {
		l.campaignEarly() // its last entries are in, so the first turn need not wait for a tick
	}
}
