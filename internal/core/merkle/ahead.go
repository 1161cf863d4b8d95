package merkle

import "forkguard.dev/forkguard/internal/core/format"

// Like hooks.go, this file is for servers.
//
// Most of a walk's time goes to opening stubs. That can be done ahead of it, for many paths at once and on several
// goroutines. What is opened so is not seen: it changes no result, no cost and no witness.

// A Way is what is left of a path that a walk is expected to take.
type Way struct {
	Tag  format.Tag  // that it looks for next
	rest format.Path // whose last name is most likely a file's
}

// WayTo returns that to a file, or to a name that may become one. The path is not empty.
func WayTo(path format.Path) Way {
	way := Way{rest: path}
	way.Enter()
	return way
}

// Enter moves on to the next name, and reports false if there is none.
func (way *Way) Enter() bool {
	if len(way.rest) == 0 {
		return false
	}
	if way.Tag, way.rest = way.rest[0], way.rest[1:]; len(way.rest) == 0 {
		way.Tag = way.Tag.File()
	}
	return true
}

// An Errand is to open a stub along some ways. No two that were planned together have a node in common.
type Errand struct {
	Stub  *Node
	Depth int
	Ways  []Way
}

// Writers choose their own paths, so a way is worth only this many nodes and steps, on average.
const stepsPerWay = 256

// Plan opens the part of a trie that more than some number of ways pass, and appends errands for the rest.
// w is recording, and root is one that it was given or will be. The errands keep the ways, and reorder them.
func (w *Walk) Plan(errands []Errand, root *Node, ways []Way, most int) []Errand {
	if root == nil || len(ways) == 0 {
		return errands
	}
	o := opener{room: w.arena, steps: stepsPerWay * len(ways), most: most, errands: errands}
	o.open(w.arena.copyOf(root), 0, ways)
	return o.errands
}

// Run does an errand, in one of its walk's Rooms. It leaves shut what cannot be read, and the walk will report that if it gets there.
func (e *Errand) Run(room *Arena) {
	o := opener{room: room, steps: stepsPerWay * len(e.Ways)}
	o.open(e.Stub, e.Depth, e.Ways)
}

type opener struct {
	room    *Arena
	steps   int // that it may still take
	most    int // ways in an errand
	errands []Errand
}

func (o *opener) open(n *Node, depth int, ways []Way) {
	for ; n != nil && len(ways) > 0 && o.steps > 0; o.steps-- {
		switch {
		case n.kind == kindBranch:
			left := partition(ways, depth)
			o.open(n.child[0], depth+1, ways[:left])
			n, depth, ways = n.child[1], depth+1, ways[left:]
		case n.IsLeaf():
			n, depth, ways = n.child[0], 0, enter(ways, &n.tag)
		case n.from == nil:
			return
		case len(ways) <= o.most && n.run.to == 0:
			o.errands = append(o.errands, Errand{n, depth, ways})
			return
		case haveOneTag(ways) && n.runTo(o.room, depth, &ways[0].Tag):
			o.steps -= int(n.run.to) - depth
			n, depth = n.child[0], int(n.run.to)
		case n.openStub(o.room, depth) != nil:
			return
		}
	}
}

// partition moves the ways that turn left at a depth to the front, and counts them.
func partition(ways []Way, depth int) (left int) {
	for i := range ways {
		if bit(&ways[i].Tag, depth) == 0 {
			ways[i], ways[left] = ways[left], ways[i]
			left++
		}
	}
	return left
}

// enter returns the ways that lead on through the leaf with a tag.
func enter(ways []Way, tag *format.Tag) []Way {
	inside := ways[:0]
	for _, way := range ways {
		if way.Tag == *tag && way.Enter() {
			inside = append(inside, way)
		}
	}
	return inside
}

func haveOneTag(ways []Way) bool {
	for i := 1; i < len(ways); i++ {
		if ways[i].Tag != ways[0].Tag {
			return false
		}
	}
	return true
}
