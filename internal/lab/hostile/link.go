package hostile

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/proof"
	"forkguard.dev/forkguard/internal/lab/hostile/branch"
	"forkguard.dev/forkguard/internal/rpc/blockrpc"
	"forkguard.dev/forkguard/internal/rpc/wire"
)

// A link is one connection of a client's.
type link struct {
	server       *Server
	client, real *wire.Conn
	device       format.PublicKey // whose treatment it gets
	target

	// The rest is kept only for a victim's session. Plots run under mu.
	mu     sync.Mutex
	cursor branch.Cursor
	seen   uint64 // the size of the newest head that the client was sent
	meant
	asked   map[uint64]*wire.Request
	updates map[uint32]bool // the counters of those that it has sent
	blocked bool            // something was withheld that all the rest depends on
	ended   func()
}

// meant is where the replies that were meant for a client would leave it, before any plot has changed them.
type meant struct {
	header  format.Header // of its accepted head
	receipt format.Header
	shown   format.Header // of the earlier of the two, which answers reads
	newest  uint64
}

func (m *meant) follow(r *proof.Reply) {
	shown := append([]format.Header{m.header, m.receipt}, r.Headers...)
	for _, p := range r.OldHeaders {
		shown = append(shown, p.Header)
	}
	for _, step := range r.Steps {
		m.header = step.Header
		shown = append(shown, m.header)
	}
	for i := range r.Epochs {
		m.header = r.Epochs[i].Header
		shown = append(shown, m.header)
	}
	find := func(to *format.Header, size uint64) {
		if i := slices.IndexFunc(shown, func(h format.Header) bool { return h.Size() == size }); i >= 0 {
			*to = shown[i]
		}
	}
	if r.Receipt != nil {
		find(&m.receipt, r.Receipt.Epoch+1)
	}
	find(&m.shown, min(m.header.Size(), m.receipt.Size()))
	m.newest = max(m.header.Size(), m.receipt.Size())
}

// raw is a frame's body, as it came.
type raw []byte

func (r raw) Code(c *codec.Coder) { c.Fixed(r) }

type sender func(wire.Kind, codec.Value) error

// relay hands the client's frames to up and the node's to down, each as raw,
// until either hangs up.
func (l *link) relay(up, down sender) {
	pump := func(from *wire.Conn, to sender) {
		defer l.real.Close()
		defer l.client.Close()
		for {
			if kind, body, err := from.Recv(); err != nil || to(kind, raw(body)) != nil {
				return
			}
		}
	}
	var other sync.WaitGroup
	other.Go(func() { pump(l.real, down) })
	pump(l.client, up)
	other.Wait()
}

func (l *link) serveSession() {
	if l.branch == nil && len(l.plots) == 0 {
		l.relay(l.real.Send, l.client.Send)
		return
	}
	l.relay(l.fromClient, l.fromNode)
	if l.ended != nil {
		l.ended()
	}
}

func (l *link) fromClient(kind wire.Kind, frame codec.Value) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	var (
		hello   wire.Hello
		request wire.Request
		reads   wire.Reads
		vouch   format.Vouch
		release format.Structure
	)
	switch body := frame.(raw); {
	case kind == wire.KindHello && codec.Decode(body, &hello) == nil:
		l.cursor = branch.CursorOf(&hello)
		l.seen = hello.Head.Size
		l.server.home(l.device).Use(func(h *branch.History) { l.header = h.At(min(max(hello.Accepted, 1), h.Size())).Header })
		if l.branch != nil && hello.Slot.IsJob() && !hello.KeepsSlot {
			return errors.Join(l.offerSlot(), l.greet(hello.Head))
		}
		if l.branch != nil {
			return l.greet(hello.Head)
		}
	case kind == wire.KindRequest && codec.Decode(body, &request) == nil:
		return l.request(&request)
	case kind == wire.KindReads && codec.Decode(body, &reads) == nil:
		for _, ask := range reads.Options {
			if err := l.request(&wire.Request{Structure: reads.Structure, ReadOptions: ask}); err != nil {
				return err
			}
		}
		return nil
	case l.withholds(kind):
		return nil
	case kind == wire.KindRelease && l.branch != nil && codec.Decode(body, &release) == nil:
		l.branch.Release(&release)
		return nil
	case kind == wire.KindVouch && l.branch != nil && codec.Decode(body, &vouch) == nil:
		l.branch.Hear(vouch)
		return nil
	}
	return l.real.Send(kind, frame)
}

// withholds reports whether a plot wants a frame of some kind swallowed.
func (l *link) withholds(kind wire.Kind) bool {
	i := slices.IndexFunc(l.plots, func(p *plot) bool { return slices.Contains(p.withheld, kind) })
	if i >= 0 {
		l.plots[i].strike(l)
	}
	return i >= 0
}

func (l *link) greet(head format.Head) error {
	d := l.branch.Divergence(head)
	if d == nil {
		return nil
	}
	l.forker.strike(l)
	l.cursor.Size = 0 // nothing more is answered
	return l.client.Send(wire.KindDiverged, d)
}

func (l *link) request(r *wire.Request) error {
	if l.cursor.Size == 0 {
		return nil
	}
	switch r.Structure.Op {
	case format.OpRead:
		l.asked[r.ID] = r
	case format.OpUpdate:
		l.updates[r.Structure.Counter] = true
	}
	for _, p := range l.plots {
		if p.request != nil && !p.request(l, r) {
			return nil
		}
	}
	if l.branch == nil {
		return l.real.Send(wire.KindRequest, r)
	}
	return l.answer(r)
}

// answer serves a request from the branch. Blocks stay with the real nodes.
func (l *link) answer(r *wire.Request) error {
	ctx, cancel := context.WithTimeout(l.server.ctx, 5*time.Second)
	defer cancel()
	if err := l.server.blocks.Put(ctx, r.Blocks); err != nil {
		return err
	}
	l.forker.strike(l)
	for _, reply := range l.branch.Answer(&l.cursor, r) {
		if err := l.reply(reply); err != nil {
			return err
		}
	}
	if r.Fetch {
		return l.client.Send(wire.KindBlock, &wire.Block{ID: r.ID}) // so that it asks the block service at once
	}
	return nil
}

func (l *link) fromNode(kind wire.Kind, frame codec.Value) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	var (
		reply wire.Reply
		block wire.Block
	)
	switch body := frame.(raw); {
	case l.branch != nil, l.withholds(kind):
		return nil
	case kind == wire.KindReply && codec.Decode(body, &reply) == nil:
		return l.reply(&reply)
	case kind == wire.KindBlock && codec.Decode(body, &block) == nil:
		l.spoil(block.Data)
	}
	return l.client.Send(kind, frame)
}

func (l *link) reply(r *wire.Reply) error {
	l.follow(&r.Reply)
	reads, saves := r.Reads, r.Saves
	defer func() {
		for _, read := range reads {
			delete(l.asked, read.ID)
		}
		for _, save := range saves {
			delete(l.updates, save.Counter)
		}
	}()
	for _, p := range l.plots {
		if p.reply != nil && !p.reply(l, r) {
			return nil
		}
	}
	for _, b := range r.Blocks {
		l.spoil(b.Data)
	}
	l.seen = max(l.seen, l.newest)
	return l.client.Send(wire.KindReply, r)
}

// acknowledgesUpdate reports whether a reply does, rather than only seals.
func (l *link) acknowledgesUpdate(r *wire.Reply) bool {
	for _, save := range r.Saves {
		if l.updates[save.Counter] {
			return true
		}
	}
	return false
}

// spoil alters a block in place, if a plot wants that.
func (l *link) spoil(block []byte) {
	for _, p := range l.plots {
		if p.spoilsBlocks && len(block) > 0 {
			block[len(block)/2]++
			p.strike(l)
		}
	}
}

// passBlock passes on an answer of the block service. Those that hold a block
// are told by their shape: the call's number, and then the block or an excerpt of it.
func (l *link) passBlock(kind wire.Kind, frame codec.Value) error {
	var b blockrpc.Block
	var excerpt format.Excerpt
	switch body := frame.(raw); {
	case len(l.plots) == 0 || len(body) <= 8:
	case codec.Decode(body[8:], &b) == nil:
		l.spoil(b.Data)
	case codec.Decode(body[8:], &excerpt) == nil:
		l.spoil(excerpt.Data)
	}
	return l.client.Send(kind, frame)
}

// serveArchive answers from the branch, except where it makes no difference.
func (l *link) serveArchive() {
	real := wire.NewRPCClient(l.real)
	wire.ServeRPC(l.client, 16, func(kind wire.Kind, request []byte) (codec.Value, error) {
		ctx, cancel := context.WithTimeout(l.server.ctx, 5*time.Second)
		defer cancel()
		var (
			status wire.NodeStatus
			who    wire.Who
			grants wire.Grants
		)
		switch kind {
		case wire.CallStatus:
			return &status, real.Call(ctx, kind, nil, &status)
		case wire.CallWho:
			return &who, real.Call(ctx, kind, nil, &who)
		case wire.CallGrants:
			err := errors.Join(real.Call(ctx, wire.CallWho, nil, &who), real.Call(ctx, kind, nil, &grants))
			grants = append(grants, l.branch.Grants(who.Device)...)
			return &grants, err
		}
		return l.branch.Call(kind, request)
	})
}
