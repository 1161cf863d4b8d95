//go:build linux

package vfs

import (
	"cmp"
	"context"
	"io"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/sys/unix"

	"forkguard.dev/forkguard/client"
)

const (
	// maxFileSize keeps a stray truncate from making a save that never ends.
	maxFileSize = 1 << 44
	// openExec is set in the flags when execve opens a file.
	openExec = 0x20
)

// The editor opens, reads and changes files.
type editor struct {
	*shared
	table    *nodeTable
	locks    *lockTable
	reader   *reader
	pages    *pageCache
	updater  *updater
	versions *versions
	saver    *saver
	watcher  *watcher

	streams *semaphore.Weighted // bounds the drafts that are sent while they grow
}

func (f *FS) Open(in *OpenRequest, out *Opened) syscall.Errno {
	truncate := in.Flags&syscall.O_TRUNC != 0
	serve := f.serve
	if truncate {
		serve = func(kind callKind, h *Request, op func(context.Context, *node) error) syscall.Errno {
			return f.serveChangeBy(kind, h, author{thread: h.PID}, op)
		}
	}
	return serve(forOpen, &in.Request, func(ctx context.Context, n *node) error {
		want := wanted(in.Flags)
		done, err := f.editor.fixOffsets(ctx, n, in.Flags)
		defer done()
		if err != nil {
			return err
		}
		f.mu.Lock()
		began := f.table.serial
		f.mu.Unlock()
		newest, err := f.editor.pinNewest(ctx, n, in.Flags)
		if err != nil {
			return err
		}
		defer f.table.unpin(n)
		if want&unix.W_OK != 0 {
			if err := f.editor.prepareWriting(ctx, n); err != nil {
				return err
			}
		}
		if err := f.versions.allow(ctx, in.Caller, n, want); err != nil {
			return err
		}
		f.reader.unopened.Store(0)
		open := func() error {
			f.mu.Lock()
			defer f.mu.Unlock()
			if n.refused {
				return syscall.ESTALE // it shows what was never saved
			}
			f.editor.open(n, in.Caller, in.Flags, out)
			if truncate {
				n.kernelSize.emptiers = append(n.kernelSize.emptiers, out.Handle)
			}
			return nil
		}
		if !truncate {
			err := open()
			f.pages.hideFromNewReader(n)
			return err
		}
		release := f.pages.holdInode(ctx, n)
		err = f.saver.admitted(ctx, n, toSize(0), func() (err error) {
			c := cut{of: newest, byOpen: true, stands: f.locks.isLockedInPart(n, 0)}
			f.mu.Lock()
			savedSince := n.changed > began || n.missed != 0
			f.mu.Unlock()
			if n.draft != nil || savedSince {
				c.of, err = f.reader.newestOrShown(ctx, n)
			}
			if err != nil {
				return err
			}
			if err := open(); err != nil {
				return err
			}
			by := authorOf(ctx)
			by.handle = out.Handle
			return f.editor.truncate(withAuthor(ctx, by), n, c, callerIf(in.DropsPrivilege, in.Caller))
		})
		release()
		if err == nil {
			f.saver.saveCutNow(ctx, n)
		}
		return err
	})
}

// prepareWriting refuses now what the policy would refuse at close.
func (ed *editor) prepareWriting(ctx context.Context, n *node) error {
	mayWrite := ed.client.MayWrite
	if info := ed.table.infoOf(n); info.IsLinked() {
		mayWrite = ed.client.MayWriteLinked
	}
	if err := mayWrite(ctx, ed.table.pathOf(n)); err != nil {
		return err
	}
	ed.reader.snapshot.Expire()
	return nil
}

// saved returns a reader of n's saved version. The caller holds mu, and n has no draft.
func (rd *reader) saved(n *node) *client.File {
	if n.file != nil {
		return n.file
	}
	if content := rd.queue.UnsavedContent(n.info.Tree); content != nil {
		n.file = rd.client.OpenContent(n.info, content)
		return n.file
	}
	file, cached := rd.client.OpenCached(n.info)
	rd.noteRead(n, cached)
	n.file = file
	return file
}

// newDraft returns a draft that is the same as n's saved version. The caller holds mu.
func (vs *versions) newDraft(n *node) *draft {
	return &draft{base: vs.reader.saved(n), kept: n.info.Size, size: n.info.Size, scratch: vs.scratch}
}

// A read is the kernel's request for some bytes.
type read struct {
	client.Extent
	handle   uint64
	forPages bool
}

// beginRead returns the version to read, or nil if that is n's draft. The caller holds n's lock.
func (ed *editor) beginRead(n *node, r read) *client.File {
	defer ed.lockFileIf(n, func() bool { return n.draft != nil || n.file != nil }).unlock()
	n.hasPages = true
	n.kernelSize.include(n.info.Size) // A short read tells it.
	if y := n.yielded; y != nil && slices.Contains(y.handles, r.handle) {
		y.wasRead = true
	}
	if r.forPages {
		n.kernelSize.list(max(r.Start, n.info.Size)) // After an empty read it ends the file there.
		n.notePagesRead(r.Extent)
		n.kept.noteRefilled(r.Extent)
	}
	if n.draft != nil {
		return nil
	}
	return ed.reader.saved(n)
}

// beginSettledRead is beginRead that first saves any appends which the read reaches, as they
// may yet move. The caller holds no lock.
func (ed *editor) beginSettledRead(ctx context.Context, n *node, r read) (*client.File, error) {
	if err := n.lock.lock(ctx); err != nil {
		return nil, err
	}
	ed.lockFile(n)
	mayMove := ed.pages.hidesEnd(n) && r.End > n.draft.kept
	ed.unlockFile(n)
	if !mayMove {
		defer n.lock.unlock()
		return ed.beginRead(n, r), nil
	}
	version := make(chan *client.File, 1)
	err := n.finish(ctx, func() error {
		err := ed.saver.save(ed.life, n)
		go ed.versions.showSaved(ed.life, n)
		if err != nil && n.draft != nil {
			return syscall.EIO // They may never be saved, and the kernel would pad a shorter answer.
		}
		version <- ed.beginRead(n, r)
		return nil
	})
	if err != nil {
		return nil, err
	}
	return <-version, nil
}

func (f *FS) Read(in *ReadRequest, buf []byte) (size int, status syscall.Errno) {
	status = f.serve(byDescriptor, &in.Request, func(ctx context.Context, n *node) (err error) {
		r := read{
			Extent:   client.Extent{Start: int64(in.Offset), End: int64(in.Offset) + int64(len(buf))},
			handle:   in.Handle,
			forPages: !in.Direct,
		}
		if r.forPages {
			defer f.pages.notePageRequest(n)()
		}
		// The kernel asks for no size before a read that bypasses its pages.
		if !r.forPages && f.editor.looksForMore(n, r) && f.saver.followAppends(ctx, n) {
			if err := cmp.Or(f.pages.freshPages(ctx, n), f.pages.showSize(ctx, n)); err != nil {
				return err
			}
		}
		for err = errGrown; err == errGrown; {
			size, err = f.editor.readOnce(ctx, n, r, buf)
		}
		return err
	})
	return size, status
}

// looksForMore reports whether a read that bypasses the pages stands in for the kernel's request for n's size.
func (ed *editor) looksForMore(n *node, r read) bool {
	ed.lockFile(n)
	defer ed.unlockFile(n)
	h := ed.table.handles[r.handle]
	if h.writes {
		return h.direct && r.Start >= n.info.Size
	}
	return h.direct && (r.End > n.info.Size || n.grew || n.family.isLog)
}

func (ed *editor) readOnce(ctx context.Context, n *node, r read, buf []byte) (size int, err error) {
	// A draft needs the lock. A saved version can be read by many at once.
	file, err := ed.beginSettledRead(ctx, n, r)
	if file == nil && err == nil {
		err = n.with(ctx, func() (err error) {
			file = ed.beginRead(n, r)
			if file == nil {
				size, err = n.draft.ReadAt(ctx, buf, r.Start)
			}
			return err
		})
	}
	if file != nil {
		size, err = file.ReadAt(ctx, buf, r.Start)
	}
	if err != nil && err != io.EOF {
		return 0, err
	}
	if r.forPages && size < len(buf) {
		return size, ed.pages.checkPadding(ctx, n, r, r.Start+int64(size))
	}
	return size, nil
}

func (f *FS) Write(in *WriteRequest, data []byte) (uint32, syscall.Errno) {
	mapped := in.Mapped
	by := author{thread: in.PID, handle: in.Handle, owner: in.Owner}
	if mapped {
		by = author{mapped: true}
	}
	cached := !mapped && f.pages.mayBeCached(in)
	status := f.serveChangeBy(byDescriptor, &in.Request, by, func(ctx context.Context, n *node) error {
		if in.Offset > maxFileSize-uint64(len(data)) {
			return syscall.EFBIG
		}
		if mapped {
			defer f.pages.notePageRequest(n)()
		}
		f.pages.noteReturn(n, by.thread)
		placed, err := f.pages.placeWrite(n, in)
		if err != nil {
			return err
		}
		appends := placed == placedAtEnd
		direct := !mapped && f.table.handle(in.Handle).direct
		// The kernel follows a synchronous write with an fsync only if it went through pages.
		// Even then that would be too late to take back an append that cannot be saved.
		synchronous := in.Flags&syscall.O_DSYNC != 0 && (direct || appends)
		kind := changeKind{positioned: true, offset: int64(in.Offset)}
		if appends {
			kind = atEnd
		}
		if synchronous && appends && direct && mayContinue(in, direct) {
			if err := f.locker.identify(ctx, n); err != nil { // Its save locks the file's end.
				return err
			}
		}
		if err := f.saver.admit(ctx, n, kind); err != nil {
			return err
		}
		err = f.editor.write(ctx, n, in, data, placed, direct)
		exposed := err == nil && !direct && !mapped && f.pages.exposesEnd(n, extentOf(in))
		if err == nil && synchronous {
			err = f.editor.saveWrite(ctx, n, in, appends)
		} else {
			n.lock.unlock()
		}
		if exposed {
			f.pages.hideCachedWrite(ctx, n, extentOf(in))
		}
		if err == nil && appends && !synchronous {
			f.saver.saveSoon(ctx, n, in)
		}
		if direct {
			ctx, cancel := f.pages.untilReaderWaits(ctx, n)
			defer cancel()
			_ = f.pages.showSizeBy(ctx, n, f.pages.storeLastByte) // The kernel has locked the inode. showSavedPages tries again.
			f.versions.showSavedPages(ctx, n)
			if f.pages.mayBePadded(n) {
				go f.versions.showSaved(f.life, n)
			}
		} else if appends {
			go f.versions.showSaved(f.life, n) // The descriptor was opened without O_APPEND, and the kernel has locked a page for this call.
		}
		return err
	})
	if !mapped {
		f.pages.noteWrite(in, status)
	} else if n := f.table.node(in.Node); n != nil && status != 0 {
		f.versions.keepPages(n, data, int64(in.Offset))
	}
	if cached && status != 0 {
		f.pages.dropFailedWrite(in)
	}
	return uint32(len(data)), status
}

// RefuseWrite comes before a write is failed with no call of [FS.Write].
func (f *FS) RefuseWrite(in *WriteRequest) {
	if f.pages.mayBeCached(in) {
		f.pages.dropFailedWrite(in)
	}
}

// dropFailedWrite takes a write's bytes out of the kernel's pages.
func (pc *pageCache) dropFailedWrite(in *WriteRequest) {
	ctx, cancel := context.WithTimeout(pc.life, briefWait) // A read of those pages may be waiting for servers.
	defer cancel()
	pc.dropWrittenPages(ctx, pc.table.handle(in.Handle).node, extentOf(in))
}

func extentOf(in *WriteRequest) client.Extent {
	return client.Extent{Start: int64(in.Offset), End: int64(in.Offset) + int64(in.Size)}
}

// mayBeCached reports whether programs may be able to read a write's bytes from the kernel's
// pages. It has copied them there first, but shows a page only if it knows all of it.
func (pc *pageCache) mayBeCached(in *WriteRequest) bool {
	h := pc.table.handle(in.Handle)
	if h.node == nil || h.direct {
		return false
	}
	pc.lockFile(h.node)
	defer pc.unlockFile(h.node)
	return h.node.hasPages || int64(in.Size) >= pageSize
}

// saveWrite saves the synchronous write that was just put into n's draft, and lets go of
// n's lock, which the caller holds. A program repeats a write that has failed. So an append
// that is not saved is taken back, and a signal that the program survives does not end the wait.
func (ed *editor) saveWrite(ctx context.Context, n *node, in *WriteRequest, appends bool) error {
	thread, interrupt := in.PID, in.Interrupt
	size := int64(in.Size)
	alive, cancel := context.WithCancel(ed.life)
	defer cancel()
	stop := context.AfterFunc(ctx, func() {
		awaitStop(alive, interrupt, thread, true)
		cancel()
	})
	defer stop()
	err := n.finish(alive, func() error {
		n.synchronous = true
		err := ed.saver.save(ed.life, n)
		n.synchronous = false
		if err != nil && appends && n.draft != nil && !n.draft.doomed {
			ed.mu.Lock()
			defer ed.mu.Unlock()
			n.draft.takeBack(size)
			n.info.Size = n.draft.size
			n.markPagesStale()
		}
		return err
	})
	if err == context.Canceled {
		return syscall.EIO // EINTR would say that nothing was written.
	}
	return err
}

// write puts data into n's draft. The caller holds n's lock.
func (ed *editor) write(ctx context.Context, n *node, in *WriteRequest, data []byte, placed placement, direct bool) error {
	appends := placed == placedAtEnd
	if !appends && !authorOf(ctx).mapped {
		if err := ed.checkPlace(n, in, placed); err != nil {
			return err
		}
	}
	n.noteRewriting(ed.client, authorOf(ctx))
	unprivileged := callerIf(in.DropsPrivilege, in.Caller)
	defer ed.versions.dateEdit(ctx, n)
	return ed.edit(ctx, n, unprivileged, func(d *draft) error {
		offset := int64(in.Offset)
		if authorOf(ctx).mapped {
			return ed.writePages(ctx, n, data, offset)
		}
		if appends {
			offset = d.size // The kernel may have an old size.
		}
		ed.lockFile(n)
		if direct {
			n.noteDirectWrite(client.Extent{Start: offset, End: offset + int64(len(data))})
		} else {
			n.noteCachedWrite(extentOf(in))
			n.kept.noteRefilled(client.Extent{Start: pageStart(offset), End: pageStart(extentOf(in).End + pageSize - 1)})
		}
		if appends {
			n.noteAppend(in.PID, mayContinue(in, direct))
		}
		if offset != int64(in.Offset) {
			n.markPagesStale()
		}
		ed.unlockFile(n)
		if err := d.write(data, offset); err != nil {
			return err
		}
		d.positioned = d.positioned || !appends
		d.inPlace = d.inPlace || placed == placedExactly
		if appends {
			d.appendedBytes += int64(len(data))
		}
		if offset > int64(in.Offset) {
			ed.pages.noteMovedAppend(n, d.size, int64(in.Offset)+int64(len(data)))
		}
		return nil
	})
}

// writePages puts a mapping's pages into n's draft. The caller holds n's lock.
func (ed *editor) writePages(ctx context.Context, n *node, data []byte, offset int64) (err error) {
	ed.mu.Lock()
	n.hasPages = true
	parts := extentsOutside(client.Extent{Start: offset, End: offset + int64(len(data))}, n.pages.bypassed)
	earlier := slices.Clone(n.pagesFrom)
	behind := n.missed != 0 || len(earlier) > 0
	ed.mu.Unlock()
	d := n.draft
	d.inPlace = true
	for _, e := range parts {
		part := data[e.Start-offset : e.End-offset]
		if behind { // Whole pages of an older version would undo what a sibling has saved.
			err = d.writeDifferences(ctx, part, e.Start, earlier)
		} else {
			err = d.writeWholePages(part, e.Start)
		}
		if err != nil {
			return err
		}
		d.positioned = true
	}
	return nil
}

// checkPlace fails a write at an offset that would replace what another machine has saved
// unknown to the writer. The caller holds n's lock.
func (ed *editor) checkPlace(n *node, in *WriteRequest, placed placement) error {
	ed.lockFile(n)
	misplaced := placed != placedExactly && n.isAtFormerEnd(in)
	ed.unlockFile(n)
	if misplaced {
		return syscall.ESTALE
	}
	return ed.versions.resumeCut(n, in.Handle, int64(in.Offset))
}

// truncate sets the size of a file. The caller holds n's lock.
func (ed *editor) truncate(ctx context.Context, n *node, c cut, unprivileged *Caller) error {
	size := uint64(c.size)
	if size > maxFileSize {
		return syscall.EFBIG
	}
	// A call that cuts nothing off must not cut what other machines have put into their ranges.
	onlyExtends := ed.locks.isLockedInPart(n, size) && !ed.table.isBehind(n) && int64(size) >= ed.table.infoOf(n).Size
	if c.size < ed.table.infoOf(n).Size {
		defer ed.pages.noteCut(n, authorOf(ctx).thread, c)
	}
	return ed.edit(ctx, n, unprivileged, func(d *draft) error {
		if onlyExtends {
			d.extend(int64(size))
		} else {
			d.truncate(c)
		}
		ed.pages.noteResize(n, d.size)
		ed.table.forgetOvertaking(n, true)
		return nil
	})
}

// saveCutNow saves a truncation if other machines may lock and write other ranges of the file.
// Saved later, it would have to yield to them. The caller holds no lock.
func (sv *saver) saveCutNow(ctx context.Context, n *node) {
	if !sv.locks.isLockedInPart(n, 0) {
		return
	}
	if sv.saveToTheEnd(ctx, n) != nil { // The size is set all the same. If the failure lasts, close reports it.
		_ = n.with(ctx, func() error {
			if n.draft != nil {
				n.draft.cut.stands = false
			}
			return nil
		})
	}
	go sv.versions.showSaved(sv.life, n) // The kernel holds the file's pages meanwhile.
}

// forgetOvertaking lets programs write anywhere in n again, as they have set its size or locked it.
func (nt *nodeTable) forgetOvertaking(n *node, resized bool) {
	nt.mu.Lock()
	defer nt.mu.Unlock()
	if resized || n.yielded != nil && n.yielded.counted {
		n.yielded = nil
	}
	n.formerEnds = nil
	n.kernelSize.outdated = n.kernelSize.outdated && !resized
}

func callerIf(unprivileged bool, c Caller) *Caller {
	if !unprivileged {
		return nil
	}
	return &c
}

// edit changes n's draft, and starts one if need be. An unprivileged writer
// drops the file's privileges. The caller holds n's lock.
func (ed *editor) edit(ctx context.Context, n *node, unprivileged *Caller, change func(*draft) error) error {
	held := ed.lockFileIf(n, func() bool { return n.draft != nil })
	if ed.table.stopping {
		held.unlock()
		return syscall.ENOTCONN
	}
	if ed.table.continuesDropped(n, authorOf(ctx)) {
		held.unlock()
		return errDropped
	}
	if n.draft == nil {
		n.begin(ed.versions.newDraft(n))
	}
	info := n.info
	held.unlock()
	err := change(n.draft)
	now := time.Now()
	attr := client.Attr{ModTime: &now}
	if unprivileged != nil {
		if mode := unprivileged.withoutPrivilege(&info); mode != info.Mode {
			attr.Mode = &mode
		}
	}

	defer ed.lockFileIf(n, func() bool { return ed.locks.knowsAuthor(n, authorOf(ctx)) }).unlock()
	n.setLater(attr)
	n.draft.isDated = false
	ed.locks.noteAuthor(ctx, n)
	n.info.Size = n.draft.size
	n.failedWrite = failedWrite{}
	n.noteEdit()
	if !n.draft.hasAppends() {
		n.lastCall = callEnded
	}
	ed.follow(n)
	return err
}

// Fallocate can make a file longer. No room is set aside on the servers.
func (f *FS) Fallocate(in *AllocateRequest) syscall.Errno {
	const keepSize = 1
	if in.Mode&^keepSize != 0 {
		return syscall.ENOTSUP
	}
	return f.serveChangeBy(byDescriptor, &in.Request, author{thread: in.PID, handle: in.Handle}, func(ctx context.Context, n *node) error {
		return f.saver.admitted(ctx, n, atOffset, func() error {
			end := in.Offset + in.Length
			f.pages.noteResize(n, int64(end))
			if in.Mode == keepSize || end <= uint64(f.table.infoOf(n).Size) {
				return nil
			}
			if end > maxFileSize {
				return syscall.EFBIG
			}
			return f.editor.edit(ctx, n, callerIf(in.UID != 0, in.Caller), func(d *draft) error {
				d.extend(int64(end))
				return nil
			})
		})
	})
}

// Flush is called for every close.
func (f *FS) Flush(in *HandleRequest) syscall.Errno {
	return f.serve(byDescriptor, &in.Request, func(ctx context.Context, n *node) error {
		var saved error
		defer f.table.editHandle(in.Handle, func(h *handle) {
			h.flushed = time.Now()
			h.closeFailed = saved != nil
		})
		f.pages.noteReturn(n, in.PID)
		if f.table.savesAtClose(in.Handle) {
			f.saver.noteCloser(n, in.PID)
			saved = cmp.Or(f.saver.saveAtClose(ctx, n, in), f.table.checkDropped(n, in.Handle))
		}
		return cmp.Or(saved, f.locker.unlockAtClose(ctx, n, in))
	})
}

func (f *FS) Fsync(in *HandleRequest) syscall.Errno {
	return f.serve(byDescriptor, &in.Request, func(ctx context.Context, n *node) error {
		f.saver.noteCallEnded(n)
		if err := f.saver.flushOwn(ctx, n); err != nil {
			return err
		}
		if err := cmp.Or(f.locks.reportDropped(n, in.Handle), f.table.reportOrphanedLoss(n, failsSyncing)); err != nil {
			return err
		}
		return f.versions.syncDeferred(ctx, n, in.PID)
	})
}

// Release comes after the last close, and nobody waits for it. What is unsaved
// by then was written through mmap, or its close was interrupted.
func (f *FS) Release(in *HandleRequest) {
	f.mu.Lock()
	n := f.table.nodes[in.Node]
	f.mu.Unlock()
	if n == nil {
		return
	}
	f.locker.unlockHandle(in.Handle)
	defer f.versions.showSaved(f.life, n)
	_ = n.with(f.life, func() error { // fails only if the mount has ended
		// No close will follow a mapping's writes.
		unmapped := n.draft != nil && n.draft.mapped && slices.Contains(n.draft.handles, in.Handle)
		f.mu.Lock()
		if n.draft != nil && slices.Contains(n.draft.givenUp, in.Handle) {
			n.dropWrites()
		}
		f.table.noteRelease(n, in.Handle)
		f.table.removeHandle(n, in.Handle)
		n.kernelSize.emptiers = deleteItem(n.kernelSize.emptiers, in.Handle)
		delete(n.dropped, in.Handle)
		isLast := n.writers == 0
		save := (isLast || unmapped) && !n.refused
		f.mu.Unlock()
		if save {
			if err := f.saver.save(f.life, n); err != nil {
				f.saver.keepOrphan(n, err)
			}
		}
		if isLast {
			f.versions.finishCopy(n)
		}
		f.mu.Lock()
		defer f.mu.Unlock()
		n.opens--
		f.table.rest(n)
		return nil
	})
}

// rest frees what only an open file needs. The caller holds n's lock and mu.
func (nt *nodeTable) rest(n *node) {
	if n.opens > 0 {
		return
	}
	if n.draft != nil { // it could not be saved, or has no name any more
		n.abandon()
		n.detach()
		n.gone = true
	}
	n.kernelSize.noteEvictable()
	n.file = nil
	n.executed = false
	n.grew = false
	n.extended = false
	n.yielded = nil
	n.formerEnds = nil
	n.pages.bypassed = nil
	nt.collect(n)
}
