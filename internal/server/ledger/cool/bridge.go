package cool

import (
	"cmp"
	"slices"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/server/cold"
	"forkguard.dev/forkguard/internal/server/ledger/archive"
	"forkguard.dev/forkguard/internal/server/ledger/epoch"
	"forkguard.dev/forkguard/internal/server/ledger/undo"
)

// A cold snapshot keeps the chain, and so keeps warm history from where that ends. Lost epochs there would never
// expire: nothing would become cold again, and no block would be freed. A bridge is a run that passes over them once they
// are before the horizon. It has no epochs, and all of its changes count as made by the first. So it holds only its first state.

// draftBridge returns the bridge over a span that cannot be replayed, or an empty draft while a state inside that is retained.
func (co *Cooler) draftBridge(lost epoch.Span) (*runDraft, error) {
	isInside := func(s format.Snapshot) bool { return epoch.Spans{lost}.PassThrough(s.Size) }
	// No snapshot can be made of a state that has expired, so the horizon is read first.
	isRetained := co.history.Horizon() < lost.To || slices.ContainsFunc(co.history.Tip().State.Policy.Snapshots, isInside)
	if isRetained || !co.db.Sought() {
		return &runDraft{}, nil
	}
	before, beforeErr := co.past.CheckpointBefore(lost.From)
	after, afterErr := co.past.CheckpointBefore(lost.To)
	if err := cmp.Or(beforeErr, afterErr); err != nil {
		return nil, err
	}
	if lost != (epoch.Span{From: before.Header.Size(), To: after.Header.Size()}) {
		return nil, archive.ErrPruned
	}
	differ := undo.NewViewDiffer()
	differ.ListsEmptied = true
	differ.AddViews(&epoch.Epoch{Header: format.Header{Number: lost.From}}, before, after)
	return &runDraft{Span: lost, logs: []cold.Records{differ.InOrder()}, isFinal: true}, differ.Failure
}
