package state

import (
	"errors"
	"slices"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/merkle"
)

// PathVersions is what lies along a path. Every change that puts an entry somewhere
// gives it a version that is never used again. So if two states show the same
// trail to an entry, every state between them does.
type PathVersions struct {
	Above []format.Stamp // the version of each ancestor that was reached
	Child *Child         // nil if nothing is at the path
	// Blocked says that the last of Above is a file or a symlink, so nothing can be below it.
	Blocked bool
}

// A Child is an entry in its directory.
type Child struct {
	Tag   format.Tag
	Entry format.Entry
	Tree  format.Hash
}

func childOf(w *merkle.Walk, leaf *merkle.Node) *Child {
	if leaf == nil {
		return nil
	}
	return &Child{leaf.Tag(), decodeEntry(w.Value(leaf)), leaf.Children().Hash()}
}

// PathVersions follows a path that is not empty.
func (s *State) PathVersions(w *merkle.Walk, path format.Path) (t PathVersions) {
	dir := s.Files
	parent, tag := split(path)
	for _, step := range parent {
		leaf := ancestor(w, dir, step)
		if leaf == nil {
			return t
		}
		t.Above = append(t.Above, decodeEntry(w.Value(leaf)).Version)
		if !isDir(leaf) {
			t.Blocked = true
			return t
		}
		dir = leaf.Children()
	}
	t.Child = childOf(w, child(w, dir, tag))
	return t
}

// Version returns that of the entry, or 0 if there is none.
func (t PathVersions) Version() format.Stamp {
	if t.Child == nil {
		return 0
	}
	return t.Child.Entry.Version
}

// Equal reports whether two trails pass through the same versions.
func (t PathVersions) Equal(u PathVersions) bool {
	return t.Version() == u.Version() && slices.Equal(t.Above, u.Above)
}

// A Revision is a change that put something else at a path, or nothing.
type Revision struct {
	By     *format.Structure
	Change int
	Child  *Child
}

// MayCreate reports whether a change that succeeded can have put something at a
// path where there was nothing.
func MayCreate(c *format.Change, path format.Path) bool {
	if c.Action == format.HardLink {
		return slices.Equal(c.To, path)
	}
	if c.Action.Moves() {
		return path.Within(c.To) && !slices.Equal(c.Path, c.To)
	}
	return c.Action.Creates() && slices.Equal(c.Path, path)
}

var errReplayPath = errors.New("an epoch's updates do not lead to its tree")

// ReplayPath makes the next epoch's changes once more, one by one, and returns the
// revisions of a path in order. The epoch is taken as true, with its results.
//
// No result says whether a removal reached the file's other names, and the meter reads
// a little less here than it did in apply. So a removal that is costly is first taken to have
// stopped short, and then to have gone on. Honest nodes end an epoch after the first such.
func (s *State) ReplayPath(w *merkle.Walk, next *format.Header, counted []format.Counted, path format.Path) (revisions []Revision, last PathVersions, err error) {
	revisions, last, err = s.retrace(w, next, counted, path, MaxCost*3/4)
	if err == errReplayPath {
		return s.retrace(w, next, counted, path, 2*MaxCost)
	}
	return revisions, last, err
}

// retrace lets an update's only change cost so much, and any other change more than apply did.
func (s *State) retrace(w *merkle.Walk, next *format.Header, counted []format.Counted, path format.Path, aloneCost int) (revisions []Revision, last PathVersions, err error) {
	now := State{Files: s.Files, Registry: s.Registry, Policy: s.Policy}
	last = now.PathVersions(w, path)
	for i := range counted {
		by := &counted[i].Structure
		if counted[i].Result.Status != format.OK {
			continue
		}
		if by.Op == format.OpAmend {
			// An earlier amendment of this epoch was made here without its place, and so gave another hash.
			placed := *now.Policy
			if now.Policy != s.Policy {
				placed.Hash = by.Amendment.Prev
			}
			now.Policy, err = placed.Preview(by.Amendment)
			if err != nil {
				return nil, last, err
			}
		}
		ed := &editor{walk: w, policy: now.Policy, token: tokenOf(by), root: now.Files, time: by.Update.Time}
		ed.singleChange = len(by.Update.Changes) == 1
		ed.records.Registry = now.Registry
		for j := range by.Update.Changes {
			c := &by.Update.Changes[j]
			ed.stamp = format.NewStamp(by.Device, by.Counter, j)
			ed.linked = nil
			ed.limit = w.Cost() + 2*MaxCost
			if ed.singleChange {
				ed.limit = w.Cost() + aloneCost
			}
			if ed.change(c) != format.OK {
				return nil, last, errReplayPath
			}
			now.Files = ed.root
			now.Registry = ed.records.Registry
			if path.Within(c.Path) || MayCreate(c, path) || slices.ContainsFunc(ed.linked, path.Within) {
				before := last.Version()
				if last = now.PathVersions(w, path); last.Version() != before {
					revisions = append(revisions, Revision{by, j, last.Child})
				}
			}
		}
	}
	if now.Files.Hash() != next.Files {
		return nil, last, errReplayPath
	}
	return revisions, last, nil
}

// A Difference is what two states hold under one name. Either side may be nil.
type Difference [2]*Child

const maxDifferences = 512

// Compare returns a page of the differences between a directory's entries in
// two states, in the order of their tags. A missing directory counts as empty.
func Compare(walks [2]*merkle.Walk, states [2]*State, dir format.Path, after *format.Tag) (page []Difference, more bool) {
	var tries [2]*merkle.Node
	for i, s := range states {
		tries[i], _ = descend(walks[i], s.Files, dir, nil)
	}
	merkle.Compare(walks, tries, after, func(a, b *merkle.Node) bool {
		if more = len(page) == maxDifferences; !more {
			page = append(page, Difference{childOf(walks[0], a), childOf(walks[1], b)})
		}
		return !more
	})
	return page, more
}
