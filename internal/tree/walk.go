package tree

import (
	"bytes"
	"cmp"
	"errors"

	"forkguard.dev/forkguard/internal/format"
)

// ErrMissing means that a witness lacks a part that was needed.
var ErrMissing = errors.New("the proof leaves out a part that is needed")

// A Loader fetches the trie that a stub stands for, already hashed.
type Loader func(ref []byte, h format.Hash) (*Node, error)

// A Walk reads and edits tries. If it meets a part that is not there it goes on
// as if that were empty, and nothing it returned may be used unless Err is nil.
// The zero value is ready to use.
type Walk struct {
	Load Loader

	seen *record
	err  error
	read int
}

// BytesRead returns the total length of what Value has returned.
func (w *Walk) BytesRead() int { return w.read }

// Err returns the first failure to find a part.
func (w *Walk) Err() error { return w.err }

// open returns the branch or leaf that n is, at a depth in its trie.
func (w *Walk) open(n *Node, depth int) *Node {
	if n == nil || !n.hashed { // what the walk has made itself is in no witness
		return n
	}
	inside := n
	if n.kind == kindStub || n.kind == kindPack {
		if inside = w.seen.get(n).inside; inside == nil {
			inside = w.open(w.expand(n, depth), depth)
		}
	}
	if w.seen != nil {
		w.seen.at(n).inside = inside
	}
	return inside
}

func (w *Walk) expand(n *Node, depth int) *Node {
	switch {
	case n.kind == kindStub:
		return w.load(n)
	case w.seen == nil:
		// Some nodes may live on in an edited trie, and must not hold the rest.
		return n.unpack(depth, new(slab))
	}
	n = n.unpack(depth, &w.seen.nodes)
	n.sum(false)
	return n
}

func (w *Walk) load(stub *Node) (n *Node) {
	err := ErrMissing
	if w.Load != nil && stub.data != nil {
		n, err = w.Load(stub.data, stub.hash)
	}
	if w.err == nil {
		w.err = err
	}
	return n
}

// Get returns the leaf with a tag, or nil.
func (w *Walk) Get(n *Node, tag format.Tag) *Node { return w.get(n, 0, tag) }

func (w *Walk) get(n *Node, depth int, tag format.Tag) *Node {
	for ; ; depth++ {
		if n != nil && n.kind == kindPack && w.seen == nil {
			return n.packed(tag)
		}
		switch n = w.open(n, depth); {
		case n == nil:
			return nil
		case !n.isLeaf():
			n = n.child[bit(&tag, depth)]
		case n.tag == tag:
			return n
		default:
			return nil
		}
	}
}

// Alike reports whether two hashed tries hold the same at a path, with all that
// is below it, or both lack it. It goes down only as far as they differ.
func (w *Walk) Alike(a, b *Node, path format.Path) bool {
	for depth := 0; a.Hash() != b.Hash(); depth++ {
		if len(path) == 0 {
			return false
		}
		if w.isBranch(a, depth) && w.isBranch(b, depth) {
			side := bit(&path[0], depth)
			a, b = w.open(a, depth).child[side], w.open(b, depth).child[side]
			continue
		}
		a, b = w.get(a, depth, path[0]), w.get(b, depth, path[0])
		if a == nil || b == nil || len(path) == 1 || !a.IsDir() || !b.IsDir() {
			return a.Hash() == b.Hash()
		}
		a, b, path, depth = a.Children(), b.Children(), path[1:], -1
	}
	return true
}

// isBranch opens a pack only for a witness, which must show what a client that
// has no packs will look at.
func (w *Walk) isBranch(n *Node, depth int) bool {
	if n != nil && n.kind == kindPack && w.seen == nil {
		return false
	}
	n = w.open(n, depth)
	return n != nil && !n.isLeaf()
}

// Value returns the value of a leaf that w found.
func (w *Walk) Value(leaf *Node) []byte {
	if leaf.kind&flagClosed != 0 {
		w.err = ErrMissing
		return nil
	}
	if n := leaf.valued(); w.seen != nil && n.hashed {
		w.seen.at(n).whole = true
	}
	w.read += len(leaf.data)
	return leaf.data
}

// Set returns the trie n with leaf under tag, or without the tag if leaf is nil.
func (w *Walk) Set(n *Node, tag format.Tag, leaf *Node) *Node { return w.set(n, 0, &tag, leaf) }

func (w *Walk) set(n *Node, depth int, tag *format.Tag, leaf *Node) *Node {
	n = w.open(n, depth)
	if n == nil || n.isLeaf() && n.tag == *tag {
		return leaf
	}
	if depth == tagBits { // only in a trie whose leaves are out of place
		w.err = ErrMissing
		return nil
	}
	child := n.child
	if n.isLeaf() {
		child = [2]*Node{}
		child[bit(&n.tag, depth)] = n
	}
	side := bit(tag, depth)
	child[side] = w.set(child[side], depth+1, tag, leaf)
	if leaf == nil {
		// A leaf that is left alone moves up.
		for side, other := range child {
			if child[1-side] != nil {
				continue
			}
			if other = w.open(other, depth+1); other == nil || other.isLeaf() {
				return other
			}
		}
	}
	return new(Node).branch(child)
}

// Range visits, in order, the leaves whose tags come after a tag (all, if it
// is nil) with their values, until visit returns false. It must not keep the
// leaf.
func (w *Walk) Range(n *Node, after *format.Tag, visit func(leaf *Node, value []byte) bool) {
	w.rangeFrom(n, 0, after, visit)
}

func (w *Walk) rangeFrom(n *Node, depth int, after *format.Tag, yield func(*Node, []byte) bool) bool {
	if n != nil && n.kind == kindPack {
		// Sending a pack as it is saves hashing what is in it.
		if w.seen != nil {
			w.seen.at(n).whole = true
		}
		leaf := new(Node)
		for data := n.data; len(data) > 0; {
			if data, _ = cutLeaf(data, leaf); follows(leaf, after) && !yield(leaf, leaf.data) {
				return false
			}
		}
		return true
	}
	switch n = w.open(n, depth); {
	case n == nil:
		return true
	case n.isLeaf():
		return !follows(n, after) || yield(n, w.Value(n))
	case after != nil && bit(after, depth) == 1:
		return w.rangeFrom(n.child[1], depth+1, after, yield)
	}
	return w.rangeFrom(n.child[0], depth+1, after, yield) && w.rangeFrom(n.child[1], depth+1, nil, yield)
}

func follows(leaf *Node, after *format.Tag) bool {
	return after == nil || bytes.Compare(leaf.tag[:], after[:]) > 0
}

// Diff visits, in order, each tag whose leaf differs between two hashed tries,
// with nil for the side that lacks it. Its cost follows what changed.
func (w *Walk) Diff(before, after *Node, visit func(before, after *Node)) {
	Compare([2]*Walk{w, w}, [2]*Node{before, after}, nil, func(a, b *Node) bool {
		visit(a, b)
		return true
	})
}

// Compare is Diff with a walk for each trie. Like Range, it starts after a tag
// and goes on until visit returns false.
func Compare(walks [2]*Walk, tries [2]*Node, after *format.Tag, visit func(a, b *Node) bool) {
	compare(walks, tries[0], tries[1], 0, after, visit)
}

func compare(w [2]*Walk, a, b *Node, depth int, after *format.Tag, visit func(a, b *Node) bool) bool {
	if a == b || a != nil && b != nil && a.hashed && b.hashed && a.hash == b.hash {
		return true
	}
	a, b = w[0].open(a, depth), w[1].open(b, depth)
	switch {
	case a == nil && b == nil:
		return true
	case a == nil && b.isLeaf(), b == nil && a.isLeaf():
		return !follows(cmp.Or(a, b), after) || visit(a, b)
	case a.isLeaf() && b.isLeaf() && a.tag == b.tag:
		same := a.IsDir() == b.IsDir() && a.child[0].Hash() == b.child[0].Hash() && sameValue(a, b)
		return same || !follows(a, after) || visit(a, b)
	case depth == tagBits:
		w[0].err = ErrMissing
		return false
	}
	left, right := a.halves(depth), b.halves(depth)
	if after != nil && bit(after, depth) == 1 {
		return compare(w, left[1], right[1], depth+1, after, visit)
	}
	return compare(w, left[0], right[0], depth+1, after, visit) && compare(w, left[1], right[1], depth+1, nil, visit)
}

func sameValue(a, b *Node) bool {
	if (a.kind|b.kind)&flagClosed != 0 {
		return a.valueHash() == b.valueHash()
	}
	return bytes.Equal(a.data, b.data)
}

// halves returns what an opened node holds on each side of a depth.
func (n *Node) halves(depth int) (child [2]*Node) {
	if n.isLeaf() {
		child[bit(&n.tag, depth)] = n
	} else if n != nil {
		child = n.child
	}
	return child
}
