package branch

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"time"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/merkle"
	"forkguard.dev/forkguard/internal/core/proof"
	"forkguard.dev/forkguard/internal/rpc/wire"
)

// A Branch is a history that clients can work on. It signs as node 0.
type Branch struct {
	// Before, if set, sees each request first. It may add epochs, and so order
	// the request in its own way.
	Before func(*History, *format.Structure)
	// Vouch, if set, vouches for every tip, so that clients replay nothing.
	Vouch func(head format.Head, policy format.Hash) []format.Vouch
	// Horizon, if set, is the size before which all is said to have expired, and
	// Marks are the proof.
	Horizon uint64
	Marks   proof.TimeAttestations
	// LostUpTo, if set, is the size before which all epochs are said to be lost. ShowsNoStart says so of every state too.
	LostUpTo     uint64
	ShowsNoStart bool
	// Hide answers quick reads as if nothing had changed since the client's head.
	Hide bool
	// WithholdExcerpts refuses every spot check.
	WithholdExcerpts bool
	// ShowLatest tells a device whose counter is used what its last structure is, as
	// honest nodes do. A device needs that to start again with an empty memory.
	ShowLatest bool
	// Found is what it says of any entry that has moved.
	Found wire.Found

	// Root is the root key, for an experiment that has it sign.
	Root format.PrivateKey

	key format.PrivateKey

	mu      sync.Mutex
	history History
	vouches map[format.UserID]format.Vouch // each user's newest
	grants  []format.Grant                 // of amendments made on this branch

	looked   time.Time // for turns, when the history had
	lookedAt uint64    // this size
}

// New returns a branch that holds only the genesis.
func New(genesis *format.Amendment, key format.PrivateKey) (*Branch, error) {
	h, err := newHistory(genesis)
	return &Branch{key: key, history: h, vouches: map[format.UserID]format.Vouch{}}, err
}

// Use calls f, which has the history to itself.
func (b *Branch) Use(f func(*History)) {
	b.mu.Lock()
	defer b.mu.Unlock()
	f(&b.history)
}

// Size returns the number of epochs.
func (b *Branch) Size() (size uint64) {
	b.Use(func(h *History) { size = h.Size() })
	return size
}

// Fork returns a new branch with at most the first size epochs of b.
func (b *Branch) Fork(size uint64) *Branch {
	b.mu.Lock()
	defer b.mu.Unlock()
	fork := &Branch{Root: b.Root, key: b.key, history: b.history.prefix(min(size, b.history.Size())), vouches: maps.Clone(b.vouches), grants: slices.Clip(b.grants)}
	maps.DeleteFunc(fork.vouches, func(_ format.UserID, v format.Vouch) bool { return v.Size > size })
	return fork
}

// Hear takes a vouch for this branch, to pass on.
func (b *Branch) Hear(v format.Vouch) {
	b.mu.Lock()
	defer b.mu.Unlock()
	p := b.history.Tip().State.Policy
	d := p.Device(v.Device)
	if d == nil || v.Size > b.history.Size() || !p.MayVouch(d.User) || v.Size <= b.vouches[d.User].Size {
		return
	}
	if d.Key.Signed(v.Claim(p.HashAt(v.Size), b.history.frontier(v.Size).Head().Root), v.Signature) {
		b.vouches[d.User] = v
	}
}

// Vouches returns each user's newest vouch, the newest first.
func (b *Branch) Vouches() []format.Vouch {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.bestVouches()
}

func (b *Branch) bestVouches() []format.Vouch {
	// A Rewind may have taken back what they vouch for.
	maps.DeleteFunc(b.vouches, func(_ format.UserID, v format.Vouch) bool { return v.Size > b.history.Size() })
	return slices.SortedFunc(maps.Values(b.vouches), func(x, y format.Vouch) int { return cmp.Compare(y.Size, x.Size) })
}

// vouched returns how far a client may jump, and on whose word.
func (b *Branch) vouched() (size uint64, vouches []format.Vouch) {
	h := &b.history
	if b.Vouch != nil {
		return h.Size(), b.Vouch(h.Head(), h.Tip().Header.Policy)
	}
	p, best := h.Tip().State.Policy, b.bestVouches()
	need := int(p.Settings.Vouchers)
	if len(best) < need || h.At(best[need-1].Size).State.Policy != p {
		return 0, nil
	}
	return best[need-1].Size, best[:need]
}

func (b *Branch) checkpoint(size uint64) format.Checkpoint {
	e := b.history.At(size)
	p := format.Checkpoint{Before: b.history.frontier(size - 1), Header: e.Header, Generation: e.State.Policy.Settings.Generation}
	p.Signature = b.key.Sign(p.Head().Claim(e.State.Policy.FS, p.Generation))
	return p
}

// Divergence does what an honest node does for a head that is not in its
// history: it proves so. For one that is, it returns nil.
func (b *Branch) Divergence(head format.Head) *proof.Divergence {
	b.mu.Lock()
	defer b.mu.Unlock()
	h, d := &b.history, new(proof.Divergence)
	switch {
	case h.Holds(head):
		return nil
	case head.Size <= h.Size():
		d.Consistency = h.prefixProof(head.Size, h.Size())
	default:
		probed := h.past(h.Order(head.Probe()).Header.Number, h.Size())
		d.Probed = &probed
	}
	d.Head = b.checkpoint(h.Size())
	return d
}

// A Cursor is where a client stands.
type Cursor struct {
	Size      uint64 // of the head that it has accepted
	Ahead     uint64 // of the one that its quick reads rest on, if that is larger
	NoVouches bool
}

// Answer orders a request, and returns the replies that lead a client to its
// answer. An update's blocks must be stored already.
func (b *Branch) Answer(c *Cursor, r *wire.Request) []*wire.Reply {
	b.mu.Lock()
	defer b.mu.Unlock()
	h, s := &b.history, &r.Structure
	b.lapse()
	if b.Before != nil {
		b.Before(h, s)
	}
	if b.Hide && r.Quick && c.Size <= h.Size() && h.At(c.Size).State.Policy == h.Tip().State.Policy {
		return []*wire.Reply{b.hide(c, r)}
	}
	if s.Op == format.OpRead {
		e := h.Order(s.Hash())
		replies := b.advance(c, false)
		last := replies[len(replies)-1]
		last.Reads, last.Witness = []proof.ReadReceipt{{ID: r.ID, Epoch: e.Header.Number}}, Answers(&e.State, s.Queries)
		return replies
	}
	if s.Counter > h.Tip().State.Vector.At(s.Device.Slot()) {
		h.Order(Random(), format.Counted{Structure: *s})
		b.grants = append(b.grants, r.Grants...)
	}
	for number, n := range h.Backward() {
		if n.Structure.Signature == s.Signature {
			return b.acknowledge(c, h.epochs[number], n)
		}
	}
	replies := b.advance(c, true) // a false epoch or another copy has taken its counter
	if b.ShowLatest {
		b.showLatest(replies[len(replies)-1], s.Device)
	}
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
	r.Witness = Witness(tip, func(w *merkle.Walk) {
		tip.Copies(w)
		tip.Device(w, device)
	})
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

// hide puts the client's files back at the end of the history, and leads it there
// on nobody's word.
func (b *Branch) hide(c *Cursor, r *wire.Request) *wire.Reply {
	h, reply := &b.history, new(wire.Reply)
	accepted, made := &h.At(c.Size).State, h.Tip().State
	made.Files = accepted.Files
	h.Forge(made)
	e := h.Order(r.Structure.Hash())
	reply.Unvouched, reply.UnvouchedSignature = h.steps(max(c.Size, c.Ahead), h.Size()), b.checkpoint(h.Size()).Signature
	reply.Reads, reply.Witness = []proof.ReadReceipt{{ID: r.ID, Epoch: e.Header.Number}}, Answers(accepted, r.Structure.Queries)
	reply.UnvouchedFiles, c.Ahead = reply.Files, h.Size()
	return reply
}

func (b *Branch) acknowledge(c *Cursor, e *Epoch, n *format.Counted) []*wire.Reply {
	i := slices.IndexFunc(e.Counted, func(m format.Counted) bool { return m.Structure.Signature == n.Structure.Signature })
	replies := b.advance(c, true)
	last := replies[len(replies)-1]
	last.Saves = []proof.SaveReceipt{{Counter: n.Structure.Counter, Epoch: e.Header.Number, Result: n.Result, Inclusion: e.list.Prove(format.InclusionProof{}, i)}}
	last.OldHeaders = []proof.HeaderProof{b.history.past(e.Header.Number, c.Size)}
	return replies
}

// advance returns at least one reply. Together they take a client to the tip.
func (b *Branch) advance(c *Cursor, withVector bool) (replies []*wire.Reply) {
	h := &b.history
	c.Size, c.Ahead = min(c.Size, h.Size()), min(c.Ahead, h.Size())
	for len(replies) == 0 || c.Size < h.Size() {
		r, from := new(wire.Reply), c.Size
		if size, vouches := b.vouched(); size > c.Size && !c.NoVouches {
			b.jump(r, c, size, vouches)
			c.Size = size
		}
		r.Epochs = h.replays(c.Size, h.Size())
		resumes := h.At(from).State.Policy.Settings.Generation != h.At(c.Size).State.Policy.Settings.Generation
		if withVector || resumes || slices.ContainsFunc(r.Epochs, func(e proof.Epoch) bool { return len(e.Counted) > 0 }) {
			r.Vector, r.FullVector = h.At(c.Size).State.Vector.Delta(), true
			r.Witness = Answers(&h.At(c.Size+uint64(len(r.Epochs))).State, nil)
		}
		if c.Size += uint64(len(r.Epochs)); c.Size > from {
			r.Signature = b.checkpoint(c.Size).Signature
		}
		if c.Ahead > c.Size {
			r.Unvouched = h.steps(c.Size, c.Ahead)
		}
		replies = append(replies, r)
	}
	return replies
}

func (b *Branch) jump(r *wire.Reply, c *Cursor, to uint64, vouches []format.Vouch) {
	h, from := &b.history, c.Size
	via := min(max(c.Ahead, from), to)
	r.Steps = append(h.steps(from, via), h.steps(via, to)...)
	r.Amendments = h.amendments[h.At(from).State.Policy.Number+1 : h.At(to).State.Policy.Number+1]
	for _, v := range vouches {
		r.Vouches = append(r.Vouches, proof.VouchProof{Vouch: v, After: h.span(nil, to, v.Size)})
	}
}
