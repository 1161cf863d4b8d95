package ledger

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/state"
	"forkguard.dev/forkguard/internal/server/cold"
)

// A rewind leads back to an old state from a later checkpoint, through the undo logs in between.
type rewind struct {
	past       *Past
	size       uint64 // of the state
	checkpoint uint64
	log        Span          // the checkpoint's, if it is needed
	cold       *cold.History // if it is needed
}

// rewinding calls use with the rewind to a size, and again if pruning has got in its way.
func (past *Past) rewinding(size uint64, use func(*rewind) error) (err error) {
	for range 3 {
		h, _ := past.coldAt(size)
		err = past.orSpared(h, size, func(h cold.History) error {
			r, err := past.rewindThrough(h, size)
			if err != nil {
				return err
			}
			err = use(r)
			return cmp.Or(past.checkKept(r.checkpoint), err)
		})
		if !errors.Is(err, errPruned) {
			break
		}
	}
	return err
}

func (past *Past) rewindThrough(h cold.History, size uint64) (_ *rewind, err error) {
	r := &rewind{past: past, size: size}
	warm := size
	if h.Holds(size) {
		r.cold = &h
		warm = h.End()
	}
	if r.checkpoint, err = past.db.checkpointFrom(warm); err != nil || r.checkpoint == warm {
		return r, err
	}
	r.log, err = past.undoAround(warm)
	r.checkpoint = r.log.To
	return r, err
}

// undo visits, in order, those of some keys that may differ between the checkpoint and the state.
func (r *rewind) undo(keys cold.Keys, visit func(cold.Change) error) error {
	var logs []cold.Records
	if r.log.To > 0 {
		logs = append(logs, r.past.storedUndo(r.log, keys))
	}
	if r.cold == nil {
		return cold.Undo(cold.Interleave(logs...), r.size, visit)
	}
	for i, log := range logs {
		logs[i] = cold.Since(log, r.cold.End()) // of a key that came and went, it may have only the going
	}
	return cold.Undo(cold.Interleave(append(logs, r.cold.Changes(r.size, keys))...), r.size, visit)
}

// pages returns the layer that makes a directory at the checkpoint what it was in the state.
func (r *rewind) pages(dir format.Stamp) (pages [][]byte, err error) {
	var page []byte
	err = r.undo(cold.InDir(dir), func(c cold.Change) error {
		if len(page) >= pageBytes {
			pages = append(pages, bytes.Clone(page))
			page = page[:0]
		}
		page = appendItem(page, c.Tag, c.Before)
		return nil
	})
	return append(pages, page), err
}

// layer returns the items of that.
func (r *rewind) layer(dir format.Stamp) (items []dirItem, err error) {
	pages, err := r.pages(dir)
	for i := 0; i < len(pages) && err == nil; i++ {
		items, err = appendItems(items, pages[i])
	}
	return items, err
}

func (r *rewind) vector() (format.Vector, error) {
	_, later, err := r.past.db.vectorBefore(r.checkpoint)
	if err != nil {
		return later, err
	}
	counters := make([]uint32, later.Len())
	for slot, counter := range later.All() {
		counters[slot] = counter
	}
	err = r.undo(cold.InDir(vectorDir), func(c cold.Change) error {
		before, _ := binary.Uvarint(c.Before)
		if slot := binary.BigEndian.Uint32(c.Tag[:]); int(slot) < len(counters) {
			counters[slot] = uint32(before)
		}
		return nil
	})
	return format.VectorOf(counters...), err
}

// mismatch is the error for a part of a rewound state that does not match its hash. Another node
// may have written the undo log, so that is no proof of damage here.
func (db *DB) mismatch(err error) error {
	return cmp.Or(db.Err(), fmt.Errorf("%w: %v", ErrLost, err))
}

// rewoundView returns the state at a size, without a replay.
func (past *Past) rewoundView(size uint64) (*View, error) {
	h, err := past.Header(size - 1)
	if err != nil {
		return nil, err
	}
	s := new(state.State)
	err = past.rewinding(size, func(r *rewind) (err error) {
		s.Vector, err = r.vector()
		return err
	})
	if err == nil {
		s.Tally, err = past.storedTallyAt(size)
	}
	if err != nil {
		return nil, err
	}
	if !h.HasVector(s.Vector) || !h.HasTally(s.Tally) {
		return nil, past.db.mismatch(errors.New("the vector or the tally does not match its header"))
	}
	return past.viewOf(h, s, &oldDirs{past: past, size: size, isRewound: true})
}
