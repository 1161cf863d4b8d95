package check

import "forkguard.dev/forkguard/internal/lab/trace"

// doubts marks the parts of the tree that an update with an unknown outcome
// may have changed. An answer there that the model does not explain is counted
// as unchecked, not as wrong. Doubt never ends, as the update may apply late.
type doubts struct {
	paths *Paths
	whole map[PathID]step // from when a path, and all below it, is in doubt
	names map[PathID]step // from when a directory's listing is
	below map[PathID]step // from when anything at all below a directory is
}

func newDoubts(paths *Paths) *doubts {
	return &doubts{paths, map[PathID]step{}, map[PathID]step{}, map[PathID]step{}}
}

// add puts what r changes in doubt from step s on.
func (d *doubts) add(r *Record, s step) {
	d.addPath(r.Path, s)
	if r.Op == trace.Rename {
		d.addPath(r.To, s)
	}
}

func (d *doubts) addPath(path PathID, s step) {
	mark := func(m map[PathID]step, id PathID) {
		if !since(m, id, s) {
			m[id] = s
		}
	}
	mark(d.whole, path)
	mark(d.names, d.paths.parent(path))
	for path != 0 {
		path = d.paths.parent(path)
		mark(d.below, path)
	}
}

func since(m map[PathID]step, id PathID, s step) bool {
	from, ok := m[id]
	return ok && from <= s
}

// cover reports whether r's answer at step s rests on anything in doubt.
func (d *doubts) cover(r *Record, s step) bool {
	switch r.Op {
	case trace.Rename:
		return d.coverPath(r.Path, s) || d.coverPath(r.To, s) || since(d.below, r.Path, s) || since(d.names, r.To, s)
	case trace.List, trace.Remove:
		return d.coverPath(r.Path, s) || since(d.names, r.Path, s)
	}
	return d.coverPath(r.Path, s)
}

func (d *doubts) coverPath(path PathID, s step) bool {
	for ; path != 0; path = d.paths.parent(path) {
		if since(d.whole, path, s) {
			return true
		}
	}
	return false
}
