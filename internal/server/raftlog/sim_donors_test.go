package raftlog

import (
	"slices"
	"testing"
	"time"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/lab/seeded"
	"forkguard.dev/forkguard/internal/lab/skip"
)

// A service manager starts the survivor as always, before the operator has named the lost nodes.
func TestAVoterWithNoStateTakesNoneFromAnotherHistoryWhileNobodyLeads(t *testing.T) {
	skip.Slow(t)
	simulateSeeds(t, 3, func(s *simulation) {
		s.config.Keep = 500
		survivor, _, learner := s.beginWithALearner()
		s.kill(learner)
		s.outgrowLog(survivor)
		s.cutPower(s.nodes...)
		survivor.disk.state = simState{}
		foreign := simState{Index: s.tip.Index + 100, Chain: 1}
		learner.disk.state = foreign
		s.start(survivor, learner)
		if s.until(simPatience, func() bool { return survivor.disk.state == foreign }) {
			s.fail("two orders", "the survivor has taken the other history")
		}
		s.over = true
	})
}

// A voter that is far behind can get no snapshot from the leader, but could from a learner.
func TestAVoterTakesAnotherHistoryFromNobodyButTheLeader(t *testing.T) {
	simulateSeeds(t, 3, func(s *simulation) {
		s.config.Keep = 500
		leader, followers, learner := s.beginWithALearner()
		behind := followers[0]
		s.awaitDurable(behind)
		s.kill(behind, learner)
		for missed := s.tip.Index + 10; !s.over && leader.process.log.entries.base.index < missed; {
			s.mustSave(leader)
		}
		foreign := simState{Index: s.tip.Index + 100, Chain: 1}
		learner.disk.state = foreign
		for _, n := range s.except(behind, learner) {
			s.cut([]*simNode{learner}, []*simNode{n})
			s.stall(behind, []*simNode{n}, serviceSnapshot)
		}
		s.start(behind, learner)
		if s.until(20*time.Second, func() bool { return behind.disk.state == foreign }) {
			s.fail("two orders", "node %v has taken the other history", behind)
		}
		s.kill(learner)
		s.heal()
		s.demandProgress(s.up())
		s.over = true
	})
}

// They cannot tell the learner's history from another, so that takes a rebuild.
func TestVotersThatHaveAllLostTheirStatesGoOnFromALearners(t *testing.T) {
	skip.Slow(t)
	simulateSeeds(t, 10, func(s *simulation) {
		s.config.Keep = 500
		_, _, learner := s.beginWithALearner()
		for _, n := range s.except(learner) {
			s.outgrowLog(n)
		}
		s.awaitDurable(learner)
		s.cutPower(s.nodes...)
		for _, n := range s.except(learner) {
			n.disk.state = simState{}
		}
		s.loseForGood()
	})
}

// All voters restart. The log and the state of a learner that was away look newer than theirs.
func TestRestartedVotersTakeNoOtherHistoryThatALearnerOffers(t *testing.T) {
	simulateSeeds(t, 3, func(s *simulation) {
		leader, _, learner := s.beginWithALearner()
		s.kill(learner)
		s.mustSave(leader)
		voters := s.except(learner)
		for _, n := range voters {
			s.awaitDurable(n)
		}
		ahead := snapshotMeta{position{leader.status().Term + 1, s.tip.Index + 100}, s.voters}
		s.cutPower(voters...)
		foreign := simState{Index: ahead.index, Chain: 1}
		log := record{hard: hardState{term: ahead.term, commit: ahead.index}, changes: []logChange{{base: &ahead, reset: true}}}
		*learner.disk = simDisk{records: []simRecord{{body: codec.Encode(&log), mark: log.lastIndex()}}, state: foreign}
		s.start(learner)
		s.sleep(time.Second)
		s.start(voters...)
		hasTaken := func(n *simNode) bool { return n.disk.state == foreign }
		if s.until(simPatience, func() bool { return slices.ContainsFunc(voters, hasTaken) }) {
			s.fail("two orders", "a voter has taken the other history")
		}
		s.kill(learner)
		s.demandProgress(voters)
		s.over = true
	})
}

// offerAnotherHistory leaves no voter with anything of its state, and starts a learner that was away. Its state ends some entries
// beyond the voters' last. The result says whether a voter takes that.
func (s *simulation) offerAnotherHistory(beyond uint64, prepare func(learner *simNode)) (taken bool) {
	s.config.Keep = 500
	_, _, learner := s.beginWithALearner()
	s.kill(learner)
	for _, n := range s.except(learner) {
		s.outgrowLog(n)
	}
	s.cutPower(s.nodes...)
	for _, n := range s.nodes {
		n.disk.state = simState{}
	}
	foreign := simState{Index: s.tip.Index + beyond, Chain: 1}
	learner.disk.state = foreign
	s.start(s.except(learner)...)
	s.sleep(surveyTime)
	prepare(learner)
	s.start(learner)
	hasTaken := func(n *simNode) bool { return n != learner && n.disk.state == foreign }
	s.until(simPatience, func() bool { return slices.ContainsFunc(s.nodes, hasTaken) })
	s.over = true
	return slices.ContainsFunc(s.nodes, hasTaken)
}

// The voters ask the learner before it has heard from them.
func TestALeaderThatKnowsNothingOfItsLostStateTakesNoneFromAnotherHistory(t *testing.T) {
	skip.Slow(t)
	for seed := range seeded.Seeds(t, 2) {
		taken := false
		o := simulateScript(seed, func(s *simulation) {
			taken = s.offerAnotherHistory(100, func(learner *simNode) { s.stall(learner, s.nodes, serviceFeed) })
		})
		if taken || o.kind != "" {
			t.Errorf("seed %d: a voter has taken the other history (%v): %s", seed, taken, o.failure)
		}
	}
}

// The learner's state ends within the leader's log, and the leader has no state to compare it with.
func TestALeaderWithNoStateTakesNoneFromAnotherHistoryThatFitsItsLog(t *testing.T) {
	skip.Slow(t)
	for seed := range seeded.Seeds(t, 5) {
		taken := false
		o := simulateScript(seed, func(s *simulation) { taken = s.offerAnotherHistory(0, func(*simNode) {}) })
		if taken || o.kind != "" {
			t.Errorf("seed %d: a voter has taken the other history (%v): %s", seed, taken, o.failure)
		}
	}
}
