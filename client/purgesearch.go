package client

import (
	"context"
	"errors"
	"math"
	"slices"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/proof"
	"forkguard.dev/forkguard/internal/core/state"
	"forkguard.dev/forkguard/internal/device"
	"forkguard.dev/forkguard/internal/device/content"
)

// A versionSearch finds the versions of the files that were ever at a path, and the present files that have one.
// It first learns all of those files from the path, and only then looks for them under other names. The horizon can move at any time.
type versionSearch struct {
	client *Client
	now    answer // about that path

	versions map[format.Hash]Info // the first with each root
	files    map[uint64]bool      // their IDs
	inUse    map[format.Hash]bool
	holders  []format.Path
	earlier  map[format.Hash]use // the first by another file, of each version that has one: see searchEarlier

	isPartial  bool   // since some of the history is lost
	searchedTo uint64 // the size of the history that inUse is for

	leads    []lead // that are still to be followed
	followed map[lead]bool
	logs     map[string][]Version     // whole ones, by encoded path
	links    map[string][]format.Path // the names that each encoded path has been linked to
}

// A lead is another path that a file has had: up to an epoch, or at any time if that is 0.
type lead struct {
	path        string // encoded
	file, epoch uint64
}

func newVersionSearch(c *Client) *versionSearch {
	return &versionSearch{
		client: c, versions: map[format.Hash]Info{}, files: map[uint64]bool{}, inUse: map[format.Hash]bool{},
		followed: map[lead]bool{}, logs: map[string][]Version{}, earlier: map[format.Hash]use{},
	}
}

func (s *versionSearch) run(ctx context.Context, path string) error {
	began, err := s.horizon(ctx)
	if err != nil {
		return err
	}
	if err := s.searchPath(ctx, path); err != nil {
		return err
	}
	if len(s.files) > 0 {
		err = s.searchOtherNames(ctx)
	}
	if err != nil {
		return err
	}
	if len(s.versions) == 0 && s.isPartial {
		return ErrLostHistory
	}
	if len(s.versions) == 0 {
		return because(ErrNotExist, "the history has no file with contents there")
	}
	if err := s.searchPresent(ctx); err != nil {
		return err
	}
	return s.searchEarlier(ctx, began)
}

// unlessLost lets the search go on past history that no node has, or nothing could be purged until that has expired.
func (s *versionSearch) unlessLost(err error) error {
	if !errors.Is(err, ErrLostHistory) {
		return err
	}
	s.isPartial = true
	return nil
}

// horizon returns its size. If that state is lost, no log is relied on.
func (s *versionSearch) horizon(ctx context.Context) (uint64, error) {
	h, err := s.client.device.Horizon(ctx)
	if err != nil {
		return s.now.epoch, s.unlessLost(err)
	}
	return h.Size(), nil
}

// searchPath finds every file that has been at a path, under whatever tags that had then.
func (s *versionSearch) searchPath(ctx context.Context, path string) (err error) {
	stat := format.Query{Kind: format.Stat}
	s.now, err = s.client.fresh().query(ctx, path, stat, device.ReadRequest{})
	if err != nil {
		return err
	}
	var versions []Version
	err = s.newLog(path).Each(ctx, func(v Version) bool {
		if versions = append(versions, v); v.Info != nil {
			s.followed[lead{encodePath(v.tags), v.Info.ID, 0}] = true
		}
		return true
	})
	if err = s.unlessLost(err); err == nil {
		err = s.unlessLost(s.findUnlogged(ctx, path))
	}
	if err != nil {
		return err
	}
	s.takeLog(versions, func(uint64) bool { return true })
	return s.eachInherited(ctx, func(size uint64) error {
		a, err := (&View{client: s.client, epoch: size}).query(ctx, path, stat, device.ReadRequest{ShowsUnprotected: true})
		if err == nil && a.Status == format.OK {
			s.takeEntry(&a.Entry, size)
		}
		if isNoReader(err) { // so this is no administrator's device, and only lists what it can
			return nil
		}
		return err
	})
}

func (s *versionSearch) newLog(path string) *Log {
	return &Log{client: s.client, path: path, Exhaustive: true, showsUnprotected: true}
}

func encodePath(path format.Path) string { return string(codec.Encode(&path)) }

// findUnlogged reads the history for what a log does not show: hard links from its path, and refused saves.
func (s *versionSearch) findUnlogged(ctx context.Context, path string) error {
	s.links = map[string][]format.Path{}
	spellings, err := s.everyTagsOf(ctx, path)
	if err != nil {
		return err
	}
	return s.client.device.Records(ctx, 1, s.now.epoch, func(r *proof.Record) error {
		s.takeRefused(r, spellings)
		s.eachChangeIn(r, func(c *format.Change) {
			if c.Action == format.HardLink {
				from := encodePath(c.Path)
				s.links[from] = append(s.links[from], c.To)
			}
		})
		return nil
	})
}

// everyTagsOf returns the tags that a path has had, as far as this device has the keys.
func (s *versionSearch) everyTagsOf(ctx context.Context, path string) ([]format.Path, error) {
	all := []format.Path{s.now.tags}
	for policy, tags := s.now.policy, s.now.tags; ; {
		_, before, err := s.client.lastChangeOfTags(ctx, policy, tags, len(s.now.tags))
		if err != nil || before == nil {
			return all, err
		}
		at, err := s.client.keys.locate(ctx, before, path)
		if err == nil {
			all = append(all, at.tags)
		} else if !lacksZone(err) {
			return nil, err
		}
		policy = before
		tags = at.tags
	}
}

// takeRefused takes what an epoch's refused updates would have written to some paths. The history shows those with their keys.
func (s *versionSearch) takeRefused(r *proof.Record, paths []format.Path) {
	for i := range r.Counted {
		n := &r.Counted[i]
		for j := 0; n.Result.Status != format.OK && j < len(n.Structure.Update.Changes); j++ {
			c := &n.Structure.Update.Changes[j]
			if c.Content.Levels == 0 || !slices.ContainsFunc(paths, func(p format.Path) bool { return slices.Equal(p, c.Path) }) {
				continue
			}
			e := eventBy(s.now.policy, c.Action, &n.Structure, r.Header.Size())
			ref := content.Ref{Root: c.Content.Root, Levels: c.Content.Levels}
			s.takeVersion(&Info{Epoch: e.Epoch, ChangeTime: e.Time, Writer: e.User, Size: int64(min(c.Content.Size, math.MaxInt64)), ref: ref})
		}
	}
}

// eachInherited visits, oldest first, the states that no log leads to: the horizon, and the snapshots before it or, if some history
// is lost, all. If one expires meanwhile, it goes on with those that are left by then.
func (s *versionSearch) eachInherited(ctx context.Context, visit func(size uint64) error) (err error) {
	isDone := map[uint64]bool{0: true, 1: true} // the first state is empty
	for err = ErrExpired; errors.Is(err, ErrExpired); {
		var horizon uint64
		if horizon, err = s.horizon(ctx); err != nil {
			return err
		}
		sizes := []uint64{horizon}
		for _, snapshot := range s.client.device.KnownPolicy().Snapshots {
			if snapshot.Size < horizon || s.isPartial {
				sizes = append(sizes, snapshot.Size)
			}
		}
		slices.Sort(sizes)
		for _, size := range sizes {
			if err == nil && !isDone[size] {
				err = s.unlessLost(visit(size))
				isDone[size] = err == nil
			}
		}
	}
	return err
}

// searchOtherNames finds the files in the inherited states, and follows them through the history.
// A lead goes cold if the horizon passes it, and the file is then taken up again at the new horizon.
func (s *versionSearch) searchOtherNames(ctx context.Context) error {
	walker := newStateWalker(s.client)
	for {
		for ; len(s.leads) > 0; s.leads = s.leads[1:] {
			if err := s.unlessLost(s.follow(ctx, s.leads[0])); err != nil {
				return err
			}
		}
		var names map[string]uint64 // of the files, in the last state
		err := s.eachInherited(ctx, func(size uint64) error {
			names = map[string]uint64{}
			return walker.walk(ctx, size, func(dir format.Path, child *state.Child) bool {
				file := uint64(child.Entry.ID)
				if s.files[file] {
					s.takeEntry(&child.Entry, size)
					names[encodePath(useBy(dir, child, size).path)] = file
				}
				return s.files[file]
			})
		})
		for path, file := range names {
			s.pursue(lead{path, file, 0})
		}
		if err != nil || len(s.leads) == 0 {
			return err
		}
	}
}

func (s *versionSearch) take(info *Info) {
	s.files[info.ID] = true
	s.takeVersion(info)
}

func (s *versionSearch) takeVersion(info *Info) {
	first, known := s.versions[info.ref.Root]
	if info.ref.Levels > 0 && info.ref.Root != (format.Hash{}) && (!known || info.Epoch < first.Epoch) {
		s.versions[info.ref.Root] = *info
	}
}

// takeLog takes the versions of some files from a log, and notes where they came from and went.
func (s *versionSearch) takeLog(newestFirst []Version, isWanted func(file uint64) bool) {
	for i, v := range newestFirst {
		if v.Info == nil || !v.Info.Mode.IsRegular() || !isWanted(v.Info.ID) {
			continue
		}
		s.take(v.Info)
		for _, link := range s.links[encodePath(v.tags)] {
			s.addLead(link, v.Info.ID, 0)
		}
		switch c := v.cause; {
		case c == nil:
		case c.Action == format.HardLink:
			s.addLead(c.Path, v.Info.ID, 0)
		case c.Action.HasTo() && v.tags.Within(c.To):
			s.addLead(slices.Concat(c.Path, v.tags[len(c.To):]), v.Info.ID, v.Epoch)
		case !slices.Equal(c.Path, v.tags): // it was changed through another name
			s.addLead(c.Path, v.Info.ID, 0)
		}
		if i == 0 {
			continue
		}
		if next := newestFirst[i-1].cause; next != nil && next.Action.Moves() && v.tags.Within(next.Path) {
			s.addLead(slices.Concat(next.To, v.tags[len(next.Path):]), v.Info.ID, 0)
		}
	}
}

func (s *versionSearch) addLead(path format.Path, file, epoch uint64) {
	s.pursue(lead{encodePath(path), file, epoch})
}

func (s *versionSearch) pursue(l lead) {
	if !s.followed[l] {
		s.followed[l] = true
		s.leads = append(s.leads, l)
	}
}

func (s *versionSearch) follow(ctx context.Context, l lead) (err error) {
	versions, known := s.logs[l.path]
	if !known {
		versions, err = s.readLog(ctx, l)
	}
	if l.epoch == 0 {
		s.logs[l.path] = versions
	}
	s.takeLog(versions, func(file uint64) bool { return file == l.file })
	return err
}

// readLog reads a whole log or, if the lead has an epoch, only as far back as the file was at its path.
func (s *versionSearch) readLog(ctx context.Context, l lead) (versions []Version, err error) {
	era := s.now
	era.tags = nil
	if err := codec.Decode([]byte(l.path), &era.tags); err != nil {
		return nil, err
	}
	if l.epoch > 0 {
		era.epoch = l.epoch
	}
	_, err = s.newLog("").eachSince(ctx, &era, 0, func(v Version) bool {
		versions = append(versions, v)
		if l.epoch == 0 || v.Info == nil || v.Info.ID != l.file {
			return true
		}
		// Within the lead's own epoch it can have come and gone more than once.
		cameHere := v.cause != nil && v.cause.Action.HasTo() && v.Epoch < l.epoch
		return !cameHere && v.Info.Version != l.file
	})
	return versions, err
}

func (s *versionSearch) takeEntry(e *format.Entry, epoch uint64) {
	if e.Kind == format.File {
		bare := *e
		bare.Xattrs = nil // they may be under another zone's keys
		d := s.now.decoder
		d.epoch = epoch
		s.take(new(d.info(s.now.name, &bare, format.Hash{})))
	}
}
