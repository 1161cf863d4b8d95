package state

import (
	"math"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/merkle"
)

// A partial lease is a shared one with a cutoff. An entry is active if its Ctime is not before that. Others may
// change an active file, add names to an active directory, and take active files out of one, without meeting the lease.
//
// Both sides read the same Ctime from the verified state, and nothing that is inactive becomes active without
// meeting the lease. So what was covered in any state since the grant is still the same, whatever the clocks said.

const (
	// neverActive is before every cutoff.
	neverActive = math.MinInt64
	// maxSpared bounds the partial leases that one update passes. Any further are in its way.
	maxSpared = 1024
)

// HasPartialLeases reports whether the rules in force allow them.
func (p *Policy) HasPartialLeases() bool { return p.Settings.Apply >= format.ApplyTokens }

// activeUntil returns the latest cutoff that lets a change be made at a path.
func activeUntil(w *merkle.Walk, files *merkle.Node, action format.Action, path format.Path) int64 {
	ctime := func(leaf *merkle.Node) int64 {
		if leaf == nil { // the root
			return neverActive
		}
		return decodeEntry(w.Value(leaf)).Ctime
	}
	var dir *merkle.Node
	for i, name := range path {
		leaf := child(w, files, name)
		switch {
		case leaf == nil:
			return ctime(dir)
		case isDir(leaf):
			dir = leaf
			files = leaf.Children()
		case i < len(path)-1, leaf.IsDir():
			return neverActive
		case action <= format.SetAttr: // These leave its directory's entry as it is.
			return ctime(leaf)
		default:
			return min(ctime(leaf), ctime(dir))
		}
	}
	return neverActive
}

// CoversPartially reports whether a partial lease above a Stat or a List keeps the answer that files
// gave. It keeps no hash of a directory, and of the subdirectories in a listing not their times or counts.
func CoversPartially(files *merkle.Node, cutoff int64, q *format.Query, found *Answer) bool {
	if found.Status == format.NotFound {
		var w merkle.Walk
		return activeUntil(&w, files, format.WriteFile, q.Path) < cutoff && w.Err() == nil
	}
	var e format.Entry
	for i := range found.Children {
		if found.Children[i].Decode(&e).Ctime >= cutoff && e.Kind != format.Dir {
			return false
		}
	}
	return found.Status == format.OK && found.Entry.Ctime < cutoff
}

// A changedPath is where a search is looking for an update.
type changedPath struct {
	action      format.Action
	path        format.Path // nil if no partial lease lets it pass
	known       bool
	activeUntil int64
}

// passes reports whether the change at hand leaves alone all that a partial lease above it covers.
// It looks at the files only once it is asked, so an update that meets no such lease costs what it always has.
func (x *search) passes(cutoff int64) bool {
	c := &x.changed
	if c.path != nil && !c.known {
		c.known = true
		x.unbudgeted(func() { c.activeUntil = activeUntil(x.walk, x.Files, c.action, c.path) })
	}
	return c.known && c.activeUntil >= cutoff
}

// spare is passes for a lease that is then left out of the obstacles.
func (x *search) spare(cutoff int64) bool {
	if x.spared == maxSpared || !x.passes(cutoff) {
		return false
	}
	x.spared++
	return true
}
