//go:build linux

package mount

import (
	"context"
	"slices"
	"strconv"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"forkguard.dev/forkguard/internal/access/mount/kernel"
)

// The kernel keeps a size for each node, which is old if another machine has appended.
// This file keeps that size from misplacing a write, or from cutting the file.

// A sizeBounds holds every size that the kernel may have for a node. It cannot be exact,
// as the kernel ignores some answers. It is guarded by fileSystem.mu.
type sizeBounds struct {
	least, most int64
	known       bool
	// emptiers has the handles that were opened with O_TRUNC. The kernel takes the size for 0
	// when such an open returns, whatever was written meanwhile, and does not say when that is.
	emptiers []uint64
	// lookedUp has the least size among the lookups that the kernel may not have taken in yet.
	lookedUp lookupAnswer
}

// A lookupAnswer is a size that was sent to a thread.
type lookupAnswer struct {
	pending bool
	thread  uint32 // 0 if there are several, or it cannot be seen
	size    int64
}

// noteLookup records the answer to a lookup. A thread has taken in its own earlier ones.
func (b *sizeBounds) noteLookup(thread uint32, size int64) {
	b.noteReturn(thread)
	if b.lookedUp.pending {
		b.lookedUp = lookupAnswer{pending: true, size: min(size, b.lookedUp.size)}
		return
	}
	b.lookedUp = lookupAnswer{pending: true, thread: thread, size: size}
}

// noteReturn records that a thread has made a further request.
func (b *sizeBounds) noteReturn(thread uint32) {
	if thread != 0 && thread == b.lookedUp.thread {
		b.lookedUp = lookupAnswer{}
	}
}

// noteEvictable records that no handle holds the kernel's inode any more. The kernel may
// make a new one from an answer that it would have ignored for the old.
func (b *sizeBounds) noteEvictable() {
	if b.lookedUp.pending {
		b.include(b.lookedUp.size)
	}
}

// include records that the kernel may take a size for the file's.
func (b *sizeBounds) include(size int64) {
	if !b.known {
		b.least = size
		b.known = true
	}
	b.least = min(b.least, size)
	b.most = max(b.most, size)
}

// allow reports whether the kernel may have a size.
func (b *sizeBounds) allow(size int64) bool { return !b.known || b.least <= size && size <= b.most }

// raise records a write that ends at an offset. The kernel's size is then at least
// that, and it ignores the answers that were asked for before.
func (b *sizeBounds) raise(end int64) {
	b.include(end)
	if len(b.emptiers) == 0 {
		b.least = max(b.least, end)
	}
}

// noteResize records a size that the kernel may set without being told.
func (f *fileSystem) noteResize(n *node, size int64) {
	f.mu.Lock()
	defer f.mu.Unlock()
	n.kernelSize.include(size)
}

// isAppend reports whether a write belongs at the end of its file. The request does not say
// if the call had RWF_APPEND or RWF_NOAPPEND, but the kernel gives an append its own size as the offset.
func (f *fileSystem) isAppend(n *node, in *fuse.WriteIn) bool {
	offset := int64(in.Offset)
	f.mu.Lock()
	mayAppend := offset == n.info.Size || n.kernelSize.allow(offset)
	// Any other draft replaces the whole file, so its writes need not pay for a look at their calls.
	mayMerge := n.draft == nil || n.appended || n.info.Size == 0 || f.isLocked(n)
	f.mu.Unlock()
	if in.Flags&syscall.O_APPEND == 0 {
		return mayAppend && mayMerge && kernel.Thread(in.Pid).AsksToAppend()
	}
	return mayAppend && !kernel.Thread(in.Pid).DeclinesAppending()
}

// A failedWrite is a write with O_DIRECT, which the kernel may follow with a truncation.
type failedWrite struct {
	by     author
	offset uint64
}

// noteWrite records how a write that did not come from a mapping has ended.
func (f *fileSystem) noteWrite(in *fuse.WriteIn, status fuse.Status) {
	f.mu.Lock()
	defer f.mu.Unlock()
	n := f.nodes[in.NodeId]
	switch {
	case n == nil:
	case status.Ok():
		n.kernelSize.emptiers = deleteItem(n.kernelSize.emptiers, in.Fh) // Its open has returned.
		n.kernelSize.raise(int64(in.Offset) + int64(in.Size))
	case in.Flags&syscall.O_DIRECT != 0:
		n.failedWrite = failedWrite{author{thread: in.Pid, handle: in.Fh}, in.Offset}
	}
}

// undoesFailedWrite reports whether a request is the truncation to its own size that the
// kernel sends after an asynchronous write has failed. There is nothing to undo, and
// it would cut off what other machines have added.
func (f *fileSystem) undoesFailedWrite(n *node, in *fuse.SetAttrIn) bool {
	size, resize := in.GetSize()
	if !resize {
		return false
	}
	handle, _ := in.GetFh()
	f.mu.Lock()
	failed := n.failedWrite
	n.failedWrite = failedWrite{}
	toOldEnd := size == failed.offset && n.kernelSize.allow(int64(size)) || int64(size) == n.info.Size
	f.mu.Unlock()
	follows := handle != 0 && failed.by == author{thread: in.Pid, handle: handle}
	return follows && toOldEnd && !kernel.Thread(in.Pid).Calls(syscall.SYS_FTRUNCATE)
}

// longestProbe bounds the wait for a lookup of a secret name.
const longestProbe = 10 * time.Second

// showSize has the kernel learn n's size if that has changed behind its back. Until then it
// would end some reads early, and pad others with zeros. The way to its inode is a descriptor
// or a bind mount of one of the threads or of an opener, or else n's secret name. The caller holds no lock.
// A caller that names no thread may be serving a change to a directory, so it waits less for that name.
func (f *fileSystem) showSize(ctx context.Context, n *node, threads ...uint32) error {
	f.mu.Lock()
	resizes := n.resizes
	if n.resizesShown == resizes {
		f.mu.Unlock()
		return nil
	}
	patience := briefWait
	if len(threads) > 0 {
		patience = longestProbe
	}
	for _, h := range f.handles {
		if h.node == n {
			threads = appendNew(threads, h.opener)
		}
	}
	number := inode(&n.info)
	f.mu.Unlock()
	done := make(chan struct{})
	go func() {
		defer close(done)
		f.dropStalePages(n) // That drops its attributes too, or the kernel would not ask.
		size := func() int64 { return f.infoOf(n).Size }
		if slices.ContainsFunc(threads, func(t uint32) bool { return f.conn.RefreshSize(kernel.Thread(t), number, size) }) {
			f.mu.Lock()
			defer f.mu.Unlock()
			n.resizesShown = max(n.resizesShown, resizes)
		} else {
			f.probeSize(n, patience)
		}
	}()
	select {
	case <-done:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// probeSize has n's secret name looked up. The kernel keeps the size in the answer
// unless the file is written, or its pages or attributes are dropped, meanwhile.
func (f *fileSystem) probeSize(n *node, patience time.Duration) {
	f.mu.Lock()
	resizes := n.resizes
	changed := n.changed
	drops := n.pagesDropped + n.attrsDropped
	hadWriters := n.writers > 0
	f.mu.Unlock()
	ended := f.conn.RefreshSizeAt(f.secretPrefix+strconv.FormatUint(n.id, 10), patience)
	f.mu.Lock()
	defer f.mu.Unlock()
	mayBeWritten := hadWriters || n.writers > 0 || n.changed != changed
	if ended && !mayBeWritten && n.pagesMarked+n.attrsMarked == drops {
		n.resizesProbed = max(n.resizesProbed, resizes)
	}
}

// lookupSecret answers the lookup of a node's secret name, which is fileSystem.secretPrefix and then its
// number. Such a name leads to the kernel's inode even if no path does, and no listing shows it.
func (f *fileSystem) lookupSecret(ctx context.Context, thread uint32, number string, out *fuse.EntryOut) error {
	id, _ := strconv.ParseUint(number, 10, 64) // No node has the number 0.
	f.mu.Lock()
	n := f.nodes[id]
	f.mu.Unlock()
	if n == nil {
		return nil
	}
	if err := f.awaitWholeAppend(ctx, n); err != nil {
		return err
	}
	return f.withFreshPages(ctx, n, func() {
		if f.nodes[id] == n {
			n.introduce(out)
			n.kernelSize.noteLookup(thread, n.info.Size)
		}
	})
}
