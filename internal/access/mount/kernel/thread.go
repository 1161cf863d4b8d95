//go:build linux

package kernel

import (
	"bytes"
	"fmt"
	"os"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// maxLineage bounds a walk from a process to its ancestors.
const maxLineage = 64

// A Thread is the one that a request came from.
type Thread uint32

// Status returns the fields of /proc/PID/status, which anyone may read, or nil.
func (t Thread) Status() map[string]string {
	return readFields(fmt.Sprintf("/proc/%d/status", t))
}

func readFields(path string) map[string]string {
	text, err := os.ReadFile(path)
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

// Lineage returns the thread's process, followed by its ancestors. It is empty if
// the thread has ended, or is in a PID namespace that this process cannot see.
func (t Thread) Lineage() (processes []uint32) {
	for next := t; next != 0 && len(processes) < maxLineage; {
		status := next.Status()
		process, err := strconv.ParseUint(status["Tgid"], 10, 32)
		if err != nil {
			break
		}
		processes = append(processes, uint32(process))
		parent, _ := strconv.ParseUint(status["PPid"], 10, 32)
		next = Thread(parent)
	}
	return processes
}

// IsOurs reports whether the thread belongs to this process.
func (t Thread) IsOurs() bool { return unix.Tgkill(os.Getpid(), int(t), 0) == nil }

// HasEnded reports whether the thread no longer exists.
func (t Thread) HasEnded() bool { return unix.Kill(int(t), 0) == unix.ESRCH }

// These are fields of /proc/PID/stat, counted from the one after the name.
const (
	flagsField = 6
	startField = 19 // in ticks since the machine was started
)

// stat returns a field of /proc/PID/stat, which anyone may read, or 0.
func (t Thread) stat(field int) int64 {
	text, _ := os.ReadFile(fmt.Sprintf("/proc/%d/stat", t))
	fields := strings.Fields(string(text[bytes.LastIndexByte(text, ')')+1:]))
	if len(fields) <= field {
		return 0
	}
	value, _ := strconv.ParseInt(fields[field], 10, 64)
	return value
}

// startedAfter reports whether the thread is known to have started after a time of the monotonic clock.
func (t Thread) startedAfter(moment time.Duration) bool {
	const tick = 10 * time.Millisecond
	ticks := t.stat(startField)
	awake := readClock(unix.CLOCK_MONOTONIC)
	asleep := readClock(unix.CLOCK_BOOTTIME) - awake // The ticks count that too.
	return ticks > 0 && time.Duration(ticks)*tick > moment+asleep
}

func readClock(clock int32) time.Duration {
	var now unix.Timespec
	_ = unix.ClockGettime(clock, &now) // It fails only for a clock that does not exist.
	return time.Duration(now.Nano())
}

// An OpenFile is what a descriptor leads to.
type OpenFile struct {
	Path  string
	Inode uint64 // 0 before Linux 5.14
}

// OpenFiles returns a file for each of the thread's descriptors that leads below dir, as
// far as this process may see them. It asks no file system but /proc.
func (t Thread) OpenFiles(dir string) (files []OpenFile) {
	descriptors, _ := os.ReadDir(fmt.Sprintf("/proc/%d/fd", t))
	for _, descriptor := range descriptors {
		path, _ := os.Readlink(fmt.Sprintf("/proc/%d/fd/%s", t, descriptor.Name()))
		if !strings.HasPrefix(path, dir+"/") {
			continue
		}
		info := readFields(fmt.Sprintf("/proc/%d/fdinfo/%s", t, descriptor.Name()))
		inode, _ := strconv.ParseUint(info["ino"], 10, 64)
		files = append(files, OpenFile{Path: strings.TrimPrefix(path, dir), Inode: inode})
	}
	return files
}

// HearsOfClose reports whether the thread, which waits for a descriptor to be closed, will hear
// of a failure. Unless it is ending, that is known only if this process may trace it.
func (t Thread) HearsOfClose() (hears, known bool) { return askWithin(longestLook, t.hearsOfClose) }

// longestLook bounds a look at a thread that closes a descriptor. Many versions of Linux close
// those of an exec under a lock that /proc needs too, so the look would wait for its own end.
const longestLook = 10 * time.Second

// askWithin returns the answer to a question, which is unknown if it takes longer than limit.
func askWithin(limit time.Duration, ask func() (yes, known bool)) (yes, known bool) {
	type answer struct{ yes, known bool }
	answered := make(chan answer, 1)
	go func() {
		yes, known := ask()
		answered <- answer{yes, known}
	}()
	select {
	case a := <-answered:
		return a.yes, a.known
	case <-time.After(limit):
		return false, false
	}
}

func (t Thread) hearsOfClose() (hears, known bool) {
	const exiting = 0x4 // PF_EXITING
	if t.stat(flagsField)&exiting != 0 {
		return false, true
	}
	fields := t.systemCall()
	if len(fields) == 0 {
		return false, false
	}
	return fields[0] == strconv.Itoa(unix.SYS_CLOSE), true
}

// Calls reports whether the thread waits in the system call with a number. The answer is
// no if this process may not trace the thread.
func (t Thread) Calls(number int) bool {
	fields := t.systemCall()
	return len(fields) > 0 && fields[0] == strconv.Itoa(number)
}

// systemCall returns the fields of /proc/PID/syscall, once the thread has gone to sleep.
func (t Thread) systemCall() []string {
	const longestPause = time.Second
	for pause := 10 * time.Microsecond; pause < longestPause; pause *= 2 {
		text, _ := os.ReadFile(fmt.Sprintf("/proc/%d/syscall", t))
		if !strings.HasPrefix(string(text), "running") {
			return strings.Fields(string(text))
		}
		time.Sleep(pause)
	}
	return nil
}
