package wire

import (
	"net"
	"sync"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/sys/socket"
)

// TrySend is Send that never waits, so its caller needs no goroutine for the connection. It reports false, and has sent nothing,
// if an earlier frame is still being written, or the connection was not dialled over TCP. A failure shows in the next Send.
func (c *Conn) TrySend(kind Kind, v codec.Value) bool {
	s, ok := c.socket.(*hastySocket)
	if !ok {
		return false
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.writing || c.err != nil || c.enqueue(kind, v) != nil {
		return false
	}
	if len(c.queued.bytes) > maxHasty {
		c.flushInBackground(s)
		return true
	}
	out := c.queued
	c.queued = nil
	s.setHasty(true)
	_, c.err = c.stream.Write(out.bytes)
	out.release()
	if isAllWritten := s.setHasty(false); !isAllWritten {
		c.flushInBackground(s)
	}
	return true
}

// The kernel seldom has room for more than maxHasty bytes, and the rest would have to be copied.
const maxHasty = 256 << 10

// flushInBackground writes what the socket has kept, and then all that is queued. It is called with c.mu held.
func (c *Conn) flushInBackground(s *hastySocket) {
	c.writing = true
	go func() {
		_, err := s.Write(nil)
		c.mu.Lock()
		defer c.mu.Unlock()
		c.err = err
		c.flush()
	}()
}

// A hastySocket lies beneath TLS, which cannot go on after a partial write. While it is hasty,
// it keeps what the kernel has no room for. That goes out first in the next write that may wait.
type hastySocket struct {
	net.Conn
	try socket.TryWriter

	mu      sync.Mutex
	isHasty bool
	kept    []byte
}

// withHaste returns a connection that takes c's place.
func withHaste(c net.Conn) net.Conn {
	if try, ok := c.(socket.TryWriter); ok {
		return &hastySocket{Conn: c, try: try}
	}
	return c
}

func (s *hastySocket) setHasty(on bool) (isAllWritten bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.isHasty = on
	return len(s.kept) == 0
}

func (s *hastySocket) Write(b []byte) (int, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.isHasty {
		taken := 0
		if len(s.kept) == 0 {
			taken = s.try.TryWrite(b)
		}
		s.kept = append(s.kept, b[taken:]...)
		return len(b), nil
	}
	if kept := s.kept; len(kept) > 0 {
		s.kept = nil
		if _, err := s.Conn.Write(kept); err != nil || len(b) == 0 {
			return 0, err
		}
	}
	return s.Conn.Write(b)
}

// NetConn returns the connection beneath.
func (s *hastySocket) NetConn() net.Conn { return s.Conn }
