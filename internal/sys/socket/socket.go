// Package socket reads and writes TCP connections with as few wake-ups as Linux allows.
//
// Go treats each read and write as a call that may block, and wakes a thread to watch over it. And whatever arrives
// on any socket wakes the thread that polls. Direct ends the first, and a Set the second. On other systems, and
// for connections that are not TCP, both do nothing. journal/a-cheap-exchange.md has the numbers.
package socket

import "net"

// ErrEmpty is what a read gives in place of waiting. It is a temporary net.Error, so TLS can go on after it.
var ErrEmpty error = emptyError{}

type emptyError struct{}

func (emptyError) Error() string   { return "nothing has arrived" }
func (emptyError) Timeout() bool   { return true }
func (emptyError) Temporary() bool { return true }

// A TryWriter is a connection that can be written without waiting, as one from Direct can on Linux.
type TryWriter interface {
	// TryWrite returns how much of b it could write at once. An error shows in the next Write.
	TryWrite(b []byte) int
}

// DiscardOnClose says whether closing a TCP connection drops what is unsent, on any system. It looks beneath
// wrappers that have a NetConn method, and does nothing to other connections or to one that is closed.
func DiscardOnClose(c net.Conn, on bool) {
	linger := -1
	if on {
		linger = 0
	}
	for {
		switch wrapper := c.(type) {
		case *net.TCPConn:
			wrapper.SetLinger(linger)
			return
		case interface{ NetConn() net.Conn }:
			c = wrapper.NetConn()
		default:
			return
		}
	}
}
