package ledger

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/merkle"
)

// An old directory of more than maxListed bytes is never in memory as a whole. Its leaves are
// hashed as its pages go by, for one range of tags at a time. Each part of its outline says where
// its items are, so that opening it reads only their pages.

// leavesPerPass bounds the tags in one such range. Twice as many hashedItems take 120 MB.
const leavesPerPass = 1 << 20

// A hugeDir is such a directory.
type hugeDir struct {
	*oldDirs
	dir        format.Stamp
	checkpoint uint64
	undo       []dirItem // page 0, which lies over the layers of that
	pages      [][]byte  // the keys of the others, in the order of eachPage
}

// An itemPlace is an index into the pages of a hugeDir, and one into the items of that page.
type itemPlace struct{ page, item uint32 }

// A hashedItem is an item without its record. Its hash is that of its leaf, or zeros if it removes its tag.
type hashedItem struct {
	tag  format.Tag
	hash format.Hash
	itemPlace
}

func (i hashedItem) isRemoval() bool { return i.hash == format.Hash{} }

func compareTags(a, b format.Tag) int { return bytes.Compare(a[:], b[:]) }

// openHuge is Open for such a directory.
func (o *oldDirs) openHuge(stub *merkle.Node, dir format.Stamp) error {
	o.views.outlining.Lock()
	defer o.views.outlining.Unlock()
	var b *outliner
	var outline *merkle.Node
	err := o.reading(func(r *rewind) (err error) {
		b = &outliner{hugeDir: &hugeDir{oldDirs: o, dir: dir, checkpoint: r.checkpoint}, perPass: cmp.Or(o.options.leavesPerPass, leavesPerPass)}
		if b.undo, err = r.layer(dir); err == nil {
			outline, err = b.outline(format.Tag{}, 0)
		}
		return err
	})
	if err != nil {
		return err
	}
	if outline.Hash() != stub.Hash() {
		return o.explain(fmt.Errorf("directory %d does not match its hash", dir))
	}
	if outline.IsStub() { // nearly all of its items have been replaced
		return b.lastPart.Open(nil, stub, 0)
	}
	o.isHuge.Store(true)
	o.outlines.put(dir, outline, b.leaves, maxOutlined)
	stub.Become(outline)
	return nil
}

// An outliner goes through a hugeDir's leaves in the order of their tags.
type outliner struct {
	*hugeDir
	perPass int

	ahead  []hashedItem // the next leaves
	passed *format.Tag  // the last tag of the last pass, if there has been one
	isDone bool         // there is no tag after that

	leaves   int
	lastPart hugePart
}

// outline takes the next leaves, as far as their tags begin with depth bits of a prefix.
func (b *outliner) outline(prefix format.Tag, depth int) (*merkle.Node, error) {
	for len(b.ahead) <= partLeaves && !b.isDone {
		if err := b.pass(); err != nil {
			return nil, err
		}
	}
	count := 0
	for count < min(len(b.ahead), partLeaves+1) && hasPrefix(b.ahead[count].tag, prefix, depth) {
		count++
	}
	if count <= partLeaves {
		return b.takePart(count, depth), nil
	}
	left, err := b.outline(prefix, depth+1)
	if err != nil {
		return nil, err
	}
	prefix[depth/8] |= 0x80 >> (depth % 8)
	right, err := b.outline(prefix, depth+1)
	return merkle.Branch(left, right), err
}

func hasPrefix(tag, prefix format.Tag, bits int) bool {
	whole := bits / 8
	return bytes.Equal(tag[:whole], prefix[:whole]) && (bits%8 == 0 || (tag[whole]^prefix[whole])>>(8-bits%8) == 0)
}

// takePart returns a stub for the next few leaves.
func (b *outliner) takePart(count, depth int) *merkle.Node {
	room := merkle.Borrow()
	defer room.Release()
	part := hugePart{b.hugeDir, make([]itemPlace, count)}
	leaves := make([]*merkle.Node, count)
	for i, next := range b.ahead[:count] {
		part.places[i] = next.itemPlace
		leaves[i] = room.LeafStub(next.tag, next.hash)
	}
	b.ahead = b.ahead[count:]
	b.leaves += count
	b.lastPart = part
	return merkle.Stub(room.Build(leaves, depth).Hash(), part, 0)
}

// pass reads all pages, and adds the leaves of the next range of tags to those ahead.
func (b *outliner) pass() error {
	var found []hashedItem
	var end *format.Tag // the last of the range, once there have been too many
	var items []dirItem
	b.pages = nil
	addPage := func(k []byte, items []dirItem) {
		for i, next := range items {
			if (b.passed == nil || compareTags(next.tag, *b.passed) > 0) && (end == nil || compareTags(next.tag, *end) <= 0) {
				found = append(found, hashedItem{next.tag, leafHash(next), itemPlace{uint32(len(b.pages)), uint32(i)}})
			}
		}
		b.pages = append(b.pages, bytes.Clone(k))
		if len(found) >= 2*b.perPass {
			found = newestOfEachTag(found)
			if len(found) > b.perPass {
				found = found[:b.perPass]
				end = new(found[len(found)-1].tag)
			}
		}
	}
	addPage(nil, b.undo)
	err := b.eachPage(b.dir, b.checkpoint, func(_ layer, k, page []byte) (err error) {
		items, err = appendItems(items[:0], page)
		addPage(k, items)
		return err
	})
	b.ahead = slices.Concat(b.ahead, slices.DeleteFunc(newestOfEachTag(found), hashedItem.isRemoval))
	b.passed = end
	b.isDone = end == nil
	return err
}

func leafHash(i dirItem) format.Hash {
	if len(i.record) == 0 {
		return format.Hash{}
	}
	return parseRecord(nil, i.tag, i.record, nil).Hash()
}

// newestOfEachTag sorts items by their tags, and keeps of each the one that eachPage visits first.
func newestOfEachTag(items []hashedItem) []hashedItem {
	slices.SortFunc(items, func(i, j hashedItem) int { return cmp.Or(compareTags(i.tag, j.tag), cmp.Compare(i.page, j.page)) })
	return slices.CompactFunc(items, func(i, j hashedItem) bool { return i.tag == j.tag })
}

// A hugePart is the source of one stub in a hugeDir's outline.
type hugePart struct {
	*hugeDir
	places []itemPlace // in the order of their tags
}

func (p hugePart) Open(_ *merkle.Arena, stub *merkle.Node, depth int) error {
	items := make([]dirItem, len(p.places))
	pages := map[uint32][]dirItem{}
	for i, at := range p.places {
		if pages[at.page] == nil {
			page, err := p.readPage(at.page)
			if err != nil {
				return err
			}
			pages[at.page] = page
		}
		if int(at.item) >= len(pages[at.page]) || len(pages[at.page][at.item].record) == 0 {
			if err := p.checkKept(p.checkpoint); err != nil && p.isRewound {
				p.views.clear()
				return err
			}
			return p.explain(errLayer)
		}
		items[i] = pages[at.page][at.item]
	}
	return p.open(stub, p.dir, items, depth)
}

// readPage returns no items if the page is gone, as it is once its checkpoint has been pruned.
func (d *hugeDir) readPage(number uint32) ([]dirItem, error) {
	if number == 0 {
		return d.undo, nil
	}
	if int(number) >= len(d.pages) {
		return nil, nil
	}
	page, closer, err := d.db.Get(d.pages[number])
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	defer closer.Close()
	items, err := appendItems(nil, bytes.Clone(page))
	if err != nil {
		return nil, d.failure.set(err)
	}
	return items, nil
}
