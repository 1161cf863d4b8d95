package raftlog

import (
	"testing"
	"time"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/lab/seeded"
)

// A starved processor looks the same as a slow network: small messages pass, and large ones take seconds.
func TestANodeCatchesUpOverASlowConnection(t *testing.T) {
	skipIfShort(t)
	for name, script := range map[string]func(*simulation){
		"a voter that was cut off": func(s *simulation) {
			_, others := s.beginWithoutCompaction(3)
			s.isolate(others[0])
			s.catchUpSlowly(others[0])
		},
		"a voter that restarts": func(s *simulation) {
			_, others := s.beginWithoutCompaction(3)
			s.kill(others[0])
			s.catchUpSlowly(others[0])
		},
		"a learner": func(s *simulation) {
			s.beginWithoutCompaction(6)
			s.isolate(s.nodes[5])
			s.catchUpSlowly(s.nodes[5])
		},
	} {
		t.Run(name, func(t *testing.T) {
			for seed := range seeded.Seeds(t, 3) {
				if o := simulateScript(seed, script); o.kind != "" {
					t.Errorf("seed %d: %s", seed, o.failure)
				}
			}
		})
	}
}

func (s *simulation) beginWithoutCompaction(size int) (*simNode, []*simNode) {
	s.config.Keep = 1 << 30
	s.loadGap = time.Second
	return s.begin(size)
}

// catchUpSlowly saves 3 MiB while n is away. Then n returns, and receives 200 KiB a second.
func (s *simulation) catchUpSlowly(n *simNode) {
	s.sleep(3 * time.Second)
	for range 48 {
		s.save(s.leader(), 5*time.Second, idleChange(64<<10)...)
	}
	for _, from := range s.nodes {
		s.routes[from.id][n.id].rate = 200 << 10
	}
	s.heal()
	s.start(n)
	tip := s.tip.Index
	if !s.until(40*time.Second, func() bool { return n.status().Applied >= tip }) {
		s.failToProgress(n, "does not catch up")
	}
}

func TestANodeThatLacksManyEntriesIsNotReady(t *testing.T) {
	skipIfShort(t)
	o := simulateScript(0, func(s *simulation) {
		s.config.Keep = 1 << 30
		leader, others := s.beginFast(3)
		s.stall(leader, others[:1], serviceBulk)
		for range maxSpareLag + 100 {
			s.save(leader, time.Second)
		}
		if status := others[0].status(); status.Ready {
			s.fail("early answer", "a node is ready at entry %d of %d", status.Commit, s.tip.Index)
		}
	})
	if o.kind != "" {
		t.Error(o.failure)
	}
}

// The leader needs its one follower, which takes longer over an entry than a leader waits at first.
func TestALargeEntryIsCommittedOverASlowConnection(t *testing.T) {
	skipIfShort(t)
	o := simulateScript(0, func(s *simulation) {
		leader, others := s.beginWithoutCompaction(2)
		s.routes[leader.id][others[0].id].rate = 200 << 10
		serial := s.propose(leader, idleChange(3<<20)...)
		if !s.until(3*simPatience, func() bool { return s.ordered[serial] }) {
			s.failToProgress(leader, "cannot save")
		}
	})
	if o.kind != "" {
		t.Error(o.failure)
	}
}

// idleChange returns the body of an item that has the given size, and changes no node's state.
func idleChange(size int) []byte {
	change := make([]byte, size)
	change[1] = byte(format.NodeActive)
	return change
}

// With this seed the disks have only just become slow, and the leader's last sync was a lucky one.
func TestAStoppingLeaderWaitsLongerIfItsDiskTurnsOutSlower(t *testing.T) {
	if o := simulate("mixed", 100514); o.kind != "" {
		t.Error(o.failure)
	}
}

// With these seeds no successor can be elected, and every sleep takes longer than it should.
func TestAStoppingLeaderDoesNotWaitTooLong(t *testing.T) {
	for _, seed := range []uint64{129011, 140692} {
		if o := simulate("mixed", seed); o.kind != "" {
			t.Errorf("seed %d: %s", seed, o.failure)
		}
	}
}

func TestADonorCompactsOnceTheTakerOfItsSnapshotHasCaughtUp(t *testing.T) {
	o := simulateScript(0, func(s *simulation) {
		s.config.Keep = 2000
		s.saveOdds = 1
		leader, others := s.beginFast(3)
		s.kill(others[0])
		s.sleep(time.Second)
		s.start(others[0])
		s.demandProgress(s.nodes)
		if s.counts[countSnapshots] == 0 {
			s.fail("no progress", "there was no snapshot")
		}
		commit := leader.status().Commit
		if !s.untilLog(leader, 3*time.Second, func(l *Log) bool { return l.entries.base.index > commit }) {
			s.fail("no progress", "the leader still holds entry %d", commit)
		}
	})
	if o.kind != "" {
		t.Error(o.failure)
	}
}

// An entry of the leader's last term reaches the follower only after the leader has been elected again.
func TestALateAnswerDoesNotHaveTheWholeLogSentAgain(t *testing.T) {
	simulateSeeds(t, 3, func(s *simulation) {
		s.config.Keep = 1 << 30
		leader, others := s.beginFast(2)
		s.loadGap = 1000 * time.Hour
		for range 12 {
			s.save(leader, 5*time.Second, idleChange(1<<20)...)
		}
		s.routes[leader.id][others[0].id].rate = 200 << 10
		for range 2 { // so that the link learns to be patient
			serial := s.propose(leader, idleChange(1<<20)...)
			s.until(simPatience, func() bool { return s.ordered[serial] })
		}
		s.mustSave(leader)
		s.propose(leader, idleChange(300<<10)...)
		s.sleep(100 * time.Millisecond)
		l := leader.process.log
		l.mu.Lock()
		l.enterTerm(l.hard.term + 1)
		l.unlock()
		if !s.save(leader, 20*time.Second) {
			s.fail("no progress", "the leader cannot save: %+v", leader.status())
		}
		s.over = true
	})
}

// The dial takes less than a second, and so does the first answer on it, but together they take more.
func TestALearnerFollowsALeaderThatIsFarAway(t *testing.T) {
	simulateSeeds(t, 3, func(s *simulation) {
		s.beginWithoutCompaction(6)
		learner := s.nodes[5]
		s.kill(learner)
		for _, n := range s.except(learner) {
			s.routes[n.id][learner.id].delay = 300 * time.Millisecond
			s.routes[learner.id][n.id].delay = 300 * time.Millisecond
		}
		s.start(learner)
		s.demandReady(learner, 20*time.Second)
	})
}

// The leader compacts its log just after applying an entry, before the learner's feed has had its turn.
func TestAFeedThatKeepsUpIsNotOvertakenByCompaction(t *testing.T) {
	simulateSeeds(t, 3, func(s *simulation) {
		s.saveOdds = 1
		s.config.Keep = 1 << 20
		s.config.relayFrom = relayFrom
		leader, _ := s.beginFast(6)
		overtaken := func(l *Log) bool {
			for f := range l.feeds {
				if f.sent < leader.process.machine.state.Index {
					return true
				}
			}
			return false
		}
		for range 20 {
			if !s.untilLog(leader, 10*time.Second, overtaken) {
				s.fail("no progress", "the Machine was never ahead of the feed")
			}
			leader.process.log.cfg.Keep = 1
			leader.process.log.compact()
			leader.process.log.cfg.Keep = 1 << 20
			if s.until(20*time.Millisecond, func() bool { return !s.nodes[5].status().HasLeader }) {
				s.fail("no progress", "the learner has lost its feed")
			}
		}
	})
}
