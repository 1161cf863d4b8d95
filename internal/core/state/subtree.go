package state

import (
	"bytes"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/merkle"
)

// A Subtree query is asked for the sake of its witness, which the asker keeps.

// visitWay looks at each entry on a path, as a Stat of that entry would.
func visitWay(w *merkle.Walk, dir *merkle.Node, path format.Path) (values [][]byte) {
	for _, name := range path {
		leaf := child(w, dir, name)
		if leaf == nil || !isDir(leaf) {
			break
		}
		values = append(values, w.Value(leaf))
		dir = leaf.Children()
	}
	return values
}

// DirsOnTheWay returns the entry at each name of a path, or nil unless files shows that all are directories.
func DirsOnTheWay(files *merkle.Node, path format.Path) (entries []format.Entry) {
	var w merkle.Walk
	values := visitWay(&w, files, path)
	if w.Err() != nil || len(values) < len(path) {
		return nil
	}
	for _, value := range values {
		entries = append(entries, decodeEntry(bytes.Clone(value)))
	}
	return entries
}

// DirAt returns the entry at a path that is not empty, if files shows that to be a directory.
func DirAt(files *merkle.Node, path format.Path) (format.Entry, bool) {
	var w merkle.Walk
	parent, name := split(path)
	dir, _ := descend(&w, files, parent, nil)
	leaf := child(&w, dir, name)
	if leaf == nil || !isDir(leaf) {
		return format.Entry{}, false
	}
	entry := decodeEntry(bytes.Clone(w.Value(leaf)))
	return entry, w.Err() == nil
}

// visitSubtree goes breadth first, and passes over the directories that the asker has.
func (f *Answer) visitSubtree(w *merkle.Walk, top *merkle.Node, q *format.Query) {
	known := make(map[uint64]bool, len(q.Known))
	for _, prefix := range q.Known {
		known[prefix] = true
	}
	limit := w.Cost() + maxPageCost
	for dirs := []*merkle.Node{top}; len(dirs) > 0 && !f.More; dirs = dirs[1:] {
		if known[format.HashStart(dirs[0].Hash())] {
			continue
		}
		w.Range(dirs[0], nil, func(leaf *merkle.Node, _ []byte) bool {
			f.More = f.Visited == int(q.Limit) || w.Cost() > limit
			if f.More {
				return false
			}
			f.Visited++
			if isDir(leaf) {
				dirs = append(dirs, leaf.Children())
			}
			return true
		})
	}
}
