//go:build linux

package main

import (
	"fmt"
	"slices"
	"strings"
)

// A file is what the model holds at one path. The zero file is nothing.
type file struct {
	value   uint64
	version uint64 // 0 if its writer never learned it
	inode   uint64 // the same for hard links
}

// A state is a board's files, in the order of its paths.
type state [maxPaths]file

// A model is the sequential meaning of the operations on one board, as
// spec/protocol.md gives it.
type model struct {
	board
	// reported are the versions that saves have returned. No other update made those.
	reported map[uint64]bool
}

func (m *model) describe(s state) string {
	var files []string
	for i, path := range m.paths {
		files = append(files, fmt.Sprintf("%s=%d", path, s[i].value))
	}
	return strings.Join(files, " ")
}

func (s *state) links(f file) (count int) {
	for _, other := range s {
		if other.inode == f.inode {
			count++
		}
	}
	return count
}

// mayBe reports whether a file can be the version that a client saw.
func (m *model) mayBe(f file, e *Entry) bool {
	sameVersion := e.Version == 0 || f.version == e.Version || f.version == 0 && !m.reported[e.Version]
	return f.value == e.Value && sameVersion
}

// explains reports whether a read, or an update that was refused, can have met s.
func (m *model) explains(s state, op *Op) bool {
	if op.Kind == Update {
		_, certain := m.apply(s, op, false)
		_, lenient := m.apply(s, op, true)
		return op.Outcome == certain || op.Outcome == lenient
	}
	for _, e := range op.Seen {
		i := slices.Index(m.paths, e.Path)
		if i < 0 || !m.mayBe(s[i], &e) || e.Links != 0 && e.Links != s.links(s[i]) {
			return false
		}
	}
	return true
}

// apply makes all of an update's changes, or none. If it is lenient, a condition
// on a version that the model does not know is taken to hold.
func (m *model) apply(before state, op *Op, lenient bool) (state, Outcome) {
	s := before
	for i, c := range op.Changes {
		var version uint64
		if op.Version != 0 {
			version = op.Version + uint64(i)
		}
		if outcome := m.change(&s, c, version, lenient); outcome != OK {
			return before, outcome
		}
	}
	return s, OK
}

func (m *model) change(s *state, c Change, version uint64, lenient bool) Outcome {
	f := &s[slices.Index(m.paths, c.Path)]
	absent := f.value == 0
	switch {
	case absent && c.Action == Check && c.IfAbsent:
		return OK
	case absent && (c.Action != Write || c.If != nil):
		return NotFound
	case !absent && c.IfAbsent:
		return Exists
	case c.If != nil && (!m.mayBe(*f, c.If) || f.version == 0 && !lenient):
		return Conflict
	}
	switch c.Action {
	case Write:
		if absent {
			f.inode = c.Value
		}
		for i := range s {
			if s[i].inode == f.inode {
				s[i].value, s[i].version = c.Value, version
			}
		}
	case Remove:
		*f = file{}
	case Rename, RenameFree, Link:
		to := &s[slices.Index(m.paths, c.To)]
		if to.value != 0 && c.Action != Rename {
			return Exists
		}
		if to.inode == f.inode {
			break
		}
		*to = file{f.value, version, f.inode}
		if c.Action != Link {
			*f = file{}
		}
	}
	return OK
}
