package contents

import (
	"cmp"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/merkle"
	"forkguard.dev/forkguard/internal/server/ledger/archive"
	"forkguard.dev/forkguard/internal/server/ledger/epoch"
)

// A stateWalk visits all but the scratch files of one old state after another. It leaves out
// those that the last one had, so thousands of snapshots cost what has changed between them.
type stateWalk struct {
	past  *archive.Past
	pace  func() error
	visit ContentFunc
	last  *epoch.View // whose files have all been visited, or nil
}

func (s *stateWalk) filesAt(size uint64) error {
	v, err := s.past.ViewFromDisk(size, s.last, s.pace)
	if err != nil {
		return err
	}
	var known *merkle.Node
	if s.last != nil {
		known = s.last.Files
	}
	if err = s.filesBelow([2]*merkle.Node{known, v.Files}); err == nil {
		s.last = v
	}
	return err
}

// leavesPerWalk bounds the memory, since a walk holds all that it has opened.
const leavesPerWalk = 1024

// filesBelow visits those in the second of two directories, and below it, that the first lacks.
func (s *stateWalk) filesBelow(dirs [2]*merkle.Node) (err error) {
	for after, count := (*format.Tag)(nil), leavesPerWalk; count == leavesPerWalk && err == nil && dirs[1] != nil; {
		var w merkle.Walk
		count = 0
		merkle.Compare([2]*merkle.Walk{&w, &w}, dirs, after, func(known, leaf *merkle.Node) bool {
			if leaf != nil && w.Err() == nil {
				err = s.leaf(&w, known, leaf)
			}
			err = cmp.Or(err, s.pace(), w.Err())
			if count++; count == leavesPerWalk {
				after = new(cmp.Or(leaf, known).Tag())
			}
			return err == nil && count < leavesPerWalk
		})
		err = cmp.Or(err, w.Err())
	}
	return err
}

func (s *stateWalk) leaf(w *merkle.Walk, known, leaf *merkle.Node) error {
	if !leaf.IsDir() {
		var e format.Entry
		return cmp.Or(codec.Decode(w.Value(leaf), &e), s.visit.content(&e.Content, false))
	}
	dirs := [2]*merkle.Node{1: leaf.Children()}
	if known != nil && known.IsDir() {
		dirs[0] = known.Children()
	}
	return s.filesBelow(dirs)
}
