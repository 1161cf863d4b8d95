package backup

import (
	"context"
	"fmt"
	"io"
	"slices"
	"time"

	"forkguard.dev/forkguard/internal/codec"
	"forkguard.dev/forkguard/internal/format"
	"forkguard.dev/forkguard/internal/wire"
)

// Service sends a node's ledger, in frames. The ledger marks its own end.
const Service wire.Service = "forkguard1/backup"

const (
	frameBytes   = 256 << 10
	dialTimeout  = 5 * time.Second
	stallTimeout = 30 * time.Second
)

// A stream is closed when it stops moving.
type stream struct {
	conn     *wire.Conn
	watchdog *time.Timer
	unread   []byte
	progress func(int64)
}

func newStream(conn *wire.Conn) *stream {
	return &stream{conn: conn, watchdog: time.AfterFunc(stallTimeout, func() { conn.Close() })}
}

func (s *stream) Write(b []byte) (int, error) {
	for frame := range slices.Chunk(b, frameBytes) {
		s.watchdog.Reset(stallTimeout)
		if err := s.conn.Send(0, codec.Func(func(c *codec.Coder) { c.Fixed(frame) })); err != nil {
			return 0, err
		}
	}
	return len(b), nil
}

func (s *stream) Read(b []byte) (n int, err error) {
	for len(s.unread) == 0 {
		s.watchdog.Reset(stallTimeout)
		if _, s.unread, err = s.conn.Recv(); err != nil {
			return 0, fmt.Errorf("the node is not ready, does not know this key, or broke off: %v", err)
		}
		s.progress(int64(len(s.unread)))
	}
	n = copy(b, s.unread)
	s.unread = s.unread[n:]
	return n, nil
}

// Serve answers a connection from another node's key with what write writes.
func Serve(conn *wire.Conn, write func(io.Writer) error) error {
	s := newStream(conn)
	defer s.watchdog.Stop()
	defer conn.Close()
	return write(s)
}

func fetch(ctx context.Context, e *wire.Endpoint, n format.Node, read func(io.Reader) error, progress func(int64)) error {
	dialing, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	conn, err := e.Dial(dialing, n.Addr, n.Key, Service)
	if err != nil {
		return err
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	s := newStream(conn)
	defer s.watchdog.Stop()
	s.progress = progress
	return read(s)
}
