//go:build linux

package proc

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// This file finds the programs that still have a file of an ended mount open. Their closes reach nobody, so only /proc tells.

// A Process is told from any other that has had its number by when it started, in ticks since the machine did.
type Process struct {
	ID      uint32
	Started uint64 // 0 if it has ended, or cannot be seen
}

// Self returns this process.
var Self = sync.OnceValue(func() Process { return FindProcess(uint32(os.Getpid())) })

// FindProcess returns the process that has a number now.
func FindProcess(id uint32) Process {
	const state, threads, started = 0, 17, 19 // among the fields after its name: see proc_pid_stat(5)
	p := Process{ID: id}
	stat, _ := os.ReadFile(fmt.Sprintf("/proc/%d/stat", id))
	fields := bytes.Fields(stat[bytes.LastIndexByte(stat, ')')+1:])
	// The state is that of the first thread, which may end before the others.
	if len(fields) > started && (string(fields[state]) != "Z" || string(fields[threads]) != "1") {
		p.Started, _ = strconv.ParseUint(string(fields[started]), 10, 64)
	}
	return p
}

const tick = 10 * time.Millisecond // USER_HZ

// Uptime returns the present time in the unit of [Process.Started].
func Uptime() uint64 {
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_BOOTTIME, &now) // Every Linux has that clock.
	return uint64(now.Nano() / int64(tick))
}

// Process returns the number of the thread's process, or 0 if that cannot be seen.
func (t Thread) Process() uint32 {
	process, _ := strconv.ParseUint(t.Status()["Tgid"], 10, 32)
	return uint32(process)
}

// IsRunning reports whether p is known not to have ended.
func (p Process) IsRunning() bool { return p.Started != 0 && FindProcess(p.ID) == p }

// Processes returns the numbers of all that can be seen.
func Processes() (ids []uint32, err error) {
	entries, err := os.ReadDir("/proc")
	for _, entry := range entries {
		if id, err := strconv.ParseUint(entry.Name(), 10, 32); err == nil {
			ids = append(ids, uint32(id))
		}
	}
	return ids, err
}

// A FileID is what stat tells files apart by.
type FileID struct{ Device, Inode uint64 }

// An Opening is what is known of one open of a file. /proc does not say which open a descriptor comes from.
type Opening struct {
	Mode uint32 // O_RDONLY, O_WRONLY or O_RDWR
	At   uint64 // see Uptime
	By   uint32 // a process, or 0 if that is not known
}

// mayHaveReached reports whether a process has made the open, or is young enough to have inherited it.
func (o Opening) mayHaveReached(process uint32) bool {
	return o.By == 0 || process == o.By || FindProcess(process).Started >= o.At
}

// fits reports whether a descriptor's fdinfo has the open's rights.
func (o Opening) fits(info []byte) bool {
	var flags uint32
	_, line, _ := bytes.Cut(info, []byte("\nflags:"))
	_, err := fmt.Sscanf(string(line), "%o", &flags)
	return err == nil && flags&(unix.O_PATH|unix.O_ACCMODE) == o.Mode
}

// A Search looks for descriptors that may come from one open of a file whose mount has ended.
type Search struct {
	File FileID
	Opening
	// MayBeServed says that the mount's process is still there. Otherwise a file system that
	// answers is a later one, to which the kernel has given the same number.
	MayBeServed bool
}

// FindOpener returns a process that has the file open, or 0.
func (s Search) FindOpener() uint32 {
	if open, _ := s.IsOpenIn(s.By); open { // Its children have the file too, and soon end.
		return s.By
	}
	searched := map[uint32]bool{}
	// A process may hand the file to a child, and end, during one pass.
	for range 3 {
		ids, _ := Processes() // Without /proc none can be found.
		for _, id := range ids {
			if searched[id] {
				continue
			}
			searched[id] = true
			if open, _ := s.IsOpenIn(id); open && s.mayHaveReached(id) {
				return id
			}
		}
	}
	return 0
}

// IsOpenIn reports whether a process has the file open. That is not known of another user's.
// Its first thread may have ended, and any other may have a table of descriptors of its own.
func (s Search) IsOpenIn(process uint32) (open, known bool) {
	threads, err := os.ReadDir(fmt.Sprintf("/proc/%d/task", process))
	known = errors.Is(err, fs.ErrNotExist)
	var searched []Thread
	for _, entry := range threads {
		id, _ := strconv.ParseUint(entry.Name(), 10, 32) // All have numbers.
		thread := Thread(id)
		if slices.ContainsFunc(searched, thread.sharesDescriptorsWith) {
			continue
		}
		dir := fmt.Sprintf("/proc/%d/task/%d", process, thread)
		descriptors, err := os.ReadDir(dir + "/fd")
		known = known || err == nil
		if slices.ContainsFunc(descriptors, func(fd fs.DirEntry) bool { return s.isDescriptor(dir, fd.Name()) }) {
			return true, true
		}
		if len(descriptors) > 0 {
			searched = append(searched, thread)
		}
	}
	return false, known
}

// sharesDescriptorsWith reports whether two threads of a process have one table. Where Linux will not say, they have, as nearly all do.
func (t Thread) sharesDescriptorsWith(other Thread) bool {
	const files = 2 // KCMP_FILES
	order, _, errno := unix.Syscall6(unix.SYS_KCMP, uintptr(t), uintptr(other), files, 0, 0, 0)
	return errno == 0 && order == 0 || errno == unix.ENOSYS || errno == unix.EPERM
}

// isDescriptor reports whether the search is for a descriptor of the thread that has a folder in /proc.
func (s Search) isDescriptor(dir, fd string) bool {
	// This spares other file systems a stat, which one that hangs would not answer. Linux has the line from 5.14 on.
	info, _ := os.ReadFile(dir + "/fdinfo/" + fd)
	isOther := bytes.Contains(info, []byte("\nino:")) && !bytes.Contains(info, fmt.Appendf(nil, "\nino:\t%d\n", s.File.Inode))
	return !isOther && s.fits(info) && s.isAt(dir+"/fd/"+fd)
}

func (s Search) isAt(path string) bool {
	var st unix.Statx_t
	err := unix.Statx(unix.AT_FDCWD, path, unix.AT_STATX_DONT_SYNC, unix.STATX_INO, &st)
	if err != nil || (FileID{unix.Mkdev(st.Dev_major, st.Dev_minor), st.Ino}) != s.File {
		return false
	}
	if s.MayBeServed {
		return true
	}
	dead, _ := IsOnDeadMount(path) // It fails if the descriptor has just been closed.
	return dead
}

// A Sight says which processes this one can see.
type Sight struct{ Boot, Namespace string }

// OwnSight returns that of this process.
var OwnSight = sync.OnceValue(func() Sight {
	boot, _ := os.ReadFile("/proc/sys/kernel/random/boot_id")
	namespace, _ := os.Readlink("/proc/self/ns/pid")
	return Sight{string(boot), namespace}
})

// IsMountInUse reports whether anything, in any namespace, still refers to the file's mount.
// That is not known where Linux lacks ustat, which alone finds a file system that has no path.
func (s Search) IsMountInUse() (inUse, known bool) {
	switch unix.Ustat(int(s.File.Device), new(unix.Ustat_t)) {
	case nil:
		return s.MayBeServed, true
	case unix.ENOTCONN, unix.ECONNABORTED:
		return true, true
	case unix.EINVAL:
		return false, true
	}
	return false, false
}

// IsOnDeadMount reports whether a path is on a mount whose process has ended. It asks
// with statfs, because the kernel may answer a stat from its cache.
func IsOnDeadMount(path string) (bool, error) {
	for {
		switch err := unix.Statfs(path, new(unix.Statfs_t)); err {
		case unix.EINTR:
		case unix.ENOTCONN, unix.ECONNABORTED:
			return true, nil
		default:
			return false, err
		}
	}
}
