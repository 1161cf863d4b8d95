package client

import (
	"context"
	"errors"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/state"
	"forkguard.dev/forkguard/internal/device"
	"forkguard.dev/forkguard/internal/rpc/blockrpc"
)

// indexReaders is how many large files are looked into at once.
const indexReaders = 16

// A versionSearch finds the versions of the files that were ever at a path, and the present files that have one.
type versionSearch struct {
	client *Client
	now    answer // about that path

	versions map[format.Hash]Info // the first with each root
	files    map[uint64]bool      // their IDs
	inUse    map[format.Hash]bool
	holders  []format.Path
	earlier  map[format.Hash]use // the first by another file, of each version that has one: see searchEarlier

	searchedTo uint64 // the size of the history that inUse is for

	leads    []lead
	followed map[lead]bool
	logs     map[string][]Version // whole ones, by encoded path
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

func (s *versionSearch) run(ctx context.Context, path string) (err error) {
	s.now, err = s.client.fresh().query(ctx, path, format.Query{Kind: format.Stat}, device.ReadRequest{})
	if err != nil {
		return err
	}
	log := s.client.Log(path)
	log.Exhaustive = true
	var versions []Version
	err = log.Each(ctx, func(v Version) bool {
		versions = append(versions, v)
		return true
	})
	s.takeLog(versions, func(uint64) bool { return true })
	for i := 0; err == nil && i < len(s.leads); i++ {
		err = s.follow(ctx, s.leads[i])
	}
	if err == nil {
		err = s.searchSnapshots(ctx, log.Horizon)
	}
	if err != nil {
		return err
	}
	if len(s.versions) == 0 {
		return because(ErrNotExist, "the history has no file with contents there")
	}
	if err := s.searchPresent(ctx); err != nil {
		return err
	}
	return s.searchEarlier(ctx, log.Horizon)
}

func (s *versionSearch) take(info *Info) {
	s.files[info.ID] = true
	first, known := s.versions[info.ref.Root]
	if info.ref.Levels > 0 && (!known || info.Epoch < first.Epoch) {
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
		switch c := v.cause; {
		case c == nil:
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
	l := lead{string(codec.Encode(&path)), file, epoch}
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
	log := &Log{client: s.client, Exhaustive: true}
	_, err = log.eachSince(ctx, &era, 0, func(v Version) bool {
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

// searchSnapshots looks through those that no log reaches. The file may have had any name then.
func (s *versionSearch) searchSnapshots(ctx context.Context, horizon uint64) error {
	searched := map[format.Hash]bool{}
	for _, snapshot := range s.client.device.KnownPolicy().Snapshots {
		if snapshot.Size == 0 || snapshot.Size >= horizon {
			continue
		}
		err := s.client.walkOldTags(ctx, snapshot.Size, func(dir format.Path, child *state.Child) bool {
			path := s.now.tags
			isOnTheWay := len(dir) < len(path) && path.Within(dir) && path[len(dir)] == child.Tag
			if isOnTheWay && len(dir) == len(path)-1 || s.files[uint64(child.Entry.ID)] {
				s.takeChild(child, snapshot.Size)
			}
			isNew := !searched[child.Tree]
			searched[child.Tree] = true
			return isNew || isOnTheWay
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func (s *versionSearch) takeChild(child *state.Child, epoch uint64) {
	if child.Entry.Kind == format.File {
		d := s.now.decoder
		d.epoch = epoch
		s.take(new(d.info(s.now.name, &child.Entry, child.Tree)))
	}
}

// A use is some contents that a path had in an epoch.
type use struct {
	path   format.Path
	root   format.Hash
	levels uint8
	epoch  uint64
}

func useBy(dir format.Path, child *state.Child, epoch uint64) use {
	return use{append(slices.Clip(dir), child.Tag), child.Entry.Content.Root, child.Entry.Content.Levels, epoch}
}

func (s *versionSearch) searchPresent(ctx context.Context) error {
	view, err := s.client.View(ctx)
	if err != nil {
		return err
	}
	s.searchedTo = view.epoch
	var large []use
	err = view.walkTags(ctx, nil, func(dir format.Path, child *state.Child) bool {
		if s.files[uint64(child.Entry.ID)] {
			s.takeChild(child, view.epoch)
		}
		if child.Entry.Content.Levels > 0 {
			large = s.notePresentRoot(useBy(dir, child, view.epoch), large)
		}
		return true
	})
	if err != nil {
		return err
	}
	return s.searchInside(ctx, large, s.notePresent)
}

// notePresentRoot notes a file if it is one of the versions, and appends it to large if it has an index.
func (s *versionSearch) notePresentRoot(u use, large []use) []use {
	if _, isVersion := s.versions[u.root]; isVersion {
		s.notePresent(u, u.root)
	}
	if u.levels > 1 {
		return append(large, u)
	}
	return large
}

func (s *versionSearch) notePresent(u use, version format.Hash) {
	s.inUse[version] = true
	s.holders = append(s.holders, u.path)
}

// searchInside notes each large file that has a whole version as one of its blocks, as after an append.
func (s *versionSearch) searchInside(ctx context.Context, files []use, note func(use, format.Hash)) error {
	var mu sync.Mutex
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(indexReaders)
	for _, f := range files {
		group.Go(func() error {
			found, err := s.versionsBelow(ctx, f.root, f.levels, map[format.Hash]bool{})
			mu.Lock()
			defer mu.Unlock()
			for _, root := range slices.Compact(found) {
				note(f, root)
			}
			return err
		})
	}
	return group.Wait()
}

// versionsBelow returns the versions that are among the blocks below an index.
func (s *versionSearch) versionsBelow(ctx context.Context, root format.Hash, levels uint8, read map[format.Hash]bool) (found []format.Hash, err error) {
	if levels < 2 || read[root] {
		return nil, nil
	}
	read[root] = true
	block, err := s.client.bulk.Get(ctx, root)
	if err != nil && !errors.Is(err, blockrpc.ErrMissing) {
		return nil, err
	}
	s.client.activity.NoteVerified()
	var index format.Index
	if codec.Decode(block, &index) != nil {
		return nil, nil // no reader gets past it either
	}
	for _, child := range index.Children {
		if _, isVersion := s.versions[child]; isVersion {
			found = append(found, child)
		}
		below, err := s.versionsBelow(ctx, child, levels-1, read)
		if err != nil {
			return nil, err
		}
		found = append(found, below...)
	}
	return found, nil
}
