package order

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"time"

	"forkguard.dev/forkguard/internal/codec"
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
	donors := []*peer{l.peers[m.donor], l.peers[l.members[rand.IntN(len(l.members))].ID]}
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
	s := newStream(conn)
	defer s.close()
	defer context.AfterFunc(l.ctx, s.close)()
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

func (l *Log) serveSnapshot(conn *wire.Conn) error {
	s := newStream(conn)
	defer s.close()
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
	out := bufio.NewWriterSize(s, snapshotChunk)
	if err := l.cfg.Machine.Snapshot(out); err != nil {
		return err
	}
	return errors.Join(out.Flush(), conn.Send(kindDone, nothing))
}

// A stream carries a snapshot's bytes in frames.
type stream struct {
	conn     *wire.Conn
	watchdog *time.Timer
	unread   []byte
	ended    bool
}

func newStream(conn *wire.Conn) *stream {
	return &stream{conn: conn, watchdog: time.AfterFunc(stallTimeout, func() { conn.Close() })}
}

func (s *stream) close() {
	s.watchdog.Stop()
	s.conn.Close()
}

func (s *stream) Write(b []byte) (n int, err error) {
	for chunk := range slices.Chunk(b, snapshotChunk) {
		s.watchdog.Reset(stallTimeout)
		if err := s.conn.Send(kindData, codec.Func(func(c *codec.Coder) { c.Fixed(chunk) })); err != nil {
			return n, err
		}
		n += len(chunk)
	}
	return n, nil
}

func (s *stream) Read(b []byte) (int, error) {
	for len(s.unread) == 0 {
		if s.ended {
			return 0, io.EOF
		}
		s.watchdog.Reset(stallTimeout)
		kind, body, err := s.conn.Recv()
		if err != nil {
			// Not wrapped: an io.EOF here must not pass for the snapshot's end.
			return 0, fmt.Errorf("the snapshot broke off: %v", err)
		}
		s.unread, s.ended = body, kind == kindDone
	}
	n := copy(b, s.unread)
	s.unread = s.unread[n:]
	return n, nil
}
