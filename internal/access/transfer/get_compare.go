package transfer

import (
	"cmp"
	"errors"
	"io/fs"
	"os"
	"slices"
	"syscall"
	"time"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/sys/fileid"
)

// getLeaf brings a file or a symlink up to date. old is what is there now, if anything, and no folder.
func (g *getter) getLeaf(dir *sharedDir, local string, info *client.Info, old fs.FileInfo) error {
	action := Create
	if old != nil {
		action = Replace
		if isKept, err := g.keep(local, info, old); isKept || err != nil {
			return err
		}
	}
	done := func(err error) {
		if err == nil {
			g.Report(newChange(action, local, info.Mode, info.Size))
		}
		if !errors.Is(err, errNewer) {
			g.ended(err)
		}
	}
	switch {
	case !g.DryRun:
		g.placeSoon(g.ctx, dir, local, g.client.OpenInfo(*info), done)
	case old != nil:
		done(onDisk(g.observer, func() error { return g.checkReplaceable(local) }))
	default:
		done(nil)
	}
	return nil
}

// keep reports whether old can stay. Another user's cannot, who could change it later.
func (g *getter) keep(local string, info *client.Info, old fs.FileInfo) (bool, error) {
	switch {
	case old.Mode().Type() != info.Mode.Type():
		return false, nil
	case g.Update && info.Mode.IsRegular() && old.ModTime().After(info.ModTime):
		g.observer.Advanced(info.Size)
		return true, nil
	case old.Size() != info.Size || isAnothers(old):
		return false, nil
	case info.Mode.IsRegular():
		return g.keepFile(local, info, old)
	}
	return fromDisk(g.observer, func() (bool, error) { return g.keepLink(local, info, old) })
}

func (g *getter) keepLink(local string, info *client.Info, old fs.FileInfo) (bool, error) {
	target, err := g.root.Readlink(local)
	if err != nil || target != info.Target {
		return false, nil
	}
	wasFetched := slices.ContainsFunc(fetchedLinkTimes(info.ModTime), old.ModTime().Equal)
	if wasFetched && !g.DryRun {
		return true, g.Linking(target, old) // it may have been another device that fetched it
	}
	return wasFetched, nil
}

func hasAttributes(info fs.FileInfo, mode fs.FileMode, modTime time.Time) bool {
	return hasMode(info, mode) && isSameTime(info.ModTime(), modTime)
}

// keepFile reads all of a file, as put does, and sets its attributes if its bytes are the saved ones.
func (g *getter) keepFile(local string, info *client.Info, old fs.FileInfo) (bool, error) {
	mode := fetchedMode(info.Mode)
	isUpToDate := hasAttributes(old, mode, info.ModTime)
	if !isUpToDate && fileid.StatOf(old).Links != 1 {
		return false, nil // its other names may be outside the target
	}
	file, err := fromDisk(g.observer, func() (*os.File, error) { return g.reopen(local, old) })
	if err != nil {
		return false, nil
	}
	defer onDisk(g.observer, file.Close)
	held := &sparseFile{file: file, size: old.Size()}
	in := newSource(held, held, g.observer)
	same, err := g.tree.Matches(g.ctx, info, in)
	switch {
	case err != nil && in.err == nil:
		return false, err
	case !same:
		g.observer.Found(info.Size)
		return false, nil
	case isUpToDate:
		return true, nil
	case !g.DryRun:
		err = onDisk(g.observer, func() error {
			if err := g.checkReplaceable(local); err != nil {
				return err
			}
			if now, err := g.root.Lstat(local); err != nil || !isSameSave(now, old) {
				return &fs.PathError{Op: "write", Path: g.path(local), Err: errChangedMeanwhile}
			}
			return cmp.Or(g.ifKept("mode", local, file.Chmod(mode)), g.ifKept("time", local, g.setModTime(local, info.ModTime)))
		})
	}
	if err == nil {
		g.Report(newChange(SetAttributes, local, info.Mode, info.Size))
	}
	return true, err
}

// reopen fails unless local is still the file that old describes.
func (g *getter) reopen(local string, old fs.FileInfo) (*os.File, error) {
	file, err := g.root.OpenFile(local, os.O_RDONLY|syscall.O_NONBLOCK, 0)
	if err != nil {
		return nil, err
	}
	if now, err := file.Stat(); err != nil || !os.SameFile(now, old) {
		file.Close()
		return nil, ErrChanged
	}
	return file, nil
}
