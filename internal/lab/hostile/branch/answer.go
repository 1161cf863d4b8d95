package branch

import (
	"cmp"
	"slices"
	"time"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/merkle"
	"forkguard.dev/forkguard/internal/core/proof"
	"forkguard.dev/forkguard/internal/rpc/wire"
)

// A Cursor is where a client stands.
type Cursor struct {
	Size       uint64 // of the head that it has accepted
	Newest     uint64 // of its receipt's, if that is larger
	VectorSize uint64 // of the head whose vector it has, or 0
	NoVouches  bool
	NoReleases bool // none of its reads is ordered as one
}

// CursorOf returns where a client says that it stands.
func CursorOf(hello *wire.Hello) Cursor {
	return Cursor{Size: hello.Accepted, Newest: hello.Head.Size, VectorSize: hello.VectorSize, NoVouches: hello.NoVouches}
}

// Answer orders a request, and returns the replies that lead a client to its
// answer. An update's blocks must be stored already.
func (b *Branch) Answer(c *Cursor, r *wire.Request) []*wire.Reply {
	b.mu.Lock()
	defer b.mu.Unlock()
	h, s := &b.history, &r.Structure
	if b.Lie != nil {
		b.cutBack(c)
	}
	b.lapse()
	if b.Before != nil {
		b.Before(h, s)
	}
	if s.Op == format.OpRead {
		replies, last := b.giveReceipt(c, r)
		last.Reads = []proof.ReadReceipt{{ID: r.ID, Epoch: last.Receipt.Epoch}}
		last.Witness = Answers(&h.At(c.Size).State, s.Queries)
		return replies
	}
	if s.Counter > h.Tip().State.Counter(new(merkle.Walk), s.Device) {
		h.Add(Draft{Counted: []format.Counted{{Structure: *s}}, Tickets: Random()})
		b.grants = append(b.grants, r.Grants...)
	}
	for number, n := range h.Backward() {
		if n.Structure.Signature == s.Signature {
			return b.acknowledge(c, r, h.epochs[number])
		}
	}
	replies, last := b.advance(c, h.Size(), true) // a false epoch or another copy has taken its counter
	if b.ShowLatest {
		b.showLatest(last, s.Device)
	}
	return replies
}

// Release orders a signed read as a release, if that ends any pin.
func (b *Branch) Release(s *format.Structure) {
	b.Use(func(h *History) {
		if releases := h.releaseBy(s); releases != nil {
			h.Add(Draft{Releases: releases, Tickets: Random()})
		}
	})
}

// releaseBy returns the release that a structure is, if it is a read that was signed on this history and says something new.
func (h *History) releaseBy(s *format.Structure) []format.Release {
	if s.Device.IsJob() {
		return nil
	}
	if s.Op != format.OpRead || s.View.Size <= h.Tip().State.Tally.Seen.At(s.Device) || !h.Holds(s.View) {
		return nil
	}
	if release := s.Release(); release.IsSigned() {
		return []format.Release{release}
	}
	return nil
}

// cutBack drops the epochs that a client has not seen, as far as that keeps the policy.
func (b *Branch) cutBack(c *Cursor) {
	h := &b.history
	if size := max(c.Size, c.Newest, h.Tip().State.Policy.LastAmendedIn()+1); size < h.Size() {
		h.Rewind(size)
		b.forgetVouchesBeyond(size)
	}
}

// lapse ends, as honest nodes do, the turns of writers who have fallen silent.
// Most are on another branch.
func (b *Branch) lapse() {
	h := &b.history
	if time.Since(b.looked) < 400*time.Millisecond {
		return
	}
	for _, r := range h.Tip().State.Policy.Rules {
		for turn := h.Tip().State.Reservation(new(merkle.Walk), r.ID); turn.Epoch < b.lookedAt && turn.Open(h.Size()); {
			h.Order(Random())
		}
	}
	b.looked, b.lookedAt = time.Now(), h.Size()
}

// giveReceipt ends the history with a request's ticket, and returns the replies that lead to it. The last has the receipt.
func (b *Branch) giveReceipt(c *Cursor, r *wire.Request) (replies []*wire.Reply, last *wire.Reply) {
	h, s := &b.history, &r.Structure
	var accepted uint64
	if b.Lie != nil {
		r.Late = r.Late || c.NoVouches
		accepted = b.Lie(h, r)
	}
	if accepted == 0 {
		draft := TicketFor(s)
		if !c.NoReleases {
			draft.Releases = h.releaseBy(s)
		}
		h.Add(draft)
	}
	replies, last = b.advance(c, cmp.Or(accepted, h.Size()), s.Op != format.OpRead)
	for _, e := range h.epochs[c.Size:c.Newest] {
		last.Reopened = append(last.Reopened, e.Header.Summary())
	}
	for _, e := range h.epochs[c.Newest:] {
		last.Summaries = append(last.Summaries, e.Header.Summary())
	}
	c.Newest = h.Size()
	tip := &h.Tip().Header
	last.Receipt = &proof.Receipt{Epoch: tip.Number, Hash: s.Hash()}
	if c.Size < h.Size() {
		last.Headers = []format.Header{*tip}
		last.Receipt.Signature = b.checkpoint(h.Size()).Signature
	}
	return replies, last
}

// acknowledge answers a counted structure that an epoch holds.
func (b *Branch) acknowledge(c *Cursor, r *wire.Request, e *Epoch) (replies []*wire.Reply) {
	h, s := &b.history, &r.Structure
	var last *wire.Reply
	if s.IsPlainSeal() {
		replies, last = b.advance(c, h.Size(), true)
	} else {
		replies, last = b.giveReceipt(c, r)
	}
	i := slices.IndexFunc(e.Counted, func(n format.Counted) bool { return n.Structure.Signature == s.Signature })
	last.Saves = []proof.SaveReceipt{{Counter: s.Counter, Epoch: e.Header.Number, Result: e.Counted[i].Result, Inclusion: e.list.Prove(format.InclusionProof{}, i)}}
	last.OldHeaders = append(last.OldHeaders, h.past(e.Header.Number, c.Size))
	return replies
}

func (b *Branch) showLatest(r *wire.Reply, device format.DeviceID) {
	for _, n := range b.history.Backward() {
		if n.Structure.Device == device {
			r.Latest = &n.Structure
			break
		}
	}
	tip := &b.history.Tip().State
	r.HeadRegistry = Witness(tip, func(w *merkle.Walk) {
		tip.Copies(w)
		tip.Device(w, device)
	}).Registry
}

// advance returns at least one reply. Together they have a client accept the head of a size.
func (b *Branch) advance(c *Cursor, to uint64, withVector bool) (replies []*wire.Reply, last *wire.Reply) {
	h := &b.history
	c.Size = min(c.Size, h.Size())
	c.Newest = min(max(c.Size, c.Newest), h.Size())
	withVector = withVector || !h.At(min(max(c.VectorSize, 1), h.Size())).Header.Pinning
	for last == nil || c.Size < to {
		last = new(wire.Reply)
		from := c.Size
		if size, vouches := b.vouched(to); size > c.Size && !c.NoVouches {
			b.jump(last, c, size, vouches)
			c.Size = size
		}
		start := &h.At(c.Size).State
		last.Tally = wholeTally(start.Tally)
		last.Epochs = h.replays(c.Size, to)
		c.Size += uint64(len(last.Epochs))
		c.Newest = max(c.Newest, c.Size)
		resumes := h.At(from).State.Policy.Settings.Generation != start.Policy.Settings.Generation
		if withVector || resumes || slices.ContainsFunc(last.Epochs, func(e proof.Epoch) bool { return len(e.Counted) > 0 }) {
			last.Vector = start.Vector.Delta()
			last.FullVector = true
			last.HeadRegistry = Answers(&h.At(c.Size).State, nil).Registry
			c.VectorSize = c.Size
		}
		if c.Size > from || len(last.Vector) > 0 {
			last.Signature = b.checkpoint(c.Size).Signature
		}
		replies = append(replies, last)
	}
	return replies, last
}

func wholeTally(t format.Tally) *format.TallyDelta { return new(t.Since(format.Tally{}, 0, 0)) }

func (b *Branch) jump(r *wire.Reply, c *Cursor, to uint64, vouches []format.Vouch) {
	h := &b.history
	r.Steps, r.Leaves = h.jump(min(c.Newest, to-1), to)
	r.Amendments = h.amendments[h.At(c.Size).State.Policy.Number+1 : h.At(to).State.Policy.Number+1]
	for _, v := range vouches {
		r.Vouches = append(r.Vouches, proof.VouchProof{Vouch: v, After: h.span(nil, to, v.Size)})
	}
}
