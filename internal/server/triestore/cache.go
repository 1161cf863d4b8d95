package triestore

import (
	"encoding/binary"
	"sync"
	"sync/atomic"
	"unsafe"
)

// A pageCache has a slot for each block of the file, and so finds a page with one read of memory, which the processor
// can overlap with others. A map needs four in a row, and they were most of the time that a cached page cost.
//
// To make room, a hand goes round the slots. It halves the uses of each page, and drops the first that has none left.
// So a scan pushes out only pages that are hardly used.
type pageCache struct {
	slots atomic.Pointer[[]*[slotsPerChunk]slot]

	mu   sync.Mutex // to add or drop a page
	room int        // in bytes
	hand int
}

type slot struct {
	page  atomic.Pointer[byte] // its header has the ID and the length
	uses  atomic.Uint32
	bytes uint32
}

const slotsPerChunk, maxUses = 1024, 8

func (c *pageCache) chunks() []*[slotsPerChunk]slot {
	if chunks := c.slots.Load(); chunks != nil {
		return *chunks
	}
	return nil
}

// slot returns nil for a block beyond all that have been cached.
func (c *pageCache) slot(block int) *slot {
	if chunks := c.chunks(); block/slotsPerChunk < len(chunks) {
		return &chunks[block/slotsPerChunk][block%slotsPerChunk]
	}
	return nil
}

// get returns nil if the page is not there. It takes no lock.
func (c *pageCache) get(id pageID) []byte {
	s := c.slot(id.block())
	if s == nil {
		return nil
	}
	start := s.page.Load()
	if start == nil {
		return nil
	}
	header := unsafe.Slice(start, headerBytes)
	if pageID(binary.LittleEndian.Uint64(header[idAt:])) != id {
		return nil
	}
	if uses := s.uses.Load(); uses < maxUses {
		s.uses.Store(uses + 1)
	}
	return unsafe.Slice(start, pageLength(header))
}

// set takes a page whose header has been checked.
func (c *pageCache) set(id pageID, page []byte) {
	if pageLength(page) != len(page) {
		panic("triestore: a page is not as long as it says")
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	for c.slot(id.block()) == nil {
		c.slots.Store(new(append(c.chunks(), new([slotsPerChunk]slot))))
	}
	s := c.slot(id.block())
	c.empty(s)
	s.uses.Store(0)
	s.page.Store(&page[0])
	s.bytes = uint32(cap(page))
	for c.room -= cap(page); c.room < 0; {
		c.hand = (c.hand + 1) % (len(c.chunks()) * slotsPerChunk)
		switch s := c.slot(c.hand); {
		case s.bytes == 0:
		case s.uses.Load() > 0:
			s.uses.Store(s.uses.Load() / 2)
		default:
			c.empty(s)
		}
	}
}

func (c *pageCache) empty(s *slot) {
	s.page.Store(nil)
	c.room, s.bytes = c.room+int(s.bytes), 0
}

// drop forgets whatever begins in a page's first block.
func (c *pageCache) drop(id pageID) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if s := c.slot(id.block()); s != nil {
		c.empty(s)
	}
}

func (c *pageCache) dropAll() {
	c.mu.Lock()
	defer c.mu.Unlock()
	for block := range len(c.chunks()) * slotsPerChunk {
		c.empty(c.slot(block))
	}
}
