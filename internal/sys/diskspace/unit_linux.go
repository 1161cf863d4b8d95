package diskspace

import "syscall"

// unit returns the bytes in which a disk counts. Bsize is only its best size for a transfer, which on virtiofs is 256 times as much.
func unit(disk *syscall.Statfs_t) int64 { return int64(disk.Frsize) }
