package synced

import (
	"context"
	"fmt"
	"maps"
	"path"
	"strings"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/access/synced/plan"
)

// A local folder does not show who may read it. So a sync stops where it would take a private directory's files
// for new ones of an open directory. The record has the saved paths of the private directories, and keeps them when it forgets the rest.

// inside returns a path that has the rules of a directory's entries. One that is too deep for any stands for itself.
func inside(dir string) string {
	if strings.Count(dir, "/") >= client.MaxDepth {
		return dir
	}
	return path.Join(dir, "_")
}

// isPrivate reports whether a saved path is that of a directory with readers of its own. It asks no server.
func (r *run) isPrivate(ctx context.Context, dir string) (bool, error) {
	entry := inside(dir)
	if rest, isAbove := strings.CutPrefix(r.top, dir+"/"); isAbove { // A job's token knows only the names on its way.
		next, _, _ := strings.Cut(rest, "/")
		entry = dir + "/" + next
	}
	outer, err := r.client.ZoneOf(ctx, dir)
	if err != nil {
		return false, err
	}
	inner, err := r.client.ZoneOf(ctx, entry)
	return err == nil && inner != outer, err
}

// notePrivate is told of each saved directory that a run meets. For the top it looks at those above too.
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

// relative returns the path from the top of a saved one that is below it.
func (r *run) relative(dir string) (name string, isBelow bool) {
	return strings.CutPrefix(dir, strings.TrimSuffix(r.top, "/")+"/")
}

// checkStillPrivate fails if the folder has a directory whose rule is gone, as after servers have gone back to a backup.
// One that the folder lacks is retired, but counts as private until the run has seen where its files are.
func (r *run) checkStillPrivate(ctx context.Context) error {
	for dir := range r.record.private {
		isPrivate, err := r.isPrivate(ctx, dir)
		if isPrivate || err != nil { // A device that may not look there cannot save there.
			continue
		}
		name, isBelow := r.relative(dir)
		if isBelow && r.isMissing(name) {
			r.retired, r.record.isDirty = append(r.retired, dir), true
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

// leftPrivate returns the private directory that an entry leaves by going from one path to another, or "".
func (r *run) leftPrivate(from, to string) string {
	return client.LeftPrivate(maps.Keys(r.record.private), r.remote(from), r.remote(to))
}
