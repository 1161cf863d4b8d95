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
	return Stat{uint64(s.Dev), s.Ino, uint64(s.Nlink), s.Ctim.Nano(), int(s.Uid) != account(), s.Blocks == 0}
}

var account = sync.OnceValue(os.Geteuid)

// WritersOf is given a regular file that is open for reading. It counts mappings too. A program that opens the
// file at this moment may be refused, so it is only for a file that has left its name.
func WritersOf(f *os.File) Writers {
	_, _, errno := syscall.Syscall(syscall.SYS_FCNTL, f.Fd(), syscall.F_SETLEASE, syscall.F_RDLCK)
	switch errno {
	case 0:
		syscall.Syscall(syscall.SYS_FCNTL, f.Fd(), syscall.F_SETLEASE, syscall.F_UNLCK)
		return NoWriters
	case syscall.EAGAIN:
		return HasWriters
	}
	return MaybeWriters
}
