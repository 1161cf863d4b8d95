//go:build unix

package transfer

import (
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"

	"forkguard.dev/forkguard/internal/sys/fileid"
)

const (
	noFollow = unix.O_NOFOLLOW
	onlyDir  = unix.O_DIRECTORY
)

// SavedMode returns the mode to save a local entry with, or nil if it has none.
func SavedMode(local fs.FileMode) *fs.FileMode { return new(local & modeBits) }

func hasMode(local fs.FileInfo, mode fs.FileMode) bool { return local.Mode()&modeBits == mode }

// isOnlyOurs reports whether a file is this account's, has one name, and allows no more than a mode does.
func isOnlyOurs(_ *os.File, info fs.FileInfo, mode fs.FileMode) bool {
	stat := fileid.StatOf(info)
	return info.Mode()&^mode == 0 && !stat.IsAnothers && stat.Links == 1
}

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
