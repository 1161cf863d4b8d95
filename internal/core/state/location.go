package state

import (
	"math"
	"slices"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/merkle"
)

// The registry has the locations of the names of each file that has several, and of
// each directory on the way to one. A location names its directory by ID, so the rename
// of a directory changes one record, however many linked files are below it.

// A location is a name in the directory with an ID, which is 0 for the root.
type location struct {
	dir format.Stamp
	tag format.Tag
}

func (l *location) Code(c *codec.Coder) {
	codec.Uint(c, &l.dir)
	l.tag.Code(c)
	if l.tag != l.tag.Name() {
		c.Fail("a tag that no name has")
	}
}

type locations []location

func (ls *locations) Code(c *codec.Coder) { codec.List(c, (*[]location)(ls), format.MaxNames) }

// detached stands in a list for a name that was removed without reaching the others.
var detached = location{dir: math.MaxUint64}

func (l location) isDetached() bool { return l == detached }

// detach strikes a name from the list, and returns nil if it was the last.
func (ls locations) detach(name location) locations {
	left := 0
	for i := range ls {
		if ls[i] == name {
			ls[i] = detached
		}
		if !ls[i].isDetached() {
			left++
		}
	}
	if left == 0 {
		return nil
	}
	return ls
}

// namesTag and locationTag return the places of a file's record and of a directory's.
func namesTag(file format.Stamp) format.Tag   { return recordTag('n', uint32(file>>32), uint32(file)) }
func locationTag(dir format.Stamp) format.Tag { return recordTag('p', uint32(dir>>32), uint32(dir)) }

// rootSubdirsTag is the place of the count that the root has no entry for.
var rootSubdirsTag = recordTag('/', 0, 0)

type counter uint32

func (n *counter) Code(c *codec.Coder) { codec.Uint(c, n) }

func (s *State) rootSubdirs(w *merkle.Walk) uint32 {
	var count counter
	s.record(w, rootSubdirsTag, &count)
	return uint32(count)
}

func (s *State) locations(w *merkle.Walk, file format.Stamp) locations {
	var list locations
	if !s.record(w, namesTag(file), &list) {
		return nil
	}
	return list
}

// path returns the path of a location, or nil if the records do not lead to the root.
func (s *State) path(w *merkle.Walk, at location) format.Path {
	path := format.Path{at.tag}
	for at.dir != 0 {
		if len(path) == format.MaxDepth || !s.record(w, locationTag(at.dir), &at) {
			return nil
		}
		path = append(path, at.tag)
	}
	slices.Reverse(path)
	return path
}

// A draftRegistry is an editor's own version of the registry, and of nothing else in
// a state. The real one can change before the update is known to apply, so the draft
// remembers what was done to it.
type draftRegistry struct {
	State
	edits []recordEdit
}

// A recordEdit sets a record, or removes it if value is nil.
type recordEdit struct {
	tag   format.Tag
	value []byte
}

func (r recordEdit) apply(w *merkle.Walk, s *State) {
	var leaf *merkle.Node
	if r.value != nil {
		leaf = merkle.Leaf(r.tag, r.value)
	}
	s.Registry = w.Set(s.Registry, r.tag, leaf)
}

func (d *draftRegistry) do(w *merkle.Walk, r recordEdit) {
	r.apply(w, &d.State)
	d.edits = append(d.edits, r)
}

func (d *draftRegistry) set(w *merkle.Walk, tag format.Tag, v codec.Value) {
	d.do(w, recordEdit{tag, codec.Encode(v)})
}

func (d *draftRegistry) remove(w *merkle.Walk, tag format.Tag) { d.do(w, recordEdit{tag: tag}) }

func (d *draftRegistry) setLocations(w *merkle.Walk, file format.Stamp, list locations) {
	if len(list) == 0 {
		d.remove(w, namesTag(file))
	} else {
		d.set(w, namesTag(file), &list)
	}
}

// commit makes the same edits to the registry of s.
func (d *draftRegistry) commit(w *merkle.Walk, s *State) {
	for _, r := range d.edits {
		r.apply(w, s)
	}
}
