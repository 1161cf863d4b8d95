package frontend

import (
	"time"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/rpc/wire"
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
	// leastCharge is about what an epoch takes, however little it holds.
	leastCharge = 256
)

// allowance returns the bytes a second that a user may add, and false if there is no limit.
// The front's mutex is held.
func (f *Frontend) allowance(user format.UserID) (rate int, limited bool) {
	left, inUse := f.Blocks.Reserve()
	if !inUse {
		f.forgetReserve()
		return 0, false
	}
	policy := f.tip.State.Policy
	if policy.Users[user].Admin {
		return 0, false
	}
	// The user may have taken as much through each of the other nodes.
	var taken uint64
	for _, n := range policy.Nodes {
		if n.State != format.NodeRemoved {
			taken += f.reserveTaken[user]
		}
	}
	left -= min(left, lastReserve+taken)
	return int(min(left/reserveSeconds, maxAllowance)), true
}

// forgetReserve lets everybody start afresh the next time that the disks are full.
func (f *Frontend) forgetReserve() {
	for user := range f.reserveTaken {
		f.limitsOf(user).allowedAt = time.Time{}
	}
	clear(f.reserveTaken)
}

// tooLargeForReserve reports whether an update should fail now, as it would leave little or no allowance.
func (s *session) tooLargeForReserve(structure *format.Structure, size int) bool {
	s.frontend.mu.Lock()
	defer s.frontend.mu.Unlock()
	rate, limited := s.frontend.allowance(s.user)
	return limited && structure.Op == format.OpUpdate && size > rate*int(allowanceBurst/time.Second)/2
}

// spendReserve charges a user for an entry of the log, or with nil for a ticket. It reports
// whether the allowance had room. The front's mutex is held.
func (f *Frontend) spendReserve(user format.UserID, v *save, now time.Time) bool {
	rate, limited := f.allowance(user)
	if !limited {
		return true
	}
	if rate == 0 {
		return false
	}
	bytes := leastCharge
	if v != nil {
		bytes += len(codec.Encode(&v.entry))
	}
	if f.aheadAfter(user, bytes, rate, now) > allowanceBurst {
		return false
	}
	f.chargeReserve(user, bytes, now)
	return true
}

// aheadAfter returns how far ahead of the allowance a user would be after some more bytes.
func (f *Frontend) aheadAfter(user format.UserID, bytes, rate int, now time.Time) time.Duration {
	return max(f.limitsOf(user).allowedAt.Sub(now), 0) + time.Duration(bytes)*time.Second/time.Duration(rate)
}

// chargeReserve charges a user even beyond the allowance. The front's mutex is held.
func (f *Frontend) chargeReserve(user format.UserID, bytes int, now time.Time) {
	rate, limited := f.allowance(user)
	if !limited {
		return
	}
	if rate > 0 {
		f.limitsOf(user).allowedAt = now.Add(f.aheadAfter(user, bytes, rate, now))
	}
	if f.reserveTaken == nil {
		f.reserveTaken = map[format.UserID]uint64{}
	}
	f.reserveTaken[user] += uint64(bytes)
}

// Freshen returns once the ledger holds all that was committed before the call. The quickest
// way to that adds an epoch, for which no user would be charged, so it is not taken on full disks.
func (f *Frontend) Freshen() error {
	if _, inUse := f.Blocks.Reserve(); inUse {
		return f.CatchUp()
	}
	_, err := f.barrier(randomHash())
	return err
}

// barrierFor is barrier, charged to a user's allowance.
func (f *Frontend) barrierFor(user format.UserID, hash format.Hash) (ticketPosition, error) {
	f.mu.Lock()
	allowed := f.spendReserve(user, nil, time.Now())
	f.mu.Unlock()
	if !allowed {
		return ticketPosition{}, wire.Refusal(overAllowance)
	}
	return f.barrier(hash)
}
