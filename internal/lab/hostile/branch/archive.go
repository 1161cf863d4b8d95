package branch

import (
	"errors"
	"slices"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/merkle"
	"forkguard.dev/forkguard/internal/core/proof"
	"forkguard.dev/forkguard/internal/rpc/wire"
)

var errCall = errors.New("the history has no answer to that")

// Grants returns the keys that amendments on this branch wrapped to a device.
func (b *Branch) Grants(d format.DeviceID) []format.Grant {
	b.mu.Lock()
	defer b.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(b.grants), func(g format.Grant) bool { return g.Device != d })
}

// Call answers the archive's questions about the history.
func (b *Branch) Call(kind wire.Kind, request []byte) (codec.Value, error) {
	if kind == wire.CallProbe {
		var head format.Head
		if err := codec.Decode(request, &head); err != nil {
			return nil, err
		}
		if d := b.Divergence(head); d != nil {
			return d, nil
		}
		return nil, errCall
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	h := &b.history
	within := func(from, to uint64) bool { return from > 0 && from <= to && to <= h.Size() }
	var (
		look  wire.OldQuery
		trace wire.Trace
		pick  wire.Records
		r     wire.Range
	)
	switch {
	case kind == wire.CallOldState && codec.Decode(request, &look) == nil && within(look.At, look.Head):
		return h.OldState(look.At, look.Head, look.Queries), nil
	case kind == wire.CallTrace && codec.Decode(request, &trace) == nil && within(b.Horizon, trace.At) && within(trace.At, trace.Head) && len(trace.Path) > 0:
		// It says that the path has been the same since the horizon.
		return &proof.Trace{Now: h.trail(trace.At, &trace), Then: h.trail(b.Horizon, &trace)}, nil
	case kind == wire.CallTrace && codec.Decode(request, &trace) == nil && b.Horizon == 0 && within(trace.At, trace.Head) && len(trace.Path) > 0:
		return h.trace(&trace), nil
	case kind == wire.CallExcerpt && !b.WithholdExcerpts && codec.Decode(request, &pick) == nil && within(pick.From, pick.To) && within(pick.To, pick.Head):
		if pick.From < b.Horizon {
			return nil, wire.ErrExpired
		}
		return h.excerpt(&pick), nil
	case kind == wire.CallRecords && codec.Decode(request, &pick) == nil && within(pick.From, pick.To) && within(pick.To, pick.Head):
		pick.From = min(max(pick.From, b.Horizon), pick.To)
		return h.records(&pick), nil
	case kind == wire.CallFind:
		return new(b.Found), nil
	case kind == wire.CallVouches:
		_, vouches := b.vouched(h.Size())
		return (*wire.Vouches)(&vouches), nil
	case codec.Decode(request, &r) != nil:
	case kind == wire.CallHorizon && within(max(b.Horizon, 1), r.To):
		return h.horizon(max(b.Horizon, 1), r.To, b.Marks), nil
	case kind == wire.CallEpochs && r.From < b.LostUpTo, kind == wire.CallReplayStart && b.ShowsNoStart:
		return nil, wire.ErrLost
	case kind == wire.CallReplayStart && within(max(r.From, b.LostUpTo), r.To):
		return h.horizon(max(r.From, b.LostUpTo), r.To, nil), nil
	case kind == wire.CallPolicy:
		to := min(r.To, uint64(len(h.amendments)))
		amendments := wire.Amendments(h.amendments[min(r.From, to):to])
		return &amendments, nil
	case kind == wire.CallConsistency && within(r.From, r.To):
		return h.prefixProof(r.From, r.To), nil
	case kind == wire.CallEpochs && within(r.From, r.To):
		epochs := wire.Epochs(h.replays(r.From, r.To))
		return &epochs, nil
	}
	return nil, errCall
}

// OldState answers queries at one size, for a client whose head has another.
func (h *History) OldState(size, in uint64, queries []format.Query) *proof.OldState {
	return &proof.OldState{HeaderProof: h.past(size-1, in), Witness: Answers(&h.At(size).State, queries)}
}

func (h *History) horizon(size, in uint64, marks proof.TimeAttestations) *proof.Horizon {
	s := &h.At(size).State
	return &proof.Horizon{HeaderProof: h.past(size-1, in), Attestations: marks, Vector: s.Vector.Delta(), Tally: s.Tally}
}

// trace goes back to the last epoch that changed a path or one of its ancestors.
func (h *History) trace(t *wire.Trace) *proof.Trace {
	versions := func(size uint64) []format.Stamp {
		found := h.At(size).State.PathVersions(new(merkle.Walk), t.Path)
		return append(found.Above, found.Version())
	}
	now, size := versions(t.At), t.At
	for size > 0 && slices.Equal(versions(size), now) {
		size--
	}
	trace := &proof.Trace{Now: h.trail(t.At, t), Then: h.trail(max(size, 1), t)}
	if size > 0 {
		before, e := &h.At(size).State, h.epochs[size]
		trace.Epoch = new(h.past(size, t.Head))
		trace.Counted = e.Counted
		trace.Then.Witness = Witness(before, func(w *merkle.Walk) {
			before.PathVersions(w, t.Path)
			before.ReplayPath(w, &e.Header, e.Counted, t.Path) // the client finds any error
		})
	}
	return trace
}

func (h *History) trail(size uint64, t *wire.Trace) proof.OldState {
	s := &h.At(size).State
	return proof.OldState{HeaderProof: h.past(size-1, t.Head), Witness: Witness(s, func(w *merkle.Walk) { s.PathVersions(w, t.Path) })}
}

func (h *History) excerpt(r *wire.Records) *proof.Excerpt {
	base := h.At(r.From)
	x := &proof.Excerpt{Before: h.frontier(r.From - 1), Base: base.Header, Vector: base.State.Vector.Delta(), Tally: base.State.Tally, Epochs: h.replays(r.From, r.To)}
	x.After = h.span(nil, r.From+uint64(len(x.Epochs)), r.Head)
	return x
}

func (h *History) records(r *wire.Records) *proof.Records {
	records := &proof.Records{Before: h.frontier(r.From), After: h.span(nil, r.To, r.Head)}
	for _, e := range h.epochs[r.From:r.To] {
		records.Epochs = append(records.Epochs, proof.Record{Header: e.Header, Counted: e.Counted})
	}
	return records
}
