package frontend

import (
	"time"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/server/ledger"
)

// Vouchers, spot checks and devices that accept no vouches all replay what a user
// adds to the history, on slower links and machines than a node's. So each user has
// a token bucket, which is kept as the time at which it will be full again. Every node
// applies every update and keeps the same account, so using more nodes gains nothing.
// journal/rationing-the-history.md gives the reasons for these numbers.
const (
	// replayByteRate is for structures and their witnesses, in bytes a second.
	replayByteRate = 8 << 20
	// replayCostRate is for the work of applying them, in units of the meter a second.
	replayCostRate = 64 << 20
	// A full bucket holds this much time at those rates.
	replayBurst = 8 * time.Second
	// Updates that were on their way when it ran out leave a debt, up to this.
	maxReplayDebt = 8 * time.Second

	// While any device replays everything, a bucket holds only this. A full one could
	// be spent in a moment, before anybody had seen the device lag.
	shortBurst = time.Second
	// While such a device lags, the rates are divided by up to this. That leaves every
	// user a floor, whatever a device pretends.
	maxSlowdown = 32

	// A device cannot read or renew without seals, so it gets one this often even while
	// its user is over the ration, and may be sealBurst ahead of that.
	sealInterval = 20 * time.Millisecond
	sealBurst    = time.Second
)

// chargeReplay takes an epoch's structures out of their users' buckets. The front's mutex is held.
func (f *Frontend) chargeReplay(e *ledger.Epoch, now time.Time) {
	f.solitude.note(e.Pinned, now)
	if now.Sub(f.lastReady) > unreadyFor {
		return // a node that catches up applies epochs faster than they were made
	}
	f.countHeavyUsers(now)
	slowdown := f.slowdown(now)
	for i, bytes := range e.Bytes {
		user := e.State.Policy.UserOf(&e.Counted[i].Structure)
		share := f.limitsOf(user)
		took := replayTime(bytes, e.Costs[i])
		f.added[user] += took
		if e.Counted[i].Structure.Device == f.solitude.device && f.hasSolitaryDevice(now) {
			took /= solitaryRations
		}
		used := max(share.refilledAt.Sub(now), 0) + time.Duration(slowdown*float64(took))
		share.refilledAt = now.Add(min(used, replayBurst+maxReplayDebt))
	}
}

// replayTime returns how long a bucket takes to make up for a structure.
func replayTime(bytes, cost int) time.Duration {
	forBytes := time.Duration(bytes) * time.Second / replayByteRate
	forCost := time.Duration(cost) * time.Second / replayCostRate
	return max(forBytes, forCost)
}

// overRation reports whether a user's bucket is empty. While any device replays
// everything, it holds only burst. The front's mutex is held.
func (f *Frontend) overRation(s *userLimits, burst time.Duration, now time.Time) bool {
	used := s.refilledAt.Sub(now)
	return used > replayBurst || used > burst && now.Before(f.replayingUntil)
}

// takeSeal reports whether a device whose user must wait may have one more seal, and
// counts it if so. The front's mutex is held.
func (s *userLimits) takeSeal(device format.DeviceID, now time.Time) bool {
	ahead := max(s.sealsPaidAt[device].Sub(now), 0)
	if ahead > sealBurst {
		return false
	}
	if s.sealsPaidAt == nil {
		s.sealsPaidAt = map[format.DeviceID]time.Time{}
	}
	s.sealsPaidAt[device] = now.Add(ahead + sealInterval)
	return true
}
