package frontend

import (
	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/rpc/wire"
)

// Copies of one home share a counter, and a busy one would never leave it to
// another. So when a copy loses, every node asks the device's other sessions to
// pause. Only progress depends on that.

// ReceiveYield takes another node's word that a copy of a device has lost its counter.
func (f *Frontend) ReceiveYield(device format.DeviceID) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.askToYield(device)
}

// askToYield is called with the front's mutex held.
func (f *Frontend) askToYield(device format.DeviceID) {
	for _, s := range f.sessions[device] {
		if s.refusal.Load() == nil {
			s.yield.Store(true)
			s.wakeUp()
		}
	}
}

// lostCounter ends a session whose structures another copy's have displaced. The
// front's mutex is held.
func (s *session) lostCounter() {
	s.refuse(wire.NotReady, "another copy of this device has moved on: start again")
	if s.job != nil { // it has been offered another slot
		return
	}
	s.frontend.askToYield(s.device)
	s.frontend.Broadcast(PeerMsg{Yield: &YieldMsg{s.device}})
}

// sendYield passes on a request to yield, if there is one. A connection that
// has failed is noticed elsewhere.
func (s *session) sendYield() {
	if s.yield.Load() {
		s.yield.Store(false)
		s.conn.Send(wire.KindYield, wire.Nothing)
	}
}

// YieldMsg names a device of which one copy waits for another.
type YieldMsg struct{ Device format.DeviceID }

func (y *YieldMsg) Code(c *codec.Coder) { codec.Uint(c, &y.Device) }
