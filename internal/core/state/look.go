package state

import (
	"bytes"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/merkle"
)

// maxPageBytes ends a page of unusually large entries early.
const maxPageBytes = 1 << 20

// DirEntry is one entry of a listing.
type DirEntry struct {
	Tag   format.Tag
	Tree  format.Hash
	Value []byte // the entry, encoded: a listing may hold thousands
}

// Decode sets e to the entry, and returns it.
func (c *DirEntry) Decode(e *format.Entry) *format.Entry {
	*e = decodeEntry(c.Value)
	return e
}

// Answer is the answer to a query. It shares no memory with the tree.
type Answer struct {
	Status         format.Status
	Entry          format.Entry  // the root has none, and shows as an empty Dir entry
	Tree           format.Hash   // of a directory's children
	AncestorHashes []format.Hash // of the root and each ancestor that was reached; only a late read has fresh ones

	Children []DirEntry
	More     bool // children, links or tokens follow those given
	Visited  int  // the entries below the path that a Subtree has looked at

	Tip         *format.PlacedLink // the last link, if the path is in a protected directory
	Reservation format.Reservation // and who may make the next
	Queue       format.Queue       // for that turn; only a rehearsal looks
	Links       []format.PlacedLink

	Locks     []FoundLock
	Tokens    []format.TokenGrant
	TokenKeys format.WrappedKeys

	Usages []format.Usage

	DryRunResult format.Result // what the update would come to
	DryRunHash   format.Hash   // and the directory's hash after it
	Writes       bool          // whether it would write anywhere at all
	WritesIn     *format.Rule  // the protected directory that it would write in, if any
}

// Query answers a query. The answer holds if w ends without an error.
func (s *State) Query(w *merkle.Walk, q *format.Query) Answer { return s.query(w, q, true) }

// Visit goes wherever Look would, but leaves out the children: a server only
// has to prove them.
func (s *State) Visit(w *merkle.Walk, q *format.Query) Answer { return s.query(w, q, false) }

func (s *State) query(w *merkle.Walk, q *format.Query, children bool) Answer {
	f := Answer{Entry: format.Entry{Kind: format.Dir}}
	if q.Kind == format.Ping {
		return f
	}
	rule := s.Policy.Rule(q.Path)
	if rule.Chain > 0 {
		f.Tip, f.Reservation = s.link(w, rule.ID, 0), s.Reservation(w, rule.ID)
	}
	if q.Kind == format.Locks {
		f.Locks = s.findLocks(w, q)
	}
	if q.Kind == format.Tokens {
		f.Tokens, f.More = s.tokens(w, q)
	}
	if q.Kind == format.TokenKeys {
		f.TokenKeys = s.tokenKeys(w, q)
	}
	if q.Kind == format.Usages {
		f.Usages = s.usages(w, q)
	}
	if q.Kind == format.Subtree {
		visitWay(w, s.Files, q.Path)
	}
	dir := s.Files
	if len(q.Path) > 0 {
		parent, tag := split(q.Path)
		f.AncestorHashes = make([]format.Hash, 0, len(q.Path))
		if dir, f.Status = descend(w, dir, parent, &f.AncestorHashes); f.Status != format.OK {
			return f
		}
		leaf := child(w, dir, tag)
		if leaf == nil {
			f.Status = format.NotFound
			return f
		}
		f.Entry, dir = decodeEntry(bytes.Clone(w.Value(leaf))), leaf.Children()
		if f.Entry.Kind == format.Dir && !isDir(leaf) {
			f.Status = format.NotDir
			return f
		}
	} else {
		f.Entry.Subdirs = s.rootSubdirs(w)
	}
	f.Tree = dir.Hash()
	switch {
	case q.Kind == format.Stat, q.Kind == format.Locks:
	case f.Entry.Kind != format.Dir:
		f.Status = format.NotDir
	case q.Kind == format.List:
		f.list(w, dir, q, children)
	case q.Kind == format.Subtree && q.Limit > 0:
		f.visitSubtree(w, dir, q)
	case q.Kind == format.ChainLinks && f.Tip != nil:
		s.links(w, &f, q)
	case q.Kind == format.DryRun:
		if rule.Chain > 0 {
			f.Queue = s.Queue(w, rule)
		}
		ed := new(editor)
		f.DryRunResult = ed.edit(s, w, &q.Update, q.Stamp, nil)
		after, _ := descend(w, ed.root, q.Path, nil)
		f.DryRunHash = after.Hash()
		f.Writes = ed.wrote
		f.WritesIn = ed.protected
	}
	return f
}

// NeedsLateState reports whether a read must be answered from a state that holds its ticket. That is so in a
// protected directory, where a writer's view has to hold the ticket of every read that missed his link.
// It is also so for whatever reads the registry, or another path than its own, since touch lists say nothing of those.
func (p *Policy) NeedsLateState(queries []format.Query) bool {
	for i := range queries {
		switch queries[i].Kind {
		case format.Ping:
		case format.Stat, format.List, format.Subtree:
			if p.Rule(queries[i].Path).Chain > 0 {
				return true
			}
		default:
			return true
		}
	}
	return false
}

func (f *Answer) list(w *merkle.Walk, dir *merkle.Node, q *format.Query, keep bool) {
	count, size := 0, 0
	limit := w.Cost() + maxPageCost
	w.Range(dir, q.After, func(_ *merkle.Node, value []byte) bool {
		if f.More = count == int(q.Limit) || size > maxPageBytes || w.Cost() > limit; !f.More {
			count, size = count+1, size+len(value)
		}
		return !f.More
	})
	if !keep || count == 0 {
		return
	}
	f.Children = make([]DirEntry, 0, count)
	values := make([]byte, 0, size)
	w.RangeAgain(dir, q.After, func(leaf *merkle.Node, value []byte) bool {
		values = append(values, value...)
		f.Children = append(f.Children, DirEntry{leaf.Tag(), leaf.Children().Hash(), values[len(values)-len(value):]})
		return len(f.Children) < count
	})
}

func (s *State) links(w *merkle.Walk, f *Answer, q *format.Query) {
	limit := w.Cost() + maxPageCost
	for n := q.Since; n < f.Tip.Length; n++ {
		if f.More = len(f.Links) == int(q.Limit) || w.Cost() > limit; f.More {
			return
		}
		l := s.link(w, f.Tip.Rule, n+1)
		if l == nil {
			return
		}
		f.Links = append(f.Links, *l)
	}
}
