//go:build linux

package mount

import (
	"context"
	"errors"
	"strconv"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/sys/proc"
)

// signalPoll is how often a call that waits looks whether it should give up.
const signalPoll = 200 * time.Millisecond

// unknownSignalGrace is how long a call goes on waiting after a signal that may or may not mean "stop".
const unknownSignalGrace = 8 * time.Second

// Some kinds of request, by their numbers in linux/fuse.h.
const (
	opLookup    = 1
	opGetAttr   = 3
	opSetAttr   = 4
	opOpen      = 14
	opRead      = 15
	opWrite     = 16
	opStatFS    = 17
	opFsync     = 20
	opFlush     = 25
	opReadDir   = 28
	opFsyncDir  = 30
	opGetLk     = 31
	opSetLk     = 32
	opSetLkw    = 33
	opFallocate = 43
)

// A call is a request that is being served.
type call struct {
	ctx       context.Context
	cancel    context.CancelFunc
	interrupt <-chan struct{}
	pid       uint32
}

// watch lets the calls that are under way at each tick be interrupted, and ends
// when there are none. A timer for each would cost more than most calls do.
func (f *fileSystem) watch() {
	for more := true; more; {
		time.Sleep(signalPoll)
		f.mu.Lock()
		for c := range f.calls {
			go func() {
				awaitStop(c.ctx, c.interrupt, c.pid, false)
				c.cancel()
			}()
		}
		more = len(f.calls) > 0
		clear(f.calls)
		f.watching = more
		f.mu.Unlock()
	}
}

// serve runs one request of the kernel's on the node that it names.
func (f *fileSystem) serve(interrupt <-chan struct{}, h *fuse.InHeader, op func(context.Context, *node) error) fuse.Status {
	ctx, cancel := context.WithCancel(f.life)
	defer cancel()
	c := &call{ctx: ctx, cancel: cancel, interrupt: interrupt, pid: h.Pid}
	f.mu.Lock()
	n := f.nodes[h.NodeId]
	isStale := n == nil || f.refusesAsStranded(n, h.Opcode) || n.hasMisled(proc.Thread(h.Pid))
	if n != nil {
		f.noteUse(n, proc.Thread(h.Pid))
	}
	f.calls[c] = struct{}{}
	if !f.watching {
		f.watching = true
		go f.watch()
	}
	f.mu.Unlock()
	defer func() {
		f.mu.Lock()
		defer f.mu.Unlock()
		delete(f.calls, c)
	}()
	if isStale {
		return fuse.Status(syscall.ESTALE)
	}
	err := op(ctx, n)
	if ctx.Err() != nil && (err == syscall.EINTR || errors.Is(err, client.ErrNoAnswer) || errors.Is(err, ctx.Err())) {
		return f.interrupted()
	}
	status := f.status(err)
	if h.Opcode == opOpen {
		f.noteOpen(n, proc.Thread(h.Pid), status, err)
	}
	return status
}

// interrupted says why a call's context has ended. EINTR is only for a caller
// with a signal: the kernel turns it into its own error 512 in a wait for a lock.
func (f *fileSystem) interrupted() fuse.Status {
	if f.life.Err() != nil {
		return fuse.Status(syscall.ENOTCONN)
	}
	return fuse.EINTR
}

// awaitStop returns when ctx ends or the calling thread is told to stop.
//
// The kernel interrupts a request for any signal at all, and does not restart
// the system call. Giving up each time would make git's progress timer, or Go's
// scheduler, fail a close. So only signals that mean "stop" end the wait.
// With fatalOnly, not even those do if the program has a handler for them.
// The signals of a caller that is out of sight are unknown. Any counts after a while, since it may be SIGKILL.
func awaitStop(ctx context.Context, interrupt <-chan struct{}, pid uint32, fatalOnly bool) {
	tick := time.NewTicker(signalPoll)
	defer tick.Stop()
	for {
		var unsure <-chan struct{}
		if status := proc.Thread(pid).Status(); status == nil {
			unsure = interrupt
		} else if isToldToStop(status, fatalOnly) {
			return
		}
		select {
		case <-ctx.Done():
			return
		case <-unsure:
			select {
			case <-ctx.Done():
			case <-time.After(unknownSignalGrace):
			}
			return
		case <-tick.C:
		}
	}
}

func isToldToStop(status map[string]string, fatalOnly bool) bool {
	const stops = 1<<(syscall.SIGHUP-1) | 1<<(syscall.SIGINT-1) | 1<<(syscall.SIGQUIT-1) |
		1<<(syscall.SIGKILL-1) | 1<<(syscall.SIGTERM-1)
	pending := (signals(status["SigPnd"]) | signals(status["ShdPnd"])) &^ signals(status["SigBlk"])
	if fatalOnly {
		pending &^= signals(status["SigCgt"])
	}
	return pending&stops != 0
}

func signals(hex string) uint64 {
	set, _ := strconv.ParseUint(hex, 16, 64)
	return set
}

var errnos = []struct {
	kind  error
	errno syscall.Errno
}{
	{client.ErrNotExist, syscall.ENOENT},
	{client.ErrExist, syscall.EEXIST},
	{client.ErrPermission, syscall.EACCES},
	{client.ErrNotDir, syscall.ENOTDIR},
	{client.ErrIsDir, syscall.EISDIR},
	{client.ErrNotEmpty, syscall.ENOTEMPTY},
	{client.ErrConflict, syscall.ESTALE},
	{client.ErrUntraced, syscall.ESTALE},
	{client.ErrPinned, syscall.EBUSY},
	{client.ErrCrossZone, syscall.EXDEV},
	{client.ErrTooManyLinks, syscall.EMLINK},
	{client.ErrTooLarge, syscall.E2BIG},
	{client.ErrNameTooLong, syscall.ENAMETOOLONG},
	{client.ErrNoSpace, syscall.ENOSPC},
	{client.ErrOverQuota, syscall.EDQUOT},
	{client.ErrTooManyLocks, syscall.ENOLCK},
	{client.ErrInvalid, syscall.EINVAL},
	{syscall.ENOSPC, syscall.ENOSPC}, // of the local disk, under a draft
	{syscall.EFBIG, syscall.EFBIG},
}

// status turns an error into what the program is told. EIO says too little, so
// its cause goes to the log.
func (f *fileSystem) status(err error) fuse.Status {
	if err == nil {
		return fuse.OK
	}
	if errno, ok := err.(syscall.Errno); ok {
		return fuse.Status(errno)
	}
	if errors.Is(err, client.ErrTampering) {
		f.Logger.Error("tampering: the servers' answer was refused, and the program gets EIO", "error", err)
		return fuse.EIO
	}
	if errors.Is(err, client.ErrKeptBack) {
		f.Logger.Error("a change was refused", "error", err)
	}
	for _, e := range errnos {
		// Each of these says that nothing has changed.
		if errors.Is(err, e.kind) && !errors.Is(err, client.ErrMayApply) {
			return fuse.Status(e.errno)
		}
	}
	f.Logger.Error("a call failed with EIO", "error", err)
	return fuse.EIO
}
