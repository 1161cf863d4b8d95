package raftlog

import (
	"bufio"
	"context"
	"errors"
	"io"
	"time"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/rpc/wire"
)

// restore fetches a snapshot: from the leader, whose history is the cluster's,
// and which holds the entries after it for a while.
func (l *Log) restore() {
	l.mu.Lock()
	m := &l.machine
	need := max(l.entries.base.index, m.offered.index)
	offered := m.offered
	needsSpool := l.awaitingSnapshot() // or else the log itself takes the entries
	if l.leader.known {
		m.snapshotSource = l.leader.id
	}
	leader := l.peers[m.snapshotSource]
	l.mu.Unlock()
	var meanwhile *spool
	if needsSpool {
		meanwhile = l.trySpool(offered)
	}
	if meanwhile != nil {
		defer meanwhile.close()
	}
	err := errors.New("no other node leads")
	if leader != nil {
		err = l.fetchSnapshot(leader, need)
	}
	if err != nil {
		l.cfg.Logger.Warn("cannot get a snapshot", "index", need, "error", err)
		l.mu.Lock()
		m.offered = position{} // if it is still needed, it will be offered again
		l.unlock()
		l.sleep(500 * time.Millisecond)
		return
	}
	durable := l.cfg.Machine.Durable()
	l.cfg.Logger.Info("restored a snapshot", "index", durable)
	l.mu.Lock()
	m.applied, m.durable, m.broken = durable, durable, false
	m.storable = durable
	l.unlock()
	if meanwhile == nil {
		return
	}
	if err := l.applySpool(meanwhile); err != nil {
		l.cfg.Logger.Warn("cannot use the entries that came during the snapshot", "error", err)
	}
}

// trySpool returns nil if there can be no spool. A short snapshot succeeds without.
func (l *Log) trySpool(from position) *spool {
	s, err := l.startSpool(from)
	if err != nil {
		l.cfg.Logger.Warn("cannot keep the entries that come during a snapshot", "error", err)
	}
	return s
}

func (l *Log) fetchSnapshot(p *peer, need uint64) error {
	conn, err := l.dial(p, serviceSnapshot)
	if err != nil {
		return err
	}
	s := l.host.newStream(conn, stallTimeout)
	defer s.Close()
	defer l.host.afterDone(l.ctx, s.Close)()
	if err := conn.Send(kindData, &position{term: 1, index: need}); err != nil {
		return err
	}
	// The Machine is left alone unless something does come.
	in := bufio.NewReader(s)
	if _, err := in.Peek(1); err != nil && err != io.EOF {
		return err
	}
	l.mu.Lock()
	m := &l.machine
	m.broken, m.durable = true, 0
	l.unlock()
	return l.cfg.Machine.Restore(in)
}

// FetchSnapshot has receive read the snapshot of a node, if that is at least as new
// as index. It is for replacing a Machine's state while no Log drives it.
func FetchSnapshot(ctx context.Context, e *wire.Endpoint, from format.Node, index uint64, receive func(io.Reader) error) error {
	dialing, cancel := context.WithTimeout(ctx, dialTimeout<<maxSlowHandshakes)
	defer cancel()
	conn, err := e.Dial(dialing, from.Addr, from.Key, serviceSnapshot)
	if err != nil {
		return err
	}
	s := wire.NewStream(conn, stallTimeout)
	defer s.Close()
	defer context.AfterFunc(ctx, s.Close)()
	if err := conn.Send(kindData, &position{index: index}); err != nil {
		return err
	}
	return receive(s)
}

// Base returns the index of the oldest state from which this log can go on.
func (l *Log) Base() uint64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.entries.base.index
}

// serveSnapshot is sent the least index that will do. A term with it asks for the snapshot of a leader.
func (l *Log) serveSnapshot(p *peer, conn connection) error {
	s := l.host.newStream(conn, stallTimeout)
	defer s.Close()
	var need position
	if _, err := receive(conn, &need); err != nil {
		return err
	}
	l.mu.Lock()
	l.machine.sending++
	broken := l.lacksState()
	unproven := need.term > 0 && !l.leading()
	l.mu.Unlock()
	defer func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.machine.sending--
		p.holdUntil = l.ticks + holdTicks
	}()
	if broken || l.cfg.Machine.Durable() < need.index {
		return errors.New("there is no snapshot that new here")
	}
	if unproven {
		return errors.New("this node does not lead, so its state may be from another history")
	}
	out := bufio.NewWriterSize(s, wire.StreamChunk)
	if err := l.cfg.Machine.Snapshot(out); err != nil {
		return err
	}
	return errors.Join(out.Flush(), s.End())
}
