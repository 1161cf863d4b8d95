package triestore

import (
	"cmp"
	"io"
	"math"
	"math/bits"

	"github.com/cockroachdb/pebble/v2/vfs"

	"forkguard.dev/forkguard/internal/core/codec"
)

// An image is a version that is wholly in pages.
type image struct {
	layout uint8
	roots  [2]Trie
	blocks blockSet // of its pages
	note   []byte   // of the store's user
}

// imageLayout numbers the form of images and pages. One of another form is ignored, so none needs a migration.
const imageLayout = 1

func (m *image) Code(c *codec.Coder) {
	codec.Uint(c, &m.layout)
	for i := range m.roots {
		m.roots[i].hash.Code(c)
		codec.Uint(c, &m.roots[i].ref)
	}
	codec.Each(c, (*[]uint64)(&m.blocks), (blockMask+1)/64, codec.Uint[uint64])
	c.Bytes(&m.note, math.MaxInt32)
}

// readImage returns an empty one if there is none that can be used.
func (c *Paging) readImage() (m image) {
	file, err := c.FS.Open(c.imagePath())
	if err != nil {
		return image{}
	}
	defer file.Close()
	b, err := io.ReadAll(file)
	if err != nil || !hasChecksum(b) {
		return image{}
	}
	if codec.Decode(b[4:], &m) != nil || m.layout != imageLayout {
		return image{}
	}
	return m
}

// writeImage replaces the last one, whose pages may be written over afterwards.
func (c *Paging) writeImage(m *image) error {
	b := codec.Append(make([]byte, 4), m)
	putChecksum(b)
	draft := c.imagePath() + ".new"
	file, err := c.FS.Create(draft, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write(b)
	if err := cmp.Or(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := c.FS.Rename(draft, c.imagePath()); err != nil {
		return err
	}
	folder, err := c.FS.OpenDir(c.FS.PathDir(c.Path))
	if err != nil {
		return err
	}
	return cmp.Or(folder.Sync(), folder.Close())
}

// A blockSet has a bit for each block of the file.
type blockSet []uint64

func (s blockSet) has(block int) bool { return block/64 < len(s) && s[block/64]>>(block%64)&1 == 1 }

func (s *blockSet) widen(words int) { *s = append(*s, make(blockSet, max(words-len(*s), 0))...) }

func (s *blockSet) add(first, count int) {
	s.widen((first+count)/64 + 1)
	for block := first; block < first+count; block++ {
		(*s)[block/64] |= 1 << (block % 64)
	}
}

func (s blockSet) remove(first, count int) {
	for block := first; block < first+count; block++ {
		s[block/64] &^= 1 << (block % 64)
	}
}

func (s blockSet) count() (blocks int) {
	for _, word := range s {
		blocks += bits.OnesCount64(word)
	}
	return blocks
}

// firstGap returns where the first count blocks in a row begin, from a block on, that are not in s.
func (s blockSet) firstGap(from, count int) int {
	for block := from; block < from+count; block++ {
		if s.has(block) {
			from = block + 1
		}
	}
	return from
}

func union(sets ...blockSet) (all blockSet) {
	for _, s := range sets {
		all.widen(len(s))
		for i, word := range s {
			all[i] |= word
		}
	}
	return all
}
