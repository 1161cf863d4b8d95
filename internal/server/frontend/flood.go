package frontend

import (
	"cmp"
	"time"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/rpc/wire"
)

// Updates that are ordered together are applied and replayed together, and everybody waits for that. So beside
// a crowd, a device that floods the cluster has only a window of updates on their way. The window grows while
// ordering and vouching take about as long as without the flood, and shrinks when they take longer.
// So the device gets what the others leave. journal/overload-and-floods.md has the numbers.
const (
	// A session floods if it has lately made floodFrom updates, and over floodFactor times as many as the average device at work.
	floodFrom   = 32
	floodFactor = 4
	// Those counts are halved this often.
	floodHalfLife = 250 * time.Millisecond

	leastFloodWindow = 4
	adjustFloodEvery = 100 * time.Millisecond
	// The delay may be a floodSlackPart longer than usual, plus floodMargin.
	floodSlackPart = 3
	floodMargin    = 500 * time.Microsecond
	// No update waits longer than this for the window, since its device's renewals are behind it.
	maxFloodWait = 300 * time.Millisecond
)

// A recentCount is halved in each floodHalfLife.
type recentCount struct {
	count  int
	halved time.Time
}

func (r *recentCount) add(n int, now time.Time) int {
	if halvings := now.Sub(r.halved) / floodHalfLife; halvings > 0 {
		r.count >>= min(halvings, 32)
		r.halved = now
	}
	r.count += n
	return r.count
}

// floodControl is guarded by the front's mutex.
type floodControl struct {
	updates      recentCount // at all nodes
	extra        int         // how far the window is beyond the least
	floodedAt    time.Time   // when a session here last flooded
	adjustedAt   time.Time
	delay, usual time.Duration // moving averages. The second is of times with no flood here
}

// observe is given, at each tick, how long it takes to order an update and have it vouched for.
func (c *floodControl) observe(delay time.Duration, now time.Time) {
	c.delay += (delay - c.delay) / 8
	if now.Sub(c.adjustedAt) < adjustFloodEvery {
		return
	}
	switch {
	case now.Sub(c.floodedAt) > time.Second:
		c.usual = cmp.Or(c.usual, c.delay)
		c.usual += (min(c.delay, 2*c.usual) - c.usual) / 16
		c.extra = 0
	case c.delay > c.usual+c.usual/floodSlackPart+floodMargin:
		c.extra = c.extra * 3 / 4
	case c.floodedAt.After(c.adjustedAt):
		c.extra = min(c.extra+1+c.extra/8, wire.MaxWindow)
	}
	c.adjustedAt = now
}

// exceedsShare reports whether a save must wait, given how many of the session's are unanswered before it.
func (s *session) exceedsShare(v *save, ahead int) bool {
	f, c := s.frontend, &s.frontend.flood
	if ahead < leastFloodWindow || v.entry.Structure.Op != format.OpUpdate || f.atWork.last < crowdSessions {
		return false
	}
	now := time.Now()
	own := s.updates.add(0, now)
	if own < floodFrom || own*f.atWork.last <= floodFactor*c.updates.add(0, now) {
		return false
	}
	c.floodedAt = now
	return ahead >= leastFloodWindow+c.extra && now.Sub(v.arrived) < maxFloodWait
}
