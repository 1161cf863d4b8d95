// Package wire carries messages between clients and nodes, and among nodes:
// length-prefixed frames over TLS 1.3, with both ends known by their keys.
package wire

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"slices"
	"sync"

	"forkguard.dev/forkguard/internal/codec"
	"forkguard.dev/forkguard/internal/format"
)

const (
	// MaxFrame is the size of the largest message.
	MaxFrame = 32 << 20
	// maxQueued is how much may wait behind a write before senders block.
	maxQueued = 1 << 20
)

// Connections are many and mostly idle, so they hold no buffer between writes.
var buffers = sync.Pool{New: func() any { return new(buffer) }}

type buffer struct{ bytes []byte }

// A Kind says what a frame holds. Each service numbers its own.
type Kind uint8

// A Conn is an authenticated connection. Any number of goroutines may Send,
// and one may Recv.
type Conn struct {
	Peer    format.PublicKey // proved by the handshake
	Service Service

	socket net.Conn // beneath TLS, so that Close never waits for the peer
	stream io.Writer
	in     *bufio.Reader

	mu      sync.Mutex
	drained sync.Cond
	queued  *buffer
	writing bool
	err     error
}

func newConn(socket net.Conn, stream io.ReadWriter, peer format.PublicKey, s Service) *Conn {
	c := &Conn{Peer: peer, Service: s, socket: socket, stream: stream, in: bufio.NewReader(stream)}
	c.drained.L = &c.mu
	return c
}

// Send writes one frame. Frames sent while a write is under way go out
// together in the next one, so a busy connection makes few system calls.
// It blocks if the peer does not read; Close unblocks it.
func (c *Conn) Send(kind Kind, v codec.Value) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	for c.queued != nil && len(c.queued.bytes) > maxQueued && c.err == nil {
		c.drained.Wait()
	}
	if c.err != nil {
		return c.err
	}
	if c.queued == nil {
		c.queued = buffers.Get().(*buffer)
	}
	b, start := c.queued, len(c.queued.bytes)
	b.bytes = codec.Append(append(b.bytes, 0, 0, 0, 0, byte(kind)), v)
	size := len(b.bytes) - start - 5
	if size > MaxFrame {
		b.bytes = b.bytes[:start]
		return fmt.Errorf("a message of %d bytes is too large to send", size)
	}
	binary.BigEndian.PutUint32(b.bytes[start:], uint32(size))
	if !c.writing {
		c.flush()
	}
	return c.err
}

// flush writes until nothing is queued. It is called with c.mu held.
func (c *Conn) flush() {
	c.writing = true
	for c.queued != nil && c.err == nil {
		out := c.queued
		c.queued = nil
		c.drained.Broadcast()
		c.mu.Unlock()
		_, err := c.stream.Write(out.bytes)
		if out.bytes = out.bytes[:0]; cap(out.bytes) <= 8<<20 {
			buffers.Put(out)
		}
		c.mu.Lock()
		c.err = err
	}
	c.writing = false
	c.drained.Broadcast()
}

// Recv returns the next frame. The caller owns the bytes.
func (c *Conn) Recv() (Kind, []byte, error) {
	prefix, err := c.in.Peek(5)
	if err != nil {
		return 0, nil, err
	}
	size, kind := int(binary.BigEndian.Uint32(prefix)), Kind(prefix[4])
	if size > MaxFrame {
		return 0, nil, fmt.Errorf("%w: a frame of %d bytes", codec.ErrMalformed, size)
	}
	c.in.Discard(5)
	// Memory follows the bytes that arrive, not the size that was announced.
	var body []byte
	for len(body) < size {
		have := len(body)
		more := min(size-have, max(3*have, 2<<20))
		body = slices.Grow(body, more)[:have+more]
		if _, err := io.ReadFull(c.in, body[have:]); err != nil {
			return 0, nil, fmt.Errorf("truncated frame: %w", err)
		}
	}
	return kind, body, nil
}

// Close ends the connection and fails every Send and Recv under way.
func (c *Conn) Close() error { return c.socket.Close() }

// RemoteAddr returns the peer's address, for logs.
func (c *Conn) RemoteAddr() net.Addr { return c.socket.RemoteAddr() }
