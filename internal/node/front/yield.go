package front

import (
	"forkguard.dev/forkguard/internal/codec"
	"forkguard.dev/forkguard/internal/format"
	"forkguard.dev/forkguard/internal/wire"
)

// Copies of one home share a counter, and a busy one would never leave it to
// another. So when a copy loses, every node asks the device's other sessions to
// pause. Only progress depends on that.

// HearYield takes another node's word that a copy of a device has lost its counter.
func (f *Front) HearYield(device format.DeviceID) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.askToYield(device)
}

// askToYield is called with the front's mutex held.
func (f *Front) askToYield(device format.DeviceID) {
	for _, s := range f.sessions[device] {
		if s.refusal == nil {
			s.yield.Store(true)
			s.wakeUp()
		}
	}
}

// lostCounter ends a session whose structures another copy's have displaced. The
// front's mutex is held.
func (s *session) lostCounter() {
	s.refuse(wire.NotReady, "another copy of this device has moved on: start again")
	s.front.askToYield(s.device)
	s.front.Spread(News{Yield: &Yield{s.device}})
}

// sendYield passes on a request to yield, if there is one. A connection that
// has failed is noticed elsewhere.
func (s *session) sendYield() {
	if s.yield.Load() {
		s.yield.Store(false)
		s.conn.Send(wire.KindYield, wire.Nothing)
	}
}

// A Yield names a device of which one copy waits for another.
type Yield struct{ Device format.DeviceID }

func (y *Yield) Code(c *codec.Coder) { codec.Uint(c, &y.Device) }
