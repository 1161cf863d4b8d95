//go:build linux

package mount

import (
	"context"
	"io/fs"
	"os"
	"os/user"
	"slices"
	"strconv"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"

	"forkguard.dev/forkguard/client"
)

// This file checks modes and owners on a private mount. The kernel could, but it
// would ask for the attributes of every directory on every path, and those
// requests look just like a stat, which must be fresh. Only the user who mounted
// gets this far, so these checks prevent accidents and protect nobody.
//
// With AllowOther the kernel does check, at that price. The mount then checks only where the
// kernel may have old attributes: see noteRights. What a device may do is up to the policy, which every client enforces.

// A caller is the thread that made a request.
type caller fuse.Caller

func (c caller) isRoot() bool { return c.Uid == 0 }

func (c caller) owns(info *client.Info) bool { return c.isRoot() || c.Uid == info.UID }

// inGroup reports whether the caller is in a group. A request names only its first. Its others are taken
// to be those of this process if it is the same user's, and otherwise those in the user database.
func (c caller) inGroup(gid uint32) bool {
	if c.Gid == gid {
		return true
	}
	if int(c.Uid) == os.Getuid() {
		groups, _ := os.Getgroups()
		return slices.Contains(groups, int(gid))
	}
	account, err := user.LookupId(strconv.FormatUint(uint64(c.Uid), 10))
	if err != nil {
		return false
	}
	groups, _ := account.GroupIds()
	return slices.Contains(groups, strconv.FormatUint(uint64(gid), 10))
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

// allow checks the mode of one node. The lookups on the way to it have checked each directory's.
func (f *fileSystem) allow(ctx context.Context, who caller, n *node, want uint32) error {
	if !f.checksRights(n) {
		return nil
	}
	may := func() bool {
		info := f.infoOf(n)
		// The kernel has let it pass, and knows its groups better.
		member := caller{Owner: fuse.Owner{Uid: who.Uid, Gid: info.GID}}
		return who.may(&info, want) || f.AllowOther && member.may(&info, want)
	}
	if may() {
		return nil
	}
	// What we know may be old. Never refuse on that.
	if err := f.recheck(ctx, n); err != nil || may() {
		return err
	}
	return syscall.EACCES
}

// checksRights reports whether the mount must check n's mode and owner itself.
func (f *fileSystem) checksRights(n *node) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return !f.AllowOther || n.rightsChanged
}

// allowSet checks a chmod, chown, utimes or truncate.
func (f *fileSystem) allowSet(who caller, n *node, in *fuse.SetAttrIn) error {
	info := f.infoOf(n)
	needsOwner := in.Valid&(fuse.FATTR_SIZE|fuse.FATTR_MTIME_NOW) == 0 && !who.owns(&info)
	if !f.checksRights(n) || f.AllowOther && !needsOwner {
		return nil
	}
	return who.maySet(&info, in)
}

// permitRemove checks that n may be taken out of dir.
func (f *fileSystem) permitRemove(ctx context.Context, who caller, dir, n *node) error {
	if err := f.allow(ctx, who, dir, fuse.W_OK|fuse.X_OK); err != nil {
		return err
	}
	parent, info := f.infoOf(dir), f.infoOf(n)
	protected := parent.Mode&fs.ModeSticky != 0 && !who.owns(&parent) && !who.owns(&info)
	if protected && (f.checksRights(dir) || f.checksRights(n)) {
		return syscall.EPERM
	}
	return nil
}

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
		if err := f.confirmViewed(ctx, n); err != nil { // It may be for a chdir.
			return err
		}
		if err := f.recheck(ctx, n); err != nil {
			return err
		}
		return f.allow(ctx, caller(in.Caller), n, in.Mask)
	})
}
