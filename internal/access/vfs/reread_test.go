package vfs

import (
	"math/rand/v2"
	"testing"

	"forkguard.dev/forkguard/client"
)

// The list is searched for each byte that a mapping writes, so it must not grow with each read.
func TestPagesThatAreReadAgainAndAgainAreNotedOnce(t *testing.T) {
	const pages, pageSize = 64, 4096
	n := &node{pagesFrom: make([]pageSource, 1)}
	r := rand.New(rand.NewPCG(1, 1))
	var read [pages + 1]bool
	for range 1000 {
		page := r.Int64N(pages)
		n.notePagesRead(client.Extent{Start: page * pageSize, End: (page + 1) * pageSize})
		read[page] = true
		for i, isRead := range read {
			start := int64(i) * pageSize
			if n.pagesFrom[0].mayShow(start) == isRead || n.pagesFrom[0].mayShow(start+pageSize-1) == isRead {
				t.Fatalf("page %d has been read: %v, and the list says otherwise", i, isRead)
			}
		}
	}
	if noted := len(n.pagesFrom[0].reread); noted != 1 {
		t.Errorf("a file that has been read whole has %d extents", noted)
	}
}
