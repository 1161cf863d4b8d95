// Package wire carries messages between clients and nodes, and among nodes:
// length-prefixed frames over TLS 1.3, with both ends known by their keys.
package wire

import (
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/sys/socket"
)

const (
	// MaxFrame is the size of the largest message.
	MaxFrame = 32 << 20
	// maxQueued is how much may wait behind a write before senders block.
	maxQueued = 1 << 20
	// maxBorrowed is the largest buffer that Borrow uses again.
	maxBorrowed = 2 << 20
	// stallBytes is the least that counts as progress: see LimitStalls.
	stallBytes = 256 << 10
)

// Connections are many and mostly idle, so they hold no buffer between frames.
var (
	buffers  = sync.Pool{New: func() any { return new(buffer) }}
	borrowed = sync.Pool{New: func() any { return new(buffer) }}
)

type buffer struct{ bytes []byte }

// release gives back one of buffers.
func (b *buffer) release() {
	if b.bytes = b.bytes[:0]; cap(b.bytes) <= 8<<20 {
		buffers.Put(b)
	}
}

// A Kind says what a frame holds. Each service numbers its own.
type Kind uint8

// A Conn is an authenticated connection. Any number of goroutines may Send,
// and one may Recv.
type Conn struct {
	Peer       format.PublicKey // proved by the handshake
	Credential []byte           // that the peer has shown, if it is a job
	Service    Service
	Realm      string // that of the Endpoint which dialled
	// Number is its place among those that Serve has accepted. Handlers may start in
	// any order, but a connection dialled after another's handshake has a higher one.
	Number uint64
	// Handshake is how long that took, which is at least one round trip.
	Handshake time.Duration
	// OnTransfer, if set before the first frame, is called for each part of a large frame
	// that is sent or received slowly. A frame that passes at once is no sign of progress,
	// since it may be refused and sent again without end.
	OnTransfer func()

	socket net.Conn // beneath TLS, so that Close never waits for the peer
	stream io.ReadWriter
	prefix [5]byte // of the frame that is being read
	peeked int     // how much of prefix has been read, of a frame that has yet to be received

	progressed atomic.Pointer[time.Time] // when a part of a large frame last arrived
	arrived    atomic.Int64              // how much of the frame that is being read

	untrusted *untrustedSocket // if it was accepted
	open      context.Context  // ends with Close
	closed    context.CancelFunc

	// These belong to whoever is writing.
	stallLimit time.Duration
	deadline   time.Time

	mu      sync.Mutex
	drained sync.Cond
	queued  *buffer
	writing bool
	err     error
}

func newConn(socket net.Conn, stream io.ReadWriter, peer format.PublicKey, s Service) *Conn {
	c := &Conn{Peer: peer, Service: s, socket: socket, stream: stream}
	c.drained.L = &c.mu
	c.open, c.closed = context.WithCancel(context.Background())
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
	if err := c.enqueue(kind, v); err != nil {
		return err
	}
	if !c.writing {
		c.flush()
	}
	return c.err
}

// enqueue is called with c.mu held.
func (c *Conn) enqueue(kind Kind, v codec.Value) error {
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
	return nil
}

// flush writes until nothing is queued. It is called with c.mu held.
func (c *Conn) flush() {
	c.writing = true
	for c.queued != nil && c.err == nil {
		out := c.queued
		c.queued = nil
		c.drained.Broadcast()
		c.mu.Unlock()
		err := c.write(out.bytes)
		out.release()
		c.mu.Lock()
		c.err = err
	}
	c.writing = false
	c.drained.Broadcast()
}

// LimitStalls makes writes fail if the peer takes less than stallBytes in about a
// limit. Call it before any goroutine but the caller's can Send.
func (c *Conn) LimitStalls(limit time.Duration) { c.stallLimit = limit }

func (c *Conn) write(b []byte) error {
	if c.stallLimit == 0 {
		return c.writeFull(b)
	}
	for part := range slices.Chunk(b, stallBytes) {
		if time.Until(c.deadline) < c.stallLimit/2 { // moving it for every write would cost more
			c.deadline = time.Now().Add(c.stallLimit)
			c.socket.SetWriteDeadline(c.deadline)
		}
		if err := c.writeFull(part); err != nil {
			c.Close()
			return err
		}
	}
	return nil
}

// writeFull writes b, in steps if somebody is to be told of them.
func (c *Conn) writeFull(b []byte) error {
	for began := time.Now(); c.OnTransfer != nil && len(b) > progressStep; b = b[progressStep:] {
		if _, err := c.stream.Write(b[:progressStep]); err != nil {
			return err
		}
		c.noteTransfer(began)
	}
	_, err := c.stream.Write(b)
	return err
}

// Peek waits for the next frame, and returns its kind and size. It is still to be received.
func (c *Conn) Peek() (Kind, int, error) {
	if c.peeked < len(c.prefix) {
		n, err := io.ReadFull(c.stream, c.prefix[c.peeked:])
		if c.peeked += n; err != nil {
			return 0, 0, err
		}
	}
	size := int(binary.BigEndian.Uint32(c.prefix[:]))
	if size > MaxFrame {
		return 0, 0, fmt.Errorf("%w: a frame of %d bytes", codec.ErrMalformed, size)
	}
	return Kind(c.prefix[4]), size, nil
}

// Recv returns the next frame. The caller owns the bytes.
func (c *Conn) Recv() (Kind, []byte, error) {
	kind, size, err := c.readPrefix()
	if err != nil {
		return 0, nil, err
	}
	body, err := c.readBody(nil, size)
	return kind, body, err
}

// Borrow calls use with the next frame, whose memory is then wiped and used
// again, unless use asks to keep it.
func (c *Conn) Borrow(use func(Kind, []byte) (keep bool, err error)) error {
	kind, size, err := c.readPrefix()
	if err != nil {
		return err
	}
	b := borrowed.Get().(*buffer)
	if b.bytes, err = c.readBody(b.bytes[:0], size); err != nil {
		return err
	}
	keep, err := use(kind, b.bytes)
	if !keep && cap(b.bytes) <= maxBorrowed {
		clear(b.bytes) // so that whoever held on to a part finds out in the first test
		borrowed.Put(b)
	}
	return err
}

func (c *Conn) readPrefix() (Kind, int, error) {
	kind, size, err := c.Peek()
	c.peeked = 0
	return kind, size, err
}

// readBody fills body. Any more memory follows the bytes that arrive, not the size
// that was announced.
func (c *Conn) readBody(body []byte, size int) ([]byte, error) {
	if c.refuses(size) {
		return nil, errUntrusted
	}
	defer c.arrived.Store(0)
	for len(body) < size {
		have := len(body)
		more := min(size-have, max(3*have, 2<<20))
		body = slices.Grow(body, more)[:have+more]
		if err := c.readFull(body[have:]); err != nil {
			return nil, fmt.Errorf("truncated frame: %w", err)
		}
	}
	return body, nil
}

// progressStep is how much of a large frame counts as a sign that the peer is at work.
const progressStep = 16 << 10

// readFull fills b, and notes the time of each step on the way.
func (c *Conn) readFull(b []byte) error {
	for began := time.Now(); len(b) > progressStep; b = b[progressStep:] {
		if _, err := io.ReadFull(c.stream, b[:progressStep]); err != nil {
			return err
		}
		c.arrived.Add(progressStep)
		c.progressed.Store(new(time.Now()))
		c.noteTransfer(began)
	}
	_, err := io.ReadFull(c.stream, b)
	return err
}

// slowAfter is how long a frame must have been under way to count as slow.
const slowAfter = 500 * time.Millisecond

func (c *Conn) noteTransfer(began time.Time) {
	if c.OnTransfer != nil && time.Since(began) > slowAfter {
		c.OnTransfer()
	}
}

// Arriving returns about how much has come of a large frame that is still being
// read, and when the last part of any such frame came.
func (c *Conn) Arriving() (bytes int, last time.Time) {
	if at := c.progressed.Load(); at != nil {
		last = *at
	}
	return int(c.arrived.Load()), last
}

// Close ends the connection and fails every Send and Recv under way.
func (c *Conn) Close() error {
	c.closed()
	return c.socket.Close()
}

// DiscardOnClose says whether the kernel is to drop what the peer has yet to get, when the connection is
// closed or the process ends. The peer then sees a reset.
func (c *Conn) DiscardOnClose(on bool) { socket.DiscardOnClose(c.socket, on) }

// Context returns one that ends with Close.
func (c *Conn) Context() context.Context { return c.open }

// RemoteAddr returns the peer's address, for logs.
func (c *Conn) RemoteAddr() net.Addr { return c.socket.RemoteAddr() }
