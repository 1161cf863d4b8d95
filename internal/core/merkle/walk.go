package merkle

import (
	"bytes"
	"cmp"
	"errors"

	"forkguard.dev/forkguard/internal/core/format"
)

// ErrMissing means that a witness lacks a part that was needed.
var ErrMissing = errors.New("the proof leaves out a part that is needed")

// A Walk reads and edits tries. If it meets a part that is not there it goes on
// as if that were empty, and nothing it returned may be used unless Err is nil.
// The zero value is ready to use.
type Walk struct {
	arena     *Arena
	recording bool
	err       error
	cost      int
	recorded  int // see Recorded
}

// Record makes a new walk remember what it looks at, for Witness. It does so
// on its own copies of the nodes, in a borrowed room: call Release afterwards.
func (w *Walk) Record() { w.arena, w.recording = Borrow(), true }

// Release ends the recording, and the life of every trie, leaf and value that
// w has returned.
func (w *Walk) Release() {
	w.arena.Release()
	w.arena, w.recording = nil, false
}

// Recorded estimates the bytes of a recording walk's witness so far. Unlike Cost, it counts what is
// passed twice only once, and it need not be the same on every machine.
func (w *Walk) Recorded() int { return w.recorded }

// Err returns the first failure to find a part.
func (w *Walk) Err() error { return w.err }

// open returns the branch or leaf that n is, at a depth in its trie.
func (w *Walk) open(n *Node, depth int) *Node {
	if n == nil || w.hasOpened(n) {
		return n
	}
	return w.openAnew(n, depth)
}

func (w *Walk) hasOpened(n *Node) bool { return n.seen && n.room == w.arena }

func (w *Walk) openAnew(n *Node, depth int) *Node {
	switch {
	case n.kind == kindEditedRun:
		return w.openEditedRun(n, depth)
	case n.kind == kindStub && n.from == nil:
		w.err = cmp.Or(w.err, ErrMissing)
		return nil
	case n.kind != kindStub && !w.recording:
		return n
	case w.arena == nil:
		w.arena = new(Arena)
	}
	if n.room != w.arena {
		if !n.hashed { // a new leaf is in no witness
			return n
		}
		n = w.arena.copyOf(n)
	}
	if !n.isFollowed() { // runTo has counted a run's branches
		w.recorded += branchCost
	}
	if n.kind == kindStub {
		if err := n.openStub(n.room, depth); err != nil {
			w.err = cmp.Or(w.err, err)
			return nil
		}
	}
	if w.recording {
		n.child[0], n.child[1], n.seen = w.arena.adopt(n.child[0]), w.arena.adopt(n.child[1]), true
	}
	return n
}

// Get returns the leaf with a tag, or nil.
func (w *Walk) Get(n *Node, tag format.Tag) *Node { return w.get(n, 0, tag) }

func (w *Walk) get(n *Node, depth int, tag format.Tag) *Node {
	for ; ; depth++ {
		if n != nil && !w.hasOpened(n) {
			var runs bool
			if n, runs = w.runTo(n, depth, &tag); runs {
				n, depth = n.child[0], int(n.run.to)-1
				continue
			}
			n = w.open(n, depth)
		}
		if n == nil || n.IsLeaf() {
			break
		}
		n = n.child[bit(&tag, depth)]
	}
	w.cost += depth*branchCost + leafCost
	if n == nil || n.tag != tag {
		return nil
	}
	return n
}

// Value returns the value of a leaf that w found.
func (w *Walk) Value(leaf *Node) []byte {
	if leaf.kind&flagClosed != 0 {
		w.err = ErrMissing
		return nil
	}
	if n := leaf.valued(); w.recording && n.room == w.arena && !n.whole {
		n.whole = true
		w.recorded += leafCost + len(leaf.data)
	}
	w.cost += len(leaf.data)
	return leaf.data
}

// Set returns the trie n with leaf under tag, or without the tag if leaf is nil.
func (w *Walk) Set(n *Node, tag format.Tag, leaf *Node) *Node {
	w.cost += 2 * leafCost // a removal looks at a sibling too
	return w.set(n, 0, &tag, leaf)
}

func (w *Walk) set(n *Node, depth int, tag *format.Tag, leaf *Node) *Node {
	if n != nil && leaf != nil && !w.hasOpened(n) { // a removal may take branches away
		var runs bool
		if n, runs = w.runTo(n, depth, tag); runs {
			w.cost += (int(n.run.to) - depth) * branchCost
			return n.withEnd(w.arena, w.set(n.child[0], int(n.run.to), tag, leaf))
		}
	}
	w.cost += branchCost
	n = w.open(n, depth)
	if n == nil || n.IsLeaf() && n.tag == *tag {
		return leaf
	}
	if depth == tagBits { // only in a trie whose leaves are out of place
		w.err = ErrMissing
		return nil
	}
	child := [2]*Node{n.child[0], n.child[1]}
	if n.IsLeaf() {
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
			if other = w.open(other, depth+1); other == nil || other.IsLeaf() {
				return other
			}
		}
	}
	edited := w.arena.branch(child[0], child[1])
	edited.seen = w.recording // what is below it has been adopted, or is new
	edited.edits = n.editsAfter()
	return edited
}

// Buffer returns an empty slice with room for so many bytes, which lasts as long as w's tries.
func (w *Walk) Buffer(size int) []byte { return w.arena.bytes(size) }

// Leaf is like the function of that name, and lasts as long as w's tries.
func (w *Walk) Leaf(tag format.Tag, value []byte) *Node { return w.made(w.arena.Leaf(tag, value)) }

// Dir is like the function of that name, and lasts as long as w's tries.
func (w *Walk) Dir(tag format.Tag, value []byte, children *Node) *Node {
	return w.made(w.arena.dir(tag, value, children))
}

// made marks a new leaf, which is in no witness.
func (w *Walk) made(leaf *Node) *Node {
	if w.recording {
		leaf.child[0], leaf.seen, leaf.valued().whole = w.arena.adopt(leaf.child[0]), true, true
	}
	return leaf
}

// WithChildren returns a directory's leaf with another trie. It does not read
// the value, so a witness need not hold those of a path's ancestors.
func (w *Walk) WithChildren(dir, children *Node) *Node {
	n := w.arena.new()
	n.kind, n.tag, n.data, n.child[0], n.child[1] = dir.kind, dir.tag, dir.data, children, dir.child[1]
	n.edits = dir.editsAfter()
	return n
}

// Range visits, in order, the leaves whose tags come after a tag (all, if it
// is nil) with their values, until visit returns false.
func (w *Walk) Range(n *Node, after *format.Tag, visit func(leaf *Node, value []byte) bool) {
	w.rangeFrom(n, 0, after, visit)
}

// RangeAgain repeats a Range that w has just made, at no cost.
func (w *Walk) RangeAgain(n *Node, after *format.Tag, visit func(leaf *Node, value []byte) bool) {
	cost := w.cost
	w.rangeFrom(n, 0, after, visit)
	w.cost = cost
}

func (w *Walk) rangeFrom(n *Node, depth int, after *format.Tag, yield func(*Node, []byte) bool) bool {
	w.cost += branchCost
	switch n = w.open(n, depth); {
	case n == nil:
		return true
	case n.IsLeaf():
		w.cost += leafCost
		return !follows(n, after) || yield(n, w.Value(n))
	case after != nil && bit(after, depth) == 1:
		return w.rangeFrom(n.child[1], depth+1, after, yield)
	}
	return w.rangeFrom(n.child[0], depth+1, after, yield) && w.rangeFrom(n.child[1], depth+1, nil, yield)
}

func follows(leaf *Node, after *format.Tag) bool {
	return after == nil || bytes.Compare(leaf.tag[:], after[:]) > 0
}

// Compare visits, in order, each tag whose leaf differs between two hashed
// tries, with nil for the side that lacks it. Its cost follows what changed.
// Like Range, it starts after a tag and goes on until visit returns false.
func Compare(walks [2]*Walk, tries [2]*Node, after *format.Tag, visit func(a, b *Node) bool) {
	compare(walks, tries[0], tries[1], 0, after, visit)
}

func compare(w [2]*Walk, a, b *Node, depth int, after *format.Tag, visit func(a, b *Node) bool) bool {
	if a.Hash() == b.Hash() {
		return true
	}
	a, b = w[0].open(a, depth), w[1].open(b, depth)
	switch {
	case a == nil && b == nil:
		return true
	case a == nil && b.IsLeaf(), b == nil && a.IsLeaf():
		return !follows(cmp.Or(a, b), after) || visit(a, b)
	case a.IsLeaf() && b.IsLeaf() && a.tag == b.tag:
		return !follows(a, after) || visit(a, b)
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

// halves returns what an opened node holds on each side of a depth.
func (n *Node) halves(depth int) (child [2]*Node) {
	if n.IsLeaf() {
		child[bit(&n.tag, depth)] = n
	} else if n != nil {
		child = n.child
	}
	return child
}
