package frontend

import (
	"math"
	"time"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/rpc/wire"
)

// A node offers each job a slot for its counter, and offers that again once it has been idle. Until then it orders no other
// job's structure there. Only progress depends on that: two jobs in one slot are like two copies of a home.
// The first slot is never offered. A job has that one until it has reached a node.

const (
	// slotIdle is longer than a lease's term, so a job that renews a lock keeps its slot.
	slotIdle = 3 * time.Second
	// jobSealShares is how many devices one user's jobs count as, for the seals that they get beyond her ration.
	jobSealShares = 16

	slotInUse = "another job is using that slot"
)

// A slotUse is what this node has seen of a slot.
type slotUse struct {
	job format.Hash // the credential that last signed in it, or was offered it
	at  time.Time   // or zero, if the node has yet to look
}

func (u *slotUse) isIdle(now time.Time) bool { return now.Sub(u.at) >= slotIdle }

// slotUse takes a slot that was last used before the node started for one that was used just then.
func (j *jobTable) slotUse(slot format.DeviceID) *slotUse {
	i := int(slot - format.FirstJob)
	if short := i + 1 - len(j.slots); short > 0 {
		j.slots = append(j.slots, make([]slotUse, short)...)
	}
	use := &j.slots[i]
	if use.at.IsZero() {
		if tenant := j.tip.Tenant(slot); tenant != (format.Hash{}) {
			*use = slotUse{tenant, j.startedAt}
		}
	}
	return use
}

// assignSlot gives a job's session the slot that its hello names, or else one that it returns as an offer. The front's mutex is held.
func (s *session) assignSlot(g *Caller, hello *wire.Hello) (*wire.Offer, error) {
	f := s.frontend
	switch {
	case g.dismissal != "":
		return nil, refusal(wire.NotEnrolled, string(g.dismissal))
	case hello.Accepted < s.job.Token.Since:
		return nil, refusal(wire.BadRequest, "a job starts from its token's head")
	}
	g.session = s
	if hello.Slot.IsJob() && hello.KeepsSlot {
		s.device = hello.Slot
		return nil, nil
	}
	offer := f.offerSlot(s.job)
	if offer == nil {
		return nil, refusal(wire.Busy, string(errTooManyJobs))
	}
	s.device = offer.Slot
	return offer, nil
}

// offerSlot returns the lowest free slot, or nil. Each node has its own part of the slots, so that offers do not collide,
// and uses the others' only when that is full. Last come those of jobs that are connected but idle. The front's mutex is held.
func (f *Frontend) offerSlot(to *format.Job) *wire.Offer {
	now := time.Now()
	for pass, step := range []int{len(f.tip.State.Policy.Nodes), 1, 1} {
		for i := 1 + int(f.Self)%step; i < format.MaxJobs; i += step {
			slot := format.FirstJob + format.DeviceID(i)
			isFree := (pass == 2 || len(f.sessions[slot]) == 0) && f.jobs.slotUse(slot).isIdle(now)
			if isFree && f.tip.Counter(slot) <= math.MaxInt32 {
				*f.jobs.slotUse(slot) = slotUse{to.Hash(), now}
				return &wire.Offer{Slot: slot, Counter: f.tip.Counter(slot), Last: f.tip.Device(slot).Last}
			}
		}
	}
	return nil
}

// intrudes reports whether the session is a job's whose slot another job is using. The front's mutex is held.
func (s *session) intrudes(now time.Time) bool {
	if s.job == nil {
		return false
	}
	use := s.frontend.jobs.slotUse(s.device)
	return !use.isIdle(now) && use.job != s.job.Hash()
}

// checkSlotsPast refuses a job's counter if it was used before the job's token was made, since the answer would show that structure.
func (s *session) checkSlotsPast(counter uint32) error {
	l := s.frontend.Ledger
	if s.device == format.FirstJob || counter > l.History.Tip().Counter(s.device) {
		return nil
	}
	usedBy := l.History.Horizon()
	if e, _, err := l.Past.Find(s.device, counter); err == nil {
		usedBy = e.Size()
	}
	if usedBy <= s.job.Token.Since {
		return refusal(wire.BadRequest, wire.WrongSlot)
	}
	return nil
}

// sealAccount returns the device on whose account the session gets seals beyond its user's ration.
func (s *session) sealAccount() format.DeviceID {
	if s.job == nil {
		return s.device
	}
	return format.FirstJob + s.device%jobSealShares
}

// offerSpareSlot comes before a reply which shows a job that its slot has been taken. A connection that has failed is noticed elsewhere.
func (s *session) offerSpareSlot() {
	s.frontend.mu.Lock()
	offer := s.frontend.offerSlot(s.job)
	s.frontend.mu.Unlock()
	if offer != nil {
		s.conn.Send(wire.KindOffer, offer)
	}
}
