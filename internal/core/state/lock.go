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

// maxLockDepth bounds the paths in the records of locks, since one renewal may read all of a device's.
const maxLockDepth = 32

// lockPath returns the path for the record of a lock that a directory's rules allow, or nil if that has none.
// It ends with a blank name, so that the root's is not empty.
func (p *Policy) lockPath(dir format.Path) format.Path {
	if p.Settings.Apply < format.ApplyBars || len(dir) >= maxLockDepth {
		return nil
	}
	return slices.Concat(dir, format.Path{{}})
}

// mayLock reports whether the rules still let a device have a lock that it has taken.
func (p *Policy) mayLock(device format.DeviceID, h *hold, exclusive bool) bool {
	if !h.kind.IsLock() || len(h.path) == 0 {
		return true
	}
	dir, _ := split(h.path)
	return p.mayReadInside(device, dir) && (!exclusive || p.MayWrite(device, p.Rule(dir)))
}

// forbiddenLock returns the index of a lock that a renewal keeps though an amendment since the last has
// taken away the right to it, or -1. Its holder relies on it until its term ends, so it is left to run out.
func (e *EpochBuilder) forbiddenLock(s *format.Structure, b budget) int {
	p := e.Policy
	if p.Settings.Apply < format.ApplyBars {
		return -1
	}
	renewed := e.holders(e.walk, s.Device).of(s.Incarnation).renewed
	if p.LastAmendedIn()+1 < renewed {
		return -1
	}
	return slices.IndexFunc(s.Renewal.Keep, func(serial uint32) bool {
		var h hold
		id := holdID(s, serial)
		e.record(e.walk, holdTag(id), &h)
		if p.mayLock(s.Principal(), &h, h.writable) {
			return false
		}
		// If it costs too much to find out, it counts as exclusive.
		exclusive := b.halfSpent() || slices.ContainsFunc(e.locks(e.walk, h.kind, h.file), func(l format.Lock) bool {
			return l.HoldID == id && slices.ContainsFunc(l.Ranges, func(r format.Range) bool { return r.Exclusive })
		})
		return !p.mayLock(s.Principal(), &h, exclusive)
	})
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
