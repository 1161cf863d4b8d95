package socket

import (
	"io"
	"net"
	"os"
	"sync"
	"syscall"
	"time"
)

// Direct returns a connection that takes c's place. One goroutine at a time may read it, and one may write.
func Direct(c net.Conn) net.Conn {
	tcp, ok := c.(*net.TCPConn)
	if !ok {
		return c
	}
	raw, err := tcp.SyscallConn()
	if err != nil {
		return c
	}
	d := &direct{Conn: c, raw: raw}
	d.in.try, d.out.try = d.in.read, d.out.write
	d.tryOnce = func(fd uintptr) bool { d.out.write(fd); return true }
	return d
}

type direct struct {
	net.Conn // closed once there is a member
	raw      syscall.RawConn
	in, out  transfer
	tryOnce  func(fd uintptr) (isOver bool)

	mu        sync.Mutex
	member    *Member // set while nothing reads or writes
	deadlines [2]time.Time
}

const reading, writing = 0, 1

// A transfer is a read or a write under way. It is kept, since a closure would be allocated for each.
type transfer struct {
	try  func(fd uintptr) (isOver bool)
	rest []byte
	err  error
}

func (t *transfer) read(fd uintptr) bool {
	n, err := read(int(fd), t.rest)
	t.rest, t.err = t.rest[n:], err
	return err != syscall.EAGAIN
}

func (t *transfer) write(fd uintptr) bool {
	for t.err = nil; len(t.rest) > 0 && t.err == nil; {
		var n int
		n, t.err = write(int(fd), t.rest)
		t.rest = t.rest[n:]
	}
	return t.err != syscall.EAGAIN
}

// end returns the outcome of a transfer of b, given the poller's error.
func (d *direct) end(t *transfer, op string, b []byte, err error) (int, error) {
	n := len(b) - len(t.rest)
	t.rest = nil
	if polling, ok := err.(*net.OpError); ok {
		polling.Op = op
	} else if t.err != nil {
		err = d.failure(op, os.NewSyscallError(op, t.err))
	}
	return n, err
}

// failure words an error as package net does.
func (d *direct) failure(op string, err error) error {
	if err == nil || err == io.EOF || err == ErrEmpty {
		return err
	}
	return &net.OpError{Op: op, Net: "tcp", Source: d.LocalAddr(), Addr: d.RemoteAddr(), Err: err}
}

func (d *direct) Read(b []byte) (n int, err error) {
	if len(b) == 0 {
		return 0, nil
	}
	if d.member != nil {
		n, err = d.member.read(b)
		err = d.failure("read", err)
	} else {
		d.in.rest = b
		n, err = d.end(&d.in, "read", b, d.raw.Read(d.in.try))
	}
	if n == 0 && err == nil {
		err = io.EOF
	}
	return n, err
}

func (d *direct) Write(b []byte) (int, error) {
	if d.member != nil {
		n, err := d.member.write(b)
		return n, d.failure("write", err)
	}
	d.out.rest = b
	return d.end(&d.out, "write", b, d.raw.Write(d.out.try))
}

func (d *direct) TryWrite(b []byte) int {
	d.out.rest = b
	d.raw.Write(d.tryOnce)
	n := len(b) - len(d.out.rest)
	d.out.rest = nil
	return n
}

func (d *direct) Close() error {
	d.mu.Lock()
	m := d.member
	if m == nil {
		defer d.mu.Unlock()
		return d.Conn.Close()
	}
	d.mu.Unlock()
	return m.close()
}

func (d *direct) SetDeadline(t time.Time) error {
	d.SetReadDeadline(t)
	return d.SetWriteDeadline(t)
}

func (d *direct) SetReadDeadline(t time.Time) error {
	return d.setDeadline(reading, t, d.Conn.SetReadDeadline)
}

func (d *direct) SetWriteDeadline(t time.Time) error {
	return d.setDeadline(writing, t, d.Conn.SetWriteDeadline)
}

func (d *direct) setDeadline(way int, t time.Time, set func(time.Time) error) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.deadlines[way] = t
	if d.member != nil {
		d.member.setDeadline(way, t)
		return nil
	}
	return set(t)
}

// find returns the direct connection beneath any wrappers that have a NetConn method, or nil.
func find(c net.Conn) *direct {
	for {
		switch wrapper := c.(type) {
		case *direct:
			return wrapper
		case interface{ NetConn() net.Conn }:
			c = wrapper.NetConn()
		default:
			return nil
		}
	}
}

// SyscallConn is that of the TCP connection. It is of no use once that is a member of a set.
func (d *direct) SyscallConn() (syscall.RawConn, error) { return d.raw, nil }

// NetConn returns the TCP connection, which is closed once it is a member of a set.
func (d *direct) NetConn() net.Conn { return d.Conn }
