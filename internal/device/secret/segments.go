package secret

import (
	"crypto/sha256"
	"math/bits"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
)

// SegmentKeys opens a run of one block's segments, and tells nothing of the others.
//
// The keys of a block's segments are the leaves of a binary tree, in which each key is a hash of the one above it.
// This holds the tops of the largest subtrees that lie within the run.
type SegmentKeys struct {
	run  format.SegmentRun
	tops string // in order. As a string, they can be compared
}

// AllSegments returns the keys of a block for which k is the top of the tree. Such a k encrypts nothing itself.
func (k *BlockKey) AllSegments() SegmentKeys {
	return SegmentKeys{format.SegmentRun{Count: format.MaxSegments}, string(k[:])}
}

// subtreeAt returns the width of the largest subtree that begins at one segment, and ends before another.
func subtreeAt(first, end int) int {
	return 1 << min(bits.TrailingZeros(uint(first)), bits.Len(uint(end-first))-1)
}

// Run returns the segments that k opens.
func (k SegmentKeys) Run() format.SegmentRun { return k.run }

// Narrow returns the keys of a run that lies within k's.
func (k SegmentKeys) Narrow(r format.SegmentRun) SegmentKeys {
	var tops []byte
	k.walk(r, format.MaxSegments, func(key BlockKey) { tops = append(tops, key[:]...) })
	return SegmentKeys{r, string(tops)}
}

// Each returns the key of each segment of a run that lies within k's.
func (k SegmentKeys) Each(r format.SegmentRun) []BlockKey {
	keys := make([]BlockKey, 0, r.Count)
	k.walk(r, 1, func(key BlockKey) { keys = append(keys, key) })
	return keys
}

// walk visits the tops of the largest subtrees within a run, up to a width.
func (k SegmentKeys) walk(r format.SegmentRun, widest int, visit func(BlockKey)) {
	var descend func(key BlockKey, first, width int)
	descend = func(key BlockKey, first, width int) {
		if first >= int(r.First) && first+width <= r.End() && width <= widest {
			visit(key)
			return
		}
		for side, half := 0, width/2; side < 2 && half > 0; side++ {
			if start := first + side*half; start < r.End() && start+half > int(r.First) {
				descend(key.below(byte(side)), start, half)
			}
		}
	}
	for first, tops := int(k.run.First), k.tops; tops != ""; {
		var top BlockKey
		tops = tops[copy(top[:], tops):]
		width := subtreeAt(first, k.run.End())
		descend(top, first, width)
		first += width
	}
}

func (k *BlockKey) below(side byte) BlockKey {
	const label = "forkguard segment key"
	var input [len(label) + len(k) + 1]byte
	copy(input[copy(input[:], label):], k[:])
	input[len(input)-1] = side
	return sha256.Sum256(input[:])
}

func (k *SegmentKeys) Code(c *codec.Coder) {
	if k.run.Code(c); k.run.Count == 0 || k.run.End() > format.MaxSegments {
		c.Fail("bad run of segments")
		return
	}
	size := 0
	for first := int(k.run.First); first < k.run.End(); first += subtreeAt(first, k.run.End()) {
		size += len(BlockKey{})
	}
	tops := make([]byte, size)
	copy(tops, k.tops)
	if c.Fixed(tops); c.Reading() {
		k.tops = string(tops)
	}
}
