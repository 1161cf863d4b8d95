//go:build unix

package cmdproxy

import (
	"os"
	"syscall"
)

// LendsPorts says whether a guest can lend a port on this system.
const LendsPorts = true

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
