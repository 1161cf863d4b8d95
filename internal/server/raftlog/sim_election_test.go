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

// beginSteady returns the leader of a cluster that has been busy for long enough to be watched.
func (s *simulation) beginSteady() *simNode {
	s.config.Keep = 1 << 30
	leader, _ := s.beginFast(oneOf(s, 3, 5))
	s.loadGap = 5 * time.Millisecond
	s.sleep(s.between(3200*time.Millisecond, 4200*time.Millisecond))
	return leader
}

func TestASteadyLeaderThatFallsSilentIsReplacedBeforeAnyTimeout(t *testing.T) {
	silences := map[string]func(*simulation, *simNode){
		"paused":  (*simulation).pause,
		"cut off": func(s *simulation, n *simNode) { s.isolate(n) },
	}
	for name, silence := range silences {
		t.Run(name, func(t *testing.T) {
			simulateSeeds(t, 5, func(s *simulation) {
				leader := s.beginSteady()
				silenced, term := s.now, leader.status().Term
				silence(s, leader)
				s.untilLog(s.except(leader)[0], 5*time.Second, func(l *Log) bool { return l.entries.at(l.hard.commit).term > term })
				if took := s.now - silenced; took >= 250*time.Millisecond {
					s.fail("no progress", "a new leader took %v", took)
				}
				s.over = true
			})
		})
	}
}

func TestOneVoterThatSuspectsTheLeaderDoesNotDeposeIt(t *testing.T) {
	simulateSeeds(t, 5, func(s *simulation) {
		leader := s.beginSteady()
		term := leader.status().Term
		s.cut([]*simNode{leader}, s.except(leader)[:1])
		s.sleep(time.Second)
		if now := leader.status(); now.Term != term || !now.Ready {
			s.fail("no progress", "the leader of term %d now has %+v", term, now)
		}
		s.over = true
	})
}

func TestLeadersThatOftenStallAreLeftToTheTimeout(t *testing.T) {
	simulateSeeds(t, 3, func(s *simulation) {
		first := s.beginSteady()
		term := first.status().Term
		for range 8 {
			leader := s.leader()
			s.pause(leader)
			s.sleep(200 * time.Millisecond)
			s.resume(leader)
			s.sleep(time.Second)
		}
		if elections := first.status().Term - term; elections > 1 {
			s.fail("no progress", "there were %d elections", elections)
		}
		s.over = true
	})
}

// On a fast network the leader does not tell how far it has synced, so only its appends show how far behind a voter is.
func TestAVoterThatWasPausedIsNotReadyUntilItHasCaughtUp(t *testing.T) {
	simulateSeeds(t, 2, func(s *simulation) {
		s.config.Keep = 1 << 30
		leader, others := s.beginFast(3)
		s.latency, s.jitter, s.syncTime, s.loadGap = 50*time.Microsecond, 10*time.Microsecond, 100*time.Microsecond, time.Millisecond
		s.sleep(time.Second)
		paused, from := others[0], leader.status().Commit
		s.pause(paused)
		s.until(time.Minute, func() bool { return leader.status().Commit > from+2*maxSpareLag })
		paused.applyTime = 200 * time.Microsecond
		s.resume(paused)
		s.sleep(50 * time.Millisecond)
		if !s.until(5*time.Second, func() bool { return paused.status().Ready }) {
			s.fail("no progress", "it is never ready")
		}
		if behind := leader.status().Commit - paused.status().Applied; behind > 3*maxUnapplied {
			s.fail("no progress", "it is ready while %d entries behind", behind)
		}
		s.over = true
	})
}
