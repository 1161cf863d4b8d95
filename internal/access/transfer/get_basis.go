package transfer

import (
	"io/fs"
	"os"
	"path/filepath"
)

// A local file has no history, so a get deletes only the version for which it chose to.

// doom records an entry that is to be deleted, and all that can be seen below it.
// It reports whether some of that is known to stay. Errors are left to deleteEntry.
func (g *getter) doom(local string) (someStays bool) {
	if g.boundary.check(local) != nil {
		return true
	}
	info := g.lstat(local)
	if info == nil || !g.deletes(local, info.IsDir()) {
		return info != nil
	}
	g.doomed.Store(local, info)
	if onDisk(g.observer, func() error { return g.checkDeletable(local, info) }) != nil {
		return true
	}
	return info.IsDir() && g.doomEntries(local)
}

func (g *getter) checkDeletable(local string, info fs.FileInfo) error {
	if info.IsDir() {
		return checkFolderIsNotPrivate(g.path(local))
	}
	return g.checkReplaceable(local)
}

func (g *getter) doomEntries(local string) (someStays bool) {
	entries, _ := fromDisk(g.observer, func() ([]fs.DirEntry, error) { return g.readDir(local) })
	for _, e := range entries {
		if g.ctx.Err() == nil && g.doom(filepath.Join(local, e.Name())) {
			someStays = true
		}
	}
	return someStays
}

// checkDoomed fails for a file that has been saved at local since doom looked there.
func (g *getter) checkDoomed(local string, now fs.FileInfo) error {
	if seen, ok := g.doomed.Load(local); now.IsDir() || ok && isSameSave(now, seen.(fs.FileInfo)) {
		return nil
	}
	return &fs.PathError{Op: "delete", Path: g.path(local), Err: errChangedMeanwhile}
}

// isSameSave ignores the time of change, which the removal of another name moves.
func isSameSave(a, b fs.FileInfo) bool {
	return os.SameFile(a, b) && a.Size() == b.Size() && a.ModTime().Equal(b.ModTime())
}
