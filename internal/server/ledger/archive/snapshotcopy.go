package archive

import (
	"errors"
	"slices"

	"forkguard.dev/forkguard/internal/server/cold"
	"forkguard.dev/forkguard/internal/server/ledger/epoch"
	"forkguard.dev/forkguard/internal/server/ledger/store"
)

// A cold state rests on all of the undo log after it, and for a snapshot that grows without end. So each ledger also
// keeps a copy of each snapshot that it had while that was warm: a checkpoint, and the epochs from there.
//
//   - Prune spares every copy that is whole. None is made afterwards: prune/spares.go sees to the other snapshots.
//   - A missing copy is not wanted, since the chain has the snapshot too. Nothing waits for it.

// A copyFinder is asked about cold snapshots in order. Thousands may follow one checkpoint, so it reads each epoch once.
type copyFinder struct {
	past  *Past
	pace  Pace
	whole epoch.Span // from a checkpoint on, the ledger has these
}

// has reports whether a state's copy is whole.
func (f *copyFinder) has(size uint64) (bool, error) {
	db := f.past.db
	checkpoint, _, err := db.VectorBefore(size)
	if err == nil && checkpoint != f.whole.From {
		if _, err = db.ReadHeader(checkpoint - 1); err == nil {
			f.whole = epoch.Span{From: checkpoint, To: checkpoint}
		}
	}
	for err == nil && f.whole.To < size {
		if _, err = db.ReadEpoch(f.whole.To); err == nil {
			f.whole.To++
		}
		if err := f.pace.Wait(); err != nil {
			return false, err
		}
	}
	if err == nil {
		_, err = f.past.CheckpointBefore(size)
	}
	if isElsewhere(err) || errors.Is(err, store.ErrExpired) {
		return false, nil
	}
	return err == nil, err
}

// coldStart returns the state from which a replay leads to a cold one: the start of its copy, or else that state itself.
func (past *Past) coldStart(size uint64, pace Pace) (*epoch.View, error) {
	if past.history.Tip().State.Policy.IsSnapshot(size) {
		copies := copyFinder{past: past, pace: pace}
		if has, _ := copies.has(size); has {
			if start, err := past.CheckpointBefore(size); err == nil && start.Header.Size() == copies.whole.From { // or it has just been pruned
				return start, nil
			}
		}
	}
	return past.rewoundView(size)
}

// WithCopies returns those of some cold snapshots, which are in order, that have a copy.
func (past *Past) WithCopies(sizes []uint64, pace Pace) (copied []uint64, _ error) {
	spared, copies := past.shared.copies.Load(), copyFinder{past: past, pace: pace}
	for _, size := range sizes {
		has := spared != nil && IsAmong(*spared, size)
		if !has {
			var err error
			if has, err = copies.has(size); err != nil {
				return nil, err
			}
		}
		if has {
			copied = append(copied, size)
		}
	}
	return copied, nil
}

// IsAmong reports whether a size is in a sorted list.
func IsAmong(sorted []uint64, size uint64) bool {
	_, found := slices.BinarySearch(sorted, size)
	return found
}

// SortedTogether returns the sizes of two lists, in order.
func SortedTogether(some, others []uint64) []uint64 {
	return slices.Sorted(slices.Values(slices.Concat(some, others)))
}

// orSpared calls use with some history that holds a state. If a block of that is gone, it tries the spared chain.
func (past *Past) orSpared(h cold.History, size uint64, use func(cold.History) error) error {
	err := use(h)
	if !errors.Is(err, store.ErrLost) && !errors.Is(err, ErrPruned) {
		return err
	}
	if h.Chain = past.db.SparedChain(); h.Holds(size) && use(h) == nil {
		return nil
	}
	return err
}
