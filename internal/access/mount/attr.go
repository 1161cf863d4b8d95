//go:build linux

package mount

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"io/fs"
	"math"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"forkguard.dev/forkguard/client"
)

const (
	blockSize = 4096
	ioSize    = 128 << 10 // what programs are advised to read and write at a time
)

// The mount keeps two facts in extended attributes that programs cannot see.
const (
	// inodeXattr is the inode number of an entry that needed one before it was
	// saved, and so before it had an ID.
	inodeXattr = client.InodeXattr
	// specialXattr turns an empty file into a FIFO, a socket or a device.
	specialXattr = client.SpecialXattr
)

func numberIn(info *client.Info, xattr string) uint64 {
	if value := info.Xattrs[xattr]; len(value) == 8 {
		return binary.BigEndian.Uint64(value)
	}
	return 0
}

func setNumber(info *client.Info, xattr string, number uint64) {
	if info.Xattrs == nil {
		info.Xattrs = map[string][]byte{}
	}
	info.Xattrs[xattr] = binary.BigEndian.AppendUint64(nil, number)
}

// protectedInode is set in the inode numbers of entries in protected directories, and in no others.
const protectedInode = 1 << 63

// inode returns an entry's number. Outsiders can give their own entries any attribute and, with the
// servers' help, any ID. So each protected directory has a range of its own, which its chain names.
func inode(info *client.Info) uint64 {
	number := cmp.Or(numberIn(info, inodeXattr), info.ID)
	if info.Chain == 0 {
		return number &^ protectedInode
	}
	const numberBits = 56
	sum := sha256.Sum256(binary.BigEndian.AppendUint64(nil, number))
	return protectedInode | uint64(info.Chain-1)<<numberBits | binary.BigEndian.Uint64(sum[:])>>(64-numberBits)
}

var modeBits = map[uint32]fs.FileMode{
	syscall.S_ISUID: fs.ModeSetuid, syscall.S_ISGID: fs.ModeSetgid, syscall.S_ISVTX: fs.ModeSticky,
}

// goMode converts the low twelve bits of st_mode.
func goMode(unix uint32) fs.FileMode {
	mode := fs.FileMode(unix).Perm()
	for bit, flag := range modeBits {
		if unix&bit != 0 {
			mode |= flag
		}
	}
	return mode
}

func unixMode(info *client.Info) uint32 {
	mode := uint32(info.Mode.Perm())
	for bit, flag := range modeBits {
		if info.Mode&flag != 0 {
			mode |= bit
		}
	}
	switch special := uint32(numberIn(info, specialXattr) >> 32); {
	case info.IsDir():
		return mode | syscall.S_IFDIR
	case info.Mode&fs.ModeSymlink != 0:
		return mode | syscall.S_IFLNK
	case info.Tree != [32]byte{}: // It was given contents without a mount.
	case special == syscall.S_IFIFO, special == syscall.S_IFSOCK, special == syscall.S_IFCHR, special == syscall.S_IFBLK:
		return mode | special
	}
	return mode | syscall.S_IFREG
}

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
		Ino:     inode(info),
		Size:    uint64(info.Size),
		Mode:    unixMode(info),
		Nlink:   uint32(linkCount(info)),
		Owner:   fuse.Owner{Uid: validID(info.UID), Gid: validID(info.GID)},
		Rdev:    uint32(numberIn(info, specialXattr)),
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

// describe answers a request for attributes. The caller holds mu.
func (n *node) describe(out *fuse.AttrOut) {
	fillAttr(n, &out.Attr)
	out.SetTimeout(n.attrTimeout())
}

// noteAttributes comes before n takes the attributes that a read has found. The caller holds mu.
func (n *node) noteAttributes(found *client.Info) {
	known := &n.info
	sameOwner := known.UID == found.UID && known.GID == found.GID
	sameLinks := linkCount(known) == linkCount(found)
	if !sameOwner || !sameLinks || (known.Mode^found.Mode)&(fs.ModeSetuid|fs.ModeSetgid) != 0 {
		n.needsAnswer = true
	}
	sameTimes := known.ModTime.Equal(found.ModTime) && known.AccessTime.Equal(found.AccessTime) && known.ChangeTime.Equal(found.ChangeTime)
	same := sameOwner && known.Mode == found.Mode && sameTimes && sameLinks
	if !same && !known.IsDir() { // The kernel keeps no attributes of a directory.
		n.attrsMarked++
	}
}

// dropStaleAttributes comes before a lookup is answered. Of two answers that are under way the kernel keeps
// the one that it gets first, which may be the older. After this it keeps neither, and asks again.
// But it acts on a file's owner, setuid bits and link count without asking, so some answers must get through.
func (f *fileSystem) dropStaleAttributes(n *node) {
	f.mu.Lock()
	marked := n.attrsMarked
	if n.needsAnswer {
		n.needsAnswer = false
		n.attrsDropped = marked
	}
	stale := n.attrsDropped < marked
	f.mu.Unlock()
	if !stale {
		return
	}
	_ = f.conn.DropAttributes(n.id) // It fails if the kernel has none.
	f.mu.Lock()
	defer f.mu.Unlock()
	n.attrsDropped = max(n.attrsDropped, marked)
}

func (f *fileSystem) GetAttr(interrupt <-chan struct{}, in *fuse.GetAttrIn, out *fuse.AttrOut) fuse.Status {
	return f.serve(interrupt, &in.InHeader, func(ctx context.Context, n *node) error {
		if info := f.infoOf(n); info.IsDir() {
			if err := cmp.Or(f.reachUnlessOpen(ctx, caller(in.Caller), n), f.refresh(ctx, n)); err != nil {
				return err
			}
		} else {
			f.followUnopened(ctx, n)
			followed := f.followAppends(ctx, n)
			// The kernel names a handle if it asks for a read or a seek, and not for fstat.
			if h := f.handle(in.Fh()); in.Flags()&fuse.FUSE_GETATTR_FH != 0 && h.reads && !h.direct {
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
		return f.withFreshPages(ctx, n, func() { n.describe(out) })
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
	handle, _ := in.GetFh()
	return f.serveChangeBy(interrupt, &in.InHeader, author{thread: in.Pid, handle: handle}, func(ctx context.Context, n *node) error {
		who := caller(in.Caller)
		if info := f.infoOf(n); info.IsDir() && !who.isRoot() {
			if err := cmp.Or(f.reachUnlessOpen(ctx, who, n), f.refresh(ctx, n)); err != nil {
				return err
			}
		}
		defer func() {
			f.mu.Lock()
			defer f.mu.Unlock()
			n.describe(out)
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
		kind := ofAttributes
		if resize {
			kind = atOffset
		}
		var cut bool
		err := f.admitted(ctx, n, kind, func() error {
			err := f.setRequested(ctx, n, in)
			cut = err == nil && resize && n.draft.truncated
			return err
		})
		if cut {
			f.saveCutNow(ctx, n, in.Size)
		}
		return err
	})
}

// setRequested makes the changes that a request asks for. The caller holds n's lock.
func (f *fileSystem) setRequested(ctx context.Context, n *node, in *fuse.SetAttrIn) error {
	who := caller(in.Caller)
	info := f.infoOf(n)
	if err := who.maySet(&info, in); err != nil && !f.AllowOther {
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
		newest, err := f.newestForCut(ctx, n)
		if err != nil {
			return err
		}
		if err := f.truncate(ctx, n, size, newest, nil); err != nil {
			return err
		}
	}
	return f.setAttr(ctx, n, attr)
}

// truncateByPath saves at once, since no close will follow. What others have written is
// saved first, so that a truncation which fails can be dropped, and does not appear later.
func (f *fileSystem) truncateByPath(ctx context.Context, n *node, in *fuse.SetAttrIn) error {
	if _, err := f.catchUpForPath(ctx, n, in.Pid, &in.Size); err != nil {
		return err
	}
	if err := f.prepareWriting(ctx, n, in.Pid); err != nil {
		return err
	}
	request := *in // The save may outlive the kernel's request.
	lasting := withAuthor(f.life, authorOf(ctx))
	if err := f.admit(ctx, n, atOffset); err != nil {
		return err
	}
	return f.finish(ctx, n, func() error {
		if err := f.save(f.life, n); err != nil {
			return err
		}
		before := f.infoOf(n)
		err := f.setRequested(lasting, n, &request)
		if err == nil {
			err = f.save(f.life, n)
		}
		f.mu.Lock()
		defer f.mu.Unlock()
		if err != nil && n.draft != nil && !n.gone {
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
		mode = goMode(bits)
		attr.Mode = &mode
	} else if drop && who.withoutPrivilege(info) != mode {
		mode = who.withoutPrivilege(info)
		attr.Mode = &mode
	}
	return attr
}

// apply sets in info what attr names.
func apply(info *client.Info, attr client.Attr, now time.Time) {
	if attr.Mode != nil {
		info.Mode = info.Mode.Type() | *attr.Mode
	}
	info.UID, info.GID = *cmp.Or(attr.UID, &info.UID), *cmp.Or(attr.GID, &info.GID)
	info.ModTime, info.AccessTime = *cmp.Or(attr.ModTime, &info.ModTime), *cmp.Or(attr.AccessTime, &info.AccessTime)
	if attr.Xattrs != nil {
		info.Xattrs = attr.Xattrs
	}
	info.ChangeTime = now
}

// setLater sets attributes that are to be saved with n's draft. The caller holds mu.
func (n *node) setLater(attr client.Attr) {
	apply(&n.info, attr, time.Now())
	u := &n.unsaved
	u.Mode, u.UID, u.GID = cmp.Or(attr.Mode, u.Mode), cmp.Or(attr.UID, u.UID), cmp.Or(attr.GID, u.GID)
	u.ModTime, u.AccessTime = cmp.Or(attr.ModTime, u.ModTime), cmp.Or(attr.AccessTime, u.AccessTime)
	if attr.Xattrs != nil {
		u.Xattrs = attr.Xattrs
	}
}

// setAttr changes attributes: with the draft if there is one, or else at once.
// The caller holds n's lock.
func (f *fileSystem) setAttr(ctx context.Context, n *node, attr client.Attr) error {
	f.mu.Lock()
	local := n.draft != nil || n.gone || n.id == fuse.FUSE_ROOT_ID
	if local {
		n.setLater(attr)
	}
	if n.draft != nil {
		f.noteAuthor(ctx, n)
		n.draft.byPath = n.draft.byPath || authorOf(ctx).handle == 0
	}
	f.mu.Unlock()
	if local {
		return nil
	}
	now := time.Now()
	attr.ChangeTime = &now
	return f.enter(ctx, 1, func() error {
		var saved client.Saved
		at := f.pathOf(n)
		change := func(at string) client.Change { return client.SetAttr(at, attr) }
		if !f.deferFor(ctx, n, newTicket(actionSetAttr, at, change(at)), f.planSetAttr(ctx, n, at, attr)) {
			var err error
			_, saved, err = f.update(ctx, n, change)
			if err != nil {
				return err
			}
		}
		f.mu.Lock()
		defer f.mu.Unlock()
		apply(&n.info, attr, now)
		n.info.Epoch = max(n.info.Epoch, saved.Epoch)
		n.changed = f.next()
		return nil
	})
}
