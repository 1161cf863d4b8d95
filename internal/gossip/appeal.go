package gossip

import (
	"context"
	"errors"

	"forkguard.dev/forkguard/internal/format"
	"forkguard.dev/forkguard/internal/wire"
)

// A thief with an administrator's key can revoke honest devices on his side of a fork. So on a connection
// for this service, a revoked device can appeal: it shows its note first, and gets the other's brief note
// only if nodes have signed another history for it. Whichever end has revoked the other sends nothing before that.
const appealing wire.Service = "forkguard1/appealed-notes"

// appeal is the caller's part. It returns no note that must not be judged.
func (g *Gossip) appeal(ctx context.Context, p peer) (key format.PublicKey, note string, ok bool) {
	conn, err := g.Endpoint.DialAny(ctx, p.Addr, appealing)
	if err != nil {
		return key, "", false
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	var out, in message
	isRevoked := g.Device.HasRevoked(conn.Peer)
	if !isRevoked {
		if conn.Peer == g.Self || !g.Device.Enrolled(ctx, conn.Peer) {
			return key, "", false
		}
		out.Note = g.Device.BriefNote(atOnce())
	}
	if errors.Join(conn.Send(0, &out), receive(conn, &in)) != nil || in.Note == "" {
		return key, "", false
	}
	if !isRevoked {
		return conn.Peer, in.Note, true
	}
	elsewhere, forked := g.Device.HearAppeal(conn.Peer, in.Note)
	if elsewhere {
		conn.Send(0, &message{Note: g.Device.BriefNote(atOnce())})
	}
	return conn.Peer, in.Note, forked
}

// hearAppeal is the part of a listener that has revoked its caller, who is as little trusted as a stranger.
func (g *Gossip) hearAppeal(ctx context.Context, conn *wire.Conn, longSlots chan struct{}) {
	select {
	case longSlots <- struct{}{}:
		defer func() { <-longSlots }()
	default:
		return
	}
	conn.Allow(maxLongIntroduction)
	var in message
	if receive(conn, &in) != nil {
		return
	}
	elsewhere, forked := g.Device.HearAppeal(conn.Peer, in.Note)
	if !elsewhere {
		return
	}
	conn.Trust()
	conn.Send(0, &message{Note: g.Device.BriefNote(atOnce())})
	if forked {
		g.judge(ctx, conn.Peer, in.Note)
	}
}

// makeAppeal is the part of a listener that its caller has revoked.
func (g *Gossip) makeAppeal(ctx context.Context, conn *wire.Conn) {
	var in message
	if receive(conn, &in) != nil || conn.Send(0, &message{Note: g.Device.BriefNote(atOnce())}) != nil {
		return
	}
	if in.Note == "" && receive(conn, &in) != nil {
		return
	}
	conn.Close()
	g.judge(ctx, conn.Peer, in.Note)
}
