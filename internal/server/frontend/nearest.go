package frontend

import (
	"math/bits"
	"time"
)

// A save waits for the slowest of the vouchers that it needs. So the high bits of a voucher's priority
// say how near it is to its node, and any node that has a much nearer session appoints that one too.
// The farthest is then one too many, and goes. An idle session is asked only for this reason.
const (
	nearnessShift = 28
	maxNearness   = 1<<(32-nearnessShift) - 1
	// Each step of nearness halves the round trip, down to this.
	nearEnough = 2 * time.Millisecond
	muchNearer = 2
)

func (s *session) nearness() uint32 {
	return maxNearness - uint32(min(bits.Len64(uint64(s.roundTrip/nearEnough)), maxNearness))
}

// leastRoundTrip returns the shortest that has the voucher's nearness.
func (s activeVoucher) leastRoundTrip() time.Duration {
	steps := maxNearness - s.priority>>nearnessShift
	return time.Duration(1<<steps>>1) * nearEnough
}

// noteRoundTrip is called for a frame that names a size of the history. If the client knows that
// only from the last reply, the time since is no less than a round trip. The front's mutex is held.
func (s *session) noteRoundTrip(size uint64, now time.Time) {
	if size >= s.cursor.NewestSize && now.After(s.movedAt) {
		s.roundTrip = min(s.roundTrip, now.Sub(s.movedAt))
	}
}

// preferNearer appoints this node's nearest session, if an active voucher is much farther and others are at work.
func (f *Frontend) preferNearer(now time.Time) {
	farthest := uint32(maxNearness)
	for _, seat := range f.seats {
		farthest = min(farthest, seat.priority>>nearnessShift)
	}
	myTurn := now.UnixNano()/int64(turn)%int64(len(f.tip.State.Policy.Nodes)) == int64(f.Self)
	if !myTurn || farthest+muchNearer > maxNearness || f.isQuiet(now) {
		return
	}
	var nearest *session
	for _, sessions := range f.sessions {
		s := sessions[len(sessions)-1]
		isNearer := s.nearness() >= farthest+muchNearer && (nearest == nil || s.roundTrip < nearest.roundTrip)
		if isNearer && s.mayTakeSeat(now) {
			nearest = s
		}
	}
	if nearest != nil {
		f.appoint(nearest, now)
	}
}

// mayTakeSeat reports whether the session could be a further voucher, or stay one though its time is nearly over.
func (s *session) mayTakeSeat(now time.Time) bool {
	f := s.frontend
	if s.isActive() {
		return s.activeUntil.Sub(now) <= successorLead
	}
	_, counts := voucherOf(f.tip.State.Policy, s.device)
	isFree := now.After(s.backoffUntil) && !isActive(f.seats, s.user)
	return counts && isFree && !s.noVouches
}
