package synced

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/text/unicode/norm"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/access/synced/plan"
	"forkguard.dev/forkguard/internal/access/transfer"
	"forkguard.dev/forkguard/internal/sys/fileid"
)

const maxScanners = 16

// A scanned directory is what the local disk has said of it. Scanning needs no record, so both are read at once.
type scanned struct {
	infos   []fs.FileInfo
	below   []*scanned // for each of infos that is a directory, and not excluded
	digest  digest     // of infos
	err     error      // why it is not to be looked into
	isAlien bool       // it is on another disk
}

func (r *run) scan() *scanned {
	top := new(scanned)
	if r.root == nil {
		return top
	}
	r.onDisk(func() error {
		info, err := r.root.Stat(".")
		if top.err = err; err != nil {
			return nil
		}
		s := scanner{run: r, device: fileid.StatOf(info).Device}
		s.group.SetLimit(maxScanners)
		s.read(top, ".")
		return s.group.Wait()
	})
	return top
}

type scanner struct {
	*run
	device uint64
	group  errgroup.Group
}

func (s *scanner) read(d *scanned, name string) {
	if d.infos, d.err = s.readDir(name); d.err != nil {
		return
	}
	d.digest = s.digestDir(strings.TrimPrefix(name+"/", "./"), d.infos)
	d.below = make([]*scanned, len(d.infos))
	for i, info := range d.infos {
		if _, isUnread := info.(unreadEntry); isUnread || !info.IsDir() || isReserved(info.Name()) {
			continue
		}
		below := path.Join(name, info.Name())
		if s.Exclude.Match(below, true) {
			continue
		}
		// Once it is unmounted, another disk would look like a directory whose files have all been deleted.
		child := &scanned{isAlien: fileid.StatOf(info).Device != s.device}
		d.below[i] = child
		if !child.isAlien && !s.group.TryGo(func() error { s.read(child, below); return nil }) {
			s.read(child, below)
		}
	}
}

var errOtherDisk = errors.New("is on another disk: exclude it, and sync it by itself")

// An unreadEntry stands for one that cannot be looked at, or must not be: a mount may have hung. It may be a directory.
type unreadEntry struct {
	name string
	err  error
}

func (e unreadEntry) Name() string     { return e.name }
func (unreadEntry) Size() int64        { return 0 }
func (unreadEntry) Mode() fs.FileMode  { return fs.ModeDir | fs.ModeIrregular }
func (unreadEntry) ModTime() time.Time { return time.Time{} }
func (unreadEntry) IsDir() bool        { return true }
func (unreadEntry) Sys() any           { return nil }

func (r *run) readDir(name string) (infos []fs.FileInfo, err error) {
	if err := r.walk.Context().Err(); err != nil {
		return nil, err
	}
	holdsMount := r.folder.HoldsMountPoint(name)
	if !holdsMount {
		infos, err = inDir(r.root, name, (*os.File).Readdir)
	}
	if holdsMount || err != nil {
		infos, err = r.readOneByOne(name)
	}
	if err != nil {
		return nil, r.explain(name, err)
	}
	if slices.ContainsFunc(infos, func(info fs.FileInfo) bool { return info.Name() == "key" }) {
		return infos, r.folder.CheckDir(name)
	}
	return infos, nil
}

func inDir[T any](root *os.Root, name string, read func(*os.File, int) ([]T, error)) ([]T, error) {
	dir, err := root.Open(name)
	if err != nil {
		return nil, err
	}
	defer dir.Close()
	return read(dir, -1)
}

// readOneByOne is slower than Readdir, but one entry can neither fail nor hang it.
func (r *run) readOneByOne(dir string) (infos []fs.FileInfo, _ error) {
	names, err := inDir(r.root, dir, (*os.File).Readdirnames)
	for _, name := range names {
		below := path.Join(dir, name)
		if r.folder.IsMountPoint(below) {
			infos = append(infos, unreadEntry{name, errOtherDisk})
		} else if info, err := r.root.Lstat(below); err == nil {
			infos = append(infos, info)
		} else if !errors.Is(err, fs.ErrNotExist) {
			infos = append(infos, unreadEntry{name, r.explain(below, err)})
		}
	}
	return infos, err
}

// isReserved reports whether a name is never synced, at any depth. A folder below may be synced with another directory.
func isReserved(name string) bool {
	return strings.HasPrefix(name, ".") && (transfer.Fold(name) == Corner || transfer.IsPartial(name))
}

// enter puts a scan into the tree, and reads the files whose marks do not show whether they have changed.
func (r *run) enter(top *scanned) error {
	if top.err != nil {
		if r.walk.Context().Err() != nil {
			return errEnded
		}
		return top.err
	}
	clearSide(r.record.top, plan.Local)
	r.enterDir(r.record.top, "", top)
	r.walk.Wait()
	return nil
}

func clearSide(e *plan.Entry, side plan.Side) {
	e.HoldsMore[side] = false
	for _, child := range e.Children {
		child.Now[side] = plan.State{}
		clearSide(child, side)
	}
}

func (r *run) enterDir(dir *plan.Entry, prefix string, d *scanned) {
	names := make([]string, len(d.infos))
	for i, info := range d.infos {
		names[i] = info.Name()
	}
	r.restoreSpellings(dir, prefix, names)
	for i, e := range dir.Ensure(names...) {
		r.enterOne(e, prefix, d.infos[i], d.below[i])
	}
}

func spelling(name string) string { return norm.NFC.String(strings.TrimRight(name, ". ")) }

// restoreSpellings undoes what some disks do to a name: they decompose its accents, or drop a dot at its end. That is no rename.
func (r *run) restoreSpellings(dir *plan.Entry, prefix string, names []string) {
	var strangers map[string]int
	for i, name := range names {
		if e := dir.Child(name); e == nil || e.Agreed[plan.Local].Kind == plan.None {
			if strangers == nil {
				strangers = map[string]int{}
			}
			strangers[spelling(name)] = i
		}
	}
	if strangers == nil {
		return
	}
	isListed := map[string]bool{}
	for _, name := range names {
		isListed[name] = true
	}
	for _, e := range dir.Children {
		if e.Agreed[plan.Local].Kind == plan.None || isListed[e.Name] {
			continue
		}
		if i, isAlike := strangers[spelling(e.Name)]; isAlike {
			if _, err := r.root.Lstat(prefix + e.Name); err == nil {
				names[i] = e.Name
			}
		}
	}
}

func (r *run) enterOne(e *plan.Entry, prefix string, info fs.FileInfo, below *scanned) {
	now := &e.Now[plan.Local]
	now.Kind = plan.Unknown
	unread, isUnread := info.(unreadEntry)
	switch kind := info.Mode().Type(); {
	case isReserved(e.Name) && (r.dropWorkshop(prefix+e.Name) || prefix == ""):
		now.Kind = plan.None
	case isReserved(e.Name), len(r.Exclude) > 0 && r.Exclude.Match(prefix+e.Name, info.IsDir()):
		now.Kind = plan.Excluded
	case unread.err == errOtherDisk, below != nil && below.isAlien:
		r.record.cover(prefix + e.Name)
		r.leaveOut(prefix+e.Name, fmt.Errorf("%s %w", r.local(prefix+e.Name), errOtherDisk))
	case isUnread:
		r.leaveOut(prefix+e.Name, unread.err)
	case kind == 0:
		r.enterFile(e, prefix, info)
	case kind == fs.ModeSymlink:
		state, _, err := r.readLink(prefix + e.Name)
		r.enterRead(e, prefix+e.Name, state, err)
	case kind != fs.ModeDir:
		r.passOver(prefix+e.Name, transfer.NotPlain(r.local(prefix+e.Name)))
	case below.err != nil:
		r.enterRead(e, prefix+e.Name, plan.State{}, below.err)
	default:
		*now = plan.State{Kind: plan.Dir, Mode: info.Mode().Perm()}
		r.enterDir(e, prefix+e.Name+"/", below)
	}
}

// enterRead leaves an entry Unknown after an error. One that has just vanished is for the next run.
func (r *run) enterRead(e *plan.Entry, name string, state plan.State, err error) {
	if err == nil {
		e.Now[plan.Local] = state
	} else if !errors.Is(err, fs.ErrNotExist) {
		r.leaveOut(name, err)
	}
}

func (r *run) enterFile(e *plan.Entry, prefix string, info fs.FileInfo) {
	now, agreed := fileState(info), &e.Agreed[plan.Local]
	if agreed.Kind == plan.File && agreed.Mode != now.Mode && !r.keepsModes() {
		r.record.acceptMode(e, now.Mode)
	}
	switch {
	case agreed.Kind != plan.File || agreed.Mark.Size != now.Mark.Size:
		e.Now[plan.Local] = now
	case agreed.Mark == now.Mark:
		now.Sum = agreed.Sum
		e.Now[plan.Local] = now
	default:
		r.walk.Directory(func() error {
			state, err := r.readFile(prefix+e.Name, discard)
			r.enterRead(e, prefix+e.Name, state, err)
			return nil
		})
	}
}

// fileState describes a local file but for its Sum. A local Mark has the Flag if a later change may leave it as it is.
func fileState(info fs.FileInfo) plan.State {
	stat := fileid.StatOf(info)
	modTime := info.ModTime().Sub(time.Unix(0, 0)) // which stops at 2262, where UnixNano would wrap around
	mark := plan.Mark{ID: stat.Inode, Size: info.Size(), ModTime: int64(modTime), ChangeTime: stat.ChangeTime}
	return plan.State{Kind: plan.File, Mode: info.Mode().Perm(), Mark: mark}
}

// isInTick reports whether a write after since could get the same time from the disk as one that it has dated at stamp.
func isInTick(stamp int64, since time.Time) bool {
	tick := 50 * time.Millisecond
	if stamp%int64(10*time.Millisecond) == 0 { // as on FAT, HFS+ and some shares
		tick = 3 * time.Second
	}
	at := time.Unix(0, stamp)
	return at.After(since.Add(-tick)) && at.Before(time.Now().Add(tick))
}

// readFile gives use one whole version of a file, and describes that. The Sum is right only if use reads to the end.
func (r *run) readFile(name string, use func(client.SparseReader) error) (plan.State, error) {
	began := time.Now()
	summer := newSummer()
	info, err := r.folder.Read(name, func(in io.Reader) error {
		summer.Reset()
		return use(summingReader{in, summer, r.Observer})
	})
	if errors.Is(err, transfer.ErrChanged) { // without put's advice
		err = &fs.PathError{Op: "read", Path: r.local(name), Err: transfer.ErrChanged}
	}
	if err != nil {
		return plan.State{}, err
	}
	state := fileState(info)
	state.Mark.Flag = isInTick(state.Mark.ModTime, began) || isInTick(state.Mark.ChangeTime, began)
	state.Sum = summer.sum()
	return state, nil
}

func (r *run) readLink(name string) (state plan.State, target string, err error) {
	target, err = r.root.Readlink(name)
	target = filepath.ToSlash(target)
	return linkState(target), target, r.explain(name, err)
}

func linkState(target string) plan.State {
	return plan.State{Kind: plan.Symlink, Sum: sha256.Sum256([]byte(target))}
}

func (r *run) isEmptyDir(name string) bool {
	dir, err := r.root.Open(name)
	if err != nil {
		return false
	}
	defer dir.Close()
	_, err = dir.Readdirnames(1)
	return err == io.EOF
}

// read describes a file or a symlink, with its Sum, or an empty directory. Anything else is Unknown.
func (r *run) read(name string) (plan.State, error) {
	info, err := r.root.Lstat(name)
	switch {
	case err != nil:
		return plan.State{}, err
	case info.Mode().IsRegular():
		return r.readFile(name, discard)
	case info.Mode().Type() == fs.ModeSymlink:
		state, _, err := r.readLink(name)
		return state, err
	case info.IsDir() && r.isEmptyDir(name):
		return plan.Dirs[plan.Local], nil
	}
	return plan.State{Kind: plan.Unknown}, nil
}

func haveSameContents(a, b plan.State) bool { return a.Kind == b.Kind && a.Sum == b.Sum }
