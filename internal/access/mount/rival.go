//go:build linux

package mount

import (
	"context"
	"errors"
	"io/fs"
	"path"
	"slices"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"

	"forkguard.dev/forkguard/client"
)

// This file deals with files that are open before they have an entry. Another
// machine may take the name first, and the kernel has then checked nobody's
// right to the file that is really there. It may also move the file's directory.

// errNotCreated says that an open file's deferred creation was not saved.
var errNotCreated = errors.New("the file's creation was not saved")

// An opening is the access that a thread was given to a new file.
type opening struct {
	who  caller
	want uint32
}

// noteOpening records an open of n, if n is new. The caller holds mu.
func (n *node) noteOpening(who caller, flags uint32) {
	o := opening{who: who, want: wanted(flags)}
	if n.isNew && !slices.Contains(n.openings, o) {
		n.openings = append(n.openings, o)
	}
}

// yieldName prepares the draft of a new file for being moved onto the file that
// has taken its name. What was written replaces that file, unless it may be appends, and a touch must not empty it.
func (d *draft) yieldName() {
	switch {
	case d.merges() || d.truncated || d.mayBeAppends():
	case d.size == 0:
		d.positioned = false
	default:
		d.truncated = true
	}
}

// admitToRival lets those who have opened a new file go on with the rival that has
// taken its name, if they could have opened that. Of the attributes that they have
// set, it keeps those that they could have set there. The caller holds n's lock.
func (f *fileSystem) admitToRival(n *node, rival *client.Info) error {
	f.mu.Lock()
	openings := n.openings
	f.mu.Unlock()
	privileged := rival.Mode&(fs.ModeSetuid|fs.ModeSetgid) != 0
	allOwn := true
	for _, o := range openings {
		owns := o.who.owns(rival)
		if f.AllowOther && (!o.who.may(rival, o.want) || privileged && !owns) {
			return syscall.EACCES
		}
		allOwn = allOwn && owns
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	n.unsaved.Xattrs = nil // They include the inode number.
	if !allOwn {
		n.unsaved = client.Attr{ModTime: n.unsaved.ModTime}
	}
	return nil
}

// A directory names one whatever its path is. The zero value stands for any.
type directory struct {
	number uint64 // its inode number
	id     uint64 // 0 if its creation is deferred
	epoch  uint64 // at which it was seen
}

// identifyDir finds out which directory has dir's path now. What the node says may be
// old, as that of a working directory is, and a file must not follow a directory that had left before it was made.
func (f *fileSystem) identifyDir(ctx context.Context, dir *node) (found directory, err error) {
	if dir.id == fuse.FUSE_ROOT_ID {
		return directory{}, nil
	}
	err = f.enter(ctx, 1, func() (err error) {
		info := f.infoOf(dir)
		if !f.leaseConfirms(dir) {
			info, err = f.planned().stat(ctx, f.pathOf(dir), false)
		}
		if err == nil && !info.IsDir() {
			return errDirGone
		}
		found = directory{number: inode(&info), id: info.ID, epoch: info.Epoch}
		return err
	})
	if isMissing(err) {
		f.snapshot.expire() // The kernel walks the path again.
		return directory{}, errDirGone
	}
	return found, err
}

// dirIDOf returns the ID of the directory in which a new file was made, or 0 if any will do.
func (f *fileSystem) dirIDOf(n *node) uint64 {
	f.mu.Lock()
	defer f.mu.Unlock()
	if n.madeIn.id == 0 && n.madeIn.number == inode(&n.parent.info) {
		n.madeIn.id = n.parent.info.ID
		n.madeIn.epoch = max(n.parent.info.Epoch, n.parent.createdAt)
	}
	return n.madeIn.id
}

// dirHasMoved reports whether a new file's directory has left its path. The caller is inside the gate.
func (f *fileSystem) dirHasMoved(ctx context.Context, n *node) (bool, error) {
	f.mu.Lock()
	madeIn := n.madeIn
	at := path.Dir(n.path())
	f.mu.Unlock()
	if madeIn.number == 0 {
		return false, nil
	}
	info, err := f.planned().stat(ctx, at, false)
	if err != nil && !isMissing(err) {
		return false, err
	}
	return err != nil || inode(&info) != madeIn.number, nil
}

// followDir moves a new file along with its directory. If that was removed, the file keeps
// its path, where there may be a new one. The caller holds n's lock, and is inside the gate.
func (f *fileSystem) followDir(ctx context.Context, n *node) (err error) {
	var dir string
	if id := f.dirIDOf(n); id != 0 {
		f.mu.Lock()
		lost := trail{id: id, enclosure: enclosing(&n.info), path: path.Dir(n.path()), epoch: n.madeIn.epoch, isDir: true}
		name := n.name
		f.mu.Unlock()
		dir, err = f.searchDir(ctx, lost, name)
	}
	if err != nil {
		return err
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if dir == "" {
		n.madeIn = directory{}
		return nil
	}
	n.detach()
	n.movedTo = path.Join(dir, n.name)
	return nil
}

// searchDir is search for the directory of a new file. A directory's own entry is outside of its rule,
// so its ID proves nothing about what encloses its files. But no directory with a rule can move.
func (f *fileSystem) searchDir(ctx context.Context, lost trail, name string) (string, error) {
	dir, err := f.search(ctx, lost)
	if dir == "" || err != nil {
		return "", err
	}
	from, err := f.enclosureOf(ctx, path.Join(lost.path, name))
	if err != nil {
		return "", err
	}
	to, err := f.enclosureOf(ctx, path.Join(dir, name))
	if err == nil && to != from {
		err = errUntraced
	}
	return dir, err
}

// confirmNew comes before a lookup, which would find a new file under a name whatever
// another machine has done: it may have moved the directory, or saved a file of that name.
func (f *fileSystem) confirmNew(ctx context.Context, dir *node, name string) error {
	n := f.child(dir, name)
	isStillNew := func() bool {
		f.mu.Lock()
		defer f.mu.Unlock()
		return n != nil && n.isNew && dir.children[name] == n
	}
	if !isStillNew() {
		return nil
	}
	var moved, taken bool
	err := f.enter(ctx, 1, func() (err error) {
		moved, err = f.dirHasMoved(ctx, n)
		if err != nil || moved {
			return err
		}
		_, err = f.planned().stat(ctx, f.pathOf(n), false)
		taken = err == nil
		if isMissing(err) {
			return nil
		}
		return err
	})
	if err != nil || !moved && !taken {
		return err
	}
	return n.with(ctx, func() error {
		if !isStillNew() {
			return nil
		}
		var err error
		if moved {
			err = f.enter(ctx, 1, func() error { return f.followDir(ctx, n) })
		} else {
			err = f.joinRival(ctx, n)
		}
		if err != errUntraced && err != syscall.EACCES && err != syscall.EEXIST {
			return err
		}
		// Those are for its writer to hear of. The lookup finds what really has the name.
		f.mu.Lock()
		defer f.mu.Unlock()
		n.detach()
		return nil
	})
}

// joinRival moves a new file's draft onto the file that has taken its name. The caller holds n's lock.
func (f *fileSystem) joinRival(ctx context.Context, n *node) error {
	n.draft.yieldName()
	if err := f.catchUp(ctx, n); err != nil {
		return err
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	n.appended = !n.isNew && !n.draft.positioned
	return nil
}

// confirmAbsent keeps a program from taking a file for empty because a stale view
// does not show it yet.
func (f *fileSystem) confirmAbsent(ctx context.Context, dir *node, name string, thread uint32) error {
	if f.snapshot == nil {
		return nil
	}
	at := path.Join(f.pathOf(dir), name)
	_, err := f.planned().stat(ctx, at, false)
	if isMissing(err) {
		return nil
	}
	if err != nil {
		return err
	}
	f.snapshot.expire()
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.reopening[thread].at == at {
		delete(f.reopening, thread)
		return nil // The lookup was fresh, and the kernel tries again only once.
	}
	return f.reopen(thread, firstTry{at: at})
}

// learnID gives an ID to a file whose creation was deferred. If that was not saved,
// its name may be another machine's by now, and nothing may be done by that name.
func (f *fileSystem) learnID(ctx context.Context, n *node) error {
	unknown := func() bool {
		f.mu.Lock()
		defer f.mu.Unlock()
		return n.info.ID == 0 && !n.isNew && !n.gone && !n.info.IsDir()
	}
	if !unknown() {
		return nil
	}
	if err := f.queue.drain(ctx); err != nil || !unknown() {
		return err
	}
	found, _, err := f.client.Probe(ctx, f.pathOf(n), false)
	if err != nil && !isMissing(err) {
		return err
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if err != nil || inode(&found) != inode(&n.info) {
		return errNotCreated
	}
	n.info.ID = found.ID
	n.info.Zone = max(n.info.Zone, found.Zone)
	return nil
}
