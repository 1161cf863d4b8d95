package frontend

import (
	"slices"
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
	f.jobs.workedAt = now
	asked := f.vouchers.localActive
	if f.vouchers.lacksVouchers {
		asked = f.connectedVouchers()
	}
	for _, s := range asked {
		isOnItsWay := s.countersign.size >= size && now.Sub(s.countersign.at) < vouchTimeout
		if isOnItsWay || f.tip.State.Tally.Seen.At(s.device) >= size {
			continue
		}
		s.countersign = countersignRequest{size, now}
		s.owesRelease.Store(true)
		s.owed.demandRelease(size, now)
		f.waiting[s] = struct{}{}
		f.jobs.asked[s] = struct{}{}
	}
	f.advance(now)
}

// dropCountersignRequests stops taking a device for a waiting one if it has not answered. It would be appointed again and again.
func (f *Frontend) dropCountersignRequests(now time.Time) {
	for s := range f.jobs.asked {
		if now.Sub(s.countersign.at) < maxSilence {
			continue
		}
		delete(f.jobs.asked, s)
		s.owed.dropDemand(s.countersign.size, now)
	}
}

// appointIdleVouchers fills empty seats while jobs work. Otherwise only those who wait are appointed,
// and jobs do not count, so each job would replay what all the earlier ones have done.
func (f *Frontend) appointIdleVouchers(now time.Time) {
	if now.Sub(f.jobs.workedAt) > minActiveTime || now.Sub(f.jobs.soughtAt) < lateAfter {
		return
	}
	f.jobs.soughtAt = now
	short := int(f.tip.State.Policy.Settings.Vouchers) - lasting(f.vouchers.seats, 0)
	if short <= 0 {
		return
	}
	for _, s := range f.connectedVouchers() {
		keepsSeat := slices.ContainsFunc(f.vouchers.seats, func(v activeVoucher) bool { return v.user == s.user && v.lasting })
		if short > 0 && !keepsSeat && !s.owed.noVouches {
			f.vouchers.appoint(s, now)
			short--
		}
	}
}

// listenerPatience is how long jobs wait for named listeners that have stopped vouching.
const listenerPatience = 5 * time.Second

// expectsListeners reports whether a lack of vouchers is likely to be their lag. If
// thousands of jobs then replayed by themselves, the listeners would lag for good.
func (f *Frontend) expectsListeners(now time.Time) bool {
	return now.Sub(f.vouchers.vouchedAt) < listenerPatience && f.tip.State.Policy.ListenersCountersign()
}

// connectedVouchers returns a session each of a few users who may vouch, but none that has fallen silent. They differ from call to call.
func (f *Frontend) connectedVouchers() (found []*session) {
	policy, users := f.tip.State.Policy, map[format.UserID]bool{}
	for device, sessions := range f.sessions {
		if len(found) > int(policy.Settings.Vouchers) {
			break
		}
		s := sessions[len(sessions)-1]
		isSilent := len(s.backlog.sent) > 0 && time.Since(s.backlog.sent[0].at) > maxSilence
		if user, counts := voucherOf(policy, device); counts && !users[user] && !isSilent {
			users[user] = true
			found = append(found, s)
		}
	}
	return found
}
