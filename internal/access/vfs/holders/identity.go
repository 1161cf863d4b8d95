//go:build linux

package holders

import (
	"golang.org/x/sys/unix"
)

// IdentityOf returns a number that no copy of a file or folder shares. A copy may get its inode number, but is born later.
func IdentityOf(name string) uint64 {
	var info unix.Statx_t
	_ = unix.Statx(unix.AT_FDCWD, name, 0, unix.STATX_INO|unix.STATX_BTIME, &info) // It cannot be used either if this fails.
	return info.Ino ^ uint64(info.Btime.Sec)<<32 ^ uint64(info.Btime.Nsec)
}
