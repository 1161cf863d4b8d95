//go:build linux

package mount

import (
	"cmp"
	"context"
	"hash/maphash"
	"slices"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/access/vfs/meta"
	"forkguard.dev/forkguard/internal/access/vfs/source"
)

// This file brings a node up to date. A request does not say whether a lookup has come before it: none
// does through a bind mount of a file, /proc/PID/fd or a working directory. So each reads for itself.

const (
	// releaseGrace is how long a call waits to hear that a descriptor was closed for good. The kernel
	// says that only after close has returned.
	releaseGrace = 100 * time.Millisecond
)

// isNewerThan reports whether n knows more of its entry than a read does. The caller holds mu.
func (n *node) isNewerThan(found *client.Info) bool { return n.info.Epoch > found.Epoch }

// learn has n show what a read has found that began at a serial. A file that
// keeps its version takes only its owner, mode and links. The caller holds mu.
func (f *fileSystem) learn(n *node, found *client.Info, began uint64) {
	if n.changed > began || n.isNewerThan(found) {
		return
	}
	n.noteRights(found)
	otherContents := !found.IsDir() && n.info.Tree != found.Tree
	if n.draft != nil || otherContents && f.keepsVersion(n, 0) {
		changed := n.info.ChangeTime
		n.info.Mode, n.info.Links = found.Mode, found.Links
		n.info.UID, n.info.GID = found.UID, found.GID
		n.takeVisibleXattrs(found.Xattrs)
		meta.Apply(&n.info, n.unsaved, changed)
		n.noteVersion(found)
		return
	}
	oldSize := n.info.Size
	if otherContents {
		n.markPagesStale()
		n.noteSize(found.Size)
		n.file = nil
	}
	id := cmp.Or(found.ID, n.info.ID) // The read may be from before a deferred creation was saved.
	n.info = *found
	n.info.ID = id
	n.checked = time.Now()
	n.caughtUp(began)
	f.noteGrowth(n, oldSize)
}

// keepsVersion reports whether anybody needs the version that n shows, beyond the caller's pins.
// A descriptor that can only append does not. The caller holds mu.
func (f *fileSystem) keepsVersion(n *node, pins int) bool {
	if n.opens == pins {
		return false
	}
	handles := f.handlesOn(n)
	return n.opens > len(handles)+pins || slices.ContainsFunc(handles, func(h handle) bool { return h.reads || !h.appends })
}

// readAnew reads n's entry, and has n learn from it. It returns nil if n has none: it is new, or was removed.
// Unless it fails, it then calls any pin before it lets go of mu.
func (f *fileSystem) readAnew(ctx context.Context, tree func() source.Tree, n *node, pin func()) (found *client.Info, err error) {
	f.mu.Lock()
	began, asked := f.serial, time.Now()
	hasEntry := !n.gone && !n.isNew && f.At == nil
	f.mu.Unlock()
	if hasEntry {
		err = f.enter(ctx, 1, func() error {
			info, err := f.read(ctx, tree, n, pin != nil)
			if err == nil {
				found = &info
				f.expireIfNewer(n, found)
			}
			return err
		})
	}
	if err != nil && !meta.IsMissing(err) {
		return nil, err
	}
	f.mu.Lock()
	if found != nil && !found.IsDir() && n.changed > began && n.draft == nil && n.info.Tree != found.Tree {
		savedSince := n.isNewerThan(found) && n.checked.After(asked)
		if !savedSince {
			f.mu.Unlock()
			return f.readAnew(ctx, tree, n, pin) // It cannot tell which of the two is newer.
		}
	}
	defer f.mu.Unlock()
	if found != nil && n.draft == nil && meta.FileType(found) != meta.FileType(&n.info) {
		return nil, syscall.ESTALE // An inode of the kernel's cannot change its type.
	}
	if found != nil {
		f.learn(n, found, began)
	}
	if pin != nil {
		pin()
	}
	return found, nil
}

func (f *fileSystem) unpin(n *node) {
	f.mu.Lock()
	n.opens--
	wasLast := n.opens == 0
	f.mu.Unlock()
	if wasLast {
		_ = n.with(f.life, func() error { // It fails only if the mount has ended.
			f.mu.Lock()
			defer f.mu.Unlock()
			f.rest(n)
			return nil
		})
	}
}

// refresh reads n's attributes anew, unless it is an open file: a call with a descriptor must not need the servers.
func (f *fileSystem) refresh(ctx context.Context, n *node) error {
	if n.isRoot() {
		f.refreshRoot(ctx, n)
		return nil
	}
	if f.isOpen(n) {
		return nil
	}
	_, err := f.readAnew(ctx, f.source, n, nil)
	return err
}

// isOpen reports whether n is an open file.
func (f *fileSystem) isOpen(n *node) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return n.isOpen()
}

// recheck is refresh for a call that does not look at a directory's times.
func (f *fileSystem) recheck(ctx context.Context, n *node) error {
	if n.isRoot() {
		return nil // Its mode is the mount's own.
	}
	var confirmed bool
	err := f.enter(ctx, 1, func() error {
		confirmed = f.leaseConfirms(n)
		return nil
	})
	if err != nil || confirmed {
		return err
	}
	return f.refresh(ctx, n)
}

// pinNewest comes before an open. It has n show its file's newest version, also to the kernel, and
// keeps it at that until unpin. It also returns that version, which n lacks if the open will read none of it.
func (f *fileSystem) pinNewest(ctx context.Context, n *node, flags uint32) (newest client.Info, err error) {
	onlyAppends := wanted(flags) == fuse.W_OK && flags&syscall.O_APPEND != 0
	needsContents := !onlyAppends && flags&syscall.O_TRUNC == 0
	f.mu.Lock()
	hasAppends := n.appended && !n.refused
	f.mu.Unlock()
	if hasAppends && needsContents {
		_ = f.flushAppends(ctx, n) // Others' appends show only after this. A failure is for the writer to hear of.
	}
	tree := f.source
	if f.snapshot != nil && wanted(flags)&fuse.W_OK != 0 {
		tree = f.planned
	}
	var pinned client.Info
	found, err := f.readAnew(ctx, tree, n, func() {
		n.opens++
		pinned = n.info
	})
	if err != nil {
		return newest, err
	}
	if found != nil && needsContents && found.Tree != pinned.Tree {
		err = f.overtakeDescriptors(ctx, n, pinned, found)
	}
	if err == nil && wanted(flags) != fuse.W_OK {
		err = f.lowerSize(ctx, n)
	}
	if err == nil {
		err = f.freshPages(ctx, n)
	}
	if err == nil && needsContents {
		err = f.showSize(ctx, n)
	}
	if err != nil {
		f.unpin(n)
	}
	return *cmp.Or(found, &pinned), err
}

// overtakeDescriptors moves n from the version at which it was pinned to its newest, if that does its descriptors
// no harm. Otherwise it fails: the kernel has one size and one set of pages for all of them.
func (f *fileSystem) overtakeDescriptors(ctx context.Context, n *node, old client.Info, newest *client.Info) error {
	isOutdated := func() bool {
		savedSince := n.info.Tree != old.Tree && n.info.Version == 0 // by a deferred change, which has no epoch
		return n.draft == nil && n.info.Tree != newest.Tree && !n.isNewerThan(newest) && !savedSince
	}
	if err := f.settle(ctx, n); err != nil {
		return err
	}
	if err := f.showUnderDraft(ctx, n, newest); err != nil {
		return err
	}
	f.mu.Lock()
	outdated := isOutdated()
	f.mu.Unlock()
	if !outdated {
		return nil
	}
	file, _ := f.client.OpenCached(*newest)
	grows := f.extends(ctx, file, old)
	if !grows {
		f.awaitRelease(ctx, n, 1)
	}
	return n.with(ctx, func() error {
		f.mu.Lock()
		defer f.mu.Unlock()
		if !isOutdated() {
			return nil
		}
		harmless := !n.executed && (n.grew || grows && n.info.Tree == old.Tree)
		if !harmless && f.keepsVersion(n, 1) {
			return syscall.ESTALE
		}
		from := n.info.Size
		n.moveTo(file, nil)
		f.noteGrowth(n, from)
		return nil
	})
}

// prepareCut comes before a truncation by path, and reports whether n shows an old version. What a mapping
// has written to that must first become a draft. But the kernel hands over no page while it truncates.
// So if one is dirty, ESTALE lets it do that before it tries again.
func (f *fileSystem) prepareCut(ctx context.Context, n *node, size uint64) (outdated bool, err error) {
	newest, err := f.readAnew(ctx, f.planned, n, nil)
	f.mu.Lock()
	outdated = newest != nil && n.draft == nil && newest.Tree != n.info.Tree
	f.mu.Unlock()
	if !outdated || size == 0 {
		return outdated, err
	}
	brief, cancel := context.WithTimeout(ctx, briefWait)
	defer cancel()
	f.collectPages(brief, n)
	if brief.Err() != nil {
		return false, cmp.Or(ctx.Err(), error(syscall.ESTALE))
	}
	return true, nil
}

// handlesOn returns those that are open on n. The caller holds mu.
func (f *fileSystem) handlesOn(n *node) (handles []handle) {
	for _, h := range f.handles {
		if h.node == n {
			handles = append(handles, h)
		}
	}
	return handles
}

// seemsClosed reports whether n is open beyond the caller's pins, but each of its handles has
// just had a close that may have been its last. The caller holds mu.
func (f *fileSystem) seemsClosed(n *node, pins int) bool {
	inUse := func(h handle) bool { return time.Since(h.flushed) > releaseGrace }
	return n.opens > pins && !slices.ContainsFunc(f.handlesOn(n), inUse)
}

// awaitRelease waits until n, which may be nil, no longer seems closed.
func (f *fileSystem) awaitRelease(ctx context.Context, n *node, pins int) {
	for began := time.Now(); n != nil && ctx.Err() == nil && time.Since(began) < releaseGrace; {
		f.mu.Lock()
		closing := f.seemsClosed(n, pins)
		f.mu.Unlock()
		if !closing {
			return
		}
		time.Sleep(time.Millisecond)
	}
}

// maxRootNames is how many of the root's entries refreshRoot looks at.
const maxRootNames = 1024

var rootSeed = maphash.MakeSeed()

// refreshRoot sets the root's times whenever its names have changed, or anything in the tree if it has
// very many: it has no entry to keep them in. It neither waits long nor fails, since df, umount and
// a listing of the folder above all ask.
func (f *fileSystem) refreshRoot(ctx context.Context, root *node) {
	ctx, cancel := context.WithTimeout(ctx, briefWait)
	defer cancel()
	_ = f.enter(ctx, 1, func() error {
		info, err := f.source().Stat(ctx, "/", false)
		if err != nil || info.Tree == f.infoOf(root).Tree && f.queue.IsEmpty() {
			return err
		}
		type entry struct {
			name   string
			number uint64
		}
		var count, sum uint64
		_, err = f.source().List(ctx, "/", func(child client.Info) bool {
			sum += maphash.Comparable(rootSeed, entry{child.Name, meta.Inode(&child)})
			count++
			return count <= maxRootNames
		})
		if err != nil {
			return err
		}
		f.mu.Lock()
		defer f.mu.Unlock()
		if sum != root.info.Version || count > maxRootNames {
			root.info.ModTime = time.Now()
			root.info.ChangeTime = root.info.ModTime
		}
		root.info.Version = sum
		root.info.Tree = info.Tree
		root.info.Links = info.Links
		return nil
	})
}
