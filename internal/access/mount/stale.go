//go:build linux

package mount

import (
	"bytes"
	"context"
	"errors"
	"io/fs"
	"maps"
	"path"
	"slices"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/access/mount/kernel"
)

// This file keeps programs from writing or locking what only a stale view still shows.

// lookupFor is lookup, but no stale view hides a name from a thread that is about to write.
// No request would follow the miss. The caller is inside the gate.
func (f *fileSystem) lookupFor(ctx context.Context, thread uint32, dir *node, name string) (*node, error) {
	mayBeStale := f.At == nil && f.snapshot.usable()
	n, err := f.lookup(ctx, dir, name)
	if n != nil || err != nil || !mayBeStale || !kernel.Thread(thread).MayOpenToWrite() {
		return n, err
	}
	_, err = f.planned().stat(ctx, path.Join(f.pathOf(dir), name), false)
	if errors.Is(err, client.ErrNotExist) {
		return nil, nil
	}
	if err != nil && !isMissing(err) {
		return nil, err
	}
	f.snapshot.expire()
	return f.lookup(ctx, dir, name)
}

// mayMisdirect reports whether a stale view's entry could lead a change to another file than
// the one at its path. The kernel follows a symlink by itself. And changes to an open file follow
// it when it is moved, as the kernel does not say whether they came by path. It also skips a rename
// between two names that it takes for links to one file.
func (f *fileSystem) mayMisdirect(info *client.Info) bool {
	if f.snapshot == nil || f.At != nil || info.IsDir() {
		return false
	}
	if info.Mode&fs.ModeSymlink != 0 || info.IsLinked() {
		return true
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	return slices.ContainsFunc(f.nodesOf(info), func(n *node) bool { return n.opens > 0 })
}

// confirmEntry returns what a stale view has shown, if that file is still at its path.
// If not, it ends the view and returns what is there now. A linked file must be unchanged too,
// since the lookup may be that of a second try. The caller is inside the gate.
func (f *fileSystem) confirmEntry(ctx context.Context, at string, shown client.Info) (client.Info, error) {
	newest, err := f.planned().stat(ctx, at, false)
	sameFile := inode(&newest) == inode(&shown) && newest.Target == shown.Target
	sameVersion := newest.Version == shown.Version && newest.Tree == shown.Tree
	if err == nil && sameFile && (sameVersion || !shown.IsLinked()) {
		return shown, nil
	}
	if err == nil || isMissing(err) {
		f.snapshot.expire()
	}
	return newest, err
}

// prepareOpening comes before an open. It reports whether the file may have lost its name
// before that, unknown to a stale view.
func (f *fileSystem) prepareOpening(ctx context.Context, n *node, thread uint32, writes bool) (unconfirmed bool, err error) {
	switch {
	case writes:
		return false, f.prepareWriting(ctx, n, thread)
	case f.snapshot == nil || f.At != nil:
		return false, nil
	case f.infoOf(n).Size == 0:
		// This may be a lock file. The kernel does not say whether the open was to create it.
		return false, f.confirmNewest(ctx, n, thread)
	}
	return true, nil
}

// confirmNewest has the kernel look n's name up again if a stale view has shown an old version.
func (f *fileSystem) confirmNewest(ctx context.Context, n *node, thread uint32) error {
	f.mu.Lock()
	at := n.path()
	// The kernel tries again only once. That lookup is fresh enough, whatever has happened since.
	first := f.reopening[thread]
	isSecondTry := first.at == at || first.linked != 0 && first.linked == n.info.ID && n.info.IsLinked()
	delete(f.reopening, thread)
	mayBeStale := f.snapshot != nil && n.draft == nil && !n.gone && !isSecondTry
	f.mu.Unlock()
	if !mayBeStale {
		return nil
	}
	newest, err := f.planned().stat(ctx, at, false)
	if err != nil && !isMissing(err) {
		return err
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	// A save may send these attributes again.
	sameAttributes := n.info.Mode == newest.Mode && maps.EqualFunc(n.info.Xattrs, newest.Xattrs, bytes.Equal)
	if n.draft != nil || err == nil && n.shows(&newest) && sameAttributes {
		return nil
	}
	first = firstTry{at: at}
	if n.info.IsLinked() {
		first.linked = n.info.ID
	}
	return f.reopen(thread, first)
}

// A firstTry is what a thread was told to open again.
type firstTry struct {
	at     string
	linked uint64 // the file's ID if it has several names, since the thread may be using any of them
}

// reopen has the kernel look a name up again for a thread's call. The caller holds mu.
func (f *fileSystem) reopen(thread uint32, first firstTry) error {
	if f.reopening == nil || len(f.reopening) > maxThreads {
		f.reopening = map[uint32]firstTry{}
	}
	f.reopening[thread] = first
	return syscall.ESTALE
}

// expireIfReopening makes a lookup fresh if what follows it will be taken for a second try.
// It may be a later call, since a second try can end without a request that says so.
// The lookup of a linked file is fresh anyway, by whichever name: see confirmEntry.
func (f *fileSystem) expireIfReopening(thread uint32, dir *node, name string) {
	f.mu.Lock()
	first, marked := f.reopening[thread]
	marked = marked && first.at == path.Join(dir.path(), name)
	f.mu.Unlock()
	if marked {
		f.snapshot.expire()
	}
}

// newestXattrs returns the attributes that a change to one of them must keep, since they
// are saved as one set. The caller holds n's lock.
func (f *fileSystem) newestXattrs(ctx context.Context, n *node) (map[string][]byte, error) {
	f.mu.Lock()
	known := n.info
	onlyHere := n.isNew || n.gone || n.draft != nil && n.unsaved.Xattrs != nil || n.id == fuse.FUSE_ROOT_ID
	// A call with a descriptor, or through a bind mount of the file, has no lookup before it.
	mayBeOld := f.snapshot != nil || !known.IsDir()
	open := n.opens > 0 && !known.IsDir()
	f.mu.Unlock()
	if onlyHere || !mayBeOld {
		return known.Xattrs, nil
	}
	newest, err := f.planned().stat(ctx, f.pathOf(n), false)
	elsewhere := isMissing(err) || err == nil && !known.IsDir() && inode(&newest) != inode(&known)
	if elsewhere && open {
		newest, err = f.newest(ctx, n) // The change will follow the file too.
		elsewhere = isMissing(err)
	}
	if elsewhere {
		return known.Xattrs, nil
	}
	return newest.Xattrs, err
}

// setUnconfirmed sets that field of a handle, if it is still open. The caller holds mu.
func (f *fileSystem) setUnconfirmed(id uint64, unconfirmed bool) {
	if h, open := f.handles[id]; open {
		h.unconfirmed = unconfirmed
		f.handles[id] = h
	}
}

// noteDisplaced records that n was found to have left its path. The caller holds mu.
func (f *fileSystem) noteDisplaced(n *node) {
	for id, h := range f.handles {
		if h.node == n && h.unconfirmed {
			h.displaced = true
			f.handles[id] = h
		}
	}
}

// confirmOpening comes before a lock. It fails if the handle was opened from a stale view,
// and another machine has taken the file from its name. That may have been before the open,
// and others would then lock another file for the same purpose.
func (f *fileSystem) confirmOpening(ctx context.Context, n *node, handle uint64) error {
	f.mu.Lock()
	h := f.handles[handle]
	unconfirmed := h.displaced || h.unconfirmed && !n.gone && !n.isNew
	at := n.path()
	number := inode(&n.info)
	f.mu.Unlock()
	if !unconfirmed {
		return nil
	}
	newest, err := f.planned().stat(ctx, at, false)
	if err != nil && !isMissing(err) {
		return err
	}
	if err != nil || h.displaced || inode(&newest) != number {
		f.snapshot.expire() // so that the program finds the right file if it opens again
		return syscall.ESTALE
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	f.setUnconfirmed(handle, false)
	return nil
}
