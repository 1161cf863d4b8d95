package triestore

import (
	"sync"
	"sync/atomic"

	"forkguard.dev/forkguard/internal/core/merkle"
)

// A lane hashes and stores new tries. Several can do so at once, if their tries have no part in common.
// What is stored, and so every hash, is the same however many there are.
type lane struct {
	store     *Store
	chunks               // as of its last visit to the arena
	row       row        // that it has to itself
	used      int        // bytes of that which the arena has yet to count
	pack      []byte     // under construction
	shortcuts []shortcut // of the commit under way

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

// gatherShortcuts returns those of a commit.
func (f *Store) gatherShortcuts() *[]shortcut {
	count := 0
	for i := range f.lanes {
		count += len(f.lanes[i].shortcuts)
	}
	all := make([]shortcut, 0, count)
	for i := range f.lanes {
		all = append(all, f.lanes[i].shortcuts...)
		f.lanes[i].shortcuts = f.lanes[i].shortcuts[:0]
	}
	return &all
}

// store writes what is new in a trie, in one lane.
func (f *Store) store(n *merkle.Node) ref {
	lanes := f.beginLanes(1)
	defer f.endLanes(lanes)
	return lanes[0].keep(n)
}

// partNodes is the most new branches and leaves that a lane takes at a time. It is what one or two updates make.
const partNodes = 64

// storeParts stores all but the tops of some tries, in several lanes. The caller's goroutine is one
// of them, and takes whatever the others do not get to. So it never waits for one to be scheduled.
func (f *Store) storeParts(tries []*merkle.Node, count int) {
	var parts []*merkle.Node
	for _, n := range tries {
		if f.findParts(n, &parts) <= partNodes {
			f.addPart(n, &parts)
		}
	}
	lanes := f.beginLanes(count)
	defer f.endLanes(lanes)
	var taken atomic.Int64
	var unstored sync.WaitGroup
	unstored.Add(len(parts))
	work := func(ln *lane) {
		for i := taken.Add(1) - 1; i < int64(len(parts)); i = taken.Add(1) - 1 {
			r := ln.keep(parts[i])
			parts[i].Hash()
			parts[i].SetRef(uint64(r))
			unstored.Done()
		}
	}
	for i := 1; i < min(count, len(parts)); i++ {
		go work(&lanes[i])
	}
	work(&lanes[0])
	unstored.Wait()
}

// findParts returns the number of new nodes in a trie. If that is more than partNodes, it has added the largest
// subtries with no more than that. It also opens the runs that need it, which a lane must not do.
func (f *Store) findParts(n *merkle.Node, parts *[]*merkle.Node) int {
	if n == nil || n.Ref() != 0 {
		return 0
	}
	var below [2]*merkle.Node
	if n.IsEditedRun() || n.IsLeaf() {
		below[0], _ = n.Child()
	} else {
		below[0], below[1] = n.Child()
	}
	sizes := [2]int{f.findParts(below[0], parts), f.findParts(below[1], parts)}
	steps, _ := n.Run()
	size := max(len(steps)/merkle.StepBytes, 1) + sizes[0] + sizes[1]
	for i := 0; i < len(below) && size > partNodes; i++ {
		if sizes[i] <= partNodes {
			f.addPart(below[i], parts)
		}
	}
	return size
}

// addPart leaves out a trie that is old, or so small that it may become part of a pack.
func (f *Store) addPart(n *merkle.Node, parts *[]*merkle.Node) {
	if n != nil && n.Ref() == 0 && f.count(n, packLeaves) > packLeaves {
		*parts = append(*parts, n)
	}
}
