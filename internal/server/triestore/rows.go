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
}

// A row is one that is being filled.
type row struct {
	start uint64 // its place
	free  uint64 // a bit for each block
}

func (s *rows) take(c *chunks) row {
	if len(s.ready) == 0 {
		s.add(c.grow())
	}
	i := s.ready[0]
	r := row{uint64(i/rowsPerChunk)*chunkBytes + uint64(i%rowsPerChunk*rowBytes), s.free[i]}
	s.ready, s.free[i] = s.ready[1:], 0
	return r
}

func (r *row) take() (place uint64) {
	block := bits.TrailingZeros64(r.free)
	r.free &= r.free - 1
	return r.start + uint64(block*branchBytes)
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
