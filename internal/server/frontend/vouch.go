package frontend

import (
	"cmp"
	"slices"
	"sort"
	"sync/atomic"
	"time"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/proof"
	"forkguard.dev/forkguard/internal/core/state"
	"forkguard.dev/forkguard/internal/rpc/wire"
	"forkguard.dev/forkguard/internal/server/ledger/epoch"
	"forkguard.dev/forkguard/internal/server/ledger/reply"
)

// VouchMsg is a vouch on its way between nodes, with what they need in order to
// keep the right number of followers among them.
type VouchMsg struct {
	format.Vouch
	ActiveMs uint32 // how much longer its device will follow
	Priority uint32
	Node     format.NodeID // where it follows
}

func (w *VouchMsg) Code(c *codec.Coder) {
	w.Vouch.Code(c)
	codec.Uint(c, &w.ActiveMs)
	codec.Uint(c, &w.Priority)
	codec.Uint(c, &w.Node)
}

// latestVouch is the best that one user has vouched for.
type latestVouch struct {
	VouchMsg
	vouchProgress
	activeUntil time.Time
}

// The panel is what a node knows of the cluster's vouchers.
type vouchTable struct {
	latest       map[format.UserID]*latestVouch
	early        []VouchMsg // for epochs that this node has yet to apply, in the order of their sizes
	vouched      *reply.Vouched
	vouchedSize  atomic.Uint64 // for use outside the mutex
	waitingNodes []waitingNode // of the epochs that may not be vouched for yet, oldest first
	voucherScheduler
}

// waitingNode is a node whose clients wait for the head of some size to be vouched for.
type waitingNode struct {
	node format.NodeID
	size uint64
}

const (
	keptVouchers = 64
	maxEarly     = 4096
	maxSavers    = 4096
)

// handleVouch takes one from a client.
func (s *session) handleVouch(body []byte) error {
	f, tip := s.frontend, s.frontend.Ledger.History.Tip()
	var v format.Vouch
	if codec.Decode(body, &v) != nil || v.Device != s.device && s.job == nil || v.Size > tip.Size() || !f.isSignedBy(s.key, &v) {
		return refusal(wire.BadRequest, "the vouch is not this device's, or not for this history")
	}
	now := time.Now()
	f.mu.lockFirst()
	defer f.mu.Unlock()
	if s.unvouched == 0 {
		return nil // nobody asked for it, and passing it on could crowd out those that count
	}
	s.noteRoundTrip(v.Size, now)
	s.priority = s.nearness()<<nearnessShift | s.priority%(1<<nearnessShift) // it may have seemed farther than it is
	s.restAfterReplay(now)
	s.backlog.vouched(v.Size, now)
	news := PeerMsg{Vouch: &VouchMsg{Vouch: v, Node: f.Self}}
	if s.isActive() {
		news.Vouch.ActiveMs, news.Vouch.Priority = uint32(max(s.activeUntil.Sub(now).Milliseconds(), 0)), s.priority
	}
	// The others must hear of a new follower before they appoint one too.
	if s.isActive() && s.known {
		news.Urgent = f.waitingFor(s.lastVouch.Size, v.Size)
	}
	s.unvouched, s.lastVouch, s.known = s.unvouched-1, v, true
	s.reception.SetUrgent(s.unvouched > 0 || s.isActive())
	if v.Size > s.reached {
		s.vouchProgress = vouchProgress{v.Size, now}
	}
	if s.job == nil { // a job's only says that it has caught up
		f.Broadcast(news)
		f.recordVouch(*news.Vouch, now)
	}
	f.scheduleVouchers(now)
	f.propose(now)
	return nil
}

// noteWaitingNodes is called with each new epoch.
func (f *Frontend) noteWaitingNodes(e *epoch.Epoch) {
	for _, node := range e.Proposers {
		f.waitingNodes = append(f.waitingNodes, waitingNode{node, e.Size()})
	}
	for len(f.waitingNodes) > maxSavers || len(f.waitingNodes) > 0 && f.waitingNodes[0].size <= f.vouched.Size {
		f.waitingNodes = f.waitingNodes[1:]
	}
}

// waitingFor picks the nodes that a follower helps by getting from one size to another.
func (f *Frontend) waitingFor(from, to uint64) func(format.NodeID) bool {
	var nodes []format.NodeID
	for _, s := range f.waitingNodes {
		if s.size > max(from, f.vouched.Size) && s.size <= to {
			nodes = append(nodes, s.node)
		}
	}
	return func(node format.NodeID) bool { return slices.Contains(nodes, node) }
}

// PeerLost frees the seats of a node that has hung up, without waiting to see its
// followers fall silent. If it lives, their next vouches give them back.
func (f *Frontend) PeerLost(node format.NodeID) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, v := range f.latest {
		if v.Node == node {
			v.activeUntil = time.Time{}
		}
	}
	if !f.Closed() {
		f.scheduleVouchers(time.Now())
	}
}

// ReceiveVouch takes a vouch from another node. It checks the signature again, since
// clients would blame this node for a false one.
func (f *Frontend) ReceiveVouch(w VouchMsg) {
	if !f.enter() { // the ledger may be closed
		return
	}
	defer f.running.Done()
	isSpare := w.Size <= f.vouchedSize.Load() // no client will be shown it
	isChecked := w.Size <= f.Ledger.History.Tip().Size()
	if isChecked && !isSpare && !f.isSigned(&w.Vouch) {
		return
	}
	now := time.Now()
	f.mu.lockFirst()
	defer f.mu.Unlock()
	if f.Closed() || !isChecked && !f.mayBeTrue(&w.Vouch) {
		return
	}
	if f.recordVouch(w, now) {
		f.scheduleVouchers(now)
		f.propose(now)
	}
}

// isSigned reports whether an enrolled device has vouched so for an epoch that the ledger has.
func (f *Frontend) isSigned(v *format.Vouch) bool {
	d := f.Ledger.History.Tip().State.Policy.Device(v.Device)
	return d != nil && f.isSignedBy(d.Key, v)
}

func (f *Frontend) isSignedBy(key format.PublicKey, v *format.Vouch) bool {
	return key.SignedAgain(v.Claim(f.Ledger.History.Tip().State.Policy.HashAt(v.Size), f.Ledger.History.Head(v.Size).Root), v.Signature)
}

// mayBeTrue is isSigned that passes a vouch which is still early. f.mu is held.
func (f *Frontend) mayBeTrue(v *format.Vouch) bool { return v.Size > f.tip.Size() || f.isSigned(v) }

// LatestVouches returns the best vouches, for a node that has been away. The oldest come
// first, or a user's vouch under a new policy would hide one that still counts.
func (f *Frontend) LatestVouches() (words []VouchMsg) {
	for _, v := range f.Ledger.History.Vouches() {
		words = append(words, VouchMsg{Vouch: v})
	}
	slices.SortFunc(words, func(a, b VouchMsg) int { return cmp.Compare(a.Size, b.Size) })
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

// recordVouch reports whether more of the history is now vouched for.
func (f *Frontend) recordVouch(w VouchMsg, now time.Time) bool {
	if w.Size > f.tip.Size() {
		if len(f.early) == maxEarly {
			f.early = slices.Delete(f.early, 0, maxEarly/2)
		}
		f.early = slices.Insert(f.early, f.earlyUpTo(w.Size), w)
		return false
	}
	user, counts := voucherOf(f.tip.State.Policy, w.Device)
	old := f.latest[user]
	if !counts || old != nil && old.Size > w.Size {
		return false
	}
	f.delay.vouched(w.Size, now)
	// Only the vouch is signed, and not its lease. So one that is repeated is no sign of life.
	advanced := now
	if old != nil && old.Size == w.Size {
		advanced = old.at
	} else if w.Size <= f.vouched.Size {
		advanced = f.advanced
	}
	f.latest[user] = &latestVouch{w, vouchProgress{w.Size, advanced}, now.Add(time.Duration(w.ActiveMs) * time.Millisecond)}
	return f.advanceVouched(now)
}

// earlyUpTo counts the early vouches of at most a size.
func (f *Frontend) earlyUpTo(size uint64) int {
	return sort.Search(len(f.early), func(i int) bool { return f.early[i].Size > size })
}

// recordEarlyVouches takes the early vouches whose epochs have been applied. It does not look at the
// others, since a node that replays a long log has thousands, and comes here for each entry.
func (f *Frontend) recordEarlyVouches(now time.Time) {
	due := f.early[:f.earlyUpTo(f.tip.Size())]
	f.early = f.early[len(due):]
	for _, w := range due {
		if f.isSigned(&w.Vouch) {
			f.recordVouch(w, now)
		}
	}
}

// advanceVouched finds the largest head that enough users have reached. A vouch for a
// head is also one for every head before it that has the same policy.
func (f *Frontend) advanceVouched(now time.Time) bool {
	policy := f.tip.State.Policy
	need := int(policy.Settings.Vouchers)
	var ahead []format.Vouch
	for user, v := range f.latest {
		_, counts := voucherOf(policy, v.Device)
		switch {
		case counts && v.Size > f.vouched.Size:
			ahead = append(ahead, v.Vouch)
		case !counts, now.After(v.activeUntil):
			delete(f.latest, user)
		}
	}
	slices.SortFunc(ahead, func(a, b format.Vouch) int { return cmp.Compare(b.Size, a.Size) })
	grown := false
	for rest := ahead; len(rest) >= need && !grown; rest = rest[1:] {
		samePolicy := policy.NumberAt(rest[0].Size) == policy.NumberAt(rest[need-1].Size)
		grown = samePolicy && f.setVouched(rest[:need])
	}
	if grown {
		f.advanced = now
		f.jobs.vouchedAt = now
	}
	kept := ahead[:min(len(ahead), keptVouchers)]
	for _, v := range f.vouched.Vouches {
		kept = append(kept, v.Vouch)
	}
	f.Ledger.History.KeepVouches(kept)
	return grown
}

// setVouched makes the smallest of some vouches' heads the vouched one, if clients
// would accept them under the policy at that head.
func (f *Frontend) setVouched(vouches []format.Vouch) bool {
	vouched := &reply.Vouched{Size: vouches[len(vouches)-1].Size}
	h, err := f.Ledger.History.WarmHeader(vouched.Size - 1) // a cold one has expired or has later vouches, and the mutex is held
	if err != nil {
		return false
	}
	policy, err := f.Ledger.History.Policy(&h)
	if err != nil || len(vouches) < int(policy.Settings.Vouchers) {
		return false
	}
	for _, v := range vouches {
		if _, counts := voucherOf(policy, v.Device); !counts {
			return false
		}
		vouched.Vouches = append(vouched.Vouches, proof.VouchProof{Vouch: v, After: f.Ledger.History.ConsistencyPath(vouched.Size, v.Size)})
	}
	f.vouched = vouched
	f.vouchedSize.Store(vouched.Size)
	return true
}
