//go:build linux

package vfs

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"forkguard.dev/forkguard/internal/access/vfs/turns"
)

// The kernel pads a file with zeros up to the size that it has, and no notice lowers that. So when a node
// moves to a shorter version, the mount has the kernel ask: see Kernel.SyncSize. A truncation on this
// machine lowers the kernel's size only once its call is answered. Until then, in both cases, no read of pages may come back short.

// A shrinkage says whether the kernel may have too large a size for a node.
type shrinkage struct {
	// These are guarded by mu.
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

func (pc *pageCache) mayBePadded(n *node) bool {
	pc.lockFile(n)
	defer pc.unlockFile(n)
	return n.shrinkage.shown < n.shrinkage.count
}

// lowerSize returns once the kernel's size for n is not too large. If it fails with ESTALE, a new lookup gets another
// node. It goes on alone if ctx ends. The caller holds no lock, and nor does the kernel for the request that it serves.
func (pc *pageCache) lowerSize(ctx context.Context, n *node) error {
	if !pc.mayBePadded(n) {
		return nil
	}
	return detached(ctx, func() error { return pc.syncSize(n) })
}

func (pc *pageCache) syncSize(n *node) error {
	n.shrinkage.storing.Lock() // A notice of the old size must not come afterwards.
	pc.mu.Lock()
	count, resizes := n.shrinkage.count, n.resizes
	pc.mu.Unlock()
	n.shrinkage.storing.Unlock()
	err := pc.conn.SyncSize(n.id)
	pc.mu.Lock()
	defer pc.mu.Unlock()
	if err != nil {
		pc.Logger.Warn("the kernel could not be told that a file has shrunk", "path", n.path(), "error", err)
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
func (pc *pageCache) lowerSizeForReaders(ctx context.Context, n *node) {
	if !pc.mayBePadded(n) {
		return
	}
	pc.mu.Lock()
	hasReaders := slices.ContainsFunc(pc.table.handlesOn(n), func(h handle) bool { return h.reads })
	pc.mu.Unlock()
	if hasReaders {
		ctx, cancel := context.WithTimeout(ctx, briefWait)
		defer cancel()
		_ = pc.lowerSize(ctx, n) // Until it succeeds, checkPadding guards them.
	}
}

// noteCut records that a thread's request has shortened n. The caller holds n's lock.
func (pc *pageCache) noteCut(n *node, thread uint32, c cut) {
	pc.mu.Lock()
	defer pc.mu.Unlock()
	n.shrinkage.cuts++
	n.shrinkage.cutter = thread
	if c.byOpen && n.writers > 1 && !n.shrinkage.isHeld { // see holdInode
		n.shrinkage.count++
	}
}

// noteReturn records that a thread has made a further request, so that any truncation of its own has returned.
func (pc *pageCache) noteReturn(n *node, thread uint32) {
	pc.lockFile(n)
	defer pc.unlockFile(n)
	if thread != 0 && n.shrinkage.cutter == thread {
		n.shrinkage.cutsShown = n.shrinkage.cuts
	}
}

// An inodeHold is a wish to work while the kernel has locked an inode for the mount.
type inodeHold struct{ granted, released chan struct{} }

// holdInode comes before an open empties a file. The kernel does not lock the inode for that, so another descriptor's write
// could return afterwards, and give it the old size again. The wait has a limit. The caller holds no lock.
func (pc *pageCache) holdInode(ctx context.Context, n *node) (release func()) {
	pc.mu.Lock()
	if n.writers == 0 {
		pc.mu.Unlock()
		return func() {}
	}
	hold := inodeHold{granted: make(chan struct{}), released: make(chan struct{})}
	n.shrinkage.holds = append(n.shrinkage.holds, hold)
	pc.mu.Unlock()
	waiting, giveUp := context.WithTimeout(ctx, briefWait)
	go func() {
		defer giveUp()
		_ = pc.conn.SyncSize(n.id) // If it fails, noteCut finds the inode free.
	}()
	select {
	case <-hold.granted:
	case <-waiting.Done():
	}
	return func() {
		pc.mu.Lock()
		defer pc.mu.Unlock()
		n.shrinkage.holds = deleteItem(n.shrinkage.holds, hold)
		close(hold.released)
	}
}

// grantHolds keeps the inode's lock for those who want it, but not for long, as calls for other files wait. It lets go of mu meanwhile.
func (pc *pageCache) grantHolds(n *node) {
	holds := n.shrinkage.holds
	n.shrinkage.holds = nil
	for _, hold := range holds {
		n.shrinkage.isHeld = true
		close(hold.granted)
		pc.mu.Unlock()
		select {
		case <-hold.released:
		case <-time.After(briefWait):
		}
		pc.mu.Lock()
		n.shrinkage.isHeld = false
	}
}

// untilReaderWaits returns a context for a write's wait for pages. It ends if their reader is waiting for that write to unlock the inode.
func (pc *pageCache) untilReaderWaits(ctx context.Context, n *node) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	pc.mu.Lock()
	defer pc.mu.Unlock()
	n.shrinkage.hurryWriter = cancel
	return ctx, cancel
}

// errGrown says that a file has grown since a read came to its end.
var errGrown = errors.New("the file has grown")

// checkPadding comes after a read of pages has ended early, at an offset. It returns once the kernel will show no zeros for the rest. That
// lowers its size before it waits for those pages. If it takes too long, the read fails, and the kernel asks again for the page that it needs.
func (pc *pageCache) checkPadding(ctx context.Context, n *node, r read, end int64) error {
	pc.mu.Lock()
	cuts := n.shrinkage.cuts
	isCut := n.shrinkage.cutsShown < cuts
	pc.mu.Unlock()
	if pc.mayBePadded(n) {
		go pc.syncSize(n)
		if r.End-r.Start > pageSize {
			return syscall.EIO // It only reads ahead, and a writer may need those pages to unlock the inode.
		}
	} else if !isCut {
		return nil
	}
	brief, cancel := context.WithTimeout(ctx, briefWait)
	defer cancel()
	for wasTooLarge := false; ; wasTooLarge = true {
		pc.mu.Lock()
		mayRiseAgain := n.shrinkage.answered < n.shrinkage.count && n.shrinkage.shown < n.shrinkage.count // as a write at the old end returns
		if mayRiseAgain && n.shrinkage.hurryWriter != nil {
			n.shrinkage.hurryWriter()
		}
		pc.mu.Unlock()
		size, err := pc.askSize(brief, n)
		if err != nil && (wasTooLarge || pc.mayBePadded(n)) {
			return syscall.EIO
		}
		if err != nil { // The mount's folder is covered or locked. All that is left is to give the truncation time to return.
			size, err = 0, turns.Pause(ctx, releaseGrace)
		}
		pc.mu.Lock()
		hasGrown := n.info.Size > end
		if size <= n.info.Size {
			n.shrinkage.cutsShown = max(n.shrinkage.cutsShown, cuts)
		}
		pc.mu.Unlock()
		switch {
		case size <= end && !mayRiseAgain:
			return err
		case hasGrown:
			return errGrown
		}
		_ = turns.Pause(brief, time.Millisecond) // The next question fails if this does.
	}
}

// askSize returns the size that the kernel has for n, or is about to have from a notice.
func (pc *pageCache) askSize(ctx context.Context, n *node) (int64, error) {
	announced := n.shrinkage.announced.Load()
	var size int64
	err := detached(ctx, func() (err error) {
		size, err = pc.conn.Size(n.id)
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

// AnswerSyncLookup answers the lookup by which [Kernel.SyncSize] or [Kernel.Size] reaches a node.
func (f *FS) AnswerSyncLookup(id uint64, out *Entry) { f.pages.lookupForSync(id, out) }

// AnswerSyncSize answers the request of [Kernel.SyncSize].
func (f *FS) AnswerSyncSize(id uint64, out *Attr) syscall.Errno {
	return f.pages.setAttrForSync(id, out)
}

func (pc *pageCache) lookupForSync(id uint64, out *Entry) {
	pc.mu.Lock()
	defer pc.mu.Unlock()
	if n := pc.table.nodes[id]; n != nil {
		_ = pc.conn.DropAttributes(n.id) // so that the kernel ignores this size. It fails if that has no such inode.
		n.introduce(out)
	}
}

func (pc *pageCache) setAttrForSync(id uint64, out *Attr) syscall.Errno {
	pc.mu.Lock()
	defer pc.mu.Unlock()
	n := pc.table.nodes[id]
	if n == nil {
		return syscall.ENOENT
	}
	n.noteBetweenCalls()
	// Were it this answer that raised the size, newer kernels would fill the last page with zeros.
	for n.hasGrownUnshown() {
		resizes := n.resizes
		pc.mu.Unlock()
		err := pc.storeLastByte(n, resizes)
		pc.mu.Lock()
		if err != nil {
			return syscall.EIO
		}
	}
	pc.grantHolds(n)
	n.shrinkage.answered = n.shrinkage.count
	fillAttr(n, out)
	return 0
}
