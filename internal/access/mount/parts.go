//go:build linux

package mount

import (
	"context"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"forkguard.dev/forkguard/internal/access/mount/kernel"
)

// This file keeps an append in one piece when the kernel sends it in several requests: at the
// borders of pages if O_APPEND was set with fcntl, and after 256 buffers of a writev. Another
// machine's append could follow any save, so nothing is saved between those requests.

const (
	// longestWholeAppend is the size of the largest call that is kept in one piece.
	longestWholeAppend = 1 << 20
	// longestGap is how long the next request is waited for. None comes if
	// the program was killed, or the rest of its buffer cannot be read.
	longestGap = 5 * time.Second
)

// A progress says how far a request takes the call that it is a part of.
type progress struct{ done, length uint64 }

func (p progress) isPartial() bool { return p.done < p.length }

// A partialAppend is a call whose further requests are still to come.
type partialAppend struct {
	progress
	by     author
	offset uint64 // of its next request
	giveUp time.Time
	ended  chan struct{} // closed when the next write has come
}

// progressOf places a request to append in its call.
func (f *fileSystem) progressOf(n *node, in *fuse.WriteIn) progress {
	size := uint64(in.Size)
	thread := kernel.Thread(in.Pid)
	call := thread.Write(!f.handle(in.Fh).direct && in.Flags&syscall.O_DIRECT == 0)
	length := call.Length
	if length <= size || length > longestWholeAppend || f.handle(in.Fh).direct && call.FitsOneRequest() {
		return progress{done: size, length: size}
	}
	done := size
	f.mu.Lock()
	p := n.partial
	if p != nil && p.by == (author{thread: in.Pid, handle: in.Fh}) && p.offset == in.Offset && p.length == length {
		done += p.done
	}
	f.mu.Unlock()
	// The kernel follows a synchronous write with an fsync only if it went through pages.
	needsSave := in.Flags&syscall.O_DSYNC != 0 && f.handle(in.Fh).direct
	if !thread.MayWriteAt(in.Offset+size) || needsSave && thread.FaultsAt(call, done) {
		length = done // The kernel has shortened the call, or will.
	}
	return progress{done: done, length: length}
}

// noteProgress comes after each write. The kernel lets nobody else write during
// an append, so any other call has ended. The caller holds n's lock.
func (f *fileSystem) noteProgress(n *node, in *fuse.WriteIn, call progress) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if n.partial != nil {
		close(n.partial.ended)
		n.partial = nil
	}
	if call.isPartial() {
		n.partial = &partialAppend{
			progress: call, by: author{thread: in.Pid, handle: in.Fh}, offset: in.Offset + uint64(in.Size),
			giveUp: time.Now().Add(longestGap), ended: make(chan struct{}),
		}
	}
}

// partialOf returns the call whose next request is waited for, or nil.
func (f *fileSystem) partialOf(n *node) *partialAppend {
	f.mu.Lock()
	defer f.mu.Unlock()
	if n.partial == nil || !time.Now().Before(n.partial.giveUp) {
		return nil
	}
	return n.partial
}

// awaitWholeAppend returns once n's draft has been seen to hold no part of a call. The caller holds no lock.
func (f *fileSystem) awaitWholeAppend(ctx context.Context, n *node) error {
	for p := f.partialOf(n); p != nil; p = f.partialOf(n) {
		select {
		case <-p.ended:
		case <-time.After(time.Until(p.giveUp)):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

// lockToSave takes n's lock at a moment when its draft holds no part of a call.
func (f *fileSystem) lockToSave(ctx context.Context, n *node) error {
	for {
		if err := f.awaitWholeAppend(ctx, n); err != nil {
			return err
		}
		if err := n.lock.lock(ctx); err != nil || f.partialOf(n) == nil {
			return err
		}
		n.lock.unlock()
	}
}
