//go:build linux

package writeback

import (
	"bytes"
	"context"
	"io/fs"
	"maps"
	"path"
	"slices"
	"strings"
	"time"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/access/vfs/meta"
	"forkguard.dev/forkguard/internal/access/vfs/source"
)

// A deferred change rests on a lease. If that is lost, or the mount dies, the change is
// sent again on condition that its paths still hold what they held when it was made.
// An append needs only its file: see append.go. See journal/a-log-for-deferred-changes.md.

// A record describes a deferred change so that it can be made again, by another process too.
type record struct {
	Action string   // in words, for the list of unsaved work
	Paths  []string // two for a rename
	dirs   []uint64 // the inode number of each path's directory
	before []entry  // what each path held
	after  entry    // what the last path holds afterwards
	Data   []byte   // the bytes of a write
	// Appended is how many of those came with O_APPEND, if that is all that the write has done.
	Appended  int64
	under     []uint64 // the numbers of its leases
	processes []uint32 // that made it
}

// sharesLease reports whether two changes may have been made under one lease. An earlier release did not log those.
func (r *record) sharesLease(other *record) bool {
	return len(r.under) == 0 || slices.ContainsFunc(r.under, func(lease uint64) bool { return slices.Contains(other.under, lease) })
}

// An entry is what a path holds. The zero value is nothing. The log has its fields by name.
type entry struct {
	Inode                       uint64
	Mode                        fs.FileMode
	UID, GID, Zone              uint32
	Modified, Accessed, Changed int64
	Xattrs                      map[string][]byte
}

func (e *entry) write(at string, content *client.Content, attr client.Attr) client.Change {
	return meta.WriteOf(at, content, attr, client.Info{Mode: e.Mode, UID: e.UID, GID: e.GID, Zone: e.Zone})
}

// newEntry describes info, which is nil for nothing.
func newEntry(info *client.Info) entry {
	if info == nil {
		return entry{}
	}
	return entry{
		Inode: meta.Inode(info), Mode: info.Mode, UID: info.UID, GID: info.GID, Zone: info.Zone, Xattrs: info.Xattrs,
		Modified: clampedNanos(info.ModTime), Accessed: clampedNanos(info.AccessTime), Changed: clampedNanos(info.ChangeTime),
	}
}

func clampedNanos(t time.Time) int64 { return int64(t.Sub(time.Unix(0, 0))) }

func (e *entry) exists() bool { return e.Inode != 0 }

// is reports whether two entries are one version. A directory's times change with its names, and do not count.
func (e *entry) is(other *entry) bool {
	sameOwner := e.UID == other.UID && e.GID == other.GID
	sameAttributes := e.Mode == other.Mode && sameOwner && maps.EqualFunc(e.Xattrs, other.Xattrs, bytes.Equal)
	return e.Inode == other.Inode && sameAttributes && (e.Mode.IsDir() || e.Changed == other.Changed)
}

func (e *entry) attr() client.Attr {
	xattrs := map[string][]byte{}
	maps.Copy(xattrs, e.Xattrs)
	return meta.AttrOf(client.Info{
		Mode: e.Mode, UID: e.UID, GID: e.GID, Xattrs: xattrs,
		ModTime: time.Unix(0, e.Modified), AccessTime: time.Unix(0, e.Accessed), ChangeTime: time.Unix(0, e.Changed),
	})
}

// attrSince leaves out the times that a change has not set. A directory's are no part of its condition, and may have moved on.
func (e *entry) attrSince(before *entry) client.Attr {
	attr := e.attr()
	if e.Modified == before.Modified {
		attr.ModTime = nil
	}
	if e.Accessed == before.Accessed {
		attr.AccessTime = nil
	}
	return attr
}

// infoAt returns what a tree has at a path, or nil.
func infoAt(ctx context.Context, tree source.Tree, at string) (*client.Info, error) {
	info, err := tree.Stat(ctx, at, false)
	if meta.IsMissing(err) {
		return nil, nil
	}
	return &info, err
}

// complete records what a change finds in a tree, and what it leaves there.
func (t *Ticket) complete(ctx context.Context, tree source.Tree, effects []Effect) error {
	t.dirs, t.before = nil, nil
	for _, at := range t.Paths {
		dir, err := infoAt(ctx, tree, path.Dir(at))
		if err != nil {
			return err
		}
		found, err := infoAt(ctx, tree, at)
		if err != nil {
			return err
		}
		t.dirs = append(t.dirs, newEntry(dir).Inode)
		t.before = append(t.before, newEntry(found))
		t.growth = growthOf(t.Action, found, t.bytes())
	}
	last := slices.IndexFunc(effects, func(e Effect) bool { return e.Path == t.Paths[len(t.Paths)-1] })
	t.after = newEntry(effects[last].Info)
	return nil
}

// remake returns the changes that r describes, with no condition. A write keeps any content that it
// still has, since open files and later changes know it by that hash.
func (r *record) remake(ctx context.Context, c *client.Client, content *client.Content) (_ []client.Change, err error) {
	at, attr := r.Paths[0], r.after.attr()
	if target, isSymlink := strings.CutPrefix(r.Action, ActionSymlink); isSymlink {
		return []client.Change{client.Symlink(at, target, attr)}, nil
	}
	switch r.Action {
	case ActionMkdir:
		return []client.Change{client.Mkdir(at, attr)}, nil
	case ActionSetAttr:
		return []client.Change{client.SetAttr(at, r.after.attrSince(&r.before[0]))}, nil
	case ActionRemove:
		return []client.Change{client.Remove(at)}, nil
	case actionRename:
		to := r.Paths[len(r.Paths)-1]
		return []client.Change{client.Rename(at, to), client.SetAttr(to, client.Attr{ChangeTime: attr.ChangeTime})}, nil
	}
	if content == nil {
		content, err = c.Seal(ctx, at, r.Data)
	}
	return []client.Change{r.after.write(at, content, attr)}, err
}

// A batchUpdate gathers the changes of some tickets.
type batchUpdate struct {
	client  *client.Client
	changes []client.Change
	firsts  []int           // of each ticket's own changes
	changed map[string]bool // the paths that those name
	checked map[string]bool // the directories that have a condition
}

func newBatchUpdate(ctx context.Context, c *client.Client, batch []*Ticket) (*batchUpdate, error) {
	u := &batchUpdate{client: c, changed: map[string]bool{}, checked: map[string]bool{"/": true}}
	for _, t := range batch {
		own := t.Changes
		if t.unleased {
			var err error
			if own, err = u.remake(ctx, t); err != nil {
				return nil, err
			}
		}
		u.firsts = append(u.firsts, len(u.changes))
		u.changes = append(u.changes, own...)
		for _, at := range t.Paths {
			u.changed[at] = true
		}
	}
	return u, nil
}

// remake returns the changes that t describes, and makes the update conditional on their paths.
func (u *batchUpdate) remake(ctx context.Context, t *Ticket) ([]client.Change, error) {
	for i := range t.Paths {
		if err := u.require(ctx, &t.record, i); err != nil {
			return nil, err
		}
	}
	return t.remake(ctx, u.client, t.Content)
}

// require makes the update conditional on one of a record's paths, and its directory, being as they
// were. What an earlier change of the same update has left needs no condition.
func (u *batchUpdate) require(ctx context.Context, r *record, i int) error {
	at, dir := r.Paths[i], path.Dir(r.Paths[i])
	conflict := &client.Error{Op: "save", Path: at, Err: client.ErrConflict}
	if !u.changed[dir] && !u.checked[dir] {
		found, err := infoAt(ctx, source.Fresh(u.client), dir)
		if err != nil {
			return err
		}
		if found == nil || meta.Inode(found) != r.dirs[i] {
			return conflict
		}
		u.changes = append(u.changes, client.Check(dir).IfID(found.ID))
		u.checked[dir] = true
	}
	if u.changed[at] {
		return nil
	}
	check := client.Check(at).IfAbsent()
	if r.before[i].exists() || r.Appended > 0 {
		found, err := infoAt(ctx, source.Fresh(u.client), at)
		if err != nil {
			return err
		}
		if now := newEntry(found); !now.is(&r.before[i]) {
			return conflict
		}
		if found != nil {
			check = client.Check(at).IfVersion(found.Version)
		}
	}
	u.changes = append(u.changes, check)
	return nil
}
