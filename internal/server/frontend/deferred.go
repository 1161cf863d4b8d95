package frontend

import (
	"slices"
	"time"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/state"
	"forkguard.dev/forkguard/internal/rpc/wire"
	"forkguard.dev/forkguard/internal/server/ledger/epoch"
)

// Under an exclusive lease, another machine may have deferred changes that a read would show. The node then recalls the lease,
// and has the client ask again until it is released or has run out. The session does not wait, since the holder may need its vouches.
//
// The state that decides is the one just before the read's ticket: it has every lease under which a call can have returned before
// the read began. The search is made when the read arrives, with no mutex, and repeated in that state only if it could differ.

// A hidingLease is in the way of a read of some path.
type hidingLease struct {
	state.BlockingHold
	readPath format.Path
}

func leasesHiding(e *epoch.Epoch, asker format.DeviceID, reads []read) (found []hidingLease) {
	for i := 0; i < len(reads) && e.Header.Holders > 0; i++ {
		for j := range reads[i].Queries {
			q := &reads[i].Queries[j]
			for _, lease := range e.LeasesHiding(asker, q) {
				found = append(found, hidingLease{lease, q.Path})
			}
		}
	}
	return found
}

// awaitDeferredChanges is the search on arrival. Its error declines the ticket's reads.
func (s *session) awaitDeferredChanges(t *ticket, tip *epoch.Epoch, now time.Time) error {
	hiding := leasesHiding(tip, s.device, t.reads)
	if len(hiding) == 0 {
		t.unhiddenAt = tip.Size()
		return nil
	}
	s.frontend.mu.Lock()
	defer s.frontend.mu.Unlock()
	if declined := s.frontend.leases.recallForReads(hiding, t.reads, now); declined != nil {
		return declined
	}
	return nil
}

// withdrawIfHidden is the search in the state before a ticket. It takes the reads off the ticket if they must be asked again. The front's mutex is held.
func (s *session) withdrawIfHidden(t *ticket, before *epoch.Epoch, now time.Time) {
	leases := &s.frontend.leases
	if len(t.reads) == 0 || before.Header.Holders == 0 || t.unhiddenAt > leases.granted {
		return
	}
	defer s.chargeSearch(time.Now())
	if declined := leases.recallForReads(leasesHiding(before, s.device, t.reads), t.reads, now); declined != nil {
		s.owed.withdraw(t.reads)
		t.reads = nil
		s.withdrawn = append(s.withdrawn, declined)
		s.hasWithdrawn.Store(true)
		s.wakeUp()
	}
}

// sendWithdrawn tells the client of those. A connection that has failed is noticed elsewhere.
func (s *session) sendWithdrawn() {
	if !s.hasWithdrawn.Load() {
		return
	}
	s.frontend.mu.Lock()
	withdrawn := s.withdrawn
	s.withdrawn = nil
	s.hasWithdrawn.Store(false)
	s.frontend.mu.Unlock()
	for _, declined := range withdrawn {
		s.conn.Send(wire.KindBusy, declined)
	}
}

// recallForReads recalls some leases, and returns the frame that declines the reads. It returns nil if all holders have been silent for a term.
func (l *leases) recallForReads(hiding []hidingLease, reads []read, now time.Time) *wire.Declined {
	var pause time.Duration
	for _, lease := range hiding {
		if lease.Renewed <= l.aged {
			continue
		}
		if times, known := l.recalled[lease.HoldID]; !known || now.Sub(times.last) > recallAgain {
			l.recallEverywhere(&RecallMsg{[]format.HoldID{lease.HoldID}, slices.Clone(lease.readPath)}, now)
		}
		pause = max(pause, min(time.Millisecond+now.Sub(l.recalled[lease.HoldID].first)/4, recallAgain))
	}
	if pause == 0 {
		return nil
	}
	declined := &wire.Declined{Milliseconds: uint32(pause.Milliseconds()), Detail: "another machine is saving what it has deferred there"}
	for i := range reads {
		declined.Reads = append(declined.Reads, reads[i].ID)
	}
	return declined
}
