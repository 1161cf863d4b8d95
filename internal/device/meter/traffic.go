package meter

import (
	"context"
	"net"
	"sync"
	"sync/atomic"

	"forkguard.dev/forkguard/internal/core/state"
	"forkguard.dev/forkguard/internal/device/secret"
	"forkguard.dev/forkguard/internal/rpc/wire"
	"forkguard.dev/forkguard/internal/sys/dial"
	"forkguard.dev/forkguard/internal/sys/socket"
)

// Traffic counts bytes: all on a client's sockets, and those of files and of listings among them.
type Traffic struct {
	Sent, Received, Content, Listings atomic.Int64

	open sync.Map // of *net.Conn
}

// Undelivered returns how much of Sent is still in this machine's buffers, or on its way.
func (m *Traffic) Undelivered() (bytes int64) {
	for conn := range m.open.Range {
		bytes += int64(socket.Undelivered(*conn.(*net.Conn)))
	}
	return bytes
}

func (m *Traffic) CountBlock(block []byte) {
	m.Content.Add(int64(max(len(block)-secret.BlockOverhead, 0)))
}

func (m *Traffic) CountListing(children []state.DirEntry) {
	size := 0
	for i := range children {
		size += len(children[i].Value)
	}
	m.Listings.Add(int64(size))
}

// Dialer returns open, or plain TCP if that is nil, with its bytes counted.
func (m *Traffic) Dialer(open wire.DialFunc) wire.DialFunc {
	if open == nil {
		open = dial.TCP
	}
	return func(ctx context.Context, addr string) (net.Conn, error) {
		conn, err := open(ctx, addr)
		if err != nil {
			return nil, err
		}
		counting := &countingConn{socket.Direct(conn), m}
		m.open.Store(&counting.Conn, nil)
		return counting, nil
	}
}

type countingConn struct {
	net.Conn
	counters *Traffic
}

func (c *countingConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	c.counters.Received.Add(int64(n))
	return n, err
}

func (c *countingConn) Write(p []byte) (int, error) {
	n, err := c.Conn.Write(p)
	c.counters.Sent.Add(int64(n))
	return n, err
}

func (c *countingConn) Close() error {
	c.counters.open.Delete(&c.Conn)
	return c.Conn.Close()
}

// NetConn returns the connection beneath, for socket.DiscardOnClose.
func (c *countingConn) NetConn() net.Conn { return c.Conn }
