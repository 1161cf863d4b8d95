package raftlog

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"forkguard.dev/forkguard/internal/core/format"
)

// loseAllBut kills every node, and starts the survivors with the word that the others are lost.
func (c *cluster) loseAllBut(survivors ...*testNode) {
	c.kill(c.nodes...)
	for _, n := range c.except(survivors...) {
		c.config.Lost = append(c.config.Lost, n.ID)
	}
	c.start(survivors...)
}

func TestSurvivorsGoOnWithoutALostMajority(t *testing.T) {
	t.Parallel()
	for _, size := range []int{2, 3, 4, 5} {
		t.Run(fmt.Sprint(size, " voters"), func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, size, Config{})
			c.nodes[0].save(5, 100)
			c.settle(c.nodes...)
			survivors := c.nodes[:size/2]
			c.loseAllBut(survivors...)
			c.nodes[0].save(5, 100)
			c.settle(survivors...)

			c.kill(survivors...)
			c.config.Lost = nil
			c.start(survivors...)
			c.nodes[0].save(5, 100)
		})
	}
}

func TestTheSurvivorWithTheFurthestLogPrevails(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 5, Config{})
	c.kill(c.nodes[0])
	c.nodes[1].save(5, 100)
	c.settle(c.nodes[1:]...)
	c.loseAllBut(c.nodes[:2]...)
	c.nodes[0].save(5, 100) // the oracle would see it if the earlier items were gone
}

func TestNoVoterIsWrittenOffWhileAnotherMayReturn(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, Config{})
	c.nodes[0].save(5, 100)
	c.kill(c.nodes...)
	c.config.Lost = []format.NodeID{2}
	c.start(c.nodes[0])
	c.stuck(c.nodes[0])
}

// loseVotersBesideALearner leaves two voters that lack some saves, and returns a running learner that has them.
func loseVotersBesideALearner(t *testing.T) (*cluster, *testNode) {
	c := newCluster(t, 6, Config{ReplaceAfter: time.Hour})
	learner := c.nodes[5]
	c.nodes[0].save(5, 100)
	c.settle(c.nodes...)
	c.kill(c.nodes[:2]...)
	learner.save(5, 100)
	c.kill(c.nodes[:5]...)
	c.config.Lost = []format.NodeID{2, 3, 4}
	return c, learner
}

func TestSurvivorsTakeWhatOnlyALearnerStillHolds(t *testing.T) {
	t.Parallel()
	c, learner := loseVotersBesideALearner(t)
	c.start(c.nodes[:2]...)
	c.settle(c.nodes[:2]...)
	learner.save(5, 100)
}

func TestNoVoterIsWrittenOffWhileALearnerMayReturn(t *testing.T) {
	t.Parallel()
	c, learner := loseVotersBesideALearner(t)
	c.isolate(learner)
	c.start(c.nodes[:2]...)
	c.eventually("a survivor names the learner", func() bool {
		return slices.ContainsFunc(c.nodes[:2], func(n *testNode) bool {
			return strings.Contains(n.status().Trouble, "nodes [5] do not answer")
		})
	})
	c.heal()
	learner.save(5, 100) // the oracle would see it if the earlier items were gone
}

// A learner writes little of its log to disk, so after a restart only its Machine has the saves.
func TestSurvivorsTakeWhatOnlyARestartedLearnerStillHolds(t *testing.T) {
	t.Parallel()
	c, learner := loseVotersBesideALearner(t)
	c.kill(learner)
	learner.durable, _ = learner.machine.states()
	c.start(c.nodes[0], c.nodes[1], learner)
	learner.save(5, 100) // the oracle would see it if the earlier items were gone
	c.settle(c.nodes[0], c.nodes[1], learner)
}

// The removal is in the survivor's log, and cannot be committed without the node that it removes.
func TestASurvivorGoesOnThoughTheLostVotersRemovalIsPending(t *testing.T) {
	o := simulateScript(0, func(s *simulation) {
		survivor, others := s.beginFast(2)
		lost := others[0]
		s.kill(lost)
		l := survivor.process.log
		s.schedule(&event{at: s.now, process: survivor.process, do: func() {
			l.mu.Lock()
			defer l.unlock()
			l.proposeChange(pb.ConfChangeRemoveNode, lost.id)
		}})
		s.sleep(time.Second)
		if !l.changePending() {
			s.fail("no progress", "the removal is not pending")
		}
		s.config.Lost = []format.NodeID{lost.id}
		s.restart(survivor)
		if !s.save(survivor, 20*time.Second) {
			s.fail("no progress", "the survivor cannot save: %+v", survivor.status())
		}
		s.over = true
	})
	if o.kind != "" {
		t.Error(o.failure)
	}
}
