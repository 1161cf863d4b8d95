package ledger

import (
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/proof"
)

// subtrees holds the newest roots of the history's perfect subtrees, by height.
// Proofs about recent heads need no others.
type subtrees []subtreeRow

type subtreeRow struct {
	first  uint64
	hashes []format.Hash
}

const (
	keptSubtrees   = 16_384
	loadedSubtrees = 64 // at the start
)

func (s *subtrees) append(h format.Hash) {
	for level := 0; ; level++ {
		if level == len(*s) {
			*s = append(*s, subtreeRow{})
		}
		row := &(*s)[level]
		row.hashes = append(row.hashes, h)
		if (row.first+uint64(len(row.hashes)))%2 == 1 {
			return
		}
		h = format.SumPair(format.DomainListBranch, &row.hashes[len(row.hashes)-2], &h)
	}
}

// trim forgets old roots, of those that a history of size saved holds.
func (s subtrees) trim(saved uint64) {
	for level := range s {
		if row := &s[level]; saved>>level >= row.first+2*keptSubtrees {
			row.first, row.hashes = row.first+keptSubtrees, slices.Clone(row.hashes[keptSubtrees:])
		}
	}
}

// subtree is called with l.mu held. A failure to read is in l.Err.
func (hist *History) subtree(level int, index uint64) format.Hash {
	if row := &hist.subtrees[level]; index >= row.first {
		return row.hashes[index-row.first]
	}
	var h format.Hash // it escapes, so it is declared only here
	err := hist.db.get(key(keySubtree, uint64(level), index), &h)
	if level > 0 && level <= thinnedLevels && errors.Is(err, pebble.ErrNotFound) {
		left, right := hist.subtree(level-1, 2*index), hist.subtree(level-1, 2*index+1)
		return format.SumPair(format.DomainListBranch, &left, &right)
	}
	if err != nil {
		hist.db.fail(err)
	}
	return h
}

// ConsistencyPath returns what extends the history between two sizes, neither of them
// beyond the tip's.
func (hist *History) ConsistencyPath(from, to uint64) []format.Hash {
	return hist.appendConsistencyPath(nil, from, to)
}

func (hist *History) appendConsistencyPath(span []format.Hash, from, to uint64) []format.Hash {
	if from >= to {
		return span
	}
	hist.mu.RLock()
	defer hist.mu.RUnlock()
	return format.AppendSpan(slices.Grow(span, 12), from, to, hist.subtree)
}

// leafHashes returns those of the epochs between two sizes. Some may be on disk, so it lets apply in between.
func (hist *History) leafHashes(from, to uint64) []format.Hash {
	leaves := make([]format.Hash, to-from)
	for chunk := range slices.Chunk(leaves, 64) {
		hist.mu.RLock()
		for i := range chunk {
			chunk[i] = hist.subtree(0, from)
			from++
		}
		hist.mu.RUnlock()
	}
	return leaves
}

// Frontier returns the history at a size.
func (hist *History) Frontier(size uint64) format.Frontier {
	return format.Frontier{Size: size, Peaks: hist.ConsistencyPath(0, size)}
}

// Head returns the head at a size.
func (hist *History) Head(size uint64) format.Head { return hist.Frontier(size).Head() }

// Contains reports whether a head is one of this history's.
func (hist *History) Contains(h format.Head) bool {
	return h.Size <= hist.Tip().Size() && hist.Head(h.Size) == h
}

// Consistency proves that the history at one size starts that at another.
func (hist *History) ConsistencyProof(size, of uint64) *proof.Consistency {
	return &proof.Consistency{Frontier: hist.Frontier(size), After: hist.ConsistencyPath(size, of)}
}

// HeaderProof proves that an epoch is in the history at a size.
func (past *Past) HeaderProof(number, in uint64) (proof.HeaderProof, error) {
	h, err := past.Header(number)
	return proof.HeaderProof{Before: past.history.Frontier(number), Header: h, After: past.history.ConsistencyPath(number+1, in)}, err
}

// delta returns what leads from the vector at one size to that at a larger one,
// or false if the first is too long ago.
func (hist *History) delta(from, to uint64) (format.VectorDelta, bool) {
	hist.mu.RLock()
	defer hist.mu.RUnlock()
	first := hist.recent[0].Header.Number
	if from <= first {
		return nil, false
	}
	if from == to {
		return nil, true
	}
	if old, now := hist.inMemory(from-1).State, hist.inMemory(to-1).State; old != nil && now != nil {
		return now.Vector.DeltaFrom(old.Vector), true
	}
	rises := make([]uint32, format.DeviceID(len(hist.tip().State.Policy.Devices)).Slot())
	for _, e := range hist.recent[from-first : to-first] {
		for _, slot := range e.raised {
			rises[slot]++
		}
	}
	return format.VectorOf(rises...).Delta(), true
}

// recentVector returns the vector at a size, or false if that is too long ago.
func (hist *History) recentVector(size uint64) (format.Vector, bool) {
	hist.mu.RLock()
	defer hist.mu.RUnlock()
	e := hist.inMemory(size - 1)
	if e == nil {
		return format.Vector{}, false
	}
	if e.State != nil {
		return e.State.Vector, true
	}
	later := hist.inMemory(hist.firstFull).State.Vector
	vector := make([]uint32, later.Len())
	for slot, counter := range later.All() {
		vector[slot] = counter
	}
	for number := size; number <= hist.firstFull; number++ {
		for _, slot := range hist.inMemory(number).raised {
			vector[slot]--
		}
	}
	return format.VectorOf(vector...), true
}
