package ledger

import (
	"cmp"
	"slices"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/server/cold"
)

// A cold snapshot keeps the chain, and so keeps warm history from where that ends. Lost epochs there would never
// expire: nothing would become cold again, and no block would be freed. A bridge is a run that passes over them once they
// are before the horizon. It has no epochs, and all of its changes count as made by the first. So it holds only its first state.

// draftBridge returns the bridge over a span that cannot be replayed, or an empty draft while a state inside that is retained.
func (co *Cooler) draftBridge(lost Span) (*runDraft, error) {
	isInside := func(s format.Snapshot) bool { return Spans{lost}.passThrough(s.Size) }
	// No snapshot can be made of a state that has expired, so the horizon is read first.
	isRetained := co.history.Horizon() < lost.To || slices.ContainsFunc(co.history.Tip().State.Policy.Snapshots, isInside)
	if isRetained || !co.db.Sought() {
		return &runDraft{}, nil
	}
	before, beforeErr := co.past.checkpointBefore(lost.From)
	after, afterErr := co.past.checkpointBefore(lost.To)
	if err := cmp.Or(beforeErr, afterErr); err != nil {
		return nil, err
	}
	if lost != (Span{before.Header.Size(), after.Header.Size()}) {
		return nil, errPruned
	}
	differ := newViewDiffer()
	differ.listsEmptied = true
	differ.addViews(&Epoch{Header: format.Header{Number: lost.From}}, before, after)
	return &runDraft{Span: lost, logs: []cold.Records{differ.inOrder()}, isFinal: true}, differ.failure
}
