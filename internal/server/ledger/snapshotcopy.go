package ledger

import (
	"errors"
	"slices"

	"forkguard.dev/forkguard/internal/core/state"
)

// A cold state rests on all of the undo log after it, and for a snapshot that grows without end. So each ledger also
// keeps a copy of each snapshot that it had while that was warm: a checkpoint, and the epochs from there.
//
//   - Prune spares every copy that is whole. None is made afterwards: spareblocks.go sees to the other snapshots.
//   - A missing copy is not wanted, since the chain has the snapshot too. Nothing waits for it.

// coldSnapshots returns, in order, the sizes of those that the chain holds.
func (m *Limits) coldSnapshots(p *state.Policy) []uint64 {
	all := Limits{Horizon: m.chain.End(), chain: m.chain}
	return all.retained(p).Snapshots
}

// startOfCopy returns the checkpoint with which a cold state's copy begins, or nil if there is no whole one.
func (past *Past) startOfCopy(size uint64) (*View, error) {
	checkpoint, _, err := past.db.vectorBefore(size)
	if err == nil {
		_, err = past.db.readHeader(checkpoint - 1)
	}
	for number := checkpoint; err == nil && number < size; number++ {
		_, err = past.db.readEpoch(number)
	}
	var start *View
	if err == nil {
		start, err = past.checkpointBefore(size)
	}
	isJustPruned := err == nil && start.Header.Size() != checkpoint
	if isJustPruned || isElsewhere(err) || errors.Is(err, ErrExpired) {
		return nil, nil
	}
	return start, err
}

// coldStart returns the state from which a replay leads to a cold one: the start of its copy, or else that state itself.
func (past *Past) coldStart(size uint64) (*View, error) {
	if past.history.Tip().State.Policy.IsSnapshot(size) {
		if start, err := past.startOfCopy(size); err == nil && start != nil {
			return start, nil
		}
	}
	return past.rewoundView(size)
}

func (past *Past) hasCopy(size uint64) (bool, error) {
	if spared := past.shared.copies.Load(); spared != nil && isAmong(*spared, size) {
		return true, nil
	}
	start, err := past.startOfCopy(size)
	return start != nil, err
}

// withCopies returns those of some cold snapshots that have a copy.
func (past *Past) withCopies(sizes []uint64) (copied []uint64, _ error) {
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

func isAmong(sorted []uint64, size uint64) bool {
	_, found := slices.BinarySearch(sorted, size)
	return found
}

func sortedTogether(some, others []uint64) []uint64 {
	return slices.Sorted(slices.Values(slices.Concat(some, others)))
}
