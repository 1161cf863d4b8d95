package raftlog

import (
	"testing"
	"time"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/lab/skip"
)

// The sole voter has just had a report from a drained node when that goes down, and is then made active again.
func TestANodeThatWentDownBeforeItWasUndrainedGetsNoVote(t *testing.T) {
	simulateSeeds(t, 20, func(s *simulation) {
		s.found(2)
		s.demandProgress(s.nodes)
		sole, drained := s.nodes[0], s.nodes[1]
		// The simulation's own items never leave just one node active.
		setState := func(state format.NodeState) {
			members := s.members(2)
			members[drained.id].State = state
			for _, n := range s.up() {
				n.process.log.SetMembers(members, 0)
			}
		}
		setState(format.NodeDraining)
		justReported := func(l *Log) bool {
			p := l.peers[drained.id]
			return l.leading() && p.report != nil && !p.report.voters.has(p.id) && p.report.canVote && p.reported == l.ticks
		}
		if !s.untilLog(sole, simPatience, justReported) {
			s.fail("no progress", "node %v keeps its vote", drained)
			return
		}
		s.crash(drained)
		s.sleep(2 * tickInterval)
		setState(format.NodeActive)
		s.sleep(time.Second)
		s.mustSave(sole)
		s.start(drained)
		if !s.until(simPatience, func() bool { return s.voters.has(drained.id) }) {
			s.fail("no progress", "node %v gets no vote once it is back", drained)
		}
		s.over = true
	})
}

func TestSimulationWithRememberedVoters(t *testing.T) {
	skip.Slow(t)
	for _, scenario := range []string{"mixed", "at-changes"} {
		simulateSeeds(t, *simCount/2, func(s *simulation) {
			s.keepsCommittedVoters = true
			s.config.AwaitsIntroductions = true
			s.strikeAll(scenario)
		})
	}
}

func TestADrainingLeaderSavesThoughNobodyTakesOver(t *testing.T) {
	simulateSeeds(t, 5, func(s *simulation) {
		leader, others := s.beginFast(3)
		for _, n := range others {
			n.machineStuck = true
		}
		s.sleep(4 * time.Second)
		s.setState(leader, format.NodeDraining)
		s.sleep(time.Second)
		s.mustSave(leader)
		s.over = true
	})
}
