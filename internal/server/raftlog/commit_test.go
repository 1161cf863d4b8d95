package raftlog

import (
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"forkguard.dev/forkguard/internal/lab/faketime"
	"forkguard.dev/forkguard/internal/rpc/wire"
)

// A lone is a follower that hears only what the test gives it.
type lone struct {
	*Log
	node   *testNode
	lead   *peer
	others []*peer
	next   position // of the entry that it is to be given
}

func newLone(t *testing.T) *lone {
	c := newCluster(t, 5, Config{})
	c.nodes[0].save(1, 100)
	c.settle(c.nodes...)
	leader := c.leader()
	n := c.except(leader)[0]
	c.kill(c.except(leader, n)...) // first, or they could elect it, and its own entry would take the place of next
	c.kill(leader)
	c.eventually("it misses the leader", func() bool { return !n.status().HasLeader })
	c.isolate(n)
	l := &lone{Log: n.log.Load(), node: n}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.lead, l.next = l.peers[leader.ID], position{l.hard.term + 1, l.entries.last().index + 1}
	for _, other := range c.except(leader, n) {
		l.others = append(l.others, l.peers[other.ID])
	}
	return l
}

// give brings the entry from the leader, with the words of some voters before it,
// and then a question from one if it is not nil. It reports whether the entry
// is then committed, and whether the node would pass on its own word for it.
func (l *lone) give(e *pb.Entry, term uint64, words []*peer, asker *peer) (committed, told bool) {
	l.mu.Lock()
	for _, p := range words {
		l.handleMessage(p, message{syncedIndex: &position{term, l.next.index}})
	}
	if asker != nil {
		l.handleMessage(asker, message{recoveryRequest: &recoveryRequest{}})
	}
	last := l.entries.last()
	e.Term, e.Index = &l.next.term, &l.next.index
	l.handleMessage(l.lead, message{raft: &raftMessage{
		Type: pb.MsgApp.Enum(), Term: &l.next.term, LogTerm: &last.term, Index: &last.index, Entries: []*pb.Entry{e},
	}})
	l.synced = l.next
	l.unlock()
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.hard.commit == l.next.index, l.announced == l.next
}

func TestWhatAFollowerCounts(t *testing.T) {
	t.Parallel()
	change, _ := proto.Marshal(&pb.ConfChange{Type: pb.ConfChangeRemoveNode.Enum(), NodeId: new(raftID(9))})
	for _, c := range []struct {
		name            string
		words           []int // the leader is 0
		asker           int   // from 1
		oldTerm, change bool
		committed, told bool
	}{
		{name: "a quorum", words: []int{0, 1}, committed: true, told: true},
		{name: "too few", words: []int{0}, told: true},
		{name: "all but the leader", words: []int{1, 2, 3}},
		{name: "another term", words: []int{0, 1, 2, 3}, oldTerm: true},
		{name: "a change of voters", words: []int{0, 1, 2, 3}, change: true, told: true},
		{name: "the leader has restarted", words: []int{0, 1, 2, 3}, asker: 1},
		{name: "a follower has restarted", words: []int{0, 1}, asker: 2, told: true},
	} {
		faketime.Run(t, c.name, func(t *testing.T) {
			faketime.Parallel(t)
			l, e := newLone(t), new(pb.Entry)
			voters, term := append([]*peer{l.lead}, l.others...), l.next.term
			var words []*peer
			for _, i := range c.words {
				words = append(words, voters[i])
			}
			if c.oldTerm {
				term--
			}
			if c.change {
				e.Type, e.Data = pb.EntryConfChange.Enum(), change
			}
			committed, told := l.give(e, term, words, append([]*peer{nil}, voters...)[c.asker])
			if committed != c.committed || told != c.told {
				t.Errorf("committed: %v, told the others: %v", committed, told)
			}
		})
	}
}

// The end of a handshake can be held up, and so overtaken by the next process's.
func TestADeadProcessCannotBringItsWordBack(t *testing.T) {
	faketime.Test(t, testADeadProcessCannotBringItsWordBack)
}

func testADeadProcessCannotBringItsWordBack(t *testing.T) {
	faketime.Parallel(t)
	l := newLone(t)
	listener, err := faketime.Listen()
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	accepted := make(chan *wire.Conn)
	go wire.NewEndpoint(l.node.key, nil).Serve(t.Context(), listener, Services, func(conn *wire.Conn) {
		accepted <- conn
		<-t.Context().Done()
	})
	// say returns once the message was taken, or its connection refused.
	connect := func() (say func(message)) {
		out, err := wire.NewEndpoint(l.node.c.nodes[l.lead.id].key, nil).DialAny(t.Context(), listener.Addr().String(), serviceControl)
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { out.Close() })
		in := <-accepted
		return func(m message) {
			out.Send(kindProbe, &messages{m})
			go l.Serve(in)
			receive(out, wire.Nothing)
		}
	}
	dead, successor := connect(), connect()
	successor(message{recoveryRequest: &recoveryRequest{}})
	dead(message{syncedIndex: &l.next})
	if committed, told := l.give(new(pb.Entry), l.next.term, l.others[:1], nil); committed || told {
		t.Errorf("committed: %v, told the others: %v", committed, told)
	}
}

// Otherwise the old voters could hold the longest logs without knowing of the
// new one, whose vote they need if others die.
func TestNoEntryFollowsAChangeOfVotersUntilThatIsCommitted(t *testing.T) {
	faketime.Test(t, testNoEntryFollowsAChangeOfVotersUntilThatIsCommitted)
}

func testNoEntryFollowsAChangeOfVotersUntilThatIsCommitted(t *testing.T) {
	faketime.Parallel(t)
	l := newCluster(t, 3, Config{}).leader().log.Load()
	l.mu.Lock()
	defer l.unlock()
	l.proposeChange(pb.ConfChangeRemoveNode, 9)
	for l.raft.HasReady() {
		l.handleReady(l.raft.Ready())
	}
	if l.batch.add(make([]byte, 8)); l.proposeBatch() {
		t.Error("an entry was made")
	}
}
