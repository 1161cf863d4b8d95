package raftlog

import (
	"bufio"
	"errors"
	"io"
	"time"

	"forkguard.dev/forkguard/internal/rpc/wire"
)

// restore fetches a snapshot: from the leader, whose history is the cluster's,
// and which holds the entries after it for a while. If the Machine takes longer than
// that, it is given another, and then has only the time between the two to make up for.
func (l *Log) restore() {
	l.mu.Lock()
	m := &l.machine
	need := max(l.entries.base.index, m.offered.index)
	if l.leader.known {
		m.snapshotSource = l.leader.id
	}
	leader := l.peers[m.snapshotSource]
	l.mu.Unlock()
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
	l.audit.borrowed = true
	l.unlock()
}

func (l *Log) fetchSnapshot(p *peer, need uint64) error {
	conn, err := l.dial(p, serviceSnapshot)
	if err != nil {
		return err
	}
	s := l.host.newStream(conn, stallTimeout)
	defer s.Close()
	defer l.host.afterDone(l.ctx, s.Close)()
	if err := conn.Send(kindData, &position{index: need}); err != nil {
		return err
	}
	// The Machine is left alone unless something does come.
	in := bufio.NewReader(s)
	if _, err := in.Peek(1); err != nil && err != io.EOF {
		return err
	}
	if err := l.SalvageParcels(); err != nil {
		return err
	}
	l.mu.Lock()
	m := &l.machine
	m.broken, m.durable = true, 0
	l.unlock()
	if err := l.cfg.Machine.Restore(in); err != nil {
		return err
	}
	return l.SalvageParcels() // a voter may have taken more entries meanwhile
}

// Base returns the index of the oldest state from which this log can go on.
func (l *Log) Base() uint64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.entries.base.index
}

// serveSnapshot is sent the least index that will do. Only a leader gives a snapshot.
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
	isVoter := l.voters.has(p.id) || l.nextVoters().has(p.id) // the first entry may need its acknowledgement
	unproven := !l.leading() || l.audit.owed && !isVoter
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
		return errors.New("this node is not a confirmed leader, so its state may be from another history")
	}
	out := bufio.NewWriterSize(s, wire.StreamChunk)
	if err := l.cfg.Machine.Snapshot(out); err != nil {
		return err
	}
	return errors.Join(out.Flush(), s.End())
}
