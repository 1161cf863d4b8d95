package raftlog

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/lab/faketime"
	"forkguard.dev/forkguard/internal/lab/skip"
)

func TestEveryNodeSavesAndAllRestartAtOnce(t *testing.T) {
	skip.Slow(t)
	for _, size := range []int{1, 2, 3, 7} {
		faketime.Run(t, fmt.Sprint(size), func(t *testing.T) {
			faketime.Parallel(t)
			c := newCluster(t, size, Config{Keep: 8 << 10, Pace: time.Millisecond})
			for range 3 {
				for _, n := range c.nodes {
					n.save(10, 1000)
				}
				c.kill(c.nodes...)
				c.start(c.nodes...)
				c.settle(c.nodes...)
			}
		})
	}
}

func TestLargeItems(t *testing.T) { faketime.Test(t, testLargeItems) }

func testLargeItems(t *testing.T) {
	if testing.Short() {
		t.Skip("moves tens of megabytes")
	}
	c := newCluster(t, 6, Config{})
	c.nodes[5].save(1, 16<<20)
	c.settle(c.nodes...)
	if err := c.nodes[0].log.Load().Propose(make([]byte, MaxItem+1)); !errors.Is(err, ErrTooLarge) {
		t.Errorf("an oversized item got %v", err)
	}
}

func TestOnlyVotersWriteEntriesAndTheyCompact(t *testing.T) {
	skip.Slow(t)
	if testing.Short() {
		t.Skip("moves tens of megabytes")
	}
	t.Parallel()
	c := newCluster(t, 6, Config{Keep: 1 << 20})
	voter, learner := c.nodes[0], c.nodes[5]
	learner.save(40, 1<<20)
	written := func(n *testNode) (size int) {
		paths, _ := filepath.Glob(filepath.Join(n.dir, "*.log"))
		for _, path := range paths {
			data, _ := os.ReadFile(path)
			size += len(data)
		}
		return size
	}
	if size := written(learner); size > 9<<20 { // one segment may have been zeroed
		t.Errorf("the learner wrote %d bytes", size)
	}
	c.eventually("the voter compacts", func() bool { return written(voter) < 20<<20 })

	c.kill(learner)
	voter.save(1, 100)
	c.start(learner)
	c.settle(c.nodes...)
}

func TestIdleMakesNoEntries(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, Config{})
	c.nodes[0].save(1, 100)
	before := c.nodes[0].status().Commit
	time.Sleep(time.Second)
	if after := c.nodes[0].status().Commit; after != before {
		t.Errorf("the commit index went from %d to %d", before, after)
	}
}

func TestQueueIsBoundedAndKeepsOrder(t *testing.T) { faketime.Test(t, testQueueIsBoundedAndKeepsOrder) }

func testQueueIsBoundedAndKeepsOrder(t *testing.T) {
	var b batch
	count := 0
	for ; b.add(binary.BigEndian.AppendUint64(make([]byte, 1<<20), uint64(count))); count++ {
		if count > 100 {
			t.Fatal("the queue has no bound")
		}
	}
	for next := 0; next < count; {
		taken, size := b.take()
		if size > maxEntry || size == 0 {
			t.Fatalf("an entry of %d bytes", size)
		}
		for _, item := range taken {
			if got := binary.BigEndian.Uint64(item[1<<20:]); got != uint64(next) {
				t.Fatalf("item %d came in place of %d", got, next)
			}
			next++
		}
	}
}

func TestCloseHandsOver(t *testing.T) { faketime.Test(t, testCloseHandsOver) }

func testCloseHandsOver(t *testing.T) {
	c := newCluster(t, 3, Config{})
	old := c.leader()
	old.save(5, 100)
	c.settle(c.nodes...)
	l := old.log.Swap(nil)
	if err := l.Close(); err != nil {
		t.Fatal(err)
	}
	if s := l.Status(); s.HasLeader && s.Leader == old.ID {
		t.Error("it still led when it stopped")
	}
	c.except(old)[0].save(1, 100)
}

func TestGrowFromOneAndDrain(t *testing.T) { faketime.Test(t, testGrowFromOneAndDrain) }

func testGrowFromOneAndDrain(t *testing.T) {
	faketime.Parallel(t)
	c := newCluster(t, 1, Config{Keep: 8 << 10})
	c.load()
	for range 6 {
		c.start(c.add())
		c.settle(c.nodes...)
		want := min(len(c.nodes), MaxVoters)
		c.eventually("it votes", func() bool { return len(c.nodes[0].status().Voters) == want })
	}
	c.awaitVoters(c.nodes[6], 0, 1, 2, 3, 4)

	c.nodes[0].State, c.nodes[1].State = format.NodeDraining, format.NodeRemoved
	c.announce()
	c.awaitVoters(c.nodes[0], 2, 3, 4, 5, 6)
	c.nodes[0].save(5, 100)

	for _, n := range c.nodes[2:6] {
		n.State = format.NodeDraining
	}
	c.announce()
	c.awaitVoters(c.nodes[6], 6)
	c.kill(c.nodes...)
	c.start(c.nodes[6])
	c.nodes[6].save(5, 100)
}

func TestDeadVotersAreReplaced(t *testing.T) {
	skip.Slow(t)
	faketime.Test(t, testDeadVotersAreReplaced)
}

func testDeadVotersAreReplaced(t *testing.T) {
	faketime.Parallel(t)
	c := newCluster(t, 7, Config{ReplaceAfter: time.Second})
	c.load()
	c.kill(c.nodes[:2]...)
	c.awaitVoters(c.nodes[6], 2, 3, 4, 5, 6)
	c.kill(c.nodes[2:4]...)
	c.nodes[6].save(5, 100)
	c.start(c.nodes[:2]...)
	c.eventually("they vote again", func() bool { return slices.Equal(c.nodes[0].status().Voters, []format.NodeID{0, 1, 4, 5, 6}) })
	c.settle(c.except(c.nodes[2:4]...)...)
}
