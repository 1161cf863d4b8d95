package frontend

import (
	"slices"
	"sort"
	"time"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/proof"
	"forkguard.dev/forkguard/internal/server/ledger/epoch"
	"forkguard.dev/forkguard/internal/server/ledger/reply"
)

// Every answer rests on a receipt, and comes from the state at that receipt's base. For most reads their
// own ticket will do, and its base has been vouched for already. A save and a late read need a base
// beyond their epoch. So once that epoch is vouched for, their node proposes one item that
// raises the base and has a second ticket.
//
// An epoch that is its own base spares them that wait, but every read after it waits for vouches or
// must be replayed to. That is chosen only if it holds up nobody, or if no vouch is coming.
const (
	// The cluster is quiet if all who have had tickets in this long would replay anyway.
	quietAfter = time.Second
	// A busy cluster that has lost vouchers finds others in this time.
	appointWithin = 5 * turn
	// Epochs that nothing waits for are vouched for in runs of this many, and the base then follows.
	// That keeps the summaries in a reply few.
	vouchEvery = 32
)

// baseState is what a node knows for choosing bases.
type baseState struct {
	due           uint64    // the size that vouchers are to reach now; no later epoch has a structure
	bystanderAt   time.Time // when a device last had a ticket and could leave replaying to others
	policySince   uint64    // no older policy has a larger size
	horizon       uint64
	seats         []activeVoucher // as they were last counted
	lacksVouchers bool
}

// noteBase is called with each new epoch.
func (f *Frontend) noteBase(e *epoch.Epoch, now time.Time) {
	if len(e.Counted)+len(e.Proposers) > 0 || e.Header.Lag == 0 || e.Size()%vouchEvery == 0 {
		f.due = e.Size()
		f.delay.await(f.due, now)
	}
	f.atWork.add(e.Pinned, now)
	for _, v := range e.Vouches {
		f.recordOrderedVouch(v, now)
	}
}

// noteBystanders is called with each new epoch, once its sessions have had the chance to become vouchers.
func (f *Frontend) noteBystanders(e *epoch.Epoch, now time.Time) {
	devices := e.State.Policy.Devices
	standsBy := func(d format.DeviceID) bool { return int(d) < len(devices) && !isActive(f.seats, devices[d].User) }
	if !f.lacksVouchers && slices.ContainsFunc(e.Pinned, standsBy) {
		f.bystanderAt = now
	}
}

func (f *Frontend) isQuiet(now time.Time) bool { return now.Sub(f.bystanderAt) > quietAfter }

// raiseBase has an item raise the base to at least a size, or as far as is due anyway.
func (f *Frontend) raiseBase(item *epoch.Item, wanted uint64) {
	base := f.tip.Header.Base()
	switch best := max(base, f.vouched.Size); {
	case wanted > best, !f.Ledger.History.Recent(best): // a state that has left memory can take seconds to rebuild
		item.Base = epoch.OwnBase
	case wanted > base, best >= base+vouchEvery, !f.Ledger.History.Recent(base):
		item.Base = best
		for _, v := range f.vouched.Vouches {
			item.Vouches = append(item.Vouches, v.Vouch)
		}
	}
}

// ticketOrdered takes the place of one of the session's tickets.
func (s *session) ticketOrdered(t *ticket, e *epoch.Epoch, place format.InclusionProof, proposed, now time.Time) {
	if t.base > 0 {
		s.reticketing = false
	}
	for i := range t.reads {
		r := &t.reads[i]
		r.proposed, r.ordered = proposed, now
		r.Epoch, r.Ticket = e.Header.Number, place
		if r.Late {
			s.lateReads = append(s.lateReads, r)
		} else {
			s.reads = append(s.reads, r)
		}
	}
	if !s.awaitsAnswer() {
		return
	}
	if n := len(s.receipts); n == 0 || s.receipts[n-1].Epoch < e.Header.Number {
		s.receipts = append(s.receipts, &reply.Receipt{Receipt: proof.Receipt{Epoch: e.Header.Number, Hash: t.hash, Ticket: place}, Base: e.Header.Base()})
	}
	s.markWaiting(now)
}

// awaitsAnswer reports whether the session has anything that is ordered, and not yet answered.
func (s *session) awaitsAnswer() bool {
	return len(s.reads)+len(s.lateReads) > 0 || len(s.saves) > 0 && s.saves[0].appliedAt > 0 || s.releaseTo > 0
}

// reach returns the size that the client can accept without replaying.
func (s *session) reach() uint64 {
	if s.noVouches {
		return max(s.cursor.Size, s.trustedSize)
	}
	return max(s.cursor.Size, s.trustedSize, s.frontend.vouched.Size)
}

// dropStaleReceipts forgets those whose policy the client will have left behind, or whose state has expired.
func (s *session) dropStaleReceipts() {
	f := s.frontend
	policy := f.tip.State.Policy
	for len(s.receipts) > 0 {
		base := s.receipts[0].Base
		isOutdated := base < f.policySince && policy.NumberAt(base) < policy.NumberAt(s.reach())
		if !isOutdated && base >= f.horizon {
			return
		}
		s.receipts = s.receipts[1:]
	}
}

// uncovered returns the lowest base that would answer an operation which no receipt does, and that operation's hash, or 0.
func (s *session) uncovered() (base uint64, hash format.Hash) {
	var covered uint64
	if n := len(s.receipts); n > 0 {
		covered = s.receipts[n-1].Base
	} else if len(s.reads) > 0 {
		return 1, s.reads[0].Hash
	}
	for _, v := range s.saves {
		if v.appliedAt == 0 || v.appliedAt > covered && v.needsReceipt {
			base, hash = v.appliedAt, v.hash
			break
		}
	}
	i := sort.Search(len(s.lateReads), func(i int) bool { return s.lateReads[i].Epoch >= covered })
	if i < len(s.lateReads) && (base == 0 || s.lateReads[i].Epoch < base) {
		return s.lateReads[i].Epoch + 1, s.lateReads[i].Hash
	}
	return base, hash
}

// reticket queues another ticket, if an operation needs one and it is time.
func (s *session) reticket(now time.Time) {
	f := s.frontend
	s.dropStaleReceipts()
	base, hash := s.uncovered()
	if base == 0 || s.reticketing {
		return
	}
	waited := now.Sub(s.waitingSince)
	isOverdue := f.lacksVouchers && waited > appointWithin || min(now.Sub(f.advanced), waited) > vouchTimeout
	if base <= max(f.vouched.Size, f.tip.Header.Base()) || f.isQuiet(now) || isOverdue {
		s.reticketing = true
		f.urgent = true
		f.tickets = append(f.tickets, ticket{session: s, hash: hash, base: base})
	}
}

// neededSize returns the smallest head that the client must accept to be answered anything, or 0.
func (s *session) neededSize() (size uint64) {
	need := func(head uint64) {
		if size == 0 || head < size {
			size = head
		}
	}
	needReceipt := func(suffices func(*reply.Receipt) bool) {
		if i := slices.IndexFunc(s.receipts, suffices); i >= 0 {
			need(s.receipts[i].Base)
		}
	}
	for _, reads := range [...][]*read{s.reads, s.lateReads} {
		if len(reads) > 0 {
			needReceipt(func(r *reply.Receipt) bool { return r.Answers(&reads[0].Read) })
		}
	}
	if len(s.saves) > 0 && s.saves[0].appliedAt > 0 {
		if v := s.saves[0]; v.needsReceipt {
			needReceipt(func(r *reply.Receipt) bool { return r.Base >= v.appliedAt })
		} else {
			need(v.appliedAt)
		}
	}
	switch {
	case s.releaseTo > s.cursor.NewestSize:
		need(s.releaseTo)
	case s.releaseTo > 0:
		need(s.cursor.Size)
	}
	return size
}
