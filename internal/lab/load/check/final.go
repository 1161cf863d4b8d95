package check

import (
	"fmt"

	"forkguard.dev/forkguard/internal/lab/trace"
)

// FinalTree returns the path of everything that should exist at the end.
func (j *Judge) FinalTree() []PathID {
	paths := j.model.Paths
	end := j.model.at(step(len(j.saved)))
	slotsIn := map[PathID][]PathID{}
	for slot := PathID(1); int(slot) < len(paths.nodes); slot++ {
		if end.slot(slot).kind != nothing {
			slotsIn[paths.parent(slot)] = append(slotsIn[paths.parent(slot)], slot)
		}
	}
	all := []PathID{0}
	var walk func(dir PathID, spelling string, moved bool)
	walk = func(dir PathID, spelling string, moved bool) {
		for _, slot := range slotsIn[dir] {
			it, path := end.slot(slot), slot
			if moved {
				path = paths.Add(spelling + "/" + string(paths.name(slot)))
			}
			all = append(all, path)
			if it.kind == directory {
				below := spelling + "/" + string(paths.name(slot))
				paths.dirs[below], paths.spelt[path] = path, below
				walk(it.dir, below, it.dir != path)
			}
		}
	}
	walk(0, "", false)
	return all
}

// Question returns the operation that inspects a path of the final tree, and
// whether that is a file which still has its starting place and contents.
func (j *Judge) Question(path PathID) (r Record, untouched bool) {
	end := j.model.at(step(len(j.saved)))
	it, _ := end.find(path)
	if it.kind == directory {
		return Record{Op: trace.List, Path: path}, false
	}
	return Record{Op: trace.Read, Path: path}, it == j.model.original(path)
}

// Final judges the answer to a Question. It may be called concurrently.
func (j *Judge) Final(r *Record) {
	end := j.model.at(step(len(j.saved)))
	if end.allows(r) || j.excuse(r, end.now) {
		return
	}
	found := r.Outcome.String()
	if r.Outcome == OK {
		found = "not what was saved"
	}
	j.wrong(r, Lost, fmt.Sprintf("at the end, %s %s: %s", r.Op, j.model.Paths.String(r.Path), found))
}

// Losses is the verdict on the answers given to Final.
func (j *Judge) Losses() Verdict { return j.takeVerdict() }
