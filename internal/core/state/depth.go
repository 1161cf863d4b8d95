package state

import (
	"math"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/merkle"
)

// No entry is ever more than format.MaxDepth names from the root. A path cannot
// be longer, so only the rename of a directory could break that rule. To judge one
// without visiting all that it moves, each directory's entry has a Height that is
// never less than the levels of directories below it. It rises when they come, and
// does not fall when they go. So a rename that seems too deep is measured.

// measureCost is charged for each directory that a rename has to look into.
const measureCost = 4 << 10

// heightAbove returns the least Height of the directory that holds e.
func heightAbove(e *format.Entry) uint8 {
	if e.Kind != format.Dir {
		return 0
	}
	return min(e.Height, math.MaxUint8-1) + 1
}

// fitsAt says whether all that is inside an entry would be within format.MaxDepth,
// if the entry were at a depth.
func (ed *editor) fitsAt(depth int, leaf *merkle.Node, e *format.Entry) format.Status {
	switch {
	case leaf.Children() == nil, depth+int(e.Height) < format.MaxDepth:
		return format.OK
	case depth >= format.MaxDepth:
		return format.TooDeep
	}
	ed.walk.Charge(measureCost)
	status := format.OK
	// Directories come first in a trie, so the first file ends the search.
	ed.walk.Range(leaf.Children(), nil, func(child *merkle.Node, value []byte) bool {
		switch {
		case ed.overBudget():
			status = format.TooLarge
		case isDir(child):
			entry := decodeEntry(value)
			status = ed.fitsAt(depth+1, child, &entry)
		}
		return status == format.OK && isDir(child)
	})
	return status
}
