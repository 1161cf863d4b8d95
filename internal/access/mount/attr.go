//go:build linux

package mount

import (
	"cmp"
	"context"
	"errors"
	"math"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/access/mount/kernel"
	"forkguard.dev/forkguard/internal/access/vfs/meta"
	"forkguard.dev/forkguard/internal/access/writeback"
	"forkguard.dev/forkguard/internal/sys/proc"
)

const (
	blockSize = 4096
	ioSize    = 128 << 10 // what programs are advised to read and write at a time
)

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
func fillAttr(n *node, out *fuse.Attr) {
	info := &n.info
	*out = fuse.Attr{
		Ino:     n.inode(),
		Size:    uint64(info.Size),
		Mode:    meta.UnixMode(info),
		Nlink:   uint32(meta.LinkCount(info)),
		Owner:   fuse.Owner{Uid: validID(info.UID), Gid: validID(info.GID)},
		Rdev:    uint32(meta.NumberIn(info, meta.SpecialXattr)),
		Blksize: ioSize,
	}
	n.kernelSize.noteAnswer(info.Size)
	used := uint64(n.usedBytes())
	if info.IsDir() {
		out.Size = blockSize
		used = blockSize
	}
	if n.gone {
		out.Nlink = 0
	}
	out.Blocks = (used + 511) / 512
	out.SetTimes(&info.AccessTime, &info.ModTime, &info.ChangeTime)
	// A new file changes its directory at once, though the servers, or a stale view of
	// them, have yet to show it.
	if info.ChangeTime.Equal(n.beforeCreate) && n.created.After(info.ChangeTime) {
		out.SetTimes(nil, &n.created, &n.created)
	}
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

func (f *fileSystem) GetAttr(interrupt <-chan struct{}, in *fuse.GetAttrIn, out *fuse.AttrOut) fuse.Status {
	f.mu.Lock()
	isByName := in.Flags()&fuse.FUSE_GETATTR_FH == 0 && f.nodes[in.NodeId].wasJustGivenTo(proc.Thread(in.Pid))
	f.mu.Unlock()
	return f.serve(interrupt, &in.InHeader, func(ctx context.Context, n *node) error {
		if err := f.refresh(ctx, n); err != nil {
			return err
		}
		if f.isOpen(n) {
			followed := f.followAppends(ctx, n)
			// The kernel names a handle if it asks for a read or a seek, and not for fstat.
			h, hasHandle := f.handle(in.Fh()), in.Flags()&fuse.FUSE_GETATTR_FH != 0
			if !hasHandle || h.reads && !h.direct { // A writer's seek has locked the inode.
				f.lowerSizeForReaders(ctx, n) // A log is followed when it is truncated too.
			}
			if hasHandle && h.reads && !h.direct {
				if err := f.settleEnd(ctx, n, followed); err != nil {
					return err
				}
			} else if followed {
				// The kernel hands on an answer during which pages were dropped, but keeps its old size.
				if err := f.showSize(ctx, n); err != nil {
					return err
				}
			}
		}
		var hidesVersion bool
		err := f.withFreshPages(ctx, n, func() {
			fillAttr(n, &out.Attr)
			hidesVersion = n.hiddenVersion() != nil
		})
		if err != nil || !isByName || !hidesVersion {
			return err
		}
		return n.with(ctx, func() error {
			f.mu.Lock()
			newer := n.hiddenVersion()
			fillAttr(n, &out.Attr)
			f.mu.Unlock()
			if newer == nil { // The draft has just been saved or moved, and the kernel's pages may not fit that size yet.
				_ = f.conn.DropAttributes(n.id) // It fails if the kernel has no such inode.
				return nil
			}
			return overtaking{f, n, *newer}.showToStat(ctx, proc.Thread(in.Pid), &out.Attr)
		})
	})
}

func (f *fileSystem) Readlink(interrupt <-chan struct{}, h *fuse.InHeader) (target []byte, status fuse.Status) {
	status = f.serve(interrupt, h, func(_ context.Context, n *node) error {
		target = []byte(f.infoOf(n).Target)
		return nil
	})
	return target, status
}

func (f *fileSystem) SetAttr(interrupt <-chan struct{}, in *fuse.SetAttrIn, out *fuse.AttrOut) fuse.Status {
	if kernel.IsCaller(proc.Thread(in.Pid)) {
		return f.setAttrForSync(in.NodeId, out)
	}
	handle, _ := in.GetFh()
	return f.serveChangeBy(interrupt, &in.InHeader, author{thread: in.Pid, handle: handle}, func(ctx context.Context, n *node) error {
		if handle == 0 && in.Valid != 0 && f.isStranded(n) { // A request for nothing may come before a write.
			return syscall.ESTALE
		}
		who := caller(in.Caller)
		if !who.isRoot() {
			if err := f.recheck(ctx, n); err != nil {
				return err
			}
		}
		defer func() {
			f.mu.Lock()
			defer f.mu.Unlock()
			fillAttr(n, &out.Attr)
		}()
		if f.undoesFailedWrite(n, in) {
			return nil
		}
		_, resize := in.GetSize()
		if resize && in.Valid&fuse.FATTR_FH == 0 {
			err := f.truncateByPath(ctx, n, in)
			go f.showSaved(f.life, n) // The kernel holds the file's pages meanwhile.
			return err
		}
		if in.Valid&fuse.FATTR_MTIME != 0 && !resize {
			f.collectPages(ctx, n) // Were a mapping's earlier writes handed over later, they would move the time.
		}
		kind := ofAttributes
		if resize {
			kind = toSize(in.Size)
		}
		var cut bool
		err := f.admitted(ctx, n, kind, func() error {
			err := f.setRequested(ctx, n, in)
			cut = err == nil && resize && n.draft.truncated
			return err
		})
		if cut {
			f.saveCutNow(ctx, n)
		}
		if info := f.infoOf(n); info.IsDir() && !who.may(&info, fuse.X_OK) {
			f.outwaitNames() // Only a lookup checks that right.
		}
		return err
	})
}

// setRequested makes the changes that a request asks for. The caller holds n's lock.
func (f *fileSystem) setRequested(ctx context.Context, n *node, in *fuse.SetAttrIn) error {
	who := caller(in.Caller)
	info := f.infoOf(n)
	if err := f.allowSet(who, n, in); err != nil {
		return err
	}
	attr := requested(who, &info, in)
	// chown(-1, -1) looks just like what comes before a write, which anyone
	// may ask for. The write itself drops the privilege, so nothing need change.
	if in.Valid == 0 && attr.Mode != nil && !who.owns(&info) {
		if !f.beingWritten(n) {
			return syscall.EPERM
		}
		return nil
	}
	if size, resize := in.GetSize(); resize {
		c, err := f.newCut(ctx, n, size)
		if err != nil {
			return err
		}
		if err := f.truncate(ctx, n, c, nil); err != nil {
			return err
		}
	}
	return f.setAttr(ctx, n, attr)
}

// truncateByPath saves at once, since no close will follow. What others have written is
// saved first, so that a truncation which fails can be dropped, and does not appear later.
func (f *fileSystem) truncateByPath(ctx context.Context, n *node, in *fuse.SetAttrIn) error {
	outdated, err := f.prepareCut(ctx, n, in.Size)
	if err != nil {
		return err
	}
	if err := f.prepareWriting(ctx, n); err != nil {
		return err
	}
	request := *in // The save may outlive the kernel's request.
	lasting := withAuthor(f.life, authorOf(ctx))
	if err := f.admit(ctx, n, toSize(in.Size)); err != nil {
		return err
	}
	return n.finish(ctx, func() error {
		cutsOffAppends := n.draft != nil && !n.draft.positioned && int64(request.Size) <= n.draft.kept
		if err := f.save(f.life, n); err != nil && !(cutsOffAppends && errors.Is(err, client.ErrOverQuota)) {
			return err
		}
		hasOthersWrites := n.draft != nil
		// Descriptors that have an older version would move once this is saved, so they may now.
		if outdated {
			if err := f.catchUp(f.life, n); err != nil {
				return err
			}
		}
		before := f.infoOf(n)
		err := f.setRequested(lasting, n, &request)
		if err == nil {
			err = f.save(f.life, n)
		}
		f.mu.Lock()
		defer f.mu.Unlock()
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
		f.rest(n)
		return err
	})
}

func (f *fileSystem) beingWritten(n *node) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return n.writers > 0
}

// requested returns the attributes that a request sets.
func requested(who caller, info *client.Info, in *fuse.SetAttrIn) (attr client.Attr) {
	if uid, ok := in.GetUID(); ok {
		attr.UID = &uid
	}
	if gid, ok := in.GetGID(); ok {
		attr.GID = &gid
	}
	if t, ok := in.GetMTime(); ok {
		attr.ModTime = &t
	}
	if t, ok := in.GetATime(); ok {
		attr.AccessTime = &t
	}
	// A request for nothing is a chown that keeps the owner, or comes before a write.
	mode, drop := info.Mode, in.Valid&fuse.FATTR_KILL_SUIDGID != 0 || in.Valid == 0 && !info.IsDir()
	if bits, ok := in.GetMode(); ok {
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
func (f *fileSystem) setAttr(ctx context.Context, n *node, attr client.Attr) error {
	f.mu.Lock()
	local := n.draft != nil || n.gone || n.isRoot()
	if local {
		n.setLater(attr)
	}
	if n.draft != nil {
		f.noteAuthor(ctx, n)
		n.draft.isDated = n.draft.isDated || attr.ModTime != nil
		n.draft.byPath = n.draft.byPath || authorOf(ctx).handle == 0
	}
	f.mu.Unlock()
	if local {
		return nil
	}
	now := time.Now()
	attr.ChangeTime = &now
	return f.enter(ctx, 1, func() error {
		var saved outcome
		at := f.pathOf(n)
		changes := func(paths []string) []client.Change { return []client.Change{client.SetAttr(paths[0], attr)} }
		t := writeback.NewTicket(writeback.ActionSetAttr, at, changes([]string{at})...)
		if !f.deferFor(ctx, n, t, f.planSetAttr(ctx, t, n, attr)) {
			var err error
			saved, err = f.change(ctx, update{on: []*node{n}, changes: changes})
			if err != nil && !meta.IsMissing(err) { // One that was removed takes them all the same.
				return err
			}
		}
		f.mu.Lock()
		defer f.mu.Unlock()
		meta.Apply(&n.info, attr, now)
		n.info.Epoch = max(n.info.Epoch, saved.epoch)
		f.noteOwnChange(n)
		return nil
	})
}
