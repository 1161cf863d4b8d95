//go:build linux

package kernel

import (
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

// No notice makes the kernel change the size that it has for a file, and by which it ends reads.
// It takes a new one only from an answer. So the functions here make a request to their own mount.

// RefreshSize has the kernel ask for the size of each file with an inode number that the thread
// has open on this mount. It reports whether it has, which it cannot if the thread is hidden from this process.
func (c *Conn) RefreshSize(t Thread, inode uint64) bool {
	refreshed, _ := askWithin(longestLook, func() (yes, known bool) {
		descriptors, _ := os.ReadDir(fmt.Sprintf("/proc/%d/fd", t))
		for _, descriptor := range descriptors {
			link := fmt.Sprintf("/proc/%d/fd/%s", t, descriptor.Name())
			if c.isFile(link, inode) && fetchSize(link) {
				yes = true
			}
		}
		return yes, true
	})
	return refreshed
}

// RefreshSizeAt has the kernel look up a path of this mount, whose answer has the size.
func (c *Conn) RefreshSizeAt(path string) {
	if device, err := deviceOf(c.dir); err == nil && device == c.device {
		_ = unix.Lstat(c.dir+path, new(unix.Stat_t)) // If the file has left that path, there is no other way to it.
	}
}

// isFile reports whether a link leads to an inode of this mount. It asks no server of any file system.
func (c *Conn) isFile(link string, inode uint64) bool {
	var st unix.Statx_t
	err := unix.Statx(unix.AT_FDCWD, link, unix.AT_STATX_DONT_SYNC, unix.STATX_INO, &st)
	return err == nil && unix.Mkdev(st.Dev_major, st.Dev_minor) == c.device && st.Ino == inode
}

// fetchSize reports whether the kernel has asked for a file's size, and has kept the answer.
// It ignores one if the file was written or invalidated meanwhile.
func fetchSize(link string) bool {
	for range 3 {
		var fresh, kept unix.Statx_t
		if unix.Statx(unix.AT_FDCWD, link, unix.AT_STATX_FORCE_SYNC, unix.STATX_SIZE, &fresh) != nil {
			continue
		}
		if unix.Statx(unix.AT_FDCWD, link, unix.AT_STATX_DONT_SYNC, unix.STATX_SIZE, &kept) == nil && kept.Size == fresh.Size {
			return true
		}
	}
	return false
}
