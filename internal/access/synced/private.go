package synced

import (
	"cmp"
	"context"
	"fmt"
	"path"
	"slices"
	"strings"
	"time"

	"forkguard.dev/forkguard/internal/access/synced/plan"
	"forkguard.dev/forkguard/internal/sys/fileid"
)

// A local folder does not show who may read it. So a sync stops where it would take a private directory's files
// for new ones of an open directory. The record has the saved paths of the private directories, and keeps them when it forgets the rest.

// isPrivate reports whether a saved path is that of a directory with readers of its own. It asks no server.
func (r *run) isPrivate(ctx context.Context, dir string) (bool, error) {
	outside, err := r.client.ZoneOf(ctx, dir)
	if err != nil {
		return false, err
	}
	inside, err := r.client.ZoneOf(ctx, path.Join(dir, "_"))
	return inside != outside, err
}

// notePrivate is told of each directory that is listed. For the top it looks at those above too.
func (r *run) notePrivate(ctx context.Context, dir string) error {
	for isTop := dir == r.top; dir != "/"; dir = path.Dir(dir) {
		isPrivate, err := r.isPrivate(ctx, dir)
		if isPrivate {
			r.record.addPrivate(dir)
		}
		if err != nil || !isTop {
			return err
		}
	}
	return nil
}

// checkStillPrivate fails if the folder has a directory whose rule is gone, as after servers have gone back to a backup.
func (r *run) checkStillPrivate(ctx context.Context) error {
	for dir := range r.record.private {
		isPrivate, err := r.isPrivate(ctx, dir)
		if isPrivate || err != nil { // A device that may not look there cannot save there.
			continue
		}
		name, isBelow := strings.CutPrefix(dir, strings.TrimSuffix(r.top, "/")+"/")
		if _, err := r.root.Lstat(name); isBelow && err != nil {
			delete(r.record.private, dir)
			r.record.isDirty = true
		} else if !isBelow || !r.isExcluded(name) {
			return fmt.Errorf("%s had readers of its own, and has none now, so nothing was changed: "+
				"have an administrator set its rule again, or give --anew to let others read it", dir)
		}
	}
	return nil
}

func (r *run) isExcluded(dir string) bool {
	return dir != "." && (r.Exclude.Match(dir, true) || r.isExcluded(path.Dir(dir)))
}

// checkPrivateStays fails if a private directory has left its place here. It cannot move there, so its files would be saved anew, for other readers.
func (r *run) checkPrivateStays(ctx context.Context, dir *plan.Entry, prefix string) error {
	for _, e := range dir.Children {
		local := e.Now[plan.Local].Kind
		if e.Agreed[plan.Saved].Kind != plan.Dir || e.Now[plan.Saved].Kind != plan.Dir || local == plan.Excluded || local == plan.Unknown {
			continue
		}
		name := prefix + e.Name
		if local != plan.Dir {
			if isPrivate, err := r.isPrivate(ctx, r.remote(name)); err != nil {
				return err
			} else if isPrivate {
				return fmt.Errorf("%s is gone, but %s has readers of its own and cannot be moved or removed, so nothing was changed: "+
					"move it back, or delete its files everywhere in the folder and exclude it", r.local(name), r.remote(name))
			}
		}
		if err := r.checkPrivateStays(ctx, e, name+"/"); err != nil {
			return err
		}
	}
	return nil
}

// privateDirs yields the paths and the entries of the private directories below the top.
func (r *run) privateDirs(yield func(string, *plan.Entry) bool) {
	for dir := range r.record.private {
		name, isBelow := strings.CutPrefix(dir, strings.TrimSuffix(r.top, "/")+"/")
		e := r.record.top
		for part := range strings.SplitSeq(name, "/") {
			if e != nil {
				e = e.Child(part)
			}
		}
		if isBelow && e != nil && !yield(name, e) {
			return
		}
	}
}

// leavesPrivate reports whether a file would get other readers by going from one path to another.
func (r *run) leavesPrivate(from, to string) bool {
	for dir := range r.record.private {
		if strings.HasPrefix(r.remote(from), dir+"/") && !strings.HasPrefix(r.remote(to), dir+"/") {
			return true
		}
	}
	return false
}

// dirID returns the inode of a local directory, or 0. The agreed Mark of a private one has that as its ID.
func (r *run) dirID(name string) uint64 {
	info, err := r.root.Lstat(name)
	if err != nil {
		return 0
	}
	return fileid.StatOf(info).Inode
}

// notePrivateIDs keeps the IDs that are known, unless checkNoneLeavesPrivate has just found no harm in their change.
func (r *run) notePrivateIDs(renews bool) {
	for name, e := range r.privateDirs {
		agreed := &e.Agreed[plan.Local]
		if agreed.Kind != plan.Dir || agreed.Mark.ID != 0 && !renews {
			continue
		}
		if id := r.dirID(name); id != agreed.Mark.ID && id != 0 {
			agreed.Mark.ID, r.record.isDirty = id, true
		}
	}
}

// checkNoneLeavesPrivate fails if a private directory, or a file of one, has turned up elsewhere, as when it is moved aside and another gets its name.
func (r *run) checkNoneLeavesPrivate(steps []plan.Step) error {
	if len(r.record.private) == 0 {
		return nil
	}
	arrivals := arrivalsOf(steps)
	for name, e := range r.privateDirs {
		if moved := cmp.Or(r.movedDir(name, e, arrivals), r.movedFile(e, name+"/", arrivals)); moved != "" {
			return fmt.Errorf("%s has come from %s, which has readers of its own, so nothing was changed: "+
				"move it back, or out of the folder, or replace it by a copy to let others read it", r.local(moved), r.local(name))
		}
	}
	return nil
}

// arrivals are the paths of the local files that are about to be saved, by their identityOf and by their looksOf.
type arrivals map[plan.Mark][]string

func arrivalsOf(steps []plan.Step) arrivals {
	all := arrivals{}
	for _, s := range steps {
		now, agreed := s.Entry.Now[plan.Local], s.Entry.Agreed[plan.Local]
		isSent := s.Op == plan.Copy && s.To == plan.Saved || s.Op == plan.Compare || s.Op == plan.MoveAside
		if isSent && now.Kind == plan.File && identityOf(now) != identityOf(agreed) {
			looks := looksOf(now.Mark.Size, timeOf(now.Mark))
			all[identityOf(now)], all[looks] = append(all[identityOf(now)], s.Path), append(all[looks], s.Path)
		}
	}
	return all
}

// identityOf returns what a local file keeps when it is moved. Its inode alone may be given to the next file.
func identityOf(s plan.State) plan.Mark {
	return plan.Mark{ID: s.Mark.ID, Size: s.Mark.Size, ModTime: s.Mark.ModTime}
}

// looksOf returns what a local file shares with its saved version, for when no record ties the two.
func looksOf(size int64, modTime time.Time) plan.Mark {
	return plan.Mark{Size: size, ModTime: modTime.Unix(), Flag: true}
}

// movedDir returns the path outside itself at which a private directory now holds one of the arrivals, or "".
func (r *run) movedDir(name string, e *plan.Entry, arrivals arrivals) string {
	id := e.Agreed[plan.Local].Mark.ID
	if e.Agreed[plan.Local].Kind != plan.Dir || id == 0 || len(arrivals) == 0 || r.dirID(name) == id {
		return ""
	}
	seen := map[string]bool{".": true}
	for _, files := range arrivals {
		for _, file := range files {
			for dir := path.Dir(file); !seen[dir]; dir = path.Dir(dir) {
				if seen[dir] = true; !strings.HasPrefix(dir, name+"/") && r.dirID(dir) == id {
					return dir
				}
			}
		}
	}
	return ""
}

// movedFile returns a path without the prefix at which a file from at or below e has arrived, or "".
func (r *run) movedFile(e *plan.Entry, prefix string, arrivals arrivals) string {
	isOutside := func(name string) bool { return !strings.HasPrefix(name, prefix) }
	var suspects []string
	if agreed := e.Agreed[plan.Local]; agreed.Kind == plan.File {
		suspects = arrivals[identityOf(agreed)]
	} else if agreed.Kind == plan.None && e.Now[plan.Saved].Kind == plan.File {
		saved := r.saved.info(e)
		suspects = slices.DeleteFunc(slices.Clone(arrivals[looksOf(saved.Size, saved.ModTime)]), func(name string) bool { return path.Base(name) != e.Name })
	}
	if i := slices.IndexFunc(suspects, isOutside); i >= 0 {
		return suspects[i]
	}
	for _, child := range e.Children {
		if name := r.movedFile(child, prefix, arrivals); name != "" {
			return name
		}
	}
	return ""
}
