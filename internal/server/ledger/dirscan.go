package ledger

import (
	"bytes"
	"cmp"
	"errors"
	"math"

	"github.com/cockroachdb/pebble/v2"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/merkle"
	"forkguard.dev/forkguard/internal/sys/heap"
)

// One directory can be larger than a node's memory. So whatever loads, gives, takes or checks all
// of one has its items go by in order, and holds only a range of them at a time.

// A dirScan visits a directory's items in order. It may be called again.
type dirScan func(visit func(dirItem) error) error

func scanOf(items []dirItem) dirScan {
	return func(visit func(dirItem) error) error {
		for _, item := range items {
			if err := visit(item); err != nil {
				return err
			}
		}
		return nil
	}
}

// rangeBytes is how much of a directory's layers is in memory at once.
func (db *DB) rangeBytes() int { return cmp.Or(db.options.rangeBytes, heap.Buffer(256<<20, 8<<20)) }

// A scannedDir that is large lists no items, and has its usage only after a whole scan.
type scannedDir struct {
	listing
	isLarge bool
}

func (d *scannedDir) isEmpty() bool { return !d.isLarge && len(d.items) == 0 }

// scanDir is readDirUpTo for a directory of any size. A scan fails if the layers have been pruned meanwhile.
func (db *DB) scanDir(dir format.Stamp, size uint64) (dirScan, *scannedDir, error) {
	small, err := db.readDirUpTo(dir, size, db.rangeBytes())
	if err != errHugeDir {
		return scanOf(small.items), &scannedDir{listing: small}, err
	}
	r := &rangeScanner{db: db, whole: scannedDir{isLarge: true}}
	err = db.eachPage(dir, size, r.notePage)
	return func(visit func(dirItem) error) error {
		r.whole.dirUsage = dirUsage{}
		return r.scan(format.Tag{}, 0, r.bytes, visit)
	}, &r.whole, err
}

var errLayerGone = errors.New("a directory's layer was removed while it was read")

type rangeScanner struct {
	db    *DB
	pages []pageSpan // the newest layer first
	bytes int        // in them
	whole scannedDir
}

// A pageSpan says which tags a page may have.
type pageSpan struct {
	key         []byte
	first, last format.Tag
}

func (s *pageSpan) meets(prefix format.Tag, depth int) bool {
	return hasPrefix(s.first, prefix, depth) || compareTags(&s.first, &prefix) < 0 && compareTags(&prefix, &s.last) <= 0
}

func (r *rangeScanner) notePage(y layer, k, page []byte) error {
	r.whole.newest = max(r.whole.newest, y.size)
	items, err := appendItems(nil, page)
	if len(items) > 0 {
		r.pages = append(r.pages, pageSpan{bytes.Clone(k), items[0].tag, items[len(items)-1].tag})
		r.bytes += len(page)
	}
	return err
}

// scan visits the items whose tags begin with depth bits of a prefix. It expects about some bytes, if that is known.
func (r *rangeScanner) scan(prefix format.Tag, depth, expected int, visit func(dirItem) error) error {
	room := r.db.rangeBytes()
	if depth == maxPassDepth {
		room = math.MaxInt
	}
	if expected <= room {
		found, size, err := r.read(prefix, depth, room)
		if err != nil {
			return err
		}
		if size <= room {
			var part listing
			part.merge(found, nil)
			r.whole.live += part.live
			r.whole.stored += part.stored
			return scanOf(part.items)(visit)
		}
		expected = size
	}
	if err := r.scan(prefix, depth+1, expected/2, visit); err != nil {
		return err
	}
	flipBit(&prefix, depth)
	return r.scan(prefix, depth+1, expected/2, visit)
}

// read returns the size of a range's items in all layers, and the items, newest first, if they have room.
func (r *rangeScanner) read(prefix format.Tag, depth, room int) (found []dirItem, size int, err error) {
	var items []dirItem
	for _, span := range r.pages {
		if !span.meets(prefix, depth) {
			continue
		}
		page, closer, err := r.db.Pebble.Get(span.key)
		if errors.Is(err, pebble.ErrNotFound) {
			err = errLayerGone // nobody may take this for a record that never was there
		}
		if err != nil {
			return nil, 0, err
		}
		items, err = appendItems(items[:0], page)
		for _, item := range items {
			if !hasPrefix(item.tag, prefix, depth) {
				continue
			}
			size += itemBytes(item.record)
			if size <= room {
				found = append(found, item.clone())
			}
		}
		if err := cmp.Or(err, closer.Close()); err != nil {
			return nil, 0, err
		}
	}
	return found, size, nil
}

func (i dirItem) clone() dirItem { return dirItem{i.tag, bytes.Clone(i.record)} }

func flipBit(tag *format.Tag, depth int) { tag[depth/8] ^= 0x80 >> (depth % 8) }

// builtAtOnce is how many leaves a part of a trieBuilder has at most.
const builtAtOnce = 4096

// A trieBuilder makes a directory's trie of items that come in order, one part after another.
type trieBuilder struct {
	// part returns a stub for the trie of some items at a depth. It must not keep them.
	part func(items []dirItem, depth int) (*merkle.Node, error)

	items  []dirItem      // of the open part
	prefix format.Tag     // its first len(lefts) bits lead there
	lefts  []*merkle.Node // the finished half, wherever that way turns right
	last   format.Tag
	count  int
}

// add fails with errLayer unless the item can come next in a directory.
func (b *trieBuilder) add(item dirItem) error {
	if len(item.record) == 0 || b.count > 0 && compareTags(&b.last, &item.tag) >= 0 {
		return errLayer
	}
	b.last = item.tag
	b.count++
	return b.place(item)
}

func (b *trieBuilder) place(item dirItem) error {
	for !hasPrefix(item.tag, b.prefix, len(b.lefts)) {
		if _, err := b.closePart(); err != nil {
			return err
		}
	}
	b.items = append(b.items, item)
	if len(b.items) <= builtAtOnce {
		return nil
	}
	tooMany := b.items
	b.items = nil
	b.lefts = append(b.lefts, nil)
	return scanOf(tooMany)(b.place)
}

// closePart opens the next part, and returns the largest trie that is finished by that.
func (b *trieBuilder) closePart() (*merkle.Node, error) {
	n, err := b.part(b.items, len(b.lefts))
	if err != nil {
		return nil, err
	}
	b.items = b.items[:0]
	for depth := len(b.lefts) - 1; depth >= 0; depth-- {
		flipBit(&b.prefix, depth)
		if tagBit(&b.prefix, depth) == 1 {
			b.lefts[depth] = n
			break
		}
		n = merkle.Branch(b.lefts[depth], n)
		b.lefts = b.lefts[:depth]
	}
	return n, nil
}

func (b *trieBuilder) finish() (*merkle.Node, error) {
	for {
		if n, err := b.closePart(); err != nil || len(b.lefts) == 0 {
			return n, err
		}
	}
}

// A dirChecker hashes the items that are said to be a directory's, and keeps only its subdirectories.
type dirChecker struct {
	trie    trieBuilder
	subdirs []dirItem
}

// newDirChecker returns one that has seen no item.
func newDirChecker() *dirChecker { return &dirChecker{trie: trieBuilder{part: hashPart}} }

func hashPart(items []dirItem, depth int) (*merkle.Node, error) {
	room := merkle.Borrow()
	defer room.Release()
	return merkle.Stub(room.Build(leavesOf(room, items, nil), depth).Hash(), nil, 0), nil
}

func (c *dirChecker) add(item dirItem) error {
	c.subdirs = appendIfDir(c.subdirs, item)
	return c.trie.add(item)
}

func appendIfDir(subdirs []dirItem, item dirItem) []dirItem {
	if len(item.record) > 0 && item.record[0] == dirRecord {
		return append(subdirs, item.clone())
	}
	return subdirs
}

// count returns how many items have been added.
func (c *dirChecker) count() int { return c.trie.count }

// matches ends the check. An empty directory matches nothing.
func (c *dirChecker) matches(want format.Hash) bool {
	n, err := c.trie.finish()
	return err == nil && c.trie.count > 0 && n.Hash() == want
}
