package frontend

import (
	"time"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/rpc/wire"
)

// While some device lags, a session with holds has its updates let through on credit, and is then asked to pause for
// as long before it signs any more. A session that does not pause uses up the credit, and is throttled like any other.

// noteRenewal notes whether the session has holds. The front's mutex is held.
func (s *session) noteRenewal(r *format.Renewal) {
	if r != nil {
		s.hasHolds = len(r.Keep) > 0 || r.Acquire != nil
	}
}

// askToPause is called when one of the session's structures has been charged for.
// The front's mutex is held.
func (s *session) askToPause(structure *format.Structure, now time.Time) {
	if !s.hasHolds || structure.IsLight() {
		return
	}
	if pause := s.frontend.shares.Pause(s.user, now); pause > 0 {
		s.pause.Store(uint32(pause.Milliseconds()))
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
