package cmdproxy

import (
	"net"
	"os"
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

// A borrower takes a socket that comes with its first read.
type borrower struct {
	*net.UnixConn
	port    *os.File
	hasRead bool
}
