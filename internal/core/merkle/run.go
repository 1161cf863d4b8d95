package merkle

import (
	"slices"

	"forkguard.dev/forkguard/internal/core/format"
)

// Like hooks.go, this file is for servers.
//
// Most of a path is shared with no other path of its walk. A recording walk passes such a stretch as a run, and makes
// no node for its branches, even to edit what lies below. A run is opened, a level at a time, only where another path leaves it.

// A Runner is a Source that can pass many branches at once.
type Runner interface {
	// Run follows a tag from a stub for as long as there are branches, and returns what is there.
	// It appends a step for each branch: none, if it cannot run.
	Run(r *Arena, stub *Node, depth int, tag format.Tag, steps []byte) (*Node, []byte)
}

// StepBytes is the length of a step: the hash of the side that a run passes by, and two words for its source.
const StepBytes = len(format.Hash{}) + 16

// A run is the depths between which a walk has followed the tag in a stub that is still shut. The stub's child[0]
// is where that led, and its data are the steps. An edited run is the same with another child[0], and has that stub as child[1].
type run struct{ from, to uint8 }

// runTo returns w's own copy of n, and whether that has a run towards a tag, which then counts as followed.
func (w *Walk) runTo(n *Node, depth int, tag *format.Tag) (*Node, bool) {
	if !w.recording || n == nil || n.kind != kindStub && n.kind != kindEditedRun {
		return n, false
	}
	if n.room != w.arena {
		n = w.arena.copyOf(n)
	}
	if !n.runTo(w.arena, depth, tag) {
		return n, false
	}
	if !n.whole {
		n.whole = true
		w.recorded += int(n.run.to-n.run.from) * branchCost
	}
	return n, true
}

// runTo gives a stub a run, unless it has one, and reports whether that leads towards a tag.
func (n *Node) runTo(r *Arena, depth int, tag *format.Tag) bool {
	if n.run.to > 0 {
		return n.tag == *tag
	}
	if runner, ok := n.from.(Runner); ok && n.kind == kindStub {
		end, steps := runner.Run(r, n, depth, *tag, r.steps)
		passed := steps[len(r.steps):]
		r.steps = steps
		if count := len(passed) / StepBytes; count > 0 {
			n.run, n.tag, n.child[0], n.data = run{uint8(depth), uint8(depth + count)}, *tag, end, passed
		}
	}
	return n.run.to > 0
}

// isFollowed is false of a run that has only been made ahead of its walk.
func (n *Node) isFollowed() bool { return n.run.to > 0 && n.whole }

// withEnd returns a run with another trie at its end.
func (n *Node) withEnd(r *Arena, end *Node) *Node {
	edited := r.new()
	edited.kind, edited.run, edited.tag, edited.data = kindEditedRun, n.run, n.tag, n.data
	edited.whole, edited.edits = true, n.editsAfter()
	edited.child = [2]*Node{end, n}
	if n.kind == kindEditedRun {
		edited.child[1] = n.child[1]
	}
	return edited
}

// openStub hands what is left of the stub's run, if it has one, to a child.
func (n *Node) openStub(r *Arena, depth int) error {
	rest, end := run{n.run.from + 1, n.run.to}, n.child[0]
	if err := n.from.Open(r, n, depth); err != nil || rest.to == 0 {
		return err
	}
	next := &n.child[bit(&n.tag, depth)]
	if n.run, n.seen = (run{}), n.whole; rest.from == rest.to {
		*next = end
	} else {
		(*next).run, (*next).tag, (*next).child[0], (*next).data = rest, n.tag, end, n.data[StepBytes:]
		(*next).whole = n.whole
	}
	return nil
}

func (w *Walk) openEditedRun(n *Node, depth int) *Node {
	old := w.open(n.child[1], depth)
	if old == nil {
		return nil
	}
	n = w.arena.adopt(n)
	n.unfold(w.arena, old)
	return n
}

// unfold turns an edited run into its first branch, given the branch that it had before.
func (n *Node) unfold(r *Arena, old *Node) {
	side, rest, next := bit(&n.tag, int(n.run.from)), run{n.run.from + 1, n.run.to}, n.child[0]
	if rest.from < rest.to {
		next = n.withEnd(r, next)
		next.edits = n.edits
		next.run, next.data, next.child[1] = rest, n.data[StepBytes:], old.child[side]
	}
	n.kind, n.run, n.child, n.seen = kindBranch, run{}, old.child, true
	n.child[side] = next
}

// appendRun writes the branches of a run, as if each had been opened.
func (n *Node) appendRun(b []byte) []byte {
	var room [16]*format.Hash
	right := room[:0]
	for i := range int(n.run.to - n.run.from) {
		h := (*format.Hash)(n.data[i*StepBytes:])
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

// Run returns the steps of a stub's run or of an edited one, and what they lead to. Any other node has none.
func (n *Node) Run() (steps []byte, end *Node) {
	if n.run.to == 0 {
		return nil, nil
	}
	return n.data, n.child[0]
}

// IsEditedRun reports whether n is some old branches, which have no nodes, with a new trie below them.
// It first makes a branch, in one of its walk's Rooms, of one whose old branches have been opened since.
func (n *Node) IsEditedRun(r *Arena) bool {
	if n.kind == kindEditedRun && !n.child[1].IsStub() {
		n.unfold(r, n.child[1])
	}
	return n.kind == kindEditedRun
}

// Climb hashes an edited run from its end up. It calls visit with each step, the side that the run takes there,
// and the hash of that side. It is for storing the run: the old stub then reports KeepsSides.
func (n *Node) Climb(visit func(step []byte, side int, below *format.Hash)) {
	n.child[1].fate = sidesKept
	n.climb(visit)
}

func (n *Node) climb(visit func(step []byte, side int, below *format.Hash)) {
	n.hash = n.child[0].Hash()
	for i := int(n.run.to-n.run.from) - 1; i >= 0; i-- {
		step, side := n.data[i*StepBytes:][:StepBytes], bit(&n.tag, int(n.run.from)+i)
		if visit != nil {
			visit(step, side, &n.hash)
		}
		var halves [2]*format.Hash
		halves[side], halves[1-side] = &n.hash, (*format.Hash)(step)
		n.hash = format.SumPair(format.DomainTrieBranch, halves[0], halves[1])
	}
	n.hashed = true
}

// KeepsSides reports whether all that a stub's run has passed by is part of a trie that was stored.
func (n *Node) KeepsSides() bool { return n.fate == sidesKept }
