//go:build linux

package mount

import (
	"context"
	"errors"
	"iter"
	"maps"
	"path"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"forkguard.dev/forkguard/client"
)

const (
	// maxAge caps the life of a head. Changed folders stay in memory that long,
	// and servers do not keep old trees for ever.
	maxAge = 10 * time.Second
	// maxItems is how many entries are cached before unchanged folders go.
	maxItems = 150_000
)

// A snapshot answers from one verified head, with this mount's changes on top.
// Everything that the kernel is told expires before the head does, so no program
// sees an old answer after a newer one.
//
// Listings outlive the head. One is still right if its parent's is, and gives
// the same hash for it. So if nothing changed, the root's hash clears them all.
type snapshot struct {
	client *client.Client
	queue  *queue
	at     *client.View // if set, the only head that it shows
	age    time.Duration

	mu    sync.Mutex
	view  *client.View
	until time.Time
	root  item
	items int
}

// An item is an entry of a folder.
type item struct {
	info   client.Info
	origin string // where the view has it, if this mount has moved it
	folder *folder
}

// A folder is the whole listing of a directory, so it answers misses too.
type folder struct {
	items   map[string]*item
	tree    [32]byte
	view    *client.View  // the last at which it was known to be right
	edited  bool          // it has changes that view does not
	loading chan struct{} // closed when the load under way ends
}

func (s *snapshot) covers(began time.Time) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return began.Before(s.until)
}

func (s *snapshot) expire() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.until = time.Time{}
}

func (s *snapshot) lease() time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.until.IsZero() {
		return 0
	}
	// The kernel starts its clock a little after we answer, and counts in ticks.
	return max(0, time.Until(s.until)-s.age/10-50*time.Millisecond)
}

func (s *snapshot) advance(ctx context.Context) error {
	if err := s.queue.drain(ctx); err != nil {
		return err
	}
	asked, view := time.Now(), s.at
	if view == nil {
		var err error
		if view, err = s.client.ViewOf(ctx); err != nil {
			return err
		}
	}
	root, err := view.Stat(ctx, "/")
	if err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.view, s.until, s.root.info = view, asked.Add(s.age), root
	return nil
}

// open returns the listing of dir, and loads what is missing on the way. The
// caller holds mu, which is let go of meanwhile.
func (s *snapshot) open(ctx context.Context, dir string) (*folder, error) {
walk:
	for {
		at, origin := &s.root, "/"
		for rest := dir[1:]; ; {
			if at == nil || !at.info.IsDir() {
				return nil, syscall.ESTALE
			}
			if !s.current(at) {
				if err := s.load(ctx, at, origin); err != nil {
					return nil, err
				}
				continue walk
			}
			if rest == "" {
				return at.folder, nil
			}
			var name string
			name, rest, _ = strings.Cut(rest, "/")
			if at = at.folder.items[name]; at != nil && at.origin != "" {
				origin = at.origin
			} else {
				origin = path.Join(origin, name)
			}
		}
	}
}

// current reports whether a directory's listing holds at the present head,
// given that its parent's does.
func (s *snapshot) current(dir *item) bool {
	d := dir.folder
	if d != nil && d.items != nil && !d.edited && d.tree == dir.info.Tree {
		d.view = s.view
	}
	return d != nil && d.view == s.view
}

// load lists a directory, or waits for whoever is doing that.
func (s *snapshot) load(ctx context.Context, dir *item, origin string) error {
	if dir.folder == nil {
		dir.folder = &folder{}
	}
	d, view := dir.folder, s.view
	if loading := d.loading; loading != nil {
		s.mu.Unlock()
		defer s.mu.Lock()
		select {
		case <-loading:
			return nil
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	d.loading = make(chan struct{})
	s.mu.Unlock()
	items, err := listItems(ctx, view, origin)
	s.mu.Lock()
	if s.items += len(items) - len(d.items); s.items > maxItems {
		s.items = len(items)
		s.evict(&s.root)
	}
	close(d.loading)
	d.loading = nil
	if err != nil {
		return err
	}
	for name, old := range d.items {
		if it := items[name]; it != nil {
			it.folder = old.folder
		}
	}
	*d = folder{items: items, tree: dir.info.Tree, view: view}
	return nil
}

func listItems(ctx context.Context, view *client.View, dir string) (map[string]*item, error) {
	items := map[string]*item{}
	for info, err := range view.List(ctx, dir) {
		if err != nil {
			return nil, err
		}
		items[info.Name] = &item{info: info}
	}
	return items, nil
}

// evict drops the folders at and below dir that are not being loaded or
// changed, and counts the rest. It reports whether dir's own is left.
func (s *snapshot) evict(dir *item) bool {
	d := dir.folder
	if d == nil {
		return false
	}
	keep := d.loading != nil || d.edited && d.view == s.view
	for _, it := range d.items {
		keep = s.evict(it) || keep
	}
	if keep {
		s.items += len(d.items)
	} else {
		dir.folder = nil
	}
	return keep
}

func (s *snapshot) stat(ctx context.Context, at string, _ bool) (client.Info, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if at == "/" {
		return s.root.info, nil
	}
	d, err := s.open(ctx, path.Dir(at))
	if err != nil {
		return client.Info{}, err
	}
	if it := d.items[path.Base(at)]; it != nil {
		return it.info, nil
	}
	return client.Info{}, client.ErrNotExist
}

func (s *snapshot) list(ctx context.Context, dir string) iter.Seq2[client.Info, error] {
	s.mu.Lock()
	defer s.mu.Unlock()
	d, err := s.open(ctx, dir)
	if err != nil {
		return failed(err)
	}
	items := slices.Collect(maps.Values(d.items))
	return func(yield func(client.Info, error) bool) {
		for _, it := range items {
			s.mu.Lock()
			info := it.info
			s.mu.Unlock()
			if !yield(info, nil) {
				return
			}
		}
	}
}

func (s *snapshot) prepare(ctx context.Context, at string) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	d, err := s.open(ctx, path.Dir(at))
	if err == nil {
		d.edited = true
	} else if errors.Is(err, syscall.ESTALE) {
		return syscall.ENOENT
	}
	return err
}

// edit calls change with the listing that holds at, which prepare has loaded,
// and where the view has at. It does nothing if that directory has been removed
// since.
func (s *snapshot) edit(at string, change func(dir *item, name, origin string)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	dir, origin := &s.root, "/"
	for rest := at[1:]; dir != nil && dir.folder != nil && dir.folder.view == s.view; {
		var name string
		name, rest, _ = strings.Cut(rest, "/")
		it := dir.folder.items[name]
		if origin = path.Join(origin, name); it != nil && it.origin != "" {
			origin = it.origin
		}
		// The folders above count as changed too, as they hold this one's times.
		dir.folder.edited = true
		if rest == "" {
			change(dir, name, origin)
			return
		}
		dir = it
	}
}

// set adds, replaces or (with nil) removes an entry of dir.
func (s *snapshot) set(dir *item, name string, it *item) {
	before := len(dir.folder.items)
	if it == nil {
		delete(dir.folder.items, name)
	} else {
		it.info.Name, dir.folder.items[name] = name, it
	}
	s.items += len(dir.folder.items) - before
}

func touch(dir *item) {
	now := time.Now()
	dir.info.ModTime, dir.info.ChangeTime = now, now
}

func (s *snapshot) put(at string, info client.Info) {
	s.edit(at, func(dir *item, name, _ string) {
		it := &item{info: info}
		if info.IsDir() {
			it.folder = &folder{items: map[string]*item{}, view: s.view, edited: true}
		}
		if dir.folder.items[name] == nil {
			touch(dir)
		}
		s.set(dir, name, it)
	})
}

func (s *snapshot) alter(at string, change func(*client.Info)) {
	s.edit(at, func(dir *item, name, _ string) {
		if it := dir.folder.items[name]; it != nil {
			change(&it.info)
		}
	})
}

func (s *snapshot) remove(at string) {
	s.edit(at, func(dir *item, name, _ string) {
		touch(dir)
		s.set(dir, name, nil)
	})
}

// move shows the entry under its new name before the old one goes, so that a
// concurrent reader never finds neither.
func (s *snapshot) move(from, to string) {
	var moved *item
	s.edit(from, func(dir *item, name, origin string) {
		if it := dir.folder.items[name]; it != nil {
			moved = &item{it.info, origin, it.folder}
		}
	})
	s.edit(to, func(dir *item, name, _ string) {
		touch(dir)
		s.set(dir, name, moved)
	})
	s.remove(from)
}
