//go:build linux

package meta

import (
	"cmp"
	"io/fs"
	"syscall"
	"time"

	"forkguard.dev/forkguard/client"
)

var modeBits = map[uint32]fs.FileMode{
	syscall.S_ISUID: fs.ModeSetuid, syscall.S_ISGID: fs.ModeSetgid, syscall.S_ISVTX: fs.ModeSticky,
}

// GoMode converts the low twelve bits of st_mode.
func GoMode(unix uint32) fs.FileMode {
	mode := fs.FileMode(unix).Perm()
	for bit, flag := range modeBits {
		if unix&bit != 0 {
			mode |= flag
		}
	}
	return mode
}

func UnixMode(info *client.Info) uint32 {
	mode := uint32(info.Mode.Perm())
	for bit, flag := range modeBits {
		if info.Mode&flag != 0 {
			mode |= bit
		}
	}
	switch special := uint32(NumberIn(info, SpecialXattr) >> 32); {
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

func FileType(info *client.Info) uint32 { return UnixMode(info) & syscall.S_IFMT }

// LinkCount returns info.Links, which is not set in an entry that this mount has made.
func LinkCount(info *client.Info) int {
	if info.IsDir() {
		return max(info.Links, 2)
	}
	return max(info.Links, 1)
}

const RootMode = fs.ModeDir | 0o755

func AttrOf(info client.Info) client.Attr {
	return client.Attr{
		Mode: &info.Mode, UID: &info.UID, GID: &info.GID,
		ModTime: &info.ModTime, AccessTime: &info.AccessTime, ChangeTime: &info.ChangeTime, Xattrs: info.Xattrs,
	}
}

// Apply sets in info what attr names.
func Apply(info *client.Info, attr client.Attr, now time.Time) {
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

// WriteOf returns the change that saves the contents of a file.
func WriteOf(at string, content *client.Content, attr client.Attr, file client.Info) client.Change {
	return client.Write(at, content, attr).Rewriting(file).FromZone(file.Zone)
}
