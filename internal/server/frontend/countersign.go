package frontend

import (
	"time"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
)

// A job succeeds only once enough users have signed a view that holds its receipt. When one waits for that, every node asks its
// active vouchers for a release, which then serves all jobs. If the cluster lacks vouchers, devices that are merely connected are asked too.

// CountersignMsg names a size of the history that a job waits to see countersigned.
type CountersignMsg struct{ Size uint64 }

func (m *CountersignMsg) Code(c *codec.Coder) { codec.Uint(c, &m.Size) }

// A countersignRequest is the last that a session was sent.
type countersignRequest struct {
	size uint64
	at   time.Time
}

func (f *Frontend) spreadCountersign(size uint64) {
	f.Broadcast(PeerMsg{Countersign: &CountersignMsg{size}})
	f.ReceiveCountersign(size)
}

// ReceiveCountersign takes a node's word that a job is waiting. The job asks again if that does not help.
func (f *Frontend) ReceiveCountersign(size uint64) {
	now := time.Now()
	f.mu.Lock()
	defer f.mu.Unlock()
	if size > f.tip.Size() {
		return
	}
	asked := f.localActive
	if f.lacksVouchers {
		asked = f.connectedVouchers()
	}
	for _, s := range asked {
		isOnItsWay := s.countersign.size >= size && now.Sub(s.countersign.at) < vouchTimeout
		if isOnItsWay || f.tip.State.Tally.Seen.At(s.device) >= size {
			continue
		}
		s.countersign = countersignRequest{size, now}
		s.owesRelease.Store(true)
		s.releaseTo = max(s.releaseTo, size)
		s.markWaiting(now)
	}
	f.scheduleVouchers(now)
}

// connectedVouchers returns a session each of a few users who may vouch. They differ from call to call, in case some are asleep.
func (f *Frontend) connectedVouchers() (found []*session) {
	policy, users := f.tip.State.Policy, map[format.UserID]bool{}
	for device, sessions := range f.sessions {
		if len(found) > int(policy.Settings.Vouchers) {
			break
		}
		if user, counts := voucherOf(policy, device); counts && !users[user] {
			users[user] = true
			found = append(found, sessions[len(sessions)-1])
		}
	}
	return found
}
