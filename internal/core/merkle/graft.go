package merkle

import (
	"bytes"
	"math/rand/v2"
	"unsafe"

	"forkguard.dev/forkguard/internal/core/format"
)

// A client's cache is a trie that has been put together from many witnesses. Parts
// are only ever joined where their hashes agree, so whatever can be read in it is
// what the trie with its root hash holds.
//
// A stub may keep an older version of its subtrie in child[0]. No walk sees that,
// but a later witness can bring back the parts of it that have not changed.

const nodeBytes = int(unsafe.Sizeof(Node{}))

// older returns n, or the older version that it keeps if it is a stub.
func (n *Node) older() *Node {
	if n != nil && n.kind == kindStub {
		return n.child[0]
	}
	return n
}

// Graft returns a copy of the hashed trie shown, on the heap, in which every part
// that known has too is open. It adds to size about how many bytes are new.
func Graft(shown, known *Node, size *int) *Node { return graft(shown, known, 0, size) }

func graft(shown, known *Node, depth int, size *int) *Node {
	if shown == nil {
		return nil
	}
	known = known.older()
	hasNoMore := shown.kind == kindStub || known != nil && known.kind == kindLeaf
	if hasNoMore && known.Hash() == shown.Hash() {
		return known
	}
	*size += nodeBytes
	n := &Node{kind: shown.kind, hash: shown.Hash(), hashed: true, tag: shown.tag}
	switch shown.kind {
	case kindStub:
		n.child[0] = known
	case kindBranch:
		for side, half := range known.halves(depth) {
			n.child[side] = graft(shown.child[side], half, depth+1, size)
		}
	default:
		n.graftLeaf(shown, findOlder(known, depth, &shown.tag), size)
	}
	return n
}

func (n *Node) graftLeaf(shown, known *Node, size *int) {
	var children *Node
	if known != nil {
		children = known.child[0]
	}
	n.child[0] = graft(shown.child[0], children, 0, size)
	if known != nil && known.kind&flagClosed == 0 && known.ValueHash() == shown.ValueHash() {
		n.kind &^= flagClosed
		n.data = known.data
		return
	}
	n.data = bytes.Clone(shown.data)
	*size += len(n.data)
}

// findOlder returns the leaf with a tag, in any version that n keeps, or nil.
func findOlder(n *Node, depth int, tag *format.Tag) *Node {
	for n = n.older(); n != nil && !n.IsLeaf() && depth < tagBits; depth++ {
		n = n.child[bit(tag, depth)].older()
	}
	if !n.IsLeaf() || n.tag != *tag {
		return nil
	}
	return n
}

// Older returns the directory's leaf at a path, in any version that the trie dir
// keeps, or nil. For the empty path it returns dir. It is good only for Graft.
func Older(dir *Node, path format.Path) *Node {
	n := dir
	for i := range path {
		n = findOlder(dir, 0, &path[i])
		if n == nil {
			return nil
		}
		dir = n.child[0]
	}
	return n
}

// Overlay returns the trie dir with leaf at a path, or with nothing there if leaf is
// nil. It makes up directories on the way, with the given value, and overwrites stubs.
// For the empty path it returns leaf. So only what is at that path can be relied on.
func Overlay(dir *Node, path format.Path, leaf *Node, value []byte) *Node {
	if len(path) == 0 {
		return leaf
	}
	if len(path) > 1 {
		var children *Node
		if parent := findOlder(dir, 0, &path[0]); parent != nil {
			children = parent.child[0]
		}
		leaf = Dir(path[0], value, Overlay(children, path[1:], leaf, value))
	}
	return overlay(dir, 0, &path[0], leaf)
}

func overlay(n *Node, depth int, tag *format.Tag, leaf *Node) *Node {
	n = n.older()
	if n == nil || depth == tagBits || n.IsLeaf() && n.tag == *tag {
		return leaf
	}
	child := n.halves(depth)
	side := bit(tag, depth)
	child[side] = overlay(child[side], depth+1, tag, leaf)
	return &Node{kind: kindBranch, child: child}
}

// Prune turns parts of a trie into stubs, in place and at random, until the rest
// takes no more bytes than the budget. It subtracts what is left from the budget.
func Prune(n *Node, budget *int) *Node {
	if n == nil {
		return nil
	}
	if *budget <= 0 {
		return Stub(n.Hash(), nil, 0)
	}
	*budget -= nodeBytes + len(n.data)
	first := 0
	if n.kind == kindBranch {
		first = rand.N(2)
	}
	n.child[first] = Prune(n.child[first], budget)
	if n.kind == kindBranch {
		n.child[1-first] = Prune(n.child[1-first], budget)
	}
	return n
}
