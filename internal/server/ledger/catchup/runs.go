package catchup

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/server/ledger/epoch"
	"forkguard.dev/forkguard/internal/server/ledger/store"
)

// A run is what the sources have given of a span of epochs. An epoch's records may come from different ones.
type run struct {
	epoch.Span
	epochs  map[uint64]*epoch.Epoch // those that are complete, and match their hashes
	headers map[uint64]format.Header
	counted map[uint64][]format.Counted  // not yet checked
	pins    map[uint64]format.PinChanges // the same
	// settled says that the epochs before the horizon which have not come are needed by nobody.
	settled bool
}

// fetchRun asks for the first epochs of a span, whose hashes the ledger must have. The run may end early,
// and lacks those that nobody gave. Those before a horizon need not all come. Without one, cold epochs come too.
func (f *fetcher) fetchRun(s epoch.Span, head format.Head, horizon uint64) (*run, error) {
	r := &run{Span: s, epochs: map[uint64]*epoch.Epoch{}, headers: map[uint64]format.Header{}, counted: map[uint64][]format.Counted{}, pins: map[uint64]format.PinChanges{}}
	request := &Request{Piece: PieceRun, head: head, Span: s, withCold: horizon == 0}
	visit := func(k, value []byte) error {
		number := store.NumberIn(k, 0)
		switch isAsked := (epoch.Spans{request.Span}).Has(number); {
		case k[0] == answerWhole:
			r.settled = true
		case k[0] == answerCut && number > request.Span.From:
			r.To = min(r.To, number)
		case isAsked && r.epochs[number] == nil:
			return f.take(r, k[0], number, value)
		}
		return nil
	}
	err := f.ask(request, visit, func() bool {
		request.Span.To = r.To
		if r.settled {
			request.Span.From = max(request.Span.From, horizon)
		}
		for r.epochs[request.Span.From] != nil {
			request.Span.From++
		}
		return request.Span.From >= r.To
	})
	maps.DeleteFunc(r.epochs, func(number uint64, _ *epoch.Epoch) bool { return number >= r.To })
	if errors.Is(err, ErrNotGiven) {
		err = nil
	}
	return r, err
}

// take adds a record to a run.
func (f *fetcher) take(r *run, kind byte, number uint64, value []byte) error {
	switch kind {
	case store.KeyHeader:
		var h format.Header
		var leaf format.Hash
		if err := f.db.Get(store.Key(store.KeySubtree, 0, number), &leaf); err != nil {
			return err
		}
		if codec.Decode(value, &h) != nil || h.Leaf() != leaf {
			return errForeign
		}
		r.headers[number] = h
	case store.KeyCounted:
		var counted []format.Counted
		if codec.Decode(bytes.Clone(value), epoch.CountedList(&counted)) != nil {
			return errForeign
		}
		r.counted[number] = counted
	case store.KeyPinChanges:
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
	if e := epoch.New(h, r.counted[number]); e.List.Root() == h.Counted {
		e.Pins = changes
		r.epochs[number] = e
	}
}

// inOrder returns the run's epochs.
func (r *run) inOrder() []*epoch.Epoch {
	return slices.SortedFunc(maps.Values(r.epochs), func(a, b *epoch.Epoch) int { return cmp.Compare(a.Header.Number, b.Header.Number) })
}

// fetchHeader returns that of the state at a head. The epoch's structures may be lost.
func (f *fetcher) fetchHeader(head format.Head) (format.Header, error) {
	number := head.Size - 1
	if h, err := f.past.Header(number); err == nil && number < f.history.Saved() {
		return h, nil
	}
	r, err := f.fetchRun(epoch.Span{From: number, To: head.Size}, head, 0)
	h, found := r.headers[number]
	if err == nil && !found {
		err = fmt.Errorf("the header of epoch %d: %w", number, ErrNotGiven)
	}
	return h, err
}

// replayedWeight is about how much lies between two of the checkpoints that a replay makes.
const replayedWeight = 4096

// unsavedWork says when a replay is due to make a checkpoint.
type unsavedWork struct{ weight, bytes int }

// add reports whether one is due after an epoch, and then starts again.
func (t *unsavedWork) add(e *epoch.Epoch) (due bool) {
	t.weight += 1 + e.Weight
	t.bytes += epoch.SizeOf(e.Counted)
	if t.weight < replayedWeight && t.bytes < runBytes {
		return false
	}
	*t = unsavedWork{}
	return true
}
