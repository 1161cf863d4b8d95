//go:build linux

package mount

import (
	"context"
	"io/fs"
	"slices"
	"strconv"
	"strings"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/access/mount/kernel"
)

// This file checks modes and owners on a private mount. The kernel could, but it
// would ask for the attributes of every directory on every path, and those
// requests look just like a stat, which must be fresh. Only the user who mounted
// gets this far, so these checks prevent accidents and protect nobody.
//
// With AllowOther the kernel does check, at that price, and nothing is checked
// here. What a device may do is up to the policy, which every client enforces.

// A caller is the thread that made a request.
type caller fuse.Caller

func (c caller) isRoot() bool { return c.Uid == 0 }

func (c caller) owns(info *client.Info) bool { return c.isRoot() || c.Uid == info.UID }

func (c caller) inGroup(gid uint32) bool {
	return c.Gid == gid || slices.Contains(strings.Fields(kernel.Thread(c.Pid).Status()["Groups"]), strconv.FormatUint(uint64(gid), 10))
}

// may reports whether the mode grants want, a set of R_OK, W_OK and X_OK.
func (c caller) may(info *client.Info, want uint32) bool {
	mode := uint32(info.Mode.Perm())
	owner, group, other := mode>>6&want == want, mode>>3&want == want, mode&want == want
	switch {
	case c.isRoot():
		return want&fuse.X_OK == 0 || info.IsDir() || mode&0o111 != 0
	case c.Uid == info.UID:
		return owner
	case group != other && c.inGroup(info.GID):
		return group
	}
	return other
}

// wanted returns the access that an open with these flags needs.
func wanted(flags uint32) uint32 {
	want := [4]uint32{fuse.R_OK, fuse.W_OK, fuse.R_OK | fuse.W_OK, fuse.R_OK | fuse.W_OK}[flags&syscall.O_ACCMODE]
	switch {
	case flags&openExec != 0:
		return fuse.X_OK
	case flags&syscall.O_TRUNC != 0:
		return want | fuse.W_OK
	}
	return want
}

// allow checks the mode of one node.
func (f *fileSystem) allow(ctx context.Context, who caller, n *node, want uint32) error {
	if f.AllowOther {
		return nil
	}
	info := f.infoOf(n)
	if !who.may(&info, want) && info.IsDir() {
		// What we know of a directory may be old. Never refuse on that.
		if err := f.recheck(ctx, n); err != nil {
			return err
		}
		info = f.infoOf(n)
	}
	if !who.may(&info, want) {
		return syscall.EACCES
	}
	return nil
}

// reach checks that every directory above n may be searched. The kernel walks
// through those that it has cached without asking.
func (f *fileSystem) reach(ctx context.Context, who caller, n *node) error {
	for dir := n; !who.isRoot() && !f.AllowOther; {
		f.mu.Lock()
		dir = dir.parent
		f.mu.Unlock()
		if dir == nil {
			break
		}
		if err := f.allow(ctx, who, dir, fuse.X_OK); err != nil {
			return err
		}
	}
	return nil
}

// reachUnlessOpen is reach for the requests that a call with a descriptor can
// make too. Only a directory needs it, as the lookup of a file has checked the way.
func (f *fileSystem) reachUnlessOpen(ctx context.Context, who caller, n *node) error {
	f.mu.Lock()
	skip := n.opens > 0 || !n.info.IsDir()
	f.mu.Unlock()
	if skip {
		return nil
	}
	return f.reach(ctx, who, n)
}

// permit checks both the way to n and its mode.
func (f *fileSystem) permit(ctx context.Context, who caller, n *node, want uint32) error {
	if err := f.reach(ctx, who, n); err != nil {
		return err
	}
	return f.allow(ctx, who, n, want)
}

// permitRemove checks that n may be taken out of dir.
func (f *fileSystem) permitRemove(ctx context.Context, who caller, dir, n *node) error {
	if err := f.permit(ctx, who, dir, fuse.W_OK|fuse.X_OK); err != nil {
		return err
	}
	parent, info := f.infoOf(dir), f.infoOf(n)
	if !f.AllowOther && parent.Mode&fs.ModeSticky != 0 && !who.owns(&parent) && !who.owns(&info) {
		return syscall.EPERM
	}
	return nil
}

// maySet checks a chmod, chown, utimes or truncate.
func (c caller) maySet(info *client.Info, in *fuse.SetAttrIn) error {
	has := func(bits uint32) bool { return in.Valid&bits != 0 }
	const bothNow = fuse.FATTR_ATIME_NOW | fuse.FATTR_MTIME_NOW
	switch {
	case c.isRoot():
	case has(fuse.FATTR_SIZE):
		if !has(fuse.FATTR_FH) && !c.may(info, fuse.W_OK) {
			return syscall.EACCES
		}
	case c.owns(info):
		if has(fuse.FATTR_UID) && in.Uid != info.UID || has(fuse.FATTR_GID) && in.Gid != info.GID && !c.inGroup(in.Gid) {
			return syscall.EPERM
		}
	case in.Valid&bothNow == bothNow: // touch
		if !c.may(info, fuse.W_OK) {
			return syscall.EACCES
		}
	case has(fuse.FATTR_MODE | fuse.FATTR_UID | fuse.FATTR_GID | fuse.FATTR_ATIME | fuse.FATTR_MTIME):
		return syscall.EPERM
	}
	return nil
}

// withoutPrivilege returns the mode that the caller's write or chown leaves.
func (c caller) withoutPrivilege(info *client.Info) fs.FileMode {
	mode := info.Mode
	if mode&fs.ModeSetgid != 0 && (mode&0o010 != 0 || !c.isRoot() && !c.inGroup(info.GID)) {
		mode &^= fs.ModeSetgid
	}
	return mode &^ fs.ModeSetuid
}

func (f *fileSystem) Access(interrupt <-chan struct{}, in *fuse.AccessIn) fuse.Status {
	return f.serve(interrupt, &in.InHeader, func(ctx context.Context, n *node) error {
		if err := f.recheck(ctx, n); err != nil {
			return err
		}
		return f.permit(ctx, caller(in.Caller), n, in.Mask)
	})
}
