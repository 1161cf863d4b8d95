package durable

import (
	"math"
	"os"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// LocalDisks are the kinds on which syncfs does all that an fsync of each file would.
var LocalDisks = []uint32{unix.EXT4_SUPER_MAGIC, unix.XFS_SUPER_MAGIC, unix.BTRFS_SUPER_MAGIC, unix.TMPFS_MAGIC}

const (
	// syncCost is how many bytes a disk could write in the time that it takes to sync one small file.
	syncCost = 256 << 10
	// leastTogether is the fewest files for which a whole disk is flushed.
	leastTogether = 16
)

// IsFlushCheaper reports whether flushing a whole disk beats syncing some files that hold so many unwritten bytes.
// It also writes what other programs have left for later, which can take minutes.
func IsFlushCheaper(files int, bytes int64) bool {
	return files >= leastTogether && unwritten() <= bytes+syncCost*int64(files)
}

// flushDisk reports whether it has flushed all of a folder's disk. With onlyIfUnordered it does so only on Btrfs,
// where a sync of one name does not cover the changes that came before it, such as those in a folder that has since been removed.
func flushDisk(root *os.Root, onlyIfUnordered bool) bool {
	dir, err := root.Open(".")
	if err != nil {
		return false
	}
	defer dir.Close()
	var disk unix.Statfs_t
	if unix.Fstatfs(int(dir.Fd()), &disk) != nil || !slices.Contains(LocalDisks, uint32(disk.Type)) {
		return false
	}
	if onlyIfUnordered && uint32(disk.Type) != unix.BTRFS_SUPER_MAGIC {
		return false
	}
	// With no journal, ext4 writes the inodes only after it has emptied the drive's cache. An fsync empties that again.
	return unix.Syncfs(int(dir.Fd())) == nil && dir.Sync() == nil
}

// unwritten returns how many bytes the kernel has yet to write, to all disks.
func unwritten() int64 {
	text, _ := os.ReadFile("/proc/meminfo")
	_, rest, _ := strings.Cut(string(text), "\nDirty:")
	number, _, _ := strings.Cut(rest, "kB")
	kilobytes, err := strconv.ParseInt(strings.TrimSpace(number), 10, 64)
	if err != nil {
		return math.MaxInt64
	}
	return kilobytes << 10
}
