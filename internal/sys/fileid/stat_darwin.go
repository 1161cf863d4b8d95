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
