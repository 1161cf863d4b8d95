//go:build linux

package writeback

import (
	"context"
	"maps"
	"path"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/access/vfs/meta"
	"forkguard.dev/forkguard/internal/access/vfs/source"
)

// An overlay shows the effects of queued changes, each until the last change to
// its path has been saved. It is guarded by queue.mu.
type overlay struct {
	entries map[string]map[string]overlaid // by directory and name
	newDirs map[string]*Ticket             // whose making is queued, so entries has all that they hold
	files   map[[32]byte]*Ticket           // by Tree, since the servers may not have their bytes yet
	// ids has those of the entries that have lately been saved, by their inode numbers. A change
	// that was planned before that has an effect with no ID.
	ids map[uint64]uint64
}

// identified returns an effect's entry, with its ID if that is known by now.
func (o *overlay) identified(info *client.Info) *client.Info {
	if info == nil || info.ID != 0 {
		return info
	}
	known := *info
	known.ID = o.ids[meta.Inode(info)]
	return &known
}

// noteIDs comes when some changes have been saved, before any node learns its ID from them.
func (q *Queue) noteIDs(batch []*Ticket) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.overlay.ids == nil {
		q.overlay.ids = map[uint64]uint64{}
	}
	for _, t := range batch {
		if t.Created != nil {
			q.overlay.ids[t.after.Inode] = t.id
		}
	}
}

// An Effect is what a change leaves at a path: an entry, or nothing if info is nil.
type Effect struct {
	Path string
	Info *client.Info
	// IsTouch is set for a directory whose times move, as one of its names changes.
	IsTouch bool
}

type overlaid struct {
	info *client.Info
	by   *Ticket
}

func (o *overlay) add(t *Ticket, effects []Effect) {
	if o.entries == nil {
		o.entries = map[string]map[string]overlaid{}
		o.newDirs = map[string]*Ticket{}
		o.files = map[[32]byte]*Ticket{}
	}
	for _, e := range effects {
		dir := path.Dir(e.Path)
		if o.entries[dir] == nil {
			o.entries[dir] = map[string]overlaid{}
		}
		o.entries[dir][path.Base(e.Path)] = overlaid{info: e.Info, by: t}
	}
	if t.Action == ActionMkdir {
		o.newDirs[t.Paths[0]] = t
	}
	if t.File != nil {
		o.files[t.File.Info().Tree] = t
	}
}

// remove stops showing what a change did to its paths, and to their directories' times.
func (o *overlay) remove(t *Ticket) {
	for _, at := range t.Paths {
		o.removeEntry(at, t)
		o.removeEntry(path.Dir(at), t)
	}
	if o.newDirs[t.Paths[0]] == t {
		delete(o.newDirs, t.Paths[0])
	}
	if t.File != nil && o.files[t.File.Info().Tree] == t {
		delete(o.files, t.File.Info().Tree)
	}
}

func (o *overlay) removeEntry(at string, t *Ticket) {
	dir := path.Dir(at)
	entries := o.entries[dir]
	if name := path.Base(at); entries[name].by == t {
		delete(entries, name)
	}
	if len(entries) == 0 {
		delete(o.entries, dir)
	}
}

// find returns what the overlay has at a path, if that does not depend on what is saved.
func (o *overlay) find(at string) (info client.Info, known bool, err error) {
	dir := path.Dir(at)
	entry, known := o.entries[dir][path.Base(at)]
	if entry.info != nil {
		return *o.identified(entry.info), true, nil
	}
	parent, parentKnown := o.entries[path.Dir(dir)][path.Base(dir)]
	if parentKnown && (parent.info == nil || !parent.info.IsDir()) {
		return info, true, client.ErrNotDir
	}
	return info, known || o.newDirs[dir] != nil, client.ErrNotExist
}

// UnsavedContent returns the content with a hash if that is still in the queue, or nil.
func (q *Queue) UnsavedContent(tree [32]byte) *client.Content {
	if q == nil {
		return nil
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	if t := q.overlay.files[tree]; t != nil {
		return t.Content
	}
	return nil
}

// Decides reports whether the queued changes say what is at a path.
func (q *Queue) Decides(at string) bool {
	if q == nil {
		return false
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	_, known, _ := q.overlay.find(at)
	return known
}

// withOverlay is a source that shows the queued changes on top of the saved tree.
// It asks for that tree only after it has looked at the overlay, so that it
// cannot miss a change which is saved in between.
type withOverlay struct {
	queue *Queue
	saved func() source.Tree
}

// look calls do with the overlay, at a moment when that is right. do reports whether the overlay had anything to say.
func (s withOverlay) look(ctx context.Context, do func(*overlay) bool) error {
	q := s.queue
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.await(ctx, func() bool { return !do(&q.overlay) || !q.isUnsettled() })
}

func (s withOverlay) Stat(ctx context.Context, at string, fetch bool) (client.Info, error) {
	var info client.Info
	var known bool
	var refusal error
	err := s.look(ctx, func(o *overlay) bool {
		info, known, refusal = o.find(at)
		return known
	})
	if err != nil {
		return client.Info{}, err
	}
	if known {
		return info, refusal
	}
	return s.saved().Stat(ctx, at, fetch)
}

func (s withOverlay) StatIn(ctx context.Context, at string, fetch bool) (dir, info client.Info, err error) {
	var known bool
	err = s.look(ctx, func(o *overlay) bool {
		_, known, _ = o.find(at)
		return known
	})
	if err != nil {
		return dir, info, err
	}
	if !known {
		return s.saved().StatIn(ctx, at, fetch)
	}
	// The lease keeps the directory in place, even one that is above it.
	if above := path.Dir(at); above != "/" && !s.queue.Decides(above) {
		if dir, ok := s.queue.client.Ancestor(above); ok {
			info, err = s.Stat(ctx, at, fetch)
			return dir, info, err
		}
	}
	return source.StatApart(ctx, s, at, fetch)
}

func (s withOverlay) List(ctx context.Context, dir string, each func(client.Info) bool) (client.Info, error) {
	var queued map[string]overlaid
	var isNew bool
	err := s.look(ctx, func(o *overlay) bool {
		queued = maps.Clone(o.entries[dir])
		isNew = o.newDirs[dir] != nil
		return isNew || len(queued) > 0
	})
	if err != nil {
		return client.Info{}, err
	}
	more := true
	for _, entry := range queued {
		more = more && (entry.info == nil || each(*entry.info))
	}
	if isNew || !more {
		return s.Stat(ctx, dir, false)
	}
	return s.saved().List(ctx, dir, func(info client.Info) bool {
		_, replaced := queued[info.Name]
		return replaced || each(info)
	})
}
