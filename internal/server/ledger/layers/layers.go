package layers

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"slices"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/merkle"
	"forkguard.dev/forkguard/internal/core/state"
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
	RootDir     format.Stamp = 0
	RegistryDir format.Stamp = 1
)

// The places of the two tries in a version.
const FilesRoot, RegistryRoot = 0, 1

// A record is one of these bytes and what follows it. An empty record removes its tag.
const (
	PlainRecord = 0 // a value
	dirRecord   = 1 // the hash of a directory's children, and a value

	DirValueAt = 1 + len(format.Hash{})
)

// AppendRecord appends that of a leaf.
func AppendRecord(b []byte, leaf *triestore.Leaf) []byte {
	if leaf.IsDir {
		return append(append(append(b, dirRecord), leaf.ChildrenHash[:]...), leaf.Value...)
	}
	return append(append(b, PlainRecord), leaf.Value...)
}

// ParseRecord returns the leaf in a record, which it keeps. A directory's
// children are a stub whose ref is its ID.
func ParseRecord(room *merkle.Arena, tag format.Tag, record []byte, from merkle.Source) *merkle.Node {
	if record[0] == PlainRecord {
		return room.Leaf(tag, record[1:])
	}
	value := record[DirValueAt:]
	return merkle.Dir(tag, value, merkle.Stub(format.Hash(record[1:]), from, uint64(state.EntryID(value))))
}

// Item is a tag and a record. A page holds several, each record after its length.
type Item struct {
	Tag    format.Tag
	Record []byte
}

// Compare orders items by their tags.
func (i Item) Compare(j Item) int { return CompareTags(&i.Tag, &j.Tag) }

// CompareTags orders tags as a trie does.
func CompareTags(a, b *format.Tag) int {
	if x, y := binary.BigEndian.Uint64(a[:]), binary.BigEndian.Uint64(b[:]); x != y {
		return cmp.Compare(x, y)
	}
	return bytes.Compare(a[8:], b[8:])
}

// TagBit returns the side that a tag is on, at a depth of a trie.
func TagBit(tag *format.Tag, depth int) int { return int(tag[depth/8] >> (7 - depth%8) & 1) }

// ErrMalformed means that pages do not hold items in order.
var ErrMalformed = errors.New("a malformed layer")

// AppendItem adds one to a page.
func AppendItem(page []byte, tag format.Tag, record []byte) []byte {
	return append(binary.AppendUvarint(append(page, tag[:]...), uint64(len(record))), record...)
}

// CutItem returns the first item of a page, and what follows.
func CutItem(page []byte) (_ Item, rest []byte, _ error) {
	const tag = len(format.Tag{})
	size, n := binary.Uvarint(page[min(tag, len(page)):])
	if n <= 0 || size > uint64(len(page)-tag-n) {
		return Item{}, nil, ErrMalformed
	}
	end := tag + n + int(size)
	record := page[tag+n : end : end]
	if size > 0 && record[0] != PlainRecord && (record[0] != dirRecord || len(record) < DirValueAt) {
		return Item{}, nil, ErrMalformed
	}
	return Item{format.Tag(page), record}, page[end:], nil
}

// AppendItems appends those of a page. Their records are parts of it.
func AppendItems(items []Item, page []byte) ([]Item, error) {
	for len(page) > 0 {
		item, rest, err := CutItem(page)
		if err != nil {
			return nil, err
		}
		items = append(items, item)
		page = rest
	}
	return items, nil
}

// Usage says how many bytes of items a directory has, and how many are in the
// layers that make it up.
type Usage struct{ Live, Stored int }

// Usages has the usage of each directory that is not empty.
type Usages map[format.Stamp]Usage

// ItemBytes returns about what a record takes in a page.
func ItemBytes(record []byte) int { return len(format.Tag{}) + 1 + len(record) }

// Change counts an item that puts one record in place of another. Either may be empty.
func (t *Usage) Change(before, after []byte) {
	if len(before) > 0 {
		t.Live -= ItemBytes(before)
	}
	if t.Stored += ItemBytes(after); len(after) > 0 {
		t.Live += ItemBytes(after)
	}
}

// Wasteful reports whether a full layer is due. An empty directory needs one so
// that the others can expire.
func (t Usage) Wasteful() bool { return t.Live == 0 || t.Stored > 2*t.Live+2048 }

// Update replaces the usages of some directories.
func (ts Usages) Update(changed Usages) {
	for dir, t := range changed {
		if ts[dir] = t; t.Live == 0 {
			delete(ts, dir)
		}
	}
}

// PageBytes is the size from which a page takes no further item.
const PageBytes = 64 << 10

// A Listing is a directory at a checkpoint.
type Listing struct {
	Items []Item // in order
	Usage
	Newest uint64 // the size of its top layer
}

// Merge keeps the first item of each tag, unless that removes it.
func (s *Listing) Merge(above, full []Item) {
	order := StableOrder(above)
	s.Items = make([]Item, 0, len(above)+len(full))
	for last, next := (*Item)(nil), (*Item)(nil); len(order)+len(full) > 0; {
		if len(full) == 0 || len(order) > 0 && above[order[0]].Compare(full[0]) <= 0 {
			next, order = &above[order[0]], order[1:]
		} else {
			next, full = &full[0], full[1:]
		}
		if s.Stored += ItemBytes(next.Record); last != nil && last.Compare(*next) >= 0 {
			continue // replaced; or out of order, which the directory's hash will tell
		}
		if last = next; len(next.Record) > 0 {
			s.Items, s.Live = append(s.Items, *next), s.Live+ItemBytes(next.Record)
		}
	}
}

// StableOrder returns the indexes of items by their tags. It first sorts plain
// numbers, which is several times faster: the start of a tag, and then an index.
func StableOrder(items []Item) []uint64 {
	order := make([]uint64, len(items))
	for i := range items {
		order[i] = uint64(binary.BigEndian.Uint32(items[i].Tag[:]))<<32 | uint64(i)
	}
	slices.Sort(order)
	for rest := order; len(rest) > 0; {
		start, n := rest[0]>>32, 0
		for ; n < len(rest) && rest[n]>>32 == start; n++ {
			rest[n] &= 1<<32 - 1
		}
		slices.SortFunc(rest[:n], func(i, j uint64) int { return cmp.Or(items[i].Compare(items[j]), cmp.Compare(i, j)) })
		rest = rest[n:]
	}
	return order
}

// A Scan visits a directory's items in order. It may be called again.
type Scan func(visit func(Item) error) error

// ScanOf returns the scan of items that are in memory.
func ScanOf(items []Item) Scan {
	return func(visit func(Item) error) error {
		for _, item := range items {
			if err := visit(item); err != nil {
				return err
			}
		}
		return nil
	}
}

// MaxPassDepth is how far a range of tags is split at most, since all of its items may have one tag.
const MaxPassDepth = 16

// HasPrefix reports whether two tags agree in some first bits.
func HasPrefix(tag, prefix format.Tag, bits int) bool {
	whole := bits / 8
	return bytes.Equal(tag[:whole], prefix[:whole]) && (bits%8 == 0 || (tag[whole]^prefix[whole])>>(8-bits%8) == 0)
}

// RecordOf returns that of a leaf with a value.
func RecordOf(leaf *merkle.Node, value []byte) []byte {
	return AppendRecord(nil, &triestore.Leaf{IsDir: leaf.IsDir(), Value: value, ChildrenHash: leaf.Children().Hash()})
}

// Clone returns a copy that does not keep the item's page.
func (i Item) Clone() Item { return Item{i.Tag, bytes.Clone(i.Record)} }
