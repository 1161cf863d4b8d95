package triestore

import "math/bits"

// A ref says where a record is and what it is. Zero is the empty trie.
//
//	bits 0-39   its place in the arena
//	bits 40-59  its length
//	bits 60-63  its form
type ref uint64

// The forms of a record. The forms from 1 to packLeaves are packs of so many.
const (
	packLeaves = 4
	kindBranch = 14
	kindDir    = 15
)

func (r ref) offset() uint64 { return uint64(r) & (1<<40 - 1) }
func (r ref) length() int    { return int(r >> 40 & (1<<20 - 1)) }
func (r ref) kind() int      { return int(r >> 60) }
func (r ref) isPack() bool   { return r.kind() <= packLeaves }

const chunkBytes = 1 << 20

// chunks only grow, so a reader may keep an old copy of the slice. They are not
// pointers to arrays: checking one for nil would read it, and miss the cache.
type chunks [][]byte

func (c chunks) record(r ref) []byte {
	start := int(r.offset() % chunkBytes)
	end := start + r.length()
	return c[r.offset()/chunkBytes][start:end:end]
}

// grow adds a chunk, and returns its index.
func (c *chunks) grow() int {
	*c = append(*c, make([]byte, chunkBytes))
	return len(*c) - 1
}

// An arena hands out blocks of memory in which the garbage collector has nothing
// to look at. A freed block waits for the next record of its class, and no
// chunk is ever given back.
type arena struct {
	chunks
	free     [][]uint64 // places, by class
	fresh    [2]span    // for packs, and for directories, which every walk passes and so lie close together
	branches rows
	used     int // bytes in the blocks that are not free
}

type span struct{ next, end uint64 }

// classOf rounds a length up: to 16 bytes, or by at most a 32nd.
func classOf(length int) (class, size int) {
	shift := max(bits.Len(uint(length-1))-6, 4)
	steps := (length-1)>>shift + 1
	return (shift-4)*32 + steps, steps << shift
}

func (a *arena) allocate(form, length int) ref {
	class, size := classOf(length)
	r := ref(form)<<60 | ref(length)<<40
	a.used += size
	if form == kindBranch {
		return r | ref(a.branches.take(&a.chunks))
	}
	if class < len(a.free) && len(a.free[class]) > 0 {
		last := len(a.free[class]) - 1
		r, a.free[class] = r|ref(a.free[class][last]), a.free[class][:last]
		return r
	}
	s := &a.fresh[0]
	if r.isPack() {
		s = &a.fresh[1]
	}
	if s.next+uint64(size) > s.end {
		start := uint64(a.chunks.grow()) * chunkBytes
		*s = span{start, start + chunkBytes}
	}
	r, s.next = r|ref(s.next), s.next+uint64(size)
	return r
}

func (a *arena) release(r ref) {
	class, size := classOf(r.length())
	if a.used -= size; r.kind() == kindBranch {
		a.branches.give(r.offset())
		return
	}
	for class >= len(a.free) {
		a.free = append(a.free, nil)
	}
	a.free[class] = append(a.free[class], r.offset())
}
