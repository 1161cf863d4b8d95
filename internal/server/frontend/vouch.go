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

// A vouchTable is the part of a panel that holds vouches.
type vouchTable struct {
	latest       map[format.UserID]*latestVouch
	early        []VouchMsg // for epochs that this node has yet to apply, in the order of their sizes
	vouched      *reply.Vouched
	vouchedAt    time.Time     // when that last moved
	vouchedSize  atomic.Uint64 // for use outside the mutex
	waitingNodes []waitingNode // of the epochs that may not be vouched for yet, oldest first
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

// hear takes a true vouch that a session was asked for, and passes it on.
func (p *panel) hear(s *session, v format.Vouch, now time.Time) {
	s.owed.noteRoundTrip(v.Size, now)
	s.priority = s.nearness()<<nearnessShift | s.priority%(1<<nearnessShift) // it may have seemed farther than it is
	s.restAfterReplay(now)
	s.backlog.vouched(v.Size, now)
	news := PeerMsg{Vouch: &VouchMsg{Vouch: v, Node: p.self}}
	if s.isActive() {
		news.Vouch.ActiveMs, news.Vouch.Priority = uint32(max(s.activeUntil.Sub(now).Milliseconds(), 0)), s.priority
	}
	// The others must hear of a new follower before they appoint one too.
	if s.isActive() && s.known {
		news.Urgent = p.waitingFor(s.lastVouch.Size, v.Size)
	}
	s.unvouched, s.lastVouch, s.known = s.unvouched-1, v, true
	s.seatChanged()
	if v.Size > s.reached {
		s.vouchProgress = vouchProgress{v.Size, now}
	}
	if s.job == nil { // a job's only says that it has caught up
		p.broadcast(news)
		p.recordVouch(*news.Vouch, now)
	}
}

// freeSeatsAt ends those of another node's vouchers.
func (p *panel) freeSeatsAt(node format.NodeID) {
	for _, v := range p.latest {
		if v.Node == node {
			v.activeUntil = time.Time{}
		}
	}
}

// noteWaitingNodes is called with each new epoch.
func (p *panel) noteWaitingNodes(e *epoch.Epoch) {
	for _, node := range e.Proposers {
		p.waitingNodes = append(p.waitingNodes, waitingNode{node, e.Size()})
	}
	for len(p.waitingNodes) > maxSavers || len(p.waitingNodes) > 0 && p.waitingNodes[0].size <= p.vouched.Size {
		p.waitingNodes = p.waitingNodes[1:]
	}
}

// waitingFor picks the nodes that a follower helps by getting from one size to another.
func (p *panel) waitingFor(from, to uint64) func(format.NodeID) bool {
	var nodes []format.NodeID
	for _, s := range p.waitingNodes {
		if s.size > max(from, p.vouched.Size) && s.size <= to {
			nodes = append(nodes, s.node)
		}
	}
	return func(node format.NodeID) bool { return slices.Contains(nodes, node) }
}

// isSigned reports whether an enrolled device has vouched so for an epoch that the ledger has.
func (p *panel) isSigned(v *format.Vouch) bool {
	d := p.history.Tip().State.Policy.Device(v.Device)
	return d != nil && p.isSignedBy(d.Key, v)
}

func (p *panel) isSignedBy(key format.PublicKey, v *format.Vouch) bool {
	return key.SignedAgain(v.Claim(p.history.Tip().State.Policy.HashAt(v.Size), p.history.Head(v.Size).Root), v.Signature)
}

// mayBeTrue is isSigned that passes a vouch which is still early.
func (p *panel) mayBeTrue(v *format.Vouch) bool { return v.Size > p.tip.Size() || p.isSigned(v) }

// voucherOf returns the user for whom a device's vouch counts, if it does.
func voucherOf(p *state.Policy, id format.DeviceID) (format.UserID, bool) {
	d := p.Device(id)
	if d == nil {
		return 0, false
	}
	return d.User, p.MayVouch(d.User)
}

// recordVouch reports whether more of the history is now vouched for.
func (p *panel) recordVouch(w VouchMsg, now time.Time) bool {
	if w.Size > p.tip.Size() {
		if len(p.early) == maxEarly {
			p.early = slices.Delete(p.early, 0, maxEarly/2)
		}
		p.early = slices.Insert(p.early, p.earlyUpTo(w.Size), w)
		return false
	}
	user, counts := voucherOf(p.tip.State.Policy, w.Device)
	old := p.latest[user]
	if !counts || old != nil && old.Size > w.Size {
		return false
	}
	p.delay.vouched(w.Size, now)
	// Only the vouch is signed, and not its lease. So one that is repeated is no sign of life.
	advanced := now
	if old != nil && old.Size == w.Size {
		advanced = old.at
	} else if w.Size <= p.vouched.Size {
		advanced = p.advanced
	}
	p.latest[user] = &latestVouch{w, vouchProgress{w.Size, advanced}, now.Add(time.Duration(w.ActiveMs) * time.Millisecond)}
	return p.advanceVouched(now)
}

// earlyUpTo counts the early vouches of at most a size.
func (p *panel) earlyUpTo(size uint64) int {
	return sort.Search(len(p.early), func(i int) bool { return p.early[i].Size > size })
}

// recordEarlyVouches takes the early vouches whose epochs have been applied. It does not look at the
// others, since a node that replays a long log has thousands, and comes here for each entry.
func (p *panel) recordEarlyVouches(now time.Time) {
	due := p.early[:p.earlyUpTo(p.tip.Size())]
	p.early = p.early[len(due):]
	for _, w := range due {
		if p.isSigned(&w.Vouch) {
			p.recordVouch(w, now)
		}
	}
}

// advanceVouched finds the largest head that enough users have reached. A vouch for a
// head is also one for every head before it that has the same policy.
func (p *panel) advanceVouched(now time.Time) bool {
	policy := p.tip.State.Policy
	need := int(policy.Settings.Vouchers)
	var ahead []format.Vouch
	for user, v := range p.latest {
		_, counts := voucherOf(policy, v.Device)
		switch {
		case counts && v.Size > p.vouched.Size:
			ahead = append(ahead, v.Vouch)
		case !counts, now.After(v.activeUntil):
			delete(p.latest, user)
		}
	}
	slices.SortFunc(ahead, func(a, b format.Vouch) int { return cmp.Compare(b.Size, a.Size) })
	grown := false
	for rest := ahead; len(rest) >= need && !grown; rest = rest[1:] {
		samePolicy := policy.NumberAt(rest[0].Size) == policy.NumberAt(rest[need-1].Size)
		grown = samePolicy && p.setVouched(rest[:need])
	}
	if grown {
		p.advanced = now
		p.vouchedAt = now
	}
	kept := ahead[:min(len(ahead), keptVouchers)]
	for _, v := range p.vouched.Vouches {
		kept = append(kept, v.Vouch)
	}
	p.history.KeepVouches(kept)
	return grown
}

// setVouched makes the smallest of some vouches' heads the vouched one, if clients
// would accept them under the policy at that head.
func (p *panel) setVouched(vouches []format.Vouch) bool {
	vouched := &reply.Vouched{Size: vouches[len(vouches)-1].Size}
	h, err := p.history.WarmHeader(vouched.Size - 1) // a cold one has expired or has later vouches, and the mutex is held
	if err != nil {
		return false
	}
	policy, err := p.history.Policy(&h)
	if err != nil || len(vouches) < int(policy.Settings.Vouchers) {
		return false
	}
	for _, v := range vouches {
		if _, counts := voucherOf(policy, v.Device); !counts {
			return false
		}
		vouched.Vouches = append(vouched.Vouches, proof.VouchProof{Vouch: v, After: p.history.ConsistencyPath(vouched.Size, v.Size)})
	}
	p.vouched = vouched
	p.vouchedSize.Store(vouched.Size)
	p.history.Witnesses.SetVouched(vouched.Size)
	return true
}
