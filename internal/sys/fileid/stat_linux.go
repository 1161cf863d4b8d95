package fileid

import (
	"fmt"
	"io/fs"
	"os"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"
)

// StatOf asks the disk nothing.
func StatOf(info fs.FileInfo) Stat {
	s, ok := info.Sys().(*syscall.Stat_t)
	if !ok {
		return Stat{}
	}
	return Stat{uint64(s.Dev), s.Ino, uint64(s.Nlink), s.Ctim.Nano(), int(s.Uid) != account(), s.Blocks == 0}
}

var account = sync.OnceValue(os.Geteuid)

// WritersOf is given a regular file that is open for reading. It counts mappings too. A program that opens the
// file for writing at this moment waits a few microseconds, or is refused if it has asked not to wait.
func WritersOf(f *os.File) Writers {
	_, _, errno := syscall.Syscall(syscall.SYS_FCNTL, f.Fd(), syscall.F_SETLEASE, syscall.F_RDLCK)
	switch errno {
	case 0:
		syscall.Syscall(syscall.SYS_FCNTL, f.Fd(), syscall.F_SETLEASE, syscall.F_UNLCK)
		var disk unix.Statfs_t
		if unix.Fstatfs(int(f.Fd()), &disk) != nil || disk.Type == unix.OVERLAYFS_SUPER_MAGIC { // A mapping holds only the file below it.
			return MaybeWriters
		}
		return NoWriters
	case syscall.EAGAIN:
		return HasWriters
	}
	return MaybeWriters
}

// BirthOf returns when an entry was made, in nanoseconds, or 0 if the disk does not say. It follows no symlink at the end.
func BirthOf(path string) int64 {
	var s unix.Statx_t
	if unix.Statx(unix.AT_FDCWD, path, unix.AT_SYMLINK_NOFOLLOW, unix.STATX_BTIME, &s) != nil || s.Mask&unix.STATX_BTIME == 0 {
		return 0
	}
	return s.Btime.Sec*1e9 + int64(s.Btime.Nsec)
}

// Heritage is the same text for two folders that give a new entry the same group and ACL, or empty if the system does not say.
func Heritage(dir *os.File) string {
	var s unix.Stat_t
	if unix.Fstat(int(dir.Fd()), &s) != nil {
		return ""
	}
	text := fmt.Sprint(s.Gid, s.Mode&unix.S_ISGID)
	var value [4096]byte
	for _, name := range []string{"system.posix_acl_default", "system.nfs4_acl", "security.selinux"} {
		n, err := unix.Fgetxattr(int(dir.Fd()), name, value[:])
		if err == unix.ERANGE {
			return ""
		}
		text += fmt.Sprintf(" %q", value[:max(n, 0)])
	}
	return text
}
