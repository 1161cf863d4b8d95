package archive

import (
	"cmp"
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"forkguard.dev/forkguard/internal/server/cold"
	"forkguard.dev/forkguard/internal/server/ledger/epoch"
	"forkguard.dev/forkguard/internal/server/ledger/store"
	"forkguard.dev/forkguard/internal/server/ledger/undo"
)

// undoByReplay returns the log of stored epochs that follow a checkpoint. It is far slower.
func (past *Past) undoByReplay(s epoch.Span) (*undo.Log, error) {
	d := undo.NewViewDiffer()
	before, err := past.CheckpointBefore(s.From)
	if err != nil || before.Header.Size() != s.From {
		return nil, cmp.Or(err, ErrPruned)
	}
	for number := s.From; number < s.To && d.Failure == nil; number++ {
		e, err := past.db.ReadEpoch(number)
		if err != nil {
			return nil, err
		}
		after, err := past.step(before, e)
		if err != nil {
			return nil, err
		}
		d.AddViews(e, before, after)
		before = after
	}
	return d.Log, d.Failure
}

// UndoAround returns the epochs of the stored log that has the one with a number. Versions of the ledger
// before 8 wrote none, so it makes that first if need be.
func (past *Past) UndoAround(number uint64) (s epoch.Span, err error) {
	if past.db.Wanted().Unreplayed.Has(number) {
		return s, past.db.ErrWanted()
	}
	if s.To, err = past.db.CheckpointFrom(number + 1); err != nil || s.To == 0 {
		return s, cmp.Or(err, errors.New("that epoch is in no checkpoint yet"))
	}
	find := func() error {
		err := past.db.Get(store.Key(store.KeyUndo, s.To, store.UndoStart), store.Integer(&s.From))
		if err == nil && s.From > number {
			return ErrPruned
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
	if limits := past.history.SavedLimits(); number < limits.WarmFrom() {
		return s, ErrPruned
	}
	if s.From, _, err = past.db.VectorBefore(number); err != nil {
		return s, err
	}
	u, err := past.undoByReplay(s)
	if err != nil {
		return s, err
	}
	b := past.db.NewBatch()
	defer b.Close()
	b.PutUndoLog(u, s)
	return s, b.Commit(pebble.NoSync)
}

// hasUndoThrough reports whether a warm state lies inside a stored log, and not at either end.
func (past *Past) hasUndoThrough(size uint64) bool {
	var from uint64
	to, err := past.db.CheckpointFrom(size)
	isBetween := err == nil && to > size && size >= past.history.SavedWarmFrom()
	return isBetween && past.db.Get(store.Key(store.KeyUndo, to, store.UndoStart), store.Integer(&from)) == nil && from < size
}

// StoredUndo yields the records of such a log that have some keys. It fails if Prune has begun to delete it.
func (past *Past) StoredUndo(s epoch.Span, keys cold.Keys) cold.Records {
	return func(yield func(cold.Record, error) bool) {
		for r, err := range cold.Interleave(past.db.UndoPages(s, keys), past.db.EmptiedLeaves(s, keys)) {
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
		return ErrPruned
	}
	return nil
}
