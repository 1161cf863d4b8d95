package durable

import (
	"os"
	"slices"
	"syscall"

	"golang.org/x/sys/unix"
)

// SyncData forces a file's bytes and length to disk, but not its times. After
// an overwrite, that spares the file system a commit of its own journal.
func SyncData(f *os.File) error {
	for {
		if err := syscall.Fdatasync(int(f.Fd())); err != syscall.EINTR {
			return os.NewSyscallError("fdatasync", err)
		}
	}
}

// StartWriting has the disk begin on a file's bytes, so that a later sync has less to wait for. The file may be closed meanwhile.
func StartWriting(f *os.File) {
	if raw, err := f.SyscallConn(); err == nil {
		raw.Control(func(fd uintptr) { unix.SyncFileRange(int(fd), 0, 0, unix.SYNC_FILE_RANGE_WRITE) })
	}
}

// CleanPages has the disk begin on all of a file's unwritten pages. Only a clean page's next write through a mapping moves the file's time.
func CleanPages(f *os.File) error {
	var disk unix.Statfs_t
	if unix.Fstatfs(int(f.Fd()), &disk) == nil && slices.Contains(LocalDisks, uint32(disk.Type)) {
		return ifDisksFault(unix.SyncFileRange(int(f.Fd()), 0, 0, unix.SYNC_FILE_RANGE_WAIT_BEFORE|unix.SYNC_FILE_RANGE_WRITE))
	}
	return ifDisksFault(SyncData(f)) // An overlay passes only this on.
}
