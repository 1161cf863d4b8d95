package transfer

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"forkguard.dev/forkguard/client"
)

// GetFile copies f, the file or symlink at name, to the path local, or into it if
// it is a directory. A symlink at local is replaced, and never followed.
func GetFile(ctx context.Context, f *client.File, name, local string, o Observer) error {
	if info, err := os.Lstat(local); err == nil && info.IsDir() {
		local += "/" + f.Info().Name
	} else if isDir(local) && f.Info().Mode.IsRegular() {
		return linkInTheWay(local) // the user hardly means to lose that link
	}
	if err := checkParents(name, local); err != nil {
		return err
	}
	dir, base := filepath.Split(local)
	root, err := os.OpenRoot(cmp.Or(dir, "."))
	if err != nil {
		return err
	}
	defer root.Close()
	o.Found(f.Info().Size)
	return place(ctx, root, base, f, o)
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

const partialPrefix = ".forkguard-partial-"

// place writes f under a temporary name, and gives it its own only when it is
// whole. Renaming also replaces a symlink at that name instead of following it.
// If f is a symlink, a [LinkObserver] is told first.
func place(ctx context.Context, root *os.Root, name string, f *client.File, o Observer) (err error) {
	temp := filepath.Join(filepath.Dir(name), partialPrefix+rand.Text())
	info := f.Info()
	isLink := info.Mode.Type() == fs.ModeSymlink
	if isLink && (info.Target == "" || len(info.Target) > client.MaxTarget || strings.Contains(info.Target, "\x00")) {
		return &fs.PathError{Op: "symlink", Path: filepath.Join(root.Name(), name), Err: errImpossible}
	}
	if isLink {
		err = root.Symlink(info.Target, temp)
	} else {
		err = write(ctx, root, temp, f, o)
	}
	if err == nil {
		err = setModTime(root, temp, info.ModTime)
	}
	if err == nil && isLink {
		err = reportLink(root, temp, info.Target, o)
	}
	if err == nil {
		err = root.Rename(temp, name)
	}
	if err == nil {
		return nil
	}
	root.Remove(temp)
	if errors.Is(err, client.ErrGarbled) {
		return fmt.Errorf("%s: %w: %w", filepath.Join(root.Name(), name), errImpossible, err)
	}
	if failed, ok := errors.AsType[*fs.PathError](err); ok && strings.HasSuffix(failed.Path, temp) {
		return &fs.PathError{Op: "write", Path: filepath.Join(root.Name(), name), Err: failed.Err}
	}
	return err
}

func reportLink(root *os.Root, name, target string, o Observer) error {
	observer, ok := o.(LinkObserver)
	if !ok {
		return nil
	}
	link, err := root.Lstat(name) // the disk may have rounded its time
	if err != nil {
		return err
	}
	return observer.Linking(target, link)
}

func write(ctx context.Context, root *os.Root, name string, f *client.File, o Observer) error {
	out, err := root.OpenFile(name, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	if err = Copy(ctx, out, f, o); err == nil {
		// The copy belongs to whoever fetched it, so set-id bits would lend
		// that user's rights to somebody else's program.
		err = out.Chmod(f.Info().Mode & modeBits &^ (fs.ModeSetuid | fs.ModeSetgid))
	}
	if err == nil {
		err = out.Sync() // or a loss of power could leave its name on an empty file
	}
	return cmp.Or(err, out.Close())
}

// setModTime differs from Chtimes in that it does not follow a symlink.
func setModTime(root *os.Root, name string, t time.Time) error {
	dir, err := root.Open(filepath.Dir(name))
	if err != nil {
		return err
	}
	defer dir.Close()
	stamp := unix.NsecToTimespec(t.UnixNano())
	return unix.UtimesNanoAt(int(dir.Fd()), filepath.Base(name), []unix.Timespec{stamp, stamp}, unix.AT_SYMLINK_NOFOLLOW)
}

type getter struct {
	*walk
	client   *client.Client
	view     *client.View
	root     *os.Root // nothing is written but through it
	madeRoot bool     // the root was not there before

	mu   sync.Mutex
	dirs []madeDir // each after its parent
}

type madeDir struct {
	local   string
	mode    fs.FileMode
	modTime time.Time
}

// GetTree copies the directory name, as the view shows it, into the local
// directory. It removes nothing that is only there, and gives no directory that is
// there already a permission that it lacked.
func GetTree(ctx context.Context, c *client.Client, view *client.View, name, local string, o Observer) error {
	return GetTreeWithUmask(ctx, c, view, name, local, 0, o)
}

// GetTreeWithUmask is GetTree on behalf of another process. Its umask applies, with
// this one's, to the folders that are made on the way to local.
func GetTreeWithUmask(ctx context.Context, c *client.Client, view *client.View, name, local string, umask fs.FileMode, o Observer) error {
	info, err := view.Stat(ctx, name)
	if err != nil {
		return err
	}
	if !info.Mode.IsDir() {
		return GetFile(ctx, c.OpenInfo(info), name, local, o)
	}
	if err := checkFolder(name, local); err != nil {
		return err
	}
	_, err = os.Stat(local)
	madeRoot := errors.Is(err, fs.ErrNotExist)
	if err := os.MkdirAll(local, 0o777&^umask); err != nil {
		return err
	}
	root, err := os.OpenRoot(local)
	if err != nil {
		return err
	}
	defer root.Close()
	g := &getter{walk: newWalk(ctx, o), client: c, view: view, root: root, madeRoot: madeRoot}
	g.directory(func() error { return g.getDir(name, ".", info) })
	g.wait()
	// Filling a directory changes its time, and needs the right to write to it.
	for _, dir := range slices.Backward(g.dirs) {
		err := cmp.Or(root.Chtimes(dir.local, time.Time{}, dir.modTime), root.Chmod(dir.local, dir.mode)) // even after a failure
		g.do(func() error { return err })
	}
	return g.result()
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

func (g *getter) getDir(name, local string, info client.Info) error {
	if name != "/" { // the root has no attributes of its own to keep
		if err := g.makeDir(local, info); err != nil {
			return err
		}
	}
	for child, err := range g.view.List(g.ctx, name) {
		if err := cmp.Or(err, checkName(name, child.Name), g.ctx.Err()); err != nil {
			return err
		}
		name, local := path.Join(name, child.Name), filepath.Join(local, child.Name)
		if child.Mode.IsDir() {
			g.directory(func() error { return g.getDir(name, local, child) })
		} else {
			g.file(child.Size, func() error {
				return place(g.ctx, g.root, local, g.client.OpenInfo(child), g.observer)
			})
		}
	}
	return nil
}

// checkName distrusts other users: servers cannot see names, so nothing but
// the writer's own client has checked them.
func checkName(dir, name string) error {
	if name == "" || name == "." || name == ".." || strings.ContainsAny(name, "/\x00") {
		return fmt.Errorf("%s holds an entry named %q, which is not safe to create", dir, name)
	}
	return nil
}

func (g *getter) makeDir(local string, info client.Info) error {
	mode := info.Mode & modeBits
	old, err := g.root.Lstat(local)
	if err == nil && old.IsDir() {
		if local != "." || !g.madeRoot {
			mode = narrowest(mode, old.Mode())
		}
		err = g.root.Chmod(local, old.Mode()|0o700)
		isForAll := info.Mode&0o005 == 0o005 // Anything less could be shown to a folder's other owner, or its group.
		if errors.Is(err, fs.ErrPermission) && isForAll {
			return nil // It is another user's, and keeps its mode and time.
		}
	} else {
		if err == nil {
			g.root.Remove(local) // above all a symlink, which would lead elsewhere
		}
		err = g.root.Mkdir(local, 0o700)
	}
	if err != nil {
		return err
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	g.dirs = append(g.dirs, madeDir{local, mode, info.ModTime})
	return nil
}

// narrowest returns the mode that allows only what both do. The sticky bit is the
// one that allows less when it is set.
func narrowest(a, b fs.FileMode) fs.FileMode { return a&b&modeBits | (a|b)&fs.ModeSticky }
