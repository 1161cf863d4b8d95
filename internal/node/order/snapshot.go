package order

import (
	"bufio"
	"errors"
	"io"
	"time"

	"forkguard.dev/forkguard/internal/wire"
)

// restore fetches a snapshot: from the leader, which holds the entries after it
// for a while, or failing that from anyone.
func (l *Log) restore() {
	l.mu.Lock()
	m := &l.machine
	need := max(l.entries.base.index, m.offered)
	if l.leader.known {
		m.donor = l.leader.id
	}
	donors := []*peer{l.peers[m.donor], l.peers[l.members[l.pick(len(l.members))].ID]}
	l.mu.Unlock()
	err := errors.New("there is no other node")
	for _, p := range donors {
		if p != nil && err != nil {
			err = l.fetchSnapshot(p, need)
		}
	}
	if err != nil {
		l.cfg.Logger.Warn("cannot get a snapshot", "index", need, "error", err)
		l.mu.Lock()
		m.offered = 0 // if it is still needed, it will be offered again
		l.unlock()
		l.sleep(500 * time.Millisecond)
		return
	}
	durable := l.cfg.Machine.Durable()
	l.cfg.Logger.Info("restored a snapshot", "index", durable)
	l.mu.Lock()
	defer l.unlock()
	m.applied, m.durable, m.broken = durable, durable, false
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
	l.mu.Lock()
	l.machine.broken, l.machine.durable = true, 0
	l.unlock()
	return l.cfg.Machine.Restore(in)
}

func (l *Log) serveSnapshot(conn connection) error {
	s := l.host.newStream(conn, stallTimeout)
	defer s.Close()
	var need position
	if _, err := receive(conn, &need); err != nil {
		return err
	}
	l.mu.Lock()
	l.machine.sending++
	broken := l.machine.broken
	l.mu.Unlock()
	defer func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.machine.sending--
		l.machine.holdUntil = l.ticks + holdTicks
	}()
	if broken || l.cfg.Machine.Durable() < need.index {
		return errors.New("there is no snapshot that new here")
	}
	out := bufio.NewWriterSize(s, wire.StreamChunk)
	if err := l.cfg.Machine.Snapshot(out); err != nil {
		return err
	}
	return errors.Join(out.Flush(), s.End())
}
