package frontend

import (
	"math/bits"
	"time"

	"forkguard.dev/forkguard/internal/core/format"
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
	return maxNearness - uint32(min(bits.Len64(uint64(s.owed.standing().roundTrip/nearEnough)), maxNearness))
}

// leastRoundTrip returns the shortest that has the voucher's nearness.
func (s activeVoucher) leastRoundTrip() time.Duration {
	steps := maxNearness - s.priority>>nearnessShift
	return time.Duration(1<<steps>>1) * nearEnough
}

// preferNearer appoints this node's nearest session, if an active voucher is much farther and others are at work.
func (p *panel) preferNearer(all map[format.DeviceID][]*session, now time.Time) {
	farthest := uint32(maxNearness)
	for _, seat := range p.seats {
		farthest = min(farthest, seat.priority>>nearnessShift)
	}
	myTurn := now.UnixNano()/int64(turn)%int64(len(p.tip.State.Policy.Nodes)) == int64(p.self)
	if !myTurn || farthest+muchNearer > maxNearness || p.isQuiet(now) {
		return
	}
	var nearest *session
	for _, sessions := range all {
		s := sessions[len(sessions)-1]
		isNearer := s.nearness() >= farthest+muchNearer && (nearest == nil || s.owed.standing().roundTrip < nearest.owed.standing().roundTrip)
		if isNearer && p.maySeat(s, now) {
			nearest = s
		}
	}
	if nearest != nil {
		p.appoint(nearest, now)
	}
}

// maySeat reports whether a session could be a further voucher, or stay one though its time is nearly over.
func (p *panel) maySeat(s *session, now time.Time) bool {
	if s.isActive() {
		return s.activeUntil.Sub(now) <= successorLead
	}
	_, counts := voucherOf(p.tip.State.Policy, s.device)
	isFree := now.After(s.backoffUntil) && !isActive(p.seats, s.user)
	return counts && isFree && !s.owed.noVouches && s.backlog.capacity.carries(p.demand.perSecond(now), now)
}
