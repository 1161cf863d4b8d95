//go:build unix

package transfer

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"
)

const (
	noFollow = unix.O_NOFOLLOW
	onlyDir  = unix.O_DIRECTORY
)

// SavedMode returns the mode to save a local entry with, or nil if it has none.
func SavedMode(local fs.FileMode) *fs.FileMode { return new(local & modeBits) }

func hasMode(local fs.FileInfo, mode fs.FileMode) bool { return local.Mode()&modeBits == mode }

func isSameTime(local, saved time.Time) bool { return local.Equal(saved) }

// isPlainName reports whether the system takes a name with no slash for just that.
func isPlainName(string) bool { return true }

// setModTime differs from Chtimes in that it does not follow a symlink.
func (t *target) setModTime(name string, modTime time.Time) error {
	dir, err := t.root.Open(filepath.Dir(name))
	if err != nil {
		return err
	}
	defer dir.Close()
	stamp := unix.NsecToTimespec(modTime.UnixNano())
	err = unix.UtimesNanoAt(int(dir.Fd()), filepath.Base(name), []unix.Timespec{stamp, stamp}, unix.AT_SYMLINK_NOFOLLOW)
	if err != nil {
		return &fs.PathError{Op: "utimes", Path: name, Err: err}
	}
	return nil
}

// nextData returns the first stretch from an offset on that may be no hole. It moves the file's own offset.
func nextData(f *os.File, offset, size int64) (start, end int64) {
	start, err := f.Seek(offset, unix.SEEK_DATA)
	if errors.Is(err, unix.ENXIO) {
		return size, size
	}
	if err == nil {
		end, err = f.Seek(start, unix.SEEK_HOLE)
	}
	if err != nil {
		return offset, size
	}
	return min(start, size), min(end, size)
}
