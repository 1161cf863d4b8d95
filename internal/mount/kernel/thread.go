//go:build linux

package kernel

import (
	"bytes"
	"fmt"
	"os"
	"runtime"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// A Thread is the one that a request came from. It waits for the answer, so
// /proc can tell what the request leaves out.
type Thread uint32

// Status returns the fields of /proc/PID/status, or nil.
func (t Thread) Status() map[string]string {
	text, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", t))
	if err != nil {
		return nil
	}
	fields := map[string]string{}
	for line := range strings.Lines(string(text)) {
		name, value, _ := strings.Cut(line, ":")
		fields[name] = strings.TrimSpace(value)
	}
	return fields
}

// call returns the number of the thread's system call, and its six arguments.
// It returns nil unless this process may trace the thread, as root may.
func (t Thread) call() (call []uint64) {
	var text [256]byte
	fd, err := unix.Open(fmt.Sprintf("/proc/%d/syscall", t), unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil
	}
	defer unix.Close(fd)
	for try := range 100 {
		n, err := unix.Pread(fd, text[:], 0)
		if err != nil {
			return nil
		}
		if fields := strings.Fields(string(text[:n])); len(fields) > 8 {
			if fields[8] == "0x0" {
				return nil // one of io_uring's threads, which shows the call that made it
			}
			for _, field := range fields[:7] {
				number, _ := strconv.ParseUint(field, 0, 64)
				call = append(call, number)
			}
			return call
		}
		// It has sent its request, but is not asleep yet.
		if try > 3 {
			unix.Nanosleep(&unix.Timespec{Nsec: 200_000}, nil)
		}
	}
	return nil
}

// Opening returns the flags of the open that the thread is known to be in.
func (t Thread) Opening() (flags uint32, ok bool) {
	const open = 2 // x86-64 still has this call, and musl uses it
	switch call := t.call(); {
	case call == nil:
	case call[0] == unix.SYS_OPENAT:
		return uint32(call[3]), true
	case call[0] == open && runtime.GOARCH == "amd64":
		return uint32(call[2]), true
	}
	return 0, false
}

// Mark tells the thread from any later one with its ID. It is "" if nothing can: a
// sibling that calls exec takes over both the ID and the time of start from its
// process's first thread.
func (t Thread) Mark() string {
	const faults, threads, start, stack = 7, 17, 19, 25 // among the fields after the name
	text, _ := os.ReadFile(fmt.Sprintf("/proc/%d/task/%[1]d/stat", t))
	fields := strings.Fields(string(text[bytes.LastIndexByte(text, ')')+1:]))
	if len(fields) <= stack || fields[threads] != "1" && unix.Tgkill(int(t), int(t), 0) != unix.ESRCH {
		return ""
	}
	// The start is counted in ticks of 10 ms. The rest stays the same within one call.
	return fields[faults] + " " + fields[start] + " " + fields[stack]
}

// FollowsLinks reports whether the thread is known to follow symlinks on every
// mount of the named kind that it can see.
func (t Thread) FollowsLinks(kind string) bool {
	if self, _ := os.Readlink("/proc/self"); self != strconv.Itoa(os.Getpid()) {
		return false // this /proc numbers threads in another way
	}
	mounts, err := os.ReadFile(fmt.Sprintf("/proc/%d/mounts", t))
	if err != nil {
		return false
	}
	seen := false
	for line := range strings.Lines(string(mounts)) {
		if strings.Contains(line, " fuse."+kind+" ") {
			if seen = true; strings.Contains(line, ",nosymfollow") {
				return false
			}
		}
	}
	return seen
}

// Chowning reports whether the thread is known to be in a chown.
func (t Thread) Chowning() bool {
	calls := []uint64{unix.SYS_FCHOWNAT, unix.SYS_FCHOWN}
	if runtime.GOARCH == "amd64" {
		calls = append(calls, 92, 94) // chown and lchown
	}
	call := t.call()
	return call != nil && slices.Contains(calls, call[0])
}

// UsesDescriptor reports whether the thread seems to be in a call that names its
// file by a descriptor alone. A 32-bit open seems so too, as /proc does not say
// whose numbers it gives, and so does a stat whose path another thread blanks.
func (t Thread) UsesDescriptor() bool {
	call := t.call()
	if call == nil {
		return false
	}
	switch call[0] {
	case unix.SYS_FSTAT, unix.SYS_FCHMOD, unix.SYS_FCHOWN,
		unix.SYS_FGETXATTR, unix.SYS_FLISTXATTR, unix.SYS_FSETXATTR, unix.SYS_FREMOVEXATTR:
		return true
	case unix.SYS_UTIMENSAT:
		return call[2] == 0
	case unix.SYS_NEWFSTATAT, unix.SYS_STATX: // how many C libraries do fstat
		first := []byte{1}
		local := []unix.Iovec{{Base: &first[0], Len: 1}}
		unix.ProcessVMReadv(int(t), local, []unix.RemoteIovec{{Base: uintptr(call[2]), Len: 1}}, 0)
		return call[2] == 0 || first[0] == 0
	}
	return false
}

// WorksIn returns the inode number of the thread's working directory if that is
// on the file system at dir, or else 0. It causes no request.
func (t Thread) WorksIn(dir string) uint64 {
	var cwd, root unix.Statx_t
	if unix.Statx(unix.AT_FDCWD, fmt.Sprintf("/proc/%d/cwd", t), unix.AT_STATX_DONT_SYNC, unix.STATX_INO, &cwd) != nil ||
		unix.Statx(unix.AT_FDCWD, dir, unix.AT_STATX_DONT_SYNC, 0, &root) != nil ||
		cwd.Dev_major != root.Dev_major || cwd.Dev_minor != root.Dev_minor {
		return 0
	}
	return cwd.Ino
}
