package transfer

import (
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"forkguard.dev/forkguard/internal/sys/fileid"
)

// A local file has no history, so a get deletes only a version that was there when it began.

// takeStock records what is below a folder, before anything is fetched. Errors are left to deleteEntry.
func (g *getter) takeStock(local string, began time.Time, each func(func() error)) {
	if onDisk(g.observer, func() error { return checkFolderIsNotPrivate(g.path(local)) }) != nil {
		return
	}
	names, _ := fromDisk(g.observer, func() ([]string, error) { return readNames(g.root, local) })
	for _, name := range names {
		below := filepath.Join(local, name)
		info := g.deletable(below)
		if info == nil || !info.IsDir() && hasChangedSince(info, began) {
			continue
		}
		if g.stock.Store(below, info); info.IsDir() {
			each(func() error { g.takeStock(below, began, each); return nil })
		}
	}
}

// takeStockIfHidden is for a folder that has just been opened to its owner, who could neither list it nor save in it before.
func (g *getter) takeStockIfHidden(local string, before fs.FileInfo) {
	if g.Delete && before.Mode()&0o500 != 0o500 {
		g.takeStock(local, time.Now(), func(step func() error) { step() })
	}
}

// hasChangedSince finds a file that is saved while stock is being taken. A time in the future is that of another clock.
func hasChangedSince(info fs.FileInfo, began time.Time) bool {
	changed := time.Unix(0, fileid.StatOf(info).ChangeTime)
	return changed.After(began) && !changed.After(time.Now())
}

// deletable describes an entry, unless it is gone, excluded or no part of the tree.
func (g *getter) deletable(local string) fs.FileInfo {
	if g.ctx.Err() != nil || g.boundary.check(local) != nil {
		return nil
	}
	if info := g.lstat(local); info != nil && g.deletes(local, info.IsDir()) {
		return info
	}
	return nil
}

// mustStay reports whether anything at or below a path is known not to be deleted.
func (g *getter) mustStay(local string) bool {
	info := g.deletable(local)
	if info == nil || onDisk(g.observer, func() error { return g.checkDeletable(local, info) }) != nil {
		return true
	}
	if !info.IsDir() {
		return false
	}
	names, _ := fromDisk(g.observer, func() ([]string, error) { return readNames(g.root, local) })
	for _, name := range names {
		if g.mustStay(filepath.Join(local, name)) {
			return true
		}
	}
	return false
}

func (g *getter) checkDeletable(local string, info fs.FileInfo) error {
	if info.IsDir() {
		return checkFolderIsNotPrivate(g.path(local))
	}
	return g.checkReplaceable(local)
}

// checkInStock fails for an entry that has been saved at local since the get began.
func (g *getter) checkInStock(local string, now fs.FileInfo) error {
	if seen, ok := g.stock.Load(local); ok && isSameSave(now, seen.(fs.FileInfo)) {
		return nil
	}
	return &fs.PathError{Op: "delete", Path: g.path(local), Err: errChangedMeanwhile}
}

// isSameSave ignores the time of change, which the removal of another name moves.
func isSameSave(a, b fs.FileInfo) bool {
	return a.IsDir() && b.IsDir() || os.SameFile(a, b) && a.Size() == b.Size() && a.ModTime().Equal(b.ModTime())
}
