package frontend

import (
	"time"

	"forkguard.dev/forkguard/internal/core/state"
	"forkguard.dev/forkguard/internal/server/fair"
	"forkguard.dev/forkguard/internal/server/ledger/epoch"
)

// A save waits in its session until package fair admits it, and is then the sequencer's.

// A search for the holds in a save's way stops reads too, so its time counts this many times.
const searchWeight = 3

func demandOf(e *epoch.Entry) fair.Save {
	s := &e.Structure
	demand := fair.Save{Changes: len(s.Update.Changes), Bytes: state.StructureSize(s), IsSeal: s.IsLight()}
	for _, b := range e.Blocks {
		demand.Bytes += len(b)
	}
	return demand
}

// sender describes the session to the scheduler. The front's mutex is held.
func (s *session) sender(isIdle bool) fair.Sender {
	isExpired := s.job != nil && s.job.Token.Expires <= s.frontend.tip.Header.Date // see calendarGrace
	return fair.Sender{User: s.user, Device: s.sealAccount(), IsIdle: isIdle, HasHolds: s.hasHolds, IsBarred: isExpired}
}

// release hands the sequencer those saves that are ready, in order.
func (s *session) release() {
	f, isIdle := s.frontend, true
	s.throttled = false
	for _, v := range s.saves {
		if v.appliedAt > 0 {
			continue
		}
		if s.stranded || !v.stored || !v.released && !s.admit(v, isIdle) {
			return
		}
		isIdle = false
		if v.released {
			continue
		}
		if !f.growth.Allows(f.tip, s.user, &v.entry.Structure) {
			v.entry.Void = true
			s.treeWasFull.Store(true)
		}
		v.released = true
		f.sequencer.queueSave(v)
	}
}

// admit reports whether neither its user's share nor another's hold keeps a save waiting.
func (s *session) admit(v *save, isIdle bool) bool {
	shares := &s.frontend.shares
	var isAdmitted bool
	if v.deposit, isAdmitted = shares.Admit(s.sender(isIdle), v.demand, time.Now()); !isAdmitted {
		s.throttled = true
		return false
	}
	if !s.frontend.leases.mayRelease(v) {
		shares.Refund(&v.deposit)
		return false
	}
	return true
}

// withdraw takes a save back from the sequencer if it may have to wait, for its user's
// share or for a hold that is still young. It reports whether it did.
func (v *save) withdraw() bool {
	s, f := v.session, v.session.frontend
	if !s.throttled && f.tip.Header.Holders == 0 && !f.shares.InDebt(s.sender(false), time.Now()) {
		return false
	}
	f.shares.Refund(&v.deposit)
	v.released = false
	s.throttled = true
	return true
}

func (s *session) chargeSearch(began time.Time) {
	now := time.Now()
	s.frontend.shares.ChargeTime(s.user, searchWeight*now.Sub(began), now)
}

// charge puts the epochs of one entry of the log on their users' accounts. It needs no mutex.
func (f *Frontend) charge(epochs []*epoch.Epoch, now time.Time) {
	if !f.isCurrent.Load() {
		return // a node that catches up applies epochs faster than they were made
	}
	entry := fair.Entry{VouchLag: time.Duration(f.vouchers.vouchLag.Load())}
	entry.Ordering, _ = f.sequencer.waits(now)
	for _, e := range epochs {
		for i, bytes := range e.Bytes {
			s := &e.Counted[i].Structure
			entry.Saves = append(entry.Saves, fair.Applied{User: e.State.Policy.UserOf(s), Device: s.Device, Bytes: bytes, Cost: e.Costs[i]})
		}
		entry.Tickets = append(entry.Tickets, e.Pinned...)
		entry.Took += e.Took
		entry.Size = e.Size()
	}
	f.shares.Charge(entry, now)
}
