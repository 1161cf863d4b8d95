package device

import (
	"fmt"

	"golang.org/x/sys/unix"
)

// fileIdentity survives a rename and a reboot, but not a copy. An inode's number
// is soon used again, so its time of birth counts too where that is known.
func fileIdentity(path string) string {
	var x unix.Statx_t
	if unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_INO|unix.STATX_BTIME, &x) == nil {
		return fmt.Sprint(x.Ino, x.Btime.Sec, x.Btime.Nsec)
	}
	var s unix.Stat_t
	unix.Stat(path, &s) // old kernels and some sandboxes have no statx
	return fmt.Sprint(s.Ino)
}
