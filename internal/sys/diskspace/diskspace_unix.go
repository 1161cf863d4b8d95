//go:build unix

package diskspace

import "syscall"

// ErrFull is the system's error for a disk that is full.
const ErrFull = syscall.ENOSPC

// Of returns the bytes that any user may still write to the disk that holds a path, and its size.
// Both are 0 if the disk does not say.
func Of(path string) (free, size int64) {
	var disk syscall.Statfs_t
	if syscall.Statfs(path, &disk) != nil || disk.Blocks == 0 {
		return 0, 0
	}
	return int64(disk.Bavail) * unit(&disk), int64(disk.Blocks) * unit(&disk)
}
