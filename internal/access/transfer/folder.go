package transfer

import (
	"context"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"strings"
	"sync"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/sys/durable"
	"forkguard.dev/forkguard/internal/sys/renames"
	"forkguard.dev/forkguard/internal/sys/unnamed"
)

// SyncCorner is where a synced folder keeps its record. No transfer copies or deletes an entry of that name.
const SyncCorner = ".forkguard-sync"

// A Folder lends the steps and the guards of put and get to a caller that decides for itself what is copied.
// Names are paths from its top, with slashes.
type Folder struct {
	target   *target
	boundary *boundary
	mounting map[string]bool // the folders that hold a mount point, by their real paths
}

// NewFolder writes only through root, which must have been opened by a path that [CheckTarget] has passed.
func NewFolder(c *client.Client, root *os.Root, options Options) (*Folder, error) {
	bounds, err := newBoundary(root.Name())
	if err != nil {
		return nil, err
	}
	f := &Folder{&target{Options: options.withDefaults(), client: c, root: root, lacking: new(sync.Map)}, bounds, map[string]bool{}}
	for place := range bounds.mounts {
		f.mounting[filepath.Dir(place)] = true
	}
	return f, nil
}

// IsInMount reports whether the folder is part of a mount of Forkguard.
func (f *Folder) IsInMount() bool { return f.boundary.shownAt(f.boundary.top) != "" }

// IsMountPoint goes by the table of mounts alone, so a mount that has hung does not hang it.
func (f *Folder) IsMountPoint(name string) bool {
	_, isMount := f.boundary.mounts[filepath.Join(f.boundary.top, name)]
	return isMount
}

// HoldsMountPoint reports whether IsMountPoint is true for any entry of a directory.
func (f *Folder) HoldsMountPoint(dir string) bool {
	return f.mounting[filepath.Join(f.boundary.top, dir)]
}

// CheckDir fails for a device's home and a node's folder. Only a folder that holds the name "key" can be one.
func (f *Folder) CheckDir(name string) error { return checkFolderIsNotPrivate(f.target.path(name)) }

// CheckReplaceable fails for a key, and for a symlink by which a home is found.
func (f *Folder) CheckReplaceable(name string) error { return f.target.checkReplaceable(name) }

// A Stager writes saved files and symlinks into one folder, whole and durably. It is safe for concurrent use.
type Stager struct {
	target *target
	top    string
	dirs   sync.Map // of *sharedDir, by name
}

// NewStager must be followed by Close.
func (f *Folder) NewStager(dir string) *Stager {
	t := f.target
	return &Stager{
		target: &target{Options: t.Options, client: t.client, root: t.root, lacking: t.lacking, batcher: newBatcher(t.Observer)},
		top:    dir,
	}
}

// A Tee is given the bytes of a file that is being written, and is reset if that begins again.
type Tee interface {
	client.SparseWriter
	Reset()
}

// Stage gives a version the path slot, unless that is taken, or what is at name may not be replaced by it.
// It calls done once, perhaps after it has returned.
func (s *Stager) Stage(ctx context.Context, slot, name string, info client.Info, tee Tee, done func(fs.FileInfo, error)) {
	t, temp, f := s.target, path.Join(s.top, slot), s.target.client.OpenInfo(info)
	err := onDisk(t.Observer, func() error { return t.checkReplaceable(name) })
	if err == nil {
		err = t.writeInBatch(ctx, s.dir(path.Dir(temp)), name, f, tee, func(file unnamed.File, err error) {
			if err == nil {
				err = t.linkAs(file, slot)
			}
			var made fs.FileInfo
			if err == nil {
				made, err = file.Stat()
			}
			done(made, err)
		})
		if err == nil {
			return
		}
	}
	if err == errAlone {
		tee.Reset()
		err = s.stageAlone(ctx, temp, name, f, tee)
	}
	if err != nil {
		done(nil, err)
		return
	}
	made, err := fromDisk(t.Observer, func() (fs.FileInfo, error) { return t.root.Lstat(temp) })
	done(made, t.explain(err, temp, name))
}

func (s *Stager) dir(name string) *sharedDir {
	dir, isKnown := s.dirs.Load(name)
	if !isKnown {
		dir, _ = s.dirs.LoadOrStore(name, &sharedDir{root: s.target.root, name: name})
	}
	return dir.(*sharedDir)
}

// stageAlone gives only whole files their names below the top, and removes no such name, as the disk may take two names for one.
func (s *Stager) stageAlone(ctx context.Context, slot, name string, f *client.File, tee Tee) error {
	t := s.target
	if path.Dir(slot) == s.top {
		return t.tryToStage(ctx, slot, name, f, tee)
	}
	temp := temporaryBeside(slot) // which has that folder's group
	if err := t.tryToStage(ctx, temp, name, f, tee); err != nil {
		return err
	}
	err := onDisk(t.Observer, func() error { return renames.NoReplace(t.root, temp, slot) })
	if err != nil {
		t.discard(temp)
	}
	return t.explain(err, temp, name)
}

// Close returns once each call of Stage, all of which must have returned, has called its done.
func (s *Stager) Close() { s.target.batcher.close() }

// Read gives use one whole version of a regular file, and describes that. It starts again if the file changes meanwhile.
// Where the system allows, any later write moves the file's time, even one through a mapping.
func (f *Folder) Read(name string, use func(io.Reader) error) (fs.FileInfo, error) {
	return readVersion(f.target.path(name), noFollow, false, f.target.Observer, durable.CleanPages, func(r io.Reader, _ fs.FileInfo) error { return use(r) })
}

// CheckName fails for an entry of the saved directory dir whose name is not safe to create on this system.
func CheckName(dir, name string) error { return checkName(dir, name) }

// PartialPrefix begins the names under which entries are written.
const PartialPrefix = partialPrefix

// IsPartial reports whether a local name is one of those that get writes under.
func IsPartial(name string) bool { return strings.HasPrefix(name, partialPrefix) }

// Fold gives the same result for any names that some disk takes for one.
func Fold(name string) string { return fold(name) }

// ConcernsOneEntry reports whether a transfer can go on after an error.
func ConcernsOneEntry(err error) bool { return concernsOneEntry(err) }

// NotPlain is the reason for leaving out a FIFO, a socket or a device.
func NotPlain(name string) error { return notPlain(name) }

// A Walk runs the steps of a transfer, many at a time. An error that concerns one entry leaves that out. Any other ends the walk.
type Walk struct{ w *walk }

// NewWalk must be followed by Result.
func NewWalk(ctx context.Context, o Observer) Walk {
	return Walk{newWalk(ctx, Options{Observer: o}.withDefaults().Observer)}
}

// Context ends with the walk.
func (w Walk) Context() context.Context { return w.w.ctx }

// Observer returns the walk's, which is never nil.
func (w Walk) Observer() Observer { return w.w.observer }

// Do runs a step, unless the walk has ended.
func (w Walk) Do(step func() error) { w.w.do(step) }

// Directory runs a step beside the caller if there is room, and else in its place.
func (w Walk) Directory(step func() error) { w.w.directory(step) }

// File waits for room, and runs a step beside the caller.
func (w Walk) File(size int64, step func() error) { w.w.file(size, step) }

// Fetch is File for a step that gets a file from the servers.
func (w Walk) Fetch(size int64, step func() error) { w.w.fetch(size, step) }

// Wait returns once no step is running.
func (w Walk) Wait() { w.w.wait() }

// Result ends the walk and says how it went.
func (w Walk) Result() error { return w.w.result() }

// Fail ends the walk, whatever the error concerns.
func (w Walk) Fail(err error) { w.w.fail(err) }
