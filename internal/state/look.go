package state

import (
	"forkguard.dev/forkguard/internal/format"
	"forkguard.dev/forkguard/internal/tree"
)

// maxPageBytes ends a page of unusually large entries early.
const maxPageBytes = 1 << 20

// A Child is one entry of a listing.
type Child struct {
	Tag   format.Tag
	Entry format.Entry
	Tree  format.Hash
}

// Found is the answer to a query.
type Found struct {
	Status format.Status
	Entry  format.Entry  // the root has none, and shows as an empty Dir entry
	Tree   format.Hash   // of a directory's children
	Above  []format.Hash // the same for the root and each ancestor that was reached

	Children []Child
	More     bool // children or links follow those given

	Tip   *format.PlacedLink // the last link, if the path is in a protected directory
	Links []format.PlacedLink

	Rehearsal format.Result // what the update would come to
	Rehearsed format.Hash   // and the directory's hash after it
}

// Look answers a query. The answer holds if w ends without an error.
func (s *State) Look(w *tree.Walk, q *format.Query) Found {
	f := Found{Entry: format.Entry{Kind: format.Dir}}
	rule := s.Policy.Rule(q.Path)
	if rule.Chain > 0 {
		f.Tip = s.link(w, rule.ID, 0)
	}
	dir := s.Files
	if len(q.Path) > 0 {
		parent, tag := split(q.Path)
		f.Above = make([]format.Hash, 0, len(q.Path))
		if dir, f.Status = descend(w, dir, parent, &f.Above); f.Status != format.OK {
			return f
		}
		leaf := w.Get(dir, tag)
		if leaf == nil {
			f.Status = format.NotFound
			return f
		}
		f.Entry, dir = decodeEntry(w.Value(leaf)), leaf.Children()
	}
	f.Tree = dir.Hash()
	switch {
	case q.Ask == format.Stat:
	case f.Entry.Kind != format.Dir:
		f.Status = format.NotDir
	case q.Ask == format.List:
		f.list(w, dir, q)
	case q.Ask == format.Links && f.Tip != nil:
		s.links(w, &f, q)
	case q.Ask == format.Rehearse:
		var ed *editor
		ed, f.Rehearsal = s.edit(w, &q.Update, q.Stamp)
		after, _ := descend(w, ed.root, q.Path, nil)
		f.Rehearsed = after.HashSoFar()
	}
	return f
}

func (f *Found) list(w *tree.Walk, dir *tree.Node, q *format.Query) {
	size := 0
	w.Range(dir, q.After, func(leaf *tree.Node, value []byte) bool {
		if f.More = len(f.Children) == int(q.Limit) || size > maxPageBytes; f.More {
			return false
		}
		size += len(value)
		f.Children = append(f.Children, Child{leaf.Tag(), decodeEntry(value), leaf.Children().Hash()})
		return true
	})
}

func (s *State) links(w *tree.Walk, f *Found, q *format.Query) {
	for n := q.Since; n < f.Tip.Length; n++ {
		if f.More = len(f.Links) == int(q.Limit); f.More {
			return
		}
		l := s.link(w, f.Tip.Rule, n+1)
		if l == nil {
			return
		}
		f.Links = append(f.Links, *l)
	}
}
