package device

import (
	"slices"
	"time"

	"forkguard.dev/forkguard/internal/device/failover"
	"forkguard.dev/forkguard/internal/rpc/wire"
)

// A node holds back the updates of a user who is over the ration, and all that the
// device has signed after them. So a device with holds is asked to wait before it
// signs another update or a take, and its renewals go on meanwhile.

// maxPause is as long as a node would hold an update back.
const maxPause = 16 * time.Second

// pauseFor is called, with the mutex held, when a node asks for a pause. It replaces any earlier pause.
// A device that pauses awaits no answer, and so would never leave a node that asked again and again.
// So a pause must end within maxPause of the structure that earned it. And if it ends later than a node may
// take to answer, the device spends it at another node.
func (pl *pipeline) pauseFor(p wire.Pause) {
	spent := time.Since(pl.heavySettled)
	if slices.ContainsFunc(pl.inFlight, func(f *signedOp) bool { return !f.op.IsLight() }) {
		spent = 0
	}
	if spent >= maxPause {
		return
	}
	length := min(time.Duration(p.Milliseconds)*time.Millisecond, maxPause-spent)
	if spent+length > failover.StalledFor {
		pl.session.hangUp()
	}
	if pl.pauseEnd != nil {
		pl.pauseEnd.Stop()
	}
	var end *time.Timer
	end = time.AfterFunc(length, func() {
		pl.mu.Lock()
		defer pl.mu.Unlock()
		if pl.pauseEnd != end {
			return
		}
		pl.pauseEnd = nil
		pl.wakeWaiters()
		for _, hd := range pl.holders() {
			if len(hd.takes) > 0 {
				hd.renewSoon()
			}
		}
	})
	pl.pauseEnd = end
}

func (pl *pipeline) paused() bool { return pl.pauseEnd != nil }

// pausesUpdates is false while a lease is ending. Its release may wait for deferred
// updates, which are lost if a recalled lease runs out first.
func (pl *pipeline) pausesUpdates() bool {
	return pl.paused() && !slices.ContainsFunc(pl.holder.holds, func(h *Hold) bool { return h.ending })
}
