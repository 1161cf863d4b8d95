//go:build linux

package mount

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"forkguard.dev/forkguard/internal/access/mount/kernel"
	"forkguard.dev/forkguard/internal/sys/proc"
)

// The kernel pads a file with zeros up to the size that it has, and no notice lowers that. So when a node
// moves to a shorter version, the mount has the kernel ask: see kernel.Conn.SyncSize. A truncation on this
// machine lowers the kernel's size only once its call is answered. Until then, in both cases, no read of pages may come back short.

// A shrinkage says whether the kernel may have too large a size for a node.
type shrinkage struct {
	// These are guarded by fileSystem.mu.
	count, shown    int    // how often another version has shortened it, and the kernel has learnt that
	cuts, cutsShown int    // the same for truncations on this machine
	cutter          uint32 // the thread of the last of those
	holds           []inodeHold
	isHeld          bool
	answered        int    // the count when the kernel, holding the inode's lock, was last told the size
	hurryWriter     func() // ends the wait for pages of the write that has locked the inode, or is nil
	// storing is held from reading a size to the end of the notice that raises the kernel's to it.
	storing   sync.Mutex
	announced atomic.Int64 // that size meanwhile, or 0
}

func (f *fileSystem) mayBePadded(n *node) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return n.shrinkage.shown < n.shrinkage.count
}

// lowerSize returns once the kernel's size for n is not too large. If it fails with ESTALE, a new lookup gets another
// node. It goes on alone if ctx ends. The caller holds no lock, and nor does the kernel for the request that it serves.
func (f *fileSystem) lowerSize(ctx context.Context, n *node) error {
	if !f.mayBePadded(n) {
		return nil
	}
	return detached(ctx, func() error { return f.syncSize(n) })
}

func (f *fileSystem) syncSize(n *node) error {
	n.shrinkage.storing.Lock() // A notice of the old size must not come afterwards.
	f.mu.Lock()
	count, resizes := n.shrinkage.count, n.resizes
	f.mu.Unlock()
	n.shrinkage.storing.Unlock()
	err := f.conn.SyncSize(n.id)
	f.mu.Lock()
	defer f.mu.Unlock()
	if err != nil {
		f.Logger.Warn("the kernel could not be told that a file has shrunk", "path", n.path(), "error", err)
		n.withheld = true
		return syscall.ESTALE
	}
	n.shrinkage.shown = max(n.shrinkage.shown, count)
	if n.resizes != resizes {
		n.resizes++ // This may have undone the notice of a later size.
	}
	return nil
}

// lowerSizeForReaders is lowerSize for a request during which the kernel may have locked the inode or a page. So the wait has a limit.
func (f *fileSystem) lowerSizeForReaders(ctx context.Context, n *node) {
	if !f.mayBePadded(n) {
		return
	}
	f.mu.Lock()
	hasReaders := slices.ContainsFunc(f.handlesOn(n), func(h handle) bool { return h.reads })
	f.mu.Unlock()
	if hasReaders {
		ctx, cancel := context.WithTimeout(ctx, briefWait)
		defer cancel()
		_ = f.lowerSize(ctx, n) // Until it succeeds, checkPadding guards them.
	}
}

// noteCut records that a thread's request has shortened n. The caller holds n's lock.
func (f *fileSystem) noteCut(n *node, thread uint32, c cut) {
	f.mu.Lock()
	defer f.mu.Unlock()
	n.shrinkage.cuts++
	n.shrinkage.cutter = thread
	if c.byOpen && n.writers > 1 && !n.shrinkage.isHeld { // see holdInode
		n.shrinkage.count++
	}
}

// noteReturn records that a thread has made a further request, so that any truncation of its own has returned.
func (f *fileSystem) noteReturn(n *node, thread uint32) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if thread != 0 && n.shrinkage.cutter == thread {
		n.shrinkage.cutsShown = n.shrinkage.cuts
	}
}

// An inodeHold is a wish to work while the kernel has locked an inode for the mount.
type inodeHold struct{ granted, released chan struct{} }

// holdInode comes before an open empties a file. The kernel does not lock the inode for that, so another descriptor's write
// could return afterwards, and give it the old size again. The wait has a limit. The caller holds no lock.
func (f *fileSystem) holdInode(ctx context.Context, n *node) (release func()) {
	f.mu.Lock()
	if n.writers == 0 {
		f.mu.Unlock()
		return func() {}
	}
	hold := inodeHold{granted: make(chan struct{}), released: make(chan struct{})}
	n.shrinkage.holds = append(n.shrinkage.holds, hold)
	f.mu.Unlock()
	waiting, giveUp := context.WithTimeout(ctx, briefWait)
	go func() {
		defer giveUp()
		_ = f.conn.SyncSize(n.id) // If it fails, noteCut finds the inode free.
	}()
	select {
	case <-hold.granted:
	case <-waiting.Done():
	}
	return func() {
		f.mu.Lock()
		defer f.mu.Unlock()
		n.shrinkage.holds = deleteItem(n.shrinkage.holds, hold)
		close(hold.released)
	}
}

// grantHolds keeps the inode's lock for those who want it, but not for long, as calls for other files wait. It lets go of mu meanwhile.
func (f *fileSystem) grantHolds(n *node) {
	holds := n.shrinkage.holds
	n.shrinkage.holds = nil
	for _, hold := range holds {
		n.shrinkage.isHeld = true
		close(hold.granted)
		f.mu.Unlock()
		select {
		case <-hold.released:
		case <-time.After(briefWait):
		}
		f.mu.Lock()
		n.shrinkage.isHeld = false
	}
}

// untilReaderWaits returns a context for a write's wait for pages. It ends if their reader is waiting for that write to unlock the inode.
func (f *fileSystem) untilReaderWaits(ctx context.Context, n *node) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	f.mu.Lock()
	defer f.mu.Unlock()
	n.shrinkage.hurryWriter = cancel
	return ctx, cancel
}

// errGrown says that a file has grown since a read came to its end.
var errGrown = errors.New("the file has grown")

// checkPadding comes after a read of pages has ended early, at an offset. It returns once the kernel will show no zeros for the rest. That
// lowers its size before it waits for those pages. If it takes too long, the read fails, and the kernel asks again for the page that it needs.
func (f *fileSystem) checkPadding(ctx context.Context, n *node, r read, end int64) error {
	f.mu.Lock()
	cuts := n.shrinkage.cuts
	isCut := n.shrinkage.cutsShown < cuts
	f.mu.Unlock()
	if f.mayBePadded(n) {
		go f.syncSize(n)
		if r.End-r.Start > pageSize {
			return syscall.EIO // It only reads ahead, and a writer may need those pages to unlock the inode.
		}
	} else if !isCut {
		return nil
	}
	brief, cancel := context.WithTimeout(ctx, briefWait)
	defer cancel()
	for wasTooLarge := false; ; wasTooLarge = true {
		f.mu.Lock()
		mayRiseAgain := n.shrinkage.answered < n.shrinkage.count && n.shrinkage.shown < n.shrinkage.count // as a write at the old end returns
		if mayRiseAgain && n.shrinkage.hurryWriter != nil {
			n.shrinkage.hurryWriter()
		}
		f.mu.Unlock()
		size, err := f.askSize(brief, n)
		if err != nil && (wasTooLarge || f.mayBePadded(n)) {
			return syscall.EIO
		}
		if err != nil { // The mount's folder is covered or locked. All that is left is to give the truncation time to return.
			size, err = 0, pause(ctx, releaseGrace)
		}
		f.mu.Lock()
		hasGrown := n.info.Size > end
		if size <= n.info.Size {
			n.shrinkage.cutsShown = max(n.shrinkage.cutsShown, cuts)
		}
		f.mu.Unlock()
		switch {
		case size <= end && !mayRiseAgain:
			return err
		case hasGrown:
			return errGrown
		}
		_ = pause(brief, time.Millisecond) // The next question fails if this does.
	}
}

// askSize returns the size that the kernel has for n, or is about to have from a notice.
func (f *fileSystem) askSize(ctx context.Context, n *node) (int64, error) {
	announced := n.shrinkage.announced.Load()
	var size int64
	err := detached(ctx, func() (err error) {
		size, err = f.conn.Size(n.id)
		return err
	})
	if err != nil {
		return 0, err
	}
	return max(size, announced), nil
}

// detached waits for a call into the kernel, which goes on alone if ctx ends.
func detached(ctx context.Context, call func() error) error {
	done := make(chan error, 1)
	go func() { done <- call() }()
	select {
	case err := <-done:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// lookupForSync answers the lookup by which kernel.Conn.SyncSize or Size reaches a node, and reports whether this is one.
func (f *fileSystem) lookupForSync(thread uint32, name string, out *fuse.EntryOut) bool {
	if !kernel.IsAsker(proc.Thread(thread)) && !kernel.IsCaller(proc.Thread(thread)) {
		return false
	}
	id, ok := kernel.NodeNamed(name)
	f.mu.Lock()
	defer f.mu.Unlock()
	if n := f.nodes[id]; ok && n != nil {
		_ = f.conn.DropAttributes(n.id) // so that the kernel ignores this size. It fails if that has no such inode.
		n.introduce(out)
	}
	return ok
}

// setAttrForSync answers the request of kernel.Conn.SyncSize.
func (f *fileSystem) setAttrForSync(id uint64, out *fuse.AttrOut) fuse.Status {
	f.mu.Lock()
	defer f.mu.Unlock()
	n := f.nodes[id]
	if n == nil {
		return fuse.ENOENT
	}
	n.noteBetweenCalls()
	// Were it this answer that raised the size, newer kernels would fill the last page with zeros.
	for n.hasGrownUnshown() {
		resizes := n.resizes
		f.mu.Unlock()
		err := f.storeLastByte(n, resizes)
		f.mu.Lock()
		if err != nil {
			return fuse.EIO
		}
	}
	f.grantHolds(n)
	n.shrinkage.answered = n.shrinkage.count
	fillAttr(n, &out.Attr)
	return fuse.OK
}
