package memnet

import (
	"bytes"
	"io"
	"net"
	"os"
	"sync"
	"syscall"
	"time"
)

// A stream is one direction of a connection.
type stream struct {
	mu                          sync.Mutex
	changed                     sync.Cond
	packets                     []packet
	readerClosed, writerClosed  bool
	readDeadline, writeDeadline time.Time
}

type packet struct {
	data    []byte // nil at the end of the stream
	arrives time.Time
}

func newStream() *stream {
	s := new(stream)
	s.changed.L = &s.mu
	return s
}

func (s *stream) change(do func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	do()
	s.changed.Broadcast()
}

// wait returns after a change, or at a time if that is not zero.
func (s *stream) wait(until time.Time) {
	if !until.IsZero() {
		defer time.AfterFunc(time.Until(until), func() { s.change(func() {}) }).Stop()
	}
	s.changed.Wait()
}

func (s *stream) send(data []byte) {
	s.packets = append(s.packets, packet{data, time.Now().Add(Latency)})
}

func hasCome(t time.Time) bool { return !t.IsZero() && !time.Now().Before(t) }

type conn struct {
	in, out       *stream
	local, remote net.Addr
}

func (c *conn) Read(p []byte) (int, error) {
	s := c.in
	s.mu.Lock()
	defer s.mu.Unlock()
	for {
		switch {
		case s.readerClosed:
			return 0, c.failure("read", net.ErrClosed)
		case hasCome(s.readDeadline):
			return 0, c.failure("read", os.ErrDeadlineExceeded)
		case len(s.packets) == 0:
			s.wait(s.readDeadline)
		case !hasCome(s.packets[0].arrives):
			s.wait(s.packets[0].arrives)
		case s.packets[0].data == nil:
			return 0, io.EOF
		default:
			first := &s.packets[0]
			n := copy(p, first.data)
			if first.data = first.data[n:]; len(first.data) == 0 {
				*first = packet{}
				s.packets = s.packets[1:]
			}
			return n, nil
		}
	}
}

func (c *conn) Write(p []byte) (n int, err error) {
	s := c.out
	s.change(func() {
		switch {
		case s.writerClosed:
			err = c.failure("write", net.ErrClosed)
		case hasCome(s.writeDeadline):
			err = c.failure("write", os.ErrDeadlineExceeded)
		case s.readerClosed:
			err = c.failure("write", syscall.EPIPE)
		case len(p) > 0:
			s.send(bytes.Clone(p))
			n = len(p)
		}
	})
	return n, err
}

func (c *conn) Close() error {
	c.in.change(func() { c.in.readerClosed, c.in.packets = true, nil })
	c.out.change(func() {
		c.out.writerClosed = true
		c.out.send(nil)
	})
	return nil
}

func (c *conn) failure(op string, err error) error {
	return &net.OpError{Op: op, Net: "tcp", Source: c.local, Addr: c.remote, Err: err}
}

func (c *conn) LocalAddr() net.Addr  { return c.local }
func (c *conn) RemoteAddr() net.Addr { return c.remote }

func (c *conn) SetDeadline(t time.Time) error {
	c.SetReadDeadline(t)
	return c.SetWriteDeadline(t)
}

func (c *conn) SetReadDeadline(t time.Time) error {
	c.in.change(func() { c.in.readDeadline = t })
	return nil
}

func (c *conn) SetWriteDeadline(t time.Time) error {
	c.out.change(func() { c.out.writeDeadline = t })
	return nil
}
