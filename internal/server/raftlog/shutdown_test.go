package raftlog

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"forkguard.dev/forkguard/internal/lab/faketime"
	"forkguard.dev/forkguard/internal/lab/seeded"
	"forkguard.dev/forkguard/internal/lab/skip"
)

// stop shuts a node down in good order.
func (c *cluster) stop(n *testNode) {
	if l := n.log.Load(); l != nil {
		l.Close()
		n.log.Store(nil)
		_, n.durable = n.machine.states()
	}
}

func TestOneOfThreeRestartsWhileAnotherIsDown(t *testing.T) {
	skip.Slow(t)
	for _, leads := range []bool{false, true} {
		for _, fault := range diskFaults[:2] {
			t.Run(fmt.Sprint(fault.name, " ", leads), func(t *testing.T) {
				t.Parallel()
				c := newCluster(t, 3, Config{})
				old := map[*testNode]image{c.nodes[0]: c.copyDisk(c.nodes[0]), c.nodes[1]: c.copyDisk(c.nodes[1])}
				c.kill(c.nodes[2])
				c.nodes[0].save(5, 100)
				c.load()
				for _, spoil := range []bool{false, true} {
					c.settle(c.nodes[:2]...)
					n := c.leader()
					if !leads {
						n = c.nodes[1-n.ID]
					}
					if c.stop(n); spoil {
						fault.strike(n, old[n])
					}
					c.start(n)
					n.save(5, 100)
				}
				c.start(c.nodes[2])
				c.settle(c.nodes...)
			})
		}
	}
}

// A node says farewell and returns, saves with the third behind the leader's
// back, and comes to the leader with the disk that it had at the farewell.
func TestAFarewellCannotBeUsedAgain(t *testing.T) { faketime.Test(t, testAFarewellCannotBeUsedAgain) }

func testAFarewellCannotBeUsedAgain(t *testing.T) {
	faketime.Parallel(t)
	c := newCluster(t, 3, Config{})
	leader := c.leader()
	n, third := c.except(leader)[0], c.except(leader)[1]
	n.save(5, 100)
	c.stop(n)
	old := n.backUp()
	c.start(n)
	c.settle(c.nodes...)
	c.isolate(leader)
	n.save(5, 100)

	c.kill(n)
	c.isolate(third)
	c.mend(n, []*testNode{leader})
	n.putBack(old)
	c.start(n)
	c.stuck(n, leader)
	c.heal()
	n.save(5, 100)
}

func TestEachThingThatEndsAFarewell(t *testing.T) {
	for name, change := range map[string]func(*Log, *peer){
		"nothing":         func(*Log, *peer) {},
		"another process": func(l *Log, p *peer) { l.excuses(p, 9) },
		"a later fence":   func(_ *Log, p *peer) { p.fence = position{4, 11} },
		"other voters":    func(l *Log, _ *peer) { l.voters.since = 11 },
		"a new term":      func(l *Log, _ *peer) { l.hard.term++ },
		"more voters":     func(l *Log, _ *peer) { l.voters.ids = append(l.voters.ids, 3) },
		"coming late": func(l *Log, p *peer) {
			p.shutdownNotice, l.leader.known = nil, false
			l.excuses(p, 9)
			l.receiveShutdownNotice(p, position{4, 10})
		},
	} {
		l, p := &Log{hard: hardState{term: 4, commit: 10}, leader: leadership{known: true, term: 4}}, new(peer)
		l.voters.ids = append(l.voters.ids, 0, 1, 2)
		l.receiveShutdownNotice(p, position{4, 10})
		if change(l, p); l.excuses(p, 7) != (name == "nothing") {
			t.Errorf("after %s, excused is %v", name, name != "nothing")
		}
	}
}

// TestRandomFaults for three voters, with stops in good order among the faults.
func TestRandomFarewells(t *testing.T) {
	skip.Slow(t)
	t.Parallel()
	for seed := range seeded.Seeds(t, uint64(*faultRuns)) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, 3, Config{Keep: 32 << 10, Pace: time.Millisecond})
			s := &storm{cluster: c, rand: rand.New(rand.NewPCG(seed, 1)), images: map[*testNode]image{}}
			stop := c.load()
			for range *faultCount {
				if n := s.victim(); s.rand.IntN(2) == 0 {
					t.Log(s.strike())
				} else {
					s.restartPolitely(n)
				}
				time.Sleep(time.Duration(s.rand.IntN(400)) * time.Millisecond)
			}
			s.calm()
			stop()
			c.settle(c.nodes...)
		})
	}
}

// restartPolitely often does so with another node cut off, and with an old disk.
func (s *storm) restartPolitely(n *testNode) {
	if s.rand.IntN(2) == 0 {
		s.calm()
		s.isolate(s.except(n)[s.rand.IntN(2)])
		s.victim().try(100, time.Second)
	}
	s.stop(n)
	old := s.images[n]
	if s.images[n] = n.backUp(); s.spoiled == nil && s.rand.IntN(2) == 0 {
		n.putBack(old)
		s.spoiled = n
	}
	s.start(n)
	s.t.Log("restart ", n.ID, ", spoiled: ", s.spoiled == n)
}
