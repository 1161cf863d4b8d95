package raftlog

import (
	"testing"
	"time"

	"forkguard.dev/forkguard/internal/lab/skip"
)

// sicknesses each keep some nodes slow for a time.
var sicknesses = map[string]func(s *simulation, nodes []*simNode, length time.Duration){
	"processor": func(s *simulation, nodes []*simNode, length time.Duration) {
		for end := s.now + length; s.now < end && !s.over; s.sleep(4 * time.Millisecond) {
			for _, n := range nodes {
				s.pause(n)
			}
			s.sleep(196 * time.Millisecond)
			for _, n := range nodes {
				s.resume(n)
			}
		}
	},
	"disk": func(s *simulation, nodes []*simNode, length time.Duration) {
		for _, n := range nodes {
			n.syncTime = 100 * time.Millisecond
		}
		s.sleep(length)
	},
	"Machine": func(s *simulation, nodes []*simNode, length time.Duration) {
		for _, n := range nodes {
			n.applyTime = 30 * time.Millisecond
		}
		s.sleep(length)
	},
	"network": func(s *simulation, nodes []*simNode, length time.Duration) {
		for _, n := range nodes {
			for _, to := range s.except(n) {
				s.routes[n.id][to.id].delay = 40 * time.Millisecond
			}
		}
		s.sleep(length)
	},
}

func TestASlowLeaderGivesWayWithinTwoSeconds(t *testing.T) {
	skip.Slow(t)
	for name, sicken := range sicknesses {
		t.Run(name, func(t *testing.T) {
			simulateSeeds(t, 10, func(s *simulation) {
				s.beginFast(oneOf(s, 3, 5))
				s.sleep(time.Second)
				leader := s.leader()
				sicken(s, []*simNode{leader}, 2*time.Second)
				if status := s.except(leader)[0].status(); !status.HasLeader || status.Leader == leader.id {
					s.fail("no progress", "nobody has taken over from node %v: %+v", leader, status)
				}
				s.over = true
			})
		})
	}
}

func TestAClusterThatIsSlowEverywhereKeepsItsLeader(t *testing.T) {
	skip.Slow(t)
	for name, sicken := range sicknesses {
		t.Run(name, func(t *testing.T) {
			simulateSeeds(t, 5, func(s *simulation) {
				s.config.Keep = 1 << 30
				leader, _ := s.beginFast(oneOf(s, 3, 5))
				term := leader.status().Term
				sicken(s, s.nodes, 20*time.Second)
				if now := leader.status().Term; now != term {
					s.fail("no progress", "the term went from %d to %d", term, now)
				}
				s.over = true
			})
		})
	}
}

// Under overload it is leading that makes a node slow.
func TestTransfersThatDoNotHelpBecomeRare(t *testing.T) {
	skip.Slow(t)
	simulateSeeds(t, 3, func(s *simulation) {
		s.config.Keep = 1 << 30
		first, _ := s.beginFast(5)
		term := first.status().Term
		for range 600 {
			for _, n := range s.nodes {
				n.syncTime = 2 * time.Millisecond
				n.process.log.delay.asLeader = 0 // as if each leader's delay were far worse than the last's
			}
			s.leader().syncTime = 100 * time.Millisecond
			s.sleep(50 * time.Millisecond)
		}
		if transfers := first.status().Term - term; transfers < 2 || transfers > 5 {
			s.fail("no progress", "there were %d transfers in 30 s", transfers)
		}
		s.over = true
	})
}

func TestALearnerLeavesARelayThatIsAlwaysALittleLate(t *testing.T) {
	simulateSeeds(t, 5, func(s *simulation) {
		s.config.relayFrom = 1
		s.config.Keep = 1 << 30
		leader, _ := s.beginFast(6)
		s.loadGap = 2 * time.Millisecond
		s.sleep(2 * time.Second)
		learner := s.nodes[5]
		if !s.untilLog(learner, 5*time.Second, (*Log).relayed) {
			s.fail("no progress", "the learner has no relay")
		}
		for _, n := range s.except(leader, learner) {
			s.routes[n.id][learner.id].delay = 30 * time.Millisecond
		}
		if !s.untilLog(learner, time.Second, func(l *Log) bool { return !l.relayed() }) {
			s.fail("no progress", "the learner keeps its relay")
		}
		s.over = true
	})
}
