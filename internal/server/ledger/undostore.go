package ledger

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/klauspost/compress/s2"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/server/cold"
)

// The keys of a checkpoint's undo log are keyUndo, its size, and one of these.
const (
	undoStart   = 0 // -> the size of the checkpoint before
	undoPage    = 1 // the key of its last record -> a page of package cold, compressed
	undoEmptied = 2 // directory -> epoch
)

// undoPageBytes is small, since a reader of one directory unpacks a whole page.
const undoPageBytes = 16 << 10

// putUndo adds the log of epochs that are in the tries, and end in a checkpoint.
func (b *batch) putUndo(from *Epoch, epochs []*Epoch) error {
	if len(epochs) == 0 {
		return nil
	}
	u, err := undoOfVersions(from, epochs)
	if err == nil {
		b.putUndoLog(u, Span{from.Size(), epochs[len(epochs)-1].Size()})
	}
	return err
}

func (b *batch) putUndoLog(u *undoLog, s Span) {
	b.put(key(keyUndo, s.To, undoStart), integer(&s.From))
	u.sort()
	var page []byte
	for i, r := range u.records {
		page = cold.AppendRecord(page, r)
		if len(page) >= undoPageBytes || i == len(u.records)-1 {
			b.buf = s2.Encode(b.buf[:cap(b.buf)], page)
			b.Set(append(key(keyUndo, s.To, undoPage), r.Key...), b.buf, nil)
			page = page[:0]
		}
	}
	for dir, number := range u.emptied {
		b.put(key(keyUndo, s.To, undoEmptied, uint64(dir)), integer(&number))
	}
}

// undoAround returns the epochs of the stored log that has the one with a number. Versions of the ledger
// before 8 wrote none, so it makes that first if need be.
func (past *Past) undoAround(number uint64) (s Span, err error) {
	if past.db.whatIsWanted().unreplayed.has(number) {
		return s, past.db.errWanted()
	}
	if s.To, err = past.db.checkpointFrom(number + 1); err != nil || s.To == 0 {
		return s, cmp.Or(err, errors.New("that epoch is in no checkpoint yet"))
	}
	find := func() error {
		err := past.db.get(key(keyUndo, s.To, undoStart), integer(&s.From))
		if err == nil && s.From > number {
			return errPruned
		}
		return err
	}
	if err := find(); !errors.Is(err, pebble.ErrNotFound) {
		return s, err
	}
	past.shared.migrating.Lock()
	defer past.shared.migrating.Unlock()
	if err := find(); !errors.Is(err, pebble.ErrNotFound) {
		return s, err
	}
	if limits := past.history.savedBounds(); number < limits.warmFrom() {
		return s, errPruned
	}
	if s.From, _, err = past.db.vectorBefore(number); err != nil {
		return s, err
	}
	u, err := past.undoByReplay(s)
	if err != nil {
		return s, err
	}
	b := past.db.newBatch()
	defer b.Close()
	b.putUndoLog(u, s)
	return s, b.Commit(pebble.NoSync)
}

// hasUndoThrough reports whether a warm state lies inside a stored log, and not at either end.
func (past *Past) hasUndoThrough(size uint64) bool {
	var from uint64
	to, err := past.db.checkpointFrom(size)
	isBetween := err == nil && to > size && size >= past.history.savedWarmFrom()
	return isBetween && past.db.get(key(keyUndo, to, undoStart), integer(&from)) == nil && from < size
}

// storedUndo yields the records of such a log that have some keys. It fails if Prune has begun to delete it.
func (past *Past) storedUndo(s Span, keys cold.Keys) cold.Records {
	return func(yield func(cold.Record, error) bool) {
		for r, err := range cold.Interleave(past.db.undoPages(s, keys), past.db.emptiedLeaves(s, keys)) {
			if !yield(r, err) || err != nil {
				return
			}
		}
		if err := past.checkKept(s.From); err != nil {
			yield(cold.Record{}, err)
		}
	}
}

// checkKept fails if Prune may have deleted anything from a checkpoint on.
func (past *Past) checkKept(checkpoint uint64) error {
	if checkpoint < past.shared.floor.Load() {
		return errPruned
	}
	return nil
}

var errEnd = errors.New("nothing more is needed")

// undoPart yields what expand makes of each database record in a part of a log, from one whose key ends in from on.
func (db *DB) undoPart(prefix, from []byte, expand func(rest, value []byte) (records cold.Records, isLast bool, err error)) cold.Records {
	return func(yield func(cold.Record, error) bool) {
		bounds := prefixed(prefix)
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

func (db *DB) undoPages(s Span, keys cold.Keys) cold.Records {
	return db.undoPart(key(keyUndo, s.To, undoPage), keys.From, func(lastKey, value []byte) (cold.Records, bool, error) {
		page, err := s2.Decode(nil, value)
		return cold.InPage(page, keys), !keys.Has(lastKey), err
	})
}

func (db *DB) emptiedLeaves(s Span, keys cold.Keys) cold.Records {
	return db.undoPart(key(keyUndo, s.To, undoEmptied), keys.From[:min(len(keys.From), 8)], func(id, value []byte) (cold.Records, bool, error) {
		if keys.To != nil && bytes.Compare(id, keys.To) >= 0 {
			return cold.InPage(nil, keys), true, nil
		}
		c := cold.Change{Key: cold.Key{Dir: format.Stamp(binary.BigEndian.Uint64(id))}, IsGone: true}
		before, _, err := db.scanDir(c.Dir, s.From)
		return func(yield func(cold.Record, error) bool) {
			err := before(func(item dirItem) error {
				c.Tag = item.tag
				c.Before = item.record
				if r := c.Record(make([]byte, 0, c.RecordBytes())); keys.Has(r.Key) && !yield(r, nil) {
					return errEnd
				}
				return nil
			})
			if err != nil && err != errEnd {
				yield(cold.Record{}, err)
			}
		}, false, cmp.Or(err, codec.Decode(value, integer(&c.Epoch)))
	})
}
