package transfer

import (
	"errors"
	"io/fs"
	"path/filepath"
)

// Sync says how a tree that is there already is brought up to date. These stay true in both directions:
//
//   - A file is passed over only if all of its local bytes have been read and match, or Update says so.
//   - Deleting comes last, and only if no entry has failed. So a source that could not be read never looks empty,
//     and a file that has moved is at its new place before it leaves the old one. A file that is to take
//     a directory's place is copied first too, under a temporary name.
//   - A step that was chosen for what the target held is taken only while it still holds that.
//   - What is excluded is neither copied nor deleted, and nor are the directories that hold it.
type Sync struct {
	Delete  bool // remove from the target what the source lacks
	Update  bool // keep a file that is newer in the target
	DryRun  bool // change nothing
	Exclude Patterns
	// Report is told of each change that is made, or would be. It is called from many goroutines.
	Report func(Change)
}

// IsSet reports whether s asks for anything, which only a directory's transfer can do.
func (s *Sync) IsSet() bool {
	selects := s.Delete || s.Update || len(s.Exclude) > 0
	return selects || s.DryRun || s.Report != nil
}

// deletes reports whether an entry of the target goes if the source lacks it.
func (s *Sync) deletes(relative string, isDir bool) bool {
	return s.Delete && !s.Exclude.Match(relative, isDir)
}

// An Action is what becomes of an entry of the target.
type Action string

const (
	Create        Action = "create"
	Replace       Action = "replace"
	SetAttributes Action = "attributes" // only its mode or its time
	Delete        Action = "delete"
)

// A Change is one action on one entry.
type Change struct {
	Action Action
	Path   string // from the top of the tree, which is "."
	Type   fs.FileMode
	Size   int64 // of a file
}

func newChange(action Action, relative string, mode fs.FileMode, size int64) Change {
	if !mode.IsRegular() {
		size = 0
	}
	return Change{action, filepath.ToSlash(relative), mode.Type(), size}
}

var errHoldsMore = errors.New("is a directory, and holds entries that are not to be deleted")

// isComplete reports whether all has succeeded so far.
func (w *walk) isComplete() bool { return w.leftOut == 0 && w.ctx.Err() == nil }

// mayDelete is asked once all else is done, with the number of entries that are due to go.
func (w *walk) mayDelete(extras int) bool {
	if extras == 0 || w.ctx.Err() != nil {
		return false
	}
	if w.leftOut > 0 {
		w.observer.Skipped(errors.New("all deletions, because of the errors above: mend or exclude those entries"))
	}
	return w.leftOut == 0
}
