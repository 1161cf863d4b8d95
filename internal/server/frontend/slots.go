package frontend

import (
	"math"
	"time"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/rpc/wire"
)

// A node offers each job a slot for its counter, and offers that again once it has been idle.
// Only progress depends on the choice: two jobs in one slot are like two copies of a home.
// The first slot is never offered. A job has that one until it has reached a node.

// slotIdle is longer than a lease's term, so a job that renews a lock keeps its slot.
const slotIdle = 3 * time.Second

// A slotUse is what this node has seen of a slot.
type slotUse struct {
	key format.PublicKey // of the job that last signed in it, or was offered it
	at  time.Time
}

func (u *slotUse) give(key format.PublicKey, now time.Time) { *u = slotUse{key, now} }

func (f *Frontend) slotUse(slot format.DeviceID) *slotUse {
	i := int(slot - format.FirstJob)
	if short := i + 1 - len(f.jobs.slots); short > 0 {
		f.jobs.slots = append(f.jobs.slots, make([]slotUse, short)...)
	}
	return &f.jobs.slots[i]
}

// assignSlot gives a job's session the slot that its hello names, or else one that it returns as an offer. The front's mutex is held.
func (s *session) assignSlot(g *Caller, hello *wire.Hello) (*wire.Offer, error) {
	f := s.frontend
	if g.dismissal != "" {
		return nil, refusal(wire.NotEnrolled, string(g.dismissal))
	}
	g.session = s
	if hello.Slot.IsJob() && (hello.KeepsSlot || f.slotUse(hello.Slot).key == s.key) {
		s.device = hello.Slot
		return nil, nil
	}
	offer := f.offerSlot(s.key)
	if offer == nil {
		return nil, refusal(wire.Busy, string(errTooManyJobs))
	}
	s.device = offer.Slot
	return offer, nil
}

// offerSlot returns the lowest free slot, or nil. Each node has its own part of the slots, so
// that offers do not collide, and uses the others' only when that is full. The front's mutex is held.
func (f *Frontend) offerSlot(to format.PublicKey) *wire.Offer {
	now := time.Now()
	for _, step := range []int{len(f.tip.State.Policy.Nodes), 1} {
		for i := 1 + int(f.Self)%step; i < format.MaxJobs; i += step {
			slot := format.FirstJob + format.DeviceID(i)
			isIdle := now.Sub(f.slotUse(slot).at) >= slotIdle && len(f.sessions[slot]) == 0
			if isIdle && f.tip.Counter(slot) <= math.MaxInt32 {
				f.slotUse(slot).give(to, now)
				return &wire.Offer{Slot: slot, Counter: f.tip.Counter(slot), Last: f.tip.Device(slot).Last}
			}
		}
	}
	return nil
}

// offerSpareSlot comes before a reply which shows a job that its slot has been taken. A connection that has failed is noticed elsewhere.
func (s *session) offerSpareSlot() {
	s.frontend.mu.Lock()
	offer := s.frontend.offerSlot(s.key)
	s.frontend.mu.Unlock()
	if offer != nil {
		s.conn.Send(wire.KindOffer, offer)
	}
}
