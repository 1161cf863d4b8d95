//go:build linux

package vfs

import (
	"cmp"
	"context"
	"errors"
	"math"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/access/vfs/meta"
	"forkguard.dev/forkguard/internal/access/writeback"
	"forkguard.dev/forkguard/internal/sys/proc"
)

// BlockSize is the unit in which room is counted.
const BlockSize = 4096

// validID shows as nobody's the one number that is no user's or group's. The
// kernel would refuse to change or remove an entry that has it.
func validID(id uint32) uint32 {
	const nobody = 65534
	if id == math.MaxUint32 {
		return nobody
	}
	return id
}

// fillAttr describes n to the kernel. The caller holds mu.
func fillAttr(n *node, out *Attr) {
	*out = n.attr()
	n.kernelSize.noteAnswer(n.info.Size)
}

// attr returns what stat shows of n. The caller holds mu.
func (n *node) attr() Attr {
	info := &n.info
	out := Attr{
		Inode:  n.inode(),
		Size:   uint64(info.Size),
		Mode:   meta.UnixMode(info),
		Links:  uint32(meta.LinkCount(info)),
		UID:    validID(info.UID),
		GID:    validID(info.GID),
		Device: uint32(meta.NumberIn(info, meta.SpecialXattr)),

		AccessTime: info.AccessTime, ModTime: info.ModTime, ChangeTime: info.ChangeTime,
	}
	used := uint64(n.usedBytes())
	if info.IsDir() {
		out.Size = BlockSize
		used = BlockSize
	}
	if n.gone {
		out.Links = 0
	}
	out.Blocks = (used + 511) / 512
	// A new file changes its directory at once, though the servers, or a stale view of
	// them, have yet to show it.
	if info.ChangeTime.Equal(n.beforeCreate) && n.created.After(info.ChangeTime) {
		out.ModTime, out.ChangeTime = n.created, n.created
	}
	return out
}

// noteRights comes before n takes the attributes that a read has found. The kernel may ignore the
// answer that has them, and check a call against the old ones. So the mount checks too. The caller holds mu.
func (n *node) noteRights(found *client.Info) {
	if n.info.UID != found.UID || n.info.GID != found.GID || n.info.Mode != found.Mode {
		n.rightsChanged = true
	}
}

// inode returns n's number. That stays while the kernel knows n, even if its entry's changes. The caller holds mu.
func (n *node) inode() uint64 {
	if n.number == 0 && n.info.ID != 0 {
		n.number = meta.Inode(&n.info)
	}
	return cmp.Or(n.number, meta.Inode(&n.info))
}

func (f *FS) GetAttr(in *HandleRequest, out *Attr) syscall.Errno {
	var isByName bool
	if n := f.table.node(in.Node); n != nil && in.Handle == 0 {
		f.lockFile(n)
		isByName = n.wasJustGivenTo(proc.Thread(in.PID))
		f.unlockFile(n)
	}
	return f.serve(forAttributes, &in.Request, func(ctx context.Context, n *node) error {
		if err := f.versions.refresh(ctx, n); err != nil {
			return err
		}
		if f.table.isOpen(n) {
			followed := f.saver.followAppends(ctx, n)
			// The kernel names a handle if it asks for a read or a seek, and not for fstat.
			h, hasHandle := f.table.handle(in.Handle), in.Handle != 0
			if !hasHandle || h.reads && !h.direct { // A writer's seek has locked the inode.
				f.pages.lowerSizeForReaders(ctx, n) // A log is followed when it is truncated too.
			}
			if hasHandle && h.reads && !h.direct {
				if err := f.saver.settleEnd(ctx, n, followed); err != nil {
					return err
				}
			} else if followed {
				// The kernel hands on an answer during which pages were dropped, but keeps its old size.
				if err := f.pages.showSize(ctx, n); err != nil {
					return err
				}
			}
		}
		var hidesVersion bool
		err := f.pages.withFreshPages(ctx, n, func() {
			fillAttr(n, out)
			hidesVersion = n.hiddenVersion() != nil
		})
		if err != nil || !isByName || !hidesVersion {
			return err
		}
		return n.with(ctx, func() error {
			f.mu.Lock()
			newer := n.hiddenVersion()
			fillAttr(n, out)
			f.mu.Unlock()
			if newer == nil { // The draft has just been saved or moved, and the kernel's pages may not fit that size yet.
				_ = f.conn.DropAttributes(n.id) // It fails if the kernel has no such inode.
				return nil
			}
			return f.versions.showToStat(ctx, n, f.versions.mergeOf(n, f.client.OpenInfo(*newer)), proc.Thread(in.PID), out)
		})
	})
}

func (f *FS) Readlink(h *Request) (target []byte, status syscall.Errno) {
	status = f.serve(byPath, h, func(_ context.Context, n *node) error {
		target = []byte(f.table.infoOf(n).Target)
		return nil
	})
	return target, status
}

func (f *FS) SetAttr(in *SetAttrRequest, out *Attr) syscall.Errno {
	handle := in.Handle
	return f.serveChangeBy(byDescriptor, &in.Request, author{thread: in.PID, handle: handle}, func(ctx context.Context, n *node) error {
		if handle == 0 && !in.IsEmpty && f.table.isStranded(n) { // A request for nothing may come before a write.
			return syscall.ESTALE
		}
		who := in.Caller
		if !who.isRoot() {
			if err := f.versions.recheck(ctx, n); err != nil {
				return err
			}
		}
		defer func() {
			f.mu.Lock()
			defer f.mu.Unlock()
			fillAttr(n, out)
		}()
		if f.pages.undoesFailedWrite(n, in) {
			return nil
		}
		resize := in.Size != nil
		if resize && handle == 0 {
			err := f.editor.truncateByPath(ctx, n, in)
			go f.versions.showSaved(f.life, n) // The kernel holds the file's pages meanwhile.
			return err
		}
		if in.ModTime != nil && !resize {
			f.pages.collectPages(ctx, n) // Were a mapping's earlier writes handed over later, they would move the time.
		}
		kind := ofAttributes
		if resize {
			kind = toSize(*in.Size)
		}
		var cut bool
		err := f.saver.admitted(ctx, n, kind, func() error {
			err := f.editor.setRequested(ctx, n, in)
			cut = err == nil && resize && n.draft.truncated
			return err
		})
		if cut {
			f.saver.saveCutNow(ctx, n)
		}
		if info := f.table.infoOf(n); info.IsDir() && !who.may(&info, unix.X_OK) {
			f.names.outwaitNames() // Only a lookup checks that right.
		}
		return err
	})
}

// setRequested makes the changes that a request asks for. The caller holds n's lock.
func (ed *editor) setRequested(ctx context.Context, n *node, in *SetAttrRequest) error {
	who := in.Caller
	info := ed.table.infoOf(n)
	if err := ed.versions.allowSet(who, n, in); err != nil {
		return err
	}
	attr := requested(who, &info, in)
	// chown(-1, -1) looks just like what comes before a write, which anyone
	// may ask for. The write itself drops the privilege, so nothing need change.
	if in.IsEmpty && attr.Mode != nil && !who.owns(&info) {
		if !ed.table.beingWritten(n) {
			return syscall.EPERM
		}
		return nil
	}
	if in.Size != nil {
		c, err := ed.versions.newCut(ctx, n, *in.Size)
		if err != nil {
			return err
		}
		if err := ed.truncate(ctx, n, c, nil); err != nil {
			return err
		}
	}
	return ed.setAttr(ctx, n, attr)
}

// truncateByPath saves at once, since no close will follow. What others have written is
// saved first, so that a truncation which fails can be dropped, and does not appear later.
func (ed *editor) truncateByPath(ctx context.Context, n *node, in *SetAttrRequest) error {
	outdated, err := ed.prepareCut(ctx, n, *in.Size)
	if err != nil {
		return err
	}
	if err := ed.prepareWriting(ctx, n); err != nil {
		return err
	}
	request := *in // The save may outlive the kernel's request.
	lasting := withAuthor(ed.life, authorOf(ctx))
	if err := ed.saver.admit(ctx, n, toSize(*in.Size)); err != nil {
		return err
	}
	return n.finish(ctx, func() error {
		cutsOffAppends := n.draft != nil && !n.draft.positioned && int64(*request.Size) <= n.draft.kept
		if err := ed.saver.save(ed.life, n); err != nil && !(cutsOffAppends && errors.Is(err, client.ErrOverQuota)) {
			return err
		}
		hasOthersWrites := n.draft != nil
		// Descriptors that have an older version would move once this is saved, so they may now.
		if outdated {
			if err := ed.versions.catchUp(ed.life, n); err != nil {
				return err
			}
		}
		before := ed.table.infoOf(n)
		err := ed.setRequested(lasting, n, &request)
		if err == nil {
			err = ed.saver.save(ed.life, n)
		}
		ed.mu.Lock()
		defer ed.mu.Unlock()
		switch {
		case err == nil || n.draft == nil || n.gone:
		case hasOthersWrites:
			if n.draft.positioned {
				n.dropWrites()
			}
		default:
			n.dropDraft()
			n.info = before
			n.markPagesStale()
		}
		ed.table.rest(n)
		return err
	})
}

func (nt *nodeTable) beingWritten(n *node) bool {
	nt.mu.Lock()
	defer nt.mu.Unlock()
	return n.writers > 0
}

// requested returns the attributes that a request sets.
func requested(who Caller, info *client.Info, in *SetAttrRequest) (attr client.Attr) {
	attr = client.Attr{UID: in.NewUID, GID: in.NewGID, ModTime: in.ModTime, AccessTime: in.AccessTime}
	// A request for nothing is a chown that keeps the owner, or comes before a write.
	mode, drop := info.Mode, in.DropsPrivilege || in.IsEmpty && !info.IsDir()
	if in.Mode != nil {
		bits := *in.Mode
		if !who.isRoot() && bits&syscall.S_ISGID != 0 && !who.inGroup(info.GID) {
			bits &^= syscall.S_ISGID
		}
		mode = meta.GoMode(bits)
		attr.Mode = &mode
	} else if drop && who.withoutPrivilege(info) != mode {
		mode = who.withoutPrivilege(info)
		attr.Mode = &mode
	}
	return attr
}

// setLater sets attributes that are to be saved with n's draft. The caller holds mu.
func (n *node) setLater(attr client.Attr) {
	meta.Apply(&n.info, attr, time.Now())
	u := &n.unsaved
	u.Mode, u.UID, u.GID = cmp.Or(attr.Mode, u.Mode), cmp.Or(attr.UID, u.UID), cmp.Or(attr.GID, u.GID)
	u.ModTime, u.AccessTime = cmp.Or(attr.ModTime, u.ModTime), cmp.Or(attr.AccessTime, u.AccessTime)
}

// redate comes when n's draft is to follow a version that may have been saved after its last write.
// The file's times must not go back. The caller holds n's lock and mu.
func (n *node) redate() {
	var attr client.Attr
	if n.unsaved.ModTime != nil && !n.draft.isDated {
		attr.ModTime = new(time.Now())
	}
	n.setLater(attr)
}

// setAttr changes attributes: with the draft if there is one, or else at once.
// The caller holds n's lock.
func (ed *editor) setAttr(ctx context.Context, n *node, attr client.Attr) error {
	ed.mu.Lock()
	local := n.draft != nil || n.gone || n.isRoot()
	if local {
		n.setLater(attr)
	}
	if n.draft != nil {
		ed.locks.noteAuthor(ctx, n)
		n.draft.isDated = n.draft.isDated || attr.ModTime != nil
		n.draft.byPath = n.draft.byPath || authorOf(ctx).handle == 0
	}
	ed.mu.Unlock()
	if local {
		return nil
	}
	now := time.Now()
	attr.ChangeTime = &now
	return ed.reader.enter(ctx, 1, func() error {
		var saved outcome
		at := ed.table.pathOf(n)
		changes := func(paths []string) []client.Change { return []client.Change{client.SetAttr(paths[0], attr)} }
		t := writeback.NewTicket(writeback.ActionSetAttr, at, changes([]string{at})...)
		if !ed.updater.deferFor(ctx, n, t, ed.updater.planSetAttr(ctx, t, n, attr)) {
			var err error
			saved, err = ed.updater.change(ctx, update{on: []*node{n}, changes: changes})
			if err != nil && !meta.IsMissing(err) { // One that was removed takes them all the same.
				return err
			}
		}
		ed.mu.Lock()
		defer ed.mu.Unlock()
		meta.Apply(&n.info, attr, now)
		n.info.Epoch = max(n.info.Epoch, saved.epoch)
		ed.table.noteOwnChange(n)
		return nil
	})
}
