package tcp

import (
	"cmp"
	"io"
	"net"
	"sync"
	"syscall"
	"unsafe"
)

// Direct has a TCP connection read and write without telling Go's scheduler, and
// returns any other as it is.
//
// Those calls never block, but they last long enough for the scheduler to give the
// processor away, and the caller then queues for another behind everyone else.
func Direct(c net.Conn) net.Conn {
	socket, ok := c.(*net.TCPConn)
	if !ok {
		return c
	}
	raw, err := socket.SyscallConn()
	if err != nil {
		return c
	}
	d := &direct{Conn: c, raw: raw}
	d.in.try, d.out.try = d.in.read, d.out.write
	return d
}

type direct struct {
	net.Conn
	raw     syscall.RawConn
	in, out transfer
}

// A transfer is one Read or Write. A closure would do, but be garbage each time.
type transfer struct {
	mu    sync.Mutex
	try   func(fd uintptr) (over bool)
	bytes []byte
	done  int
	errno syscall.Errno
}

func (d *direct) Read(p []byte) (int, error) {
	n, err := d.in.run(d.raw.Read, p, "read")
	if n == 0 && len(p) > 0 {
		err = cmp.Or(err, io.EOF)
	}
	return n, err
}

func (d *direct) Write(p []byte) (int, error) { return d.out.run(d.raw.Write, p, "write") }

func (t *transfer) run(whenReady func(func(uintptr) bool) error, p []byte, name string) (int, error) {
	if len(p) == 0 {
		return 0, nil
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.bytes, t.done = p, 0
	err := whenReady(t.try)
	if t.bytes = nil; err == nil && t.errno != 0 {
		err = &net.OpError{Op: name, Net: "tcp", Err: t.errno}
	}
	return t.done, err
}

func (t *transfer) read(fd uintptr) bool {
	t.call(syscall.SYS_RECVFROM, fd)
	return t.errno != syscall.EAGAIN
}

func (t *transfer) write(fd uintptr) bool {
	for t.call(syscall.SYS_SENDTO, fd); t.errno == 0 && t.done < len(t.bytes); {
		t.call(syscall.SYS_SENDTO, fd)
	}
	return t.errno != syscall.EAGAIN
}

func (t *transfer) call(trap, fd uintptr) {
	rest := t.bytes[t.done:]
	n, _, errno := syscall.RawSyscall6(trap, fd, uintptr(unsafe.Pointer(&rest[0])), uintptr(len(rest)), syscall.MSG_NOSIGNAL, 0, 0)
	if t.errno = errno; errno == 0 {
		t.done += int(n)
	}
}
