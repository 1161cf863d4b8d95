package verify

import (
	"slices"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/state"
)

// A directory is empty when it becomes protected, but it may have held something
// earlier, and that rests on vouches. A reader who relies on the protection must
// not be given it, least of all one who would restore it and so sign it.

// OldPaths has the tags that the paths of some of the Retagged rules had under an old policy. Finding them takes keys.
type OldPaths map[format.RuleID]format.Path

// sharedDepth returns how many of a path's tags are the same under an old policy. Below a
// directory that has got or lost its own keys since, or has had a Retag, names can have other tags.
func sharedDepth(then, now *state.Policy, path format.Path) (depth int) {
	for ; depth < len(path); depth++ {
		was, is := then.Zone(path[:depth]), now.Zone(path[:depth])
		if was.ID != is.ID || then.LastRetag(was) != now.LastRetag(is) {
			break
		}
	}
	return depth
}

func protectingSince(then, now *state.Policy) (rules []*format.Rule) {
	for i := len(then.Rules); i < len(now.Rules); i++ {
		if rule := &now.Rules[i]; rule.Protects() {
			rules = append(rules, rule)
		}
	}
	return rules
}

// Retagged returns the rules that have come to protect a path which had other tags under an old policy.
func Retagged(then, now *state.Policy) []*format.Rule {
	return slices.DeleteFunc(protectingSince(then, now), func(r *format.Rule) bool { return sharedDepth(then, now, r.Path) == len(r.Path) })
}

// newlyProtected returns the directories in which an old policy gives no protection and the
// present one does. Where one's old tags are not known, all of the directory counts in which they part.
func newlyProtected(then, now *state.Policy, paths OldPaths) (dirs []format.Path) {
	for _, rule := range protectingSince(then, now) {
		dir := paths[rule.ID]
		if dir == nil {
			dir = rule.Path[:sharedDepth(then, now, rule.Path)]
		}
		dirs = append(dirs, dir)
	}
	return dirs
}

// ProtectedSince reports whether a path under an old policy can be in a directory
// that has become protected since.
func ProtectedSince(then, now *state.Policy, path format.Path) bool {
	return slices.ContainsFunc(newlyProtected(then, now, nil), path.Within)
}

// BeforeProtection reports whether an answer about an old state shows anything
// in a directory that has become protected since, or a symlink on the way to one.
func BeforeProtection(then, now *state.Policy, paths OldPaths, q *format.Query, f *state.Answer) bool {
	if f.Status != format.OK {
		return false
	}
	return slices.ContainsFunc(newlyProtected(then, now, paths), func(dir format.Path) bool {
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
func RevisedBeforeProtection(then, now *state.Policy, paths OldPaths, path format.Path, revisions []state.Revision) bool {
	return slices.ContainsFunc(revisions, func(r state.Revision) bool {
		if r.Child == nil {
			return false
		}
		return BeforeProtection(then, now, paths, &format.Query{Path: path}, &state.Answer{Entry: r.Child.Entry, Tree: r.Child.Tree})
	})
}

func listsSymlink(f *state.Answer, name format.Tag) bool {
	return slices.ContainsFunc(f.Children, func(c state.DirEntry) bool {
		return c.Tag.Name() == name && c.Decode(new(format.Entry)).Kind == format.Symlink
	})
}

// SignedByPresentWriter reports whether an old answer is from an earlier protection of a directory that is protected
// again, and one of its present writers signed that state. It need not be hidden. The caller checks the answer against its tip.
func SignedByPresentWriter(then, now *state.Policy, path format.Path, f *state.Answer) bool {
	earlier := then.Rule(path)
	present := now.Rule(earlier.Path)
	if earlier.Chain == 0 || present.Chain == 0 || present.ID == earlier.ID || len(present.Path) != len(earlier.Path) || f.Tip == nil {
		return false
	}
	return f.Tip.Rule == earlier.ID && now.MayWrite(f.Tip.Device, present) &&
		now.Devices[f.Tip.Device].Key.Signed(then.LinkClaim(&f.Tip.ChainLink), f.Tip.Signature)
}
