package socket

import (
	"net"

	"golang.org/x/sys/unix"
)

// Undelivered returns how many of the bytes that were written to c its peer has yet to acknowledge, or 0 if that is not known.
func Undelivered(c net.Conn) (bytes int) {
	if d, ok := c.(*direct); ok {
		_ = d.raw.Control(func(fd uintptr) { bytes, _ = unix.IoctlGetInt(int(fd), unix.SIOCOUTQ) }) // A closed one has none.
	}
	return bytes
}
