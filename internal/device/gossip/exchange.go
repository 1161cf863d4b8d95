package gossip

import (
	"context"
	"errors"
	"fmt"
	"net"
	"strconv"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/rpc/wire"
)

// Each side sends one message. It has the whole note if the sender takes the other for a colleague, and
// otherwise only its head and charter. Two sides of a fork need not agree on who is a colleague, so each
// judges whatever it gets. Whoever is shown a fork gives a whole note that proves it to the other: the caller in a second message.
const service wire.Service = "forkguard3/notes"

type message struct {
	Note     string
	HeadOnly bool
	Instance [16]byte
	Sealed   bool   // the asker wants a verdict, so a sealed note if it can be had
	Port     uint16 // at which the sender listens, or 0
	Peers    []peer
}

func (m *message) Code(c *codec.Coder) {
	c.String(&m.Note, format.MaxNote)
	c.Flags(&m.HeadOnly, &m.Sealed)
	c.Fixed(m.Instance[:])
	codec.Uint(c, &m.Port)
	codec.List(c, &m.Peers, maxSharedPeers)
}

// A Received note is for the device to judge.
type Received struct {
	From format.PublicKey
	Note string
	// Unacquainted, unless nil, says that one end does not take the other for a colleague. The note
	// can then show a fork, but not that there is none.
	Unacquainted error
}

var errStranger = errors.New("it is no other enrolled device of this file system")

func (g *Gossip) headMessage() *message {
	return &message{Note: g.Device.HeadNote(), HeadOnly: true, Instance: g.Instance}
}

// exchange is the caller's part. out is what a colleague gets.
func (g *Gossip) exchange(ctx context.Context, p peer, out *message) (Received, error) {
	conn, err := g.Endpoint.DialAny(ctx, p.Addr, service)
	if err != nil {
		return Received{}, fmt.Errorf("no device answers at %s: %w", p.Addr, err)
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	out.Instance = g.Instance
	first := out
	isColleague := g.Device.Enrolled(ctx, conn.Peer)
	if !isColleague {
		first = g.headMessage()
	}
	var in message
	if err := errors.Join(conn.Send(0, first), receive(conn, &in)); err != nil {
		return Received{}, fmt.Errorf("the device at %s sent no note: %w", p.Addr, err)
	}
	got := Received{From: conn.Peer, Note: in.Note}
	stranger := fmt.Errorf("whoever is at %s is no other enrolled device of this file system", p.Addr)
	switch {
	case conn.Peer == g.Self && in.Instance == g.Instance:
		return Received{}, stranger
	case !isColleague:
		got.Unacquainted = stranger
	case in.HeadOnly:
		got.Unacquainted = fmt.Errorf("the device at %s does not know this one to be enrolled; swap notes by hand, or have it call this one", p.Addr)
	default:
		g.learn(g.Self, append(in.Peers, peer{conn.Peer, p.Addr}))
	}
	if rebuttal := g.Device.Rebut(in.Note); rebuttal != "" {
		handOver(conn, rebuttal)
	}
	return got, nil
}

// handOver sends a whole note, and waits for the listener to hang up, which it does once it has judged it.
// The alarm may be the listener's to raise, so the call must not end sooner. If this fails, the caller has still found the fork.
func handOver(conn *wire.Conn, note string) {
	if conn.Send(0, &message{Note: note}) == nil {
		conn.Recv()
	}
}

// answer is the listener's part.
func (g *Gossip) answer(ctx context.Context, conn *wire.Conn, isColleague bool) {
	var in message
	if receive(conn, &in) != nil {
		return
	}
	out := g.headMessage()
	switch {
	case conn.Peer == g.Self && in.Instance == g.Instance:
		conn.Send(0, out)
		return
	case isColleague:
		out = &message{Note: g.noteFor(ctx, &in), Instance: g.Instance, Peers: g.sample()}
		if host, _, err := net.SplitHostPort(conn.RemoteAddr().String()); err == nil && in.Port != 0 {
			in.Peers = append(in.Peers, peer{conn.Peer, net.JoinHostPort(host, strconv.Itoa(int(in.Port)))})
		}
		g.learn(g.Self, in.Peers)
	}
	rebuttal := g.Device.Rebut(in.Note)
	if rebuttal != "" {
		out.Note = rebuttal
		out.HeadOnly = false
	}
	conn.Send(0, out)
	var second message
	callerMayKnowMore := in.HeadOnly || rebuttal == ""
	if callerMayKnowMore && receive(conn, &second) == nil {
		in = second
	}
	got := Received{From: conn.Peer, Note: in.Note}
	if !isColleague || in.HeadOnly {
		got.Unacquainted = errStranger
	}
	g.judge(ctx, got)
}

func (g *Gossip) noteFor(ctx context.Context, in *message) string {
	if !in.Sealed {
		return g.Device.Note(expiredContext())
	}
	ctx, cancel := context.WithTimeout(ctx, sealWait)
	defer cancel()
	return g.Device.Note(ctx)
}

func receive(conn *wire.Conn, m codec.Value) error {
	_, body, err := conn.Recv()
	if err != nil {
		return err
	}
	return codec.Decode(body, m)
}
