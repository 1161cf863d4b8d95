package gossip

import (
	"context"
	"errors"

	"forkguard.dev/forkguard/internal/codec"
	"forkguard.dev/forkguard/internal/format"
	"forkguard.dev/forkguard/internal/wire"
)

// A thief with an administrator's key can revoke or enrol honest devices on his side of a fork. So on a connection
// for this service, a device that is turned away can appeal: it shows its note first, and gets the other's only
// if nodes have signed another history for it. The end that turns the other away sends an empty plea before that.
const appealing wire.Service = "forkguard1/appealed-notes"

// A plea is a message of an appeal.
type plea struct {
	Note      string
	Enrolment []format.Amendment
}

func (p *plea) Code(c *codec.Coder) {
	c.String(&p.Note, format.MaxNote)
	codec.List(c, &p.Enrolment, format.MaxDevices)
}

// ownPlea leaves out what does not fit in some bytes.
func (g *Gossip) ownPlea(room int) *plea {
	p := &plea{Note: g.Device.Note(atOnce()), Enrolment: g.Device.Enrolment()}
	if len(codec.Encode(p)) > room {
		p.Note = g.Device.BriefNote(atOnce())
	}
	if len(codec.Encode(p)) > room {
		p.Enrolment = nil // the other may know this device without
	}
	return p
}

// appeal is the caller's part. It returns no note that must not be judged.
func (g *Gossip) appeal(ctx context.Context, p peer) (key format.PublicKey, note string, ok bool) {
	conn, err := g.Endpoint.DialAny(ctx, p.Addr, appealing)
	if err != nil {
		return key, "", false
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	if conn.Peer == g.Self {
		return key, "", false
	}
	var in plea
	out := new(plea)
	isColleague := g.Device.Enrolled(ctx, conn.Peer)
	if isColleague {
		out = g.ownPlea(maxLongIntroduction)
	}
	if errors.Join(conn.Send(0, out), receive(conn, &in)) != nil || in.Note == "" {
		return key, "", false
	}
	if isColleague {
		return conn.Peer, in.Note, true
	}
	elsewhere, forked := g.Device.HearAppeal(conn.Peer, in.Enrolment, in.Note)
	if elsewhere {
		conn.Send(0, &plea{Note: g.noteFor(atOnce(), in.Note)})
	}
	return conn.Peer, in.Note, forked
}

// hearAppeal is the part of a listener whose caller is no colleague.
func (g *Gossip) hearAppeal(ctx context.Context, conn *wire.Conn, longSlots chan struct{}) {
	select {
	case longSlots <- struct{}{}:
		defer func() { <-longSlots }()
	default:
		return
	}
	conn.Allow(maxLongIntroduction)
	var in plea
	if receive(conn, &in) != nil {
		return
	}
	elsewhere, forked := g.Device.HearAppeal(conn.Peer, in.Enrolment, in.Note)
	if !elsewhere {
		return
	}
	conn.Trust()
	conn.Send(0, &plea{Note: g.noteFor(atOnce(), in.Note)})
	if forked {
		g.judge(ctx, conn.Peer, in.Note)
	}
}

// makeAppeal is the part of a listener that its caller has turned away.
func (g *Gossip) makeAppeal(ctx context.Context, conn *wire.Conn) {
	var in plea
	if receive(conn, &in) != nil || conn.Send(0, g.ownPlea(format.MaxNote)) != nil {
		return
	}
	if in.Note == "" && receive(conn, &in) != nil {
		return
	}
	conn.Close()
	g.judge(ctx, conn.Peer, in.Note)
}
