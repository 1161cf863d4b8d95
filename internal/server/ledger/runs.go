package ledger

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/merkle"
	"forkguard.dev/forkguard/internal/core/state"
)

// A run is what the sources have given of a span of epochs. An epoch's records may come from different ones.
type run struct {
	Span
	epochs  map[uint64]*Epoch // those that are complete, and match their hashes
	headers map[uint64]format.Header
	counted map[uint64][]format.Counted  // not yet checked
	pins    map[uint64]format.PinChanges // the same
	// settled says that the epochs before the horizon which have not come are needed by nobody.
	settled bool
}

// fetchRun asks for the first epochs of a span, whose hashes the ledger must have. The run may end early,
// and lacks those that nobody gave. Those before a horizon need not all come. Without one, cold epochs come too.
func (f *fetcher) fetchRun(s Span, head format.Head, horizon uint64) (*run, error) {
	r := &run{Span: s, epochs: map[uint64]*Epoch{}, headers: map[uint64]format.Header{}, counted: map[uint64][]format.Counted{}, pins: map[uint64]format.PinChanges{}}
	request := &Request{piece: pieceRun, head: head, span: s, withCold: horizon == 0}
	visit := func(k, value []byte) error {
		number := numberIn(k, 0)
		switch isAsked := (Spans{request.span}).has(number); {
		case k[0] == answerWhole:
			r.settled = true
		case k[0] == answerCut && number > request.span.From:
			r.To = min(r.To, number)
		case isAsked && r.epochs[number] == nil:
			return f.take(r, k[0], number, value)
		}
		return nil
	}
	err := f.ask(request, visit, func() bool {
		request.span.To = r.To
		if r.settled {
			request.span.From = max(request.span.From, horizon)
		}
		for r.epochs[request.span.From] != nil {
			request.span.From++
		}
		return request.span.From >= r.To
	})
	maps.DeleteFunc(r.epochs, func(number uint64, _ *Epoch) bool { return number >= r.To })
	if errors.Is(err, errNotGiven) {
		err = nil
	}
	return r, err
}

// take adds a record to a run.
func (f *fetcher) take(r *run, kind byte, number uint64, value []byte) error {
	switch kind {
	case keyHeader:
		var h format.Header
		var leaf format.Hash
		if err := f.db.get(key(keySubtree, 0, number), &leaf); err != nil {
			return err
		}
		if codec.Decode(value, &h) != nil || h.Leaf() != leaf {
			return errForeign
		}
		r.headers[number] = h
	case keyCounted:
		var counted []format.Counted
		if codec.Decode(bytes.Clone(value), countedList(&counted)) != nil {
			return errForeign
		}
		r.counted[number] = counted
	case keyPinChanges:
		var changes format.PinChanges
		if codec.Decode(value, &changes) != nil {
			return errForeign
		}
		r.pins[number] = changes
	}
	r.assemble(number)
	return nil
}

// assemble makes an epoch of its records, if all have come and match its header.
func (r *run) assemble(number uint64) {
	h, hasHeader := r.headers[number]
	changes := r.pins[number]
	if !hasHeader || changes.Hash() != h.Releases {
		return
	}
	if e := newEpoch(h, r.counted[number]); e.List.Root() == h.Counted {
		e.Pins = changes
		r.epochs[number] = e
	}
}

// inOrder returns the run's epochs.
func (r *run) inOrder() []*Epoch {
	return slices.SortedFunc(maps.Values(r.epochs), func(a, b *Epoch) int { return cmp.Compare(a.Header.Number, b.Header.Number) })
}

// fetchHeader returns that of the state at a head. The epoch's structures may be lost.
func (f *fetcher) fetchHeader(head format.Head) (format.Header, error) {
	number := head.Size - 1
	if h, err := f.past.Header(number); err == nil && number < f.history.Saved() {
		return h, nil
	}
	r, err := f.fetchRun(Span{number, head.Size}, head, 0)
	h, found := r.headers[number]
	if err == nil && !found {
		err = fmt.Errorf("the header of epoch %d: %w", number, errNotGiven)
	}
	return h, err
}

// applyAgain is step for a state in the ledger's tries. It completes e, which follows before.
// After an error the tries are of no more use.
func (wr *Writer) applyAgain(before, e *Epoch) error {
	w := new(merkle.Walk)
	w.Record()
	defer w.Release()
	apply, work := wr.history.reapply(before.view(), w, e)
	if err := w.Err(); err != nil {
		return err
	}
	version := before.version
	if len(e.Counted) > 0 {
		version = wr.tree.tries.Commit(w, [2]*merkle.Node{apply.Files, apply.Registry})
	}
	if header, _ := apply.EndAs(&e.Header, &e.Pins); header != e.Header {
		return fmt.Errorf("epoch %d does not lead to its header", e.Header.Number)
	}
	e.State = new(state.State)
	*e.State = apply.State
	e.raised = apply.Raised
	e.amendments = apply.Amendments
	e.weight = work
	e.setVersion(version)
	return nil
}

// replayedWeight is about how much lies between two of the checkpoints that a replay makes.
const replayedWeight = 4096

// unsavedWork says when a replay is due to make a checkpoint.
type unsavedWork struct{ weight, bytes int }

// add reports whether one is due after an epoch, and then starts again.
func (t *unsavedWork) add(e *Epoch) (due bool) {
	t.weight += 1 + e.weight
	t.bytes += sizeOf(e.Counted)
	if t.weight < replayedWeight && t.bytes < runBytes {
		return false
	}
	*t = unsavedWork{}
	return true
}
