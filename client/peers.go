package client

import (
	"cmp"
	"context"
	"errors"
	"net"
	"slices"
	"sync/atomic"
	"time"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/device"
	"forkguard.dev/forkguard/internal/device/gossip"
)

// CompareWith swaps notes with the enrolled device that listens at addr, and is
// otherwise [Client.Compare]. Servers are waited for no longer than patience at
// each step, since they help but are not needed.
func (c *Client) CompareWith(ctx context.Context, addr string, patience time.Duration) (Verdict, error) {
	sealing, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	got, err := c.gossip().Ask(ctx, addr, c.device.Note(sealing))
	if err != nil { // not ErrNoAnswer, which is about servers
		return Unproven, &Error{Op: "compare", Err: errors.New(err.Error())}
	}
	ctx, cancel = context.WithTimeout(ctx, patience)
	defer cancel()
	return c.compareReceived(ctx, got)
}

// compareReceived takes only the sender's own note, or "consistent" would not be about it.
func (c *Client) compareReceived(ctx context.Context, got gossip.Received) (Verdict, error) {
	if n, err := device.ParseNote(got.Note); err == nil && n.Author != got.From {
		return Unproven, fail("compare", "", because(ErrInvalid, "the note cannot be used: it is not its sender's own"))
	}
	if got.Unacquainted == nil {
		return c.Compare(ctx, got.Note)
	}
	// Anybody can pass a true head on. So it makes work only if it is news, and no other waits for the servers' proof.
	isElsewhere, isNews := c.device.Inspect(got.Note)
	if isElsewhere || isNews && c.Status().Floors == 0 {
		if verdict, err := c.device.Compare(ctx, got.Note); verdict == Forked {
			return c.compared(got.Note, verdict, err)
		}
	}
	return Unproven, &Error{Op: "compare", Err: got.Unacquainted}
}

// Peering says how a client swaps notes by itself.
type Peering struct {
	Listener net.Listener  // nil if it only asks
	Peers    []string      // addresses to start from; it learns more from them
	Every    time.Duration // how often it asks one peer: 10 s if zero
}

// Gossip swaps notes with other devices until ctx ends, and then closes the
// listener. A fork raises the alarm on both devices, within the limits in docs/notes.md.
//
// A device that [Client.AddListener] has named must run this, with a Listener. It then takes datagrams on the same
// port too. All others call those unasked, and need this only to swap notes among themselves as well. That is worth it where no
// listener is named: one forked device among 1,000 was noticed in 1.7 to 5.4 s. See journal/finding-forks.md.
func (c *Client) Gossip(ctx context.Context, p Peering) {
	c.gossip().Run(ctx, p.Listener, p.Peers, cmp.Or(p.Every, 10*time.Second), func(err error) {
		c.log.Info("cannot swap notes", "error", err)
	})
}

func (c *Client) gossip() *gossip.Gossip {
	g := &gossiper{client: c}
	return &gossip.Gossip{Device: g, Placer: g, Endpoint: c.endpoint, Self: c.key.Public(), Instance: c.device.Instance()}
}

type gossiper struct {
	client    *Client
	refreshed atomic.Int64 // when it last asked for the policy, in Unix seconds
}

func (g *gossiper) Note(ctx context.Context) string { return g.client.device.Note(ctx) }
func (g *gossiper) Alarmed() bool                   { return g.client.Status().Alarm != nil }

func (g *gossiper) HeadNote() string { return g.client.device.HeadNote() }

func (g *gossiper) Rebut(note string) string { return g.client.device.Rebut(note) }

// Enrolled asks the servers about a stranger, but at most once a second.
func (g *gossiper) Enrolled(ctx context.Context, key format.PublicKey) bool {
	known := func() bool {
		p := g.client.device.KnownPolicy()
		return p != nil && slices.ContainsFunc(p.Devices, func(d format.Device) bool { return d.Key == key && !d.Revoked })
	}
	if known() {
		return true
	}
	g.LearnPolicy(ctx)
	return known()
}

func (g *gossiper) LearnPolicy(ctx context.Context) {
	if now := time.Now().Unix(); g.refreshed.Swap(now) == now {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	// A read is a ticket in the history, which a stranger must not be able to cause.
	if g.client.device.PolicyMayHaveChanged(ctx) {
		g.client.freshPolicy(ctx) // if that fails, the old one decides
	}
}

func (g *gossiper) Judge(ctx context.Context, got gossip.Received) {
	c := g.client
	verdict, err := c.compareReceived(ctx, got)
	if err == nil && verdict == Consistent {
		_, err = c.device.ProveNotes(ctx) // or the user's next operation would have to
	}
	if err != nil && !g.Alarmed() && got.Unacquainted == nil {
		c.log.Warn("a colleague's note proved nothing", "error", err)
	}
}
