//go:build linux

package vfs

import (
	"cmp"
	"context"
	"hash/maphash"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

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

// versions moves nodes, and their drafts, to newer versions of their entries. It saves no draft.
type versions struct {
	*shared
	table   *nodeTable
	locks   *lockTable
	reader  *reader
	pages   *pageCache
	updater *updater
}

// isNewerThan reports whether n knows more of its entry than a read does. The caller holds mu.
func (n *node) isNewerThan(found *client.Info) bool { return n.info.Epoch > found.Epoch }

// learn has n show what a read has found that began at a serial. A file that
// keeps its version takes only its owner, mode and links. The caller holds mu.
func (vs *versions) learn(n *node, found *client.Info, began uint64) {
	if n.changed > began || n.isNewerThan(found) {
		return
	}
	n.noteRights(found)
	otherContents := !found.IsDir() && n.info.Tree != found.Tree
	if n.draft != nil || otherContents && vs.table.keepsVersion(n, 0) {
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
	vs.pages.noteGrowth(n, oldSize)
}

// keepsVersion reports whether anybody needs the version that n shows, beyond the caller's pins.
// A descriptor that can only append does not. The caller holds mu.
func (nt *nodeTable) keepsVersion(n *node, pins int) bool {
	if n.opens == pins {
		return false
	}
	handles := nt.handlesOn(n)
	return n.opens > len(handles)+pins || slices.ContainsFunc(handles, func(h handle) bool { return h.reads || !h.appends })
}

// readAnew reads n's entry, and has n learn from it. It returns nil if n has none: it is new, or was removed.
// Unless it fails, it then calls any pin before it lets go of mu.
func (vs *versions) readAnew(ctx context.Context, tree func() source.Tree, n *node, pin func()) (found *client.Info, err error) {
	vs.mu.Lock()
	began, asked := vs.table.serial, time.Now()
	hasEntry := !n.gone && !n.isNew && vs.At == nil
	vs.mu.Unlock()
	if hasEntry {
		err = vs.reader.enter(ctx, 1, func() error {
			info, err := vs.reader.read(ctx, tree, n, pin != nil)
			if err == nil {
				found = &info
				vs.reader.expireIfNewer(n, found)
			}
			return err
		})
	}
	if err != nil && !meta.IsMissing(err) {
		return nil, err
	}
	vs.mu.Lock()
	if found != nil && !found.IsDir() && n.changed > began && n.draft == nil && n.info.Tree != found.Tree {
		savedSince := n.isNewerThan(found) && n.checked.After(asked)
		if !savedSince {
			vs.mu.Unlock()
			return vs.readAnew(ctx, tree, n, pin) // It cannot tell which of the two is newer.
		}
	}
	defer vs.mu.Unlock()
	if found != nil && n.draft == nil && meta.FileType(found) != meta.FileType(&n.info) {
		return nil, syscall.ESTALE // An inode of the kernel's cannot change its type.
	}
	if found != nil {
		vs.learn(n, found, began)
	}
	if pin != nil {
		pin()
	}
	return found, nil
}

func (nt *nodeTable) unpin(n *node) {
	nt.mu.Lock()
	n.opens--
	wasLast := n.opens == 0
	nt.mu.Unlock()
	if wasLast {
		_ = n.with(nt.life, func() error { // It fails only if the mount has ended.
			nt.mu.Lock()
			defer nt.mu.Unlock()
			nt.rest(n)
			return nil
		})
	}
}

// refresh reads n's attributes anew, unless it is an open file: a call with a descriptor must not need the servers.
func (vs *versions) refresh(ctx context.Context, n *node) error {
	if n.isRoot() {
		vs.reader.refreshRoot(ctx, n)
		return nil
	}
	if vs.table.isOpen(n) {
		return nil
	}
	_, err := vs.readAnew(ctx, vs.reader.source, n, nil)
	return err
}

// isOpen reports whether n is an open file.
func (nt *nodeTable) isOpen(n *node) bool {
	nt.lockFile(n)
	defer nt.unlockFile(n)
	return n.isOpen()
}

// recheck is refresh for a call that does not look at a directory's times.
func (vs *versions) recheck(ctx context.Context, n *node) error {
	if n.isRoot() {
		return nil // Its mode is the mount's own.
	}
	var confirmed bool
	err := vs.reader.enter(ctx, 1, func() error {
		confirmed = vs.reader.leaseConfirms(n)
		return nil
	})
	if err != nil || confirmed {
		return err
	}
	return vs.refresh(ctx, n)
}

// pinNewest comes before an open. It has n show its file's newest version, also to the kernel, and
// keeps it at that until unpin. It also returns that version, which n lacks if the open will read none of it.
func (ed *editor) pinNewest(ctx context.Context, n *node, flags uint32) (newest client.Info, err error) {
	onlyAppends := wanted(flags) == unix.W_OK && flags&syscall.O_APPEND != 0
	needsContents := !onlyAppends && flags&syscall.O_TRUNC == 0
	ed.mu.Lock()
	hasAppends := n.onlyAppends() && !n.refused
	ed.mu.Unlock()
	if hasAppends && needsContents {
		_ = ed.saver.flushAppends(ctx, n) // Others' appends show only after this. A failure is for the writer to hear of.
	}
	tree := ed.reader.source
	if ed.reader.snapshot != nil && wanted(flags)&unix.W_OK != 0 {
		tree = ed.reader.planned
	}
	var pinned client.Info
	found, err := ed.versions.readAnew(ctx, tree, n, func() {
		n.opens++
		pinned = n.info
	})
	if err != nil {
		return newest, err
	}
	if found != nil && needsContents && found.Tree != pinned.Tree {
		err = ed.overtakeDescriptors(ctx, n, pinned, found)
	}
	if err == nil && wanted(flags) != unix.W_OK {
		err = ed.pages.lowerSize(ctx, n)
	}
	if err == nil {
		err = ed.pages.freshPages(ctx, n)
	}
	if err == nil && needsContents {
		err = ed.pages.showSize(ctx, n)
	}
	if err != nil {
		ed.table.unpin(n)
	}
	return *cmp.Or(found, &pinned), err
}

// overtakeDescriptors moves n from the version at which it was pinned to its newest, if that does its descriptors
// no harm. Otherwise it fails: the kernel has one size and one set of pages for all of them.
func (ed *editor) overtakeDescriptors(ctx context.Context, n *node, old client.Info, newest *client.Info) error {
	isOutdated := func() bool {
		savedSince := n.info.Tree != old.Tree && n.info.Version == 0 // by a deferred change, which has no epoch
		return n.draft == nil && n.info.Tree != newest.Tree && !n.isNewerThan(newest) && !savedSince
	}
	if err := ed.saver.settle(ctx, n); err != nil {
		return err
	}
	if err := ed.versions.showUnderDraft(ctx, n, newest); err != nil {
		return err
	}
	ed.mu.Lock()
	outdated := isOutdated()
	ed.mu.Unlock()
	if !outdated {
		return nil
	}
	file, _ := ed.client.OpenCached(*newest)
	grows := ed.reader.historyOf(n).provesGrowth(ctx, file, old)
	if !grows {
		ed.table.awaitRelease(ctx, n, 1)
	}
	return n.with(ctx, func() error {
		ed.mu.Lock()
		defer ed.mu.Unlock()
		if !isOutdated() {
			return nil
		}
		harmless := !n.executed && (n.grew || grows && n.info.Tree == old.Tree)
		if !harmless && ed.table.keepsVersion(n, 1) {
			return syscall.ESTALE
		}
		from := n.info.Size
		n.moveTo(file, nil)
		ed.pages.noteGrowth(n, from)
		return nil
	})
}

// prepareCut comes before a truncation by path, and reports whether n shows an old version. What a mapping
// has written to that must first become a draft. But the kernel hands over no page while it truncates.
// So if one is dirty, ESTALE lets it do that before it tries again.
func (ed *editor) prepareCut(ctx context.Context, n *node, size uint64) (outdated bool, err error) {
	newest, err := ed.versions.readAnew(ctx, ed.reader.planned, n, nil)
	ed.mu.Lock()
	outdated = newest != nil && n.draft == nil && newest.Tree != n.info.Tree
	ed.mu.Unlock()
	if !outdated || size == 0 {
		return outdated, err
	}
	brief, cancel := context.WithTimeout(ctx, briefWait)
	defer cancel()
	ed.pages.collectPages(brief, n)
	if brief.Err() != nil {
		return false, cmp.Or(ctx.Err(), error(syscall.ESTALE))
	}
	return true, nil
}

// seemsClosed reports whether n is open beyond the caller's pins, but each of its handles has
// just had a close that may have been its last. The caller holds mu.
func (nt *nodeTable) seemsClosed(n *node, pins int) bool {
	inUse := func(h handle) bool { return time.Since(h.flushed) > releaseGrace }
	return n.opens > pins && !slices.ContainsFunc(nt.handlesOn(n), inUse)
}

// awaitRelease waits until n, which may be nil, no longer seems closed.
func (nt *nodeTable) awaitRelease(ctx context.Context, n *node, pins int) {
	for began := time.Now(); n != nil && ctx.Err() == nil && time.Since(began) < releaseGrace; {
		nt.mu.Lock()
		closing := nt.seemsClosed(n, pins)
		nt.mu.Unlock()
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
func (rd *reader) refreshRoot(ctx context.Context, root *node) {
	ctx, cancel := context.WithTimeout(ctx, briefWait)
	defer cancel()
	_ = rd.enter(ctx, 1, func() error {
		info, err := rd.source().Stat(ctx, "/", false)
		if err != nil || info.Tree == rd.table.infoOf(root).Tree && rd.queue.IsEmpty() {
			return err
		}
		type entry struct {
			name   string
			number uint64
		}
		var count, sum uint64
		_, err = rd.source().List(ctx, "/", func(child client.Info) bool {
			sum += maphash.Comparable(rootSeed, entry{child.Name, meta.Inode(&child)})
			count++
			return count <= maxRootNames
		})
		if err != nil {
			return err
		}
		rd.mu.Lock()
		defer rd.mu.Unlock()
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
