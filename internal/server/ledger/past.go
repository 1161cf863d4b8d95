package ledger

import (
	"cmp"
	"encoding/binary"
	"errors"
	"iter"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/merkle"
	"forkguard.dev/forkguard/internal/core/proof"
	"forkguard.dev/forkguard/internal/core/state"
)

// Trace shows the last epoch that changed what lies along a path, as of a size.
func (a Archive) Trace(at, head uint64, path format.Path) (*proof.Trace, error) {
	var trail state.PathVersions
	now, err := a.prove(at, head, func(v *View, w *merkle.Walk) error {
		trail = v.PathVersions(w, path)
		return nil
	})
	if err != nil {
		return nil, err
	}
	number, err := a.Past.lastChange(at, path, trail)
	if err != nil {
		return nil, err
	}
	t, horizon := &proof.Trace{Now: *now}, max(a.Past.history.Horizon(), a.TracesFrom)
	if number >= horizon {
		e, err := a.Past.Epoch(number)
		past, pastErr := a.Past.HeaderProof(number, head)
		if err = cmp.Or(err, pastErr); err != nil {
			return nil, err
		}
		t.Epoch, t.Counted = &past, e.Counted
	}
	then, err := a.prove(min(max(number, horizon), at), head, func(v *View, w *merkle.Walk) (err error) {
		if v.PathVersions(w, path); t.Epoch != nil {
			v.readAhead(t.Counted)
			_, _, err = v.ReplayPath(w, &t.Epoch.Header, t.Counted, path)
		}
		return err
	})
	if errors.Is(err, ErrExpired) { // but not the state that was asked about
		return nil, errors.New("the horizon has just moved")
	}
	if err != nil {
		return nil, err
	}
	t.Then = *then
	return t, nil
}

// lastChange returns the number of the last epoch that changed a trail, or 0 if
// none that is still kept did.
func (past *Past) lastChange(at uint64, path format.Path, trail state.PathVersions) (last uint64, err error) {
	unreplayed := past.history.Lack().Unreplayed // first, as the indexes may be filled meanwhile
	isSure := trail.Child != nil
	for _, version := range append(trail.Above, trail.Version()) {
		number, err := past.epochOf(format.NewStamp(version.Device(), version.Counter(), 0))
		if errors.Is(err, pebble.ErrNotFound) {
			isSure = false
		} else if err != nil {
			return 0, err
		}
		last = max(last, number)
	}
	if trail.Child == nil {
		removed, err := past.lastRemoval(at, path)
		if err != nil {
			return 0, err
		}
		last = max(last, removed)
	}
	if !isSure && unreplayed.overlap(Span{last + 1, at}) {
		return 0, past.db.errWanted()
	}
	return last, nil
}

// removals yields the paths that a structure removed, moved away, moved something onto or gave
// a further name. What was there may leave no trace in the state, so they have an index.
func removals(n *format.Counted) iter.Seq[format.Path] {
	return func(yield func(format.Path) bool) {
		if n.Result.Status != format.OK {
			return
		}
		for i := range n.Structure.Update.Changes {
			c := &n.Structure.Update.Changes[i]
			if c.Action < format.Rename || c.Action == format.Check || c.Action == format.Reencrypt {
				continue
			}
			if !yield(c.Path) || c.Action.Moves() && !yield(c.To) {
				return
			}
		}
	}
}

func removalTag(path format.Path) format.Tag {
	h := format.SumOf(format.DomainRecord, &path)
	return format.Tag(h[:16])
}

func removalKey(path format.Path) []byte {
	tag := removalTag(path)
	return append(key(keyRemoval), tag[:]...)
}

// lastRemoval returns the last epoch before a size that removed a path or one
// of its ancestors, or 0.
func (past *Past) lastRemoval(at uint64, path format.Path) (last uint64, err error) {
	unsaved := past.history.sinceCheckpoint()
	for _, e := range unsaved {
		for i := range e.Counted {
			for removed := range removals(&e.Counted[i]) {
				if e.Size() <= at && path.Within(removed) {
					last = e.Header.Number
				}
			}
		}
	}
	it, err := past.db.Pebble.NewIter(prefixed(key(keyRemoval)))
	if err != nil {
		return 0, err
	}
	for depth := range path {
		prefix := removalKey(path[:depth+1])
		if it.SeekLT(binary.BigEndian.AppendUint64(prefix, at)) && slices.Equal(it.Key()[:len(prefix)], prefix) {
			last = max(last, lastNumber(it.Key()))
		}
	}
	if err := it.Close(); err != nil || last >= past.history.savedBounds().chain.End() {
		return last, err
	}
	inCold, err := past.lastColdRemoval(at, path)
	return max(last, inCold), err
}

// lastNumber returns the number that a key ends in.
func lastNumber(k []byte) uint64 { return binary.BigEndian.Uint64(k[len(k)-8:]) }

// Compare shows a page of a directory's differences between two sizes.
func (a Archive) Compare(at [2]uint64, head uint64, dir format.Path, after *format.Tag) (*proof.Comparison, error) {
	var second *proof.OldState
	first, err := a.prove(at[0], head, func(v0 *View, w0 *merkle.Walk) (err error) {
		second, err = a.prove(at[1], head, func(v1 *View, w1 *merkle.Walk) error {
			state.Compare([2]*merkle.Walk{w0, w1}, [2]*state.State{v0.State, v1.State}, dir, after)
			return nil
		})
		return err
	})
	if err != nil {
		return nil, err
	}
	return &proof.Comparison{*first, *second}, nil
}

// Records returns the epochs between two sizes that have not expired, or as
// many of the last as suit one message.
func (past *Past) Records(from, to, head uint64) (*proof.Records, error) {
	r, first := &proof.Records{After: past.history.ConsistencyPath(to, head)}, to
	from = max(from, past.history.Horizon())
	for bytes := 0; first > from && len(r.Epochs) < proof.MaxEpochs && bytes < replyBytes; first-- {
		e, err := past.Epoch(first - 1)
		if err != nil {
			return nil, err
		}
		r.Epochs, bytes = append(r.Epochs, proof.Record{Header: e.Header, Counted: e.Counted}), bytes+sizeOf(e.Counted)
	}
	slices.Reverse(r.Epochs)
	r.Before = past.history.Frontier(first)
	return r, nil
}
