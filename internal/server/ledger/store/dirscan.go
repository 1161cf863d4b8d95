package store

import (
	"bytes"
	"cmp"
	"errors"
	"math"

	"github.com/cockroachdb/pebble/v2"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/server/ledger/layers"
	"forkguard.dev/forkguard/internal/sys/heap"
)

// A ScannedDir that is large lists no items, and has its usage only after a whole scan.
type ScannedDir struct {
	layers.Listing
	IsLarge bool
}

// IsEmpty reports whether the directory has no items.
func (d *ScannedDir) IsEmpty() bool { return !d.IsLarge && len(d.Items) == 0 }

var errLayerGone = errors.New("a directory's layer was removed while it was read")

type rangeScanner struct {
	db    *DB
	pages []pageSpan // the newest layer first
	bytes int        // in them
	whole ScannedDir
}

// A pageSpan says which tags a page may have.
type pageSpan struct {
	key         []byte
	first, last format.Tag
}

func (s *pageSpan) meets(prefix format.Tag, depth int) bool {
	return layers.HasPrefix(s.first, prefix, depth) || layers.CompareTags(&s.first, &prefix) < 0 && layers.CompareTags(&prefix, &s.last) <= 0
}

func (r *rangeScanner) notePage(y Layer, k, page []byte) error {
	r.whole.Newest = max(r.whole.Newest, y.Size)
	items, err := layers.AppendItems(nil, page)
	if len(items) > 0 {
		r.pages = append(r.pages, pageSpan{bytes.Clone(k), items[0].Tag, items[len(items)-1].Tag})
		r.bytes += len(page)
	}
	return err
}

// scan visits the items whose tags begin with depth bits of a prefix. It expects about some bytes, if that is known.
func (r *rangeScanner) scan(prefix format.Tag, depth, expected int, visit func(layers.Item) error) error {
	room := r.db.RangeBytes()
	if depth == layers.MaxPassDepth {
		room = math.MaxInt
	}
	if expected <= room {
		found, size, err := r.read(prefix, depth, room)
		if err != nil {
			return err
		}
		if size <= room {
			var part layers.Listing
			part.Merge(found, nil)
			r.whole.Live += part.Live
			r.whole.Stored += part.Stored
			return layers.ScanOf(part.Items)(visit)
		}
		expected = size
	}
	if err := r.scan(prefix, depth+1, expected/2, visit); err != nil {
		return err
	}
	layers.FlipBit(&prefix, depth)
	return r.scan(prefix, depth+1, expected/2, visit)
}

// read returns the size of a range's items in all layers, and the items, newest first, if they have room.
func (r *rangeScanner) read(prefix format.Tag, depth, room int) (found []layers.Item, size int, err error) {
	var items []layers.Item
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
		items, err = layers.AppendItems(items[:0], page)
		for _, item := range items {
			if !layers.HasPrefix(item.Tag, prefix, depth) {
				continue
			}
			size += layers.ItemBytes(item.Record)
			if size <= room {
				found = append(found, item.Clone())
			}
		}
		if err := cmp.Or(err, closer.Close()); err != nil {
			return nil, 0, err
		}
	}
	return found, size, nil
}

// RangeBytes is how much of a directory's layers is in memory at once.
func (db *DB) RangeBytes() int { return cmp.Or(db.Options.RangeBytes, heap.Buffer(256<<20, 8<<20)) }

// ScanDir is ReadDirUpTo for a directory of any size. A scan fails if the layers have been pruned meanwhile.
func (db *DB) ScanDir(dir format.Stamp, size uint64) (layers.Scan, *ScannedDir, error) {
	small, err := db.ReadDirUpTo(dir, size, db.RangeBytes())
	if err != ErrHugeDir {
		return layers.ScanOf(small.Items), &ScannedDir{Listing: small}, err
	}
	r := &rangeScanner{db: db, whole: ScannedDir{IsLarge: true}}
	err = db.EachPage(dir, size, r.notePage)
	return func(visit func(layers.Item) error) error {
		r.whole.Usage = layers.Usage{}
		return r.scan(format.Tag{}, 0, r.bytes, visit)
	}, &r.whole, err
}
