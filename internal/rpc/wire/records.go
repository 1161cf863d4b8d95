package wire

import (
	"crypto/tls"
	"net"
	"slices"
	"sync"
)

const (
	// recordBytes is the most that a TLS record carries.
	recordBytes = 16 << 10
	// writeBytes is about as much as the kernel hands to a network card at once.
	writeBytes = 4 * recordBytes
)

// A tlsStream is a TLS connection that writes several records with one system call.
// Go's own makes one for each, which also wakes the peer for each.
type tlsStream struct {
	*tls.Conn
	socket *corkedSocket
}

// newTLSStream takes tls.Client or tls.Server as its side.
func newTLSStream(side func(net.Conn, *tls.Config) *tls.Conn, socket net.Conn, config *tls.Config) tlsStream {
	corked := &corkedSocket{Conn: socket}
	return tlsStream{side(corked, config), corked}
}

// Write is for one goroutine at a time, and must not be called after it has failed.
func (s tlsStream) Write(b []byte) (written int, err error) {
	if len(b) <= recordBytes {
		return s.Conn.Write(b)
	}
	for part := range slices.Chunk(b, writeBytes) {
		s.socket.cork()
		_, sealErr := s.Conn.Write(part)
		if err := s.socket.uncork(); err != nil {
			return written, err
		}
		if sealErr != nil {
			return written, sealErr
		}
		written += len(part)
	}
	return written, nil
}

// A corkedSocket keeps what is written between cork and uncork. It needs a lock because
// TLS can also write while it reads, to answer a change of keys.
type corkedSocket struct {
	net.Conn

	mu   sync.Mutex
	held *buffer // nil unless it is corked
}

var heldRecords = sync.Pool{New: func() any { return new(buffer) }}

func (s *corkedSocket) Write(b []byte) (int, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.held == nil {
		return s.Conn.Write(b)
	}
	s.held.bytes = append(s.held.bytes, b...)
	return len(b), nil
}

func (s *corkedSocket) cork() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.held = heldRecords.Get().(*buffer)
}

func (s *corkedSocket) uncork() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	_, err := s.Conn.Write(s.held.bytes)
	s.held.bytes = s.held.bytes[:0]
	heldRecords.Put(s.held)
	s.held = nil
	return err
}
