package transfer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/sys/fileid"
)

// GetFile copies f, the file or symlink at name, to the path local, or into it if
// it is a directory. A symlink at local is replaced, and never followed.
func GetFile(ctx context.Context, c *client.Client, f *client.File, name, local string, options Options) error {
	options = options.withDefaults()
	info := f.Info()
	if IsSpecial(&info) {
		return notPlain(name)
	}
	var base string
	root, err := fromDisk(options.Observer, func() (*os.Root, error) {
		if old, err := os.Lstat(local); err == nil && old.IsDir() {
			local += "/" + info.Name
		} else if isDir(local) && info.Mode.IsRegular() {
			return nil, linkInTheWay(local) // the user hardly means to lose that link
		}
		var dir string
		dir, base = filepath.Split(local)
		dir = cmp.Or(dir, ".")
		if err := cmp.Or(checkParents(name, local), CheckTarget(dir)); err != nil {
			return nil, err
		}
		return os.OpenRoot(dir)
	})
	if err != nil {
		return err
	}
	defer root.Close()
	options.Observer.Found(info.Size)
	return (&target{Options: options, client: c, root: root, lacking: new(sync.Map), resumes: true}).place(ctx, base, f)
}

func isDir(local string) bool {
	info, err := os.Stat(local)
	return err == nil && info.IsDir()
}

func isSymlink(local string) bool {
	info, err := os.Lstat(local)
	return err == nil && info.Mode().Type() == fs.ModeSymlink
}

func linkInTheWay(local string) error {
	return fmt.Errorf("%s is a symlink, which an earlier get may have made: remove it, or name the folder that it leads to", local)
}

// checkParents refuses a symlink where an earlier get would have put one of the
// directories above name. After "get -r /p out", whoever writes in /p has chosen
// where out/docs leads, so "get -r /p/docs/a out/docs/a" must not go there.
func checkParents(name, local string) error {
	name = path.Clean(name)
	local = strings.TrimRight(local, "/")
	for name != "/" && path.Base(name) == filepath.Base(local) {
		name = path.Dir(name)
		parent, _ := filepath.Split(local)
		local = strings.TrimRight(parent, "/")
		if path.Base(name) == filepath.Base(local) && isSymlink(local) {
			return linkInTheWay(local)
		}
	}
	return nil
}

type getter struct {
	*walk
	*target
	tree     *client.Subtree
	top      string // the tree's path, which ends in a slash
	boundary *boundary
	madeRoot bool     // the root was not there before
	stock    sync.Map // of fs.FileInfo, by path: see takeStock

	mu        sync.Mutex
	dirs      []madeDir
	extras    []localExtra
	displaced []*displaced
}

type madeDir struct {
	local   string
	mode    fs.FileMode
	modTime time.Time
}

// GetTree copies the directory name, as the view shows it, into the local
// directory. It fetches no file that is the same there, and opens no directory that is
// there already to anybody but its owner.
func GetTree(ctx context.Context, c *client.Client, view *client.View, name, local string, options Options) error {
	isSync, began := options.IsSet(), time.Now()
	options = options.withDefaults()
	tree, err := view.Subtree(ctx, name)
	if err != nil {
		return err
	}
	info := tree.Top()
	if !info.Mode.IsDir() {
		if isSync {
			return &fs.PathError{Op: "get", Path: name, Err: client.ErrNotDir}
		}
		return GetFile(ctx, c, c.OpenInfo(info), name, local, options)
	}
	g := &getter{target: &target{Options: options, client: c, lacking: new(sync.Map), resumes: true}, tree: tree}
	g.top = strings.TrimSuffix(path.Clean(name), "/") + "/"
	if err := onDisk(options.Observer, func() error { return g.open(name, local) }); err != nil {
		return err
	}
	if g.root != nil {
		defer g.root.Close()
	}
	g.walk, g.batcher = newWalk(ctx, options.Observer), newBatcher(options.Observer)
	if g.Delete && !g.madeRoot {
		g.takeStock(".", began, g.directory)
		g.wait()
	}
	g.directory(func() error { return g.getDir(name, ".", &info, g.lstat(".")) })
	g.wait()
	g.batcher.close()
	g.settleDisplaced()
	if g.mayDelete(len(g.extras)) {
		g.deleteExtras()
		g.wait()
	}
	g.discardSuccessors()
	g.finishDirs()
	return g.result()
}

// open makes the folder that a tree goes into, if it may be written. A dry run has no root if there is no such folder.
func (g *getter) open(name, local string) (err error) {
	if err := cmp.Or(checkFolder(name, local), CheckTarget(local)); err != nil {
		return err
	}
	if g.boundary, err = newBoundary(local); err != nil {
		return err
	}
	if g.Delete {
		g.boundary.savingAs(name)
		if g.boundary.holdsOutput() {
			return fmt.Errorf("%s is in a mount and holds %s, which would itself be deleted", local, name)
		}
	}
	_, err = os.Stat(local)
	g.madeRoot = errors.Is(err, fs.ErrNotExist)
	if g.madeRoot && g.DryRun {
		return nil
	}
	if err := os.MkdirAll(local, 0o777&^g.Umask); err != nil {
		return err
	}
	g.root, err = os.OpenRoot(local)
	return err
}

// checkFolder refuses to fill a folder through a symlink that an earlier get may have
// made. A slash at its end says that the user means the link to be followed, but a
// shell's completion adds one too. So that is not enough under the directory's own name.
func checkFolder(name, local string) error {
	bare := strings.TrimRight(local, "/")
	if isSymlink(local) || path.Base(name) == filepath.Base(bare) && isSymlink(bare) {
		return linkInTheWay(bare)
	}
	return checkParents(name, local)
}

// lstat returns nil if nothing can be seen at a path.
func (g *getter) lstat(local string) fs.FileInfo {
	if g.root == nil {
		return nil
	}
	info, _ := fromDisk(g.observer, func() (fs.FileInfo, error) { return g.root.Lstat(local) })
	return info
}

// getDir is given what is at local now, if anything.
func (g *getter) getDir(name, local string, info *client.Info, old fs.FileInfo) error {
	if name != "/" && !g.DryRun { // the root has no attributes of its own to keep
		if err := onDisk(g.observer, func() error { return g.makeDir(local, *info) }); err != nil {
			return err
		}
	}
	if local == "." && g.madeRoot {
		old = nil
	}
	switch {
	case old == nil:
		g.Report(newChange(Create, local, info.Mode, 0))
	case !old.IsDir():
		g.Report(newChange(Replace, local, info.Mode, 0))
	case name != "/" && !hasAttributes(old, narrowest(info.Mode, old.Mode()), info.ModTime):
		g.Report(newChange(SetAttributes, local, info.Mode, 0))
	}
	listing, err := g.tree.List(g.ctx, name, info) // which can give a part, and fail
	wasThere := old != nil && old.IsDir()
	if g.Delete && wasThere && err == nil {
		g.do(func() error { return g.noteExtras(name, local, listing) })
	}
	siblings := &siblings{root: g.root, dir: local, observer: g.observer}
	defer siblings.close()
	shared := &sharedDir{root: g.root, name: local}
	for _, child := range listing.Entries {
		g.do(func() error { return g.getEntry(name, siblings, shared, child, wasThere) })
	}
	return err
}

// getEntry decides what becomes of each entry below the top.
func (g *getter) getEntry(dir string, siblings *siblings, shared *sharedDir, info *client.Info, mayBeThere bool) error {
	if err := checkName(dir, info.Name); err != nil {
		return err
	}
	name := path.Join(dir, info.Name)
	local := filepath.Join(siblings.dir, info.Name)
	if g.Exclude.Match(local, info.IsDir()) || g.Exclude.Match(strings.TrimPrefix(name, g.top), info.IsDir()) {
		return nil
	}
	if mayBeThere && (g.Delete || len(g.Exclude) > 0) {
		spelled, err := siblings.spellingOf(info.Name)
		if err != nil {
			return err
		}
		if local = filepath.Join(siblings.dir, spelled); spelled != info.Name && g.isExcluded(local) {
			return fmt.Errorf("%s: this disk cannot tell its name from that of %s, which is excluded", name, g.path(local))
		}
	}
	if IsSpecial(info) {
		g.observer.Skipped(notPlain(name))
		return nil
	}
	err := g.boundary.check(local)
	if err == nil && !g.DryRun {
		err = siblings.add(info.Name)
	}
	if err != nil {
		return err
	}
	var old fs.FileInfo
	if mayBeThere {
		old = g.lstat(local)
	}
	switch {
	case info.IsDir():
		g.directory(func() error { return g.getDir(name, local, info, old) })
	case old == nil || !old.IsDir():
		g.fetch(info.Size, func() error { return g.getLeaf(shared, local, info, old) })
	case g.deletes(local, true):
		g.fetch(info.Size, func() error { return g.stageSuccessor(local, info) })
	default:
		return &fs.PathError{Op: "write", Path: g.path(local), Err: syscall.EISDIR}
	}
	return nil
}

func (g *getter) isExcluded(local string) bool {
	old := g.lstat(local)
	return old != nil && g.Exclude.Match(local, old.IsDir())
}

// checkName distrusts other users: servers cannot see names, so nothing but
// the writer's own client has checked them.
func checkName(dir, name string) error {
	if !IsOneName(name) || !isPlainName(name) {
		return fmt.Errorf("%s holds an entry named %q, which is not safe to create", dir, name)
	}
	return nil
}

func (g *getter) makeDir(local string, info client.Info) error {
	mode := info.Mode & modeBits
	old, err := g.root.Lstat(local)
	if err == nil && old.IsDir() {
		if err := checkFolderIsNotPrivate(g.path(local)); err != nil {
			return err
		}
		isNew := local == "." && g.madeRoot
		if !isNew {
			mode = narrowest(mode, old.Mode())
		}
		err = g.root.Chmod(local, old.Mode()|0o700)
		if !isNew && errors.Is(err, fs.ErrPermission) && isAnothers(old) {
			if info.Mode&0o005 != 0o005 { // Anything less could be shown to the folder's owner, or its group.
				return err
			}
			return nil // It keeps its mode and time.
		}
		err = g.ifKept("mode", local, err)
		g.takeStockIfHidden(local, old)
	} else {
		if err == nil {
			if err := g.checkReplaceable(local); err != nil {
				return err
			}
			if err := g.makeWay(local, old); err != nil { // above all a symlink, which would lead elsewhere
				return err
			}
		}
		err = g.root.Mkdir(local, whileWriting(mode)|0o100)
	}
	if err != nil {
		return err
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	g.dirs = append(g.dirs, madeDir{local, mode, info.ModTime})
	return nil
}

func isAnothers(info fs.FileInfo) bool { return fileid.StatOf(info).IsAnothers }

// finishDirs comes last, even after a failure, since filling a directory changes its time and needs the right to write to it.
// It begins with the deepest, whose paths lead through the others.
func (g *getter) finishDirs() {
	var levels [][]madeDir
	for _, dir := range g.dirs {
		depth := strings.Count(filepath.Join("top", dir.local), string(filepath.Separator))
		for len(levels) <= depth {
			levels = append(levels, nil)
		}
		levels[depth] = append(levels[depth], dir)
	}
	const maxAtOnce = 8
	for _, level := range slices.Backward(levels) {
		var group sync.WaitGroup
		for share := range slices.Chunk(level, len(level)/maxAtOnce+1) {
			group.Go(func() {
				for _, dir := range share {
					err := onDisk(g.observer, func() error { return g.finishDir(dir) })
					g.do(func() error { return err })
				}
			})
		}
		group.Wait()
	}
}

func (g *getter) finishDir(dir madeDir) error {
	return cmp.Or(
		g.ifKept("time", dir.local, g.root.Chtimes(dir.local, time.Time{}, dir.modTime)),
		g.ifKept("mode", dir.local, g.root.Chmod(dir.local, dir.mode)))
}

// narrowest returns the saved mode, less what the local one denies to others than the owner. The sticky
// bit is the one that allows less when it is set.
func narrowest(saved, local fs.FileMode) fs.FileMode {
	return saved&(local|0o700)&modeBits | (saved|local)&fs.ModeSticky
}
