//go:build linux

package vfs

import (
	"context"
	"io/fs"
	"os"
	"os/user"
	"slices"
	"strconv"
	"syscall"

	"golang.org/x/sys/unix"

	"forkguard.dev/forkguard/client"
)

// This file checks modes and owners on a private mount. The kernel could, but it
// would ask for the attributes of every directory on every path, and those
// requests look just like a stat, which must be fresh. Only the user who mounted
// gets this far, so these checks prevent accidents and protect nobody.
//
// With AllowOther the kernel does check, at that price. The mount then checks only where the
// kernel may have old attributes: see noteRights. What a device may do is up to the policy, which every client enforces.

func (c Caller) isRoot() bool { return c.UID == 0 }

func (c Caller) owns(info *client.Info) bool { return c.isRoot() || c.UID == info.UID }

// inGroup reports whether the caller is in a group. A request names only its first. Its others are taken
// to be those of this process if it is the same user's, and otherwise those in the user database.
func (c Caller) inGroup(gid uint32) bool {
	if c.GID == gid {
		return true
	}
	if int(c.UID) == os.Getuid() {
		groups, _ := os.Getgroups()
		return slices.Contains(groups, int(gid))
	}
	account, err := user.LookupId(strconv.FormatUint(uint64(c.UID), 10))
	if err != nil {
		return false
	}
	groups, _ := account.GroupIds()
	return slices.Contains(groups, strconv.FormatUint(uint64(gid), 10))
}

// may reports whether the mode grants want, a set of R_OK, W_OK and X_OK.
func (c Caller) may(info *client.Info, want uint32) bool {
	mode := uint32(info.Mode.Perm())
	owner, group, other := mode>>6&want == want, mode>>3&want == want, mode&want == want
	switch {
	case c.isRoot():
		return want&unix.X_OK == 0 || info.IsDir() || mode&0o111 != 0
	case c.UID == info.UID:
		return owner
	case group != other && c.inGroup(info.GID):
		return group
	}
	return other
}

// wanted returns the access that an open with these flags needs.
func wanted(flags uint32) uint32 {
	want := [4]uint32{unix.R_OK, unix.W_OK, unix.R_OK | unix.W_OK, unix.R_OK | unix.W_OK}[flags&syscall.O_ACCMODE]
	switch {
	case flags&openExec != 0:
		return unix.X_OK
	case flags&syscall.O_TRUNC != 0:
		return want | unix.W_OK
	}
	return want
}

// OpensToWrite reports whether an open with some flags needs the right to write.
func OpensToWrite(flags uint32) bool { return wanted(flags)&unix.W_OK != 0 }

// allow checks the mode of one node. The lookups on the way to it have checked each directory's.
func (vs *versions) allow(ctx context.Context, who Caller, n *node, want uint32) error {
	if !vs.checksRights(n) {
		return nil
	}
	may := func() bool {
		info := vs.table.infoOf(n)
		// The kernel has let it pass, and knows its groups better.
		member := Caller{UID: who.UID, GID: info.GID}
		return who.may(&info, want) || vs.AllowOther && member.may(&info, want)
	}
	if may() {
		return nil
	}
	// What we know may be old. Never refuse on that.
	if err := vs.recheck(ctx, n); err != nil || may() {
		return err
	}
	return syscall.EACCES
}

// checksRights reports whether the mount must check n's mode and owner itself.
func (vs *versions) checksRights(n *node) bool {
	vs.mu.Lock()
	defer vs.mu.Unlock()
	return !vs.AllowOther || n.rightsChanged
}

// allowSet checks a chmod, chown, utimes or truncate.
func (vs *versions) allowSet(who Caller, n *node, in *SetAttrRequest) error {
	info := vs.table.infoOf(n)
	needsOwner := in.Size == nil && !in.ModTimeIsNow && !who.owns(&info)
	if !vs.checksRights(n) || vs.AllowOther && !needsOwner {
		return nil
	}
	return who.maySet(&info, in)
}

// permitRemove checks that n may be taken out of dir.
func (vs *versions) permitRemove(ctx context.Context, who Caller, dir, n *node) error {
	if err := vs.allow(ctx, who, dir, unix.W_OK|unix.X_OK); err != nil {
		return err
	}
	parent, info := vs.table.infoOf(dir), vs.table.infoOf(n)
	protected := parent.Mode&fs.ModeSticky != 0 && !who.owns(&parent) && !who.owns(&info)
	if protected && (vs.checksRights(dir) || vs.checksRights(n)) {
		return syscall.EPERM
	}
	return nil
}

func (c Caller) maySet(info *client.Info, in *SetAttrRequest) error {
	switch {
	case c.isRoot():
	case in.Size != nil:
		if in.Handle == 0 && !c.may(info, unix.W_OK) {
			return syscall.EACCES
		}
	case c.owns(info):
		if in.NewUID != nil && *in.NewUID != info.UID || in.NewGID != nil && *in.NewGID != info.GID && !c.inGroup(*in.NewGID) {
			return syscall.EPERM
		}
	case in.AccessTimeIsNow && in.ModTimeIsNow: // touch
		if !c.may(info, unix.W_OK) {
			return syscall.EACCES
		}
	case in.Mode != nil, in.NewUID != nil, in.NewGID != nil, in.AccessTime != nil, in.ModTime != nil:
		return syscall.EPERM
	}
	return nil
}

// withoutPrivilege returns the mode that the caller's write or chown leaves.
func (c Caller) withoutPrivilege(info *client.Info) fs.FileMode {
	mode := info.Mode
	if mode&fs.ModeSetgid != 0 && (mode&0o010 != 0 || !c.isRoot() && !c.inGroup(info.GID)) {
		mode &^= fs.ModeSetgid
	}
	return mode &^ fs.ModeSetuid
}

func (f *FS) Access(in *Request, want uint32) syscall.Errno {
	return f.serve(byPath, in, func(ctx context.Context, n *node) error {
		if err := f.reader.confirmViewed(ctx, n); err != nil { // It may be for a chdir.
			return err
		}
		if err := f.versions.recheck(ctx, n); err != nil {
			return err
		}
		return f.versions.allow(ctx, in.Caller, n, want)
	})
}
