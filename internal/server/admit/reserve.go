package admit

import (
	"time"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/state"
)

// Whatever is ordered takes room on every node, be it a read, a seal or an update that
// is denied. So while the disks are down to their reserve, each user has an allowance of
// bytes a second. It shrinks with the reserve, and never reaches the last part of that,
// which is left to the administrators. It also shrinks with what that user has taken,
// so one who never stops still leaves the others half.
const (
	lastReserve  = 2 << 20
	maxAllowance = 16 << 10
	// An allowance would use up the rest of the reserve in this many seconds, if it did not shrink.
	reserveSeconds = 4096
	// A user may be this far ahead of the allowance.
	allowanceBurst = time.Minute
	// LeastCharge is about what an epoch takes, however little it holds.
	LeastCharge = 256
)

// IsRationed reports whether the user has an allowance now.
func (u *User) IsRationed(p *state.Policy) bool {
	_, isRationed := u.reserveLeft(p)
	return isRationed
}

func (u *User) reserveLeft(p *state.Policy) (left uint64, isRationed bool) {
	left, isFull := u.table.disks()
	if !isFull && u.table.hasRationing.Load() {
		u.table.forgetReserve()
	}
	return left, isFull && !p.Users[u.id].Admin
}

// forgetReserve lets everybody start afresh the next time that the disks are full.
func (t *Table) forgetReserve() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.hasRationing.Store(false)
	for _, u := range t.users {
		u.reserveTaken, u.allowedAt = 0, time.Time{}
	}
}

// withAllowance calls decide with the bytes a second that the user may add, under the table's mutex. If there is no limit, it reports true.
func (u *User) withAllowance(p *state.Policy, decide func(rate int) bool) bool {
	left, isRationed := u.reserveLeft(p)
	if !isRationed {
		return true
	}
	u.table.mu.Lock()
	defer u.table.mu.Unlock()
	var taken uint64 // the user may have taken as much through each of the other nodes
	for _, n := range p.Nodes {
		if n.State != format.NodeRemoved {
			taken += u.reserveTaken
		}
	}
	left -= min(left, lastReserve+taken)
	return decide(int(min(left/reserveSeconds, maxAllowance)))
}

// FitsReserve is false for an update that should fail now, as it would leave little or no allowance.
func (u *User) FitsReserve(p *state.Policy, size int) bool {
	return u.withAllowance(p, func(rate int) bool { return size <= rate*int(allowanceBurst/time.Second)/2 })
}

// SpendReserve charges the user for a ticket, or for an entry of the log with some bytes. It reports whether the allowance had room.
func (u *User) SpendReserve(p *state.Policy, bytes int, now time.Time) bool {
	return u.withAllowance(p, func(rate int) bool {
		hasRoom := rate > 0 && u.aheadAfter(LeastCharge+bytes, rate, now) <= allowanceBurst
		if hasRoom {
			u.charge(LeastCharge+bytes, rate, now)
		}
		return hasRoom
	})
}

// ChargeReserve charges the user even beyond the allowance.
func (u *User) ChargeReserve(p *state.Policy, bytes int, now time.Time) {
	u.withAllowance(p, func(rate int) bool {
		u.charge(bytes, rate, now)
		return true
	})
}

// aheadAfter returns how far ahead of the allowance the user would be after some more bytes.
func (u *User) aheadAfter(bytes, rate int, now time.Time) time.Duration {
	return max(u.allowedAt.Sub(now), 0) + time.Duration(bytes)*time.Second/time.Duration(rate)
}

func (u *User) charge(bytes, rate int, now time.Time) {
	if rate > 0 {
		u.allowedAt = now.Add(u.aheadAfter(bytes, rate, now))
	}
	u.reserveTaken += uint64(bytes)
	u.table.hasRationing.Store(true)
}
