package gossip

import (
	"context"
	"errors"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/rpc/wire"
)

// A thief with an administrator's key can revoke or enrol honest devices on his side of a fork. So on a connection
// for this service, a device that is turned away can appeal: it shows its note first, and gets the other's only
// if nodes have signed another history for it. The end that turns the other away sends an empty plea before that.
//
// If each turns the other away, the caller begins again, and they show only their heads. Their policies then differ,
// so the one with the longer history sees that the other is elsewhere. It shows its whole note, as in any appeal.
const appealing wire.Service = "forkguard1/appealed-notes"

// A plea is a message of an appeal.
type plea struct {
	Note      string
	Enrolment []format.Amendment
	HeadOnly  bool // it is a caller's first, and asks for the listener's head
}

func (p *plea) Code(c *codec.Coder) {
	c.String(&p.Note, format.MaxNote)
	codec.List(c, &p.Enrolment, format.MaxDevices)
	if c.More(p.HeadOnly) {
		c.Bool(&p.HeadOnly)
	}
}

// ownPlea leaves out what does not fit in some bytes.
func (g *Gossip) ownPlea(room int) *plea {
	p := &plea{Note: g.Device.Note(expiredContext()), Enrolment: g.Device.Enrolment()}
	if len(codec.Encode(p)) > room {
		p.Note = g.Device.BriefNote(expiredContext())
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
		if isColleague {
			return key, "", false
		}
		return g.showHead(ctx, p)
	}
	if isColleague {
		return conn.Peer, in.Note, true
	}
	elsewhere, forked := g.Device.HearAppeal(conn.Peer, in.Enrolment, in.Note)
	if elsewhere {
		conn.Send(0, &plea{Note: g.noteFor(expiredContext(), in.Note)})
	}
	return conn.Peer, in.Note, forked
}

// showHead is appeal for a caller that turns the listener away, and has been shown no note.
func (g *Gossip) showHead(ctx context.Context, p peer) (key format.PublicKey, note string, forked bool) {
	conn, err := g.Endpoint.DialAny(ctx, p.Addr, appealing)
	if err != nil {
		return key, "", false
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	var in plea
	out := &plea{Note: g.Device.HeadNote(), Enrolment: g.Device.Enrolment(), HeadOnly: true}
	if errors.Join(conn.Send(0, out), receive(conn, &in)) != nil {
		return key, "", false
	}
	elsewhere, forked := g.Device.HearAppeal(conn.Peer, in.Enrolment, in.Note)
	if !elsewhere {
		return key, "", false
	}
	conn.Send(0, g.ownPlea(maxLongIntroduction-len(codec.Encode(out))))
	var whole plea
	if forked || receive(conn, &whole) != nil {
		return conn.Peer, in.Note, forked
	}
	_, forked = g.Device.HearAppeal(conn.Peer, in.Enrolment, whole.Note)
	return conn.Peer, whole.Note, forked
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
	if in.HeadOnly && !forked {
		g.answerHead(ctx, conn, &in, elsewhere)
		return
	}
	if !elsewhere {
		return
	}
	conn.Trust()
	out := &plea{Note: g.noteFor(expiredContext(), in.Note)}
	if in.HeadOnly {
		out.Enrolment = g.Device.Enrolment()
	}
	conn.Send(0, out)
	if forked {
		g.judge(ctx, conn.Peer, in.Note)
	}
}

// answerHead shows the listener's whole note once the caller is known to be elsewhere, and until then only its head.
func (g *Gossip) answerHead(ctx context.Context, conn *wire.Conn, first *plea, isElsewhere bool) {
	if !g.Device.MayAppeal(conn.Peer, first.Enrolment) {
		return
	}
	out := &plea{Note: g.Device.HeadNote()}
	if isElsewhere {
		out = g.ownPlea(format.MaxNote)
	} else if g.Device.ShowsOtherPolicy(first.Note) {
		// Such a caller may need this to hear the appeal. One that was merely revoked must not read later amendments.
		out.Enrolment = g.Device.Enrolment()
	}
	var in plea
	if errors.Join(conn.Send(0, out), receive(conn, &in)) != nil {
		return
	}
	elsewhere, forked := g.Device.HearAppeal(conn.Peer, first.Enrolment, in.Note)
	if elsewhere && !isElsewhere {
		conn.Send(0, g.ownPlea(format.MaxNote))
	}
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
