package triestore

import (
	"bytes"
	"testing"

	"forkguard.dev/forkguard/internal/core/format"
)

func pageFor(id pageID) []byte {
	page := make([]byte, 1024)
	putHeader(page, id, &format.Hash{byte(id)})
	return page
}

func TestAScanStaysWithinTheCacheAndLeavesItsBusyPages(t *testing.T) {
	const room, busy, scanned = 100, 20, 5000
	c := pageCache{room: room * 1024}
	idOf := func(block int) pageID { return newPageID(block*7919%(busy+scanned), 1) }
	misses := 0
	for block := busy; block < busy+scanned; block++ {
		c.set(idOf(block), pageFor(idOf(block)))
		if id := idOf(block % busy); c.get(id) == nil {
			misses++
			c.set(id, pageFor(id))
		}
	}
	if misses > 5*busy {
		t.Errorf("%d busy pages were missed %d times", busy, misses)
	}
	kept := 0
	for block := range busy + scanned {
		if page := c.get(idOf(block)); page != nil {
			if kept++; !bytes.Equal(page, pageFor(idOf(block))) {
				t.Fatalf("block %d has another page", block)
			}
		}
	}
	if kept != room {
		t.Errorf("it holds %d pages, and has room for %d", kept, room)
	}
}

func TestTheCacheTellsAPageFromAnEarlierOneInItsBlock(t *testing.T) {
	c := pageCache{room: 4096}
	earlier, later := newPageID(3000, 1), newPageID(3000, 2)
	c.set(earlier, pageFor(earlier))
	if c.get(later) != nil {
		t.Error("it gave the earlier page for the later")
	}
	c.set(later, pageFor(later))
	if c.get(earlier) != nil || c.get(later) == nil {
		t.Error("the later page did not take its place")
	}
	if c.drop(later); c.get(later) != nil || c.room != 4096 {
		t.Errorf("after a drop it has room for %d bytes", c.room)
	}
}
