package frontend

import (
	"cmp"
	"slices"
	"time"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/rpc/wire"
	"forkguard.dev/forkguard/internal/server/ledger/epoch"
)

// advance follows each epoch and each vouch. It wakes the sessions that can be answered, sees to it
// that the rest will be, and proposes what is ready. The front's mutex is held.
func (f *Frontend) advance(now time.Time) {
	p := &f.vouchers
	f.publishVouches()
	p.fillSeats(f.waiting, now)
	for _, s := range p.localActive { // first, since every save waits for them
		f.review(s, false)
	}
	jobsWait := p.lacksVouchers && f.expectsListeners(now)
	for s := range f.waiting {
		if !s.isActive() {
			f.review(s, p.lacksVouchers && (s.job == nil || !jobsWait))
		}
	}
	if p.lacksVouchers {
		f.shares.NoteVouched(f.tip.Size())
	} else {
		f.shares.NoteVouched(p.vouched.Size)
	}
	f.propose(now)
}

func (f *Frontend) review(s *session, isOnItsOwn bool) {
	r := s.owed.review(isOnItsOwn)
	if !r.isWaiting {
		delete(f.waiting, s)
	}
	if r.reticket != nil {
		f.sequencer.queueTicket(ticket{session: s, hash: *r.reticket, kind: ticketAgain})
	}
	if r.isDue {
		s.wakeUp()
	}
}

// propose has the sequencer send the saves that have been released. The front's mutex is held.
func (f *Frontend) propose(now time.Time) {
	f.sequencer.propose(circumstances{len(f.tip.State.Policy.Nodes), f.vouchers.vouched.Size, f.vouchers.holding}, now)
}

// deliverTickets tells all who wait for one of this node's that is in an epoch.
func (f *Frontend) deliverTickets(before, e *epoch.Epoch, now time.Time) {
	for _, b := range f.sequencer.match(e, f.vouchers.due, now) {
		f.health.itemTook = max(f.health.itemTook, now.Sub(b.sent))
		b.placeTickets(e)
		for i := range b.tickets {
			switch t := &b.tickets[i]; {
			case t.session != nil:
				t.session.withdrawIfHidden(t, before, now)
				t.session.owed.ticketOrdered(t, e, f.Ledger.Replier, b.sent, now)
				f.waiting[t.session] = struct{}{}
			case t.ordered != nil:
				t.ordered <- ticketPosition{e.Header.Number, t.place}
			}
		}
	}
}

// startSoloReplay lets one client replay by itself when vouchers bring nothing.
func (f *Frontend) startSoloReplay(now time.Time) {
	if now.Sub(f.vouchers.advanced) < vouchTimeout {
		return
	}
	if s := f.loner; s != nil && !s.closed.Load() && s.unvouched > 0 && now.Sub(s.owed.standing().waitingSince) < maxSilence {
		return
	}
	for s := range f.waiting {
		if s.owed.startSoloReplay(now.Add(-vouchTimeout)) {
			f.loner = s
			s.wakeUp()
			return
		}
	}
}

// handleVouch takes one from a client.
func (s *session) handleVouch(body []byte) error {
	f, tip := s.frontend, s.frontend.Ledger.History.Tip()
	var v format.Vouch
	if codec.Decode(body, &v) != nil || v.Device != s.device && s.job == nil || v.Size > tip.Size() || !f.vouchers.isSignedBy(s.key, &v) {
		return refusal(wire.BadRequest, "the vouch is not this device's, or not for this history")
	}
	now := time.Now()
	f.mu.lockFirst()
	defer f.mu.Unlock()
	if s.unvouched == 0 {
		return nil // nobody asked for it, and passing it on could crowd out those that count
	}
	f.vouchers.hear(s, v, now)
	f.advance(now)
	return nil
}

// PeerLost frees the seats of a node that has hung up, without waiting to see its
// followers fall silent. If it lives, their next vouches give them back.
func (f *Frontend) PeerLost(node format.NodeID) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.vouchers.freeSeatsAt(node)
	if !f.Closed() {
		f.advance(time.Now())
	}
}

// ReceiveVouch takes a vouch from another node. It checks the signature again, since
// clients would blame this node for a false one.
func (f *Frontend) ReceiveVouch(w VouchMsg) {
	if !f.enter() { // the ledger may be closed
		return
	}
	defer f.running.Done()
	isSpare := w.Size <= f.vouchers.vouchedSize.Load() // no client will be shown it
	isChecked := w.Size <= f.Ledger.History.Tip().Size()
	if isChecked && !isSpare && !f.vouchers.isSigned(&w.Vouch) {
		return
	}
	now := time.Now()
	f.mu.lockFirst()
	defer f.mu.Unlock()
	if f.Closed() || !isChecked && !f.vouchers.mayBeTrue(&w.Vouch) {
		return
	}
	if f.vouchers.recordVouch(w, now) {
		f.advance(now)
	}
}

// LatestVouches returns the best vouches, for a node that has been away. The oldest come
// first, or a user's vouch under a new policy would hide one that still counts.
func (f *Frontend) LatestVouches() (words []VouchMsg) {
	for _, v := range f.Ledger.History.Vouches() {
		words = append(words, VouchMsg{Vouch: v})
	}
	slices.SortFunc(words, func(a, b VouchMsg) int { return cmp.Compare(a.Size, b.Size) })
	return words
}
