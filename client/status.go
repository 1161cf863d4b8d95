package client

import (
	"time"

	"context"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/device"
	"forkguard.dev/forkguard/internal/device/inquiry"
	"forkguard.dev/forkguard/internal/device/meter"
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
	return Status{c.device.Status(), c.traffic.Content.Load(), c.traffic.Listings.Load()}
}

// Stats has a histogram for each stage of reads and saves, and counts round trips and syncs.
type Stats = meter.Stats

// Stats returns the figures that the client keeps adding to.
func (c *Client) Stats() *Stats { return c.device.Stats() }

// Signatures returns how many this process has made and checked, for all of its clients. Those of TLS are left out.
func Signatures() (made, checked uint64) { return format.SignatureCounts() }

// NodeStatus is what a node says of itself. Nothing proves it.
type NodeStatus = inquiry.NodeStatus

// Nodes asks every node how it is.
func (c *Client) Nodes(ctx context.Context) []NodeStatus { return c.device.Cluster().Statuses(ctx) }

// Traffic returns the bytes on all of this client's sockets, and how many of
// them, both ways, were for updates.
func (c *Client) Traffic() (sent, received, saveBytes int64) {
	return c.traffic.Sent.Load(), c.traffic.Received.Load(), c.device.SaveBytes()
}

// Undelivered returns how many of the bytes that [Client.Traffic] counts as sent have yet to reach a server. While that
// falls, the link is slow and not silent. It is always 0 on other systems than Linux.
func (c *Client) Undelivered() int64 { return c.traffic.Undelivered() }

// LastProgress says when slow work last advanced, for a caller who wants to give up after
// a time of silence. Verified progress, such as a block that is stored, comes to an end. Apparent
// progress is a part of a large message, or history that is replayed, and dishonest servers can make
// that up for ever. A replay that is given up, even that of a recovery, goes on from there the next time.
func (c *Client) LastProgress() (verified, apparent time.Time) { return c.activity.Last() }
