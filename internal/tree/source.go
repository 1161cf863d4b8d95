package tree

import (
	"slices"

	"forkguard.dev/forkguard/internal/format"
)

// This file is for servers, which keep their tries in other forms. A client
// calls nothing in it.

// A Source turns a stub, at a depth in its trie, into what it stands for, by
// one of the Become methods. It makes any other nodes in r.
type Source interface {
	Open(r *Room, stub *Node, depth int) error
}

// Ref returns that of a stub, even if it has been opened, or else 0.
func (n *Node) Ref() uint64 { return n.ref }

// TakeRef returns Ref, and makes it 0.
func (n *Node) TakeRef() (ref uint64) {
	ref, n.ref = n.ref, 0
	return ref
}

// IsStub reports whether n is a stub that has not been opened.
func (n *Node) IsStub() bool { return n.kind == kindStub }

// Sides returns the two halves of a branch.
func (n *Node) Sides() [2]*Node { return n.child }

// BecomeBranch opens a stub as a branch.
func (n *Node) BecomeBranch(left, right *Node) { n.kind, n.child = kindBranch, [2]*Node{left, right} }

// BecomeDir opens a stub as a directory's leaf. closed is a stub with the
// value's hash.
func (n *Node) BecomeDir(tag format.Tag, value []byte, closed, children *Node) {
	n.kind, n.tag, n.data, n.child = kindLeaf|flagDir, tag, value, [2]*Node{children, closed}
}

// Become opens a stub as the like of another node.
func (n *Node) Become(like *Node) {
	n.kind, n.tag, n.data, n.child = like.kind, like.tag, like.data, like.child
}

// Opened returns w's own copy of a root, in which stubs are open as far as w
// has looked, or nil if it has not looked at all.
func (w *Walk) Opened(root *Node) *Node { return w.room.copies[root] }

// A Lease keeps a source's memory from being reused.
type Lease interface{ End() }

// Borrowed reports whether r will be released.
func (r *Room) Borrowed() bool { return r.borrowed }

// Hold has Release end a lease.
func (r *Room) Hold(l Lease) { r.held = append(r.held, l) }

// Holds reports whether Hold was given l.
func (r *Room) Holds(l Lease) bool { return slices.Contains(r.held, l) }
