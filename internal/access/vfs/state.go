//go:build linux

package vfs

import "forkguard.dev/forkguard/client"

// A fileState says what a file has that is not saved, by what becomes of that if another machine saves first.
// Only the methods in this file change it.
type fileState uint8

const (
	// clean has nothing, and no draft.
	clean fileState = iota
	// editing has writes or a size that keep their places, or is a rewrite: see package conflict.
	editing
	// extending has only writes from the old end on, which may have been meant as appends. They may move.
	extending
	// appending has appends and nothing else, which go to the end of the newest version.
	appending
	// stuck is appending whose save has failed, so lookups get a node without the appends.
	stuck
)

// unsavedWork is all that a node has beyond its saved version, and ends as one. It is guarded by mu.
type unsavedWork struct {
	state    fileState
	draft    *draft      // is set under the node's lock too
	unsaved  client.Attr // attributes to save with the draft
	isNew    bool        // the file has no entry yet
	openings []opening   // who has opened it while it was new
	// refused says that a save has failed, in any state, and nothing has been written since. New opens are not shown the draft.
	refused   bool
	lateness  lateness // see lateedit.go
	lateAfter uint64   // the size of the history up to which no save makes it late
	passedBy  passing  // see look.go
}

// onlyAppends reports whether the draft holds appended bytes, and nothing else.
func (w *unsavedWork) onlyAppends() bool { return w.state == appending || w.state == stuck }

// begin gives a clean file a draft.
func (w *unsavedWork) begin(d *draft) { w.state, w.draft = editing, d }

// noteEdit comes after each change to the draft.
func (w *unsavedWork) noteEdit() {
	w.refused = false
	switch d := w.draft; {
	case !d.positioned:
		w.noteAppends()
	case d.mayBeAppends() && d.kept > 0 && !d.locked:
		w.state = extending
	default:
		w.state = editing
	}
}

func (w *unsavedWork) noteAppends() {
	if w.state != stuck {
		w.state = appending
	}
}

// rebase puts a draft on another saved version in the place of the present one. It may be nil.
func (w *unsavedWork) rebase(d *draft) {
	w.draft, w.isNew, w.openings = d, false, nil
	switch {
	case d == nil:
		w.state = clean
	case !d.positioned && !d.isBare():
		w.noteAppends()
	}
}

// noteRival comes when the draft of a new file may have been moved onto the file that has taken its name.
func (w *unsavedWork) noteRival() {
	switch {
	case w.draft == nil:
	case !w.isNew && !w.draft.positioned:
		w.noteAppends()
	case w.onlyAppends():
		w.state = editing
	}
}

// setAside makes the appends to a saved file stuck, and reports whether there are any.
func (w *unsavedWork) setAside() bool {
	if !w.onlyAppends() || w.isNew {
		return false
	}
	w.state = stuck
	return true
}

// abandon gives up a draft that no handle is left to save. No open may follow.
func (w *unsavedWork) abandon() {
	w.draft.discard()
	w.state, w.draft, w.refused = clean, nil, true
}

// end comes when the draft has been saved or dropped.
func (w *unsavedWork) end() {
	w.draft.discard()
	*w = unsavedWork{}
}
