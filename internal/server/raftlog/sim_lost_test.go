package raftlog

import (
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/lab/openbug"
)

// beginWithALearner founds five voters and a learner. It returns the leader, the other voters and the learner.
func (s *simulation) beginWithALearner() (leader *simNode, followers []*simNode, learner *simNode) {
	s.config.ReplaceAfter = time.Hour
	s.loadGap = 1000 * time.Hour // an item that only the lost nodes got would be lost by rights
	leader, _ = s.begin(6)
	learner = s.nodes[5]
	return leader, s.except(leader, learner), learner
}

// loseForGood ends all processes, and starts all but the lost nodes with the word that those are lost.
func (s *simulation) loseForGood(lost ...*simNode) {
	s.cutPower(s.nodes...)
	s.heal()
	s.config.Lost = nil
	for _, n := range lost {
		s.config.Lost = append(s.config.Lost, n.id)
	}
	s.start(s.except(lost...)...)
}

// awaitDurable waits until n's Machine has on its disk all that has been applied so far.
func (s *simulation) awaitDurable(n *simNode) {
	tip := s.tip.Index
	if !s.until(simPatience, func() bool { return n.disk.state.Index >= tip }) {
		s.fail("no progress", "node %v does not catch up", n)
	}
}

func (s *simulation) mustSave(n *simNode) {
	if !s.save(n, simPatience) {
		s.fail("no progress", "node %v cannot save: %+v", n, n.status())
	}
}

func simulateSeeds(t *testing.T, count uint64, script func(*simulation)) {
	skipIfShort(t)
	for seed := range count {
		if o := simulateScript(seed, script); o.kind != "" {
			t.Errorf("seed %d: %s", seed, o.failure)
		}
	}
}

// The survivor once led, and its log ends in entries that nobody else got. It reaches
// further than the learner's state, which has what was committed in their place.
func TestASurvivorsUncommittedEntriesYieldToARestartedLearner(t *testing.T) {
	simulateSeeds(t, 10, func(s *simulation) {
		survivor, lost, learner := s.beginWithALearner()
		s.outdate(survivor, learner)
		s.sleep(time.Second)
		s.loseForGood(lost...)
		s.mustSave(learner)
		s.over = true
	})
}

// outdate leaves a leader down with entries that nobody else got, and a later term's save in the learner's durable state.
func (s *simulation) outdate(leader, learner *simNode) {
	s.isolate(leader)
	for range 60 {
		s.propose(leader)
		s.sleep(4 * time.Millisecond)
	}
	s.sleep(time.Second)
	s.kill(leader)
	s.mustSave(learner)
	s.awaitDurable(learner)
}

// As above, but the power fails while the learner's log is slow to be written, and its Machine's state is not.
func TestUncommittedEntriesYieldToALearnerThatCrashedAsATermBegan(t *testing.T) {
	simulateSeeds(t, 10, func(s *simulation) {
		s.saveOdds = 1
		survivor, lost, learner := s.beginWithALearner()
		learner.diskHangs = true
		s.outdate(survivor, learner)
		s.loseForGood(lost...)
		s.mustSave(learner)
		s.over = true
	})
}

// The learner was away when the voters went back to old disks, and its state is ahead of theirs.
func TestASurvivorTakesNoStateFromAnotherHistory(t *testing.T) {
	simulateEachGuard(t, 10, func(s *simulation) {
		survivor, lost, learner := s.beginWithALearner()
		s.kill(learner)
		s.mustSave(survivor)
		s.sleep(time.Second)
		s.awaitDurable(survivor)
		foreign := simState{Index: s.tip.Index + 100, Chain: 1}
		learner.disk.state = foreign
		s.loseForGood(lost...)
		warns := func() bool { return strings.Contains(survivor.status().Trouble, "node 5 are from different histories") }
		s.until(simPatience, warns)
		s.sleep(surveyTime)
		if !warns() || survivor.disk.state.Index >= foreign.Index {
			s.fail("two orders", "the survivor has state %+v, and says %q", survivor.disk.state, survivor.status().Trouble)
		}
		s.loseForGood(append(lost, learner)...)
		s.mustSave(survivor)
		s.over = true
	})
}

// Voters drop out one after another, and the survivors crash while they take over.
func TestSurvivorsLoseNothingThatARestartedLearnerHolds(t *testing.T) {
	script := func(s *simulation) {
		leader, followers, learner := s.beginWithALearner()
		voters := slices.Insert(followers, s.rand.IntN(5), leader)
		survivors := voters[:oneOf(s, 1, 2)]
		for _, n := range survivors {
			s.isolate(n)
			for range oneOf(s, 0, 5, 40) {
				s.propose(n)
				s.sleep(4 * time.Millisecond)
			}
			s.mustSave(learner)
		}
		for range oneOf(s, 0, 30) {
			s.mustSave(learner)
		}
		lost := voters[len(survivors):]
		s.sleep(time.Second)
		s.awaitDurable(learner)
		before := s.voters
		s.loseForGood(lost...)
		for range s.rand.IntN(3) {
			n := oneOf(s, s.except(lost...)...)
			snapshots := s.counts[countSnapshots]
			s.until(surveyTime, func() bool { return s.counts[countSnapshots] > snapshots })
			s.sleep(s.between(0, 300*time.Millisecond))
			s.crash(n)
			s.forgetTracelessWriteOff(before)
			s.start(n)
		}
		for _, n := range s.except(lost...) {
			s.mustSave(n)
		}
		s.over = true
	}
	simulateSeeds(t, *simCount/10, script)
	const crashesInItsWriteOff = 2760
	if o := simulateScript(crashesInItsWriteOff, script); o.kind != "" {
		t.Errorf("seed %d: %s", crashesInItsWriteOff, o.failure)
	}
}

// The survivor starts with a state from before the histories parted, and has yet to apply its own log.
func TestASurvivorAppliesItsLogBeforeItJudgesALearnersState(t *testing.T) {
	simulateEachGuard(t, 10, func(s *simulation) {
		s.config.Keep = 1 << 30
		survivor, lost, learner := s.beginWithALearner()
		s.kill(learner)
		old := s.tip
		for range 4 {
			s.save(survivor, simPatience, idleChange(maxAppend)...)
		}
		common := s.tip
		for range 10 {
			s.mustSave(survivor)
		}
		s.sleep(time.Second)
		s.kill(s.nodes...)
		survivor.disk.state = old
		learner.disk.state = simState{Index: s.tip.Index + 100, Chain: 1}
		s.forks = map[simState]simState{learner.disk.state: common}
		s.loseForGood(lost...)
		survivor.applyTime = 2 * time.Second
		s.sleep(40 * time.Second)
		if survivor.disk.state == learner.disk.state {
			s.fail("two orders", "the survivor has given up its saves for the learner's state")
		}
		s.over = true
	})
}

// The first survivor cannot store the learner's state, and then the learner is away for a while.
// The second survivor's state is older than the first's, but from the same history.
func TestASurvivorWhoseRestoreHasFailedTriesAgainAndBlamesNobody(t *testing.T) {
	simulateSeeds(t, 10, func(s *simulation) {
		leader, followers, learner := s.beginWithALearner()
		first, second := followers[0], followers[1]
		for _, n := range []*simNode{second, first} {
			s.mustSave(leader)
			s.awaitDurable(n)
			s.kill(n)
		}
		s.mustSave(leader)
		s.awaitDurable(learner)
		first.restoreFails = true
		s.loseForGood(leader, followers[2], followers[3])
		if !s.untilLog(first, simPatience, func(l *Log) bool { return l.machine.broken }) {
			s.fail("no progress", "node %v fetches no state", first)
		}
		s.kill(learner)
		s.sleep(time.Second)
		first.restoreFails = false
		if s.until(20*time.Second, func() bool { return strings.Contains(first.status().Trouble, "different histories") }) {
			s.fail("no progress", "node %v says %q", first, first.status().Trouble)
		}
		s.start(learner)
		s.demandProgress(s.up())
		s.over = true
	})
}

// The learner has crashed just after a snapshot of a new term, of which its log shows nothing. One or two survivors
// hold entries that were never committed, and they crash or fail to restore while they take over.
func TestSurvivorsLoseNothingThatOnlyALearnersStateShows(t *testing.T) {
	simulateSeeds(t, *simCount/10, func(s *simulation) {
		leader, followers, learner := s.beginWithALearner()
		survivors := append([]*simNode{leader}, followers[:s.rand.IntN(2)]...)
		lost := followers[len(survivors)-1:]
		s.kill(learner)
		s.isolate(survivors...)
		for range oneOf(s, 5, 60) {
			s.propose(leader)
			s.sleep(4 * time.Millisecond)
		}
		for range oneOf(s, 1, 10) {
			s.mustSave(lost[0])
		}
		s.awaitDurable(lost[0])
		learner.disk.state = lost[0].disk.state
		s.loseForGood(lost...)
		for range s.rand.IntN(3) {
			n := oneOf(s, s.except(lost...)...)
			n.restoreFails = s.oneIn(3)
			snapshots := s.counts[countSnapshots]
			s.until(surveyTime, func() bool { return s.counts[countSnapshots] > snapshots })
			s.sleep(s.between(0, 300*time.Millisecond))
			n.restoreFails = false
			s.restart(oneOf(s, s.except(lost...)...))
		}
		s.demandProgress(s.up())
		s.over = true
	})
}

// The survivor takes the vote from the lost nodes, tells the others, and loses power before it has written that down.
func TestASurvivorThatForgetsItsWriteOffLosesNothing(t *testing.T) {
	simulateSeeds(t, *simCount/10, func(s *simulation) {
		leader, followers, learner := s.beginWithALearner()
		survivors := append([]*simNode{leader}, followers[:s.rand.IntN(2)]...)
		lost := followers[len(survivors)-1:]
		s.isolate(survivors...)
		for range oneOf(s, 5, 60) {
			s.propose(leader)
			s.sleep(4 * time.Millisecond)
		}
		for range oneOf(s, 1, 10) {
			s.mustSave(lost[0])
		}
		for uint64(len(s.committed)) > learner.disk.state.Index && !s.over { // or only the lost would have the last entry
			s.mustSave(lost[0])
			s.awaitDurable(learner)
		}
		before := s.voters
		s.loseForGood(lost...)
		s.sleep(2 * time.Second)
		for _, n := range survivors {
			n.diskHangs = true
		}
		s.until(simPatience, func() bool { return len(s.voters.ids) < len(before.ids) })
		s.sleep(s.between(0, 300*time.Millisecond))
		down := oneOf(s, survivors[:1], survivors, s.except(lost...))
		s.cutPower(down...)
		s.forgetTracelessWriteOff(before)
		for _, n := range survivors {
			n.diskHangs = false
		}
		s.start(down...)
		s.demandProgress(s.up())
		s.over = true
	})
}

// forgetTracelessWriteOff lets the checks forget the entries that removed the lost voters, if they are the last,
// and no process and no disk has them. A survivor counts them as committed before it has written them. They hold no items.
func (s *simulation) forgetTracelessWriteOff(before voterSet) {
	removed := len(before.ids) - len(s.voters.ids)
	last := len(s.committed)
	if removed == 0 || s.voters.since != uint64(last) {
		return
	}
	term := s.committed[last-1].term
	if slices.ContainsFunc(s.nodes, func(n *simNode) bool { return n.hasEntryOf(term) }) {
		return
	}
	s.committed = s.committed[:last-removed]
	s.voters = before
}

// hasEntryOf also counts later terms, whose entries follow those of term.
func (n *simNode) hasEntryOf(term uint64) bool {
	for _, stored := range n.disk.records {
		var r record
		codec.Decode(stored.body, &r)
		for _, s := range r.changes {
			if s.base != nil && s.base.term >= term || len(s.entries) > 0 && s.entries[len(s.entries)-1].GetTerm() >= term {
				return true
			}
		}
	}
	return n.process != nil && n.process.log.entries.last().term >= term
}

// outgrowLog saves until n's log has lost its start.
func (s *simulation) outgrowLog(n *simNode) {
	for !s.over && n.process.log.entries.base.index == 0 {
		s.mustSave(n)
	}
	s.sleep(time.Second)
}

// As TestASurvivorTakesNoStateFromAnotherHistory, but the survivor has only the end of its log.
// The other history ends beyond that log, or within it.
func TestASurvivorWithNoStateTakesNoneFromAnotherHistory(t *testing.T) {
	for _, beyond := range []uint64{100, 0} {
		simulateSeeds(t, 3, func(s *simulation) {
			s.config.Keep = 500
			survivor, lost, learner := s.beginWithALearner()
			s.kill(learner)
			s.outgrowLog(survivor)
			s.cutPower(s.nodes...)
			survivor.disk.state = simState{}
			foreign := simState{Index: s.tip.Index + beyond, Chain: 1}
			s.forks = map[simState]simState{foreign: {}}
			learner.disk.state = foreign
			s.loseForGood(lost...)
			if s.until(simPatience, func() bool { return survivor.disk.state == foreign }) {
				s.fail("two orders", "the survivor has taken the other history")
			}
			if trouble := survivor.status().Trouble; !strings.Contains(trouble, "--trust-disk") {
				s.fail("no progress", "node %v says %q", survivor, trouble)
			}
			s.over = true
		})
	}
}

func TestASurvivorWithNoStateGoesOnFromALearnersOnTheOperatorsWord(t *testing.T) {
	simulateSeeds(t, 20, func(s *simulation) {
		s.config.Keep = 500
		survivor, lost, learner := s.beginWithALearner()
		s.outgrowLog(survivor)
		s.awaitDurable(learner)
		s.cutPower(s.nodes...)
		survivor.disk.state = simState{}
		s.loseForGood(lost...)
		s.sleep(20 * time.Second)
		s.config.TrustDisk = true
		s.restart(survivor)
		s.demandProgress(s.up())
		s.over = true
	})
}

// abandon runs a script, and then puts all nodes but one back on the disks that they had before.
func (s *simulation) abandon(away *simNode, script func()) {
	s.cutPower(s.nodes...)
	var old []simNode
	for _, n := range s.nodes {
		was := *n
		was.disk = new(n.disk.copy(s))
		old = append(old, was)
	}
	past := s.history
	past.leaders = maps.Clone(s.leaders)
	past.next = maps.Clone(s.next)
	s.start(s.nodes...)
	script()
	s.cutPower(s.nodes...)

	past.forks = map[simState]simState{}
	for _, state := range s.next {
		if state.Index > past.tip.Index {
			past.forks[state] = past.tip
		}
	}
	s.history = past
	for _, n := range s.except(away) {
		*n = old[n.id]
	}
	away.abandoned = true
}

// The other node has a vote in its history, which is the longer or the shorter, and may have the later terms.
func TestASurvivorFollowsNoVoterOfAnAbandonedHistory(t *testing.T) {
	simulateSeeds(t, *simCount/10, func(s *simulation) {
		s.beginWithALearner()
		voters, away := s.nodes[:5], s.nodes[5]
		survivor := oneOf(s, voters...)
		lost := s.except(survivor, away)
		s.config.ReplaceAfter = time.Second
		s.abandon(away, func() {
			s.mustSave(survivor)
			s.kill(oneOf(s, voters...))
			if !s.until(simPatience, func() bool { return away.status().Voter }) {
				s.fail("no progress", "node %v gets no vote", away)
			}
			for range oneOf(s, 1, 30) {
				s.mustSave(away)
			}
			s.awaitDurable(away)
		})
		s.start(voters...)
		for range oneOf(s, 1, 60) {
			s.mustSave(survivor)
		}
		s.sleep(time.Second)
		s.awaitDurable(survivor)

		s.loseForGood(lost...)
		if s.oneIn(2) {
			s.config.Lost = nil
			s.restart(away)
		}
		s.sleep(20 * time.Second)
		if trouble := survivor.status().Trouble; !strings.Contains(trouble, "node 5 are from different histories") {
			s.fail("no progress", "node %v says %q", survivor, trouble)
		}
		if away.status().HasLeader {
			s.fail("two orders", "the abandoned history goes on")
		}
		s.loseForGood(s.except(survivor)...)
		s.demandProgress(s.up())
		s.over = true
	})
}

// The leader replaces a voter that is down, and the other voters are lost before the learner has its vote, or soon after.
// A restarted learner's log shows the removal only if a term has begun since.
func TestSurvivorsGoOnThoughOneWasBeingReplacedByTheOther(t *testing.T) {
	simulateSeeds(t, *simCount/10, func(s *simulation) {
		s.beginWithALearner()
		replaced, learner := oneOf(s, s.nodes[:5]...), s.nodes[5]
		lost := s.except(replaced, learner)
		s.config.ReplaceAfter = time.Second
		s.cutPower(s.nodes...)
		s.start(s.except(replaced)...)
		s.mustSave(learner)
		s.awaitDurable(learner)
		s.until(simPatience, func() bool { return !s.voters.has(replaced.id) })
		if s.oneIn(4) {
			s.sleep(s.between(0, 300*time.Millisecond))
		} else {
			before := learner.status()
			s.kill(s.nodes[before.Leader])
			s.until(simPatience, func() bool { return learner.status().Term > before.Term && learner.status().Commit > s.voters.since })
		}
		s.cutPower(lost...)
		s.sleep(time.Second)
		s.loseForGood(lost...)
		s.forgetWhatOnlyTheLostHeld()
		for _, n := range s.up() {
			s.mustSave(n)
		}
		s.over = true
	})
}

// forgetWhatOnlyTheLostHeld lets the checks forget the last entries, if they hold no items and no running node has them.
func (s *simulation) forgetWhatOnlyTheLostHeld() {
	last := uint64(len(s.committed))
	for last > s.tip.Index && !slices.ContainsFunc(s.up(), func(n *simNode) bool { return s.holds(n.process.log, last) }) {
		last--
	}
	s.committed = s.committed[:last]
	s.voters.since = min(s.voters.since, last)
	for _, n := range s.up() {
		n.process.checked.owed = last
	}
}

// One learner may have been away, and so be behind the other.
func TestLearnersGoOnThoughAllVotersAreLost(t *testing.T) {
	t.Run("the disks are trusted from the start", func(t *testing.T) { loseAllVoters(t, true) })
	t.Run("the heir's disk is trusted later", func(t *testing.T) { loseAllVoters(t, false) })
}

func loseAllVoters(t *testing.T, trustsAtOnce bool) {
	simulateSeeds(t, *simCount/10, func(s *simulation) {
		s.config.ReplaceAfter = time.Hour
		s.loadGap = 1000 * time.Hour
		leader, _ := s.begin(7)
		learners := s.nodes[5:]
		s.sleep(time.Second)
		for _, n := range oneOf(s, learners, []*simNode{learners[1], learners[0]}) {
			for range oneOf(s, 0, 1, 30) {
				s.mustSave(leader)
			}
			s.awaitDurable(n)
			s.kill(n)
		}
		s.config.TrustDisk = trustsAtOnce
		s.loseForGood(s.nodes[:5]...)
		s.forgetWhatOnlyTheLostHeld()
		if !trustsAtOnce {
			s.sleep(20 * time.Second)
			s.config.TrustDisk = true
			s.restart(learners[0])
		}
		for _, n := range s.up() {
			s.mustSave(n)
		}
		s.over = true
	})
}

// growWhileAway adds a node while another is down, and gives it the vote of one of the first five.
func (s *simulation) growWhileAway(away, replaced *simNode) (added *simNode) {
	s.config.ReplaceAfter = time.Second
	s.cutPower(s.nodes...)
	s.start(s.except(away, replaced)...)
	added = s.addNode()
	s.enrolAll()
	s.start(added)
	if !s.until(simPatience, func() bool { return added.status().Voter }) {
		s.fail("no progress", "node %v gets no vote", added)
	}
	s.mustSave(added)
	s.awaitDurable(added)
	return added
}

// The learner is started first, and knows nothing of the voter that is left.
func TestALearnerThatWasAwayTakesNoVoteUnasked(t *testing.T) {
	simulateSeeds(t, 10, func(s *simulation) {
		_, followers, learner := s.beginWithALearner()
		added := s.growWhileAway(learner, followers[0])
		s.loseForGood(s.nodes[:5]...)
		s.kill(added)
		s.sleep(20 * time.Second)
		if status := learner.status(); status.Voter || !strings.Contains(status.Trouble, "--trust-disk") {
			s.fail("two orders", "node %v does not wait, or does not say why: %+v", learner, status)
		}
		s.over = true
	})
}

// As above, but the node that was away had a vote, and does not know that it has lost it.
func TestAVoterThatWasAwayDoesNotGoOnWithoutItsSuccessor(t *testing.T) {
	openbug.Expect(t)
	o := simulateScript(0, func(s *simulation) {
		s.loadGap = 1000 * time.Hour
		away, lost := s.begin(5)
		added := s.growWhileAway(away, away)
		s.loseForGood(lost...)
		s.kill(added)
		s.sleep(20 * time.Second)
		s.over = true
	})
	switch o.kind {
	case "":
	case "two orders":
		openbug.Shown(t, "%s", o.failure)
	default:
		t.Error(o.failure)
	}
}

// The survivor went down before the histories parted. One learner has each, and either may be the longer.
func TestALaggingSurvivorTakesNeitherOfTwoHistories(t *testing.T) {
	simulateSeeds(t, *simCount/10, func(s *simulation) {
		s.config.ReplaceAfter = time.Hour
		s.loadGap = 1000 * time.Hour
		s.begin(7)
		survivor, lost, away, learner := s.nodes[0], s.nodes[1:5], s.nodes[5], s.nodes[6]
		s.sleep(time.Second)
		saveWithoutSurvivor := func(n *simNode) {
			for range oneOf(s, 3, 30) {
				s.mustSave(n)
			}
			s.awaitDurable(n)
		}
		s.abandon(away, func() { saveWithoutSurvivor(away) })
		s.start(s.except(survivor, away)...)
		saveWithoutSurvivor(learner)
		s.loseForGood(lost...)
		s.sleep(20 * time.Second)
		if trouble := survivor.status().Trouble; !strings.Contains(trouble, "are from different histories") {
			s.fail("no progress", "node %v says %q", survivor, trouble)
		}
		s.loseForGood(s.except(survivor, learner)...)
		s.forgetWhatOnlyTheLostHeld()
		s.mustSave(survivor)
		s.over = true
	})
}

// As above, but the learner with the true history is down, though nobody has called it lost.
func TestALaggingSurvivorTakesNoAbandonedEntriesWhileTheTrueHistoryIsAway(t *testing.T) {
	simulateSeeds(t, *simCount/20, func(s *simulation) {
		s.config.ReplaceAfter = time.Hour
		s.loadGap = 1000 * time.Hour
		s.begin(7)
		survivor, lost, away, learner := s.nodes[0], s.nodes[1:5], s.nodes[5], s.nodes[6]
		s.sleep(time.Second)
		saveWithoutSurvivor := func(n *simNode) {
			for range 30 {
				s.mustSave(n)
			}
			s.awaitDurable(n)
		}
		s.abandon(away, func() { saveWithoutSurvivor(away) })
		s.start(s.except(survivor, away)...)
		saveWithoutSurvivor(learner)
		s.loseForGood(lost...)
		s.kill(learner)
		s.sleep(20 * time.Second)
		if trouble := survivor.status().Trouble; !strings.Contains(trouble, "nodes [6] do not answer") {
			s.fail("no progress", "node %v says %q", survivor, trouble)
		}
		s.loseForGood(s.except(survivor, learner)...)
		s.forgetWhatOnlyTheLostHeld()
		s.mustSave(survivor)
		s.over = true
	})
}

// The other node got its vote in a history in which nothing was saved, so its state shows no difference.
func TestASurvivorNamesAVoterWhoseLogAloneHasParted(t *testing.T) {
	simulateSeeds(t, *simCount/10, func(s *simulation) {
		survivor, lost, away := s.beginWithALearner()
		s.config.ReplaceAfter = time.Second
		s.abandon(away, func() {
			s.kill(lost[0])
			if !s.until(simPatience, func() bool { return away.status().Voter }) {
				s.fail("no progress", "node %v gets no vote", away)
			}
			s.sleep(time.Second)
		})
		for term := uint64(0); term < 10*termMargin && !s.over; term = survivor.status().Term {
			s.cutPower(s.nodes...)
			s.start(s.except(away, lost[0])...)
			s.mustSave(survivor)
			s.awaitDurable(survivor)
		}
		s.loseForGood(lost...)
		s.sleep(20 * time.Second)
		if trouble := survivor.status().Trouble; !strings.Contains(trouble, "node 5 are from different histories") {
			s.fail("no progress", "node %v says %q", survivor, trouble)
		}
		s.loseForGood(s.except(survivor)...)
		s.mustSave(survivor)
		s.over = true
	})
}

// In these seeds the entries that come during the learner's snapshot end in one without items, which is
// then the leader's base. No state is ever stored at that index, and the cluster is idle.
func TestALearnerCatchesUpThoughItsSpoolEndsInAnEmptyEntry(t *testing.T) {
	for _, seed := range []uint64{166, 522, 698} {
		o := simulateScript(seed, func(s *simulation) {
			s.beginWithALearner()
			voters, learner := s.nodes[:5], s.nodes[5]
			saver := oneOf(s, voters...)
			s.config.ReplaceAfter = time.Second
			s.abandon(learner, func() {
				s.mustSave(saver)
				s.kill(oneOf(s, voters...))
				if !s.until(simPatience, func() bool { return learner.status().Ready }) {
					s.fail("no progress", "node %v does not catch up", learner)
				}
			})
			s.over = true
		})
		if o.kind != "" {
			t.Errorf("seed %d: %s", seed, o.failure)
		}
	}
}

// simulateEachGuard runs a scenario twice. The comparison of histories would otherwise hide a fault in the check of snapshots.
func simulateEachGuard(t *testing.T, seeds uint64, scenario func(*simulation)) {
	t.Run("compared", func(t *testing.T) { simulateSeeds(t, seeds, scenario) })
	t.Run("not compared", func(t *testing.T) {
		simulateSeeds(t, seeds, func(s *simulation) {
			s.comparesNothing = true
			scenario(s)
		})
	})
}
