package triestore

import (
	"encoding/binary"
	"sync/atomic"
	"unsafe"

	"forkguard.dev/forkguard/internal/core/format"
)

// A link is a trie's hash and its ref. The records are:
//
//	branch     two links, so that a proof need not visit the side it leaves shut
//	directory  the link to its children, its value's hash, its tag and its value
//	pack       for each leaf its tag, a length and its value
//
// A pack stands for a whole subtrie of a few plain leaves. Their hashes would
// take a third more memory, so they are worked out when they are needed.
const (
	hashBytes = len(format.Hash{})
	tagBytes  = len(format.Tag{})
	linkBytes = hashBytes + 8
	dirTag    = linkBytes + hashBytes
	dirValue  = dirTag + tagBytes
)

func linkHash(link []byte) *format.Hash { return (*format.Hash)(link) }

// A flush replaces the refs in records that others are reading. Every record begins on a word.
func refWord(link []byte) *uint64 {
	return (*uint64)(unsafe.Pointer((*[wordBytes]byte)(link[hashBytes:])))
}

func linkRef(link []byte) ref       { return ref(atomic.LoadUint64(refWord(link))) }
func replaceRef(link []byte, r ref) { atomic.StoreUint64(refWord(link), uint64(r)) }

func side(tag *format.Tag, depth int) int { return int(tag[uint(depth)/8] >> (7 - uint(depth)%8) & 1) }

func putRef(link []byte, r ref) { *refWord(link) = uint64(r) }

func putLink(link []byte, h *format.Hash, r ref) {
	*linkHash(link) = *h
	putRef(link, r)
}

// A step of a run is the link that it passes by, and the ref of the branch that has that link.
func appendStep(steps, beside []byte, branch ref) []byte {
	steps = binary.LittleEndian.AppendUint64(append(steps, beside[:hashBytes]...), uint64(linkRef(beside)))
	return binary.LittleEndian.AppendUint64(steps, uint64(branch))
}

func stepRefs(step []byte) (beside, branch ref) {
	return ref(binary.LittleEndian.Uint64(step[hashBytes:])), ref(binary.LittleEndian.Uint64(step[linkBytes:]))
}

func appendLeaf(pack []byte, tag format.Tag, value []byte) []byte {
	return append(binary.AppendUvarint(append(pack, tag[:]...), uint64(len(value))), value...)
}

func cutLeaf(pack []byte) (tag format.Tag, value, rest []byte) {
	size, n := binary.Uvarint(pack[tagBytes:])
	start := tagBytes + n
	end := start + int(size)
	return format.Tag(pack), pack[start:end:end], pack[end:]
}

// below returns the refs in a record.
func (c chunks) below(r ref) (refs [2]ref) {
	for i := range r.links() {
		refs[i] = linkRef(c.record(r)[i*linkBytes:])
	}
	return refs
}
