// Package plan decides what keeps a local folder and a saved directory in step. It is given three trees:
// what is here, what is there, and what both last agreed on. It touches no disk and no network.
//
// These hold for every plan:
//
//   - A version is replaced or removed only if it is the one that was agreed on. Any other is copied, or moved aside.
//   - An entry that could not be looked at is never taken for one that is gone.
//   - Both sides are treated alike, except that the saved version keeps the name in a conflict.
//   - Any steps may fail or be left out, if those below a directory that was not made are left out too.
package plan

import (
	"io/fs"
	"slices"
	"strings"
)

// A Side is one of the two places that are kept in step.
type Side uint8

const (
	Local Side = iota
	Saved
)

// Other returns the opposite side.
func (s Side) Other() Side { return 1 - s }

// A Kind says what a side has under a name.
type Kind uint8

const (
	None Kind = iota
	File
	Symlink
	Dir
	Unknown  // something is there, or may be, that cannot be read or copied
	Excluded // the user has asked to leave it alone
)

// IsLeaf reports whether k is a file or a symlink.
func (k Kind) IsLeaf() bool { return k == File || k == Symlink }

// A State is what one side has under a name at one moment.
type State struct {
	Kind Kind
	Mode fs.FileMode // the permissions of a file
	// Sum stands for the contents. Each side has sums of its own, so they are compared only over time.
	// A local file that is known to have changed need not have one.
	Sum  [32]byte
	Mark Mark
}

// A Mark tells one version from the next without reading it. Only the sides know what its fields mean.
type Mark struct {
	ID                        uint64
	Size, ModTime, ChangeTime int64
	Flag                      bool
}

// A Pair has a State for each Side.
type Pair [2]State

// An Entry is one name in all three trees.
type Entry struct {
	Name string
	Now  Pair
	// Agreed is what each side had when both last had the same. Its two kinds are equal.
	Agreed Pair
	// Sent is what Agreed has become if an update, whose outcome was never learned, has applied.
	Sent *Pair
	// HoldsMore says that a side's directory has entries that cannot be named.
	HoldsMore [2]bool
	Children  []*Entry // sorted by name
}

// Child returns the entry of a name, or nil.
func (e *Entry) Child(name string) *Entry {
	if i, ok := e.search(name); ok {
		return e.Children[i]
	}
	return nil
}

func (e *Entry) search(name string) (int, bool) {
	return slices.BinarySearchFunc(e.Children, name, func(c *Entry, name string) int { return strings.Compare(c.Name, name) })
}

// Ensure returns the entries of some distinct names, in their order, and adds those that are missing.
func (e *Entry) Ensure(names ...string) []*Entry {
	found := make([]*Entry, len(names))
	var added []*Entry
	for i, name := range names {
		if found[i] = e.Child(name); found[i] == nil {
			found[i] = &Entry{Name: name}
			added = append(added, found[i])
		}
	}
	if len(added) == 1 {
		at, _ := e.search(added[0].Name)
		e.Children = slices.Insert(e.Children, at, added[0])
	} else if len(added) > 1 {
		e.Children = append(e.Children, added...)
		slices.SortFunc(e.Children, func(a, b *Entry) int { return strings.Compare(a.Name, b.Name) })
	}
	return found
}

// Agree records what both sides have. Unless that is a directory, it forgets all below.
func (e *Entry) Agree(p Pair) {
	e.Agreed, e.Sent = p, nil
	if p[Local].Kind != Dir {
		for _, child := range e.Children {
			child.Agree(Pair{})
		}
	}
}

// hasChanged reports whether a side's contents are not the agreed ones.
func (e *Entry) hasChanged(s Side) bool {
	now, was := &e.Now[s], &e.Agreed[s]
	return now.Kind != was.Kind || now.Kind.IsLeaf() && now.Sum != was.Sum
}

func (e *Entry) hasNewMode(s Side) bool {
	return e.Now[s].Kind == File && e.Now[s].Mode != e.Agreed[s].Mode
}

// Settle learns from the saved side what has become of each update that was Sent. It comes before [Steps].
//
// If a colleague has changed the entry since, nobody can tell. The agreement is then forgotten, which keeps both versions.
func Settle(e *Entry) {
	now := e.Now[Saved]
	switch {
	case now.Kind == Unknown:
		return
	case e.Sent == nil:
	case now.Kind == e.Agreed[Saved].Kind && (!now.Kind.IsLeaf() || now.Mark.ID == e.Agreed[Saved].Mark.ID):
		e.Sent = nil
	case now.Kind == e.Sent[Saved].Kind && (!now.Kind.IsLeaf() || now.Sum == e.Sent[Saved].Sum):
		e.Agree(*e.Sent)
	default:
		e.Agree(Pair{})
	}
	for _, child := range e.Children {
		Settle(child)
	}
}
