package raftlog

import "time"

// A leader that is paused, cut off or without power closes no connection, and Raft's timeout must allow for a
// machine that is merely busy. But a follower that has heard a leader at work without a gap for a while takes a
// much shorter silence for its end. It is replaced only if a majority agree. After a false alarm, or any gap, the
// leader must prove itself anew, so a cluster that often stalls is left to Raft's timeout.
// journal/a-silent-node.md has the numbers.
const (
	gapTicks     = heartbeatTicks + 2
	suspectTicks = gapTicks + 1

	// A steady window has no gap, and at least steadyEntries.
	steadyWindowTicks = int(time.Second / tickInterval)
	steadyEntries     = 50
	steadyWindows     = 2
)

// A leaderWatch is what a voter has seen of one leader's timing.
type leaderWatch struct {
	windowTicks int    // so far
	windowFrom  uint64 // the index of the last entry when it began
	hasGap      bool
	steady      int // windows in a row
}

// suspects is called at every tick, with the ticks since the leader was last heard, and the index of the last entry.
func (w *leaderWatch) suspects(silentTicks int, last uint64) bool {
	if w.windowTicks == 0 {
		w.windowFrom = last
	}
	w.windowTicks++
	if silentTicks >= gapTicks {
		w.hasGap = true
		return silentTicks >= suspectTicks && w.steady >= steadyWindows
	}
	switch isOver := w.windowTicks >= steadyWindowTicks; {
	case w.hasGap, isOver && last < w.windowFrom+steadyEntries:
		*w = leaderWatch{}
	case isOver:
		*w = leaderWatch{steady: w.steady + 1}
	}
	return false
}
