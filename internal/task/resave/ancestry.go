package resave

import (
	"context"
	"errors"
	"math"
	"path"
	"slices"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/state"
	"forkguard.dev/forkguard/internal/device/fault"
	"forkguard.dev/forkguard/internal/device/plain"
	"forkguard.dev/forkguard/internal/task"
)

// forkPoint is what a device needs to tell which versions were there before the history
// split. Such a version is at the head that was chosen, and the vector of the history
// that the device left counts it. Neither is enough alone: the first takes in work on
// the chosen side of a fork, and devices use their counters again once they recover.
//
// Even both leave a doubt, since two copies of a home can use one counter on the two sides.
// Only a version at a head that both histories are proved to hold is certain.
type forkPoint struct {
	generation uint32        // of the history that was left
	vector     format.Vector // the last that the device had there
	size       uint64        // of the head that was chosen, or of an earlier one: see newBasis
	shared     uint64        // the size of the last head that both histories are proved to hold
	earlier    uint64        // the same for those that earlier recoveries left too, or 0
}

// sharedWith returns the size of a head that is proved to be on the chosen history and on x's, or 0.
func (b *forkPoint) sharedWith(x *CutOff) uint64 {
	if x.generation != b.generation {
		return b.earlier
	}
	return min(b.shared, b.size)
}

// newBasis returns the basis of a device that leaves its history for next's, which
// has these amendments. Both histories go through shared, unless that is zero.
//
// A colleague who has worked on both has used the same counters on each. If she went from
// next's history to the device's, which takes a generation that next's lacks, then the
// vector counts versions at the chosen head that the device never saw.
func newBasis(ctx context.Context, left, next History, amendments []format.Amendment, shared format.Head) (forkPoint, error) {
	b := forkPoint{generation: left.Status().Generation, vector: left.Vector(), size: math.MaxUint64}
	had, now := left.KnownPolicy(), next.KnownPolicy()
	var generation, sharedGeneration uint32
	for i, a := range amendments {
		begins := a.Settings != nil && a.Settings.Generation > generation
		if !begins {
			continue
		}
		generation = a.Settings.Generation
		if had.HasVersion(uint64(i), now.Versions[i].Hash) {
			sharedGeneration = generation
		} else {
			b.size = min(b.size, a.Settings.Resume.Size)
		}
	}
	if had.Settings.Generation > sharedGeneration { // so only what both are proved to hold will do
		holds, err := next.HistoryContains(ctx, had.Settings.Resume)
		if err != nil {
			return forkPoint{}, err
		}
		if holds && had.Settings.Resume.Size > shared.Size {
			shared = had.Settings.Resume
		}
		b.size = min(b.size, max(shared.Size, 1))
	}
	landmark, err := lastHeld(ctx, next, left.Landmarks())
	b.shared = max(shared.Size, landmark.Size)
	return b, err
}

func (b *forkPoint) Code(c *codec.Coder) {
	codec.Uint(c, &b.generation)
	counters := make([]uint32, b.vector.Len())
	for slot, counter := range b.vector.All() {
		counters[slot] = counter
	}
	codec.Each(c, &counters, math.MaxInt32, codec.Uint[uint32])
	if c.Reading() {
		b.vector = format.VectorOf(counters...)
	}
	codec.Uint(c, &b.size)
}

// precedes reports whether a version at the chosen head was written before a cut-off change.
func (b *forkPoint) precedes(version uint64, x *CutOff) bool {
	stamp := format.Stamp(version)
	if stamp.Device() == x.stamp.Device() && stamp >= x.stamp {
		return false
	}
	return stamp.Counter() <= b.vector.At(stamp.Device().Slot())
}

// An ancestry knows what the device had when its history split.
type ancestry struct {
	forkPoint
	chosen    *pastTree
	proved    *pastTree             // at the shared head
	oldest    *pastTree             // at the earlier one
	survivors map[format.Stamp]bool // updates of the list that the chosen history has
}

func newAncestry(c Client, all *cutOffList) *ancestry {
	b := all.forkPoint
	a := &ancestry{forkPoint: b, chosen: newPastTree(c, b.size), survivors: map[format.Stamp]bool{}}
	a.proved = a.chosen
	if b.shared < b.size {
		a.proved = newPastTree(c, max(b.shared, 1))
	}
	a.oldest = a.proved
	if b.earlier < min(b.shared, b.size) {
		a.oldest = newPastTree(c, max(b.earlier, 1))
	}
	return a
}

// A pastTree is a view with a cache of its entries.
type pastTree struct {
	task.View
	entries map[string]*plain.Entry
	listed  map[string][]string // the paths in some directories
	rules   *state.Policy
	expired bool // the servers no longer have it
}

func newPastTree(c Client, size uint64) *pastTree {
	return &pastTree{View: c.ViewAt(size), entries: map[string]*plain.Entry{}, listed: map[string][]string{}}
}

func (t *pastTree) policy(ctx context.Context) (_ *state.Policy, err error) {
	if t.rules == nil {
		t.rules, err = task.PolicyOf(ctx, t)
	}
	return t.rules, err
}

// entry returns what a path held, or nil if nothing is known to be there.
func (t *pastTree) entry(ctx context.Context, name string) (*plain.Entry, error) {
	_, isListed := t.listed[path.Dir(name)]
	if info, ok := t.entries[name]; ok || isListed {
		return info, nil
	}
	info, err := t.Stat(ctx, name)
	switch {
	case err == nil:
		t.entries[name] = &info
	case errors.Is(err, fault.ErrNotExist), errors.Is(err, fault.ErrNotDir), errors.Is(err, fault.ErrPermission), errors.Is(err, fault.ErrUnprotected):
		t.entries[name] = nil
	case isNoLongerKept(err):
		t.entries[name] = nil
		t.expired = true
	default:
		return nil, err
	}
	return t.entries[name], nil
}

func isNoLongerKept(err error) bool {
	return errors.Is(err, fault.ErrExpired) || errors.Is(err, fault.ErrLostHistory)
}

// entryIn is entry, if the path's directory is the same as one. That is nil for the root.
func (t *pastTree) entryIn(ctx context.Context, dir *plain.Entry, name string) (*plain.Entry, error) {
	if dir != nil {
		if here, err := t.entry(ctx, path.Dir(name)); here == nil || here.ID != dir.ID {
			return nil, err
		}
	}
	return t.entry(ctx, name)
}

// before returns what x's history had at a path in a directory when it split, and the tree that has that. It is
// certain only if both histories are proved to have had it. Otherwise the counters say that the device had seen it.
func (a *ancestry) before(ctx context.Context, name string, dir *plain.Entry, x *CutOff) (_ *plain.Entry, _ *pastTree, isCertain bool, _ error) {
	if x.generation != a.generation { // the vector of that history is gone
		if a.earlier == 0 {
			return nil, nil, false, nil
		}
		e, err := a.oldest.entryIn(ctx, dir, name)
		return e, a.oldest, true, err
	}
	proved, err := a.proved.entryIn(ctx, dir, name)
	if err != nil {
		return nil, nil, false, err
	}
	chosen, err := a.chosen.entryIn(ctx, dir, name)
	isSame := chosen != nil && proved != nil && chosen.ID == proved.ID && (chosen.IsDir() || chosen.Version == proved.Version)
	switch {
	case isSame || chosen == nil:
	case a.survivors[updateOf(chosen.Version)]:
		return chosen, a.chosen, !chosen.IsDir(), nil
	// No vector counts a job's version. A home that was restored along with the servers uses its counters again at once.
	case !format.Stamp(chosen.Version).Device().IsJob() && a.precedes(chosen.Version, x) && (chosen.IsDir() || !chosen.ChangeTime.After(x.When)):
		return chosen, a.chosen, false, nil
	}
	return proved, a.proved, true, err
}

// followsOthers reports whether another device may have changed names or saved a large file before x, on the history that was cut off.
func (a *ancestry) followsOthers(x *CutOff) bool {
	return x.position == (position{}) || x.othersRenamed > a.sharedWith(x)
}

// mayHaveChangedNames reports whether anything that the list lacks may have done so between two changes. Nil stands for the split.
func (a *ancestry) mayHaveChangedNames(earlier, x *CutOff) bool {
	if earlier == nil {
		return a.followsOthers(x) || x.gaps > 0
	}
	return earlier.update != x.update && (x.gaps > earlier.gaps || a.followsOthers(x) && earlier.size <= x.othersRenamed)
}

// survived reports whether the chosen history has the version that x wrote.
func (a *ancestry) survived(ctx context.Context, x *CutOff) (bool, error) {
	if x.generation != a.generation || x.size > a.size {
		return false, nil
	}
	info, err := a.chosen.entry(ctx, x.target())
	if info == nil || format.Stamp(info.Version) != x.stamp {
		return false, err
	}
	// A copy of this home may have used the same counter for other contents.
	return x.Op != "write" || info.Ref.Root == x.change.Ref.Root, nil
}

// namesIn returns the paths that a directory may have had in it when the history split.
func (a *ancestry) namesIn(ctx context.Context, dir string) (names []string, _ error) {
	for _, tree := range slices.Compact([]*pastTree{a.chosen, a.proved, a.oldest}) {
		if err := tree.list(ctx, dir); err != nil {
			return nil, err
		}
		names = append(names, tree.listed[dir]...)
	}
	return names, nil
}

func (t *pastTree) list(ctx context.Context, dir string) error {
	info, err := t.entry(ctx, dir)
	if _, isListed := t.listed[dir]; isListed || info == nil || !info.IsDir() {
		return err
	}
	var names []string
	for child, err := range t.List(ctx, dir) {
		if isNoLongerKept(err) || errors.Is(err, fault.ErrPermission) || errors.Is(err, fault.ErrUnprotected) { // as entry will find for each
			return nil
		}
		if err != nil {
			return err
		}
		names = append(names, path.Join(dir, child.Name))
		t.entries[names[len(names)-1]] = &child
	}
	t.listed[dir] = names
	return nil
}
