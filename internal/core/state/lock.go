package state

import (
	"slices"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/merkle"
)

// Locks are advisory: they stand in the way of other locks, and never of updates.
// Those of one kind on one file share a record, which is found by the file's ID,
// so they stay through writes and renames.

// maxLocksBytes keeps that record within what one value of a trie may hold.
const maxLocksBytes = 16000

type locks []format.Lock

func (ls *locks) Code(c *codec.Coder) { codec.List(c, (*[]format.Lock)(ls), maxLocksBytes) }

// with returns a copy in which l replaces its owner's lock. One without ranges is left out.
func (ls locks) with(l format.Lock) locks {
	ls = slices.DeleteFunc(slices.Clone(ls), func(other format.Lock) bool { return other.HoldID == l.HoldID })
	if len(l.Ranges) > 0 {
		ls = append(ls, l)
	}
	return ls
}

func locksTag(kind format.HoldKind, file format.Stamp) format.Tag {
	return keyTag('k', codec.Func(func(c *codec.Coder) {
		kind.Code(c)
		codec.Uint(c, &file)
	}))
}

func (s *State) locks(w *merkle.Walk, kind format.HoldKind, file format.Stamp) (ls locks) {
	s.record(w, locksTag(kind, file), &ls)
	return ls
}

func (e *EpochBuilder) setLock(h *hold, l format.Lock) {
	tag := locksTag(h.kind, h.file)
	ls := e.locks(e.walk, h.kind, h.file).with(l)
	if len(ls) == 0 {
		e.removeRecord(tag)
	} else {
		e.setRecord(e.walk, tag, &ls)
	}
}

// conflictingLocks finds those in the way of a take. If the file's record would
// grow too large, they all are.
func (x *search) conflictingLocks(t *format.Acquire) {
	own := holdID(x.by, t.Serial)
	ls := x.locks(x.walk, t.Kind, t.File).with(format.Lock{HoldID: own, Ranges: t.Ranges})
	full := len(codec.Encode(&ls)) > maxLocksBytes
	for _, l := range ls {
		if _, conflicts := l.Conflict(t.Ranges...); l.HoldID != own && (conflicts || full) {
			x.add(l.HoldID)
		}
	}
}

// A FoundLock is a lock as a query finds it.
type FoundLock struct {
	format.Lock
	Renewed uint64 // the size of the history that ends with its last renewal
}

func (s *State) findLocks(w *merkle.Walk, q *format.Query) (found []FoundLock) {
	b := newBudget(w)
	for _, l := range s.locks(w, q.Lock, q.Stamp) {
		renewed := uint64(format.MaxHistory) // if it costs too much to find out, it counts as held
		if !b.halfSpent() {
			renewed = s.holders(w, l.Device).of(l.Incarnation).renewedAt(l.Serial)
		}
		found = append(found, FoundLock{l, renewed})
	}
	return found
}
