package tip

import "forkguard.dev/forkguard/internal/core/format"

// Untouched returns the smallest size, down to least, from which no epoch up to another size has
// changed the answers to some queries. An epoch with no list counts as a change, and so does one that has left memory.
func (hist *History) Untouched(least, to uint64, queries []format.Query) uint64 {
	hist.mu.RLock()
	defer hist.mu.RUnlock()
	for ; to > least; to-- {
		if e := hist.inMemory(to - 1); e == nil || !e.Summary.HasList || e.Summary.Touches.MeetsAny(queries) {
			break
		}
	}
	return to
}

// ListBytes returns how long the lists of the epochs between two sizes are, as far as those are in memory.
func (hist *History) ListBytes(from, to uint64) (bytes int) {
	hist.mu.RLock()
	defer hist.mu.RUnlock()
	for number := from; number < to; number++ {
		if e := hist.inMemory(number); e != nil {
			bytes += len(e.Summary.Touches)
		}
	}
	return bytes
}
