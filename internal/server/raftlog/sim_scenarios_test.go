package raftlog

import (
	"slices"
	"time"

	"forkguard.dev/forkguard/internal/core/format"
)

// Some dangers take half a dozen faults in the right order, which chance alone
// would rarely bring. A scenario steers towards one of them, and leaves the
// timing, the roles and some turns to the seed. Random faults follow it.
var simScenarios = map[string]func(*simulation){
	"bare-majority":  (*simulation).loseOneOfABareMajority,
	"forgotten-ack":  (*simulation).forgetAnAcknowledgement,
	"farewell":       (*simulation).returnAfterAFarewell,
	"dead-leader":    (*simulation).hearFromADeadLeader,
	"voter-joins":    (*simulation).loseTheLeaderAsAVoterJoins,
	"voter-leaves":   (*simulation).loseADiskAsAVoterLeaves,
	"late-drain":     (*simulation).drainAfterTheLeaderDied,
	"new-voter":      (*simulation).loseANewVoterAndADisk,
	"two-voters":     (*simulation).drainOneOfTwoVoters,
	"one-voter":      (*simulation).returnToTheDaysOfOneVoter,
	"stuck-machine":  (*simulation).jamTheLeadersMachine,
	"unknown-voter":  (*simulation).missThatAVoterJoined,
	"leaver-leads":   (*simulation).electAVoterThatIsLeaving,
	"fourth-voter":   (*simulation).electAsAFourthVoterJoins,
	"lost-state":     (*simulation).electANodeWithoutItsState,
	"dead-follower":  (*simulation).drainAfterAFollowerDied,
	"learner-holds":  (*simulation).leaveTheEntriesToALearner,
	"leavers-tail":   (*simulation).restartWithALeaversEntry,
	"stale-answers":  (*simulation).hearOfNewVotersOnce,
	"second-voter":   (*simulation).hearOfASecondVoterOnce,
	"joiner-restart": (*simulation).restartAJoinerBesideADeadVoter,
	"overtaken-feed": (*simulation).openAnAbandonedFeedLate,
	"leaver-knows":   (*simulation).tellOnlyTheLeaver,
	"leaver-heard":   (*simulation).forgetACommitThatALeaverHeardOf,
	"leaver-needed":  (*simulation).needALeaverThatHeardOfTheCommit,
	"leaver-jammed":  (*simulation).jamALeaverWithATail,
	"leaver-tells":   (*simulation).tellOnlyAJammedLeaver,
	"two-to-one":     (*simulation).restartBothAsOneOfTwoLeaves,
	"undone-change":  (*simulation).overwriteAChange,
	"slow-replay":    (*simulation).electANodeThatReplays,
	"unaware-voter":  (*simulation).saveBehindAVotersBack,
	"removed-voter":  (*simulation).needARemovedVoter,
	"lone-founder":   (*simulation).returnAloneAsTheFounder,
	"hung-leader":    (*simulation).hangTheLeadersDisk,
	"hung-follower":  (*simulation).restartBesideAHungDisk,
	"mute-leader":    (*simulation).stallTheLeadersEntries,
	"slow-election":  (*simulation).electOnSlowDisks,
	"slow-farewell":  (*simulation).stopASlowLeader,
	"late-return":    (*simulation).returnAfterTheThirdDied,
	"dead-voter":     (*simulation).replaceOneOfThree,
	"long-snapshot":  (*simulation).outlastTheLeadersLog,
	"cut-leader":     (*simulation).cutOffTheLeader,
	"long-replay":    (*simulation).replayWhileOthersSave,
	"rebuild":        (*simulation).beginAndRebuild,
	"at-changes":     (*simulation).strikeAtChanges,
}

// surveyTime is enough for a survey that waits for a silent voter.
const surveyTime = time.Duration(graceTicks+2*staleTicks) * tickInterval

// begin founds a cluster, and returns its leader and the others in random order.
func (s *simulation) begin(size int) (*simNode, []*simNode) {
	s.found(size)
	s.demandProgress(s.nodes)
	for _, n := range s.nodes {
		s.copyDisk(n)
	}
	leader := s.leader()
	others := s.except(leader)
	s.rand.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
	return leader, others
}

// untilLog waits for a condition on the Log of a node that is up.
func (s *simulation) untilLog(n *simNode, limit time.Duration, holds func(*Log) bool) bool {
	return s.until(limit, func() bool { return n.process != nil && holds(n.process.log) })
}

func isTrusted(l *Log) bool { return l.rejoin.trusted }

// proposeAndSync has the leader make an entry, and waits for n to acknowledge it.
func (s *simulation) proposeAndSync(leader, n *simNode) {
	index := leader.process.log.entries.last().index + 1
	s.propose(leader)
	s.untilLog(n, time.Second, func(l *Log) bool { return l.synced.index >= index })
	s.sleep(2 * (s.latency + s.jitter))
}

// An entry is on a bare majority. One of those comes back without it, and meets
// the voters that never had it. The other holders are silent, or answer and go.
func (s *simulation) loseOneOfABareMajority() {
	size := oneOf(s, 3, 3, 4, 5)
	leader, others := s.begin(size)
	ignorant := others[:(size-1)/2]
	s.isolate(ignorant...)
	s.save(leader, time.Second)
	n := oneOf(s, s.except(ignorant...)...)
	rest := append(slices.Clone(ignorant), n)
	holders := s.except(rest...)
	s.crash(oneOf(s, s.nodes, s.except(ignorant...))...)
	s.spoil(n)
	s.heal()
	s.start(rest...)
	if s.oneIn(2) {
		s.start(holders...)
		s.cut(oneOf(s, nil, holders), holders)
		s.stall(holders[0], rest, serviceBulk)
		for _, asker := range rest {
			s.untilLog(asker, time.Second, isTrusted)
		}
		s.crash(holders...)
	}
	s.save(n, surveyTime)
}

// A paused leader holds an acknowledgement that its giver forgets. It wakes when
// that node's survey is over, and reaches one more voter.
func (s *simulation) forgetAnAcknowledgement() {
	leader, others := s.begin(5)
	n := others[0]
	rest := others[1:]
	for _, other := range rest {
		s.isolate(other)
	}
	s.proposeAndSync(leader, n)
	s.pause(leader)
	s.isolate(leader)
	s.restartSpoilt(n)
	for _, other := range rest {
		s.connect(n, other)
	}
	s.untilLog(n, surveyTime, isTrusted)
	s.isolate(rest[0])
	s.connect(leader, rest[0])
	s.resume(leader)
	s.sleep(s.between(0, time.Second))
	s.connect(n, rest[1], rest[2])
	s.save(n, time.Second)
}

// One of three voters stops in good order, comes back, and saves with one of the
// others. Then it returns with a bad disk to the one that was left out.
func (s *simulation) returnAfterAFarewell() {
	leader, others := s.begin(3)
	n := others[0]
	third := others[1]
	s.stop(n)
	s.until(2*shutdownNoticeTimeout, func() bool { return n.process == nil })
	s.isolate(n)
	s.connect(n, leader)
	if s.oneIn(3) {
		s.stall(leader, others[1:], serviceControl)
	} else {
		s.isolate(third)
		s.untilLog(leader, oneOf(s, 0, time.Second), func(l *Log) bool { return !l.leading() })
	}
	s.start(n)
	s.untilLog(n, surveyTime, isTrusted)
	partner := leader
	leftOut := third
	if s.oneIn(2) {
		partner = third
		leftOut = leader
	}
	s.isolate(leftOut)
	s.connect(n, partner)
	s.save(n, 2*time.Second)
	s.isolate(partner)
	s.restartSpoilt(n)
	s.connect(n, leftOut)
	s.save(n, 2*time.Second)
}

// A leader syncs an entry, says so, and comes back without it. What its old
// process sent reaches a follower only after the new one's survey.
func (s *simulation) hearFromADeadLeader() {
	leader, others := s.begin(3)
	follower := others[0]
	s.cut(others, others)
	if s.oneIn(2) { // its word comes on a new connection, whose handler is late
		follower.acceptDelay = 2 * time.Second
		for _, k := range leader.outbound(serviceControl) {
			k.Close()
		}
		s.sleep(4*heartbeatTicks*tickInterval + 2*s.latency)
		follower.acceptDelay = 0
	}
	late := leader.outbound(serviceBulk)
	for _, k := range late {
		k.other.holdUntil(s.now + 4*time.Second)
	}
	s.proposeAndSync(leader, leader)
	s.restartSpoilt(leader)
	s.untilLog(leader, 2*time.Second, isTrusted)
	s.pause(leader)
	s.sleep(s.between(0, 2*time.Second))
	for _, k := range late {
		if k.other.process == follower.process {
			k.other.holdUntil(s.now)
		}
	}
	s.sleep(s.between(0, 200*time.Millisecond))
	s.isolate(follower)
	s.resume(leader)
	s.save(leader, time.Second)
}

// One of four voters is down, and a fifth joins. The leader dies when only the new
// voter has heard that the change is committed. Three of the five are left.
func (s *simulation) loseTheLeaderAsAVoterJoins() {
	leader, others := s.begin(4)
	s.crash(others[0])
	s.enrol(nil)
	joiner := s.nodes[len(s.nodes)-1]
	s.untilLog(leader, 2*time.Second, (*Log).changePending)
	s.propose(leader)
	s.untilLog(leader, time.Second, func(l *Log) bool { return l.voters.has(joiner.id) })
	s.cut([]*simNode{leader}, others)
	if s.until(time.Second, func() bool { return joiner.status().Voter }) {
		s.cutPower(leader)
		s.demandProgress(s.up())
	}
}

// The entry that takes a node's vote is on that node and on the leader, which
// then loses its disk.
func (s *simulation) loseADiskAsAVoterLeaves() {
	leader, others := s.begin(3)
	leaving := others[0]
	s.isolate(others[1])
	s.setState(leaving, format.NodeDraining)
	s.untilLog(leaving, time.Second, func(l *Log) bool { return !l.voters.has(leaving.id) })
	s.crash(leader, others[1])
	s.spoil(leader)
}

// A voter is drained just after the leader has died. It must keep its vote.
func (s *simulation) drainAfterTheLeaderDied() {
	leader, others := s.begin(3)
	s.crash(leader)
	s.until(time.Second, func() bool { return others[0].status().Leader != leader.id })
	s.setState(others[0], format.NodeDraining)
	s.sleep(s.between(0, time.Second))
	s.demandProgress(others)
}

// A learner crashes as it is made a voter. Then another voter loses its disk.
func (s *simulation) loseANewVoterAndADisk() {
	leader, others := s.begin(2)
	s.enrol(nil)
	joiner := s.nodes[2]
	s.untilLog(leader, 2*time.Second, (*Log).changePending)
	s.crash(joiner)
	s.sleep(s.between(0, 200*time.Millisecond))
	s.crash(s.nodes...)
	s.spoil(others[0])
}

// One of two voters is drained while its successor has yet to start.
func (s *simulation) drainOneOfTwoVoters() {
	s.begin(2)
	s.addNode()
	s.enrolAll()
	s.setState(s.nodes[0], format.NodeDraining)
	s.sleep(s.between(0, time.Second))
	s.save(s.nodes[1], time.Second)
	s.restartSpoilt(s.nodes[1])
}

// growFromOneVoter adds nodes to a sole founder and starts them. It returns a copy
// of the founder's disk that knows the other nodes but not their votes.
func (s *simulation) growFromOneVoter(size int) (*simNode, simDisk) {
	founder, _ := s.begin(1)
	for len(s.nodes) < size {
		s.addNode()
	}
	s.enrolAll()
	s.untilLog(founder, time.Second, func(l *Log) bool { return len(l.members) == size })
	old := founder.disk.copy(s)
	old.state = founder.process.machine.state
	s.start(s.nodes...)
	s.untilLog(founder, 5*time.Second, func(l *Log) bool { return len(l.voters.ids) == size })
	return founder, old
}

// A founder returns with a whole folder from when it was the sole voter, and is cut off for
// less than the time that it gives the others.
func (s *simulation) returnToTheDaysOfOneVoter() {
	founder, old := s.growFromOneVoter(3)
	s.demandProgress(s.nodes)
	s.crash(founder)
	*founder.disk = old
	founder.lastVoters = []format.NodeID{founder.id}
	s.isolate(founder)
	s.start(founder)
	s.save(founder, s.between(0, time.Second))
	s.recover()
}

// Such a founder hears of the new voters, and is cut off until their answers are stale.
func (s *simulation) hearOfNewVotersOnce() {
	founder, old := s.growFromOneVoter(3)
	s.demandProgress(s.nodes)
	others := s.except(founder)
	s.cut(others, others)
	s.returnAndHear(founder, old, oneOf(s, others, others[:1]))
}

// Such a founder hears of a second voter that does not know its vote to be committed.
func (s *simulation) hearOfASecondVoterOnce() {
	founder, old := s.growFromOneVoter(2)
	s.returnAndHear(founder, old, s.except(founder))
}

// returnAndHear restarts n with an old disk, and cuts it off once the others have answered.
func (s *simulation) returnAndHear(n *simNode, old simDisk, others []*simNode) {
	s.crash(n)
	*n.disk = old
	n.lastVoters = []format.NodeID{n.id}
	s.start(n)
	for _, other := range others {
		s.untilLog(n, time.Second, func(l *Log) bool { return l.peers[other.id].report != nil })
	}
	s.untilLog(n, oneOf(s, 0, time.Second), isTrusted)
	s.isolate(n)
	s.save(n, surveyTime)
	s.recover()
}

// One of three voters is down, and a fourth restarts as it is given its vote. The
// change cannot be committed without it, so no fence can be passed.
func (s *simulation) restartAJoinerBesideADeadVoter() {
	leader, others := s.begin(3)
	s.crash(others[0])
	s.enrol(nil)
	s.untilLog(leader, 2*time.Second, (*Log).changePending)
	s.restart(s.nodes[3])
	s.demandProgress(s.up())
}

// The others must go on when the leader's Machine applies nothing.
func (s *simulation) jamTheLeadersMachine() {
	leader, others := s.begin(oneOf(s, 3, 4))
	leader.machineStuck = true
	for range maxUnapplied + 4 {
		if !s.save(others[0], simPatience) {
			s.fail("no progress", "node %v cannot save while the Machine of %v is stuck", others[0], leader)
		}
	}
}

// One of two voters holds the entry that adds a third, and dies before it learns of
// the commit. The others save. It returns to a leader that has lost its disk.
func (s *simulation) missThatAVoterJoined() {
	leader, others := s.begin(2)
	s.enrol(nil)
	joiner := s.nodes[2]
	s.untilLog(leader, 2*time.Second, func(l *Log) bool { return l.voters.has(joiner.id) })
	s.crash(others[0])
	s.save(joiner, time.Second)
	s.isolate(joiner)
	s.restartSpoilt(leader)
	s.start(others[0])
	s.untilLog(others[0], surveyTime, isTrusted)
}

// loseTheLeaderAtAChange cuts the leader off, and its power, when it alone knows
// that the next change of voters is committed.
func (s *simulation) loseTheLeaderAtAChange(leader *simNode) {
	before := s.voters.since
	s.until(2*time.Second, func() bool { return s.voters.since > before })
	s.isolate(leader)
	s.sleep(s.between(0, 2*s.syncTime)) // in which it may write that down
	s.cutPower(leader)
}

// loseTheNextEntry waits for an entry that only two nodes have. Then one of them
// falls silent, the other loses its disk, and the old leader returns.
func (s *simulation) loseTheNextEntry(oldLeader, silent, spoilt *simNode) {
	before := len(s.committed)
	s.until(2*time.Second, func() bool { return len(s.committed) > before })
	s.isolate(silent)
	s.restartSpoilt(spoilt)
	s.connect(s.except(silent)...)
	s.start(oldLeader)
	s.untilLog(oldLeader, surveyTime, isTrusted)
}

// A voter does not know that its removal is committed, and stands for election.
func (s *simulation) electAVoterThatIsLeaving() {
	leader, others := s.begin(3)
	s.setState(others[0], format.NodeDraining)
	s.loseTheLeaderAtAChange(leader)
	s.loseTheNextEntry(leader, others[0], others[1])
}

// Only the leaving one of four voters hears that its removal is committed, and it
// restarts as a learner. The leader dies, which leaves two of the three new voters.
func (s *simulation) tellOnlyTheLeaver() { s.restartALeaverThatKnows(false) }

// The same, but that node cannot vote, because its disk is full.
func (s *simulation) tellOnlyAJammedLeaver() { s.restartALeaverThatKnows(true) }

func (s *simulation) restartALeaverThatKnows(diskFull bool) {
	leader, others := s.begin(4)
	leaving := others[0]
	rest := others[1:]
	s.setState(leaving, format.NodeDraining)
	s.untilLog(leader, 2*time.Second, func(l *Log) bool { return !l.voters.has(leaving.id) })
	s.cut([]*simNode{leader}, rest)
	if !s.untilLog(leaving, time.Second, func(l *Log) bool { return l.disk.written.commit >= s.voters.since && s.voters.since > 0 }) {
		return
	}
	s.cutPower(leader)
	s.kill(leaving)
	leaving.diskFull = diskFull
	s.start(leaving)
	s.demandProgress(rest)
}

// A leader that is cut off proposes a fourth voter, which then dies. The change is
// overwritten, and the old leader must win with the old voters alone.
func (s *simulation) overwriteAChange() {
	leader, others := s.begin(3)
	s.enrol(nil)
	if !s.untilLog(leader, 2*time.Second, (*Log).changePending) {
		return
	}
	s.stall(leader, s.nodes, serviceBulk)
	s.isolate(leader)
	s.crash(s.nodes[3])
	for _, k := range leader.outbound(serviceBulk) {
		k.dropUnsent(true)
		k.Close()
	}
	s.demandProgress(others)
	s.heal()
	s.demandProgress(s.up())
	s.isolate(others[0])
	s.save(leader, time.Second)
	s.crash(others[1])
	s.heal()
	s.demandProgress(s.up())
}

// Two of three voters do not know that a fourth has joined, and hold an election.
func (s *simulation) electAsAFourthVoterJoins() {
	if s.oneIn(2) {
		s.electAsAFourthVoterJoinsARunningLeader()
		return
	}
	leader, others := s.begin(3)
	s.enrol(nil)
	s.loseTheLeaderAtAChange(leader)
	s.isolate(s.nodes[3])
	s.loseTheNextEntry(leader, others[0], others[1])
}

// The same, but the old leader is only cut off. So a survey can do without the silent node.
func (s *simulation) electAsAFourthVoterJoinsARunningLeader() {
	leader, others := s.begin(3)
	s.enrol(nil)
	s.until(2*time.Second, func() bool { return s.voters.since > 0 })
	s.isolate(leader)
	s.isolate(s.nodes[3])
	before := len(s.committed)
	s.until(2*time.Second, func() bool { return len(s.committed) > before })
	s.isolate(others[0])
	s.restartSpoilt(others[1])
	s.connect(s.except(others[0])...)
	s.untilLog(others[1], surveyTime, isTrusted)
}

// A node has compacted its log and loses its Machine's state. It is elected by one
// that is far behind. The third has the entries, but not that they are committed.
func (s *simulation) electANodeWithoutItsState() {
	s.config.Keep = 1
	s.saveOdds = 1
	leader, others := s.begin(3)
	behind := others[0]
	holder := others[1]
	s.isolate(behind)
	s.save(leader, time.Second)
	s.sleep(2 * compactInterval)
	holder.machineStuck = true
	s.save(leader, time.Second)
	s.sleep(2 * compactInterval)
	s.cutPower(s.nodes...)
	if !s.maySpoil(leader) {
		return
	}
	s.spoiled = leader
	leader.disk.state = simState{}
	s.heal()
	s.start(s.nodes...)
	s.untilLog(leader, time.Second, isTrusted)
	s.untilLog(behind, time.Second, isTrusted)
	s.crash(holder)
	s.untilLog(leader, time.Second, (*Log).leading)
}

// A voter is drained a while after a follower has died. It must keep its vote.
func (s *simulation) drainAfterAFollowerDied() {
	leader, others := s.begin(3)
	s.crash(others[0])
	s.sleep(s.between(0, time.Second))
	s.setState(others[1], format.NodeDraining)
	s.sleep(s.between(0, time.Second))
	s.demandProgress([]*simNode{leader, others[1]})
}

// A wiped node soon has the whole log, but takes long to apply it. The leader dies
// meanwhile, and the others must not wait for that node's Machine.
func (s *simulation) electANodeThatReplays() {
	s.config.Keep = 1 << 20
	leader, others := s.begin(oneOf(s, 3, 5))
	for range 4 * maxUnapplied {
		s.save(leader, time.Second)
	}
	wiped := others[0]
	s.kill(wiped)
	if !s.maySpoil(wiped) {
		return
	}
	s.spoiled = wiped
	*wiped.disk = simDisk{}
	wiped.applyTime = 200 * time.Millisecond
	s.start(wiped)
	s.untilLog(wiped, 2*time.Second, isTrusted)
	s.crash(leader)
	if !s.save(others[1], 5*time.Second) {
		s.fail("no progress", "node %v cannot save while %v replays the log", others[1], wiped)
	}
}

// Both voters come back with old disks, which is more than the log promises to
// survive. But they hear first from a learner that has all that they have lost.
func (s *simulation) leaveTheEntriesToALearner() {
	leader, others := s.begin(3)
	learner := others[0]
	voters := s.except(learner)
	s.save(leader, time.Second, byte(learner.id), byte(format.NodeDraining))
	s.untilLog(learner, time.Second, func(l *Log) bool { return l.source != nil && l.leader.known })
	s.save(leader, time.Second)
	if !s.untilLog(learner, time.Second, func(l *Log) bool { return l.hard.commit == uint64(len(s.committed)) }) {
		return
	}
	s.kill(voters...)
	s.untilLog(learner, surveyTime, func(l *Log) bool { return !l.leader.known })
	s.cut(voters, voters)
	for _, n := range voters {
		*n.disk = n.copies[0].copy(s)
	}
	s.start(voters...)
	s.sleep(time.Second)
	// A state is taken only from a leader, so entries that the learner has compacted need an operator.
	isTooFarBack := func(n *simNode) bool { return n.status().Commit < learner.process.log.entries.base.index }
	s.heal()
	if !s.save(leader, 2*surveyTime) && !s.over && slices.ContainsFunc(voters, isTooFarBack) {
		s.rebuild(s.nodes...)
	}
	s.recover()
}

// A voter that is leaving is elected, and makes an entry that nobody else gets.
// Then all lose power.
func (s *simulation) restartWithALeaversEntry() {
	leader, others := s.begin(5)
	leaving := others[0]
	s.setState(leaving, format.NodeDraining)
	s.loseTheLeaderAtAChange(leader)
	s.stall(leaving, s.nodes, serviceBulk)
	s.untilLog(leaving, time.Second, (*Log).leading)
	s.sleep(s.between(0, 2*s.syncTime))
	s.cutPower(s.nodes...)
	s.heal()
	s.start(s.nodes...)
}

// commitARemovalAlone drains a voter, and cuts the leader's power when its disk alone says
// that the change is committed.
func (s *simulation) commitARemovalAlone(leader, leaving *simNode) {
	s.setState(leaving, format.NodeDraining)
	s.untilLog(leader, 2*time.Second, func(l *Log) bool { return !l.voters.has(leaving.id) })
	s.isolate(leader)
	s.untilLog(leader, time.Second, func(l *Log) bool { return l.disk.written.commit >= l.voters.since })
	s.cutPower(leader)
}

func hasHeardOfAChange(l *Log) bool { return l.rejoin.voters.since > 0 }

// tellTheLeaverOnce restarts the leaving node, and starts the old leader just long
// enough for it to say that the removal is committed.
func (s *simulation) tellTheLeaverOnce(leader, leaving *simNode) {
	s.kill(leaving)
	s.isolate(leaving)
	s.connect(leader, leaving)
	s.start(leader, leaving)
	s.untilLog(leaving, time.Second, hasHeardOfAChange)
	s.kill(leader)
}

// leaveATailOnALeaver has a leaving one of five voters make an entry that nobody else
// gets. The others are then down, and only the old leader knows of the removal's commit.
func (s *simulation) leaveATailOnALeaver() (leader, leaving *simNode) {
	leader, others := s.begin(5)
	leaving = others[0]
	rest := others[1:]
	s.commitARemovalAlone(leader, leaving)
	s.cut(rest, rest)
	s.stall(leaving, s.nodes, serviceBulk)
	s.untilLog(leaving, 2*time.Second, (*Log).leading)
	s.sleep(2 * s.syncTime)
	s.cutPower(rest...)
	return leader, leaving
}

// Such a voter hears that its removal is committed, from a node that then loses its
// disk. The others wait for it to be elected.
func (s *simulation) forgetACommitThatALeaverHeardOf() {
	leader, leaving := s.leaveATailOnALeaver()
	s.tellTheLeaverOnce(leader, leaving)
	s.spoil(leader)
	s.recover()
}

// Such a voter returns with a full disk, so the others must not wait for it to be elected.
func (s *simulation) jamALeaverWithATail() {
	_, leaving := s.leaveATailOnALeaver()
	s.kill(leaving)
	s.heal()
	leaving.diskFull = true
	s.start(s.nodes...)
	s.demandProgress(s.except(leaving))
}

// One of four voters hears that its removal is committed. The two that are left do
// not, and need its vote.
func (s *simulation) needALeaverThatHeardOfTheCommit() {
	leader, others := s.begin(4)
	s.commitARemovalAlone(leader, others[0])
	s.tellTheLeaverOnce(leader, others[0])
	s.heal()
	s.demandProgress(others)
}

// One of two voters restarts, and hears that its removal is committed. The other
// restarts before it has written that down. The simulated Machine refuses such a
// drain, so only the leader's Log is told, and both vote again afterwards.
func (s *simulation) restartBothAsOneOfTwoLeaves() {
	leader, others := s.begin(2)
	leaving := others[0]
	members := s.members(2)
	members[leaving.id].State = format.NodeDraining
	leader.process.log.SetMembers(members, 0)
	s.untilLog(leader, 2*time.Second, func(l *Log) bool { return !l.voters.has(leaving.id) })
	leader.diskFull = true
	s.cutPower(leaving)
	s.start(leaving)
	s.untilLog(leaving, time.Second, hasHeardOfAChange)
	s.cutPower(leader)
	s.recover()
	s.untilLog(leader, 5*time.Second, func(l *Log) bool { return len(l.voters.ids) == 2 })
	s.demandProgress(s.nodes)
}

// beginFast is begin on good machines, under a steady load.
func (s *simulation) beginFast(size int) (*simNode, []*simNode) {
	s.jitter = 200 * time.Microsecond
	s.latency = 2 * time.Millisecond
	s.syncTime = 2 * time.Millisecond
	s.loadGap = 20 * time.Millisecond
	return s.begin(size)
}

// The leader opens a feed that the learner has given up, after the one that it
// follows. Then the learner loses every relay, and needs the leader's entries again.
func (s *simulation) openAnAbandonedFeedLate() {
	s.config.relayFrom = 1
	s.config.Keep = 1 << 20
	leader, _ := s.beginFast(6)
	learner := s.nodes[5]
	for _, delay := range []time.Duration{time.Second, time.Second, time.Second, 0} {
		leader.acceptDelay = delay
		for _, k := range learner.outbound(serviceFeed) {
			k.Close()
		}
		s.until(time.Second, func() bool { return len(learner.outbound(serviceFeed)) > 0 })
	}
	s.sleep(time.Second)
	s.stall(learner, s.nodes, serviceRelay)
	for _, k := range learner.outbound(serviceRelay) {
		k.Close()
	}
	s.demandProgress(s.nodes)
}

// awaitChange returns as the leader commits a change, before any other voter has
// heard so, and leaves it able to reach only the given nodes.
func (s *simulation) awaitChange(leader *simNode, with ...*simNode) {
	before := leader.process.log.voters.since
	s.untilLog(leader, 5*time.Second, func(l *Log) bool { return l.voters.since > before })
	s.isolate(append(with, leader)...)
}

// A voter acknowledges a change, and never hears that it is committed. Items are saved
// without it. Then all restart, the leader with an empty disk, and the other holders late.
func (s *simulation) saveBehindAVotersBack() {
	size := oneOf(s, 2, 4, 4)
	leader, others := s.begin(size)
	var holders []*simNode
	if size == 4 {
		holders = append(holders, others[1])
	}
	if size == 4 && s.oneIn(2) {
		s.setState(others[0], format.NodeDraining)
	} else {
		s.enrol(nil)
		holders = append(holders, s.nodes[size])
	}
	s.awaitChange(leader, holders...)
	s.save(leader, 2*time.Second)
	s.kill(s.nodes...)
	s.wipe(leader)
	s.heal()
	s.isolate(holders...)
	s.start(s.nodes...)
	s.save(leader, 2*surveyTime)
	s.recover()
}

// A node that was added later has been removed, but still has its vote, when all
// restart and a founder has lost its disk.
func (s *simulation) needARemovedVoter() {
	leader, others := s.begin(2)
	s.enrol(nil)
	joiner := s.nodes[2]
	s.untilLog(joiner, 5*time.Second, func(l *Log) bool { return l.voters.has(joiner.id) })
	s.enrolAll()
	s.demandProgress(s.nodes)
	s.kill(others[0]) // so the leader cannot spare the vote
	s.sleep(time.Second)
	s.setState(joiner, format.NodeRemoved)
	s.sleep(time.Second)
	s.kill(s.nodes...)
	s.wipe(others[0])
	s.start(s.nodes...)
	s.demandProgress([]*simNode{leader, others[0]})
	s.over = true // a removed node never catches up, as the end of a schedule demands
}

// Random faults strike just as the voters change, several times over.
func (s *simulation) strikeAtChanges() {
	s.begin(oneOf(s, 2, 3, 3, 4, 4, 5, 6))
	for range 1 + s.rand.IntN(4) {
		s.copyDisk(oneOf(s, s.nodes...))
		before := s.voters.since
		oneOf(s, s.drain, s.drain, s.enrol)(s.victim())
		if s.oneIn(2) {
			s.untilLog(s.victim(), time.Second, (*Log).changePending)
		} else {
			s.until(time.Second, func() bool { return s.voters.since > before })
		}
		for range 1 + s.rand.IntN(3) {
			oneOf(s, s.crash, s.restart, s.isolate)(s.some(s.victim())...)
			s.linger()
		}
		s.restartSpoilt(s.victim())
		s.start(s.some(s.victim())...)
		s.connect(s.some(s.victim())...)
		s.save(s.victim(), oneOf(s, time.Second, surveyTime))
		if s.oneIn(2) {
			s.recover()
		}
	}
}

// The founder of a cluster that has grown returns with an empty disk, or one from when
// it was the sole voter. It hears nobody for a long time.
func (s *simulation) returnAloneAsTheFounder() {
	founder, old := s.growFromOneVoter(oneOf(s, 2, 3))
	s.demandProgress(s.nodes)
	s.crash(founder)
	*founder.disk = oneOf(s, old, simDisk{})
	s.isolate(founder)
	s.start(founder)
	s.save(founder, 2*surveyTime)
	if founder.disk.state.Members == 0 {
		founder.process.log.SetMembers(s.members(len(s.nodes)), 0) // as the list beside its key would
	}
	s.recover()
}

// hang has the syncs of n last until the faults are healed.
func (s *simulation) hang(n *simNode) {
	n.diskHangs = true
	s.save(s.leader(), time.Second)
	if !s.until(2*time.Duration(hungTicks)*tickInterval, func() bool { return !n.status().Ready }) {
		s.failToProgress(n, "says that it is ready while its disk hangs")
	}
}

// A leader whose disk hangs must hand over.
func (s *simulation) hangTheLeadersDisk() {
	leader, others := s.beginFast(3)
	s.hang(leader)
	if !s.untilLog(leader, 5*time.Second, func(l *Log) bool { return !l.leading() }) {
		s.failToProgress(leader, "still leads")
	}
	s.demandProgress(others)
}

// restartInOrder stops n in good order, does what comes between, and starts n again.
func (s *simulation) restartInOrder(n *simNode, between func()) {
	s.stop(n)
	s.until(simPatience, func() bool { return n.process == nil })
	between()
	s.start(n)
}

// The disk of one of three voters hangs, and another restarts in good order.
func (s *simulation) restartBesideAHungDisk() {
	leader, others := s.beginFast(3)
	s.hang(others[0])
	s.restartInOrder(others[1], func() {})
	s.demandReady(others[1], 30*time.Second)
	s.demandProgress([]*simNode{leader, others[1]})
}

// The leader's heartbeats arrive, and its entries do not.
func (s *simulation) stallTheLeadersEntries() {
	leader, others := s.begin(3)
	s.stall(leader, others, serviceBulk)
	if !s.save(others[0], simPatience) {
		s.failToProgress(others[0], "cannot save")
	}
}

// slowAllDisks has every sync take between a quarter of the given time and all of it.
func (s *simulation) slowAllDisks(syncTime time.Duration) {
	for _, n := range s.nodes {
		n.syncTime = syncTime
	}
}

// The leader restarts while a sync takes longer than the usual election.
func (s *simulation) electOnSlowDisks() {
	leader, _ := s.begin(3)
	s.slowAllDisks(3 * time.Second)
	s.restart(leader)
	s.demandReady(leader, 70*time.Second)
}

// demandReady is for disks so slow that save would give up on each item.
func (s *simulation) demandReady(restarted *simNode, limit time.Duration) {
	if !s.until(limit, func() bool { return restarted.status().Ready }) {
		s.failToProgress(restarted, "is not ready")
	}
}

// One of three voters is down, and the leader restarts in good order on slow disks.
func (s *simulation) stopASlowLeader() {
	leader, others := s.beginFast(3)
	s.crash(others[0])
	s.slowAllDisks(550 * time.Millisecond)
	for range 3 {
		s.save(leader, 5*time.Second)
		s.sleep(time.Second)
		leader = s.leader()
		s.restartInOrder(leader, func() {})
		s.demandReady(leader, 25*time.Second)
	}
}

// One of three voters stops in good order. The others save, and then the follower dies.
func (s *simulation) returnAfterTheThirdDied() {
	leader, others := s.beginFast(3)
	s.restartInOrder(others[0], func() {
		s.save(leader, time.Second)
		s.crash(others[1])
		if s.oneIn(2) {
			s.spoil(others[0])
		}
	})
	s.demandProgress(s.up())
}

// One of three voters dies, and a node is added. The cluster must again survive the loss of one.
func (s *simulation) replaceOneOfThree() {
	_, others := s.beginFast(3)
	s.crash(others[0])
	s.enrol(nil)
	s.enrolAll()
	s.demandProgress(s.up())
	s.sleep(s.config.ReplaceAfter + 2*time.Second)
	if s.voters.has(others[0].id) {
		s.fail("no progress", "the dead node %v is still a voter", others[0])
	}
	s.crash(others[1])
	s.demandProgress(s.up())
}

// A wiped node takes longer over a snapshot than the leader holds the entries after it.
func (s *simulation) outlastTheLeadersLog() {
	s.config.Keep = 2000
	s.saveOdds = 1
	s.loadGap = 2 * time.Second
	leader, others := s.begin(3)
	n := others[0]
	s.kill(n)
	s.wipe(n)
	for range 30 {
		s.save(leader, time.Second)
	}
	s.sleep(2 * compactInterval)
	n.restoreTime = time.Duration(holdTicks)*tickInterval + 10*time.Second
	s.start(n)
	s.demandReady(n, 2*simPatience)
}

// Once a leader that was cut off has been replaced, a learner's saves must be quick again.
func (s *simulation) cutOffTheLeader() {
	leader, _ := s.beginFast(6)
	learner := s.nodes[5]
	s.isolate(leader)
	s.demandProgress([]*simNode{learner})
	for range 20 {
		end := s.now + 200*time.Millisecond
		ordered := s.save(learner, end-s.now)
		tip := s.tip.Index
		if !ordered || !s.until(max(0, end-s.now), func() bool { return learner.status().Applied >= tip }) {
			s.failToProgress(learner, "takes over 200 ms to save")
		}
	}
}

// While a wiped node replays the log up to its fence, the others save much more.
func (s *simulation) replayWhileOthersSave() {
	s.config.Keep = 1 << 20
	_, others := s.beginFast(3)
	n := others[0]
	s.sleep(time.Second)
	s.kill(n)
	s.wipe(n)
	n.applyTime = 200 * time.Millisecond
	s.start(n)
	if !s.untilLog(n, simPatience, (*Log).caughtUp) {
		return
	}
	status := n.status()
	if status.Ready && status.Commit > status.Applied+maxSpareLag {
		s.fail("early answer", "node %v is ready at entry %d of %d", n, status.Applied, status.Commit)
	}
}
