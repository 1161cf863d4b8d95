package transfer

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"forkguard.dev/forkguard/client"
)

// A localExtra is an entry that the saved tree lacks, or a folder where that has something else.
type localExtra struct {
	local     string
	successor *client.Info
	staged    string   // where that waits
	alike     []string // saved names that some disk takes for its own
}

// noteExtras finds what a folder holds beyond the listing of the directory name.
func (g *getter) noteExtras(name, local string, listing client.Listing) error {
	if listing.Unnamed > 0 {
		return fmt.Errorf("%s holds entries whose names cannot be read", name)
	}
	entries, err := fromDisk(g.observer, func() ([]fs.DirEntry, error) { return g.readDir(local) })
	if err != nil {
		return err
	}
	isSaved := map[string]bool{}
	for _, info := range listing.Entries {
		isSaved[info.Name] = !g.Exclude.Match(filepath.Join(local, info.Name), info.IsDir())
	}
	entries = slices.DeleteFunc(entries, func(e fs.DirEntry) bool {
		return isSaved[e.Name()] || !g.deletes(filepath.Join(local, e.Name()), e.IsDir())
	})
	if len(entries) == 0 {
		return nil
	}
	alike := map[string][]string{}
	for _, info := range listing.Entries {
		folded := fold(info.Name)
		alike[folded] = append(alike[folded], info.Name)
	}
	for _, e := range entries {
		g.addExtra(localExtra{local: filepath.Join(local, e.Name()), alike: alike[fold(e.Name())]})
	}
	return nil
}

func (g *getter) readDir(local string) ([]fs.DirEntry, error) {
	dir, err := g.root.OpenFile(local, os.O_RDONLY|onlyDir, 0)
	if err != nil {
		return nil, err
	}
	defer dir.Close()
	return dir.ReadDir(0)
}

func (g *getter) addExtra(extra localExtra) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.extras = append(g.extras, extra)
}

func (g *getter) deleteExtras() {
	for _, extra := range g.extras {
		g.directory(func() error {
			isGone, err := fromDisk(g.observer, func() (bool, error) {
				if isSaved, err := g.standsForSaved(extra); isSaved || err != nil {
					return false, err
				}
				return g.deleteEntry(extra.local)
			})
			switch {
			case err != nil || extra.successor == nil:
				return err
			case !isGone:
				return &fs.PathError{Op: "write", Path: g.path(extra.local), Err: errHoldsMore}
			}
			return g.installSuccessor(extra)
		})
	}
}

// stageSuccessor fetches a file that is to take the place of a folder.
func (g *getter) stageSuccessor(local string, info *client.Info) (err error) {
	if g.mustStay(local) {
		return &fs.PathError{Op: "write", Path: g.path(local), Err: errHoldsMore}
	}
	extra := localExtra{local: local, successor: info}
	if !g.DryRun {
		extra.staged, err = g.stage(g.ctx, local, g.client.OpenInfo(*info))
	}
	if err == nil {
		g.addExtra(extra)
	}
	return err
}

func (g *getter) installSuccessor(extra localExtra) error {
	if !g.DryRun {
		if err := g.install(extra.staged, extra.local, extra.successor); err != nil {
			return err
		}
	}
	g.Report(newChange(Create, extra.local, extra.successor.Mode, extra.successor.Size))
	return nil
}

// discardSuccessors removes those that have not got their names.
func (g *getter) discardSuccessors() {
	for _, extra := range g.extras {
		if extra.staged != "" {
			g.discard(extra.staged)
		}
	}
}

// standsForSaved reports whether the disk takes an extra's name for a saved one, as it may "makefile" for "Makefile".
// Both can then be found, but the folder lists only one.
func (g *getter) standsForSaved(extra localExtra) (bool, error) {
	if len(extra.alike) == 0 {
		return false, nil
	}
	dir := filepath.Dir(extra.local)
	entries, err := g.readDir(dir)
	isAlias := func(name string) bool {
		isListed := slices.ContainsFunc(entries, func(e fs.DirEntry) bool { return e.Name() == name })
		return !isListed && g.lstat(filepath.Join(dir, name)) != nil
	}
	return isAlias(filepath.Base(extra.local)) || slices.ContainsFunc(extra.alike, isAlias), err
}

// deleteEntry removes a symlink, and never what it leads to.
func (g *getter) deleteEntry(local string) (isGone bool, err error) {
	if err := g.boundary.check(local); err != nil {
		if !g.deletes(local, true) {
			return false, nil
		}
		return false, err
	}
	old, err := g.root.Lstat(local)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return true, nil
	case err != nil || !g.deletes(local, old.IsDir()):
		return false, err
	case old.IsDir():
		if isEmpty, err := g.emptyDir(local, old); !isEmpty {
			return false, err
		}
	}
	err = cmp.Or(g.checkReplaceable(local), g.checkInStock(local, old))
	if err == nil && !g.DryRun {
		err = g.root.Remove(local)
	}
	if err == nil {
		g.Report(newChange(Delete, local, old.Mode(), old.Size()))
	}
	return err == nil, err
}

func (g *getter) emptyDir(local string, old fs.FileInfo) (isEmpty bool, err error) {
	isClosed := old.Mode()&0o700 != 0o700 // as those of Go's module cache are
	if isClosed && !g.DryRun && g.root.Chmod(local, old.Mode()|0o700) == nil {
		defer func() { err = cmp.Or(err, g.root.Chmod(local, old.Mode())) }()
	}
	if err := checkFolderIsNotPrivate(g.path(local)); err != nil {
		return false, err
	}
	g.takeStockIfHidden(local, old)
	entries, err := g.readDir(local)
	isEmpty = err == nil
	for _, e := range entries {
		isGone := false
		g.do(func() (err error) {
			isGone, err = g.deleteEntry(filepath.Join(local, e.Name()))
			return err
		})
		isEmpty = isEmpty && isGone
	}
	return isEmpty, err
}
