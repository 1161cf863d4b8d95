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

// A Runner is a Source that can pass many branches at once. Most walks follow a
// single tag through a directory, and then need no nodes on the way.
type Runner interface {
	// Run follows a tag from a stub for as long as there are branches, and returns what is there.
	// It appends to beside the hash of each side that it passes by: none, if it cannot run.
	Run(r *Arena, stub *Node, depth int, tag format.Tag, beside []byte) (*Node, []byte)
}

const hashBytes = len(format.Hash{})

// A run is the depths between which a walk has followed the tag in a stub that is still
// shut. The stub's child[0] is where that led, and its data are the hashes beside the way.
type run struct{ from, to uint8 }

// skip returns the furthest node on the way to a tag that needs no opening.
func (w *Walk) skip(n *Node, depth int, tag format.Tag) (*Node, int) {
	if n != nil && n.kind == kindStub && n.room != w.arena {
		n = w.arena.copyOf(n)
	}
	if n == nil || n.kind != kindStub {
		return n, depth
	}
	if runner, ok := n.from.(Runner); ok && n.run.to == 0 {
		end, beside := runner.Run(w.arena, n, depth, tag, w.arena.beside)
		passed := beside[len(w.arena.beside):]
		w.arena.beside = beside
		if count := len(passed) / hashBytes; count > 0 {
			n.run, n.tag, n.child[0], n.data = run{uint8(depth), uint8(depth + count)}, tag, end, passed
			w.recorded += count * branchCost
		}
	}
	if n.run.to == 0 || n.tag != tag {
		return n, depth
	}
	return n.child[0], int(n.run.to)
}

// openStub hands what is left of the stub's run, if it has one, to a child.
func (n *Node) openStub(depth int) error {
	rest, end := run{n.run.from + 1, n.run.to}, n.child[0]
	if err := n.from.Open(n.room, n, depth); err != nil || rest.to == 0 {
		return err
	}
	next := &n.child[bit(&n.tag, depth)]
	if n.run = (run{}); rest.from == rest.to {
		*next = end
	} else {
		(*next).run, (*next).tag, (*next).child[0], (*next).data = rest, n.tag, end, n.data[hashBytes:]
	}
	return nil
}

// appendRun writes the branches of a run, as if each had been opened.
func (n *Node) appendRun(b []byte) []byte {
	var room [16]*format.Hash
	right := room[:0]
	for i := range int(n.run.to - n.run.from) {
		h := (*format.Hash)(n.data[i*hashBytes:])
		if b = append(b, byte(kindBranch)); bit(&n.tag, int(n.run.from)+i) == 1 {
			b = appendShut(b, h)
		} else {
			right = append(right, h)
		}
	}
	b = n.child[0].appendSeen(b)
	for _, h := range slices.Backward(right) {
		b = appendShut(b, h)
	}
	return b
}

// Ref returns where its source keeps a stub, even one that has been opened. Of
// any other node it is 0.
func (n *Node) Ref() uint64 { return n.ref }

// TakeRef returns Ref, and makes it 0.
func (n *Node) TakeRef() (ref uint64) {
	ref, n.ref = n.ref, 0
	return ref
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
