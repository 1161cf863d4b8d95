//go:build linux

package kernel

import (
	"errors"
	"fmt"
	"os"
	"runtime"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"forkguard.dev/forkguard/internal/sys/proc"
)

// A thread that waits for its own process's mount outlasts a SIGKILL, and keeps /dev/fuse open, so the
// wait never ends. The caller is a thread with a table of descriptors of its own, which lacks that device.
type caller struct {
	thread proc.Thread
	calls  chan func()
}

// These must first be called before this process mounts anything: closing a copy of a descriptor is a request too.
var (
	ownCaller = sync.OnceValues(startCaller)
	ownAsker  = sync.OnceValues(startCaller) // for calls that wait for no file's lock, and so must not queue behind those that do
)

func startCaller() (*caller, error) {
	c := &caller{calls: make(chan func())}
	started := make(chan error)
	go c.run(started)
	return c, <-started
}

func (c *caller) run(started chan<- error) {
	runtime.LockOSThread() // for good, so that no other goroutine gets this table
	if unix.Gettid() == os.Getpid() {
		// The first thread's table is the one that /proc/self shows. While it is held here, the next try gets another.
		defer runtime.UnlockOSThread()
		next := make(chan error)
		go c.run(next)
		started <- <-next
		return
	}
	c.thread = proc.Thread(unix.Gettid())
	err := leaveDescriptors()
	started <- err
	if err != nil {
		return
	}
	for call := range c.calls {
		call()
	}
}

// leaveDescriptors gives this thread a table with only standard error and the poller, which Go's runtime uses from any thread.
func leaveDescriptors() error {
	time.Sleep(time.Nanosecond) // The first timer makes the poller.
	if err := unix.Unshare(unix.CLONE_FILES); err != nil {
		return err
	}
	const table = "/proc/thread-self/fd/"
	entries, err := os.ReadDir(table)
	for _, entry := range entries {
		fd, _ := strconv.Atoi(entry.Name())
		target, err := os.Readlink(table + entry.Name())
		if err == nil && fd != unix.Stderr && !strings.HasPrefix(target, "anon_inode:[event") {
			unix.Close(fd)
		}
	}
	return err
}

// IsCaller reports whether a request comes from [Conn.SyncSize] or [Conn.Visit].
func IsCaller(t proc.Thread) bool {
	c, err := ownCaller()
	return err == nil && t == c.thread
}

// IsAsker reports whether a request comes from [Conn.Size].
func IsAsker(t proc.Thread) bool {
	c, err := ownAsker()
	return err == nil && t == c.thread
}

// nodeNameLength is more than any entry's name has.
const nodeNameLength = 256

func nameOf(node uint64) string { return fmt.Sprintf("%0*d", nodeNameLength, node) }

// NodeNamed returns the node that [Conn.SyncSize] means by a name.
func NodeNamed(name string) (node uint64, ok bool) {
	node, err := strconv.ParseUint(name, 10, 64)
	return node, err == nil && len(name) == nodeNameLength
}

// SyncSize has the kernel take a node's size, even a smaller one, by a chown that changes nothing. It can ignore
// the size in other answers, but for this one it locks the inode, so no write is under way, and always takes it.
// The file system must answer the caller's lookup of that node (see [NodeNamed]), and let its other requests change nothing.
// SyncSize waits for whatever has locked that inode or the root's, and fails if the folder no longer shows this file system.
func (c *Conn) SyncSize(node uint64) error {
	if c.fd == 0 {
		return nil // Before Mount the kernel has no sizes.
	}
	return c.callInRoot(func(root int) error {
		return unix.Fchownat(root, nameOf(node), -1, -1, unix.AT_SYMLINK_NOFOLLOW)
	})
}

// Size returns the size that the kernel has for a node. The file system must answer a lookup
// as for [Conn.SyncSize], and have the kernel ignore the attributes in that answer.
func (c *Conn) Size(node uint64) (int64, error) {
	if c.fd == 0 {
		return 0, nil
	}
	var stat unix.Statx_t
	err := c.callInRootBy(ownAsker, func(root int) error {
		return unix.Statx(root, nameOf(node), unix.AT_SYMLINK_NOFOLLOW|unix.AT_STATX_DONT_SYNC, unix.STATX_SIZE, &stat)
	})
	return int64(stat.Size), err
}

// Visit has the kernel look up each name of a path in this file system. If one gives a directory
// that it has under another name, it moves that, with whatever is mounted in it.
func (c *Conn) Visit(path string) error {
	return c.callInRoot(func(root int) error {
		how := &unix.OpenHow{Flags: unix.O_PATH | unix.O_CLOEXEC, Resolve: unix.RESOLVE_NO_SYMLINKS | unix.RESOLVE_NO_XDEV}
		fd, err := unix.Openat2(root, "."+path, how)
		if err != nil {
			return err
		}
		return unix.Close(fd)
	})
}

// callInRoot has the caller make a call, and gives it a descriptor of the mounted folder.
func (c *Conn) callInRoot(call func(root int) error) error { return c.callInRootBy(ownCaller, call) }

func (c *Conn) callInRootBy(thread func() (*caller, error), call func(root int) error) error {
	own, err := thread()
	if err != nil {
		return err
	}
	<-c.mounted
	done := make(chan error, 1)
	own.calls <- func() {
		root, err := c.openRoot()
		if err == nil {
			err = errors.Join(call(root), unix.Close(root))
		}
		done <- err
	}
	return <-done
}
