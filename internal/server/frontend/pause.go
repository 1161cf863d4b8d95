package frontend

import (
	"time"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/rpc/wire"
)

// A renewal cannot overtake an update that waits for the ration, and any user can lower the
// ration by pretending to lag. That must not cost other users their leases and locks. So a session with holds
// has its updates let through on credit, and is then asked to pause for as long before it signs any
// more. A session that does not pause uses up the credit, and is throttled like any other.

// noteRenewal notes whether the session has holds. The front's mutex is held.
func (s *session) noteRenewal(r *format.Renewal) {
	if r != nil {
		s.hasHolds = len(r.Keep) > 0 || r.Acquire != nil
	}
}

// burst returns how far this session may draw on its user's token bucket, while some device replays
// everything. In bytes, that is never more than shortBurst is at the full rate.
func (s *session) burst(now time.Time) time.Duration {
	if !s.hasHolds {
		return shortBurst
	}
	return time.Duration(s.frontend.slowdown(now) * float64(shortBurst))
}

// askToPause is called when one of the session's structures has been charged for.
// The front's mutex is held.
func (s *session) askToPause(structure *format.Structure, now time.Time) {
	debt := s.limits.refilledAt.Sub(now) - shortBurst
	if s.hasHolds && debt > 0 && !structure.IsLight() && now.Before(s.frontend.replayingUntil) {
		s.pause.Store(uint32(debt.Milliseconds()))
		s.wakeUp()
	}
}

// sendPause passes on a request to pause, if there is one. A connection that has
// failed is noticed elsewhere.
func (s *session) sendPause() {
	if s.pause.Load() > 0 {
		s.conn.Send(wire.KindPause, &wire.Pause{Milliseconds: s.pause.Swap(0)})
	}
}
