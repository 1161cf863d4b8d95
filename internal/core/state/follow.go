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
	ed := &editor{walk: &w, policy: s.Policy, token: tokenOf(by), root: s.Files, time: by.Update.Time, limit: math.MaxInt, following: &dir}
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
		if ed.change(c) != format.OK || w.Err() != nil {
			return nil, false
		}
	}
	if len(by.Update.Changes) == 1 && len(ed.linked) > 0 {
		return nil, false // It may have left the other names alone: see releaseOrDetach.
	}
	return ed.root, true
}

// maxSearched bounds the entries that searchNames looks at. Beyond that, a read costs less.
const maxSearched = 4096

// searchNames finds all the names of a linked file with no registry, if they are all below dir.
func searchNames(root *merkle.Node, dir format.Path, file *format.Entry) (names []name, status format.Status) {
	searched := 0
	var search func(trie *merkle.Node, dir format.Path)
	search = func(trie *merkle.Node, dir format.Path) {
		// A part of the tree that is missing does no harm, as the count says when all are found.
		new(merkle.Walk).Range(trie, nil, func(leaf *merkle.Node, value []byte) bool {
			searched++
			switch e := decodeEntry(value); {
			case e.Linked > 0:
				search(leaf.Children(), append(slices.Clip(dir), leaf.Tag()))
			case e.ID == file.ID && e.Names == file.Names:
				names = append(names, name{path: append(slices.Clip(dir), leaf.Tag().Name()), entry: e})
			}
			return len(names) < int(file.Names) && searched < maxSearched
		})
	}
	trie, _ := descend(new(merkle.Walk), root, dir, nil)
	search(trie, dir)
	if len(names) != int(file.Names) {
		return nil, format.Invalid
	}
	return names, format.OK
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
