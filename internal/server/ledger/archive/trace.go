package archive

import (
	"cmp"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/merkle"
	"forkguard.dev/forkguard/internal/core/proof"
	"forkguard.dev/forkguard/internal/core/state"
	"forkguard.dev/forkguard/internal/server/ledger/epoch"
	"forkguard.dev/forkguard/internal/server/ledger/store"
)

// Trace shows the last epoch that changed what lies along a path, as of a size.
func (a Archive) Trace(at, head uint64, path format.Path) (*proof.Trace, error) {
	var trail state.PathVersions
	now, err := a.prove(at, head, func(v *epoch.View, w *merkle.Walk) error {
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
	then, err := a.prove(min(max(number, horizon), at), head, func(v *epoch.View, w *merkle.Walk) (err error) {
		if v.PathVersions(w, path); t.Epoch != nil {
			v.ReadAhead(t.Counted)
			_, _, err = v.ReplayPath(w, &t.Epoch.Header, t.Counted, path)
		}
		return err
	})
	if errors.Is(err, store.ErrExpired) { // but not the state that was asked about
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
	if !isSure && unreplayed.Overlap(epoch.Span{From: last + 1, To: at}) {
		return 0, past.db.ErrWanted()
	}
	return last, nil
}

// lastRemoval returns the last epoch before a size that removed a path or one
// of its ancestors, or 0.
func (past *Past) lastRemoval(at uint64, path format.Path) (last uint64, err error) {
	unsaved := past.history.SinceCheckpoint()
	for _, e := range unsaved {
		for i := range e.Counted {
			for removed := range epoch.Removals(&e.Counted[i]) {
				if e.Size() <= at && path.Within(removed) {
					last = e.Header.Number
				}
			}
		}
	}
	it, err := past.db.Pebble.NewIter(store.Prefixed(store.Key(store.KeyRemoval)))
	if err != nil {
		return 0, err
	}
	for depth := range path {
		prefix := store.RemovalKey(path[:depth+1])
		if it.SeekLT(binary.BigEndian.AppendUint64(prefix, at)) && slices.Equal(it.Key()[:len(prefix)], prefix) {
			last = max(last, store.LastNumber(it.Key()))
		}
	}
	if err := it.Close(); err != nil || last >= past.history.SavedLimits().Chain.End() {
		return last, err
	}
	inCold, err := past.lastColdRemoval(at, path)
	return max(last, inCold), err
}

// Compare shows a page of a directory's differences between two sizes.
func (a Archive) Compare(at [2]uint64, head uint64, dir format.Path, after *format.Tag) (*proof.Comparison, error) {
	var second *proof.OldState
	first, err := a.prove(at[0], head, func(v0 *epoch.View, w0 *merkle.Walk) (err error) {
		second, err = a.prove(at[1], head, func(v1 *epoch.View, w1 *merkle.Walk) error {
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
