package purge

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/proof"
	"forkguard.dev/forkguard/internal/core/state"
	"forkguard.dev/forkguard/internal/device/fault"
	"forkguard.dev/forkguard/internal/device/plain"
	"forkguard.dev/forkguard/internal/device/tagwalk"
	"forkguard.dev/forkguard/internal/task/history"
)

// A versionSearch finds the versions of the files that were ever at a path, and the present files that have one.
// It first learns all of those files from the path, and only then looks for them under other names. The horizon can move at any time.
type versionSearch struct {
	client Client
	path   *pastPath

	versions map[format.Hash]Version // the first with each root
	files    map[uint64]bool         // their IDs
	inUse    map[format.Hash]bool
	holders  []format.Path
	earlier  map[format.Hash]use // the first by another file, of each version that has one: see searchEarlier

	isPartial  bool   // since some of the history is lost
	searchedTo uint64 // the size of the history that inUse is for

	leads    []lead // that are still to be followed
	followed map[lead]bool
	logs     map[string][]history.Version // whole ones, by encoded path
	links    map[string][]format.Path     // the names that each encoded path has been linked to
}

// A lead is another path that a file has had: up to an epoch, or at any time if that is 0.
type lead struct {
	path        string // encoded
	file, epoch uint64
}

func newVersionSearch(c Client) *versionSearch {
	return &versionSearch{
		client: c, versions: map[format.Hash]Version{}, files: map[uint64]bool{}, inUse: map[format.Hash]bool{},
		followed: map[lead]bool{}, logs: map[string][]history.Version{}, earlier: map[format.Hash]use{},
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
		return fault.ErrLostHistory
	}
	if len(s.versions) == 0 {
		return fault.Because(fault.ErrNotExist, "the history has no file with contents there")
	}
	if err := s.searchPresent(ctx); err != nil {
		return err
	}
	return s.searchEarlier(ctx, began)
}

// unlessLost lets the search go on past history that no node has, or nothing could be purged until that has expired.
func (s *versionSearch) unlessLost(err error) error {
	if !errors.Is(err, fault.ErrLostHistory) {
		return err
	}
	s.isPartial = true
	return nil
}

// horizon returns its size. If that state is lost, no log is relied on.
func (s *versionSearch) horizon(ctx context.Context) (uint64, error) {
	h, err := s.client.Device().Horizon(ctx)
	if err != nil {
		return s.knownSize(), s.unlessLost(err)
	}
	return h.Size(), nil
}

// searchPath finds every file that has been at a path, under whatever tags that had then.
func (s *versionSearch) searchPath(ctx context.Context, path string) (err error) {
	s.path, err = lookUp(ctx, s.client, path)
	if err != nil {
		return err
	}
	var versions []history.Version
	err = s.path.log.Each(ctx, func(v history.Version) bool {
		if versions = append(versions, v); v.Entry != nil {
			s.followed[lead{tagwalk.Key(v.Tags), v.Entry.ID, 0}] = true
		}
		return true
	})
	if err = s.unlessLost(err); err == nil {
		err = s.unlessLost(s.findUnlogged(ctx))
	}
	if err != nil {
		return err
	}
	s.takeLog(versions, func(uint64) bool { return true })
	return s.eachInherited(ctx, func(size uint64) error {
		a, err := s.client.ViewAt(size).Find(ctx, path, true)
		if err == nil && a.Status == format.OK {
			s.takeEntry(&a.Entry, size)
		}
		if fault.IsNoReader(err) { // so this is no administrator's device, and only lists what it can
			return nil
		}
		return err
	})
}

// findUnlogged reads the history for what a log does not show: hard links from its path, and refused saves.
func (s *versionSearch) findUnlogged(ctx context.Context) error {
	s.links = map[string][]format.Path{}
	spellings, err := s.path.everyTags(ctx)
	if err != nil {
		return err
	}
	return s.client.Device().Records(ctx, 1, s.path.now.Until, func(r *proof.Record) error {
		s.takeRefused(r, spellings)
		s.eachChangeIn(r, func(c *format.Change) {
			if c.Action == format.HardLink {
				from := tagwalk.Key(c.Path)
				s.links[from] = append(s.links[from], c.To)
			}
		})
		return nil
	})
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
			s.takeVersion(s.versionOf(&c.Content, n.Structure.Principal(), n.Structure.Update.Time, r.Header.Size()))
		}
	}
}

// eachInherited visits, oldest first, the states that no log leads to: the horizon, and the snapshots before it or, if some history
// is lost, all. If one expires meanwhile, it goes on with those that are left by then.
func (s *versionSearch) eachInherited(ctx context.Context, visit func(size uint64) error) (err error) {
	isDone := map[uint64]bool{0: true, 1: true} // the first state is empty
	for err = fault.ErrExpired; errors.Is(err, fault.ErrExpired); {
		var horizon uint64
		if horizon, err = s.horizon(ctx); err != nil {
			return err
		}
		sizes := []uint64{horizon}
		for _, snapshot := range s.client.Device().KnownPolicy().Snapshots {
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
					names[tagwalk.Key(useBy(dir, child, size).path)] = file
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

// knownSize returns that of the history in which the path was looked up, or 0 before then.
func (s *versionSearch) knownSize() uint64 {
	if s.path == nil {
		return 0
	}
	return s.path.now.Until
}

func (s *versionSearch) takeLogged(e *plain.Entry) {
	s.files[e.ID] = true
	if e.Ref.Levels > 0 {
		s.takeVersion(Version{Root: e.Ref.Root, Epoch: e.Epoch, Time: e.ChangeTime, User: e.Writer, Size: e.Size})
	}
}

func (s *versionSearch) takeEntry(e *format.Entry, epoch uint64) {
	if e.Kind != format.File {
		return
	}
	s.files[uint64(e.ID)] = true
	if e.Content.Levels > 0 {
		s.takeVersion(s.versionOf(&e.Content, e.Writer(), e.Ctime, epoch))
	}
}

func (s *versionSearch) versionOf(n *format.Content, writer format.DeviceID, nanos int64, epoch uint64) Version {
	v := Version{Root: n.Root, Epoch: epoch, Time: time.Unix(0, nanos), Size: int64(min(n.Size, math.MaxInt64))}
	if p := s.path.now.Under; int(writer) < len(p.Devices) {
		v.User = p.Users[p.Devices[writer].User].Name
	}
	return v
}

func (s *versionSearch) takeVersion(v Version) {
	first, known := s.versions[v.Root]
	if v.Root != (format.Hash{}) && (!known || v.Epoch < first.Epoch) {
		s.versions[v.Root] = v
	}
}

// takeLog takes the versions of some files from a log, and notes where they came from and went.
func (s *versionSearch) takeLog(newestFirst []history.Version, isWanted func(file uint64) bool) {
	for i, v := range newestFirst {
		if v.Entry == nil || !v.Entry.Mode.IsRegular() || !isWanted(v.Entry.ID) {
			continue
		}
		s.takeLogged(&v.Entry.Entry)
		for _, link := range s.links[tagwalk.Key(v.Tags)] {
			s.addLead(link, v.Entry.ID, 0)
		}
		switch c := v.Cause; {
		case c == nil:
		case c.Action == format.HardLink:
			s.addLead(c.Path, v.Entry.ID, 0)
		case c.Action.HasTo() && v.Tags.Within(c.To):
			s.addLead(slices.Concat(c.Path, v.Tags[len(c.To):]), v.Entry.ID, v.Epoch)
		case !slices.Equal(c.Path, v.Tags): // it was changed through another name
			s.addLead(c.Path, v.Entry.ID, 0)
		}
		if i == 0 {
			continue
		}
		if next := newestFirst[i-1].Cause; next != nil && next.Action.Moves() && v.Tags.Within(next.Path) {
			s.addLead(slices.Concat(next.To, v.Tags[len(next.Path):]), v.Entry.ID, 0)
		}
	}
}

func (s *versionSearch) addLead(path format.Path, file, epoch uint64) {
	s.pursue(lead{tagwalk.Key(path), file, epoch})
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
func (s *versionSearch) readLog(ctx context.Context, l lead) (versions []history.Version, err error) {
	var tags format.Path
	if err := codec.Decode([]byte(l.path), &tags); err != nil {
		return nil, err
	}
	err = s.path.logOf(ctx, tags, cmp.Or(l.epoch, s.path.now.Until), func(v history.Version) bool {
		versions = append(versions, v)
		if l.epoch == 0 || v.Entry == nil || v.Entry.ID != l.file {
			return true
		}
		// Within the lead's own epoch it can have come and gone more than once.
		cameHere := v.Cause != nil && v.Cause.Action.HasTo() && v.Epoch < l.epoch
		return !cameHere && v.Entry.Version != l.file
	})
	return versions, err
}
