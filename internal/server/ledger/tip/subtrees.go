package tip

import (
	"errors"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/proof"
	"forkguard.dev/forkguard/internal/server/ledger/epoch"
	"forkguard.dev/forkguard/internal/server/ledger/store"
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
	LoadedSubtrees = 64 // at the start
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

// subtree is called with hist.mu held. A failure to read is in hist.db.Err.
func (hist *History) subtree(level int, index uint64) format.Hash {
	if row := &hist.subtrees[level]; index >= row.first {
		return row.hashes[index-row.first]
	}
	var h format.Hash // it escapes, so it is declared only here
	err := hist.db.Get(store.Key(store.KeySubtree, uint64(level), index), &h)
	if level > 0 && level <= ThinnedLevels && errors.Is(err, pebble.ErrNotFound) {
		left, right := hist.subtree(level-1, 2*index), hist.subtree(level-1, 2*index+1)
		return format.SumPair(format.DomainListBranch, &left, &right)
	}
	if err != nil {
		hist.db.Fail(err)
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

// LeafHashes returns those of the epochs between two sizes. Some may be on disk, so it lets apply in between.
func (hist *History) LeafHashes(from, to uint64) []format.Hash {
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

// subtreesOnDisk are those of a ledger that has none in memory.
func subtreesOnDisk() subtrees { return slices.Repeat(subtrees{{first: math.MaxUint64}}, 64) }

// Of the history's hash tree, the leaves stay for ever: a device that comes
// back must be shown that its head, whichever it is, lies on this history. The
// lowest levels above them are cheap to work out again.
const ThinnedLevels = 4

// IsTrue reports whether an epoch is the one that the history has at a number.
func (hist *History) IsTrue(e *epoch.Epoch, number uint64) bool {
	return hist.IsTrueHeader(&e.Header, number) && e.List.Root() == e.Header.Counted && e.Pins.Hash() == e.Header.Releases
}

// IsTrueHeader is IsTrue for a header alone.
func (hist *History) IsTrueHeader(h *format.Header, number uint64) bool {
	return h.Leaf() == hist.ConsistencyPath(number, number+1)[0]
}
