package store

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/server/ledger/layers"
)

// A Layer is one or more pages, which are sorted by tag.
type Layer struct {
	Dir  format.Stamp
	Size uint64 // of its checkpoint
	Full bool
}

// LayersFrom returns where a directory's layers of at most a size begin. The newest
// sorts first, and no layer has size 0, so that is where they end.
func LayersFrom(dir format.Stamp, size uint64) []byte { return Key(KeyLayer, uint64(dir), ^size) }

// Key ends with the number of the page, and then one bit that says whether y is full.
func (y Layer) Key(page uint32) []byte {
	if page <<= 1; y.Full {
		page++
	}
	return binary.BigEndian.AppendUint32(LayersFrom(y.Dir, y.Size), page)
}

// LayerOf returns the layer that the page with a key belongs to.
func LayerOf(k []byte) (Layer, error) {
	if len(k) != 21 {
		return Layer{}, layers.ErrMalformed
	}
	return Layer{format.Stamp(binary.BigEndian.Uint64(k[1:])), ^binary.BigEndian.Uint64(k[9:]), k[20]&1 == 1}, nil
}

// A LayerWriter cuts a layer's items into pages, in its batch's buffer.
type LayerWriter struct {
	*Batch
	Layer
	Pages  uint32
	filled int
}

// Add takes the next item.
func (w *LayerWriter) Add(tag format.Tag, record []byte) {
	if w.filled >= layers.PageBytes {
		w.Flush()
	}
	w.buf = layers.AppendItem(w.buf[:w.filled], tag, record)
	w.filled = len(w.buf)
}

func (w *LayerWriter) Flush() {
	if w.Full {
		w.covers.note(w.Layer)
	}
	if k, page := w.Layer.Key(w.Pages), w.buf[:w.filled]; w.SpillTo != nil && w.Len() > spillAfter {
		w.spill(k, page)
	} else {
		w.Set(k, page, nil)
	}
	w.Pages, w.filled = w.Pages+1, 0
}

// spillAfter bounds a checkpoint's batch, which lies in memory. One directory's layer may be larger than that.
const spillAfter, spillStep = 8 << 20, 512 << 10

// spill writes a page ahead of its checkpoint. Nobody reads a layer above the last checkpoint, and a
// marker has such layers removed unless the batch is committed. Its sync then covers them too.
func (w *LayerWriter) spill(k, page []byte) {
	if !w.HasSpilled {
		w.HasSpilled = true
		w.spillErr = w.SpillTo.Set(Key(KeySpilled), codec.Encode(Integer(&w.Size)), pebble.NoSync)
		w.Delete(Key(KeySpilled), nil)
	}
	if w.spilled == nil {
		w.spilled = w.SpillTo.NewBatch()
	}
	if w.spilled.Set(k, page, nil); w.spilled.Len() >= spillStep {
		w.endSpill()
	}
}

// endSpill writes the pages that spill has gathered, and returns the first failure to write any.
func (b *Batch) endSpill() error {
	if b.spilled != nil {
		if b.spillErr == nil {
			b.spillErr = b.spilled.Commit(pebble.NoSync)
		}
		b.spilled.Close()
		b.spilled = nil
	}
	return b.spillErr
}

// ErrHugeDir is for a reader that has too little room, and must scan the directory.
var ErrHugeDir = errors.New("the directory is too large to be read at once")

// ErrFullLayer is for a reader of changes, which must read the whole directory.
var ErrFullLayer = errors.New("the directory has been written anew")

func (b *Batch) putLayer(y Layer, items layers.Scan) error {
	w := LayerWriter{Batch: b, Layer: y}
	defer w.Flush()
	return items(func(item layers.Item) error {
		w.Add(item.Tag, item.Record)
		return nil
	})
}

func (db *DB) deleteLayer(b *Batch, dir format.Stamp, size uint64) error {
	prefix := LayersFrom(dir, size)
	return Scan(db.Pebble, prefix, func(page, _ []byte) error { return b.Delete(slices.Concat(prefix, page), nil) })
}

// DropUnfinishedState removes the layers of a state that did not become a checkpoint. The
// next checkpoint after it lists only what has changed since the one before, so they would show through.
func (db *DB) DropUnfinishedState(marker byte) error {
	var size uint64
	if err := db.GetIfAny(Key(marker), Integer(&size)); err != nil || size == 0 {
		return err
	}
	b := db.NewBatch()
	defer b.Close()
	if err := db.EachDir(func(dir format.Stamp) error { return db.deleteLayer(b, dir, size) }); err != nil {
		return err
	}
	b.Delete(Key(marker), nil)
	return b.Commit(pebble.Sync)
}

// EachPage visits the pages that make up a directory at the last checkpoint of at most a size,
// the newest layer first. visit must not keep k or page.
func (db *DB) EachPage(dir format.Stamp, size uint64, visit func(y Layer, k, page []byte) error) error {
	return db.eachPageSince(dir, 0, size, visit)
}

// eachPageSince is EachPage without the layers that there were at an earlier size.
func (db *DB) eachPageSince(dir format.Stamp, since, size uint64, visit func(y Layer, k, page []byte) error) error {
	it, err := db.Pebble.NewIter(&pebble.IterOptions{LowerBound: LayersFrom(dir, size), UpperBound: LayersFrom(dir, since)})
	if err != nil {
		return err
	}
	var last Layer
	for it.First(); it.Valid() && err == nil; it.Next() {
		var y Layer
		if y, err = LayerOf(it.Key()); err != nil || last.Full && y != last {
			break
		}
		last = y
		err = visit(y, it.Key(), it.Value())
	}
	if err = cmp.Or(it.Close(), err); errors.Is(err, layers.ErrMalformed) {
		return db.Fail(err)
	}
	return err
}

// ReadDirUpTo returns a directory as it was at the last checkpoint of at most a size.
// It fails with ErrHugeDir if the layers have more than some bytes.
func (db *DB) ReadDirUpTo(dir format.Stamp, size uint64, room int) (s layers.Listing, err error) {
	var (
		above []layers.Item // of the layers above the full one, newest first
		full  []layers.Item
		buf   []byte
	)
	err = db.EachPage(dir, size, func(y Layer, _, page []byte) (err error) {
		room -= len(page)
		if room < 0 {
			return ErrHugeDir
		}
		list := &above
		if y.Full {
			list = &full
		}
		s.Newest = max(s.Newest, y.Size)
		buf = append(layers.WithCapacity(buf, len(page)), page...)
		*list, err = layers.AppendItems(*list, buf)
		return err
	})
	if err == nil {
		s.Merge(above, full)
	}
	return s, err
}

// ReadChanges returns, in order, the last item of each tag that a directory got between two checkpoints, and
// the bytes of all that it got. It fails with ErrFullLayer if one of its layers there is full.
func (db *DB) ReadChanges(dir format.Stamp, since, size uint64) (items []layers.Item, stored int, err error) {
	var all []layers.Item
	err = db.eachPageSince(dir, since, size, func(y Layer, _, page []byte) (err error) {
		if y.Full {
			return ErrFullLayer
		}
		all, err = layers.AppendItems(all, bytes.Clone(page))
		return err
	})
	for _, i := range layers.StableOrder(all) {
		stored += layers.ItemBytes(all[i].Record)
		if len(items) == 0 || items[len(items)-1].Tag != all[i].Tag {
			items = append(items, all[i])
		}
	}
	return items, stored, err
}

// EachDir visits every directory that has a layer. It holds no iterator
// meanwhile, which would keep replaced tables on the disk.
func (db *DB) EachDir(visit func(dir format.Stamp) error) error {
	var dirs []format.Stamp
	for from := Key(KeyLayer); ; from = LayersFrom(dirs[len(dirs)-1], 0) {
		it, err := db.Pebble.NewIter(&pebble.IterOptions{LowerBound: from, UpperBound: Key(KeyLayer + 1)})
		if err != nil {
			return err
		}
		dirs = dirs[:0]
		for it.First(); it.Valid() && len(dirs) < 256 && err == nil; it.SeekGE(LayersFrom(dirs[len(dirs)-1], 0)) {
			var y Layer
			y, err = LayerOf(it.Key())
			dirs = append(dirs, y.Dir)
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
