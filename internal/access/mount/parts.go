//go:build linux

package mount

import (
	"context"

	"github.com/hanwen/go-fuse/v2/fuse"
)

// The kernel sends some appends in parts, and marks no last one. Another machine's append could follow any save. But the kernel
// holds the inode's lock for a whole call, so a save that nobody waits for first takes that. See journal/anothers-append-lands-inside-one-writev.md.

// A callState says whether the call that made a node's last append may send more.
type callState int

const (
	callEnded callState = iota
	callMayContinue
	callAwaitsSave // it has ended, and the next must not join its draft, which is about to be saved
)

// pagesInRequest is the most pages of a program's that one request has bytes from. Each buffer takes at least one.
const pagesInRequest = 256

// mayContinue reports whether a request may end where the kernel has cut its call.
func mayContinue(in *fuse.WriteIn, direct bool) bool {
	if direct {
		return in.Size >= pagesInRequest
	}
	return extentOf(in).End%pageSize == 0
}

// noteAppend records a request's append to n. The caller holds mu.
func (n *node) noteAppend(mayContinue bool) {
	n.lastCall = callEnded
	if mayContinue {
		n.lastCall = callMayContinue
	}
}

// noteBetweenCalls records that the kernel has locked n's inode for the mount's own call. The caller holds mu.
func (n *node) noteBetweenCalls() {
	if n.lastCall == callMayContinue {
		n.lastCall = callAwaitsSave
	}
}

// reopenToAppends lets appends join a draft whose save has been tried.
func (f *fileSystem) reopenToAppends(n *node) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if n.lastCall == callAwaitsSave {
		n.lastCall = callEnded
	}
}

func (f *fileSystem) isMidCall(n *node) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return n.lastCall == callMayContinue
}

// awaitEndOfCall waits until n's draft ends with a whole call, and reports whether it has found that out. The caller holds no lock.
func (f *fileSystem) awaitEndOfCall(n *node) bool {
	if !f.isMidCall(n) {
		return true
	}
	ctx, cancel := context.WithTimeout(f.life, retryDelay)
	defer cancel()
	return detached(ctx, func() error { return f.conn.SyncSize(n.id) }) == nil
}
