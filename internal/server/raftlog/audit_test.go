package raftlog

import (
	"strings"
	"testing"

	"forkguard.dev/forkguard/internal/lab/faketime"
)

// electForeigner restarts three voters, gives the last the state of another history, and has that one elected.
// The first loses its disk meanwhile, if wipe is set.
func electForeigner(t *testing.T, wipe bool) (c *cluster, foreigner *testNode) {
	c = newCluster(t, 3, Config{Keep: 1})
	foreigner = c.nodes[2]
	c.leader().save(5, 100)
	c.eventually("the log is compacted", func() bool { return foreigner.log.Load().Base() > 0 })
	c.settle(c.nodes...)
	// A voter that was elected between two kills would have the furthest log, and the foreigner could not win.
	for _, n := range c.nodes {
		neverCampaign(n.log.Load())
	}
	c.kill(c.nodes...)
	foreigner.durable = c.oracle.newest()
	foreigner.durable.Chain[0] ^= 1
	foreigner.foreign = true
	if wipe {
		c.nodes[0].putBack(image{})
	}
	for _, n := range c.except(foreigner) {
		l := n.open(c.config)
		neverCampaign(l)
		l.SetMembers(c.members(), 0)
	}
	c.start(foreigner)
	return c, foreigner
}

func neverCampaign(l *Log) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.restUntil = 1 << 30
}

// replaceForeigners gives them the true state, and demands that all go on.
func replaceForeigners(c *cluster, foreigners ...*testNode) {
	for _, n := range foreigners {
		n.log.Swap(nil).halt()
		n.durable = c.oracle.newest()
		n.foreign = false
	}
	c.kill(c.nodes...) // which fails if another has stopped by itself
	c.start(c.nodes...)
	c.nodes[1].save(1, 100)
	c.settle(c.nodes...)
}

func TestAVoterWithAnotherHistoryStopsIfItIsElected(t *testing.T) {
	faketime.Test(t, testAVoterWithAnotherHistoryStopsIfItIsElected)
}

func testAVoterWithAnotherHistoryStopsIfItIsElected(t *testing.T) {
	faketime.Parallel(t)
	c, foreigner := electForeigner(t, false)
	c.eventually("the voter is ready or has stopped", func() bool {
		s := foreigner.status()
		return s.Ready || s.Trouble == otherHistory
	})
	if foreigner.status().Ready {
		t.Fatal("it is ready")
	}
	replaceForeigners(c, foreigner)
}

func TestALeaderWithAnotherHistoryDoesNotWinOverAnEmptyVoter(t *testing.T) {
	faketime.Test(t, testALeaderWithAnotherHistoryDoesNotWinOverAnEmptyVoter)
}

func testALeaderWithAnotherHistoryDoesNotWinOverAnEmptyVoter(t *testing.T) {
	faketime.Parallel(t)
	c, foreigner := electForeigner(t, true)
	c.eventually("the leader is ready or says why not", func() bool {
		s := foreigner.status()
		return s.Ready || strings.Contains(s.Trouble, "another history")
	})
	if foreigner.status().Ready {
		t.Fatal("it is ready")
	}
	replaceForeigners(c, foreigner, c.nodes[0]) // which has taken its state
}
