package raftlog

import (
	"fmt"
	"testing"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/lab/faketime"
	"forkguard.dev/forkguard/internal/lab/seeded"
	"forkguard.dev/forkguard/internal/lab/skip"
)

// relayOf waits until the leader sends the only learner no entries, and returns who does.
func (c *cluster) relayOf(learner *testNode) *testNode {
	c.t.Helper()
	var relays []*testNode
	c.eventually("the learner has a relay", func() bool {
		muted := false
		relays = nil
		for _, n := range c.except(learner) {
			if l := n.log.Load(); l != nil {
				l.mu.Lock()
				if l.leading() {
					muted = mutesFeedTo(l, learner.ID)
				} else if len(l.feeds) > 0 {
					relays = append(relays, n)
				}
				l.mu.Unlock()
			}
		}
		return muted && len(relays) == 1
	})
	return relays[0]
}

func TestEntriesComeByARelay(t *testing.T) { faketime.Test(t, testEntriesComeByARelay) }

func testEntriesComeByARelay(t *testing.T) {
	faketime.Parallel(t)
	c := newCluster(t, 6, Config{relayFrom: 1})
	learner := c.nodes[5]
	c.eventually("a relay brings an entry", func() bool {
		c.relayOf(learner)
		leader := c.leader()
		c.cut([]*testNode{leader}, []*testNode{learner})
		defer c.heal()
		return learner.try(100, tickInterval*electionTicks)
	})
}

func TestALearnerLeavesARelayThatFails(t *testing.T) {
	skip.Slow(t)
	t.Parallel()
	for name, strike := range leaderFaults {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, 6, Config{relayFrom: 1, ReplaceAfter: patience * 2})
			learner := c.nodes[5]
			c.load()
			undo := strike(c, c.relayOf(learner))
			func() {
				defer undo()
				learner.save(20, 100)
			}()
			c.relayOf(learner)
			c.settle(c.nodes...)
		})
	}
}

// The relay hears heartbeats and talks to its learner, but takes no entries.
func TestALearnerLeavesARelayThatLags(t *testing.T) {
	faketime.Test(t, testALearnerLeavesARelayThatLags)
}

func testALearnerLeavesARelayThatLags(t *testing.T) {
	faketime.Parallel(t)
	c := newCluster(t, 6, Config{relayFrom: 1, ReplaceAfter: patience * 2})
	learner := c.nodes[5]
	l := c.relayOf(learner).log.Load()
	l.mu.Lock()
	l.entries.size += 2 * maxHeld // which makes it full
	l.mu.Unlock()
	learner.save(20, 100)
}

func TestRandomFaultsWithRelays(t *testing.T) {
	skip.Slow(t)
	t.Parallel()
	for seed := range seeded.Seeds(t, uint64(*faultRuns)) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			weather(t, seed, 9, 1)
		})
	}
}

func mutesFeedTo(l *Log, learner format.NodeID) (muted bool) {
	for f := range l.feeds {
		if f.learner != l.peers[learner] {
			continue
		}
		if !f.muted {
			return false
		}
		muted = true
	}
	return muted
}
