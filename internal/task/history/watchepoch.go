package history

import (
	"context"
	"slices"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/state"
	"forkguard.dev/forkguard/internal/device/fault"
)

// No state shows a write to a file whose name in the tree goes in the same epoch. To trace each such name would replay the epoch
// once for each. So both the write's path and that name are followed back to the state before the epoch, to see if they meet.

// epochSoFar is what a linkSearch has passed of one epoch.
type epochSoFar struct {
	before  uint64           // the epoch before it
	namings []*format.Change // its links, renames and removals
	writes  []epochWrite     // those outside the tree
}

type epochWrite struct {
	stamp format.Stamp
	path  format.Path
	after int // how many namings came first

	isLookedUp bool
	sources    []format.Path
	linkedFile format.Stamp // the ID of the file before the epoch, if that had several names
}

// sourcesOf returns the paths at and below which, before some changes, is all that is at and below a path after them.
func sourcesOf(path format.Path, namings []*format.Change) []format.Path {
	sources := []format.Path{path}
	for _, h := range slices.Backward(namings) {
		var earlier []format.Path
		for _, p := range sources {
			switch {
			case h.Action.HasTo() && p.Within(h.To):
				earlier = append(earlier, slices.Concat(h.Path, p[len(h.To):]))
			case takesAway(h.Action) && p.Within(h.Path):
			case h.Action.HasTo() && h.To.Within(p) && !h.Path.Within(p):
				earlier = append(earlier, p, h.Path)
			default:
				earlier = append(earlier, p)
			}
		}
		sources = earlier
	}
	return sources
}

// findWritesOfEpoch marks the epoch's writes so far that reached a part of the tree, which is about to be taken away.
func (s *linkSearch) findWritesOfEpoch(ctx context.Context, e *epochSoFar, part format.Path) error {
	if len(e.writes) == 0 {
		return nil
	}
	sources := sourcesOf(part, e.namings)
	linkedFiles, err := s.linkedFilesAt(ctx, e.before, sources)
	if err != nil || len(linkedFiles) == 0 && !slices.ContainsFunc(e.namings, isLink) {
		return err
	}
	for i := range e.writes {
		w := &e.writes[i]
		if err := s.lookUp(ctx, e, w); err != nil {
			return err
		}
		hasSameSource := len(w.sources) > 0 && slices.ContainsFunc(sources, w.sources[0].Within)
		if linkedFiles[w.linkedFile] || hasSameSource && slices.ContainsFunc(e.namings[:w.after], isLink) {
			s.reached[w.stamp] = true
		}
	}
	return nil
}

func (s *linkSearch) lookUp(ctx context.Context, e *epochSoFar, w *epochWrite) error {
	if w.isLookedUp {
		return nil
	}
	w.isLookedUp = true
	if w.sources = sourcesOf(w.path, e.namings[:w.after]); len(w.sources) == 0 {
		return nil
	}
	was, err := s.stat(ctx, e.before, w.sources[0])
	if was != nil && was.Entry.Names > 0 {
		w.linkedFile = was.Entry.ID
	}
	if fault.IsUnknowable(err) {
		return nil
	}
	return err
}

// linkedFilesAt returns the IDs of the files with several names that an epoch has at and below some paths.
func (s *linkSearch) linkedFilesAt(ctx context.Context, epoch uint64, paths []format.Path) (map[format.Stamp]bool, error) {
	files := map[format.Stamp]bool{}
	visit := func(_ format.Path, child *state.Child) bool {
		if child.Entry.Names > 0 {
			files[child.Entry.ID] = true
		}
		return child.Entry.Linked > 0
	}
	for _, path := range paths {
		top, err := s.stat(ctx, epoch, path)
		if top != nil && visit(nil, top) {
			walk := s.client.ViewAt(epoch).NewWalk(true)
			walk.Visit = visit
			err = walk.Run(ctx, path)
		}
		if err != nil && !fault.IsUnknowable(err) {
			return nil, err
		}
	}
	return files, nil
}
