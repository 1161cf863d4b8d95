package merkle

import (
	"slices"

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

// TakeRef returns Ref, and makes it 0.
func (n *Node) TakeRef() (ref uint64) {
	ref, n.ref = n.ref, 0
	return ref
}

// SetRef makes a new node stand for the place where it has been stored.
func (n *Node) SetRef(ref uint64) { n.ref = ref }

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
