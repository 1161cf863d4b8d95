package verify

import (
	"slices"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/state"
)

// A directory is empty when it becomes protected, but it may have held something
// earlier, and that rests on vouches. A reader who relies on the protection must
// not be given it, least of all one who would restore it and so sign it.

// newlyProtected returns the directories in which an old policy gives no
// protection and the present one does. If a directory on the way to one has got
// its own keys since, the names below it have other tags, so all of it counts.
func newlyProtected(then, now *state.Policy) (dirs []format.Path) {
	for i := len(then.Rules); i < len(now.Rules); i++ {
		rule := &now.Rules[i]
		if !rule.Protects() {
			continue
		}
		depth := 0
		for depth < len(rule.Path) && then.Zone(rule.Path[:depth]).ID == now.Zone(rule.Path[:depth]).ID {
			depth++
		}
		dirs = append(dirs, rule.Path[:depth])
	}
	return dirs
}

// ProtectedSince reports whether a path under an old policy can be in a directory
// that has become protected since.
func ProtectedSince(then, now *state.Policy, path format.Path) bool {
	return slices.ContainsFunc(newlyProtected(then, now), path.Within)
}

// BeforeProtection reports whether an answer about an old state shows anything
// in a directory that has become protected since, or a symlink on the way to one.
func BeforeProtection(then, now *state.Policy, q *format.Query, f *state.Answer) bool {
	if f.Status != format.OK {
		return false
	}
	return slices.ContainsFunc(newlyProtected(then, now), func(dir format.Path) bool {
		switch {
		case q.Path.Within(dir) && (len(q.Path) > len(dir) || f.Tree != format.Hash{}):
			return true
		case !dir.Within(q.Path):
			return false
		case len(q.Path) == len(dir):
			return f.Entry.Kind == format.Symlink
		}
		return f.Entry.Kind == format.Symlink || listsSymlink(f, dir[len(q.Path)])
	})
}

// RevisedBeforeProtection is BeforeProtection for the revisions of a path in the
// epoch after an old state. A file that came and went in it is in no state.
func RevisedBeforeProtection(then, now *state.Policy, path format.Path, revisions []state.Revision) bool {
	return slices.ContainsFunc(revisions, func(r state.Revision) bool {
		if r.Child == nil {
			return false
		}
		return BeforeProtection(then, now, &format.Query{Path: path}, &state.Answer{Entry: r.Child.Entry, Tree: r.Child.Tree})
	})
}

func listsSymlink(f *state.Answer, name format.Tag) bool {
	return slices.ContainsFunc(f.Children, func(c state.DirEntry) bool {
		return c.Tag.Name() == name && c.Decode(new(format.Entry)).Kind == format.Symlink
	})
}
