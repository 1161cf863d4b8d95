//go:build linux

package vfs

import (
	"context"
	"errors"
	"strconv"
	"syscall"
	"time"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/sys/proc"
)

// signalPoll is how often a call that waits looks whether it should give up.
const signalPoll = 200 * time.Millisecond

// unknownSignalGrace is how long a call goes on waiting after a signal that may or may not mean "stop".
const unknownSignalGrace = 8 * time.Second

// A callKind says what a request's node must be fit for, and what is noted of its outcome.
type callKind int

const (
	byPath callKind = iota
	// byDescriptor is for a request that can have taken no path, or decides for itself if its node is stranded.
	byDescriptor
	forAttributes
	forOpen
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
func (f *FS) watch() {
	for more := true; more; {
		time.Sleep(signalPoll)
		f.callsMu.Lock()
		for c := range f.calls {
			go func() {
				awaitStop(c.ctx, c.interrupt, c.pid, false)
				c.cancel()
			}()
		}
		more = len(f.calls) > 0
		clear(f.calls)
		f.watching = more
		f.callsMu.Unlock()
	}
}

// serve runs one request of the kernel's on the node that it names.
func (f *FS) serve(kind callKind, h *Request, op func(context.Context, *node) error) syscall.Errno {
	ctx, cancel := context.WithCancel(f.life)
	defer cancel()
	c := &call{ctx: ctx, cancel: cancel, interrupt: h.Interrupt, pid: h.PID}
	n := f.table.node(h.Node)
	if n == nil || !f.table.begin(n, kind, proc.Thread(h.PID)) {
		return syscall.ESTALE
	}
	f.callsMu.Lock()
	f.calls[c] = struct{}{}
	if !f.watching {
		f.watching = true
		go f.watch()
	}
	f.callsMu.Unlock()
	defer func() {
		f.callsMu.Lock()
		defer f.callsMu.Unlock()
		delete(f.calls, c)
	}()
	err := op(ctx, n)
	if ctx.Err() != nil && (err == syscall.EINTR || errors.Is(err, client.ErrNoAnswer) || errors.Is(err, ctx.Err())) {
		return f.interrupted()
	}
	status := f.status(err)
	if kind == forOpen {
		f.table.noteOpen(n, proc.Thread(h.PID), status, err)
	}
	return status
}

// begin notes a thread's request of n, and reports whether it may be served.
func (nt *nodeTable) begin(n *node, kind callKind, thread proc.Thread) bool {
	defer nt.lockFileIf(n, func() bool { return nt.isAlone(n) }).unlock()
	defer nt.noteUse(n, thread)
	return !nt.refusesAsStranded(n, kind) && !n.hasMisled(thread)
}

// interrupted says why a call's context has ended. EINTR is only for a caller
// with a signal: the kernel turns it into its own error 512 in a wait for a lock.
func (f *FS) interrupted() syscall.Errno {
	if f.life.Err() != nil {
		return syscall.ENOTCONN
	}
	return syscall.EINTR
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
func (f *FS) status(err error) syscall.Errno {
	if err == nil {
		return 0
	}
	if errno, ok := err.(syscall.Errno); ok {
		return errno
	}
	if errors.Is(err, client.ErrTampering) {
		f.Logger.Error("tampering: the servers' answer was refused, and the program gets EIO", "error", err)
		return syscall.EIO
	}
	if errors.Is(err, client.ErrKeptBack) {
		f.Logger.Error("a change was refused", "error", err)
	}
	for _, e := range errnos {
		// Each of these says that nothing has changed.
		if errors.Is(err, e.kind) && !errors.Is(err, client.ErrMayApply) {
			return e.errno
		}
	}
	f.Logger.Error("a call failed with EIO", "error", err)
	return syscall.EIO
}
