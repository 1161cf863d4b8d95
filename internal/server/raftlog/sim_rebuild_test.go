package raftlog

import (
	"cmp"
	"hash/crc32"
	"slices"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/lab/seeded"
)

// beginWithALearner founds five voters and a learner. It returns the leader, the other voters and the learner.
func (s *simulation) beginWithALearner() (leader *simNode, followers []*simNode, learner *simNode) {
	s.config.ReplaceAfter = time.Hour
	s.loadGap = 1000 * time.Hour // an item that only the lost nodes got would be lost by rights
	leader, _ = s.begin(6)
	learner = s.nodes[5]
	return leader, s.except(leader, learner), learner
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
	for seed := range seeded.Seeds(t, count) {
		if o := simulateScript(seed, script); o.kind != "" {
			t.Errorf("seed %d: %s", seed, o.failure)
		}
	}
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

// outgrowLog saves until n's log has lost its start.
func (s *simulation) outgrowLog(n *simNode) {
	for !s.over && n.process.log.entries.base.index == 0 {
		s.mustSave(n)
	}
	s.sleep(time.Second)
}

// loseForGood ends all processes, and starts all but the lost nodes. Those must not go on by themselves, and are then rebuilt.
func (s *simulation) loseForGood(lost ...*simNode) {
	s.cutPower(s.nodes...)
	s.heal()
	left := s.except(lost...)
	s.start(left...)
	isReady := func(n *simNode) bool { return n.status().Ready }
	if s.until(oneOf(s, 0, 2*surveyTime), func() bool { return slices.ContainsFunc(left, isReady) }) {
		s.fail("early answer", "nodes %v go on without a quorum", left)
	}
	s.rebuild(left...)
	s.demandProgress(left)
	s.over = true
}

// rebuild does to running nodes what package rebuild does, and demands that all is kept which any Machine has applied.
func (s *simulation) rebuild(left ...*simNode) {
	if s.over {
		return
	}
	stateOf := func(n *simNode) simState { return n.process.machine.state }
	isMember := func(n *simNode, in simState) bool { return int(n.id) < max(s.founders, int(in.Members)) }
	// The command refuses a plan from a ledger that does not list its own node.
	candidates := slices.DeleteFunc(slices.Clone(left), func(n *simNode) bool { return !isMember(n, stateOf(n)) })
	source := slices.MaxFunc(candidates, func(a, b *simNode) int { return cmp.Compare(stateOf(a).Index, stateOf(b).Index) })
	kept := stateOf(source)
	var best Tail
	for _, n := range left {
		if tail := n.process.log.Tail(kept.Index, kept.Term); tail.Outranks(best) {
			best = tail
		}
		n.disk.state = stateOf(n)
	}
	s.trace("rebuild %v from the state of %v, and %d entries", left, source, len(best.Entries))
	s.checkKeepsAll(kept, best.Entries)
	s.kill(s.nodes...)

	voters := []format.NodeID{source.id}
	for _, n := range left {
		if n != source && isMember(n, kept) && kept.States[n.id] == format.NodeActive && len(voters) < MaxVoters {
			voters = append(voters, n.id)
		}
	}
	seed := seedRecord(voters, best.Entries)
	for _, n := range left {
		state := n.disk.state
		state.Index, state.Term = 0, 0
		if n.disk.state == kept {
			state.Index = SeedIndex
		}
		*n.disk = simDisk{records: []simRecord{{body: codec.Encode(&seed), mark: seed.lastIndex()}}, synced: 1, state: state}
		n.lastVoters = seed.changes[0].base.voters.ids
		n.committedVoters = CommittedVoters{}
		n.planned = int(kept.Members)
		n.copies = nil // the handshake keeps those out
	}
	s.beginHistory(source.disk.state, seed.changes[0])
	s.counts[countRebuilds]++
	s.start(left...)
}

func (s *simulation) checkKeepsAll(state simState, tail [][]byte) {
	keeps := state.Chain == s.tip.Chain
	for _, data := range tail {
		state = state.after(0, itemsOf(&pb.Entry{Data: data}), s.founders)
		keeps = keeps || state.Chain == s.tip.Chain
	}
	if !keeps {
		s.fail("lost entry", "a rebuild loses entry %d", s.tip.Index)
	}
}

// beginHistory has the checks go by a seeded log.
func (s *simulation) beginHistory(state simState, seed logChange) {
	s.history = history{
		committed: []commitment{{term: 1}}, tip: state, voters: seed.base.voters,
		leaders: map[uint64]*process{}, next: map[simState]simState{}, ordered: map[uint64]bool{}, seemedUp: map[position][]*simNode{},
	}
	for _, e := range seed.entries {
		s.committed = append(s.committed, commitment{term: 1, sum: crc32.ChecksumIEEE(e.Data)})
	}
}

func (s *simulation) beginAndRebuild() {
	s.begin(oneOf(s, 3, 4, 5, 7))
	s.rebuildAfterFaults()
}

// Faults of all kinds come first. No node is left out, so whatever was committed is on one of them.
func (s *simulation) rebuildAfterFaults() {
	s.strike(2 + s.rand.IntN(8))
	s.crash(s.nodes...)
	s.heal()
	s.start(s.nodes...)
	s.rebuild(s.nodes...)
	for range s.rand.IntN(3) {
		s.linger()
		s.restart(s.some(s.victim())...)
	}
	s.recover()
}

// The save is reported as soon as a quorum has synced it. None of them has written that it is committed, or applied it for good.
func TestARebuildKeepsWhatNoSurvivorKnowsToBeCommitted(t *testing.T) {
	simulateSeeds(t, *simCount/10, func(s *simulation) {
		s.saveOdds = 1000
		s.loadGap = 1000 * time.Hour
		leader, _ := s.begin(3)
		s.mustSave(leader)
		s.loseForGood(oneOf(s, s.nodes...))
	})
}

// The survivor once led, and its log ends in entries that nobody else got. It reaches further than the learner's
// state, which has what was committed in their place. The learner's log may show nothing of that.
func TestASurvivorsUncommittedEntriesYieldToARestartedLearner(t *testing.T) {
	simulateSeeds(t, 20, func(s *simulation) {
		s.saveOdds = 1
		survivor, lost, learner := s.beginWithALearner()
		learner.diskHangs = s.oneIn(2)
		s.outdate(survivor, learner)
		s.loseForGood(lost...)
	})
}

// Voters drop out one after another, some with entries that were never committed.
func TestSurvivorsLoseNothingThatARestartedLearnerHolds(t *testing.T) {
	simulateSeeds(t, *simCount/10, func(s *simulation) {
		leader, followers, learner := s.beginWithALearner()
		voters := slices.Insert(followers, s.rand.IntN(5), leader)
		survivors := voters[:oneOf(s, 0, 1, 2)]
		for _, n := range survivors {
			s.isolate(n)
			for range oneOf(s, 0, 5, 40) {
				s.propose(n)
				s.sleep(4 * time.Millisecond)
			}
			s.mustSave(learner)
		}
		for range oneOf(s, 1, 30) {
			s.mustSave(learner)
		}
		s.sleep(time.Second)
		s.awaitDurable(learner)
		s.loseForGood(voters[len(survivors):]...)
	})
}

// One survivor has only a state, and the other only the log that goes on from that.
func TestARebuildJoinsOneNodesStateToAnothersLog(t *testing.T) {
	simulateSeeds(t, 10, func(s *simulation) {
		s.config.Keep = 4000
		survivor, lost, learner := s.beginWithALearner()
		s.outgrowLog(survivor)
		s.awaitDurable(learner)
		s.kill(learner)
		s.mustSave(survivor)
		s.sleep(time.Second)
		s.cutPower(survivor)
		survivor.disk.state = simState{}
		s.loseForGood(lost...)
	})
}

// The removal is in the survivor's log, and cannot be committed without the node that it removes.
func TestASurvivorGoesOnThoughTheLostVotersRemovalIsPending(t *testing.T) {
	simulateSeeds(t, 3, func(s *simulation) {
		s.loadGap = 1000 * time.Hour
		survivor, others := s.beginFast(2)
		s.kill(others[0])
		l := survivor.process.log
		s.schedule(&event{at: s.now, process: survivor.process, do: func() {
			l.mu.Lock()
			defer l.unlock()
			l.proposeChange(pb.ConfChangeRemoveNode, others[0].id)
		}})
		s.sleep(time.Second)
		if !l.changePending() {
			s.fail("no progress", "the removal is not pending")
		}
		s.loseForGood(others[0])
	})
}

// A node was added and took the vote of one that was away, which knows of neither. Only the added node has the last save.
func TestAVoterThatWasAwayDoesNotGoOnWithoutItsSuccessor(t *testing.T) {
	simulateSeeds(t, 5, func(s *simulation) {
		s.loadGap = 1000 * time.Hour
		away, lost := s.begin(5)
		s.config.ReplaceAfter = time.Second
		s.cutPower(s.nodes...)
		s.start(s.nodes...)
		s.mustSave(lost[0])
		s.until(simPatience, func() bool { return !slices.ContainsFunc(s.nodes, func(n *simNode) bool { return !n.status().Ready }) })
		s.cutPower(away)
		added := s.addNode()
		s.enrolAll()
		s.start(added)
		if !s.until(simPatience, func() bool { return added.status().Voter }) {
			s.fail("no progress", "node %v gets no vote", added)
		}
		s.mustSave(added)
		s.awaitDurable(added)
		s.cutPower(s.nodes...)
		s.start(away)
		if s.until(simPatience, func() bool { return away.status().HasLeader }) {
			s.fail("two orders", "node %v goes on alone", away)
		}
		s.loseForGood(lost...)
	})
}
