package wire

import (
	"fmt"
	"io"
	"slices"
	"time"

	"forkguard.dev/forkguard/internal/core/codec"
)

// StreamChunk is the most that one frame of a Stream carries.
const StreamChunk = 256 << 10

const (
	streamData Kind = 0
	streamEnd  Kind = 2
)

// A Stream carries any number of bytes over a connection, and closes that when
// they stop moving.
type Stream struct {
	conn     *Conn
	timeout  time.Duration
	watchdog *time.Timer
	unread   []byte
	ended    bool
}

// NewStream takes over conn, and gives each frame as long as patience.
func NewStream(conn *Conn, patience time.Duration) *Stream {
	return &Stream{conn: conn, timeout: patience, watchdog: time.AfterFunc(patience, func() { conn.Close() })}
}

func (s *Stream) Write(b []byte) (n int, err error) {
	for chunk := range slices.Chunk(b, StreamChunk) {
		s.watchdog.Reset(s.timeout)
		if err := s.conn.Send(streamData, codec.Func(func(c *codec.Coder) { c.Fixed(chunk) })); err != nil {
			return n, err
		}
		n += len(chunk)
	}
	return n, nil
}

// End tells the reader that it has had everything.
func (s *Stream) End() error { return s.conn.Send(streamEnd, Nothing) }

// Read returns io.EOF only after the writer's End.
func (s *Stream) Read(b []byte) (int, error) {
	for len(s.unread) == 0 {
		if s.ended {
			return 0, io.EOF
		}
		s.watchdog.Reset(s.timeout)
		kind, body, err := s.conn.Recv()
		if err != nil {
			// Not wrapped: an io.EOF here must not pass for the end.
			return 0, fmt.Errorf("the stream broke off: %v", err)
		}
		s.unread, s.ended = body, kind == streamEnd
	}
	n := copy(b, s.unread)
	s.unread = s.unread[n:]
	return n, nil
}

// Close closes the connection.
func (s *Stream) Close() {
	s.watchdog.Stop()
	s.conn.Close()
}
