package raftlog

import (
	"context"
	"net"
	"strings"
	"testing"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/lab/faketime"
	"forkguard.dev/forkguard/internal/rpc/wire"
)

// A node is given a new address, and the process at the old one is left running.
// The new address here is that of a node with another key, so nothing can be sent there.
func TestTheOldProcessOfAMovedNodeNoLongerCounts(t *testing.T) {
	faketime.Test(t, testTheOldProcessOfAMovedNodeNoLongerCounts)
}

func testTheOldProcessOfAMovedNodeNoLongerCounts(t *testing.T) {
	faketime.Parallel(t)
	c := newCluster(t, 3, Config{})
	leader := c.leader()
	moved := c.except(leader)[0]
	members := c.members()
	members[moved.ID].Addr = leader.Addr
	for _, n := range c.except(moved) {
		n.log.Load().SetMembers(members, 0)
	}
	c.eventually("the old process has lost its leader", func() bool { return !moved.status().HasLeader })
	leader.save(1, 100)
	if moved.hasApplied(c.oracle.newest()) {
		t.Error("the old process still gets entries")
	}
}

func TestASoleNodeThatHasRunBeforeFoundsNoNewHistory(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, Config{})
	n := c.nodes[0]
	c.kill(n)
	n.putBack(image{})
	c.config.LastVoters = []format.NodeID{n.ID}
	c.start(n)
	l := n.log.Load()
	c.eventually("the survey has had its time", func() bool {
		l.mu.Lock()
		defer l.mu.Unlock()
		return l.ticks > graceTicks+staleTicks
	})
	if s := n.status(); s.HasLeader || !strings.Contains(s.Trouble, "has run before") {
		t.Errorf("its status is %+v", s)
	}
}

func TestAStateFromAnotherHistoryIsNotServed(t *testing.T) {
	t.Parallel()
	for name, change := range map[string]func(*state){
		"other entries": func(s *state) { s.Chain[0] ^= 1 },
		"more entries":  func(s *state) { s.Index += 1000 },
	} {
		faketime.Run(t, name, func(t *testing.T) {
			faketime.Parallel(t)
			c := newCluster(t, 6, Config{})
			c.leader().save(5, 100)
			c.settle(c.nodes...)
			learner := c.nodes[5]
			c.kill(learner)
			learner.durable = c.oracle.newest()
			change(&learner.durable)
			learner.foreign = true
			c.start(learner)
			c.eventually("the learner is ready or has stopped", func() bool {
				s := learner.status()
				return s.Ready || s.Trouble == otherHistory
			})
			if learner.status().Ready {
				t.Error("it is ready")
			}
			learner.log.Swap(nil).halt()
		})
	}
}

// Both other voters restart with it, so there is no leader whose fence it could pass.
func TestAStateFromAnotherHistoryIsNotServedAfterASurvey(t *testing.T) {
	faketime.Test(t, testAStateFromAnotherHistoryIsNotServedAfterASurvey)
}

func testAStateFromAnotherHistoryIsNotServedAfterASurvey(t *testing.T) {
	faketime.Parallel(t)
	c := newCluster(t, 3, Config{})
	c.leader().save(5, 100)
	c.settle(c.nodes...)
	returning := c.nodes[2]
	c.kill(returning)
	c.nodes[0].save(1, 100) // so its log is too short for it to be elected
	c.kill(c.nodes[:2]...)
	returning.durable = c.oracle.newest()
	returning.durable.Chain[0] ^= 1
	returning.foreign = true
	c.cut(c.nodes[:2], c.nodes[:2])
	c.start(c.nodes...)
	c.eventually("the voter is ready or has stopped", func() bool {
		s := returning.status()
		if s.Voter {
			c.heal()
		}
		return s.Ready || s.Trouble == otherHistory
	})
	if returning.status().Ready {
		t.Error("it is ready")
	}
	returning.log.Swap(nil).halt()
}

// One voter has yet to learn of a move, and so would still make a quorum with the old process.
func TestAMovedNodeVotesOnlyOnceEnoughVotersKnowOfTheMove(t *testing.T) {
	faketime.Test(t, testAMovedNodeVotesOnlyOnceEnoughVotersKnowOfTheMove)
}

func testAMovedNodeVotesOnlyOnceEnoughVotersKnowOfTheMove(t *testing.T) {
	faketime.Parallel(t)
	c := newCluster(t, 3, Config{})
	moved := c.nodes[2]
	before := c.members()
	c.kill(moved)
	c.nodes[0].save(1, 100)
	leader := c.leader()
	unaware := c.except(leader, moved)[0]
	before[moved.ID].Addr = leader.Addr // where nothing answers to its key
	unaware.log.Load().SetMembers(before, 0)
	c.start(moved)
	c.eventually("the new process has been given a fence", func() bool {
		l := moved.log.Load()
		l.mu.Lock()
		defer l.mu.Unlock()
		return l.rejoin.trusted || l.fedPastFence() || !unaware.status().HasLeader || unaware.status().Leader != leader.ID
	})
	if moved.status().Voter {
		t.Error("the new process votes while the old one could")
	}
	c.announce()
	c.eventually("it votes", func() bool { return moved.status().Voter })
}

// A slowToClose is a connection that counts what is sent, also after it has been told to close.
type slowToClose struct {
	ctx  context.Context
	sent int
}

func (c *slowToClose) Send(wire.Kind, codec.Value) error {
	c.sent++
	return nil
}

func (c *slowToClose) TrySend(kind wire.Kind, v codec.Value) bool { return c.Send(kind, v) == nil }

func (c *slowToClose) Recv() (wire.Kind, []byte, error) {
	<-c.ctx.Done()
	return 0, nil, net.ErrClosed
}

func (c *slowToClose) Close() error { return nil }

// The peer moves while its old address is being dialled, and the dial then succeeds.
func TestNothingIsSentOnALinkThatWasHungUpDuringItsDial(t *testing.T) {
	t.Parallel()
	l := newCluster(t, 1, Config{}).nodes[0].log.Load()
	ctx, hangUp := context.WithCancel(t.Context())
	hangUp()
	conn := &slowToClose{ctx: ctx}
	for range 100 { // A select picks at random between the hang-up and the message.
		k := &link{wake: newSignal(), queue: []message{{report: new(peerReport)}}}
		k.wake.raise()
		l.writeLink(ctx, k, conn)
	}
	if conn.sent > 0 {
		t.Errorf("%d messages went to the old address", conn.sent)
	}
}
