package raftlog

import (
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"forkguard.dev/forkguard/internal/core/codec"
)

// A position names an entry.
type position struct{ term, index uint64 }

func (p *position) Code(c *codec.Coder) {
	codec.Uint(c, &p.term)
	codec.Uint(c, &p.index)
}

// before is Raft's order of logs by their last entries.
func (p position) before(q position) bool {
	return p.term < q.term || p.term == q.term && p.index < q.index
}

// snapshotMeta stands for the entries that were compacted away. To Raft it is a
// snapshot; the Machine's state travels apart from it.
type snapshotMeta struct {
	position
	voters voterSet
}

func (b *snapshotMeta) Code(c *codec.Coder) {
	b.position.Code(c)
	b.voters.Code(c)
}

// entries is the log in memory. It runs ahead of the disk: what must not happen
// before a sync is held back by the disk's queue.
type entries struct {
	base snapshotMeta
	list []*pb.Entry // elements are never overwritten, so slices can be shared
	size int
}

// sizeOf is roughly the memory that entries take.
func sizeOf(list ...*pb.Entry) (size int) {
	for _, e := range list {
		size += len(e.Data) + 160
	}
	return size
}

func (s *entries) last() position { return s.at(s.base.index + uint64(len(s.list))) }

// at returns the position of the base or of an entry that is held.
func (s *entries) at(index uint64) position {
	if index == s.base.index {
		return s.base.position
	}
	return position{s.list[index-s.base.index-1].GetTerm(), index}
}

// has reports whether p is the base or an entry that is held.
func (s *entries) has(p position) bool {
	return s.base.index <= p.index && p.index <= s.last().index && s.at(p.index) == p
}

// after returns the entries in (from, to], at least one but otherwise at most
// limit bytes of them.
func (s *entries) after(from, to, limit uint64) []*pb.Entry {
	list := s.list[from-s.base.index : to-s.base.index]
	var size uint64
	for i, e := range list {
		if size += uint64(sizeOf(e)); size > limit && i > 0 {
			return list[:i:i]
		}
	}
	return slices.Clip(list)
}

// put adds consecutive entries, in place of any at or after the first of them.
func (s *entries) put(list []*pb.Entry) {
	if len(list) == 0 {
		return
	}
	if kept := list[0].GetIndex() - s.base.index - 1; kept < uint64(len(s.list)) {
		s.size -= sizeOf(s.list[kept:]...)
		s.list = slices.Clip(s.list[:kept])
	}
	s.list = append(s.list, list...)
	s.size += sizeOf(list...)
}

// compact drops entries up to index at most, until keep bytes are left.
func (s *entries) compact(index uint64, keep int) {
	for s.base.index < index && s.size > keep {
		e := s.list[0]
		s.base.voters, _ = s.base.voters.after(e)
		s.base.position = position{e.GetTerm(), e.GetIndex()}
		s.list, s.size = s.list[1:], s.size-sizeOf(e)
	}
	s.list = slices.Clone(s.list)
}

// storage shows the log to Raft.
type storage struct {
	*entries
	initial hardState
}

func (s storage) InitialState() (*pb.HardState, *pb.ConfState, error) {
	h := s.initial
	return &pb.HardState{Term: &h.term, Vote: &h.vote, Commit: &h.commit}, s.base.voters.confState(), nil
}

func (s storage) Entries(lo, hi, limit uint64) ([]*pb.Entry, error) {
	if lo <= s.base.index {
		return nil, raft.ErrCompacted
	}
	return s.after(lo-1, hi-1, limit), nil
}

func (s storage) Term(index uint64) (uint64, error) {
	switch {
	case index < s.base.index:
		return 0, raft.ErrCompacted
	case index > s.last().index:
		return 0, raft.ErrUnavailable
	}
	return s.at(index).term, nil
}

func (s storage) FirstIndex() (uint64, error)     { return s.base.index + 1, nil }
func (s storage) LastIndex() (uint64, error)      { return s.last().index, nil }
func (s storage) Snapshot() (*pb.Snapshot, error) { return s.base.snapshot(), nil }

func (b snapshotMeta) snapshot() *pb.Snapshot {
	return &pb.Snapshot{
		Data:     codec.Encode(&b),
		Metadata: &pb.SnapshotMetadata{Index: &b.index, Term: &b.term, ConfState: b.voters.confState()},
	}
}
