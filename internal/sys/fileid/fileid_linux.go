package fileid

import (
	"fmt"
	"os"
	"strings"

	"golang.org/x/sys/unix"
)

// Of survives a rename and a reboot, but not a copy. An inode's number is
// soon used again, so its time of birth counts too. The number of links shows a copy
// made with hard links, and the file system's id a snapshot that is used beside it.
// Whatever cannot be found out is left as zeros.
func Of(path string) string {
	var (
		file   unix.Stat_t
		birth  unix.Statx_t
		volume unix.Statfs_t
	)
	unix.Stat(path, &file)
	unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_BTIME, &birth)
	unix.Statfs(path, &volume)
	return fmt.Sprint(file.Ino, file.Nlink, birth.Btime.Sec, birth.Btime.Nsec, volume.Fsid)
}

// Boot is another text after each start of the machine, or empty if the system does not say.
func Boot() string {
	id, _ := os.ReadFile("/proc/sys/kernel/random/boot_id")
	return strings.TrimSpace(string(id))
}
