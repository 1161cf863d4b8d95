package raftlog

import (
	"slices"
	"testing"
	"time"

	"forkguard.dev/forkguard/internal/lab/skip"
)

// The times are simulated ones, so the machine's load does not matter.
func TestAKilledLeaderIsReplacedInOneElection(t *testing.T) {
	skip.Slow(t)
	for _, syncTime := range []time.Duration{time.Millisecond, 10 * time.Millisecond, 40 * time.Millisecond} {
		var gaps []time.Duration
		simulateSeeds(t, 100, func(s *simulation) {
			leader, _ := s.beginFast(oneOf(s, 3, 5))
			s.loadGap = 5 * time.Millisecond
			for _, n := range s.nodes {
				n.syncTime = syncTime
			}
			s.sleep(s.between(200*time.Millisecond, 300*time.Millisecond))
			killed, term := s.now, leader.status().Term
			s.kill(leader)
			s.untilLog(s.except(leader)[0], 5*time.Second, func(l *Log) bool { return l.entries.at(l.hard.commit).term > term })
			gaps = append(gaps, s.now-killed)
			s.over = true
		})
		slices.Sort(gaps)
		t.Logf("syncs of %v: median %v, 90%% %v, longest %v", syncTime, gaps[len(gaps)/2], gaps[len(gaps)*9/10], slices.Max(gaps))
		if slices.Max(gaps) >= electionTicks*tickInterval {
			t.Errorf("with syncs of %v, an election waited for a timeout", syncTime)
		}
	}
}
