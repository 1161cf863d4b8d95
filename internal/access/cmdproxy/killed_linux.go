package cmdproxy

import (
	"fmt"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"time"

	"golang.org/x/sys/unix"
)

// A mount that is killed while a guest's command uses its own folder cannot end, and keeps its home, until its connection is
// aborted. Its watchdog does that, unless it is killed too. So whoever waits for the host does the same, through the
// host's own descriptor, which leads to no other connection. See journal/a-killed-mount-hangs-on-its-own-guest.md.

const killedPoll = time.Second

var abortFile = regexp.MustCompile(`^(/sys/fs/fuse/connections)?/\d+/abort$`)

// wasKilled matches the status of a process whose first thread has ended, or has SIGKILL pending.
var wasKilled = regexp.MustCompile(`(?m)^(State:\tZ|SigPnd:\t\w*[13579bdf]\w\w$)`)

// freeIfKilled watches the host at the other end for as long as c is open.
func freeIfKilled(c *net.UnixConn) {
	time.AfterFunc(killedPoll, func() {
		var host *unix.Ucred
		raw, err := c.SyscallConn()
		ask := func(fd uintptr) { host, err = unix.GetsockoptUcred(int(fd), unix.SOL_SOCKET, unix.SO_PEERCRED) }
		if err != nil || raw.Control(ask) != nil || err != nil {
			return
		}
		process := fmt.Sprint("/proc/", host.Pid)
		if status, _ := os.ReadFile(process + "/status"); wasKilled.Match(status) {
			abortMountOf(process)
		}
		freeIfKilled(c)
	})
}

func abortMountOf(process string) {
	descriptors, _ := filepath.Glob(process + "/task/*/fd/*") // The pattern is well formed.
	for _, descriptor := range descriptors {
		var disk unix.Statfs_t
		target, _ := os.Readlink(descriptor)
		const controlFileSystem = 0x65735543
		if abortFile.MatchString(target) && unix.Statfs(descriptor, &disk) == nil && disk.Type == controlFileSystem {
			_ = os.WriteFile(descriptor, []byte("1"), 0) // If it fails, the wait goes on.
			return
		}
	}
}
