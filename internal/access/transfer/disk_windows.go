package transfer

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"

	"golang.org/x/sys/windows"

	"forkguard.dev/forkguard/internal/sys/owneronly"
)

const (
	noFollow = 0
	onlyDir  = 0
)

// SavedMode returns nil, since a mode here says nothing of who may read or run a file.
func SavedMode(fs.FileMode) *fs.FileMode { return nil }

func hasMode(fs.FileInfo, fs.FileMode) bool { return true }

// isOnlyOurs reports whether a file has one name, and is closed to other accounts.
func isOnlyOurs(f *os.File, info fs.FileInfo, _ fs.FileMode) bool {
	var s windows.ByHandleFileInformation
	return windows.GetFileInformationByHandle(windows.Handle(f.Fd()), &s) == nil && s.NumberOfLinks == 1 && !owneronly.IsOpen(f, info)
}

// isSameTime allows for the steps in which NTFS counts.
func isSameTime(local, saved time.Time) bool { return local.Sub(saved).Abs() < 100*time.Nanosecond }

// isPlainName refuses what Windows takes for a path, a device, a stream of a file or another name.
func isPlainName(name string) bool {
	_, err := filepath.Localize(name)
	isOdd := func(c rune) bool { return c < ' ' || strings.ContainsRune(`<>"|?*`, c) }
	return err == nil && strings.TrimRight(name, ". ") == name && !strings.ContainsFunc(name, isOdd)
}

// setModTime differs from Chtimes in that it does not follow a symlink.
func (t *target) setModTime(name string, modTime time.Time) error {
	if info, err := t.root.Lstat(name); err == nil && !info.Mode().IsRegular() {
		return errors.ErrUnsupported
	}
	return t.root.Chtimes(name, modTime, modTime)
}
