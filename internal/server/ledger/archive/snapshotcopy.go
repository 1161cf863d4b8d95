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

// startOfCopy returns the checkpoint with which a cold state's copy begins, or nil if there is no whole one.
func (past *Past) startOfCopy(size uint64) (*epoch.View, error) {
	checkpoint, _, err := past.db.VectorBefore(size)
	if err == nil {
		_, err = past.db.ReadHeader(checkpoint - 1)
	}
	for number := checkpoint; err == nil && number < size; number++ {
		_, err = past.db.ReadEpoch(number)
	}
	var start *epoch.View
	if err == nil {
		start, err = past.CheckpointBefore(size)
	}
	isJustPruned := err == nil && start.Header.Size() != checkpoint
	if isJustPruned || isElsewhere(err) || errors.Is(err, store.ErrExpired) {
		return nil, nil
	}
	return start, err
}

// coldStart returns the state from which a replay leads to a cold one: the start of its copy, or else that state itself.
func (past *Past) coldStart(size uint64) (*epoch.View, error) {
	if past.history.Tip().State.Policy.IsSnapshot(size) {
		if start, err := past.startOfCopy(size); err == nil && start != nil {
			return start, nil
		}
	}
	return past.rewoundView(size)
}

func (past *Past) hasCopy(size uint64) (bool, error) {
	if spared := past.shared.copies.Load(); spared != nil && IsAmong(*spared, size) {
		return true, nil
	}
	start, err := past.startOfCopy(size)
	return start != nil, err
}

// WithCopies returns those of some cold snapshots that have a copy.
func (past *Past) WithCopies(sizes []uint64) (copied []uint64, _ error) {
	for _, size := range sizes {
		has, err := past.hasCopy(size)
		if err != nil {
			return nil, err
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
