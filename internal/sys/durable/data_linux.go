package durable

import (
	"os"
	"syscall"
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
