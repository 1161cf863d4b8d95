package fileid

import (
	"io/fs"
	"os"
	"sync"
	"syscall"
)

// StatOf asks the disk nothing.
func StatOf(info fs.FileInfo) Stat {
	s, ok := info.Sys().(*syscall.Stat_t)
	if !ok {
		return Stat{}
	}
	return Stat{uint64(s.Dev), s.Ino, uint64(s.Nlink), s.Ctimespec.Nano(), int(s.Uid) != account(), s.Blocks == 0}
}

var account = sync.OnceValue(os.Geteuid)

// WritersOf cannot tell here.
func WritersOf(*os.File) Writers { return MaybeWriters }

// BirthOf returns when an entry was made, in nanoseconds, or 0 if the disk does not say. It follows no symlink at the end.
func BirthOf(path string) int64 {
	var s syscall.Stat_t
	if syscall.Lstat(path, &s) != nil {
		return 0
	}
	return max(s.Birthtimespec.Nano(), 0)
}

// Heritage cannot tell here what a folder gives to a new entry.
func Heritage(*os.File) string { return "" }
