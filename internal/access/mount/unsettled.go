//go:build linux

package mount

import (
	"context"
	"slices"
	"time"

	"forkguard.dev/forkguard/client"
)

// Unsaved bytes at a file's end move if another machine appends first, so no reader may see them where they are.
// They are in no page of the kernel's once their write returns, and a request that would read them saves them
// first. See journal/unsaved-appends-stay-out-of-the-page-cache.md.

// hidesEnd reports whether n's draft must be saved before its bytes are read. Writes that only
// may be appends are not hidden from the one handle that has made them. The caller holds mu.
func (f *fileSystem) hidesEnd(n *node) bool {
	d := n.draft
	switch {
	case d == nil || n.refused:
		return false
	case n.appended:
		return true
	case !n.endMayMove || d.locked || n.opens == 1:
		return false
	}
	for id, h := range f.handles {
		if h.node == n && h.reads && !slices.Equal(d.handles, []uint64{id}) {
			return true
		}
	}
	return false
}

// isEndHidden is hidesEnd for a caller who does not hold mu.
func (f *fileSystem) isEndHidden(n *node) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.hidesEnd(n)
}

// settleEnd comes before the kernel learns the size at which it will end a read. That read would
// save n's appends, and end within another machine's if they moved. With followed, n has just
// moved to a newer version. The caller holds no lock.
func (f *fileSystem) settleEnd(ctx context.Context, n *node, followed bool) error {
	if f.isEndHidden(n) {
		_ = f.flushIf(ctx, n, func(*draft) bool { return f.isEndHidden(n) }) // A failure is for the writer to hear of.
	}
	f.mu.Lock()
	moved := followed || n.appendsMoved
	n.appendsMoved = false
	f.mu.Unlock()
	if !moved {
		return ctx.Err()
	}
	return f.showSize(ctx, n) // The kernel ignores an answer during which pages were dropped.
}

// hideFromNewReader drops the pages that a writer has filled while it was alone. The caller holds no lock.
func (f *fileSystem) hideFromNewReader(n *node) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if n.hasPages && !n.appended && f.hidesEnd(n) {
		n.markStale(client.Extent{Start: n.draft.base.Info().Size, End: allPages.End})
		f.awaitFreshPages(n)
	}
}

// exposesEnd reports whether a write that came through n's pages may show there, though it is to be hidden.
func (f *fileSystem) exposesEnd(n *node, written client.Extent) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return n.pages.filledTo > pageStart(written.Start) && f.hidesEnd(n)
}

// hideCachedWrite takes a write's bytes out of the pages into which the kernel has copied them.
// It comes before the answer, on which the kernel raises the size over them. The caller holds no lock.
func (f *fileSystem) hideCachedWrite(ctx context.Context, n *node, written client.Extent) {
	first := pageStart(written.Start)
	f.mu.Lock()
	n.pages.filledTo = first
	f.mu.Unlock()
	if last := pageStart(written.End); last > first {
		written.End = last // That page was past the end, so the kernel knows it only in part.
	}
	f.dropWrittenPages(ctx, n, written)
}

// hasGrownUnshown reports whether the kernel has yet to learn a larger size. The caller holds mu.
func (n *node) hasGrownUnshown() bool {
	return n.resizesShown < n.resizes && n.shrinkage.shown == n.shrinkage.count
}

// growsUnderInodeLock reports whether the kernel has yet to learn a size that it must take while no write is under way.
// It may have copied an append to the old end, where a larger size would show it in place of another machine's. The caller holds mu.
func (f *fileSystem) growsUnderInodeLock(n *node) bool {
	isShared := n.writers > 0 && n.opens > 1
	if !n.hasGrownUnshown() || !isShared || f.isLocked(n) {
		return false
	}
	return slices.ContainsFunc(f.handlesOn(n), func(h handle) bool { return h.writes && !h.direct })
}

// withholdSize has the kernel ignore such a size in the answer under way. The caller holds mu.
func (f *fileSystem) withholdSize(n *node) {
	if f.growsUnderInodeLock(n) {
		_ = f.conn.DropAttributes(n.id) // It fails if the kernel has no such inode.
	}
}

// raiseSize has the kernel take n's size, as of a count of its changes. The wait for the inode's
// lock has a limit, as the kernel may hold that for the caller's own request, and then no write is under way either.
func (f *fileSystem) raiseSize(n *node, resizes int) error {
	f.mu.Lock()
	needsLock := f.growsUnderInodeLock(n)
	f.mu.Unlock()
	if needsLock {
		synced := make(chan error, 1)
		go func() { synced <- f.conn.SyncSize(n.id) }()
		select {
		case <-synced: // Unless it has failed, setAttrForSync has sent the notice.
		case <-time.After(briefWait):
		}
	}
	f.mu.Lock()
	shown := n.resizesShown >= resizes
	f.mu.Unlock()
	if shown {
		return nil
	}
	return f.storeLastByte(n, resizes)
}
