package branch

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"time"

	"forkguard.dev/forkguard/internal/core/format"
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
	// Lie, if set, may end the history with a request's ticket in a way of its own. It returns the size that the
	// client is to accept, or 0 for an honest ticket. Each request then first cuts off what its client has not seen.
	Lie func(*History, *wire.Request) (accepted uint64)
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
	fork.forgetVouchesBeyond(size)
	return fork
}

func (b *Branch) forgetVouchesBeyond(size uint64) {
	maps.DeleteFunc(b.vouches, func(_ format.UserID, v format.Vouch) bool { return v.Size > size })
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
	b.forgetVouchesBeyond(b.history.Size())
	return slices.SortedFunc(maps.Values(b.vouches), func(x, y format.Vouch) int { return cmp.Compare(y.Size, x.Size) })
}

// vouched returns how far a client may jump on its way to a size, and on whose word.
func (b *Branch) vouched(to uint64) (size uint64, vouches []format.Vouch) {
	h := &b.history
	if b.Vouch != nil {
		return to, b.Vouch(h.frontier(to).Head(), h.At(to).Header.Policy)
	}
	p, best := h.Tip().State.Policy, b.bestVouches()
	need := int(p.Settings.Vouchers)
	if len(best) < need {
		return 0, nil
	}
	size = min(best[need-1].Size, to)
	if h.At(size).State.Policy != p {
		return 0, nil
	}
	return size, best[:need]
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
