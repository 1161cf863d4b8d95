package heap

import "sync"

// A Budget divides a node's memory. Each part is in bytes, and 0 if the whole is not known.
type Budget struct {
	Whole int
	Tree  int
}

const (
	// Buffers, caches, garbage and the runtime have leastWorking and three eighths of the whole, and at most mostWorking.
	leastWorking, mostWorking = 160 << 20, 3 << 30
	// fullBuffersFrom is the whole from which buffers and caches have their usual sizes, about 2.5 GiB together.
	fullBuffersFrom = 8 << 30
	// TreePerIndex is how many times as much the tree has as the index of the blocks.
	TreePerIndex = 6
)

// NodeBudget divides the memory of the machine, or of the process's container.
var NodeBudget = sync.OnceValue(func() Budget { return divide(machineMemory()) })

func divide(whole int) Budget {
	working := min(leastWorking+whole/8*3, mostWorking, whole/8*7)
	index := min((whole-working)/(TreePerIndex+1), whole/8)
	return Budget{Whole: whole, Tree: TreePerIndex * index}
}

// Buffer returns the size for one of a node's buffers or caches: the usual one if
// memory is ample, and otherwise less in proportion, down to the least that works.
func Buffer(usual, least int) int { return NodeBudget().buffer(usual, least) }

func (b Budget) buffer(usual, least int) int {
	if b.Whole == 0 || b.Whole >= fullBuffersFrom {
		return usual
	}
	return max(least, usual*(b.Whole>>20)/(fullBuffersFrom>>20))
}

// forGo is what Go may take. The rest is for the ledger's own memory, the kernel's, and a late collection.
func (b Budget) forGo() uint64 { return uint64(b.Whole - min(b.Whole/4, 512<<20)) }
