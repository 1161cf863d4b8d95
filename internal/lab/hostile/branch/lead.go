package branch

import (
	"slices"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/proof"
	"forkguard.dev/forkguard/internal/core/state"
	"forkguard.dev/forkguard/internal/rpc/wire"
)

// ForgeLike adds a false epoch whose state is s, tally and all. The policy in s is the one at the
// tip of another history, so that one's amendments replace this one's. The history
// can no longer be forked at an earlier size.
func (h *History) ForgeLike(other *History, s state.State) {
	h.Add(Draft{Tickets: Random(), Falsify: func(e *Epoch) { e.State = s }})
	h.amendments = slices.Clip(other.amendments)
}

// Jump returns a reply that takes a client to the tip, given the size of its head
// and the number of its policy. The caller adds vouches or marks.
func (b *Branch) Jump(from, policy uint64) *wire.Reply {
	b.mu.Lock()
	defer b.mu.Unlock()
	h := &b.history
	tip := &h.Tip().State
	r := new(wire.Reply)
	r.Steps, r.Leaves = h.jump(from, h.Size())
	r.Amendments = h.amendments[min(policy, tip.Policy.Number)+1:]
	r.Vector = tip.Vector.Delta()
	r.FullVector = true
	r.Tally = wholeTally(tip.Tally)
	r.HeadRegistry = Answers(tip, nil).Registry
	r.Signature = b.checkpoint(h.Size()).Signature
	return r
}

// VouchFor offers a vouch for this history's tip as one for an earlier size.
func (h *History) VouchFor(size uint64, v format.Vouch) proof.VouchProof {
	return proof.VouchProof{Vouch: v, After: h.span(nil, size, h.Size())}
}

// MarkFor offers a seal whose view is this history's tip as a mark of an earlier size.
func (h *History) MarkFor(size uint64, seal format.Structure) proof.TimeAttestation {
	mark := proof.TimeAttestation{Structure: seal}
	if size < h.Size() {
		mark.Accepted = &h.steps(size, h.Size())[0]
	}
	return mark
}
