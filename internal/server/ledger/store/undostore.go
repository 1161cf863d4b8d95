package store

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/klauspost/compress/s2"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/server/cold"
	"forkguard.dev/forkguard/internal/server/ledger/epoch"
	"forkguard.dev/forkguard/internal/server/ledger/layers"
	"forkguard.dev/forkguard/internal/server/ledger/undo"
)

// The keys of a checkpoint's undo log are KeyUndo, its size, and one of these.
const (
	UndoStart   = 0 // -> the size of the checkpoint before
	undoPage    = 1 // the key of its last record -> a page of package cold, compressed
	undoEmptied = 2 // directory -> epoch
)

// undoPageBytes is small, since a reader of one directory unpacks a whole page.
const undoPageBytes = 16 << 10

// PutUndo adds the log of epochs that are in the tries and end in a checkpoint which has its layers already.
func (b *Batch) PutUndo(from *epoch.Epoch, epochs []*epoch.Epoch) error {
	u, err := undo.OfVersions(from, epochs)
	if err == nil {
		b.PutUndoLog(u, epoch.Span{From: from.Size(), To: epochs[len(epochs)-1].Size()})
	}
	return err
}

// PutUndoLog adds that of the epochs between two checkpoints.
func (b *Batch) PutUndoLog(u *undo.Log, s epoch.Span) {
	w := b.beginUndoLog(s)
	for dir, changes := range u.Dirs() {
		w.add(dir, changes)
	}
	w.flush()
}

// An undoWriter cuts a log into pages.
type undoWriter struct {
	batch        *Batch
	size         uint64 // of its checkpoint
	page, packed []byte
	last         cold.Record
}

func (b *Batch) beginUndoLog(s epoch.Span) *undoWriter {
	b.Put(Key(KeyUndo, s.To, UndoStart), Integer(&s.From))
	return &undoWriter{batch: b, size: s.To}
}

// add takes the directories in order.
func (w *undoWriter) add(dir *undo.Dir, changes []undo.Change) {
	if dir.Emptied != 0 {
		w.batch.Put(Key(KeyUndo, w.size, undoEmptied, uint64(dir.ID)), Integer(&dir.Emptied))
	}
	for i := range changes {
		w.last = changes[i].Record(dir.ID, w.last.Key[:0])
		if w.page = cold.AppendRecord(w.page, w.last); len(w.page) >= undoPageBytes {
			w.flush()
		}
	}
}

func (w *undoWriter) flush() {
	if len(w.page) > 0 {
		w.packed = s2.Encode(w.packed[:cap(w.packed)], w.page)
		w.batch.Set(append(Key(KeyUndo, w.size, undoPage), w.last.Key...), w.packed, nil)
		w.page = w.page[:0]
	}
}

var errEnd = errors.New("nothing more is needed")

// undoPart yields what expand makes of each database record in a part of a log, from one whose key ends in from on.
func (db *DB) undoPart(prefix, from []byte, expand func(rest, value []byte) (records cold.Records, isLast bool, err error)) cold.Records {
	return func(yield func(cold.Record, error) bool) {
		bounds := Prefixed(prefix)
		bounds.LowerBound = slices.Concat(prefix, from)
		isOver := false
		err := scanWithin(db.Pebble, bounds, func(k, value []byte) error {
			records, isLast, err := expand(k[len(prefix):], value)
			if err != nil {
				return err
			}
			for r, err := range records {
				if !yield(r, err) || err != nil {
					isOver = true
					return errEnd
				}
			}
			if isLast {
				return errEnd
			}
			return nil
		})
		if err != nil && err != errEnd && !isOver {
			yield(cold.Record{}, err)
		}
	}
}

// UndoPages yields the records of a stored log that have some keys, but for those of EmptiedLeaves.
func (db *DB) UndoPages(s epoch.Span, keys cold.Keys) cold.Records {
	return db.undoPart(Key(KeyUndo, s.To, undoPage), keys.From, func(lastKey, value []byte) (cold.Records, bool, error) {
		page, err := s2.Decode(nil, value)
		return cold.InPage(page, keys), !keys.Has(lastKey), err
	})
}

// EmptiedLeaves yields those for the directories that the log lists as emptied.
func (db *DB) EmptiedLeaves(s epoch.Span, keys cold.Keys) cold.Records {
	return db.undoPart(Key(KeyUndo, s.To, undoEmptied), keys.From[:min(len(keys.From), 8)], func(id, value []byte) (cold.Records, bool, error) {
		if keys.To != nil && bytes.Compare(id, keys.To) >= 0 {
			return cold.InPage(nil, keys), true, nil
		}
		c := cold.Change{Key: cold.Key{Dir: format.Stamp(binary.BigEndian.Uint64(id))}, IsGone: true}
		if err := codec.Decode(value, Integer(&c.Epoch)); err != nil {
			return nil, false, err
		}
		changed, changedErr := db.changedBefore(s, c.Dir, c.Epoch)
		before, _, err := db.ScanDir(c.Dir, s.From)
		return func(yield func(cold.Record, error) bool) {
			err := before(func(item layers.Item) error {
				if changed[item.Tag] {
					return nil
				}
				c.Tag = item.Tag
				c.Before = item.Record
				if r := c.Record(make([]byte, 0, c.RecordBytes())); keys.Has(r.Key) && !yield(r, nil) {
					return errEnd
				}
				return nil
			})
			if err != nil && err != errEnd {
				yield(cold.Record{}, err)
			}
		}, false, cmp.Or(err, changedErr)
	})
}

// changedBefore returns the tags of a directory that a stored log's pages have for the epochs before one.
func (db *DB) changedBefore(s epoch.Span, dir format.Stamp, number uint64) (map[format.Tag]bool, error) {
	tags := map[format.Tag]bool{}
	return tags, cold.EachChange(db.UndoPages(s, cold.InDir(dir)), func(c cold.Change) error {
		if c.Epoch < number {
			tags[c.Tag] = true
		}
		return nil
	})
}
