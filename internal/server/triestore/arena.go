package triestore

import "math/bits"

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
// to look at. A freed block waits for the next record of its class. Its chunks
// are given back all together, after a flush.
type arena struct {
	number int // 0 or 1, as in its refs
	chunks
	free     [][]uint64 // places, by class
	fresh    [2]span    // for packs, and for directories, which every walk passes and so lie close together
	branches rows
	lanes    []lane
	used     int // bytes in the blocks that are not free
}

type span struct{ next, end uint64 }

// classOf rounds a length up: to 16 bytes, or by at most a 32nd.
func classOf(length int) (class, size int) {
	shift := max(bits.Len(uint(length-1))-6, 4)
	steps := (length-1)>>shift + 1
	return (shift-4)*32 + steps, steps << shift
}

// leastBlock keeps a forwarding small.
const leastBlock = 64

// blockFor returns the class and the size of the block that holds a record.
func blockFor(r ref) (class, size int) { return classOf(max(r.length(), leastBlock)) }

// ref returns that of a record, without its place.
func (a *arena) ref(form, length int) ref {
	return ref(form)<<kindShift | ref(length)<<lengthShift | ref(a.number)<<arenaShift
}

// allocate is for packs and directories.
func (a *arena) allocate(form, length int) ref {
	r := a.ref(form, length)
	class, size := blockFor(r)
	a.used += size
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
	class, size := blockFor(r)
	if a.used -= size; r.kind() == kindBranch {
		a.branches.give(r.offset())
		return
	}
	for class >= len(a.free) {
		a.free = append(a.free, nil)
	}
	a.free[class] = append(a.free[class], r.offset())
}
