package archive

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/merkle"
	"forkguard.dev/forkguard/internal/core/state"
	"forkguard.dev/forkguard/internal/server/ledger/epoch"
	"forkguard.dev/forkguard/internal/server/ledger/store"
)

const (
	// maxFindSteps bounds the epochs through which one call follows an entry.
	maxFindSteps = 4096
	// unpacedFindSteps is how many of them wait for no turn.
	unpacedFindSteps = 16
)

// A Sighting says that an entry was at a path.
type Sighting struct {
	ID     format.Stamp
	Path   format.Path
	At     uint64 // a size of the history, or 0 if it was made there
	Linked bool   // it had other names then
}

// Locate follows an entry through the index of removals. It returns a path that the entry has now, or
// its last one with the epoch that removed it, or nil if the history that is kept does not tell.
func (a Archive) Locate(s Sighting) (path format.Path, removedBy uint64, err error) {
	path, removedBy, err = a.locate(s)
	if errors.Is(err, store.ErrLost) {
		return nil, 0, nil
	}
	return path, removedBy, err
}

func (a Archive) locate(s Sighting) (path format.Path, removedBy uint64, err error) {
	unreplayed := a.Past.history.Lack().Unreplayed
	trail, size, err := a.startTrail(s)
	for step := 0; err == nil && len(trail) > 0 && step < maxFindSteps; step++ {
		if step >= unpacedFindSteps {
			if err := a.Pace.Wait(); err != nil {
				return nil, 0, err
			}
		}
		tip := a.Past.history.Tip()
		for _, path := range trail {
			if tip.Stat(path).ID == s.ID {
				return path, 0, nil
			}
		}
		e, err := a.Past.nextRemoval(size, trail)
		if err != nil {
			return nil, 0, err
		}
		searched := epoch.Span{From: size, To: tip.Size()}
		if e != nil {
			searched.To = e.Header.Number
		}
		if unreplayed.Overlap(searched) { // the entry may have moved there
			return nil, 0, a.Past.db.ErrWanted()
		}
		if e == nil {
			return nil, 0, nil
		}
		last := trail[0]
		trail = trail.After(e.Counted, 0)
		if len(trail) == 0 {
			return last, e.Header.Number, nil
		}
		size = e.Size()
	}
	return nil, 0, err
}

// startTrail returns the paths that an entry had at a size. If its sighting has
// expired, that is the horizon, and the entry is taken not to have moved before.
func (a Archive) startTrail(s Sighting) (trail state.Trail, size uint64, err error) {
	trail = state.Trail{s.Path}
	horizon := a.Past.history.Horizon()
	if s.At == 0 {
		number, err := a.Past.epochOf(format.NewStamp(s.ID.Device(), s.ID.Counter(), 0))
		if errors.Is(err, pebble.ErrNotFound) || err == nil && number < horizon {
			return trail, horizon, nil
		}
		if err != nil {
			return nil, 0, err
		}
		e, err := a.Past.Epoch(number)
		if err != nil {
			return nil, 0, err
		}
		return trail.After(e.Counted, s.ID), e.Size(), nil
	}
	size = max(s.At, horizon)
	if !s.Linked {
		return trail, size, nil
	}
	v, err := a.view(size)
	if err != nil {
		return nil, 0, err
	}
	var w merkle.Walk
	w.Record()
	defer w.Release()
	if names := v.TrailOf(&w, s.ID); len(names) > 0 {
		trail = names
	}
	return trail, size, w.Err()
}

// nextRemoval returns the first epoch after a size that the index has for one
// of some paths or for their ancestors, or nil.
func (past *Past) nextRemoval(size uint64, paths []format.Path) (*epoch.Epoch, error) {
	unsaved := past.history.SinceCheckpoint()
	it, err := past.db.Pebble.NewIter(store.Prefixed(store.Key(store.KeyRemoval)))
	if err != nil {
		return nil, err
	}
	const none = math.MaxUint64
	first := uint64(none)
	for _, path := range paths {
		for depth := range path {
			prefix := store.RemovalKey(path[:depth+1])
			if it.SeekGE(binary.BigEndian.AppendUint64(prefix, size)) && slices.Equal(it.Key()[:len(prefix)], prefix) {
				first = min(first, store.LastNumber(it.Key()))
			}
		}
	}
	if err := cmp.Or(it.Close(), past.db.Err()); err != nil {
		return nil, err
	}
	for _, path := range paths { // second, as epochs only go from warm to cold
		inCold, err := past.nextColdRemoval(size, path)
		if err != nil {
			return nil, err
		}
		first = min(first, cmp.Or(inCold, none))
	}
	if first != none {
		return past.Epoch(first)
	}
	for _, e := range unsaved {
		if e.Size() > size && removesAny(e, paths) {
			return e, nil
		}
	}
	return nil, nil
}

func removesAny(e *epoch.Epoch, paths []format.Path) bool {
	for i := range e.Counted {
		for removed := range epoch.Removals(&e.Counted[i]) {
			if slices.ContainsFunc(paths, func(p format.Path) bool { return p.Within(removed) }) {
				return true
			}
		}
	}
	return false
}

// Find returns the epoch that holds a device's counted structure, and where.
func (past *Past) Find(d format.DeviceID, counter uint32) (*epoch.Epoch, int, error) {
	return past.FindWith(d, counter, past.epochOf)
}

// FindWith is Find for a caller that has its own way to learn the epoch of a place.
func (past *Past) FindWith(d format.DeviceID, counter uint32, epochOf func(format.Stamp) (uint64, error)) (*epoch.Epoch, int, error) {
	place := format.NewStamp(d, counter, 0)
	mayBeWanted := past.history.MayHideStructures() // first, as it may arrive meanwhile
	number, err := epochOf(place)
	if errors.Is(err, pebble.ErrNotFound) && mayBeWanted {
		err = past.db.ErrWanted()
	}
	if err != nil {
		return nil, 0, err
	}
	e, err := past.sharedEpoch(number)
	if err != nil {
		return nil, 0, err
	}
	if i := e.IndexOf(place); i >= 0 {
		return e, i, nil
	}
	return nil, 0, fmt.Errorf("epoch %d lacks structure %d of device %d", number, counter, d)
}

// epochOf returns the number of the epoch that holds the structure at a place, or pebble.ErrNotFound.
func (past *Past) epochOf(place format.Stamp) (uint64, error) {
	number, err := past.history.WarmEpochOf(place)
	if errors.Is(err, pebble.ErrNotFound) {
		return past.coldEpochOf(place)
	}
	return number, err
}
