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

// restore fetches a snapshot: from the leader, which holds the entries after it
// for a while, or failing that from anyone.
func (l *Log) restore() {
	l.mu.Lock()
	m := &l.machine
	need := max(l.entries.base.index, m.offered.index)
	offered := m.offered
	needsSpool := l.awaitingSnapshot() // or else the log itself takes the entries
	if l.leader.known {
		m.snapshotSource = l.leader.id
	}
	donors := []*peer{l.peers[m.snapshotSource], l.peers[l.members[l.pick(len(l.members))].ID]}
	l.mu.Unlock()
	var meanwhile *spool
	if needsSpool {
		meanwhile = l.trySpool(offered)
	}
	if meanwhile != nil {
		defer meanwhile.close()
	}
	err := errors.New("there is no other node")
	for _, p := range donors {
		if p != nil && err != nil {
			err = l.fetchSnapshot(p, need)
		}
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
	term := l.stateTerm()
	l.mu.Lock()
	m.applied, m.durable, m.broken = durable, durable, false
	m.storable = durable
	m.appliedTerm = term
	m.digest = l.digest()
	l.forgetVerdicts()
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
	// A survivor that lacks its state had none to compare, so its leader may be from any history.
	doubtsLeader := len(l.cfg.Lost) > 0 && !l.cfg.TrustDisk && l.cfg.KnowsLostState != nil && l.cfg.KnowsLostState()
	l.mu.Lock()
	doubtsLeader = doubtsLeader && l.lacksState() && l.outlivesLost()
	mustExtend := l.cfg.Extend != nil && (doubtsLeader || !l.takesForLeader(p))
	refused := mustExtend && p.foreign
	survivesWithoutState := l.lacksState() && l.outlivesLost() && !l.leader.known
	awaitsLeader := l.awaitsLeader()
	if mustExtend { // an older state of this node's own history would look foreign
		need = max(need, l.machine.applied)
	}
	request := position{index: need}
	if !l.takesForLeader(p) && !l.cfg.TrustDisk {
		request.term = l.leadersTerm()
	}
	l.mu.Unlock()
	if refused {
		return ErrOtherHistory
	}
	if mustExtend && awaitsLeader {
		return errors.New("this node has lost its ledger, and takes no other until there is a leader")
	}
	if mustExtend && survivesWithoutState && !l.mayReplaceLostState() {
		return errNothingToCompare
	}
	conn, err := l.dial(p, serviceSnapshot)
	if err != nil {
		return err
	}
	s := l.host.newStream(conn, stallTimeout)
	defer s.Close()
	defer l.host.afterDone(l.ctx, s.Close)()
	if err := conn.Send(kindData, &request); err != nil {
		return err
	}
	// The Machine is left alone unless something does come.
	in := bufio.NewReader(s)
	if _, err := in.Peek(1); err != nil && err != io.EOF {
		return err
	}
	l.mu.Lock()
	m := &l.machine
	wasBroken := m.broken
	m.broken, m.durable = true, 0
	l.unlock()
	if !mustExtend {
		return l.cfg.Machine.Restore(in)
	}
	err = l.cfg.Extend(in, m.digest)
	if errors.Is(err, ErrOtherHistory) {
		l.mu.Lock()
		m.broken = wasBroken
		l.noteForeignDonor(p)
		l.unlock()
	}
	return err
}

// takesForLeader reports whether p's history is the right one because p leads.
// A node that a feed has told to fetch a snapshot knows of that only from p's report.
func (l *Log) takesForLeader(p *peer) bool {
	if l.leader.known {
		return l.leader.id == p.id
	}
	return p.report != nil && p.report.leading && !l.outlivesLost()
}

// leadersTerm returns the term of the leader whose entries a snapshot must lead up to, or 0 if there is none.
func (l *Log) leadersTerm() uint64 {
	if l.leader.known {
		return l.leader.term
	}
	if p := l.peers[l.machine.snapshotSource]; p != nil && l.takesForLeader(p) && l.ticks-p.reported < staleTicks {
		return p.report.term
	}
	return 0
}

// followsLeader reports whether a leader of at least a term has accepted this node's log, and that log reaches its state.
// A node that was away while the others went back to old disks mostly fails one of the two.
func (l *Log) followsLeader(term uint64) bool {
	return l.leader.known && l.leader.term >= term && l.machine.applied <= l.hard.commit
}

// awaitsLeader reports whether a node that lacks its state puts off getting another.
// It can vote and be elected without one, unless its log needs a snapshot too.
func (l *Log) awaitsLeader() bool {
	overruled := l.outlivesLost() || l.cfg.TrustDisk
	return l.lacksState() && !l.leader.known && !l.awaitingSnapshot() && !overruled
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

// serveSnapshot is sent the least index that will do. A term with it asks for the history of that term's leader.
func (l *Log) serveSnapshot(p *peer, conn connection) error {
	s := l.host.newStream(conn, stallTimeout)
	defer s.Close()
	var need position
	if _, err := receive(conn, &need); err != nil {
		return err
	}
	l.mu.Lock()
	l.machine.sending++
	broken := l.machine.broken
	unproven := need.term > 0 && !l.followsLeader(need.term)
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
		return errors.New("this node does not follow the leader yet, so its state may be from another history")
	}
	out := bufio.NewWriterSize(s, wire.StreamChunk)
	if err := l.cfg.Machine.Snapshot(out); err != nil {
		return err
	}
	return errors.Join(out.Flush(), s.End())
}
