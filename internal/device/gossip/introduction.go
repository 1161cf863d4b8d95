package gossip

import (
	"context"
	"errors"
	"fmt"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/rpc/wire"
)

// A device on one side of a fork never hears of those who join on the other. So on a connection
// for this service, the caller and then the listener send an introduction before their messages.
const introducing wire.Service = "forkguard1/introduced-notes"

type introduction struct {
	Welcome   bool // is false, and all else empty, if the listener turns the caller away
	Instance  [16]byte
	Enrolment []format.Amendment
}

func (i *introduction) Code(c *codec.Coder) {
	c.Bool(&i.Welcome)
	c.Fixed(i.Instance[:])
	codec.List(c, &i.Enrolment, format.MaxDevices)
}

// maxUntrusted is what a stranger may send, less the handshake.
const maxUntrusted = 5 << 10

// An enrolment is longer than that if it was approved together with dozens of others. Its device
// then calls once more, for this service, under which a few strangers at a time may send more.
const (
	introducingAtLength  wire.Service = "forkguard1/long-introduced-notes"
	maxLongIntroduction               = 2 << 20
	maxLongIntroductions              = 2
)

func (i *introduction) isLong() bool { return len(codec.Encode(i)) > maxUntrusted }

// An unacquainted error means that one end does not take the other for a colleague.
type unacquainted struct{ error }

func notAColleague(addr string) error {
	return &unacquainted{fmt.Errorf("whoever is at %s is no other enrolled device of this file system", addr)}
}

func turnedAway(addr string) error {
	return &unacquainted{fmt.Errorf("the device at %s does not know this one to be enrolled; swap notes by hand, or have it call this one", addr)}
}

func (g *Gossip) introduction() *introduction {
	return &introduction{Welcome: true, Instance: g.Instance, Enrolment: g.Device.Enrolment()}
}

// introduce is the caller's part.
func (g *Gossip) introduce(ctx context.Context, conn *wire.Conn, s wire.Service, addr string) error {
	ours := g.introduction()
	if s == introducing && ours.isLong() {
		ours.Enrolment = nil // the listener may know this device without
	}
	var theirs introduction
	if err := errors.Join(conn.Send(0, ours), receive(conn, &theirs)); err != nil {
		return fmt.Errorf("the device at %s sent no note: %w", addr, err)
	}
	isSelf := conn.Peer == g.Self && theirs.Instance == g.Instance
	if isSelf || !g.knows(ctx, conn.Peer, &theirs) {
		return notAColleague(addr)
	}
	if !theirs.Welcome {
		return turnedAway(addr)
	}
	return nil
}

// beIntroduced is the listener's part.
func (g *Gossip) beIntroduced(ctx context.Context, conn *wire.Conn) bool {
	var theirs introduction
	if receive(conn, &theirs) != nil || ctx.Err() != nil || !g.knows(ctx, conn.Peer, &theirs) {
		conn.Send(0, new(introduction))
		return false
	}
	conn.Trust()
	return conn.Send(0, g.introduction()) == nil
}

func (g *Gossip) knows(ctx context.Context, key format.PublicKey, i *introduction) bool {
	return g.Device.Introduces(key, i.Enrolment) || g.Device.Enrolled(ctx, key)
}
