package history

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/proof"
	"forkguard.dev/forkguard/internal/core/state"
	"forkguard.dev/forkguard/internal/device"
	"forkguard.dev/forkguard/internal/device/fault"
)

// A linkSearch finds the writes of a stretch that reached a watched tree through hard links outside it.
//
// A change's path does not tell which other names it has reached, but the trace of such a name does. So the search looks at each
// name in the tree when that was last there: at the end of the stretch, or before the epoch that took it away. It traces those that
// may have been linked, and whose versions are writes of the stretch. It goes by tags, and needs no keys.
type linkSearch struct {
	client Client
	eras   []watchedEra
	start  uint64 // the last epoch before the stretch
	// isOutside has each write of the stretch so far, and says whether its path was outside the tree.
	isOutside  map[format.Stamp]bool
	anyOutside bool
	// hasRelinked says that a linked file may have got a name in the tree so far. It need not be linked in any state that is looked at.
	hasRelinked bool
	reached     map[format.Stamp]bool
}

// findLinkedWrites returns such writes, and perhaps other changes that are in the tree. records are the stretch, newest first.
func (w *Watcher) findLinkedWrites(ctx context.Context, records []*proof.Record, eras []watchedEra) (map[format.Stamp]bool, error) {
	s := &linkSearch{client: w.client, eras: eras, start: w.reported, isOutside: map[format.Stamp]bool{}, reached: map[format.Stamp]bool{}}
	if len(w.seen.Tags) == 0 {
		return nil, nil
	}
	for _, record := range slices.Backward(records) {
		if err := s.passEpoch(ctx, record, w.hadLinks); err != nil {
			return nil, err
		}
	}
	if !s.anyOutside || !w.hadLinks && !s.hasRelinked {
		return nil, nil
	}
	end := w.reported + uint64(len(records))
	for _, era := range eras {
		if err := s.traceChanged(ctx, min(end, era.until), era.tags); err != nil {
			return nil, err
		}
	}
	return s.reached, nil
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

// namesTaken returns the paths from which a change can take what is there.
func namesTaken(h *format.Change) []format.Path {
	switch {
	case h.Action.Moves():
		return []format.Path{h.Path, h.To}
	case takesAway(h.Action), h.Action == format.WriteSymlink:
		return []format.Path{h.Path}
	}
	return nil
}

func isWrite(a format.Action) bool {
	return a == format.WriteFile || a == format.WriteSymlink || a == format.SetAttr
}

// passEpoch notes an epoch's writes and links, and sees to the names that it takes away.
func (s *linkSearch) passEpoch(ctx context.Context, record *proof.Record, hadLinks bool) error {
	e := epochSoFar{before: record.Header.Number}
	hadOutside := s.anyOutside
	for _, n := range record.Counted {
		for i := 0; n.Result.Status == format.OK && i < len(n.Structure.Update.Changes); i++ {
			h := &n.Structure.Update.Changes[i]
			for _, taken := range namesTaken(h) {
				if !hadLinks && !s.hasRelinked {
					break
				}
				for _, part := range s.partOf(taken) {
					err := s.findWritesOfEpoch(ctx, &e, part)
					if err == nil && hadOutside {
						err = s.traceChanged(ctx, e.before, part)
					}
					if err != nil {
						return err
					}
				}
			}
			if err := s.noteArrival(ctx, &e, h, hadLinks); err != nil {
				return err
			}
			if stamp := format.NewStamp(n.Structure.Device, n.Structure.Counter, i); isWrite(h.Action) {
				s.isOutside[stamp] = !s.isInside(h.Path)
				if s.isOutside[stamp] {
					s.anyOutside = true
					e.writes = append(e.writes, epochWrite{stamp: stamp, path: h.Path, after: len(e.namings)})
				}
			}
			if h.Action.HasTo() || takesAway(h.Action) {
				e.namings = append(e.namings, h)
			}
		}
	}
	return nil
}

// noteArrival sets hasRelinked if a change may give a linked file a name in the tree, or a file there another name.
func (s *linkSearch) noteArrival(ctx context.Context, e *epochSoFar, h *format.Change, hadLinks bool) error {
	switch {
	case s.hasRelinked:
	case h.Action == format.HardLink:
		s.hasRelinked = s.isInside(h.Path) || s.isInside(h.To)
	case !h.Action.Moves() || len(s.partOf(h.To)) == 0:
	case s.isInside(h.Path) && !hadLinks:
	case slices.ContainsFunc(e.namings, isLink):
		s.hasRelinked = true
	default:
		for _, source := range sourcesOf(h.Path, e.namings) {
			was, err := s.stat(ctx, e.before, source)
			if err != nil && !fault.IsUnknowable(err) {
				return err
			}
			s.hasRelinked = s.hasRelinked || err != nil || was != nil && hasLinks(&was.Entry)
		}
	}
	return nil
}

func isLink(h *format.Change) bool { return h.Action == format.HardLink }

// hasLinks reports whether an entry is a file with several names, or has one below it.
func hasLinks(e *format.Entry) bool { return e.Names != 0 || e.Linked != 0 }

// stat returns nil if nothing is there. What a watcher reports rests on vouches anyway.
func (s *linkSearch) stat(ctx context.Context, epoch uint64, tags format.Path) (*state.Child, error) {
	request := device.ReadRequest{At: epoch, Queries: []format.Query{{Kind: format.Stat, Path: tags}}, ShowsUnprotected: true}
	reading, err := s.client.Device().Read(ctx, request)
	if err != nil || reading.Found[0].Status != format.OK {
		return nil, err
	}
	return &state.Child{Entry: reading.Found[0].Entry, Tree: reading.Found[0].Tree}, nil
}

// traceChanged traces the files at and below a path, as of an epoch, that have changed since the start.
func (s *linkSearch) traceChanged(ctx context.Context, epoch uint64, tags format.Path) error {
	if epoch <= s.start {
		return nil
	}
	now, err := s.stat(ctx, epoch, tags)
	if err != nil || now == nil || now.Entry.Kind != format.Dir && !s.isWrite(now.Entry.Version) {
		return fault.UnlessBarred(err)
	}
	was, err := s.stat(ctx, s.start, tags)
	if err = fault.UnlessBarred(err); err != nil {
		return err
	}
	return s.compare(ctx, epoch, tags, was, now)
}

func (s *linkSearch) isWrite(version format.Stamp) bool {
	_, is := s.isOutside[version]
	return is
}

// mayHaveBeenLinked is for an entry that is now where another, or nil, was at the start.
func (s *linkSearch) mayHaveBeenLinked(was, now *state.Child) bool {
	isRewritten := now.Entry.Kind == format.Dir || now.Entry.Version != now.Entry.ID
	return hasLinks(&now.Entry) || was != nil && hasLinks(&was.Entry) || s.hasRelinked && isRewritten
}

// compare is traceChanged, given what the path held at the start and holds in the epoch.
func (s *linkSearch) compare(ctx context.Context, epoch uint64, tags format.Path, was, now *state.Child) error {
	switch {
	case now == nil || !s.mayHaveBeenLinked(was, now):
		return nil
	case now.Entry.Kind != format.Dir:
		return s.trace(ctx, epoch, tags, now.Entry.Version)
	case was == nil || was.Entry.Kind != format.Dir:
		return s.traceAll(ctx, epoch, tags, false)
	}
	for after, more := (*format.Tag)(nil), was.Tree != now.Tree; more; {
		page, err := s.client.Device().Differences(ctx, [2]uint64{s.start, epoch}, tags, after)
		if errors.Is(err, fault.ErrUnprotected) && !errors.Is(err, fault.ErrTampering) {
			return s.traceAll(ctx, epoch, tags, true)
		}
		for i := 0; err == nil && i < len(page.Page); i++ {
			d := page.Page[i]
			after = &cmp.Or(d[0], d[1]).Tag
			err = s.compare(ctx, epoch, append(slices.Clip(tags), after.Name()), d[0], d[1])
		}
		if err != nil {
			return err
		}
		more = page.More
	}
	return nil
}

// traceAll is compare for a directory that has nothing to be compared with. Unless isBlind, that is because it is new.
func (s *linkSearch) traceAll(ctx context.Context, epoch uint64, dir format.Path, isBlind bool) error {
	type file struct {
		tags    format.Path
		version format.Stamp
	}
	var files []file
	walk := s.client.ViewAt(epoch).NewWalk(true)
	walk.Visit = func(dir format.Path, child *state.Child) bool {
		isWanted := isBlind || s.mayHaveBeenLinked(nil, child)
		if isWanted && child.Entry.Kind != format.Dir && s.isWrite(child.Entry.Version) {
			files = append(files, file{append(slices.Clip(dir), child.Tag), child.Entry.Version})
		}
		return isWanted
	}
	err := walk.Run(ctx, dir)
	for i := 0; err == nil && i < len(files); i++ {
		err = s.trace(ctx, epoch, files[i].tags, files[i].version)
	}
	return err
}

// trace goes back from a file's version in an epoch, for as long as the versions at its path are writes of the stretch.
func (s *linkSearch) trace(ctx context.Context, epoch uint64, tags format.Path, version format.Stamp) error {
	for epoch > s.start && s.isWrite(version) {
		step, err := s.client.Device().Trace(ctx, epoch, tags, device.Scan{ShowsUnprotected: true})
		if err != nil {
			return err
		}
		for _, r := range step.Revisions {
			s.reached[format.NewStamp(r.By.Device, r.By.Counter, r.Change)] = true
		}
		if step.Last {
			break
		}
		epoch, version = step.Size, step.Before.Version()
	}
	return nil
}
