package frontend

import (
	"slices"
	"time"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/state"
)

// A device's renewals wait behind its update while a node checks that update's blocks. So
// the node tells the others, and for a term after that none lets another device take
// one of its locks. That gives nobody more than renewing would. Safety rests on none of it.

// A Checking names the signer of an update whose check has just advanced, and whose device is
// connected. The locks of the device's other incarnations are not held up: nobody would renew them.
type Checking struct {
	Device      format.DeviceID
	Incarnation format.Incarnation
}

func (c *Checking) Code(coder *codec.Coder) {
	codec.Uint(coder, &c.Device)
	codec.Uint(coder, &c.Incarnation)
}

func (f *Frontend) spreadChecking(update *format.Structure) {
	c := Checking{update.Device, update.Incarnation}
	f.Broadcast(PeerMsg{Checking: &c})
	f.HearChecking(c)
}

// HearChecking takes a node's word that a device's renewals are held up.
func (f *Frontend) HearChecking(c Checking) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if c.Device.IsJob() || f.tip.State.Policy.Device(c.Device) != nil {
		f.leases.checking[c] = time.Now()
	}
	if c.Device.IsJob() { // its renewals wait behind that update
		f.jobs.slotUse(c.Device).at = time.Now()
	}
}

// breaksHeldUpLock reports whether a take would break a lock that its holder cannot renew for now.
func (l *leases) breaksHeldUpLock(structure *format.Structure, now time.Time) bool {
	if len(l.checking) == 0 {
		return false
	}
	runOut := max(l.tip.Header.QuorumAged, structure.AgedSize())
	return slices.ContainsFunc(l.tip.BlockingHolds(structure), func(o state.BlockingHold) bool {
		return o.Renewed <= runOut && now.Sub(l.checking[Checking{o.Device, o.Incarnation}]) < format.LeaseTerm
	})
}
