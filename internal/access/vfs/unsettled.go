//go:build linux

package vfs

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
func (pc *pageCache) hidesEnd(n *node) bool {
	d := n.draft
	switch {
	case d == nil || n.refused:
		return false
	case n.onlyAppends():
		return true
	case n.state != extending || d.locked || n.opens == 1:
		return false
	}
	for _, id := range n.handles {
		if pc.table.handles[id].reads && !slices.Equal(d.handles, []uint64{id}) {
			return true
		}
	}
	return false
}

// isEndHidden is hidesEnd for a caller who does not hold mu.
func (pc *pageCache) isEndHidden(n *node) bool {
	pc.mu.Lock()
	defer pc.mu.Unlock()
	return pc.hidesEnd(n)
}

// settleEnd comes before the kernel learns the size at which it will end a read. That read would
// save n's appends, and end within another machine's if they moved. With followed, n has just
// moved to a newer version. The caller holds no lock.
func (sv *saver) settleEnd(ctx context.Context, n *node, followed bool) error {
	if sv.pages.isEndHidden(n) {
		_ = sv.flushIf(ctx, n, func(*draft) bool { return sv.pages.isEndHidden(n) }) // A failure is for the writer to hear of.
	}
	sv.mu.Lock()
	moved := followed || n.appendsMoved
	n.appendsMoved = false
	sv.mu.Unlock()
	if !moved {
		return ctx.Err()
	}
	return sv.pages.showSize(ctx, n) // The kernel ignores an answer during which pages were dropped.
}

// hideFromNewReader drops the pages that a writer has filled while it was alone. The caller holds no lock.
func (pc *pageCache) hideFromNewReader(n *node) {
	pc.mu.Lock()
	defer pc.mu.Unlock()
	if n.hasPages && !n.onlyAppends() && pc.hidesEnd(n) {
		n.markStale(client.Extent{Start: n.draft.base.Info().Size, End: allPages.End})
		pc.awaitFreshPages(n)
	}
}

// exposesEnd reports whether a write that came through n's pages may show there, though it is to be hidden.
func (pc *pageCache) exposesEnd(n *node, written client.Extent) bool {
	pc.lockFile(n)
	defer pc.unlockFile(n)
	return n.pages.filledTo > pageStart(written.Start) && pc.hidesEnd(n)
}

// hideCachedWrite takes a write's bytes out of the pages into which the kernel has copied them.
// It comes before the answer, on which the kernel raises the size over them. The caller holds no lock.
func (pc *pageCache) hideCachedWrite(ctx context.Context, n *node, written client.Extent) {
	first := pageStart(written.Start)
	pc.mu.Lock()
	n.pages.filledTo = first
	pc.mu.Unlock()
	if last := pageStart(written.End); last > first {
		written.End = last // That page was past the end, so the kernel knows it only in part.
	}
	pc.dropWrittenPages(ctx, n, written)
}

// hasGrownUnshown reports whether the kernel has yet to learn a larger size. The caller holds mu.
func (n *node) hasGrownUnshown() bool {
	return n.resizesShown < n.resizes && n.shrinkage.shown == n.shrinkage.count
}

// growsUnderInodeLock reports whether the kernel has yet to learn a size that it must take while no write is under way.
// It may have copied an append to the old end, where a larger size would show it in place of another machine's. The caller holds mu.
func (pc *pageCache) growsUnderInodeLock(n *node) bool {
	isShared := n.writers > 0 && n.opens > 1
	if !n.hasGrownUnshown() || !isShared || pc.locks.isLocked(n) {
		return false
	}
	return slices.ContainsFunc(pc.table.handlesOn(n), func(h handle) bool { return h.writes && !h.direct })
}

// withholdSize has the kernel ignore such a size in the answer under way. The caller holds mu.
func (pc *pageCache) withholdSize(n *node) {
	if pc.growsUnderInodeLock(n) {
		_ = pc.conn.DropAttributes(n.id) // It fails if the kernel has no such inode.
	}
}

// raiseSize has the kernel take n's size, as of a count of its changes. The wait for the inode's
// lock has a limit, as the kernel may hold that for the caller's own request, and then no write is under way either.
func (pc *pageCache) raiseSize(n *node, resizes int) error {
	pc.mu.Lock()
	needsLock := pc.growsUnderInodeLock(n)
	pc.mu.Unlock()
	if needsLock {
		synced := make(chan error, 1)
		go func() { synced <- pc.conn.SyncSize(n.id) }()
		select {
		case <-synced: // Unless it has failed, setAttrForSync has sent the notice.
		case <-time.After(briefWait):
		}
	}
	pc.mu.Lock()
	shown := n.resizesShown >= resizes
	pc.mu.Unlock()
	if shown {
		return nil
	}
	return pc.storeLastByte(n, resizes)
}
