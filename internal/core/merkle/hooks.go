package merkle

import (
	"slices"
	"sync/atomic"

	"forkguard.dev/forkguard/internal/core/format"
)

// This file is for servers, which keep their tries in other forms. A client has
// no sources and records no walks, so it runs nothing in it.

// A Source turns a stub, at a depth in its trie, into what it stands for, by
// one of the Become methods. It makes any other nodes in r.
type Source interface {
	Open(r *Arena, stub *Node, depth int) error
}

// Ref returns where its source keeps a stub, even one that has been opened. Of
// any other node it is 0.
func (n *Node) Ref() uint64 { return n.ref }

// A fate is what a commit has done with a node.
type fate uint8

const (
	stored    fate = 1 + iota // it is part of the new version, with all below it
	sidesKept                 // see KeepsSides
)

// SetStored notes that n is part of a new version, and where that has it.
func (n *Node) SetStored(ref uint64) { n.ref, n.fate = ref, stored }

// IsStored reports whether SetStored has been called.
func (n *Node) IsStored() bool { return n.fate == stored }

// Edits returns about how many a new node has had below it, up to 255.
func (n *Node) Edits() int { return int(n.edits) }

func (n *Node) editsAfter() uint8 { return max(n.edits, n.edits+1) }

// Rooms returns one for each of so many goroutines that work on a recording walk's nodes, while the walk itself rests.
func (w *Walk) Rooms(count int) []*Arena {
	r := w.arena
	for len(r.helpers) < count {
		r.helpers = append(r.helpers, &Arena{borrowed: true, owner: r})
	}
	return r.helpers[:count]
}

// Edited visits, in order, each tag whose leaf a recording walk may have replaced, with nil for the side that lacks it.
// It is given the walk's own copy of a trie, and what was stored of the edits. It opens nothing, and reports false if it would have to.
func Edited(before, after *Node, visit func(before, after *Node)) bool {
	return edited(before, after, 0, visit)
}

func edited(a, b *Node, depth int, visit func(before, after *Node)) bool {
	isShut := func(n *Node) bool { return n != nil && (n.kind == kindStub || n.kind == kindEditedRun) }
	switch {
	case a == b:
		return true
	case b != nil && b.kind == kindEditedRun && b.child[1] == a && a.kind == kindStub:
		return edited(a.child[0], b.child[0], int(b.run.to), visit)
	case isShut(a), isShut(b):
		return false
	case a == nil && b.IsLeaf(), b == nil && a.IsLeaf(), a.IsLeaf() && b.IsLeaf() && a.tag == b.tag:
		visit(a, b)
		return true
	}
	left, right := a.halves(depth), b.halves(depth)
	return edited(left[0], right[0], depth+1, visit) && edited(left[1], right[1], depth+1, visit)
}

// IsStub reports whether n is a stub that has not been opened.
func (n *Node) IsStub() bool { return n.kind == kindStub }

// Child returns the two halves of a branch.
func (n *Node) Child() (left, right *Node) { return n.child[0], n.child[1] }

// LeafStub stands for a leaf in [Room.Build], where only the trie's hash is wanted.
func (r *Arena) LeafStub(tag format.Tag, h format.Hash) *Node {
	n := r.Stub(&h, nil, 0)
	n.tag = tag
	return n
}

// Branch returns the trie that has two halves.
func Branch(left, right *Node) *Node { return (*Arena)(nil).branch(left, right) }

// FillBranch opens a stub as a branch.
func (n *Node) FillBranch(left, right *Node) {
	n.kind, n.child[0], n.child[1] = kindBranch, left, right
}

// BecomeDir opens a stub as a directory's leaf. closed is a stub with the
// value's hash.
func (n *Node) BecomeDir(tag format.Tag, value []byte, closed, children *Node) {
	n.kind, n.tag, n.data, n.child[0], n.child[1] = kindLeaf|flagDir, tag, value, children, closed
}

// Become opens a stub as the like of another node.
func (n *Node) Become(like *Node) {
	n.kind, n.tag, n.data, n.child = like.kind, like.tag, like.data, like.child
}

// Opened returns w's own copy of a root, in which stubs are open as far as w
// has looked, or nil if it has not looked at all.
func (w *Walk) Opened(root *Node) *Node { return w.arena.copies[root] }

// A Lease keeps a source's memory from being reused.
type Lease interface{ End() }

// Borrowed reports whether r will be released.
func (r *Arena) Borrowed() bool { return r.borrowed }

// Hold has Release end a lease.
func (r *Arena) Hold(l Lease) { r.held = append(r.held, l) }

// Holds reports whether Hold was given l.
func (r *Arena) Holds(l Lease) bool { return slices.Contains(r.held, l) }

// Spares keep the rooms of one kind of large walk. In the common pool those would go to small
// walks or to the collector, and each large one would grow its room anew. The zero value is ready.
type Spares [2]atomic.Pointer[Arena]

// RecordIn is Record in a spare room, if there is one.
func (w *Walk) RecordIn(s *Spares) {
	for i := 0; i < len(s) && w.arena == nil; i++ {
		w.arena = s[i].Swap(nil)
	}
	if w.arena == nil {
		w.arena = Borrow()
	}
	w.arena.spares, w.recording = s, true
}

// keep reports whether s, which may be nil, has taken a room.
func (s *Spares) keep(r *Arena) bool {
	r.spares = nil
	for i := 0; s != nil && i < len(s); i++ {
		if s[i].CompareAndSwap(nil, r) {
			return true
		}
	}
	return false
}
