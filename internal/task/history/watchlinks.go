package history

import (
	"context"
	"iter"
	"slices"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/proof"
	"forkguard.dev/forkguard/internal/core/state"
	"forkguard.dev/forkguard/internal/device/fault"
	"forkguard.dev/forkguard/internal/device/tagwalk"
)

// A linkSearch finds the writes of a stretch that reached a watched tree through hard links outside it.
//
// A change's path does not tell which other names it has reached, but the trace of such a name does. So the search looks at each
// name in the tree when that was last there: at the end of the stretch, or before the epoch that took it away. It traces those that
// may have been linked, and whose versions are writes of the stretch. It goes by tags, and needs no keys.
type linkSearch struct {
	client Client
	eras   []watchedEra
	start  uint64                // the last epoch before the stretch
	writes map[format.Stamp]bool // all those of the stretch
	// firstOutside and lastOutside are the epochs of its first and last write outside the tree.
	firstOutside, lastOutside uint64

	// Links can have been only where the start had some, and where the stretch has since brought or made any.
	hadLinks bool
	atStart  map[string]*state.Child // by tagwalk.Key; nil for a path that held nothing
	relinked pathSet

	reached map[format.Stamp]bool
}

// eachChange yields those that an epoch applied, with their stamps.
func eachChange(record *proof.Record) iter.Seq2[format.Stamp, *format.Change] {
	return func(yield func(format.Stamp, *format.Change) bool) {
		for i := range record.Counted {
			by := &record.Counted[i].Structure
			for j := 0; record.Counted[i].Result.Status == format.OK && j < len(by.Update.Changes); j++ {
				if !yield(format.NewStamp(by.Device, by.Counter, j), &by.Update.Changes[j]) {
					return
				}
			}
		}
	}
}

// findLinkedWrites returns such writes, and perhaps other changes that are in the tree. records are the stretch, newest first.
func (w *Watcher) findLinkedWrites(ctx context.Context, records []*proof.Record, eras []watchedEra) (map[format.Stamp]bool, error) {
	s := &linkSearch{
		client: w.client, eras: eras, start: w.reported, hadLinks: w.hadLinks,
		writes: map[format.Stamp]bool{}, atStart: map[string]*state.Child{}, relinked: pathSet{}, reached: map[format.Stamp]bool{},
	}
	taken := s.survey(records)
	if s.lastOutside == 0 {
		return nil, nil
	}
	if err := s.readStart(ctx, taken); err != nil {
		return nil, err
	}
	for _, record := range slices.Backward(records) {
		if err := s.passEpoch(ctx, record); err != nil {
			return nil, err
		}
	}
	if !s.hadLinks && len(s.relinked) == 0 {
		return nil, nil
	}
	for _, era := range eras {
		if err := s.traceChanged(ctx, min(s.start+uint64(len(records)), era.until), era.tags); err != nil {
			return nil, err
		}
	}
	return s.reached, nil
}

// survey notes the stretch's writes, and returns the parts of the tree that it takes away.
func (s *linkSearch) survey(records []*proof.Record) (taken []format.Path) {
	for _, record := range records {
		for stamp, h := range eachChange(record) {
			taken = append(taken, s.partsTaken(h)...)
			if isWrite(h.Action) {
				s.writes[stamp] = true
			}
			if isWrite(h.Action) && !s.isInside(h.Path) {
				s.firstOutside = record.Header.Number + 1
				s.lastOutside = max(s.lastOutside, s.firstOutside)
			}
		}
	}
	return taken
}

// readStart fills in atStart, with few requests to one state. It leaves it empty if the tree had no links.
func (s *linkSearch) readStart(ctx context.Context, paths []format.Path) error {
	if !s.hadLinks {
		return nil
	}
	var queries []format.Query
	for _, path := range paths {
		key := tagwalk.Key(path)
		if _, isAsked := s.atStart[key]; !isAsked {
			s.atStart[key] = nil
			queries = append(queries, format.Query{Kind: format.Stat, Path: path})
		}
	}
	found, err := statAll(ctx, s.client, s.start, queries)
	for i, child := range found {
		s.atStart[tagwalk.Key(queries[i].Path)] = child
	}
	return err
}

// mayHoldLinks is for a part of the tree that the stretch is about to take away.
func (s *linkSearch) mayHoldLinks(part format.Path) bool {
	was := s.atStart[tagwalk.Key(part)]
	return was != nil && hasLinks(&was.Entry) || s.relinked.overlaps(part)
}

// A pathSet has true for the key of each member, and false for that of any other path above one.
type pathSet map[string]bool

func (s pathSet) add(path format.Path) {
	for depth := range path {
		if key := tagwalk.Key(path[:depth]); !s[key] {
			s[key] = false
		}
	}
	s[tagwalk.Key(path)] = true
}

// overlaps reports whether a member is at, above or below a path.
func (s pathSet) overlaps(path format.Path) bool {
	for depth := 0; len(s) > 0 && depth <= len(path); depth++ {
		if isMember, leadsToOne := s[tagwalk.Key(path[:depth])]; isMember || !leadsToOne {
			return isMember
		}
	}
	return len(s) > 0
}

// partOf returns the parts of the tree that are at or below a path.
func (s *linkSearch) partOf(path format.Path) (parts []format.Path) {
	for _, era := range s.eras {
		if path.Within(era.tags) {
			return []format.Path{path}
		}
		if era.tags.Within(path) {
			parts = append(parts, era.tags)
		}
	}
	return parts
}

func (s *linkSearch) isInside(path format.Path) bool {
	return slices.ContainsFunc(s.eras, func(era watchedEra) bool { return path.Within(era.tags) })
}

// partsTaken returns the parts of the tree from which a change can take what is there.
func (s *linkSearch) partsTaken(h *format.Change) []format.Path {
	switch {
	case h.Action.Moves():
		return append(s.partOf(h.Path), s.partOf(h.To)...)
	case takesAway(h.Action), h.Action == format.WriteSymlink:
		return s.partOf(h.Path)
	}
	return nil
}

func isWrite(a format.Action) bool {
	return a == format.WriteFile || a == format.WriteSymlink || a == format.SetAttr
}

// passEpoch sees to the names that an epoch takes away, and notes where it brings links.
func (s *linkSearch) passEpoch(ctx context.Context, record *proof.Record) error {
	e := epochSoFar{before: record.Header.Number}
	for stamp, h := range eachChange(record) {
		for _, part := range s.partsTaken(h) {
			if !s.mayHoldLinks(part) {
				continue
			}
			err := s.findWritesOfEpoch(ctx, &e, part)
			if err == nil && s.firstOutside <= e.before {
				err = s.traceChanged(ctx, e.before, part)
			}
			if err != nil {
				return err
			}
		}
		if err := s.noteArrival(ctx, &e, h); err != nil {
			return err
		}
		if isWrite(h.Action) && !s.isInside(h.Path) {
			e.writes = append(e.writes, epochWrite{stamp: stamp, path: h.Path, after: len(e.namings)})
		}
		if h.Action.HasTo() || takesAway(h.Action) {
			e.namings = append(e.namings, h)
		}
	}
	return nil
}

// noteArrival adds to relinked where a change may give a linked file a name in the tree, or a file there another name.
func (s *linkSearch) noteArrival(ctx context.Context, e *epochSoFar, h *format.Change) (err error) {
	var isLinked bool
	parts := s.partOf(h.To)
	switch {
	case !h.Action.HasTo():
	case h.Action == format.HardLink:
		parts, isLinked = append(parts, s.partOf(h.Path)...), true
	case s.isInside(h.Path):
		isLinked = s.mayHoldLinks(h.Path)
	case len(parts) > 0 && e.before < s.lastOutside:
		isLinked, err = s.bringsLinks(ctx, e, h.Path)
	}
	for i := 0; isLinked && i < len(parts); i++ {
		s.relinked.add(parts[i])
	}
	return err
}

// bringsLinks reports whether there may be any at a path outside the tree, from which something is about to be moved in.
func (s *linkSearch) bringsLinks(ctx context.Context, e *epochSoFar, path format.Path) (bool, error) {
	if slices.ContainsFunc(e.namings, isLink) {
		return true, nil
	}
	for _, source := range sourcesOf(path, e.namings) {
		was, err := s.stat(ctx, e.before, source)
		if fault.IsUnknowable(err) || was != nil && hasLinks(&was.Entry) {
			return true, nil
		}
		if err != nil {
			return false, err
		}
	}
	return false, nil
}

func isLink(h *format.Change) bool { return h.Action == format.HardLink }

// hasLinks reports whether an entry is a file with several names, or has one below it.
func hasLinks(e *format.Entry) bool { return e.Names != 0 || e.Linked != 0 }

func (s *linkSearch) stat(ctx context.Context, epoch uint64, tags format.Path) (*state.Child, error) {
	found, err := statAll(ctx, s.client, epoch, []format.Query{{Kind: format.Stat, Path: tags}})
	if err != nil {
		return nil, err
	}
	return found[0], nil
}
