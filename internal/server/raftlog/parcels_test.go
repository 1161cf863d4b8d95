package raftlog

import (
	"encoding/binary"
	"fmt"
	"slices"
	"sync"
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/lab/faketime"
)

// A mailbox holds the parcels that one node has been given.
type mailbox struct {
	mu          sync.Mutex
	got, synced []string
}

func (m *mailbox) config(c Config) Config {
	c.Unpack = func(d Delivery) {
		m.mu.Lock()
		defer m.mu.Unlock()
		for _, p := range d.Parcels {
			m.got = append(m.got, string(p))
		}
	}
	c.SyncParcels = func() error {
		m.mu.Lock()
		defer m.mu.Unlock()
		m.synced = slices.Clone(m.got)
		return nil
	}
	return c
}

func (m *mailbox) contents() (got, synced []string) {
	m.mu.Lock()
	defer m.mu.Unlock()
	return slices.Compact(slices.Sorted(slices.Values(m.got))), m.synced
}

func clusterWithMailboxes(t *testing.T, size int, config Config) (*cluster, []mailbox) {
	c, boxes := newCluster(t, size, config), make([]mailbox, size)
	c.kill(c.nodes...)
	for i, n := range c.nodes {
		n.open(boxes[i].config(config)).SetMembers(c.members(), 0)
	}
	c.settle(c.nodes...)
	return c, boxes
}

// post has n get an item ordered that has a parcel for each node, with that node's number in it.
func (n *testNode) post() {
	var parcels []Parcel
	for _, to := range n.c.all() {
		parcels = append(parcels, Parcel{[]format.NodeID{to.ID}, fmt.Append(nil, to.ID)})
	}
	applied := newSignal()
	n.c.eventually("the parcels are ordered", func() bool {
		serial := n.c.serial.Add(1)
		n.waiting.Store(serial, applied)
		n.log.Load().Propose(WithParcels(binary.BigEndian.AppendUint64(nil, serial), parcels))
		return raisedWithin(applied, 20*tickInterval)
	})
}

const neverReplace = 1 << 50

func TestVotersGetAllParcelsAndALearnerItsOwn(t *testing.T) {
	faketime.Test(t, testVotersGetAllParcelsAndALearnerItsOwn)
}

func testVotersGetAllParcelsAndALearnerItsOwn(t *testing.T) {
	faketime.Parallel(t)
	c, boxes := clusterWithMailboxes(t, 7, Config{relayFrom: 7, ReplaceAfter: neverReplace})
	c.nodes[6].post()
	c.settle(c.nodes...)
	for i := range boxes {
		want := []string{fmt.Sprint(i)}
		if i < MaxVoters {
			want = []string{"0", "1", "2", "3", "4", "5", "6"}
		}
		if got, _ := boxes[i].contents(); !slices.Equal(got, want) {
			t.Errorf("node %d got %v, not %v", i, got, want)
		}
	}
}

func TestAVoterKeepsTheParcelsOfEntriesThatItSkipsForASnapshot(t *testing.T) {
	faketime.Test(t, testAVoterKeepsTheParcelsOfEntriesThatItSkipsForASnapshot)
}

func testAVoterKeepsTheParcelsOfEntriesThatItSkipsForASnapshot(t *testing.T) {
	faketime.Parallel(t)
	c, _ := clusterWithMailboxes(t, 3, Config{})
	others := c.except(c.leader())
	voter, sender := others[0], others[1]
	_, before := voter.machine.states()
	sender.post()
	c.settle(c.nodes...)
	posted := c.oracle.newest()
	c.eventually("the entry is on all disks", func() bool {
		l := voter.log.Load()
		l.mu.Lock()
		isWritten := l.disk.due == 0 && len(l.disk.next.changes) == 0
		l.mu.Unlock()
		return isWritten && !slices.ContainsFunc(c.nodes, func(n *testNode) bool { return n.machine.Durable() < posted.Index })
	})

	c.kill(voter)
	voter.durable = before
	var box mailbox
	voter.open(box.config(Config{Partial: true})).SetMembers(c.members(), 0)
	c.settle(c.nodes...)
	if _, synced := box.contents(); len(synced) < len(c.nodes) {
		t.Fatalf("it has made only the parcels %v durable", synced)
	}
}

func TestALearnerNoticesAnEntryThatWasThinnedForAnother(t *testing.T) {
	whole := items{WithParcels([]byte("item"), []Parcel{{[]format.NodeID{1}, []byte("one")}, {[]format.NodeID{2}, []byte("two")}}), []byte("plain")}
	forFirst := thinned([]*pb.Entry{{Data: codec.Encode(&whole)}}, 1)
	for self, entry := range map[format.NodeID]*pb.Entry{1: forFirst[0], 2: thinned(forFirst, 2)[0]} {
		var got Delivery
		l := &Log{cfg: Config{Self: self, Unpack: func(d Delivery) { got = d }}}
		if bare := l.unpack(entry); fmt.Sprintf("%s", bare) != "[item plain]" || got.Secondhand != (self == 2) {
			t.Errorf("node %d got %s and %+v", self, bare, got)
		}
	}
}

func TestALearnerOfALargeClusterKeepsItsLogOnDisk(t *testing.T) {
	faketime.Test(t, testALearnerOfALargeClusterKeepsItsLogOnDisk)
}

func testALearnerOfALargeClusterKeepsItsLogOnDisk(t *testing.T) {
	faketime.Parallel(t)
	c := newCluster(t, 6, Config{relayFrom: 6, ReplaceAfter: neverReplace})
	learner := c.nodes[5]
	learner.save(10, 100)
	saved := c.oracle.newest().Index
	c.eventually("the learner writes", func() bool {
		l := learner.log.Load()
		l.mu.Lock()
		defer l.mu.Unlock()
		return l.disk.savedTo >= saved && l.disk.due == 0 && len(l.disk.next.changes) == 0
	})
	c.kill(c.nodes...)
	if last := learner.open(c.config).Tail(0, 0).LastIndex; last < saved {
		t.Fatalf("its log ends at %d, before %d", last, saved)
	}
}
