//go:build linux

package proc

import (
	"context"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// A lookup does not say what it is for. Its thread's system call does, but only to who may trace that thread.
// So the answer to every lookup must be safe where this is unknown.

// The numbers of calls that not every architecture has.
var (
	creatingCalls = map[string][]int{"amd64": {83, 86, 88, 133}}          // mkdir, link, symlink, mknod
	readingCalls  = map[string][]int{"amd64": {4, 6, 262}, "arm64": {79}} // stat, lstat, fstatat
)

type systemCall struct {
	Number int
	args   [6]uint64
}

// Call returns the system call in which the thread is waiting, if that is known within a limit. A request can arrive
// before its thread has gone to sleep. And before Linux 5.7 the file cannot be read until an execve has ended.
func (t Thread) Call(limit time.Duration) (c systemCall, known bool) {
	if t == 0 || !procIsOurs() {
		return c, false
	}
	ctx, stop := context.WithTimeout(context.Background(), limit)
	defer stop()
	lines := make(chan string, 1)
	go func() {
		for tries := 1; ctx.Err() == nil; tries++ {
			if line := t.callLine(); line != "running\n" {
				lines <- line
				return
			}
			if tries >= quickTries {
				time.Sleep(50 * time.Microsecond)
			}
		}
	}()
	select {
	case line := <-lines:
		return parseCall(line)
	case <-ctx.Done():
		return c, false
	}
}

// quickTries is how often a thread that is still running is looked at without a sleep, which can take a millisecond.
const quickTries = 8

// callLine returns nothing if it fails. Package os would make twice the system calls.
func (t Thread) callLine() string {
	fd, err := unix.Open("/proc/"+strconv.Itoa(int(t))+"/syscall", unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return ""
	}
	defer unix.Close(fd)
	var line [256]byte
	size, _ := unix.Read(fd, line[:])
	return string(line[:max(size, 0)])
}

func parseCall(line string) (c systemCall, known bool) {
	var numbers [8]uint64
	fields := strings.Fields(line)
	if len(fields) < len(numbers) {
		return c, false
	}
	for i := range numbers {
		var err error
		if numbers[i], err = strconv.ParseUint(fields[i], 0, 64); err != nil {
			return c, false
		}
	}
	c = systemCall{Number: int(numbers[0]), args: [6]uint64(numbers[1:])}
	return c, numbers[7] != 0 // A worker of io_uring has no stack, and shows its maker's call.
}

// IsNotRenaming reports whether the thread is known to be in mkdir, mknod, symlink, link, bind, open or stat.
// It lists those, and not the renames, since a 32-bit program's calls have other numbers.
func (t Thread) IsNotRenaming() bool {
	calls := []int{unix.SYS_MKDIRAT, unix.SYS_MKNODAT, unix.SYS_SYMLINKAT, unix.SYS_LINKAT, unix.SYS_BIND, unix.SYS_OPENAT, unix.SYS_STATX}
	c, known := t.Call(5 * time.Second)
	return known && slices.Contains(slices.Concat(calls, creatingCalls[runtime.GOARCH], readingCalls[runtime.GOARCH]), c.Number)
}

// WriteFlags returns the RWF_ flags of the thread's pwritev2, or 0 if it is not known to be in one.
func (t Thread) WriteFlags() uint64 {
	if c, known := t.Call(time.Second); known && c.Number == unix.SYS_PWRITEV2 {
		return c.args[5]
	}
	return 0
}

// IsOnlyReading reports whether the thread is known to be in stat, or to be opening something for reading.
func (t Thread) IsOnlyReading() bool {
	c, known := t.Call(5 * time.Millisecond)
	opensToRead := c.Number == unix.SYS_OPENAT && c.args[2]&(unix.O_ACCMODE|unix.O_CREAT|unix.O_TRUNC) == unix.O_RDONLY
	return known && (opensToRead || c.Number == unix.SYS_STATX || slices.Contains(readingCalls[runtime.GOARCH], c.Number))
}
