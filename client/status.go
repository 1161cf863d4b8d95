package client

import (
	"time"

	"context"
	"net"
	"sync/atomic"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/state"
	"forkguard.dev/forkguard/internal/device"
	"forkguard.dev/forkguard/internal/device/secret"
	"forkguard.dev/forkguard/internal/rpc/wire"
	"forkguard.dev/forkguard/internal/sys/dial"
	"forkguard.dev/forkguard/internal/sys/socket"
)

// Status is what a device knows of itself.
type Status struct {
	device.Status
	// ContentBytes counts the bytes of files that were really sent or fetched,
	// and ListingBytes those of the entries in listings.
	ContentBytes, ListingBytes int64
}

// Status asks no server.
func (c *Client) Status() Status {
	return Status{c.device.Status(), c.traffic.content.Load(), c.traffic.listings.Load()}
}

// Stats has a histogram for each stage of reads and saves, and counts round trips and syncs.
type Stats = device.Stats

// Stats returns the figures that the client keeps adding to.
func (c *Client) Stats() *Stats { return c.device.Stats() }

// Signatures returns how many this process has made and checked, for all of its clients. Those of TLS are left out.
func Signatures() (made, checked uint64) { return format.SignatureCounts() }

// NodeStatus is what a node says of itself. Nothing proves it.
type NodeStatus = device.NodeStatus

// Nodes asks every node how it is.
func (c *Client) Nodes(ctx context.Context) []NodeStatus { return c.device.Nodes(ctx) }

// Traffic returns the bytes on all of this client's sockets, and how many of
// them, both ways, were for updates.
func (c *Client) Traffic() (sent, received, saveBytes int64) {
	return c.traffic.sent.Load(), c.traffic.received.Load(), c.device.SaveBytes()
}

type trafficCounters struct{ sent, received, content, listings atomic.Int64 }

func (m *trafficCounters) countBlock(block []byte) {
	m.content.Add(int64(max(len(block)-secret.BlockOverhead, 0)))
}

func (m *trafficCounters) countListing(children []state.DirEntry) {
	size := 0
	for i := range children {
		size += len(children[i].Value)
	}
	m.listings.Add(int64(size))
}

func (m *trafficCounters) dialer(open wire.DialFunc) wire.DialFunc {
	if open == nil {
		open = dial.TCP
	}
	return func(ctx context.Context, addr string) (net.Conn, error) {
		conn, err := open(ctx, addr)
		if err != nil {
			return nil, err
		}
		return countingConn{socket.Direct(conn), m}, nil
	}
}

type countingConn struct {
	net.Conn
	counters *trafficCounters
}

func (c countingConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	c.counters.received.Add(int64(n))
	return n, err
}

func (c countingConn) Write(p []byte) (int, error) {
	n, err := c.Conn.Write(p)
	c.counters.sent.Add(int64(n))
	return n, err
}

// LastProgress says when slow work last advanced, for a caller who wants to give up after
// a time of silence. Verified progress, such as a block that is stored, comes to an end. Apparent
// progress is a part of a large message, or history that is replayed, and dishonest servers can make
// that up for ever. A replay that is given up, even that of a recovery, goes on from there the next time.
func (c *Client) LastProgress() (verified, apparent time.Time) { return c.activity.Last() }
