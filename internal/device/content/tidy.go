package content

import "forkguard.dev/forkguard/internal/core/format"

// Edits leave small parts, which slow a reader, and segments that no part uses, which take room.
// Both are bounded by storing some more than an edit has touched.
const (
	// Near an edit, no crowdedBytes of a file have as many as crowdedParts.
	crowdedParts, crowdedBytes = 32, 1 << 20
	// A file uses at least this share of each of its leaves.
	leastUsedAbove, leastUsedBelow = 2, 3
)

func tidy(steps []step) []step { return joinWasteful(joinCrowded(steps)) }

// joinCrowded makes one fresh stretch of too many small parts in a row, if one of them is fresh.
func joinCrowded(steps []step) (joined []step) {
	lastFresh, lastIndex := -1, -1
	for _, s := range steps {
		joined = appendStep(joined, s)
		last := len(joined) - 1
		if s.isFresh {
			lastFresh = last
		} else if s.Levels > 1 {
			lastIndex = last
		}
		first := len(joined) - crowdedParts
		if first > lastIndex && first <= lastFresh && s.end()-joined[first].start <= crowdedBytes {
			joined = appendStep(joined[:first], freshStep(joined[first].start, s.end()))
			lastFresh = len(joined) - 1
		}
	}
	return joined
}

// A leafUse is one place of a leaf in a file. Equal bytes can give it several.
type leafUse struct {
	block format.Hash
	start uint64
}

func (p *placed) leafUse() leafUse {
	start, _ := p.leafSpan()
	return leafUse{p.Root, start}
}

// joinWasteful makes one fresh stretch of the slices of a leaf of which too little is used, and of all between them.
func joinWasteful(steps []step) (joined []step) {
	used, lastSlice := map[leafUse]uint64{}, map[leafUse]int{}
	for i := range steps {
		if s := &steps[i]; s.form == sliced {
			used[s.leafUse()] += s.Size
			lastSlice[s.leafUse()] = i
		}
	}
	for i := 0; i < len(steps); i++ {
		s := steps[i]
		if s.form == sliced && used[s.leafUse()]*leastUsedBelow < s.leafSize*leastUsedAbove {
			i = lastSlice[s.leafUse()]
			s = freshStep(s.start, steps[i].end())
		}
		joined = appendStep(joined, s)
	}
	return joined
}
