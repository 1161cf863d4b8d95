//go:build linux

package source

import (
	"context"
	"errors"
	"iter"
	"path"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/sys/elapsed"
)

const (
	// MaxAge caps the life of a view, since servers do not keep old trees for ever.
	MaxAge = 10 * time.Second
	// quietAfterUpdate is how long a device must make no update before a new view
	// is worth taking. Until then reads are fresh.
	quietAfterUpdate = 50 * time.Millisecond
	// maxCachedEntries is how many entries are kept before all listings are dropped.
	maxCachedEntries = 150_000
	// maxLargeDirs bounds the directories that are remembered as too large.
	maxLargeDirs = 1024
)

// errTooLarge says that a directory's listing is not kept, so each of its names is read by itself.
var errTooLarge = errors.New("the directory is too large to keep")

// A Snapshot answers from one verified view of the tree, for Options.Stale and
// Options.At. A view is used until it is too old or this device makes an update,
// so it is never older than anything that the device has done or shown.
//
// Listings outlive the view. One is still right if its parent's is, and gives
// the same hash for it. So if nothing changed, the root's hash clears them all.
//
// A nil snapshot is never usable.
type Snapshot struct {
	client *client.Client
	at     *client.View // if set, the only view that it shows
	age    time.Duration

	mu              sync.Mutex
	view            *client.View
	root            client.Info
	until           time.Duration // by a clock that counts sleep; 0 once the view must not be used
	ended           int           // how often that has been ordered
	lastUpdate      uint64        // the epoch of the device's last update that was noticed
	busyUntil       time.Duration
	distrustedUntil time.Duration
	folders         map[string]*folder
	entries         int
	maxEntries      int // maxCachedEntries, but in tests
	// large has the directories that do not fit, alone or beside others. To list one again would cost more than many reads of a name.
	large map[string]bool
}

// NewSnapshot returns one that shows a view of the past, if at is set, or else views that are no older than age.
func NewSnapshot(c *client.Client, at *client.View, age time.Duration) *Snapshot {
	return &Snapshot{client: c, at: at, age: min(age, MaxAge), lastUpdate: c.LastUpdate(), maxEntries: maxCachedEntries, folders: map[string]*folder{}, large: map[string]bool{}}
}

// A folder is the whole listing of a directory, so it answers misses too.
type folder struct {
	tree    [32]byte
	loading *semaphore.Weighted
	entries map[string]*client.Info // nil until it is loaded, and then never changed
}

// Due reports whether a call that began then must first take a new view.
func (s *Snapshot) Due(began time.Duration) bool {
	if s == nil {
		return false
	}
	doubted := s.client.InDoubt() // only a read that goes through the device may then be answered
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.at != nil {
		return s.view == nil || doubted
	}
	if doubted {
		s.end()
	}
	s.noticeUpdates()
	return began >= max(s.until, s.busyUntil, s.distrustedUntil)
}

// noticeUpdates ends the view if the device has made an update. The caller holds mu.
func (s *Snapshot) noticeUpdates() {
	epoch := s.client.LastUpdate()
	if epoch == s.lastUpdate {
		return
	}
	s.lastUpdate = epoch
	s.end()
	s.busyUntil = elapsed.Now() + quietAfterUpdate
}

// NoteUpdate ends the view for calls that are already inside the gate, too.
func (s *Snapshot) NoteUpdate() {
	if s == nil {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.noticeUpdates()
}

// ExpectReads says that a view is worth taking even right after an update.
func (s *Snapshot) ExpectReads() {
	if s == nil {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.noticeUpdates()
	s.busyUntil = 0
}

func (s *Snapshot) Usable() bool {
	if s == nil {
		return false
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.noticeUpdates() // The call may have waited at the gate for a rename.
	return s.at != nil || s.until != 0
}

// IsBefore reports whether there is a view, and it is older than an epoch.
func (s *Snapshot) IsBefore(epoch uint64) bool {
	if s == nil {
		return false
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.view != nil && s.view.Epoch() < epoch
}

// Expire makes every later read at least as fresh as this call.
func (s *Snapshot) Expire() {
	if s == nil {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.end()
}

// Distrust is expire that takes no new view until the kernel has tried a call again.
func (s *Snapshot) Distrust() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.end()
	s.distrustedUntil = elapsed.Now() + secondTry
}

func (s *Snapshot) end() {
	s.until = 0
	s.ended++
}

// Advance takes a new view. The caller has shut the gate.
func (s *Snapshot) Advance(ctx context.Context) (err error) {
	asked := elapsed.Now()
	s.mu.Lock()
	ended := s.ended
	s.mu.Unlock()
	view := s.at
	if view == nil {
		view, err = s.client.ViewOf(ctx)
		if err != nil {
			return err
		}
	}
	root, err := view.Stat(ctx, "/")
	if err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.view = view
	s.root = root
	s.until = asked + s.age
	if s.ended != ended && s.at == nil {
		s.until = 0 // It may be older than what has ended the last one meanwhile.
	}
	return nil
}

// folderFor returns the cached listing of a directory that has the given hash,
// or an empty place for it. It returns nil if that is too large.
func (s *Snapshot) folderFor(dir string, tree [32]byte) *folder {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.entries > s.maxEntries {
		s.dropListings()
	}
	if s.large[dir] {
		return nil
	}
	d := s.folders[dir]
	if d == nil || d.tree != tree {
		d = &folder{tree: tree, loading: semaphore.NewWeighted(1)}
		s.folders[dir] = d
	}
	return d
}

// dropListings makes room. The caller holds mu.
func (s *Snapshot) dropListings() {
	if len(s.large) >= maxLargeDirs {
		clear(s.large)
	}
	for dir, d := range s.folders {
		if len(d.entries) > s.maxEntries/16 {
			s.large[dir] = true
		}
	}
	s.folders = map[string]*folder{}
	s.entries = 0
}

// find returns the entry at a path, or nil.
func (s *Snapshot) find(ctx context.Context, at string) (*client.Info, error) {
	if at == "/" {
		return &s.root, nil
	}
	siblings, err := s.open(ctx, path.Dir(at))
	if err == errTooLarge {
		info, err := s.view.Stat(ctx, at)
		return &info, err
	}
	return siblings[path.Base(at)], err
}

// open returns the entries of dir, and loads what is missing on the way.
func (s *Snapshot) open(ctx context.Context, dir string) (map[string]*client.Info, error) {
	info, err := s.find(ctx, dir)
	if err != nil {
		return nil, err
	}
	if info == nil {
		return nil, client.ErrNotExist
	}
	if !info.IsDir() {
		return nil, client.ErrNotDir
	}
	d := s.folderFor(dir, info.Tree)
	if d == nil {
		return nil, errTooLarge
	}
	if err := d.loading.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer d.loading.Release(1)
	if d.entries != nil {
		return d.entries, nil
	}
	entries, err := s.load(ctx, dir, info.Tree)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.entries += 1 + len(entries)
	d.entries = entries
	return entries, err
}

// load lists a directory that has a given hash in the view. A lease mostly has that version, with all below it.
func (s *Snapshot) load(ctx context.Context, dir string, tree [32]byte) (map[string]*client.Info, error) {
	if way := s.client.WayThrough(dir); way != nil {
		return collectEntries(ListWay(dir, way, func(at string) (client.Info, error) { return s.view.Stat(ctx, at) }))
	}
	if s.at == nil && s.client.IsLeased(dir) {
		entries := map[string]*client.Info{}
		now, err := s.client.ListWithDir(ctx, dir, func(info client.Info) bool {
			info.Epoch = s.view.Epoch()
			entries[info.Name] = &info
			return true
		})
		if err == nil && now.Tree == tree {
			return entries, nil
		}
	}
	return collectEntries(s.view.List(ctx, dir))
}

// listUncached is list for a directory that is too large, or in or above which a protection hides something.
func (s *Snapshot) listUncached(ctx context.Context, dir string, each func(client.Info) bool) (client.Info, error) {
	for info, err := range s.view.List(ctx, dir) {
		if err != nil {
			return client.Info{}, err
		}
		if !each(info) {
			break
		}
	}
	return s.Stat(ctx, dir, false)
}

func collectEntries(list iter.Seq2[client.Info, error]) (map[string]*client.Info, error) {
	entries := map[string]*client.Info{}
	for info, err := range list {
		if err != nil {
			return nil, err
		}
		entries[info.Name] = &info
	}
	return entries, nil
}

func (s *Snapshot) Stat(ctx context.Context, at string, _ bool) (client.Info, error) {
	if at == "/" {
		return s.root, nil
	}
	found, err := s.find(ctx, at)
	if errors.Is(err, client.ErrUnprotected) { // That may concern only a neighbour.
		return s.view.Stat(ctx, at)
	}
	if err != nil {
		return client.Info{}, err
	}
	if found == nil {
		return client.Info{}, client.ErrNotExist
	}
	info := *found
	info.Epoch = s.view.Epoch() // The listing may have been loaded from an earlier view.
	return info, nil
}

func (s *Snapshot) StatIn(ctx context.Context, at string, _ bool) (dir, info client.Info, err error) {
	return StatApart(ctx, s, at, false)
}

func (s *Snapshot) List(ctx context.Context, dir string, each func(client.Info) bool) (client.Info, error) {
	entries, err := s.open(ctx, dir)
	if errors.Is(err, client.ErrUnprotected) || err == errTooLarge {
		return s.listUncached(ctx, dir, each)
	}
	if err != nil {
		return client.Info{}, err
	}
	for _, info := range entries {
		if !each(*info) {
			break
		}
	}
	return s.Stat(ctx, dir, false)
}

// secondTry is about the longest that the kernel takes to walk a path again after ESTALE. If
// it takes longer, the call may fail, but is never led to an old version.
const secondTry = time.Second
