package layers

import (
	"bytes"
	"cmp"
	"slices"

	"forkguard.dev/forkguard/internal/core/format"
)

// LeafKey is where a leaf is.
type LeafKey struct {
	Dir format.Stamp
	Tag format.Tag
}

// ChangedLeaf leaf is one side of a difference, or both.
type ChangedLeaf struct {
	LeafKey
	Records [2][]byte // before and after
}

// JoinSides sorts leaves, and joins the sides that were seen apart.
func JoinSides(leaves []ChangedLeaf) []ChangedLeaf {
	slices.SortFunc(leaves, func(a, b ChangedLeaf) int {
		if a.Dir != b.Dir {
			return cmp.Compare(a.Dir, b.Dir)
		}
		return bytes.Compare(a.Tag[:], b.Tag[:])
	})
	joined := leaves[:0]
	for _, c := range leaves {
		if len(joined) == 0 || joined[len(joined)-1].LeafKey != c.LeafKey {
			joined = append(joined, c)
			continue
		}
		for side, record := range c.Records {
			if record != nil {
				joined[len(joined)-1].Records[side] = record
			}
		}
	}
	return joined
}

// WithCapacity returns an empty slice with room for n bytes, after those of buf if it can.
func WithCapacity(buf []byte, n int) []byte {
	if rest := buf[len(buf):]; cap(rest) >= n {
		return rest
	}
	return make([]byte, 0, max(n, 8<<10))
}
