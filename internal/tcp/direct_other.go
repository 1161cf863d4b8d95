//go:build !linux

package tcp

import "net"

// Direct returns c as it is on this system.
func Direct(c net.Conn) net.Conn { return c }
