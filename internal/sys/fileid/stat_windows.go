package fileid

import (
	"io/fs"
	"os"
	"syscall"
)

// StatOf asks the disk nothing. A listing has no file's number here, so the time of its creation stands for that.
func StatOf(info fs.FileInfo) Stat {
	s, ok := info.Sys().(*syscall.Win32FileAttributeData)
	if !ok {
		return Stat{}
	}
	return Stat{Inode: uint64(s.CreationTime.Nanoseconds())}
}

// WritersOf cannot tell here. Few programs let a file be moved while they have it open.
func WritersOf(*os.File) Writers { return MaybeWriters }

// BirthOf returns 0, since the Inode here is that time already.
func BirthOf(string) int64 { return 0 }

// Heritage cannot tell here what a folder gives to a new entry.
func Heritage(*os.File) string { return "" }
