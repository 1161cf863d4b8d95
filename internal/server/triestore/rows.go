package triestore

import "math/bits"

// An update writes some fifty branches, which later walks read together. If each
// took whichever block was freed last, they would end up scattered over as many
// pages of memory. So branches lie in rows, and a row is used again only when a
// good part of it is free.
const (
	branchBytes  = 2 * linkBytes
	rowBranches  = 64
	rowBytes     = rowBranches * branchBytes
	rowsPerChunk = chunkBytes / rowBytes
	enoughFree   = 24
)

type rows struct {
	free  []uint64 // a bit for each block, by row
	ready []int    // the rows with enough of them, oldest first
	row   int      // the one that is being filled,
	left  uint64   // and what is left of it
}

func (s *rows) take(c *chunks) (place uint64) {
	if s.left == 0 {
		if len(s.ready) == 0 {
			s.add(c.grow())
		}
		s.row, s.ready = s.ready[0], s.ready[1:]
		s.left, s.free[s.row] = s.free[s.row], 0
	}
	block := bits.TrailingZeros64(s.left)
	s.left &= s.left - 1
	return uint64(s.row/rowsPerChunk)*chunkBytes + uint64(s.row%rowsPerChunk*rowBytes+block*branchBytes)
}

func (s *rows) add(chunk int) {
	s.free = append(s.free, make([]uint64, chunk*rowsPerChunk-len(s.free))...) // other chunks' share
	for range rowsPerChunk {
		s.ready, s.free = append(s.ready, len(s.free)), append(s.free, 1<<rowBranches-1)
	}
}

func (s *rows) give(place uint64) {
	offset := int(place % chunkBytes)
	row := int(place/chunkBytes)*rowsPerChunk + offset/rowBytes
	if s.free[row] |= 1 << (offset % rowBytes / branchBytes); bits.OnesCount64(s.free[row]) == enoughFree {
		s.ready = append(s.ready, row)
	}
}
