package frontend

import (
	"slices"
	"time"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/server/admit"
)

// A writer's turn in a protected directory lapses after a number of epochs, and
// readers wait until then. An idle cluster makes no epochs, so the nodes fill
// them in for a writer that has been silent for a while.
const (
	turnPatience = 400 * time.Millisecond
	fillEvery    = 2 * time.Millisecond
)

func (f *Frontend) expireReservationsLoop() {
	for size := uint64(0); f.sleep(turnPatience); size = f.Ledger.History.Tip().Size() {
		for f.proposeEmptyEpoch(size) && f.sleep(fillEvery) {
		}
	}
}

// proposeEmptyEpoch asks for an epoch if a hold, or a turn that was granted before a size, is still open.
// So it does while a turn is kept free for a waiter, who may have gone. On full disks that writer pays for it.
func (f *Frontend) proposeEmptyEpoch(before uint64) bool {
	if !f.Log.Status().Ready {
		return false
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	late := f.lateWriters(before)
	if len(late) > 0 && f.sequencer.queued.Load() == 0 {
		now := time.Now()
		for _, device := range late {
			policy := f.tip.State.Policy
			f.limits.User(policy.Devices[device].User).ChargeReserve(policy, admit.LeastCharge, now)
		}
		f.sequencer.proposeTicket(ticket{hash: randomHash()}, now)
	}
	return len(late) > 0
}

// lateWriters returns the devices for whose sake fill asks for epochs, each of them once.
func (f *Frontend) lateWriters(before uint64) (late []format.DeviceID) {
	for _, r := range f.tip.State.Policy.Rules {
		if !r.Protects() {
			continue
		}
		turn := f.tip.Reservation(r.ID)
		if turn.Open(f.tip.Size()) {
			if turn.Epoch < before || turn.IsBlockade() {
				late = append(late, turn.Device)
			}
			continue
		}
		if queue := f.tip.Queue(&r); len(queue) > 0 {
			late = append(late, queue[0].Device)
		}
	}
	slices.Sort(late)
	return slices.Compact(late)
}

func (f *Frontend) sleep(d time.Duration) bool {
	select {
	case <-f.ctx.Done():
		return false
	case <-time.After(d):
		return true
	}
}
