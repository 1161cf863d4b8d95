package triestore

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"

	"forkguard.dev/forkguard/internal/core/format"
)

// A page is a connected piece of a trie, in as many blocks as it needs: one, unless it has a single large record.
//
//	header   a checksum of the rest, the page's length, its ID, and its root's hash
//	records  the root first; each begins on a word, just after its length
const (
	blockBytes = 4096
	wordBytes  = 8

	lengthAt, idAt, rootHashAt = 4, 8, 16

	headerBytes = rootHashAt + hashBytes
	rootPlace   = headerBytes + wordBytes
	// pageRoom is how much of footprint a block holds.
	pageRoom = blockBytes - rootPlace
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// footprint returns what a record takes in a page, with the length of the next.
func footprint(length int) int { return (length + 4 + wordBytes - 1) &^ (wordBytes - 1) }

func blocksFor(bytes int) int { return (bytes + blockBytes - 1) / blockBytes }

func pageLength(header []byte) int { return int(binary.LittleEndian.Uint32(header[lengthAt:])) }

func recordAt(page []byte, place int) []byte {
	end := place + int(binary.LittleEndian.Uint32(page[place-4:]))
	return page[place:end:end]
}

// putRecord returns the page's copy of a record.
func putRecord(page []byte, place int, record []byte) []byte {
	binary.LittleEndian.PutUint32(page[place-4:], uint32(len(record)))
	return page[place : place+copy(page[place:], record)]
}

func putHeader(page []byte, id pageID, root *format.Hash) {
	binary.LittleEndian.PutUint32(page[lengthAt:], uint32(len(page)))
	binary.LittleEndian.PutUint64(page[idAt:], uint64(id))
	copy(page[rootHashAt:], root[:])
	putChecksum(page)
}

// putChecksum sets the first bytes of b to a checksum of the others.
func putChecksum(b []byte) { binary.LittleEndian.PutUint32(b, crc32.Checksum(b[4:], castagnoli)) }

func hasChecksum(b []byte) bool {
	return len(b) > 4 && binary.LittleEndian.Uint32(b) == crc32.Checksum(b[4:], castagnoli)
}

// isPage reports whether b is whole, and is the page that a link with a hash leads into. Such a
// page has that hash too: in its header, or in a link of its own. That tells a write which the disk has lost.
func isPage(b []byte, id pageID, h *format.Hash) bool {
	return hasChecksum(b) && pageID(binary.LittleEndian.Uint64(b[idAt:])) == id && bytes.Contains(b, h[:])
}
