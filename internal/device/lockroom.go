package device

import (
	"math"
	"slices"
	"time"

	"forkguard.dev/forkguard/internal/core/format"
)

// A renewal travels behind every update that was signed before it. So a device with a lock or an exclusive lease keeps in flight
// only leastBytesUnderLock, and about what its link has carried in sendQueueTarget. Otherwise its own burst
// of saves on a slow link would cost it that, and the work under it. See journal/reviews/testing-the-window.md.
const (
	leastBytesUnderLock = 128 << 10
	sendQueueTarget     = format.LeaseTerm / 8
)

// settledBytes counts the bytes of the updates that were settled in about the last sendQueueTarget.
type settledBytes struct {
	count float64
	asOf  time.Time
}

func (s *settledBytes) lately(now time.Time) float64 {
	return s.count * math.Exp(-float64(now.Sub(s.asOf))/float64(sendQueueTarget))
}

func (s *settledBytes) add(n int, now time.Time) {
	s.count = s.lately(now) + float64(n)
	s.asOf = now
}

// leavesRoomForRenewal reports whether another update may go ahead of a lock's next renewal. The mutex is held.
func (pl *pipeline) leavesRoomForRenewal() bool {
	excess := pl.heldBytes() - leastBytesUnderLock
	return excess < 0 || !pl.holder.hasWorkAtStake() && !pl.spareHolder.hasWorkAtStake() || float64(excess) < pl.settledBytes.lately(time.Now())
}

// hasWorkAtStake is false for shared leases, whose loss costs only time.
func (hd *holder) hasWorkAtStake() bool {
	guardsWork := func(h *Hold) bool { return h.Kind != format.SharedLease }
	return slices.ContainsFunc(hd.holds, guardsWork) || slices.ContainsFunc(hd.takes, func(t *acquisition) bool { return guardsWork(t.hold) })
}
