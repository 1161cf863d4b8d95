package raftlog

import (
	"time"

	"forkguard.dev/forkguard/internal/sys/latency"
)

// Meters say where ordering waits. What they leave of an item's time is that of the network, and of the Machine.
type Meters struct {
	// On the leader, Gather is the wait of each entry's first item for that entry, and Commit from there until a quorum has it.
	Gather, Commit latency.Histogram
	// Queue is from when a node knows of a commit until it begins to apply that entry.
	Queue latency.Histogram
}

// A stopwatch times one entry at a time, and passes over those that come meanwhile.
type stopwatch struct {
	index uint64 // or 0
	began time.Time
}

func (s *stopwatch) start(index uint64, now time.Time) {
	if s.index == 0 {
		*s = stopwatch{index, now}
	}
}

// reach counts the time if its entry has now been reached.
func (s *stopwatch) reach(index uint64, now time.Time, h *latency.Histogram) {
	if s.index != 0 && index >= s.index {
		h.Observe(now.Sub(s.began))
		s.index = 0
	}
}
