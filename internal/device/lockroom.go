package device

import (
	"math"
	"slices"
	"time"

	"forkguard.dev/forkguard/internal/core/format"
)

// A renewal travels behind every update that was signed before it. So a device with a lock keeps in flight
// only leastBytesUnderLock, and about what its link has carried in sendQueueTarget. Otherwise its own burst
// of saves on a slow link would cost it the lock. See journal/reviews/testing-the-window.md.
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
	return excess < 0 || !pl.holder.hasOrTakesLock() || float64(excess) < pl.settledBytes.lately(time.Now())
}

func (hd *holder) hasOrTakesLock() bool {
	isLock := func(h *Hold) bool { return h.Kind.IsLock() }
	takesLock := func(t *acquisition) bool { return isLock(t.hold) }
	return slices.ContainsFunc(hd.holds, isLock) || slices.ContainsFunc(hd.takes, takesLock)
}
