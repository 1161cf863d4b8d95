package tip

import (
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/merkle"
	"forkguard.dev/forkguard/internal/core/proof"
	"forkguard.dev/forkguard/internal/core/state"
	"forkguard.dev/forkguard/internal/server/ledger/epoch"
)

// Reapply applies an epoch once more. work stands for the memory that this adds to v.
func (hist *History) Reapply(v *epoch.View, w *merkle.Walk, e *epoch.Epoch) (apply *state.EpochBuilder, work int) {
	apply = v.Begin(w, &v.Header, func() format.Head { return hist.Head(e.Header.Number) })
	for i := range e.Counted {
		s := &e.Counted[i].Structure
		before := w.Cost()
		apply.Apply(s, s.Hash(), e.Counted[i].Result.Status == format.Void) // the header tells if it failed
		work++
		if e.Counted[i].Result.Status == format.OK { // or it leaves nothing in the tree
			work += (w.Cost() - before) / epoch.CostPerWeight
		}
	}
	return apply, work
}

// ReplayOf applies e to the state before it, only to see what that looks at.
func (hist *History) ReplayOf(before *epoch.View, e *epoch.Epoch) (*proof.Epoch, error) {
	if len(e.Counted) == 0 {
		return hist.ReplayWith(proof.Witness{}, e), nil
	}
	w := new(merkle.Walk)
	w.Record()
	defer w.Release()
	hist.Reapply(before, w, e)
	replay := hist.ReplayWith(before.Witness(w), e)
	return replay, w.Err()
}

// ReplayWith returns the replay of an epoch whose witness is known.
func (hist *History) ReplayWith(witness proof.Witness, e *epoch.Epoch) *proof.Epoch {
	replay := &proof.Epoch{Header: e.Header, Counted: e.Counted, Pins: e.Pins, Witness: witness}
	if len(e.Counted)+len(e.Pins.Releases) == 0 {
		return replay
	}
	from := uint64(0)
	for _, size := range replay.ViewSizes() {
		replay.Views, from = hist.appendConsistencyPath(replay.Views, from, size), size
	}
	return replay
}
