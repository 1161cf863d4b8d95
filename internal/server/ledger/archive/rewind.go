package archive

import (
	"cmp"
	"encoding/binary"
	"errors"
	"iter"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/state"
	"forkguard.dev/forkguard/internal/server/cold"
	"forkguard.dev/forkguard/internal/server/ledger/epoch"
	"forkguard.dev/forkguard/internal/server/ledger/layers"
	"forkguard.dev/forkguard/internal/server/ledger/store"
	"forkguard.dev/forkguard/internal/server/ledger/undo"
)

// A Rewind leads back to an old state from a later checkpoint, through the undo logs in between.
type Rewind struct {
	past       *Past
	size       uint64 // of the state
	Checkpoint uint64
	log        epoch.Span    // the checkpoint's, if it is needed
	cold       *cold.History // if it is needed
}

// Rewinding calls use with the rewind to a size, and again if pruning has got in its way.
func (past *Past) Rewinding(size uint64, use func(*Rewind) error) (err error) {
	for range 3 {
		h, _ := past.ColdAt(size)
		err = past.orSpared(h, size, func(h cold.History) error {
			r, err := past.RewindThrough(h, size)
			if err != nil {
				return err
			}
			err = use(r)
			return cmp.Or(past.checkKept(r.Checkpoint), err)
		})
		if !errors.Is(err, ErrPruned) {
			break
		}
	}
	return err
}

// RewindThrough returns the way back to a size, through some cold history if that holds it.
func (past *Past) RewindThrough(h cold.History, size uint64) (_ *Rewind, err error) {
	r := &Rewind{past: past, size: size}
	warm := size
	if h.Holds(size) {
		r.cold = &h
		warm = h.End()
	}
	if r.Checkpoint, err = past.db.CheckpointFrom(warm); err != nil || r.Checkpoint == warm {
		return r, err
	}
	r.log, err = past.UndoAround(warm)
	r.Checkpoint = r.log.To
	return r, err
}

// Undo visits, in order, those of some keys that may differ between the checkpoint and the state.
func (r *Rewind) Undo(keys cold.Keys, visit func(cold.Change) error) error {
	var logs []cold.Records
	if r.log.To > 0 {
		logs = append(logs, r.past.StoredUndo(r.log, keys))
	}
	if r.cold == nil {
		return cold.Undo(cold.Interleave(logs...), r.size, visit)
	}
	for i, log := range logs {
		logs[i] = cold.Since(log, r.cold.End()) // of a key that came and went, it may have only the going
	}
	return cold.Undo(cold.Interleave(append(logs, r.cold.Changes(r.size, keys))...), r.size, visit)
}

var errEnough = errors.New("nothing more is needed")

// Layer yields, in order, the items that make a directory at the checkpoint what it was in the state. Each is good until the next.
func (r *Rewind) Layer(dir format.Stamp) iter.Seq2[layers.Item, error] {
	return func(yield func(layers.Item, error) bool) {
		err := r.Undo(cold.InDir(dir), func(c cold.Change) error {
			if !yield(layers.Item{Tag: c.Tag, Record: c.Before}, nil) {
				return errEnough
			}
			return nil
		})
		if err != nil && err != errEnough {
			yield(layers.Item{}, err)
		}
	}
}

// LayerUpTo returns those items, or fails with store.ErrHugeDir if they have more than some bytes.
func (r *Rewind) LayerUpTo(dir format.Stamp, room int) ([]layers.Item, error) {
	var page []byte
	for item, err := range r.Layer(dir) {
		if err != nil {
			return nil, err
		}
		if page = layers.AppendItem(page, item.Tag, item.Record); len(page) > room {
			return nil, store.ErrHugeDir
		}
	}
	return layers.AppendItems(nil, page)
}

func (r *Rewind) vector() (format.Vector, error) {
	_, later, err := r.past.db.VectorBefore(r.Checkpoint)
	if err != nil {
		return later, err
	}
	counters := make([]uint32, later.Len())
	for slot, counter := range later.All() {
		counters[slot] = counter
	}
	err = r.Undo(cold.InDir(undo.VectorDir), func(c cold.Change) error {
		before, _ := binary.Uvarint(c.Before)
		if slot := binary.BigEndian.Uint32(c.Tag[:]); int(slot) < len(counters) {
			counters[slot] = uint32(before)
		}
		return nil
	})
	return format.VectorOf(counters...), err
}

// rewoundView returns the state at a size, without a replay.
func (past *Past) rewoundView(size uint64) (*epoch.View, error) {
	h, err := past.Header(size - 1)
	if err != nil {
		return nil, err
	}
	s := new(state.State)
	err = past.Rewinding(size, func(r *Rewind) (err error) {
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
		return nil, past.db.Mismatch(errors.New("the vector or the tally does not match its header"))
	}
	return past.viewOf(h, s, &oldDirs{past: past, size: size, isRewound: true})
}
