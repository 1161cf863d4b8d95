package cmdproxy

import (
	"net"
	"os"
	"syscall"
)

// A command that serves on a port keeps that open in its own process, and lends it to its host. So the
// port is never free for another account to take while the command moves from one host to the next.

// WithPort returns a request that lends a listening socket, unless that is nil.
func (r Request) WithPort(port *os.File) Request {
	r.port = port
	return r
}

// Port returns the socket that the guest has lent, or nil. It is open until the command ends.
func (r Request) Port() *os.File { return r.port }

// A lender sends a socket along with its first write.
type lender struct {
	*net.UnixConn
	port *os.File
}

func (l *lender) Write(p []byte) (n int, err error) {
	if l.port == nil || len(p) == 0 {
		return l.UnixConn.Write(p)
	}
	raw, err := l.port.SyscallConn()
	if err != nil {
		return 0, err
	}
	l.port = nil
	if err := raw.Control(func(fd uintptr) { _, _, err = l.WriteMsgUnix(p[:1], syscall.UnixRights(int(fd)), nil) }); err != nil {
		return 0, err
	}
	if err != nil {
		return 0, err
	}
	n, err = l.UnixConn.Write(p[1:])
	return n + 1, err
}

// A borrower takes a socket that comes with its first read.
type borrower struct {
	*net.UnixConn
	port    *os.File
	hasRead bool
}

func (b *borrower) Read(p []byte) (int, error) {
	if b.hasRead {
		return b.UnixConn.Read(p)
	}
	b.hasRead = true
	control := make([]byte, syscall.CmsgSpace(4))
	n, size, _, _, err := b.ReadMsgUnix(p, control)
	if err != nil {
		return 0, err
	}
	messages, err := syscall.ParseSocketControlMessage(control[:size])
	if len(messages) == 0 {
		return n, err
	}
	fds, err := syscall.ParseUnixRights(&messages[0])
	for _, fd := range fds {
		b.port.Close() // Only one is expected.
		b.port = os.NewFile(uintptr(fd), "a guest's port")
	}
	return n, err
}
