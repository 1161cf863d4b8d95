//go:build unix && !linux

package diskspace

import "syscall"

// unit returns the bytes in which a disk counts.
func unit(disk *syscall.Statfs_t) int64 { return int64(disk.Bsize) }
