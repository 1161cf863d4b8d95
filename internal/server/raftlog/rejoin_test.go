package raftlog

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/lab/faketime"
	"forkguard.dev/forkguard/internal/lab/skip"
)

// spoil applies change to the newest or the oldest segment of a node's log.
func (n *testNode) spoil(newest bool, change func(data []byte) []byte) {
	paths, _ := filepath.Glob(filepath.Join(n.dir, "*.log"))
	if len(paths) == 0 {
		return
	}
	if newest {
		slices.Reverse(paths)
	}
	data, err := os.ReadFile(paths[0])
	// A sole voter's segment ends with a copy of its last sync. The change is to the records, and leaves that in its place.
	space, _, hasCopy := bytes.Cut(data, []byte("\xf0\x9dFC"))
	if records := bytes.TrimRight(space, "\x00"); err == nil && len(records) > 0 {
		changed := change(records)
		if hasCopy {
			clear(space[len(changed):])
			changed = data
		}
		err = os.WriteFile(paths[0], changed, 0o600)
	}
	if err != nil {
		n.c.t.Fatal(err)
	}
}

func flipBit(data []byte) []byte {
	data[len(data)/3] ^= 4
	return data
}

// diskFaults are what can happen to the disk of a node that is down. old is an
// earlier copy of it.
var diskFaults = []struct {
	name   string
	strike func(n *testNode, old image)
}{
	{"empty", func(n *testNode, _ image) { n.putBack(image{}) }},
	{"old", func(n *testNode, old image) { n.putBack(old) }},
	{"old log", func(n *testNode, old image) { n.putBack(image{old.dir, n.durable}) }},
	{"no log", func(n *testNode, _ image) { n.putBack(image{durable: n.durable}) }},
	{"no state", func(n *testNode, _ image) { n.durable = state{} }},
	{"torn", func(n *testNode, _ image) { n.spoil(true, func(data []byte) []byte { return data[:len(data)/2] }) }},
	{"flipped early", func(n *testNode, _ image) { n.spoil(false, flipBit) }},
	{"flipped late", func(n *testNode, _ image) { n.spoil(true, flipBit) }},
}

// copyDisk restarts n to take a copy of its disk.
func (c *cluster) copyDisk(n *testNode) image {
	c.kill(n)
	old := n.backUp()
	c.start(n)
	c.settle(c.nodes...)
	return old
}

func TestNodeReturnsWithBadDisk(t *testing.T) {
	skip.Slow(t)
	for _, fault := range diskFaults {
		t.Run(fault.name, func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, 3, Config{Keep: 16 << 10})
			n := c.nodes[0]
			c.load()
			old := c.copyDisk(n)
			for _, down := range [][]*testNode{{n}, c.nodes} {
				n.save(100, 1000)
				time.Sleep(3 * compactInterval)
				c.kill(down...)
				tip := c.oracle.newest()
				fault.strike(n, old)
				c.start(down...)
				c.eventually("it is ready", func() bool { return n.status().Ready })
				if !n.hasApplied(tip) {
					t.Error("it was ready before it had caught up")
				}
				c.settle(c.nodes...)
			}
			c.kill(c.nodes[1])
			n.save(5, 100) // which takes its vote
		})
	}
}

// A save is on a bare majority. One of those returns without it while the others
// are cut off, and meets the voters that never had it.
func TestBareMajorityLosesADisk(t *testing.T) {
	for _, size := range []int{3, 5} {
		for _, fault := range diskFaults[:2] {
			t.Run(fmt.Sprint(size, " ", fault.name), func(t *testing.T) {
				t.Parallel()
				c := newCluster(t, size, Config{})
				n, ignorant, holders := c.nodes[0], c.nodes[1:1+size/2], c.nodes[1+size/2:]
				n.save(5, 100)
				old := c.copyDisk(n)
				c.isolate(ignorant...)
				n.save(5, 100)

				c.kill(n)
				c.isolate(holders...)
				c.mend(n, ignorant)
				fault.strike(n, old)
				c.start(n)
				c.stuck(c.except(holders...)...)

				c.heal()
				n.save(5, 100)
				c.settle(c.nodes...)
			})
		}
	}
}

// mend ends the cuts between n and others.
func (c *cluster) mend(n *testNode, others []*testNode) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, o := range others {
		delete(c.cuts, [2]format.NodeID{n.ID, o.ID})
		delete(c.cuts, [2]format.NodeID{o.ID, n.ID})
	}
}

// As above, but the one good holder answers the survey and then does not stand,
// so only the floor keeps the other two from electing one of themselves.
func TestFloorOutlastsItsHolder(t *testing.T) { faketime.Test(t, testFloorOutlastsItsHolder) }

func testFloorOutlastsItsHolder(t *testing.T) {
	faketime.Parallel(t)
	c := newCluster(t, 3, Config{})
	n, ignorant, holder := c.nodes[0], c.nodes[1], c.nodes[2]
	old := c.copyDisk(n)
	c.kill(ignorant)
	n.save(5, 100)
	c.kill(n, holder)
	n.putBack(old)

	holder.open(c.config) // without SetMembers it answers and no more
	c.start(n, ignorant)
	c.eventually("both have finished the survey", func() bool { return n.status().Voter && ignorant.status().Voter })
	c.kill(holder)
	c.stuck(n, ignorant)

	c.start(holder)
	n.save(5, 100)
	c.settle(c.nodes...)
}

// A save is on nodes 0, 3 and 4. The first two go back, so the four that answer have no trace of it.
func TestFourOfFiveWaitForTheFifthAfterARestart(t *testing.T) {
	faketime.Test(t, testFourOfFiveWaitForTheFifthAfterARestart)
}

func testFourOfFiveWaitForTheFifthAfterARestart(t *testing.T) {
	faketime.Parallel(t)
	c := newCluster(t, 5, Config{})
	old0, old3 := c.copyDisk(c.nodes[0]), c.copyDisk(c.nodes[3])
	c.kill(c.nodes[1:3]...)
	c.nodes[0].save(5, 100)
	c.kill(c.nodes...)
	c.nodes[0].putBack(old0)
	c.nodes[3].putBack(old3)
	c.start(c.nodes[:4]...)
	c.stuck(c.nodes[:4]...)
	c.start(c.nodes[4])
	c.nodes[0].save(5, 100)
	c.settle(c.nodes...)
}

func TestFourOfFiveGoOnOnceTheFifthAnswersFromAnEmptyDisk(t *testing.T) {
	faketime.Test(t, testFourOfFiveGoOnOnceTheFifthAnswersFromAnEmptyDisk)
}

func testFourOfFiveGoOnOnceTheFifthAnswersFromAnEmptyDisk(t *testing.T) {
	faketime.Parallel(t)
	c := newCluster(t, 5, Config{})
	old := c.copyDisk(c.nodes[0])
	c.kill(c.nodes[1:3]...)
	c.nodes[0].save(5, 100) // on 0, 3 and 4
	c.kill(c.nodes...)
	c.nodes[0].putBack(old)
	c.nodes[4].putBack(image{})
	c.start(c.nodes[:3]...)
	c.stuck(c.nodes[:3]...)
	c.start(c.nodes[3:]...)
	c.nodes[0].save(5, 100)
	c.settle(c.nodes...)
}

// reseed gives stopped nodes the log of a new cluster, which goes on from the newest state.
func (c *cluster) reseed(nodes ...*testNode) {
	kept := c.oracle.newest()
	kept.Index = SeedIndex
	clear(c.oracle.next)
	c.oracle.tip = kept
	var voters []format.NodeID
	for _, n := range nodes {
		voters = append(voters, n.ID)
	}
	for _, n := range nodes {
		n.putBack(image{durable: kept})
		if err := Seed(n.dir, voters, nil); err != nil {
			c.t.Fatal(err)
		}
	}
}

func TestSeededNodesGoOnWithoutTheRest(t *testing.T) {
	faketime.Test(t, testSeededNodesGoOnWithoutTheRest)
}

func testSeededNodesGoOnWithoutTheRest(t *testing.T) {
	faketime.Parallel(t)
	c := newCluster(t, 3, Config{})
	c.nodes[0].save(5, 100)
	c.kill(c.nodes...)
	c.reseed(c.nodes[:2]...)
	c.start(c.nodes[:2]...)
	c.nodes[0].save(5, 100)
}

// seededFive returns a stopped cluster. If nodes 0, 3 and 4 had made a save, and the first two gone back, four of its disks would be just so.
func seededFive(t *testing.T) *cluster {
	c := newCluster(t, 5, Config{})
	c.nodes[0].save(5, 100)
	c.kill(c.nodes...)
	c.reseed(c.nodes...)
	return c
}

func TestSeededVotersWaitForAllIfOneRemembersThatTheLogHasWorked(t *testing.T) {
	faketime.Test(t, testSeededVotersWaitForAllIfOneRemembersThatTheLogHasWorked)
}

func testSeededVotersWaitForAllIfOneRemembersThatTheLogHasWorked(t *testing.T) {
	faketime.Parallel(t)
	c := seededFive(t)
	c.config.IsLeftBehind = func(id format.NodeID) bool { return id == 4 }
	config := c.config
	config.CommittedVoters = CommittedVoters{[]format.NodeID{0, 1, 2, 3, 4}, SeedIndex}
	c.nodes[0].open(config).SetMembers(c.members(), 0)
	c.start(c.nodes[1:4]...)
	c.stuck(c.nodes[:4]...)
	c.start(c.nodes[4])
	c.nodes[0].save(5, 100)
}

func TestFoldersThatGoBackToTheirSeedsOutvoteNoSilentVoter(t *testing.T) {
	faketime.Test(t, testFoldersThatGoBackToTheirSeedsOutvoteNoSilentVoter)
}

func testFoldersThatGoBackToTheirSeedsOutvoteNoSilentVoter(t *testing.T) {
	faketime.Parallel(t)
	c := seededFive(t)
	c.start(c.nodes[:4]...)
	c.stuck(c.nodes[:4]...)
	c.start(c.nodes[4])
	c.nodes[0].save(5, 100)
}

func TestSeededVotersDoWithoutOneThatWasLeftBehind(t *testing.T) {
	faketime.Test(t, testSeededVotersDoWithoutOneThatWasLeftBehind)
}

func testSeededVotersDoWithoutOneThatWasLeftBehind(t *testing.T) {
	faketime.Parallel(t)
	c := seededFive(t)
	c.config.IsLeftBehind = func(id format.NodeID) bool { return id == 4 }
	c.start(c.nodes[:4]...)
	c.nodes[0].save(5, 100)
}

// Later nodes can introduce themselves only while a founder has surveyed, and has yet to vote.
func TestFoundersThatMayBeCopiesGiveLaterNodesTimeToCall(t *testing.T) {
	faketime.Test(t, testFoundersThatMayBeCopiesGiveLaterNodesTimeToCall)
}

func testFoundersThatMayBeCopiesGiveLaterNodesTimeToCall(t *testing.T) {
	faketime.Parallel(t)
	for _, size := range []int{1, 3} {
		c := newCluster(t, size, Config{MayBeACopy: true, AwaitsIntroductions: true})
		longest := 0
		for _, n := range c.nodes {
			longest = max(longest, n.ticks())
		}
		if longest < introductionTicks {
			t.Errorf("%d founders have begun after %d ticks", size, longest)
		}
	}
}

func TestAllDisksGoBack(t *testing.T) { faketime.Test(t, testAllDisksGoBack) }

func testAllDisksGoBack(t *testing.T) {
	faketime.Parallel(t)
	c := newCluster(t, 6, Config{})
	c.nodes[5].save(5, 100)
	c.kill(c.nodes...)
	tip, images := c.oracle.newest(), map[*testNode]image{}
	for _, n := range c.nodes {
		images[n] = n.backUp()
	}
	c.start(c.nodes...)
	c.nodes[5].save(5, 100)
	c.kill(c.nodes...)
	for n, old := range images {
		n.putBack(old)
	}
	delete(c.oracle.next, tip)
	c.oracle.tip = tip
	c.start(c.nodes...)
	c.nodes[5].save(5, 100)
	c.settle(c.nodes...)
}

// segmentWith returns the path of the oldest segment of a node's log that holds a text, or "".
func (n *testNode) segmentWith(text string) string {
	paths, _ := filepath.Glob(filepath.Join(n.dir, "*.log"))
	for _, path := range paths {
		if data, _ := os.ReadFile(path); bytes.Contains(data, []byte(text)) {
			return path
		}
	}
	return ""
}

// The voters have changed before the damaged record, so only a later one can say who they are.
func TestVotersGoOnThoughEachHasLostAnOldRecord(t *testing.T) {
	faketime.Test(t, testVotersGoOnThoughEachHasLostAnOldRecord)
}

func testVotersGoOnThoughEachHasLostAnOldRecord(t *testing.T) {
	faketime.Parallel(t)
	c := newCluster(t, 1, Config{})
	c.start(c.add(), c.add())
	c.awaitVoters(c.nodes[2], 0, 1, 2)
	const old = "the contents of an entry that all have long applied"
	c.eventually("all have written the old entry", func() bool {
		c.nodes[0].log.Load().Propose(append(binary.BigEndian.AppendUint64(nil, c.serial.Add(1)), old...))
		return !slices.ContainsFunc(c.nodes, func(n *testNode) bool { return n.segmentWith(old) == "" })
	})
	for _, n := range c.nodes {
		n.save(10, 100)
		c.settle(c.nodes...)
	}
	c.restartWithDamageTo(old)
	c.wantThreeVoters()
}

// The last record's anchor is then the damaged entry itself.
func TestVotersGoOnThoughEachHasLostItsLastRecordButOne(t *testing.T) {
	faketime.Test(t, testVotersGoOnThoughEachHasLostItsLastRecordButOne)
}

func testVotersGoOnThoughEachHasLostItsLastRecordButOne(t *testing.T) {
	faketime.Parallel(t)
	c := newCluster(t, 3, Config{})
	const text = "the contents of the last entry but one"
	c.nodes[0].save(5, 100)
	c.writeEverywhere(text)
	c.writeEverywhere("the contents of the newest entry")
	c.restartWithDamageTo(text)
	c.wantThreeVoters()
}

// No later entry says where the log ends, so an idle log writes that down.
func TestVotersGoOnThoughEachHasLostItsLastEntry(t *testing.T) {
	faketime.Test(t, testVotersGoOnThoughEachHasLostItsLastEntry)
}

func testVotersGoOnThoughEachHasLostItsLastEntry(t *testing.T) {
	faketime.Parallel(t)
	c := newCluster(t, 3, Config{})
	const text = "the contents of the last entry"
	c.nodes[0].save(5, 100)
	c.writeEverywhere(text)
	for _, n := range c.nodes {
		l := n.log.Load()
		c.eventually("the log has been idle for a while", func() bool {
			l.mu.Lock()
			defer l.mu.Unlock()
			return l.ticks-l.disk.lastWrite > 2*idleTicks
		})
	}
	c.restartWithDamageTo(text)
	c.wantThreeVoters()
}

// writeEverywhere has every node write and apply an entry with a text, after all earlier ones.
func (c *cluster) writeEverywhere(text string) {
	c.settle(c.nodes...)
	c.eventually("the entry is applied", func() bool {
		serial, applied := c.serial.Add(1), newSignal()
		c.nodes[0].waiting.Store(serial, applied)
		c.nodes[0].log.Load().Propose(append(binary.BigEndian.AppendUint64(nil, serial), text...))
		return raisedWithin(applied, patience/4)
	})
	c.eventually("all have written it", func() bool {
		return !slices.ContainsFunc(c.nodes, func(n *testNode) bool { return n.segmentWith(text) == "" })
	})
	c.settle(c.nodes...)
}

// restartWithDamageTo restarts the nodes with their Machines up to date, and a bad bit in each one's first record with a text.
func (c *cluster) restartWithDamageTo(text string) {
	c.kill(c.nodes...)
	for _, n := range c.nodes {
		n.durable, _ = n.machine.states()
		path := n.segmentWith(text)
		data, err := os.ReadFile(path)
		if err == nil {
			data[bytes.Index(data, []byte(text))] ^= 1
			err = os.WriteFile(path, data, 0o600)
		}
		if err != nil {
			c.t.Fatal(err)
		}
	}
	c.start(c.nodes...)
}

func (c *cluster) wantThreeVoters() {
	for _, n := range c.nodes {
		c.awaitVoters(n, 0, 1, 2)
		n.save(5, 100)
	}
}

func TestLoneNodeDoesNotContradictItself(t *testing.T) {
	for name, strike := range map[string]func(*testNode){
		"flipped": func(n *testNode) { n.spoil(false, flipBit); n.durable = state{} },
		"no log":  func(n *testNode) { n.putBack(image{durable: n.c.oracle.newest()}) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, 1, Config{})
			n := c.nodes[0]
			n.save(20, 100)
			c.kill(n)
			strike(n)
			c.start(n)
			c.stuck(n)

			c.kill(n)
			c.reseed(n)
			c.start(n)
			n.save(5, 100)
		})
	}
}

func TestWipedFounderIsNotAFirstStart(t *testing.T) {
	faketime.Test(t, testWipedFounderIsNotAFirstStart)
}

func testWipedFounderIsNotAFirstStart(t *testing.T) {
	faketime.Parallel(t)
	c := newCluster(t, 1, Config{})
	founder := c.nodes[0]
	c.start(c.add(), c.add())
	c.awaitVoters(c.nodes[2], 0, 1, 2)
	founder.save(5, 100)
	c.kill(founder)
	founder.putBack(image{})
	c.isolate(founder)
	c.start(founder)
	c.stuck(founder)
	c.heal()
	founder.save(5, 100)
}

func TestEmptyNodeFindsALeaderThatItNeverKnew(t *testing.T) {
	faketime.Test(t, testEmptyNodeFindsALeaderThatItNeverKnew)
}

func testEmptyNodeFindsALeaderThatItNeverKnew(t *testing.T) {
	faketime.Parallel(t)
	c := newCluster(t, 2, Config{})
	c.start(c.add())
	c.settle(c.nodes...)
	c.nodes[0].State, c.nodes[1].State = format.NodeDraining, format.NodeDraining
	c.announce()
	c.awaitVoters(c.nodes[1], 2)
	c.kill(c.nodes[0])
	c.nodes[0].putBack(image{})
	c.nodes[0].open(c.config).SetMembers(c.founders, 0)
	c.nodes[0].save(5, 100)
}

func TestADiskFromTheDaysOfOneVoter(t *testing.T) { faketime.Test(t, testADiskFromTheDaysOfOneVoter) }

func testADiskFromTheDaysOfOneVoter(t *testing.T) {
	faketime.Parallel(t)
	c := newCluster(t, 1, Config{})
	founder := c.nodes[0]
	founder.save(5, 100)
	old := c.copyDisk(founder)
	c.start(c.add(), c.add())
	c.awaitVoters(c.nodes[2], 0, 1, 2)
	founder.save(5, 100)
	c.kill(founder)
	founder.putBack(old)
	c.isolate(founder) // for a moment, so that it cannot win by hearing the others first
	c.start(founder)
	for range 5 {
		founder.try(100, 100*time.Millisecond)
	}
	c.heal()
	founder.save(5, 100)
	c.settle(c.nodes...)
}

func TestADrainLeavesNoSoleVoterWhileAnotherNodeIsComing(t *testing.T) {
	faketime.Test(t, testADrainLeavesNoSoleVoterWhileAnotherNodeIsComing)
}

func testADrainLeavesNoSoleVoterWhileAnotherNodeIsComing(t *testing.T) {
	faketime.Parallel(t)
	c := newCluster(t, 2, Config{})
	late := c.add()
	c.setState(c.nodes[0], format.NodeDraining)
	c.announce()
	for end := time.Now().Add(time.Second); time.Now().Before(end); c.nodes[1].save(1, 100) {
		if voters := c.nodes[1].status().Voters; len(voters) < 2 {
			t.Fatalf("the voters are %v", voters)
		}
	}
	c.start(late)
	c.awaitVoters(late, 1, 2)
}

// The entry that takes a node's vote is on that node and on the leader, which
// then loses its disk. No voter has it.
func TestAVoterThatLeftHoldsTheOnlyCopy(t *testing.T) {
	faketime.Test(t, testAVoterThatLeftHoldsTheOnlyCopy)
}

func testAVoterThatLeftHoldsTheOnlyCopy(t *testing.T) {
	faketime.Parallel(t)
	c := newCluster(t, 3, Config{})
	var leader, leaving *testNode
	for left := false; !left; {
		c.heal()
		if leaving != nil { // the leader noticed the cut too soon
			c.setState(leaving, format.NodeActive)
			c.announce()
			c.awaitVoters(leaving, 0, 1, 2)
		}
		c.nodes[0].save(5, 100)
		c.settle(c.nodes...)
		leader = c.leader()
		leaving = c.except(leader)[0]
		c.isolate(c.except(leader)[1])
		c.setState(leaving, format.NodeDraining)
		c.announce()
		time.Sleep(200 * time.Millisecond)
		left = len(leaving.status().Voters) == 2
	}
	c.kill(c.except(leaving)...)
	leader.putBack(image{})
	c.heal()
	c.start(c.except(leaving)...)
	leader.save(5, 100)
	c.settle(c.nodes...)
}

// A paused leader holds an acknowledgement that its giver then forgets. With that
// and one more it could commit, so none who answered the survey may give it one.
func TestAForgottenAcknowledgementCommitsNothing(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 5, Config{})
	c.nodes[0].save(5, 100)
	c.settle(c.nodes...)
	leader := c.leader()
	n, rest, l := c.except(leader)[0], c.except(leader)[1:], leader.log.Load()
	for _, other := range rest {
		c.isolate(other)
	}
	leader.try(100, 0)
	c.eventually("it has the acknowledgement", func() bool {
		l.mu.Lock()
		defer l.mu.Unlock()
		last := l.entries.last().index
		return !l.leading() || last > l.hard.commit && l.raft.Status().Progress[raftID(n.ID)].Match == last
	})
	resume := sync.OnceFunc(leader.pause())
	defer resume()

	c.kill(n)
	c.isolate(leader)
	c.mend(n, rest)
	n.putBack(image{})
	c.start(n)
	c.eventually("the survey ends", func() bool { return n.status().Voter })
	c.isolate(rest[0])
	c.mend(leader, rest[:1])
	resume()
	c.eventually("the leader gives up", func() bool { return !leader.status().HasLeader })

	c.mend(rest[1], rest[2:])
	for range 10 { // the other three go on, unless the floor is out of their reach
		if n.try(100, 300*time.Millisecond) {
			break
		}
	}
	c.heal()
	n.save(5, 100)
	c.settle(c.nodes...)
}
