package resave

import (
	"context"
	"errors"
	"math"
	"path"
	"slices"
	"strings"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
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

// An ancestry follows paths back to the chosen head while cut-off changes are made again.
type ancestry struct {
	forkPoint
	chosen      *pastTree
	proved      *pastTree // at the shared head
	oldest      *pastTree // at the earlier one
	lastMadeIn  uint32    // the latest generation in which any of the changes was saved
	isMixed     bool      // some changes were saved once others had been cut off, and so knew nothing of them
	renamedDirs []CutOff
	// These two hold paths at the chosen head whose entries later changes cannot have found.
	emptied  map[string]bool // an earlier change replaced, moved or removed it
	replaced []string        // the device made a new directory there, so somebody had taken this one away
}

func newAncestry(c Client, all *cutOffList) ancestry {
	b := all.forkPoint
	a := ancestry{forkPoint: b, chosen: newPastTree(c, b.size), emptied: map[string]bool{}}
	for _, x := range all.list {
		a.lastMadeIn = max(a.lastMadeIn, x.madeIn)
	}
	a.isMixed = slices.ContainsFunc(all.list, func(x CutOff) bool { return x.generation < a.lastMadeIn })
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
	expired bool // the servers no longer have it
}

func newPastTree(c Client, size uint64) *pastTree {
	return &pastTree{View: c.ViewAt(size), entries: map[string]*plain.Entry{}}
}

func isWithin(name, dir string) bool { return name == dir || strings.HasPrefix(name, dir+"/") }

// origin returns the path that an entry had before directories were renamed again.
func (a *ancestry) origin(name string) string {
	for _, x := range slices.Backward(a.renamedDirs) {
		if isWithin(name, x.To) {
			name = x.Path + name[len(x.To):]
		} else if isWithin(name, x.Path) {
			return "/" // it is new, and the root is never inherited
		}
	}
	return name
}

// entry returns what a path held, or nil if nothing is known to be there.
func (t *pastTree) entry(ctx context.Context, name string) (*plain.Entry, error) {
	if info, ok := t.entries[name]; ok {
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

// inherited returns the version that a path held when the history split, if by the
// counters there was one and x came after it. Otherwise it returns nil.
func (a *ancestry) inherited(ctx context.Context, name string, x *CutOff) (*plain.Entry, error) {
	name = a.origin(name)
	isReplaced := slices.ContainsFunc(a.replaced, func(dir string) bool { return isWithin(name, dir) })
	if name == "/" || a.emptied[name] || isReplaced {
		return nil, nil
	}
	if x.generation != a.generation {
		return a.unchangedSinceOldest(ctx, name)
	}
	// A file keeps its version when a directory above it is renamed, so those count too.
	for at := name; at != "/"; at = path.Dir(at) {
		info, err := a.chosen.entry(ctx, at)
		if info == nil {
			return nil, err
		}
		if isOlder, err := a.isOlder(ctx, at, info, x); !isOlder {
			return nil, err
		}
	}
	// A home that was restored along with the servers uses its counters again at once.
	if info := a.chosen.entries[name]; info.IsDir() || !info.ChangeTime.After(x.When) {
		return info, nil
	}
	return nil, nil
}

// isOlder is precedes for the entry at a path. No vector counts a job's version, so that must be at a head which both histories hold.
func (a *ancestry) isOlder(ctx context.Context, name string, info *plain.Entry, x *CutOff) (bool, error) {
	if !format.Stamp(info.Version).Device().IsJob() {
		return a.precedes(info.Version, x), nil
	}
	was, err := a.proved.entry(ctx, name)
	return was != nil && was.Version == info.Version, err
}

// unchangedSinceOldest is inherited for a change that an earlier recovery has listed, whose history's vector is gone.
func (a *ancestry) unchangedSinceOldest(ctx context.Context, name string) (*plain.Entry, error) {
	if a.earlier == 0 {
		return nil, nil
	}
	was, err := a.oldest.entry(ctx, name)
	if was == nil {
		return nil, err
	}
	info, err := a.chosen.entry(ctx, name)
	if info == nil || info.Version != was.Version || info.Links != was.Links {
		return nil, err
	}
	return info, nil
}

// isCertain reports whether the version that inherited has returned for a path was
// there at a head of the device's own history too, and x may do away with it.
func (a *ancestry) isCertain(ctx context.Context, name string, x *CutOff) (bool, error) {
	if a.lastMadeIn > x.generation { // changes that were saved once x had been cut off may need that version
		return false, nil
	}
	name = a.origin(name)
	info, err := a.proved.entry(ctx, name)
	return info != nil && info.Version == a.chosen.entries[name].Version, err
}

// survived reports whether the chosen history holds x after all. A save counts as cut off if
// the head that acknowledged it was, and that head may be a little later than the save.
func (a *ancestry) survived(ctx context.Context, x *CutOff) (bool, error) {
	if x.generation != a.generation {
		return false, nil
	}
	info, err := a.chosen.entry(ctx, x.target())
	if info == nil || format.Stamp(info.Version) != x.stamp {
		return false, err
	}
	// A copy of this home may have used the same counter for other contents.
	return x.Op != "write" || info.Ref.Root == x.change.Ref.Root, nil
}

// preload reads a directory's entries at once, for inherited and isCertain to find.
func (a *ancestry) preload(ctx context.Context, dir string) error {
	for _, tree := range slices.Compact([]*pastTree{a.chosen, a.proved, a.oldest}) {
		if err := tree.preload(ctx, dir); err != nil {
			return err
		}
	}
	return nil
}

func (t *pastTree) preload(ctx context.Context, dir string) error {
	info, err := t.entry(ctx, dir)
	if info == nil || !info.IsDir() {
		return err
	}
	for child, err := range t.List(ctx, dir) {
		if isNoLongerKept(err) { // as entry will find for each
			return nil
		}
		if err != nil {
			return err
		}
		t.entries[path.Join(dir, child.Name)] = &child
	}
	return nil
}
