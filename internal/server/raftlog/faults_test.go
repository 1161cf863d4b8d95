package raftlog

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"sync"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/lab/faketime"
	"forkguard.dev/forkguard/internal/lab/seeded"
	"forkguard.dev/forkguard/internal/lab/skip"
	"forkguard.dev/forkguard/internal/rpc/wire"
)

var (
	faultRuns  = flag.Int("fault-runs", 3, "clusters in TestRandomFaults")
	faultCount = flag.Int("faults", 40, "faults for each of them")
)

// pause freezes n as a stopped process is: its connections stay open.
func (n *testNode) pause() (resume func()) {
	l := n.log.Load()
	l.mu.Lock()
	return l.mu.Unlock
}

// A storm strikes a cluster at random. Faults overlap, except that a disk is
// spoiled only once the node with the last spoiled one has caught up.
type storm struct {
	*cluster
	rand    *rand.Rand
	images  map[*testNode]image
	spoiled *testNode
}

// victim picks the leader one time in three.
func (s *storm) victim() *testNode {
	n := s.nodes[s.rand.IntN(len(s.nodes))]
	if status := n.status(); s.rand.IntN(3) == 0 && status.HasLeader {
		return s.nodes[status.Leader]
	}
	return n
}

func (s *storm) some() (nodes []*testNode) {
	for _, i := range s.rand.Perm(len(s.nodes))[:1+s.rand.IntN(len(s.nodes)/2)] {
		nodes = append(nodes, s.nodes[i])
	}
	return nodes
}

func (s *storm) revive() {
	for _, n := range s.nodes {
		if n.log.Load() == nil {
			s.start(n)
		}
	}
}

func (s *storm) calm() {
	s.heal()
	s.revive()
	s.victim().save(3, 100)
	if s.spoiled != nil {
		s.settle(s.spoiled)
		s.kill(s.spoiled) // which also shows that what it fetched is on disk
		s.start(s.spoiled)
		s.spoiled = nil
	}
}

func (s *storm) strike() string {
	n := s.victim()
	switch s.rand.IntN(12) {
	case 0:
		s.kill(n)
		s.images[n] = n.backUp()
		return fmt.Sprint("kill and copy ", n.ID)
	case 1:
		s.kill(s.nodes...)
		s.revive()
		return "restart all"
	case 2:
		s.kill(s.some()...)
		s.revive()
		return "restart some"
	case 3:
		s.isolate(append(s.some(), n)...)
		return "part"
	case 4:
		s.cut([]*testNode{n}, s.some())
		s.cut(s.some(), []*testNode{s.victim()})
		return "cut one way"
	case 5:
		s.revive()
		defer n.pause()()
		time.Sleep(time.Duration(s.rand.IntN(1000)) * time.Millisecond)
		return fmt.Sprint("pause ", n.ID)
	case 6:
		for _, other := range s.nodes {
			s.setState(other, format.NodeActive)
		}
		s.setState(n, format.NodeDraining)
		s.announce()
		return fmt.Sprint("drain ", n.ID)
	case 7, 8, 9:
		if s.spoiled != nil {
			s.calm()
		}
		fault := diskFaults[s.rand.IntN(len(diskFaults))]
		s.kill(n)
		fault.strike(n, s.images[n])
		s.start(n)
		s.spoiled = n
		return fmt.Sprintf("disk of %d: %s", n.ID, fault.name)
	}
	s.calm()
	return "calm"
}

func (c *cluster) setState(n *testNode, state format.NodeState) {
	c.mu.Lock()
	defer c.mu.Unlock()
	n.State = state
}

// The oracle does the checking: all nodes apply the same entries, and none that
// was applied anywhere is lost. The seed fixes the faults but not their timing.
func TestRandomFaults(t *testing.T) {
	skip.Slow(t)
	t.Parallel()
	for seed := range seeded.Seeds(t, uint64(*faultRuns)) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			weather(t, seed, []int{7, 5, 4}[seed%3], relayFrom)
		})
	}
}

func weather(t *testing.T, seed uint64, size, relayFrom int) {
	c := newCluster(t, size, Config{Keep: 32 << 10, ReplaceAfter: time.Second, Pace: time.Millisecond, relayFrom: relayFrom})
	s := &storm{cluster: c, rand: rand.New(rand.NewPCG(seed, 0)), images: map[*testNode]image{}}
	stop := c.load()
	for range *faultCount {
		t.Log(time.Now().Format("15:04:05.000"), s.strike())
		time.Sleep(time.Duration(s.rand.IntN(400)) * time.Millisecond)
	}
	s.calm()
	stop()
	for _, n := range c.nodes {
		n.save(1, 100)
	}
	c.settle(c.nodes...)
	t.Logf("%d entries", c.oracle.newest().Index)
}

func TestLeaderIsReplaced(t *testing.T) {
	t.Parallel()
	for name, strike := range leaderFaults {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, 6, Config{})
			c.load()
			undo := strike(c, c.leader())
			func() {
				defer undo()
				c.nodes[5].save(20, 100)
			}()
			c.settle(c.nodes...)
		})
	}
}

var leaderFaults = map[string]func(*cluster, *testNode) (undo func()){
	"kill":  func(c *cluster, n *testNode) func() { c.kill(n); return func() { c.start(n) } },
	"pause": func(_ *cluster, n *testNode) func() { return n.pause() },
	"cut":   func(c *cluster, n *testNode) func() { c.isolate(n); return c.heal },
}

func TestStalledPeersBlockNobody(t *testing.T) { faketime.Test(t, testStalledPeersBlockNobody) }

func testStalledPeersBlockNobody(t *testing.T) {
	if testing.Short() {
		t.Skip("moves tens of megabytes")
	}
	faketime.Parallel(t)
	c := newCluster(t, 6, Config{Keep: 1 << 20})
	leader := c.leader()
	stalled := []*testNode{c.except(leader)[0], c.nodes[5]}
	c.isolate(stalled...)
	leader.save(40, 512<<10) // far more than the sockets hold
	c.heal()
	c.settle(c.nodes...)
}

// A directory that is gone refuses the next segment, as a full disk does.
func TestDiskThatRefusesWrites(t *testing.T) { faketime.Test(t, testDiskThatRefusesWrites) }

func testDiskThatRefusesWrites(t *testing.T) {
	faketime.Parallel(t)
	c := newCluster(t, 3, Config{})
	n := c.leader()
	others := c.except(n)
	if err := os.Rename(n.dir, n.dir+".away"); err != nil {
		t.Fatal(err)
	}
	c.eventually("it gives up", func() bool {
		others[0].save(1, 512<<10)
		return !n.status().Ready
	})
	others[0].save(5, 100)
	c.kill(others[1])
	c.stuck(others[0], n) // n must not make up a quorum with writes that fail

	if err := os.Rename(n.dir+".away", n.dir); err != nil {
		t.Fatal(err)
	}
	n.save(5, 100)
	c.kill(c.nodes...)
	c.start(c.nodes...)
	c.settle(c.nodes...)
}

func TestSnapshotThatBreaksOff(t *testing.T) { faketime.Test(t, testSnapshotThatBreaksOff) }

func testSnapshotThatBreaksOff(t *testing.T) {
	faketime.Parallel(t)
	c := newCluster(t, 3, Config{Keep: 8 << 10})
	n := c.nodes[0]
	c.kill(n)
	c.nodes[1].save(30, 1000)
	for _, other := range c.nodes[1:] {
		l := other.log.Load()
		c.eventually("the log is compacted", func() bool {
			l.mu.Lock()
			defer l.mu.Unlock()
			return l.entries.base.index > 10
		})
	}
	c.badSnapshots.Store(3)
	c.start(n)
	n.save(1, 100)
	if c.badSnapshots.Load() >= 0 {
		t.Error("it caught up without a whole snapshot")
	}
}

func TestStrangersAreTurnedAway(t *testing.T) {
	c := newCluster(t, 1, Config{})
	n, removed := c.nodes[0], c.add()
	c.setState(removed, format.NodeRemoved)
	c.announce()
	for _, key := range []format.PrivateKey{removed.key, format.NewPrivateKey([32]byte{99})} {
		conn, err := wire.NewEndpoint(key, nil).Dial(context.Background(), n.Addr, n.Key, serviceSnapshot)
		if err != nil {
			t.Fatal(err)
		}
		conn.Send(kindData, &position{})
		if _, _, err := conn.Recv(); err == nil {
			t.Error("a stranger was sent a snapshot")
		}
		conn.Close()
	}
}

// Nonsense from a member may stop the log, but not the process.
func FuzzLink(f *testing.F) {
	for kind := range pb.MsgForgetLeader + 1 {
		for _, n := range []uint64{0, 1, 2, 1000} {
			m := &raftMessage{Type: &kind, Term: new(n + 1), LogTerm: &n, Index: &n, Commit: new(n + 5)}
			m.Entries = []*pb.Entry{{Term: new(n + 1), Index: new(n + 1), Type: pb.EntryConfChange.Enum(), Data: []byte{8}}}
			f.Add(codec.Encode(&messages{{raft: m}}))
		}
	}
	f.Add(codec.Encode(&messages{{recoveryRequest: &recoveryRequest{}}, {report: &peerReport{leading: true, voters: voterSet{ids: []format.NodeID{9}}}}}))
	f.Fuzz(func(t *testing.T, frame []byte) {
		var ms messages
		if codec.Decode(frame, &ms) != nil {
			return
		}
		c := newCluster(t, 1, Config{})
		c.add()
		l := c.nodes[0].log.Swap(nil)
		defer l.halt()
		l.mu.Lock()
		p := l.peers[1]
		l.mu.Unlock()
		l.deliver(p, &p.bulk, nil, ms)
		l.tick()
	})
}

// Applying waits for room on a full disk, while the log may still have some.
func TestALeaderThatCannotApplyHandsOver(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, Config{})
	leader := c.leader()
	leader.machine.jam.Lock()
	free := sync.OnceFunc(leader.machine.jam.Unlock)
	defer free()
	c.except(leader)[0].save(2*maxUnapplied, 100)
	free()
	c.settle(c.nodes...)
}

// A leader tells a node of a commit beyond the end of its log.
func TestALogThatRaftHasGivenUpSaysSo(t *testing.T) {
	t.Parallel()
	failed := make(chan error, 1)
	c := newCluster(t, 1, Config{Failed: func(err error) { failed <- err }})
	l := c.nodes[0].log.Swap(nil)
	defer l.halt()
	l.mu.Lock()
	m := l.feedMessage(pb.MsgHeartbeat, l.hard.term+1)
	m.Commit = new(l.hard.commit + 1000)
	l.step(m)
	l.unlock()
	if s := l.Status(); len(failed) != 1 || !s.Stopped || s.Ready {
		t.Errorf("it has failed %d times, and its status is %+v", len(failed), s)
	}
}
