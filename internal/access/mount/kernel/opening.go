//go:build linux

package kernel

import (
	"fmt"
	"os"
	"runtime"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// These calls of amd64 do not exist on newer architectures.
const (
	amd64Open  = 2
	amd64Creat = 85
)

// MayOpenToWrite reports whether the thread, which waits for a lookup, may be opening a file for
// writing or truncating it. The kernel's request does not say so. The answer is no for io_uring,
// and if this process may not trace the thread.
func (t Thread) MayOpenToWrite() bool {
	if t == 0 {
		return false // It is in a PID namespace that this process cannot see.
	}
	// Before Linux 5.7, an exec looks for its program under a lock that /proc needs too.
	const briefLook = 20 * time.Millisecond
	writes, known := askWithin(briefLook, func() (yes, known bool) { return t.opensToWrite(), true })
	return writes || !known
}

// OpensToWrite is MayOpenToWrite that waits for the answer, and says no if none comes.
func (t Thread) OpensToWrite() bool {
	writes, _ := askWithin(longestLook, func() (yes, known bool) { return t != 0 && t.opensToWrite(), true })
	return writes
}

func (t Thread) opensToWrite() bool {
	const arguments = 3
	fields := t.systemCall()
	if len(fields) <= arguments {
		return false
	}
	writes := func(argument string) bool {
		flags, _ := strconv.ParseUint(argument, 0, 64)
		return flags&(unix.O_WRONLY|unix.O_RDWR|unix.O_TRUNC) != 0
	}
	switch fields[0] {
	case strconv.Itoa(unix.SYS_OPENAT):
		return writes(fields[3])
	case strconv.Itoa(unix.SYS_TRUNCATE):
		return true
	case strconv.Itoa(unix.SYS_OPENAT2):
		return true // Its flags are in the program's memory.
	case strconv.Itoa(amd64Open):
		return runtime.GOARCH == "amd64" && writes(fields[2])
	case strconv.Itoa(amd64Creat):
		return runtime.GOARCH == "amd64"
	}
	return false
}

// longestLook bounds a look at a thread.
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
