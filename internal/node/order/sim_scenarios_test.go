package order

import (
	"slices"
	"time"

	"forkguard.dev/forkguard/internal/format"
)

// Some dangers take half a dozen faults in the right order, which chance alone
// would rarely bring. A scenario steers towards one of them, and leaves the
// timing, the roles and some turns to the seed. Random faults follow it.
var simScenarios = map[string]func(*simulation){
	"bare-majority": (*simulation).loseOneOfABareMajority,
	"forgotten-ack": (*simulation).forgetAnAcknowledgement,
	"farewell":      (*simulation).returnAfterAFarewell,
	"dead-leader":   (*simulation).hearFromADeadLeader,
	"voter-joins":   (*simulation).loseTheLeaderAsAVoterJoins,
	"voter-leaves":  (*simulation).loseADiskAsAVoterLeaves,
	"late-drain":    (*simulation).drainAfterTheLeaderDied,
	"new-voter":     (*simulation).loseANewVoterAndADisk,
	"two-voters":    (*simulation).drainOneOfTwoVoters,
	"one-voter":     (*simulation).returnToTheDaysOfOneVoter,
	"stuck-machine": (*simulation).jamTheLeadersMachine,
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
	n, rest := others[0], others[1:]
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
	n, third := others[0], others[1]
	s.stop(n)
	s.until(2*farewellTimeout, func() bool { return n.process == nil })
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
	partner, leftOut := leader, third
	if s.oneIn(2) {
		partner, leftOut = third, leader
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

// A founder returns with a disk that knows the other nodes but not their votes,
// and is cut off for less than the time that it gives them.
func (s *simulation) returnToTheDaysOfOneVoter() {
	founder, _ := s.begin(1)
	s.addNode()
	s.addNode()
	s.enrolAll()
	s.untilLog(founder, time.Second, func(l *Log) bool { return len(l.members) == 3 })
	old := founder.disk.copy(s)
	old.state = founder.process.machine.state
	s.start(s.nodes...)
	s.untilLog(founder, 5*time.Second, func(l *Log) bool { return len(l.voters.ids) == 3 })
	s.demandProgress(s.nodes)
	s.crash(founder)
	*founder.disk = old
	s.isolate(founder)
	s.start(founder)
	s.save(founder, s.between(0, time.Second))
	s.recover()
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
