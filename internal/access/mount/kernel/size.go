//go:build linux

package kernel

import (
	"fmt"
	"os"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// No notice makes the kernel change the size that it has for a file, and by which it ends reads.
// It takes a new one only from an answer. So the functions here have a request made to their own mount.

// RefreshSize has the kernel ask for the size of each file with an inode number that the thread
// has open or bind-mounted. It reports whether it has, which it cannot if the thread is hidden from this process.
// The file's attributes must have been dropped since its size changed, and size returns what the mount would answer.
func (c *Conn) RefreshSize(t Thread, inode uint64, size func() int64) bool {
	refreshed, _ := askWithin(longestLook, func() (yes, known bool) {
		for _, link := range append(t.descriptorLinks(), t.bindMounts(c.device)...) {
			if c.isFile(link, inode) && c.fetchSize(link, size) {
				yes = true
			}
		}
		return yes, true
	})
	return refreshed
}

// descriptorLinks returns a path to each file that the thread has open.
func (t Thread) descriptorLinks() (links []string) {
	descriptors, _ := os.ReadDir(fmt.Sprintf("/proc/%d/fd", t))
	for _, descriptor := range descriptors {
		links = append(links, fmt.Sprintf("/proc/%d/fd/%s", t, descriptor.Name()))
	}
	return links
}

// mountinfoEscapes undoes those of a path in /proc/PID/mountinfo.
var mountinfoEscapes = strings.NewReplacer(`\040`, " ", `\011`, "\t", `\012`, "\n", `\134`, `\`)

// bindMounts returns a path to each place where the thread sees a part of a device's file system mounted.
func (t Thread) bindMounts(device uint64) (paths []string) {
	const deviceField, rootField, placeField = 2, 3, 4
	number := fmt.Sprintf("%d:%d", unix.Major(device), unix.Minor(device))
	text, _ := os.ReadFile(fmt.Sprintf("/proc/%d/mountinfo", t))
	for line := range strings.Lines(string(text)) {
		fields := strings.Split(line, " ")
		if len(fields) > placeField && fields[deviceField] == number && fields[rootField] != "/" {
			paths = append(paths, fmt.Sprintf("/proc/%d/root%s", t, mountinfoEscapes.Replace(fields[placeField])))
		}
	}
	return paths
}

// RefreshSizeAt has the kernel look up a name in this mount's root, whose answer has the size.
// It waits no longer than limit, since the call that is being served may hold the root's lock.
// It reports whether the lookup has been made and has ended.
func (c *Conn) RefreshSizeAt(name string, limit time.Duration) bool {
	ended, _ := askWithin(limit, func() (yes, known bool) {
		if device, err := deviceOf(c.dir); err != nil || device != c.device {
			return false, true
		}
		c.probe(c.dir+"/"+name, false)
		return true, true
	})
	return ended
}

// isFile reports whether a link leads to an inode of this mount. It asks no server of any file system.
func (c *Conn) isFile(link string, inode uint64) bool {
	var st unix.Statx_t
	err := unix.Statx(unix.AT_FDCWD, link, unix.AT_STATX_DONT_SYNC, unix.STATX_INO, &st)
	return err == nil && unix.Mkdev(st.Dev_major, st.Dev_minor) == c.device && st.Ino == inode
}

// fetchSize reports whether the kernel has asked for a file's size, and has kept the answer.
// It ignores one if the file was written or invalidated meanwhile.
func (c *Conn) fetchSize(link string, size func() int64) bool {
	for range 3 {
		c.probe(link, true)
		var kept unix.Statx_t
		if unix.Statx(unix.AT_FDCWD, link, unix.AT_STATX_DONT_SYNC, unix.STATX_SIZE, &kept) == nil && int64(kept.Size) == size() {
			return true
		}
	}
	return false
}
