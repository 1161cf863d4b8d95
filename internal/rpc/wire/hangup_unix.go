//go:build unix

package wire

import (
	"net"
	"syscall"
)

// hasHungUp reports whether a socket is known to bring nothing more. It does not wait.
func hasHungUp(socket net.Conn) bool {
	system, ok := socket.(syscall.Conn)
	if !ok {
		return false
	}
	raw, err := system.SyscallConn()
	if err != nil {
		return true
	}
	var ended bool
	err = raw.Control(func(fd uintptr) {
		n, _, err := syscall.Recvfrom(int(fd), make([]byte, 1), syscall.MSG_PEEK|syscall.MSG_DONTWAIT)
		ended = err == nil && n == 0 || err == syscall.ECONNRESET
	})
	return ended || err != nil
}
