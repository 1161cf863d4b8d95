//go:build linux

package mount

import (
	"bytes"
	"context"
	"io/fs"
	"maps"
	"math"
	"path"
	"slices"
	"strings"
	"time"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/core/codec"
)

// A deferred change rests on a lease. If that is lost, or the mount dies, the change is
// sent again on condition that its paths still hold what they held when it was made.
// See journal/a-log-for-deferred-changes.md.

// A record describes a deferred change so that it can be made again, by another process too.
type record struct {
	action string   // in words, for the list of unsaved work
	paths  []string // two for a rename
	dirs   []uint64 // the inode number of each path's directory
	before []entry  // what each path held
	after  entry    // what the last path holds afterwards
	data   []byte   // the bytes of a write
}

// An entry is what a path holds. The zero value is nothing.
type entry struct {
	inode                       uint64
	mode                        fs.FileMode
	uid, gid, zone              uint32
	modified, accessed, changed int64
	xattrs                      []xattr
}

type xattr struct {
	name  string
	value []byte
}

// newEntry describes info, which is nil for nothing.
func newEntry(info *client.Info) entry {
	if info == nil {
		return entry{}
	}
	e := entry{
		inode: inode(info), mode: info.Mode, uid: info.UID, gid: info.GID, zone: info.Zone,
		modified: clampedNanos(info.ModTime), accessed: clampedNanos(info.AccessTime), changed: clampedNanos(info.ChangeTime),
	}
	for _, name := range slices.Sorted(maps.Keys(info.Xattrs)) {
		e.xattrs = append(e.xattrs, xattr{name, info.Xattrs[name]})
	}
	return e
}

func clampedNanos(t time.Time) int64 { return int64(t.Sub(time.Unix(0, 0))) }

func (e *entry) exists() bool { return e.inode != 0 }

// is reports whether two entries are one version. A directory's times change with its names, and do not count.
func (e *entry) is(other *entry) bool {
	sameXattr := func(a, b xattr) bool { return a.name == b.name && bytes.Equal(a.value, b.value) }
	sameOwner := e.uid == other.uid && e.gid == other.gid
	sameAttributes := e.mode == other.mode && sameOwner && slices.EqualFunc(e.xattrs, other.xattrs, sameXattr)
	return e.inode == other.inode && sameAttributes && (e.mode.IsDir() || e.changed == other.changed)
}

func (e *entry) attr() client.Attr {
	xattrs := map[string][]byte{}
	for _, x := range e.xattrs {
		xattrs[x.name] = x.value
	}
	return attrOf(client.Info{
		Mode: e.mode, UID: e.uid, GID: e.gid, Xattrs: xattrs,
		ModTime: time.Unix(0, e.modified), AccessTime: time.Unix(0, e.accessed), ChangeTime: time.Unix(0, e.changed),
	})
}

// Code writes or reads a record for the log.
func (r *record) Code(c *codec.Coder) {
	const maxPaths, maxText = 2, math.MaxInt32
	c.String(&r.action, maxText)
	codec.Each(c, &r.paths, maxPaths, func(c *codec.Coder, at *string) { c.String(at, maxText) })
	codec.Each(c, &r.dirs, maxPaths, codec.Uint)
	codec.List(c, &r.before, maxPaths)
	r.after.Code(c)
	c.Bytes(&r.data, draftMemory)
	if len(r.paths) == 0 || len(r.dirs) != len(r.paths) || len(r.before) != len(r.paths) {
		c.Fail("a change lacks a path, or what that held")
	}
}

// Code writes or reads an entry for the log.
func (e *entry) Code(c *codec.Coder) {
	codec.Uint(c, &e.inode)
	codec.Uint(c, &e.mode)
	codec.Uint(c, &e.uid)
	codec.Uint(c, &e.gid)
	codec.Uint(c, &e.zone)
	codec.Int(c, &e.modified)
	codec.Int(c, &e.accessed)
	codec.Int(c, &e.changed)
	codec.Each(c, &e.xattrs, client.MaxXattrs, func(c *codec.Coder, x *xattr) {
		c.String(&x.name, client.MaxXattrs)
		c.Bytes(&x.value, client.MaxXattrs)
	})
}

// infoAt returns what a tree has at a path, or nil.
func infoAt(ctx context.Context, tree source, at string) (*client.Info, error) {
	info, err := tree.stat(ctx, at, false)
	if isMissing(err) {
		return nil, nil
	}
	return &info, err
}

// complete records what a change finds in a tree, and what it leaves there.
func (r *record) complete(ctx context.Context, tree source, effects []effect) error {
	r.dirs, r.before = nil, nil
	for _, at := range r.paths {
		dir, err := infoAt(ctx, tree, path.Dir(at))
		if err != nil {
			return err
		}
		found, err := infoAt(ctx, tree, at)
		if err != nil {
			return err
		}
		r.dirs = append(r.dirs, newEntry(dir).inode)
		r.before = append(r.before, newEntry(found))
	}
	last := slices.IndexFunc(effects, func(e effect) bool { return e.path == r.paths[len(r.paths)-1] })
	r.after = newEntry(effects[last].info)
	return nil
}

// remake returns the changes that r describes, with no condition.
func (r *record) remake(ctx context.Context, c *client.Client) ([]client.Change, error) {
	at, attr := r.paths[0], r.after.attr()
	if target, isSymlink := strings.CutPrefix(r.action, actionSymlink); isSymlink {
		return []client.Change{client.Symlink(at, target, attr)}, nil
	}
	switch r.action {
	case actionMkdir:
		return []client.Change{client.Mkdir(at, attr)}, nil
	case actionSetAttr:
		return []client.Change{client.SetAttr(at, attr)}, nil
	case actionRemove:
		return []client.Change{client.Remove(at)}, nil
	case actionRename:
		to := r.paths[len(r.paths)-1]
		return []client.Change{client.Rename(at, to), client.SetAttr(to, client.Attr{ChangeTime: attr.ChangeTime})}, nil
	}
	content, err := c.Seal(ctx, at, r.data)
	return []client.Change{client.Write(at, content, attr).FromZone(r.after.zone)}, err
}

// A batchUpdate gathers the changes of some tickets.
type batchUpdate struct {
	client  *client.Client
	changes []client.Change
	firsts  []int           // of each ticket's own changes
	changed map[string]bool // the paths that those name
	checked map[string]bool // the directories that have a condition
}

func newBatchUpdate(ctx context.Context, c *client.Client, batch []*ticket) (*batchUpdate, error) {
	u := &batchUpdate{client: c, changed: map[string]bool{}, checked: map[string]bool{"/": true}}
	for _, t := range batch {
		own := t.changes
		if t.unleased {
			var err error
			if own, err = t.remake(ctx, c); err != nil {
				return nil, err
			}
			for i := range t.paths {
				if err := u.require(ctx, &t.record, i); err != nil {
					return nil, err
				}
			}
		}
		u.firsts = append(u.firsts, len(u.changes))
		u.changes = append(u.changes, own...)
		for _, at := range t.paths {
			u.changed[at] = true
		}
	}
	return u, nil
}

// require makes the update conditional on one of a record's paths, and its directory, being as they
// were. What an earlier change of the same update has left needs no condition.
func (u *batchUpdate) require(ctx context.Context, r *record, i int) error {
	at, dir := r.paths[i], path.Dir(r.paths[i])
	conflict := &client.Error{Op: "save", Path: at, Err: client.ErrConflict}
	if !u.changed[dir] && !u.checked[dir] {
		found, err := infoAt(ctx, fresh{u.client}, dir)
		if err != nil {
			return err
		}
		if found == nil || inode(found) != r.dirs[i] {
			return conflict
		}
		u.changes = append(u.changes, client.Check(dir).IfID(found.ID))
		u.checked[dir] = true
	}
	if u.changed[at] {
		return nil
	}
	if !r.before[i].exists() {
		u.changes = append(u.changes, client.Check(at).IfAbsent())
		return nil
	}
	found, err := infoAt(ctx, fresh{u.client}, at)
	if err != nil {
		return err
	}
	if now := newEntry(found); !now.is(&r.before[i]) {
		return conflict
	}
	u.changes = append(u.changes, client.Check(at).IfVersion(found.Version))
	return nil
}
