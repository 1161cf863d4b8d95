package filelock

import (
	"os"
	"path/filepath"

	"golang.org/x/sys/windows"
)

const (
	shared    = 0
	exclusive = windows.LOCKFILE_EXCLUSIVE_LOCK
	noWait    = windows.LOCKFILE_FAIL_IMMEDIATELY
)

func lock(f *os.File, how uint32) error {
	err := windows.LockFileEx(windows.Handle(f.Fd()), how, 0, 1, 0, new(windows.Overlapped))
	if err == windows.ERROR_LOCK_VIOLATION {
		return ErrHeld
	}
	return err
}

// OpenFolder returns the file by which a folder is locked. Windows locks no folders, so that is a file inside.
func OpenFolder(dir string) (*os.File, error) {
	return os.OpenFile(filepath.Join(dir, "folder-lock"), os.O_RDWR|os.O_CREATE, 0o600)
}
