package raftlog

import (
	"errors"
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/server/raftlog/wal"
)

// SeedIndex is where a seeded log starts. The Machine's Durable must be there, or at 0 if it lacks that state.
const SeedIndex = 1

const seedTerm = 1

// VotersToStart returns how many of a seeded log's voters must answer each other before it gets its first leader.
// The rest must be known to have been left behind.
func VotersToStart(voters int) int { return min(voters, (voters+1)/2+1) }

// Seed writes, in an empty dir, the log of a cluster that starts anew from a Machine's state. It looks compacted
// up to SeedIndex, and goes on with the given entries of a Tail, as committed. All nodes must be given the same.
// A node that lacks the state gets it from the leader, as it would in an old cluster.
func Seed(dir string, voters []format.NodeID, tail [][]byte) error {
	if len(voters) == 0 || len(voters) > MaxVoters {
		return errors.New("a log needs one to five voters")
	}
	w, err := wal.Open(dir, func([]byte) (uint64, error) { return 0, errors.New("there is a log already") })
	if err != nil {
		return err
	}
	r := seedRecord(voters, tail)
	return errors.Join(w.Append(codec.Encode(&r), r.lastIndex(), true), w.Close())
}

func seedRecord(voters []format.NodeID, tail [][]byte) record {
	base := snapshotMeta{position{seedTerm, SeedIndex}, voterSet{slices.Sorted(slices.Values(voters)), SeedIndex}}
	change := logChange{base: &base, reset: true}
	for i, data := range tail {
		change.entries = append(change.entries, &pb.Entry{Term: new(base.term), Index: new(base.index + 1 + uint64(i)), Data: data})
	}
	return record{hard: hardState{term: base.term, commit: base.index + uint64(len(tail))}, changes: []logChange{change}}
}

// FirstVoters returns the voters of a cluster that starts with the given nodes: the first five that are active.
func FirstVoters(nodes []format.Node) []format.NodeID { return foundingVoters(nodes).ids }

// A Tail is what a log holds beyond some node's state. Any of it may have been committed, and reported as
// saved, whatever this log knows of that. So a new log keeps it all.
type Tail struct {
	// Fits says that the log goes on from that state.
	Fits bool
	// Unreachable says that the log starts after that state, so that its entries cannot be applied to it.
	Unreachable bool
	// Entries are those with items, if the log fits.
	Entries [][]byte
	// LastTerm and LastIndex are where the log ends.
	LastTerm, LastIndex uint64
}

// Outranks reports whether t is to be kept rather than u. As in an election, the log that ends in
// the later term has whatever was committed of the other.
func (t Tail) Outranks(u Tail) bool {
	return t.Fits && (!u.Fits || position{u.LastTerm, u.LastIndex}.before(position{t.LastTerm, t.LastIndex}))
}

// Tail returns what follows the entry at index. The term is that entry's, or 0 if that is not known.
func (l *Log) Tail(index, term uint64) Tail {
	l.mu.Lock()
	defer l.mu.Unlock()
	last := l.entries.last()
	t := Tail{LastTerm: last.term, LastIndex: last.index, Unreachable: index < l.entries.base.index}
	if t.Unreachable || index > last.index {
		return t
	}
	// A state has only committed entries, and so agrees with all that this log knows to be committed.
	agrees := index == l.entries.base.index || term == 0 && index <= l.hard.commit
	t.Fits = agrees || l.entries.at(index).term == term
	for _, e := range l.entries.list[index-l.entries.base.index:] {
		if t.Fits && len(itemsOf(e)) > 0 {
			t.Entries = append(t.Entries, e.Data)
		}
	}
	return t
}

// itemsOf returns the items of an ordinary entry, and none for any other.
func itemsOf(e *pb.Entry) (it items) {
	if e.GetType() != pb.EntryNormal || codec.Decode(e.Data, &it) != nil {
		return nil
	}
	return it
}

// Freeze stops the log for good, and returns once the Machine is left alone. Its Status says why, and Tail still works.
func (l *Log) Freeze(why string) {
	l.mu.Lock()
	l.refuse(why)
	l.unlock()
	l.running.Wait()
}
