package apply

import (
	"fmt"
	"sync/atomic"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/merkle"
	"forkguard.dev/forkguard/internal/core/state"
	"forkguard.dev/forkguard/internal/server/ledger/epoch"
	"forkguard.dev/forkguard/internal/server/ledger/layers"
	"forkguard.dev/forkguard/internal/server/ledger/store"
)

// Follow makes the next epoch of another ledger this one's tip.
func (wr *Writer) Follow(e *epoch.Epoch) error {
	if err := wr.ApplyAgain(wr.history.Tip(), e); err != nil {
		return wr.db.Fail(err)
	}
	e.TreeBytes, e.Unflushed = wr.tree.Bytes(), wr.tree.UnflushedBytes()
	wr.tree.Tries.Reclaim(wr.history.PublishFollowed(e))
	return nil
}

// ApplyAgain is step for a state in the ledger's tries. It completes e, which follows before.
// After an error the tries are of no more use.
func (wr *Writer) ApplyAgain(before, e *epoch.Epoch) error {
	w := new(merkle.Walk)
	w.RecordIn(&wr.rooms)
	defer w.Release()
	structures, weight := make([]*format.Structure, len(e.Counted)), 0
	for i := range e.Counted {
		structures[i] = &e.Counted[i].Structure
		weight += epoch.Weight(structures[i])
	}
	lanes := lanesFor(weight)
	before.Version.OpenAhead(w, waysOf(structures...), lanes)
	apply, work := wr.history.Reapply(before.View(), w, e)
	if err := w.Err(); err != nil {
		return err
	}
	version := before.Version
	if len(e.Counted) > 0 {
		var finish func()
		edited := [2]*merkle.Node{apply.Files, apply.Registry}
		version, finish = wr.tree.Tries.Commit(w, edited, lanes)
		finish()
		var edits atomic.Pointer[layers.Edits]
		edits.Store(layers.EditsOf(w, before.Version, edited))
		e.TakeEdits = func() *layers.Edits { return edits.Swap(nil) }
	}
	if header, _ := apply.EndAs(&e.Header, &e.Pins); header != e.Header {
		return fmt.Errorf("epoch %d does not lead to its header", e.Header.Number)
	}
	e.State = new(state.State)
	*e.State = apply.State
	e.Raised = apply.Raised
	e.Amendments = apply.Amendments
	e.Weight = work
	e.SetVersion(version)
	return nil
}

// Adopt takes a target's place in the log, once the tip is at its head.
func (wr *Writer) Adopt(t *store.Target) {
	wr.owners.restore(t.Owners)
	wr.history.TakePlace(t)
}
