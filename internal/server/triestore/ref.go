package triestore

// A ref says where a record is and what it is. Zero is the empty trie.
//
//	            in an arena        in a page
//	bits 0-28   its place          the page's first block
//	bits 29-37  (the same)         its place in the page, in words
//	bit 38      which arena        0
//	bit 39      0                  1
//	bits 40-59  its length         the page's salt
//	bits 60-63  its form           its form
type ref uint64

// The forms of a record. The forms from 1 to packLeaves are packs of so many.
const (
	packLeaves = 4
	kindBranch = 14
	kindDir    = 15
)

const (
	wordShift   = 29
	arenaShift  = 38
	lengthShift = 40
	kindShift   = 60

	pagedBit   = 1 << 39
	blockMask  = 1<<wordShift - 1
	placeMask  = 1<<arenaShift - 1
	lengthMask = 1<<(kindShift-lengthShift) - 1
)

func (r ref) kind() int     { return int(r >> kindShift) }
func (r ref) isPack() bool  { return r.kind() <= packLeaves }
func (r ref) isPaged() bool { return r&pagedBit != 0 }

// links returns how many the record begins with.
func (r ref) links() int {
	switch r.kind() {
	case kindBranch:
		return 2
	case kindDir:
		return 1
	}
	return 0
}

// isIn reports whether there is a record, and it is in an arena.
func (r ref) isIn(arena int) bool { return r != 0 && int(r>>arenaShift&3) == arena }

// These are for a record in an arena.
func (r ref) arena() int     { return int(r >> arenaShift & 1) }
func (r ref) offset() uint64 { return uint64(r & placeMask) }
func (r ref) length() int    { return int(r >> lengthShift & lengthMask) }

// These are for a record in a page.
func (r ref) page() pageID     { return pageID(r & (lengthMask<<lengthShift | pagedBit | blockMask)) }
func (r ref) placeInPage() int { return int(r&placeMask>>wordShift) * wordBytes }
func (r ref) isPageRoot() bool { return r.isPaged() && r.placeInPage() == rootPlace }

// A pageID is what the refs into one page have in common. Its salt is random, so
// that a page is not taken for an earlier one in the same block.
type pageID uint64

func newPageID(block int, salt uint64) pageID {
	return pageID(salt&lengthMask<<lengthShift | pagedBit | uint64(block))
}

func (id pageID) block() int { return int(id & blockMask) }

func (id pageID) ref(kind, place int) ref {
	return ref(id) | ref(kind)<<kindShift | ref(place/wordBytes)<<wordShift
}
