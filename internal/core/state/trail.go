package state

import (
	"slices"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/merkle"
)

// A Trail is the paths of one entry, as they change through the history. If it begins with all
// of them it never lacks one, so the entry has been removed once it is empty.
type Trail []format.Path

// After returns the trail after some structures. With an entry's ID as madeBy, it leaves
// out the changes up to the one that made that entry, which must be among them.
func (t Trail) After(counted []format.Counted, madeBy format.Stamp) Trail {
	for i := range counted {
		s := &counted[i].Structure
		if counted[i].Result.Status != format.OK {
			continue
		}
		for j := range s.Update.Changes {
			if madeBy == 0 {
				t = t.afterChange(&s.Update.Changes[j])
			} else if madeBy == format.NewStamp(s.Device, s.Counter, j) {
				madeBy = 0
			}
		}
	}
	return t
}

func (t Trail) has(path format.Path) bool {
	return slices.ContainsFunc(t, func(p format.Path) bool { return slices.Equal(p, path) })
}

func (t Trail) afterChange(c *format.Change) Trail {
	switch {
	case c.Action == format.HardLink && t.has(c.Path) && !t.has(c.To):
		return append(slices.Clip(t), c.To)
	case c.Action < format.Rename || c.Action > format.RemoveTree:
		return t
	case c.Action.Moves() && t.has(c.Path) && t.has(c.To):
		return t // A rename between two names of one file does nothing.
	}
	var next Trail
	for _, path := range t {
		taken := path.Within(c.Path)
		replaced := c.Action.Moves() && !taken && path.Within(c.To)
		if taken && c.Action.Moves() {
			next = append(next, slices.Concat(c.To, path[len(c.Path):]))
		} else if !taken && !replaced {
			next = append(next, path)
		}
	}
	return next
}

// TrailOf returns the paths of a file that has several names, and nothing for any other entry.
func (s *State) TrailOf(w *merkle.Walk, file format.Stamp) (t Trail) {
	for _, at := range s.locations(w, file) {
		if path := s.path(w, at); path != nil {
			t = append(t, path)
		}
	}
	return t
}
