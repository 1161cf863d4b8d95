package synced

import (
	"crypto/rand"
	"errors"
	"path"
	"slices"
	"time"

	"forkguard.dev/forkguard/internal/access/synced/plan"
	"forkguard.dev/forkguard/internal/access/transfer"
)

// A colleague may change only the case of a name, and many disks take both spellings for one.

// splitRespelled parts the local removals whose names a new entry may need from the others.
func splitRespelled(removals, makes []*plan.Step) (early, late []*plan.Step) {
	needed := map[string]bool{}
	for i := 0; i < len(makes) && len(removals) > 0; i++ {
		if s := makes[i]; s.Entry.Now[plan.Local].Kind == plan.None {
			needed[foldLast(s.Path)] = true
		}
	}
	for _, s := range removals {
		isNeeded := false
		for name := s.Path; name != "." && !isNeeded && len(needed) > 0; name = path.Dir(name) {
			isNeeded = needed[foldLast(name)]
		}
		if isNeeded {
			early = append(early, s)
		} else {
			late = append(late, s)
		}
	}
	return early, late
}

func foldLast(name string) string { return path.Dir(name) + "/" + transfer.Fold(path.Base(name)) }

// nameMemory is longer than the kernel remembers that it has found a name on a FUSE disk.
const nameMemory = 2 * time.Second

// respell is for a new directory whose name the disk takes for another's. If that one stays only for what is excluded, it gets the new name.
func (r *round) respell(s *plan.Step) {
	r.record.mu.Lock()
	dir := r.record.top
	if parent := path.Dir(s.Path); parent != "." {
		dir = r.record.find(parent)
	}
	i := slices.IndexFunc(dir.Children, func(e *plan.Entry) bool {
		isLeft := e.Now[plan.Local].Kind == plan.Dir && e.Now[plan.Saved].Kind == plan.None
		return isLeft && transfer.Fold(e.Name) == transfer.Fold(s.Entry.Name) && r.isAllExcludedAt(s.Path, e)
	})
	old := ""
	if i >= 0 {
		old = path.Join(path.Dir(s.Path), dir.Children[i].Name)
	}
	r.record.mu.Unlock()
	if old == "" || r.checkAlarm() != nil {
		return
	}
	err := r.onDisk(func() error {
		return r.changeIn(path.Dir(old), func() error { // Some disks do nothing if both names are one.
			between := path.Join(path.Dir(old), transfer.PartialPrefix+rand.Text())
			if err := r.root.Rename(old, between); err != nil {
				return err
			}
			for began := time.Now(); !r.isMissing(s.Path) && time.Since(began) < nameMemory; {
				time.Sleep(nameMemory / 20)
			}
			if err := r.root.Rename(between, s.Path); err != nil {
				return errors.Join(err, r.root.Rename(between, old))
			}
			return nil
		})
	})
	if err == nil {
		r.record.touch(old)
		r.planAgain()
	}
}

// isAllExcludedAt reports whether a local directory holds no file or symlink that would be synced if it were at a path.
func (r *run) isAllExcludedAt(name string, dir *plan.Entry) bool {
	return !slices.ContainsFunc(dir.Children, func(e *plan.Entry) bool {
		switch below := name + "/" + e.Name; e.Now[plan.Local].Kind {
		case plan.None:
			return false
		case plan.Dir:
			return !r.isAllExcludedAt(below, e)
		case plan.Excluded:
			return !isReserved(e.Name) && !r.Exclude.Match(below, false) && !r.isExcludedDir(below)
		}
		return true
	})
}

func (r *run) isExcludedDir(name string) bool {
	info, err := r.root.Lstat(name)
	return err == nil && info.IsDir() && r.Exclude.Match(name, true)
}
