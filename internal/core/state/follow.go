package state

import (
	"math"
	"slices"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/merkle"
)

// ApplyWithin makes the changes of a successful update that lie inside dir, or are to its
// attributes, on a tree of files that need hold nothing else. It reports false if
// the result cannot be known from what that tree has.
func (s *State) ApplyWithin(by *format.Structure, dir format.Path) (*merkle.Node, bool) {
	var w merkle.Walk
	ed := &editor{walk: &w, policy: s.Policy, token: tokenOf(by), root: s.Files, time: by.Update.Time, limit: math.MaxInt}
	for i := range by.Update.Changes {
		c := &by.Update.Changes[i]
		inside := c.Path.Within(dir)
		if c.Action.HasTo() && c.To.Within(dir) != inside {
			return nil, false
		}
		if !inside && MayReachOtherNames(c) && (leadsToLinks(&w, ed.root, dir) || w.Err() != nil) {
			return nil, false
		}
		if !inside || c.Action == format.Check {
			continue
		}
		ed.stamp = format.NewStamp(by.Device, by.Counter, i)
		if ed.change(c) != format.OK || w.Err() != nil || len(ed.linked) > 0 {
			return nil, false
		}
	}
	return ed.root, true
}

// leadsToLinks reports whether a directory has a linked file anywhere below it.
func leadsToLinks(w *merkle.Walk, root *merkle.Node, dir format.Path) bool {
	parent, tag := split(dir)
	trie, _ := descend(w, root, parent, nil)
	leaf := w.Get(trie, tag)
	return leaf == nil || decodeEntry(w.Value(leaf)).Linked > 0
}

// Displaces reports whether a change can move or remove a directory that exists, or
// alter one of its ancestors.
func Displaces(c *format.Change, dir format.Path) bool {
	switch {
	case c.Action == format.Check, c.Action.Creates():
		return false
	case c.Action == format.SetAttr && slices.Equal(c.Path, dir):
		return false
	}
	return dir.Within(c.Path) || c.Action.Moves() && dir.Within(c.To)
}
