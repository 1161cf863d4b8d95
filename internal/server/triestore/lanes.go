package triestore

import (
	"slices"

	"forkguard.dev/forkguard/internal/core/merkle"
	"forkguard.dev/forkguard/internal/sys/crew"
)

// A lane hashes and stores new tries. Several can do so at once, if their tries have no part in common.
// What is stored, and so every hash, is the same however many there are.
type lane struct {
	store  *Store
	chunks               // as of its last visit to the arena
	row    row           // that it has to itself
	used   int           // bytes of that which the arena has yet to count
	pack   []byte        // under construction
	room   *merkle.Arena // for the nodes of the commit under way

	_ [64]byte // so that no two share a line of the cache
}

// beginLanes returns so many. Nothing else may use the arena until endLanes.
func (f *Store) beginLanes(count int) []lane {
	for len(f.lanes) < count {
		f.lanes = append(f.lanes, lane{})
	}
	for i := range count {
		f.lanes[i].store, f.lanes[i].chunks = f, f.chunks
	}
	return f.lanes[:count]
}

func (f *Store) endLanes(lanes []lane) {
	for i := range lanes {
		f.used += lanes[i].used
		lanes[i].used = 0
	}
}

func (ln *lane) allocate(form, length int) ref {
	f := ln.store
	f.allocating.Lock()
	defer f.allocating.Unlock()
	r := f.allocate(form, length)
	ln.chunks = f.chunks
	return r
}

func (ln *lane) allocateBranch() ref {
	f := ln.store
	if ln.row.free == 0 {
		f.allocating.Lock()
		ln.row = f.branches.take(&f.chunks)
		ln.chunks = f.chunks
		f.allocating.Unlock()
	}
	ln.used += branchBytes
	return f.ref(kindBranch, branchBytes) | ref(ln.row.take())
}

// store writes what is new in a trie, in one lane.
func (f *Store) store(n *merkle.Node) ref {
	lanes := f.beginLanes(1)
	defer f.endLanes(lanes)
	return lanes[0].keep(n)
}

// partsPerLane is enough to even out their work, and leaves little above the parts.
const partsPerLane = 3

// storeParts stores all but the tops of some tries, and does some chores, in a lane for each room.
func (f *Store) storeParts(tries []*merkle.Node, rooms []*merkle.Arena, chores []func()) {
	lanes := f.beginLanes(len(rooms))
	defer f.endLanes(lanes)
	for i := range lanes {
		lanes[i].room = rooms[i]
	}
	var parts []*merkle.Node
	for _, n := range tries {
		if n != nil && len(lanes) > 1 {
			parts = lanes[0].appendParts(parts, n, max(n.Edits()/(partsPerLane*len(lanes)), 2))
		}
	}
	slices.SortFunc(parts, func(a, b *merkle.Node) int { return b.Edits() - a.Edits() })
	crew.Share(len(lanes), len(chores)+len(parts), func(lane, task int) {
		if task < len(chores) {
			chores[task]()
			return
		}
		part := parts[task-len(chores)]
		lanes[lane].keep(part)
		part.Hash()
	})
}

// appendParts appends the largest subtries that have had at most so many edits. It leaves out those that
// are old, or so small that they may become part of a pack.
func (ln *lane) appendParts(parts []*merkle.Node, n *merkle.Node, edits int) []*merkle.Node {
	switch {
	case n == nil || n.Ref() != 0 || ln.count(n, packLeaves) <= packLeaves:
		return parts
	case n.Edits() <= edits:
		return append(parts, n)
	}
	hasOneSide := n.IsEditedRun(ln.room) || n.IsLeaf()
	left, right := n.Child()
	if parts = ln.appendParts(parts, left, edits); hasOneSide {
		return parts
	}
	return ln.appendParts(parts, right, edits)
}
