package fileid

import (
	"io/fs"
	"os"
	"syscall"

	"golang.org/x/sys/windows"
)

// StatOf asks the disk nothing. A listing has no file's number here, so the time of its creation stands for that.
func StatOf(info fs.FileInfo) Stat {
	s, ok := info.Sys().(*syscall.Win32FileAttributeData)
	if !ok {
		return Stat{}
	}
	return Stat{Inode: uint64(s.CreationTime.Nanoseconds())}
}

// WritersOf opens the file again in a way that any writer prevents. It does not count on that to show every mapping.
func WritersOf(f *os.File) Writers {
	name, err := windows.UTF16PtrFromString(f.Name())
	if err != nil {
		return MaybeWriters
	}
	again, err := windows.CreateFile(name, windows.GENERIC_READ, windows.FILE_SHARE_READ|windows.FILE_SHARE_DELETE, nil, windows.OPEN_EXISTING, 0, 0)
	if err == nil {
		windows.CloseHandle(again)
	} else if err == windows.ERROR_SHARING_VIOLATION {
		return HasWriters
	}
	return MaybeWriters
}

// BirthOf returns 0, since the Inode here is that time already.
func BirthOf(string) int64 { return 0 }

// Heritage cannot tell here what a folder gives to a new entry.
func Heritage(*os.File) string { return "" }
