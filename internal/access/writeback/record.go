//go:build linux

package writeback

import (
	"bytes"
	"context"
	"errors"
	"io"
	"io/fs"
	"maps"
	"path"
	"slices"
	"strings"
	"syscall"
	"time"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/access/vfs/meta"
	"forkguard.dev/forkguard/internal/access/vfs/source"
)

// A deferred change rests on a lease. If that is lost, or the mount dies, the change is
// sent again on condition that its paths still hold what they held when it was made.
// An append needs only its file, and goes to the end of the newest version.
// See journal/a-log-for-deferred-changes.md.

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

// infoAt returns what a tree has at a path, or nil.
func infoAt(ctx context.Context, tree source.Tree, at string) (*client.Info, error) {
	info, err := tree.Stat(ctx, at, false)
	if meta.IsMissing(err) {
		return nil, nil
	}
	return &info, err
}

// complete records what a change finds in a tree, and what it leaves there.
func (r *record) complete(ctx context.Context, tree source.Tree, effects []Effect) error {
	r.dirs, r.before = nil, nil
	for _, at := range r.Paths {
		dir, err := infoAt(ctx, tree, path.Dir(at))
		if err != nil {
			return err
		}
		found, err := infoAt(ctx, tree, at)
		if err != nil {
			return err
		}
		r.dirs = append(r.dirs, newEntry(dir).Inode)
		r.before = append(r.before, newEntry(found))
	}
	last := slices.IndexFunc(effects, func(e Effect) bool { return e.Path == r.Paths[len(r.Paths)-1] })
	r.after = newEntry(effects[last].Info)
	return nil
}

// remake returns the changes that r describes, with no condition.
func (r *record) remake(ctx context.Context, c *client.Client) ([]client.Change, error) {
	at, attr := r.Paths[0], r.after.attr()
	if target, isSymlink := strings.CutPrefix(r.Action, ActionSymlink); isSymlink {
		return []client.Change{client.Symlink(at, target, attr)}, nil
	}
	switch r.Action {
	case ActionMkdir:
		return []client.Change{client.Mkdir(at, attr)}, nil
	case ActionSetAttr:
		return []client.Change{client.SetAttr(at, attr)}, nil
	case ActionRemove:
		return []client.Change{client.Remove(at)}, nil
	case actionRename:
		to := r.Paths[len(r.Paths)-1]
		return []client.Change{client.Rename(at, to), client.SetAttr(to, client.Attr{ChangeTime: attr.ChangeTime})}, nil
	}
	content, err := c.Seal(ctx, at, r.Data)
	return []client.Change{r.after.write(at, content, attr)}, err
}

// A batchUpdate gathers the changes of some tickets.
type batchUpdate struct {
	client  *client.Client
	changes []client.Change
	firsts  []int           // of each ticket's own changes
	changed map[string]bool // the paths that those name
	checked map[string]bool // the directories that have a condition
	rival   uint64          // the inode number of the file that an append goes to instead of creating one, or 0
}

func newBatchUpdate(ctx context.Context, c *client.Client, batch []*Ticket) (*batchUpdate, error) {
	u := &batchUpdate{client: c, changed: map[string]bool{}, checked: map[string]bool{"/": true}}
	for _, t := range batch {
		own := t.Changes
		if t.unleased {
			var err error
			own, err = u.remake(ctx, &t.record)
			if errors.Is(err, client.ErrConflict) && t.Appended > 0 && len(batch) == 1 {
				own, err = u.appendAgain(ctx, &t.record)
			}
			if err != nil {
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

// remake returns the changes that r describes, and makes the update conditional on their paths.
func (u *batchUpdate) remake(ctx context.Context, r *record) ([]client.Change, error) {
	for i := range r.Paths {
		if err := u.require(ctx, r, i); err != nil {
			return nil, err
		}
	}
	return r.remake(ctx, u.client)
}

// appendAgain returns the change that puts r's appended bytes after what another machine has saved in the same file.
// If r has created the file, that is whichever has its name in the same directory.
func (u *batchUpdate) appendAgain(ctx context.Context, r *record) ([]client.Change, error) {
	c, at := u.client, r.Paths[0]
	dir, found, err := source.StatApart(ctx, source.Fresh(c), at, true)
	if err != nil {
		return nil, err
	}
	isSameFile := meta.Inode(&found) == r.before[0].Inode
	isRival := !r.before[0].exists() && meta.Inode(&dir) == r.dirs[0]
	if !isSameFile && !isRival || meta.FileType(&found) != syscall.S_IFREG || found.Mode&(fs.ModeSetuid|fs.ModeSetgid) != 0 {
		return nil, &client.Error{Op: "save", Path: at, Err: client.ErrConflict}
	}
	if isRival {
		u.rival = meta.Inode(&found)
	}
	added := client.Extent{Start: found.Size, End: found.Size + r.Appended}
	newest := c.OpenInfo(found)
	content, err := newest.Rewrite(ctx, at, client.Edit{
		Size: added.End, Kept: added.Start, Written: []client.Extent{added},
		Bytes: longerFile{ctx, newest, r.Data[int64(len(r.Data))-r.Appended:]},
	})
	counts := meta.SaveCountsOf(&found).WithAppend(r.Appended)
	attr := client.Attr{Xattrs: meta.XattrEdits{meta.SavesXattr: counts.Encode()}.ApplyTo(found.Xattrs)}
	return []client.Change{r.after.write(at, content, attr).IfVersion(found.Version)}, err
}

// A longerFile reads a saved version with some bytes after it.
type longerFile struct {
	ctx   context.Context
	saved *client.File
	added []byte
}

func (f longerFile) ReadAt(p []byte, off int64) (int, error) {
	size, err := f.saved.ReadAt(f.ctx, p, off)
	if err != io.EOF {
		return size, err
	}
	more, err := bytes.NewReader(f.added).ReadAt(p[size:], off+int64(size)-f.saved.Info().Size)
	return size + more, err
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
