package resave

import (
	"context"
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"

	"forkguard.dev/forkguard/internal/core/state"
	"forkguard.dev/forkguard/internal/device/fault"
)

// A file's last readers are those of the place where it ended up, under the last policy of the history that was cut off.
// The list has them as private directories that the file must be inside of, and that must be private again.

// ErrMayBePrivate is why a change is left whose file a colleague may have moved into a directory that then became private.
var ErrMayBePrivate = errors.New("a directory was made private with files in it, and a colleague may have moved this one there first")

// Privacy is what is known of the readers at the end of a history that is cut off.
type Privacy interface {
	// Around returns the private directories that a path is inside of.
	Around(name string) []string
	// MayHaveMoved reports whether a colleague may have moved a file, which was saved at a path in a history
	// of some size, into a directory that then became private.
	MayHaveMoved(name string, size uint64) bool
}

// notePrivacy gives each change the last readers of its entry. A directory may have become private only after the change.
func notePrivacy(list []CutOff, last Privacy) {
	moves := new(laterMoves)
	for i := range slices.Backward(list) {
		x := &list[i]
		names := moves.lastNames(x.target())
		for _, name := range names {
			x.needs = append(x.needs, last.Around(name)...)
		}
		slices.Sort(x.needs)
		x.needs = slices.Compact(x.needs)
		mayHaveMoved := func(name string) bool { return last.MayHaveMoved(name, x.size) }
		x.mayBePrivate = x.mayBePrivate || (x.Op == "write" || x.Op == "symlink") && slices.ContainsFunc(names, mayHaveMoved)
		if x.To != "" && x.To != x.Path {
			moves.undo(x, names)
		}
	}
}

// laterMoves is a tree of the paths whose entries are yet to be renamed or linked.
type laterMoves struct {
	last  []string // where the entry at this path ends up, if that is not for the directories above to say
	below map[string]*laterMoves
}

func (m *laterMoves) lastNames(name string) []string {
	names := []string{"/"}
	for part := range strings.SplitSeq(name[1:], "/") {
		if m != nil {
			m = m.below[part]
		}
		if m != nil && m.last != nil {
			names = slices.Clone(m.last)
			continue
		}
		for i := range names {
			names[i] = path.Join(names[i], part)
		}
	}
	return names
}

func (m *laterMoves) at(name string) *laterMoves {
	for part := range strings.SplitSeq(name[1:], "/") {
		if m.below == nil {
			m.below = map[string]*laterMoves{}
		}
		if m.below[part] == nil {
			m.below[part] = new(laterMoves)
		}
		m = m.below[part]
	}
	return m
}

// undo goes back to before a rename or a link, whose target ends up at some names.
func (m *laterMoves) undo(x *CutOff, names []string) {
	if x.Op == "link" {
		names = append(names, m.lastNames(x.Path)...)
		slices.Sort(names)
	}
	to := m.at(x.To)
	moved := laterMoves{slices.Compact(names), to.below}
	*to = laterMoves{}
	*m.at(x.Path) = moved
}

func depthOf(dir string) int { return strings.Count(strings.TrimSuffix(dir, "/"), "/") }

// isInsideNeeds reports whether a path is one at which the entry of a change may be.
func (x *CutOff) isInsideNeeds(name string) bool {
	return !slices.ContainsFunc(x.needs, func(dir string) bool { return name == dir || !isWithin(name, dir) })
}

// A zoneFinder remembers the zone of what is in each directory, under one policy.
type zoneFinder struct {
	Client
	policy *state.Policy
	found  map[string]foundZone
}

type foundZone struct {
	depth     int
	isPrivate bool
	err       error
}

func (f *zoneFinder) inside(ctx context.Context, dir string) foundZone {
	zone, isKnown := f.found[dir]
	if !isKnown {
		at, err := f.LocateUnder(ctx, f.policy, path.Join(dir, "any"))
		if zone.err = err; err == nil {
			zone.depth, zone.isPrivate = at.ZoneDepth, !f.policy.Zone(at.Tags[:len(at.Tags)-1]).Readers.Everyone
		}
		f.found[dir] = zone
	}
	return zone
}

// check fails unless the directories around the entry of a change have readers of their own, as they had.
func (f *zoneFinder) check(ctx context.Context, x *CutOff) error {
	for _, dir := range x.needs {
		if zone := f.inside(ctx, dir); zone.err != nil {
			return zone.err
		} else if zone.depth != depthOf(dir) || !zone.isPrivate {
			return fmt.Errorf("%w, for %s", fault.ErrExposed, dir)
		}
	}
	if x.change.ZoneDepth == 0 {
		return nil
	}
	zone := f.inside(ctx, path.Dir(x.target()))
	if zone.err == nil && zone.depth < int(x.change.ZoneDepth) {
		return fault.ErrExposed
	}
	return zone.err
}

// surveyReaders finds the changes that would show something to more people than could last read it.
func (s *strand) surveyReaders(ctx context.Context, policy *state.Policy, notes *timeline, final map[*CutOff]finalFile) error {
	zones := &zoneFinder{s.Client, policy, map[string]foundZone{}}
	lastMove := map[string]int{} // the last update that brings anything to a path, or below it
	for x := range s.changes {
		for dir := range upwards(x.target()) {
			if x.To != "" {
				lastMove[dir] = x.update
			}
		}
	}
	for x := range s.changes {
		end, isWrite := notes.ends[x]
		switch {
		case !isWrite || !x.mayBePrivate || s.AcceptReaders:
		case end != never && !notes.spared[x]:
			x.isHidden = true
			s.stretches = append(s.stretches, stretch{x.update, end, incomplete})
		default: // Whoever has made its directory private since has said who is to read it.
			name := append(final[x].paths, x.Path)[0]
			if zone := zones.inside(ctx, path.Dir(name)); zone.isPrivate && zone.depth > int(x.change.ZoneDepth) {
				x.needs = append(x.needs, strings.Join(strings.Split(name, "/")[:zone.depth+1], "/"))
			} else {
				s.updates[x.update].stick(x, ErrMayBePrivate)
			}
		}
		err := zones.check(ctx, x)
		if endsRun(ctx, err) {
			return err
		}
		if err != nil && !x.isIdle {
			s.updates[x.update].stick(x, err)
		}
		for _, dir := range x.needs {
			if !x.isInsideNeeds(x.target()) {
				arrival := x.update
				for above := range upwards(dir) {
					arrival = max(arrival, lastMove[above])
				}
				s.stretches = append(s.stretches, stretch{x.update, arrival, exposing})
			}
		}
	}
	return nil
}
