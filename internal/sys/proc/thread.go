//go:build linux

// Package proc asks Linux about other processes and their threads, mostly through /proc.
package proc

import (
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"

	"golang.org/x/sys/unix"
)

// A Thread is the one that a request came from. It is 0 if that is in a PID namespace which this process cannot see.
type Thread uint32

// CurrentThread returns the caller's, to which it must be locked.
func CurrentThread() Thread { return Thread(unix.Gettid()) }

// Status returns the fields of /proc/PID/status, which anyone may read, or nil. A request
// does not say which signal has interrupted it.
func (t Thread) Status() map[string]string {
	if !procIsOurs() {
		return nil
	}
	return readStatus(fmt.Sprint(t))
}

// procIsOurs reports whether /proc numbers processes as this one does. That of an outer PID namespace gives it several numbers.
var procIsOurs = sync.OnceValue(func() bool {
	own := readStatus("self")
	return own != nil && len(strings.Fields(own["NSpid"])) <= 1
})

func readStatus(process string) map[string]string {
	text, err := os.ReadFile("/proc/" + process + "/status")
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

// IsIn reports whether the thread is known to belong to a process. It sends no signal.
func (t Thread) IsIn(process uint32) bool {
	err := unix.Tgkill(int(process), int(t), 0)
	return err == nil || err == unix.EPERM
}

// Lineage returns the thread's process and its ancestors, as far as they can be seen. For thread 0 that is process 0.
func (t Thread) Lineage() (processes []uint32) {
	if t == 0 {
		return []uint32{0}
	}
	for t != 0 {
		status := t.Status()
		process, _ := strconv.ParseUint(status["Tgid"], 10, 32)
		parent, _ := strconv.ParseUint(status["PPid"], 10, 32)
		if process == 0 || slices.Contains(processes, uint32(process)) {
			break // It has ended, and its number may have been used again.
		}
		processes = append(processes, uint32(process))
		t = Thread(parent)
	}
	return processes
}

// SharedMappings returns the files that the thread's process has mapped with MAP_SHARED, as far as they can be seen.
func (t Thread) SharedMappings() (files []FileID) {
	if t == 0 || !procIsOurs() {
		return nil
	}
	text, _ := os.ReadFile(fmt.Sprintf("/proc/%d/maps", t)) // That takes the right to trace it.
	for line := range strings.Lines(string(text)) {
		_, line, _ = strings.Cut(line, " ")
		var major, minor uint32
		var offset, inode uint64
		if len(line) < 4 || line[3] != 's' {
			continue
		}
		if _, err := fmt.Sscanf(line[4:], "%x %x:%x %d", &offset, &major, &minor, &inode); err == nil {
			files = append(files, FileID{unix.Mkdev(major, minor), inode})
		}
	}
	return files
}

// IsOurs reports whether the thread belongs to this process.
func (t Thread) IsOurs() bool { return t.IsIn(uint32(os.Getpid())) }

// IsBlocked reports whether the thread is in a sleep that no signal ends, as when it waits for a locked page.
func (t Thread) IsBlocked() (blocked, known bool) {
	state, known := t.Status()["State"]
	return strings.HasPrefix(state, "D"), known
}

// HasEnded reports whether the thread no longer exists.
func (t Thread) HasEnded() bool { return unix.Kill(int(t), 0) == unix.ESRCH }
