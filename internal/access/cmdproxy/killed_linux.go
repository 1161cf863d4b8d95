package cmdproxy

import (
	"net"
	"time"

	"forkguard.dev/forkguard/internal/access/mount/kernel"
)

// freeIfKilled looks, for as long as c is open, whether the home's host is a killed mount that cannot end.
func freeIfKilled(c net.Conn, home string) {
	time.AfterFunc(time.Second, func() {
		if isOpen := c.SetReadDeadline(time.Time{}) == nil; isOpen {
			kernel.AbortKilled(home)
			freeIfKilled(c, home)
		}
	})
}
