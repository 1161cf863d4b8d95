package ledger

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/merkle"
	"forkguard.dev/forkguard/internal/server/triestore"
)

// On disk a trie is only its leaves, under its directory's ID, so a change costs
// one record and not a path of nodes, and a renamed directory's children stay
// where they are.
//
// A checkpoint adds a layer to each directory that has changed: the new records,
// or all of them once half of what is stored has been replaced. No layer is ever
// changed. A directory at any checkpoint, the last one included, is the layers
// from there back to a full one, which is at most about twice its size to read.

// No entry has these IDs.
const (
	rootDir     format.Stamp = 0
	registryDir format.Stamp = 1
)

// The places of the two tries in a version.
const filesRoot, registryRoot = 0, 1

// idOf returns the ID in an entry, which is its second field.
func idOf(value []byte) format.Stamp {
	id, _ := binary.Uvarint(value[min(len(value), 1):]) // if it is damaged, the directory's hash will tell
	return format.Stamp(id)
}

// A record is one of these bytes and what follows it. An empty record removes its tag.
const (
	plainRecord = 0 // a value
	dirRecord   = 1 // the hash of a directory's children, and a value

	dirValueAt = 1 + len(format.Hash{})
)

func appendRecord(b []byte, leaf *triestore.Leaf) []byte {
	if leaf.IsDir {
		return append(append(append(b, dirRecord), leaf.ChildrenHash[:]...), leaf.Value...)
	}
	return append(append(b, plainRecord), leaf.Value...)
}

// parseRecord returns the leaf in a record, which it keeps. A directory's
// children are a stub whose ref is its ID.
func parseRecord(room *merkle.Arena, tag format.Tag, record []byte, from merkle.Source) *merkle.Node {
	if record[0] == plainRecord {
		return room.Leaf(tag, record[1:])
	}
	value := record[dirValueAt:]
	return merkle.Dir(tag, value, merkle.Stub(format.Hash(record[1:]), from, uint64(idOf(value))))
}

// dirItem is a tag and a record. A page holds several, each record after its length.
type dirItem struct {
	tag    format.Tag
	record []byte
}

func (i dirItem) compare(j dirItem) int { return compareTags(&i.tag, &j.tag) }

func compareTags(a, b *format.Tag) int {
	if x, y := binary.BigEndian.Uint64(a[:]), binary.BigEndian.Uint64(b[:]); x != y {
		return cmp.Compare(x, y)
	}
	return bytes.Compare(a[8:], b[8:])
}

// tagBit returns the side that a tag is on, at a depth of a trie.
func tagBit(tag *format.Tag, depth int) int { return int(tag[depth/8] >> (7 - depth%8) & 1) }

var errLayer = errors.New("a malformed layer")

func appendItem(page []byte, tag format.Tag, record []byte) []byte {
	return append(binary.AppendUvarint(append(page, tag[:]...), uint64(len(record))), record...)
}

// cutItem returns the first item of a page, and what follows.
func cutItem(page []byte) (_ dirItem, rest []byte, _ error) {
	const tag = len(format.Tag{})
	size, n := binary.Uvarint(page[min(tag, len(page)):])
	if n <= 0 || size > uint64(len(page)-tag-n) {
		return dirItem{}, nil, errLayer
	}
	end := tag + n + int(size)
	record := page[tag+n : end : end]
	if size > 0 && record[0] != plainRecord && (record[0] != dirRecord || len(record) < dirValueAt) {
		return dirItem{}, nil, errLayer
	}
	return dirItem{format.Tag(page), record}, page[end:], nil
}

func appendItems(items []dirItem, page []byte) ([]dirItem, error) {
	for len(page) > 0 {
		item, rest, err := cutItem(page)
		if err != nil {
			return nil, err
		}
		items = append(items, item)
		page = rest
	}
	return items, nil
}

// dirUsage says how many bytes of items a directory has, and how many are in the
// layers that make it up.
type dirUsage struct{ live, stored int }

type dirUsages map[format.Stamp]dirUsage

func itemBytes(record []byte) int { return len(format.Tag{}) + 1 + len(record) }

// change counts an item that puts one record in place of another. Either may be nil.
func (t *dirUsage) change(before, after []byte) {
	if before != nil {
		t.live -= itemBytes(before)
	}
	if t.stored += itemBytes(after); after != nil {
		t.live += itemBytes(after)
	}
}

// wasteful reports whether a full layer is due. An empty directory needs one so
// that the others can expire.
func (t dirUsage) wasteful() bool { return t.live == 0 || t.stored > 2*t.live+2048 }

func (ts dirUsages) update(changed dirUsages) {
	for dir, t := range changed {
		if ts[dir] = t; t.live == 0 {
			delete(ts, dir)
		}
	}
}

// A layer is one or more pages, which are sorted by tag.
type layer struct {
	dir  format.Stamp
	size uint64 // of its checkpoint
	full bool
}

const pageBytes = 64 << 10

// layersFrom returns where a directory's layers of at most a size begin. The newest
// sorts first, and no layer has size 0, so that is where they end.
func layersFrom(dir format.Stamp, size uint64) []byte { return key(keyLayer, uint64(dir), ^size) }

// key ends with the number of the page, and then one bit that says whether y is full.
func (y layer) key(page uint32) []byte {
	if page <<= 1; y.full {
		page++
	}
	return binary.BigEndian.AppendUint32(layersFrom(y.dir, y.size), page)
}

func layerOf(k []byte) (layer, error) {
	if len(k) != 21 {
		return layer{}, errLayer
	}
	return layer{format.Stamp(binary.BigEndian.Uint64(k[1:])), ^binary.BigEndian.Uint64(k[9:]), k[20]&1 == 1}, nil
}

// A layerWriter cuts a layer's items into pages, in its batch's buffer.
type layerWriter struct {
	*batch
	layer
	pages  uint32
	filled int
}

func (w *layerWriter) add(tag format.Tag, record []byte) {
	if w.filled >= pageBytes {
		w.flush()
	}
	w.buf = appendItem(w.buf[:w.filled], tag, record)
	w.filled = len(w.buf)
}

func (w *layerWriter) flush() {
	if k, page := w.layer.key(w.pages), w.buf[:w.filled]; w.spillTo != nil && w.Len() > spillAfter {
		w.spill(k, page)
	} else {
		w.Set(k, page, nil)
	}
	w.pages, w.filled = w.pages+1, 0
}

// spillAfter bounds a checkpoint's batch, which lies in memory. One directory's layer may be larger than that.
const spillAfter = 8 << 20

// spill writes a page ahead of its checkpoint. Nobody reads a layer above the last checkpoint, and a
// marker has such layers removed unless the batch is committed. Its sync then covers them too.
func (w *layerWriter) spill(k, page []byte) {
	if !w.hasSpilled {
		w.hasSpilled = true
		w.spillErr = w.spillTo.Set(key(keySpilled), codec.Encode(integer(&w.size)), pebble.NoSync)
		w.Delete(key(keySpilled), nil)
	}
	if w.spillErr == nil {
		w.spillErr = w.spillTo.Set(k, page, pebble.NoSync)
	}
}

// A listing is a directory at a checkpoint.
type listing struct {
	items []dirItem // in order
	dirUsage
	newest uint64 // the size of its top layer
}

// eachPage visits the pages that make up a directory at the last checkpoint of at most a size,
// the newest layer first. visit must not keep k or page.
func (db *DB) eachPage(dir format.Stamp, size uint64, visit func(y layer, k, page []byte) error) error {
	return db.eachPageSince(dir, 0, size, visit)
}

// eachPageSince is eachPage without the layers that there were at an earlier size.
func (db *DB) eachPageSince(dir format.Stamp, since, size uint64, visit func(y layer, k, page []byte) error) error {
	it, err := db.Pebble.NewIter(&pebble.IterOptions{LowerBound: layersFrom(dir, size), UpperBound: layersFrom(dir, since)})
	if err != nil {
		return err
	}
	var last layer
	for it.First(); it.Valid() && err == nil; it.Next() {
		var y layer
		if y, err = layerOf(it.Key()); err != nil || last.full && y != last {
			break
		}
		last = y
		err = visit(y, it.Key(), it.Value())
	}
	if err = cmp.Or(it.Close(), err); errors.Is(err, errLayer) {
		return db.fail(err)
	}
	return err
}

var errHugeDir = errors.New("the directory is too large to be read at once")

// readDirUpTo returns a directory as it was at the last checkpoint of at most a size.
// It fails with errHugeDir if the layers have more than some bytes.
func (db *DB) readDirUpTo(dir format.Stamp, size uint64, room int) (s listing, err error) {
	var (
		above []dirItem // of the layers above the full one, newest first
		full  []dirItem
		buf   []byte
	)
	err = db.eachPage(dir, size, func(y layer, _, page []byte) (err error) {
		room -= len(page)
		if room < 0 {
			return errHugeDir
		}
		list := &above
		if y.full {
			list = &full
		}
		s.newest = max(s.newest, y.size)
		buf = append(withCapacity(buf, len(page)), page...)
		*list, err = appendItems(*list, buf)
		return err
	})
	if err == nil {
		s.merge(above, full)
	}
	return s, err
}

var errFullLayer = errors.New("the directory has been written anew")

// readChanges returns, in order, the last item of each tag that a directory got between two checkpoints, and
// the bytes of all that it got. It fails with errFullLayer if one of its layers there is full.
func (db *DB) readChanges(dir format.Stamp, since, size uint64) (items []dirItem, stored int, err error) {
	var all []dirItem
	err = db.eachPageSince(dir, since, size, func(y layer, _, page []byte) (err error) {
		if y.full {
			return errFullLayer
		}
		all, err = appendItems(all, bytes.Clone(page))
		return err
	})
	for _, i := range stableOrder(all) {
		stored += itemBytes(all[i].record)
		if len(items) == 0 || items[len(items)-1].tag != all[i].tag {
			items = append(items, all[i])
		}
	}
	return items, stored, err
}

// merge keeps the first item of each tag, unless that removes it.
func (s *listing) merge(above, full []dirItem) {
	order := stableOrder(above)
	s.items = make([]dirItem, 0, len(above)+len(full))
	for last, next := (*dirItem)(nil), (*dirItem)(nil); len(order)+len(full) > 0; {
		if len(full) == 0 || len(order) > 0 && above[order[0]].compare(full[0]) <= 0 {
			next, order = &above[order[0]], order[1:]
		} else {
			next, full = &full[0], full[1:]
		}
		if s.stored += itemBytes(next.record); last != nil && last.compare(*next) >= 0 {
			continue // replaced; or out of order, which the directory's hash will tell
		}
		if last = next; len(next.record) > 0 {
			s.items, s.live = append(s.items, *next), s.live+itemBytes(next.record)
		}
	}
}

// stableOrder returns the indexes of items by their tags. It first sorts plain
// numbers, which is several times faster: the start of a tag, and then an index.
func stableOrder(items []dirItem) []uint64 {
	order := make([]uint64, len(items))
	for i := range items {
		order[i] = uint64(binary.BigEndian.Uint32(items[i].tag[:]))<<32 | uint64(i)
	}
	slices.Sort(order)
	for rest := order; len(rest) > 0; {
		start, n := rest[0]>>32, 0
		for ; n < len(rest) && rest[n]>>32 == start; n++ {
			rest[n] &= 1<<32 - 1
		}
		slices.SortFunc(rest[:n], func(i, j uint64) int { return cmp.Or(items[i].compare(items[j]), cmp.Compare(i, j)) })
		rest = rest[n:]
	}
	return order
}

// eachDir visits every directory that has a layer. It holds no iterator
// meanwhile, which would keep replaced tables on the disk.
func (db *DB) eachDir(visit func(dir format.Stamp) error) error {
	var dirs []format.Stamp
	for from := key(keyLayer); ; from = layersFrom(dirs[len(dirs)-1], 0) {
		it, err := db.Pebble.NewIter(&pebble.IterOptions{LowerBound: from, UpperBound: key(keyLayer + 1)})
		if err != nil {
			return err
		}
		dirs = dirs[:0]
		for it.First(); it.Valid() && len(dirs) < 256 && err == nil; it.SeekGE(layersFrom(dirs[len(dirs)-1], 0)) {
			var y layer
			y, err = layerOf(it.Key())
			dirs = append(dirs, y.dir)
		}
		err = cmp.Or(it.Close(), err)
		for i := 0; i < len(dirs) && err == nil; i++ {
			err = visit(dirs[i])
		}
		if err != nil || len(dirs) == 0 {
			return err
		}
	}
}
