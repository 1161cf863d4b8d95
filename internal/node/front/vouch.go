package front

import (
	"cmp"
	"slices"
	"sort"
	"time"

	"forkguard.dev/forkguard/internal/codec"
	"forkguard.dev/forkguard/internal/format"
	"forkguard.dev/forkguard/internal/node/ledger"
	"forkguard.dev/forkguard/internal/proof"
	"forkguard.dev/forkguard/internal/state"
	"forkguard.dev/forkguard/internal/wire"
)

// A Word is a vouch on its way between nodes, with what they need in order to
// keep the right number of followers among them.
type Word struct {
	format.Vouch
	LeaseMs uint32 // how much longer its device will follow
	Lot     uint32
	Node    format.NodeID // where it follows
}

func (w *Word) Code(c *codec.Coder) {
	w.Vouch.Code(c)
	codec.Uint(c, &w.LeaseMs)
	codec.Uint(c, &w.Lot)
	codec.Uint(c, &w.Node)
}

// A voucher is the best that one user has vouched for.
type voucher struct {
	Word
	progress
	until time.Time
}

// The panel is what a node knows of the cluster's vouchers.
type panel struct {
	best    map[format.UserID]*voucher
	early   []Word // for epochs that this node has yet to apply, in the order of their sizes
	vouched *ledger.Vouched
	savers  []saver // of the epochs that may not be vouched for yet, oldest first
	roster
}

// A saver is a node whose clients wait for the head of some size to be vouched for.
type saver struct {
	node format.NodeID
	size uint64
}

const (
	keptVouchers = 64
	maxEarly     = 4096
	maxSavers    = 4096
)

// vouch takes one from a client.
func (s *session) vouch(body []byte) error {
	f, tip := s.front, s.front.Ledger.Tip()
	var v format.Vouch
	if codec.Decode(body, &v) != nil || v.Device != s.device || v.Size > tip.Size() ||
		!s.key.Signed(v.Claim(tip.State.Policy.HashAt(v.Size), f.Ledger.Head(v.Size).Root), v.Signature) {
		return refusal(wire.BadRequest, "the vouch is not this device's, or not for this history")
	}
	now := time.Now()
	f.mu.Lock()
	defer f.mu.Unlock()
	if s.unvouched == 0 {
		return nil // nobody asked for it, and passing it on could crowd out those that count
	}
	s.restAfterReplay(now)
	s.backlog.vouched(v.Size, now)
	news := News{Word: &Word{Vouch: v, Node: f.Self}}
	if s.following() {
		news.Word.LeaseMs, news.Word.Lot = uint32(max(s.until.Sub(now).Milliseconds(), 0)), s.lot
	}
	// The others must hear of a new follower before they appoint one too.
	if s.following() && s.known {
		news.Urgent = f.waitingFor(s.last.Size, v.Size)
	}
	s.unvouched, s.last, s.known = s.unvouched-1, v, true
	if v.Size > s.reached {
		s.progress = progress{v.Size, now}
	}
	f.Spread(news)
	f.hear(*news.Word, now)
	f.review(now)
	f.propose(now)
	return nil
}

// noteSavers is called with each new epoch.
func (f *Front) noteSavers(e *ledger.Epoch) {
	for _, node := range e.Savers {
		f.savers = append(f.savers, saver{node, e.Size()})
	}
	for len(f.savers) > maxSavers || len(f.savers) > 0 && f.savers[0].size <= f.vouched.Size {
		f.savers = f.savers[1:]
	}
}

// waitingFor picks the nodes that a follower helps by getting from one size to another.
func (f *Front) waitingFor(from, to uint64) func(format.NodeID) bool {
	var nodes []format.NodeID
	for _, s := range f.savers {
		if s.size > max(from, f.vouched.Size) && s.size <= to {
			nodes = append(nodes, s.node)
		}
	}
	return func(node format.NodeID) bool { return slices.Contains(nodes, node) }
}

// Lost frees the seats of a node that has hung up, without waiting to see its
// followers fall silent. If it lives, their next vouches give them back.
func (f *Front) Lost(node format.NodeID) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, v := range f.best {
		if v.Node == node {
			v.until = time.Time{}
		}
	}
	if !f.Closed() {
		f.review(time.Now())
	}
}

// Hear takes a vouch from another node. It checks the signature again, since
// clients would blame this node for a false one.
func (f *Front) Hear(w Word) {
	if !f.enter() { // the ledger may be closed
		return
	}
	defer f.running.Done()
	isChecked := w.Size <= f.Ledger.Tip().Size()
	if isChecked && !f.isSigned(&w.Vouch) {
		return
	}
	now := time.Now()
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.Closed() || !isChecked && !f.mayBeTrue(&w.Vouch) {
		return
	}
	if f.hear(w, now) {
		f.review(now)
	}
}

// isSigned reports whether an enrolled device has vouched so for an epoch that the ledger has.
func (f *Front) isSigned(v *format.Vouch) bool {
	policy := f.Ledger.Tip().State.Policy
	d := policy.Device(v.Device)
	return d != nil && d.Key.Signed(v.Claim(policy.HashAt(v.Size), f.Ledger.Head(v.Size).Root), v.Signature)
}

// mayBeTrue is isSigned that passes a vouch which is still early. f.mu is held.
func (f *Front) mayBeTrue(v *format.Vouch) bool { return v.Size > f.tip.Size() || f.isSigned(v) }

// Words returns the best vouches, for a node that has been away. The oldest come
// first, or a user's vouch under a new policy would hide one that still counts.
func (f *Front) Words() (words []Word) {
	for _, v := range f.Ledger.Vouches() {
		words = append(words, Word{Vouch: v})
	}
	slices.SortFunc(words, func(a, b Word) int { return cmp.Compare(a.Size, b.Size) })
	return words
}

// voucherOf returns the user for whom a device's vouch counts, if it does.
func voucherOf(p *state.Policy, id format.DeviceID) (format.UserID, bool) {
	d := p.Device(id)
	if d == nil {
		return 0, false
	}
	return d.User, p.MayVouch(d.User)
}

// hear reports whether more of the history is now vouched for.
func (f *Front) hear(w Word, now time.Time) bool {
	if w.Size > f.tip.Size() {
		if len(f.early) == maxEarly {
			f.early = slices.Delete(f.early, 0, maxEarly/2)
		}
		f.early = slices.Insert(f.early, f.earlyUpTo(w.Size), w)
		return false
	}
	user, counts := voucherOf(f.tip.State.Policy, w.Device)
	old := f.best[user]
	if !counts || old != nil && old.Size > w.Size {
		return false
	}
	// Only the vouch is signed, and not its lease. So one that is repeated is no sign of life.
	advanced := now
	if old != nil && old.Size == w.Size {
		advanced = old.at
	} else if w.Size <= f.vouched.Size {
		advanced = f.advanced
	}
	f.best[user] = &voucher{w, progress{w.Size, advanced}, now.Add(time.Duration(w.LeaseMs) * time.Millisecond)}
	return f.tally(now)
}

// earlyUpTo counts the early vouches of at most a size.
func (f *Front) earlyUpTo(size uint64) int {
	return sort.Search(len(f.early), func(i int) bool { return f.early[i].Size > size })
}

// hearEarly takes the early vouches whose epochs have been applied. It does not look at the
// others, since a node that replays a long log has thousands, and comes here for each entry.
func (f *Front) hearEarly(now time.Time) {
	due := f.early[:f.earlyUpTo(f.tip.Size())]
	f.early = f.early[len(due):]
	for _, w := range due {
		if f.isSigned(&w.Vouch) {
			f.hear(w, now)
		}
	}
}

// tally finds the largest head that enough users have reached. A vouch for a
// head is also one for every head before it that has the same policy.
func (f *Front) tally(now time.Time) bool {
	policy := f.tip.State.Policy
	need := int(policy.Settings.Vouchers)
	var ahead []format.Vouch
	for user, v := range f.best {
		_, counts := voucherOf(policy, v.Device)
		switch {
		case counts && v.Size > f.vouched.Size:
			ahead = append(ahead, v.Vouch)
		case !counts, now.After(v.until):
			delete(f.best, user)
		}
	}
	slices.SortFunc(ahead, func(a, b format.Vouch) int { return cmp.Compare(b.Size, a.Size) })
	grown := false
	for rest := ahead; len(rest) >= need && !grown; rest = rest[1:] {
		samePolicy := policy.NumberAt(rest[0].Size) == policy.NumberAt(rest[need-1].Size)
		grown = samePolicy && f.accept(rest[:need])
	}
	if grown {
		f.advanced = now
	}
	kept := ahead[:min(len(ahead), keptVouchers)]
	for _, v := range f.vouched.Vouches {
		kept = append(kept, v.Vouch)
	}
	f.Ledger.KeepVouches(kept)
	return grown
}

// accept makes the smallest of some vouches' heads the vouched one, if clients
// would accept them under the policy at that head.
func (f *Front) accept(vouches []format.Vouch) bool {
	vouched := &ledger.Vouched{Size: vouches[len(vouches)-1].Size}
	h, err := f.Ledger.Header(vouched.Size - 1)
	if err != nil {
		return false
	}
	policy, err := f.Ledger.Policy(&h)
	if err != nil || len(vouches) < int(policy.Settings.Vouchers) {
		return false
	}
	for _, v := range vouches {
		if _, counts := voucherOf(policy, v.Device); !counts {
			return false
		}
		vouched.Vouches = append(vouched.Vouches, proof.Vouched{Vouch: v, Ahead: f.Ledger.Span(vouched.Size, v.Size)})
	}
	f.vouched = vouched
	return true
}
