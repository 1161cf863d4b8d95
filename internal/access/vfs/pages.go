//go:build linux

package vfs

import (
	"context"
	"math"
	"os"
	"runtime"
	"time"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/sys/proc"
)

// The kernel caches a node's content in pages. This file keeps them in step with what the node shows.

// A pageState is what is known of those pages. It is guarded by mu.
type pageState struct {
	stale    client.Extent // covers all that was marked, and is not dropped yet
	filledTo int64         // no page that begins here or later can be read without a request
	requests int           // under way, for which the kernel has locked pages
	// bypassed has, in order, what was written past the pages, until they are filled with it.
	bypassed []client.Extent
}

var (
	allPages = client.Extent{End: math.MaxInt64}
	pageSize = int64(os.Getpagesize())
)

// The pageCache keeps the kernel's pages and sizes in step with what the nodes show.
type pageCache struct {
	*shared
	table  *nodeTable
	locks  *lockTable
	reader *reader
}

func pageStart(offset int64) int64 { return offset - offset%pageSize }

// noteFilled records that the kernel's pages get what the node shows in an extent.
func (p *pageState) noteFilled(e client.Extent) {
	p.filledTo = max(p.filledTo, e.End)
	p.bypassed = removeExtent(p.bypassed, e)
}

// notePageRequest counts a request that fills pages or writes them out, until done is called.
func (pc *pageCache) notePageRequest(n *node) (done func()) {
	pc.lockFile(n)
	defer pc.unlockFile(n)
	n.pages.requests++
	return func() {
		pc.lockFile(n)
		defer pc.unlockFile(n)
		n.pages.requests--
	}
}

// noteCachedWrite records that the kernel has copied a write into n's pages. The caller holds mu.
func (n *node) noteCachedWrite(e client.Extent) {
	n.hasPages = true
	n.pages.bypassed = removeExtent(n.pages.bypassed, e)
	if e.End-e.Start >= pageSize {
		n.pages.filledTo = max(n.pages.filledTo, pageStart(e.End))
	}
}

// noteDirectWrite records a write that has bypassed n's pages. The kernel drops them before it sends
// the write, so a mapping can have read them again, and may write the old bytes back. The caller holds mu.
func (n *node) noteDirectWrite(e client.Extent) {
	if !n.hasPages && n.pagesDropped == n.pagesMarked {
		return
	}
	n.markStale(e)
	if n.writers > 1 {
		n.pages.bypassed = addExtent(n.pages.bypassed, e)
	}
}

// markPagesStale records that n's content has changed behind the kernel's back.
// The caller holds mu.
func (n *node) markPagesStale() { n.markStale(allPages) }

// markStale is markPagesStale for an extent.
func (n *node) markStale(e client.Extent) {
	if n.pagesDropped < n.pagesMarked {
		e = client.Extent{Start: min(e.Start, n.pages.stale.Start), End: max(e.End, n.pages.stale.End)}
	}
	n.pages.stale = e
	n.pagesMarked++
}

// forgetPagesSoon has the kernel drop n's pages once it has had the answer to the request under way.
func (pc *pageCache) forgetPagesSoon(n *node) {
	pc.mu.Lock()
	defer pc.mu.Unlock()
	n.markPagesStale()
	go pc.dropStalePages(n)
}

// dropStalePages has the kernel forget n's pages and attributes if they are out
// of date. The kernel waits for its reads of those pages, so the caller must hold
// no lock, and must not be serving a read or a write that goes through them.
func (pc *pageCache) dropStalePages(n *node) {
	pc.mu.Lock()
	defer pc.mu.Unlock()
	pc.awaitFreshPages(n)
}

// freshPages is dropStalePages for a call that can be interrupted. A read that the kernel
// waits for may itself be waiting for servers. If ctx ends, the pages are dropped later.
func (pc *pageCache) freshPages(ctx context.Context, n *node) error {
	pc.mu.Lock()
	stale := n.pagesDropped < n.pagesMarked
	pc.mu.Unlock()
	if !stale {
		return nil
	}
	dropped := make(chan struct{})
	go func() {
		defer close(dropped)
		pc.dropStalePages(n)
	}()
	select {
	case <-dropped:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// withFreshPages calls show, which tells the kernel n's size, while holding mu at a moment
// when the kernel has no stale pages of n. If nobody has n open, its next open drops them.
func (pc *pageCache) withFreshPages(ctx context.Context, n *node, show func()) error {
	for {
		pc.lockFile(n)
		fresh := n.pagesDropped >= n.pagesMarked || n.opens == 0
		if fresh {
			pc.withholdSize(n)
			show()
		}
		pc.unlockFile(n)
		if fresh {
			return nil
		}
		if err := pc.freshPages(ctx, n); err != nil {
			return err
		}
	}
}

// awaitFreshPages is dropStalePages for a caller who holds mu, which is let go of
// meanwhile. A new size may be shown only after it: the kernel keeps the last page
// of a file padded with zeros.
func (pc *pageCache) awaitFreshPages(n *node) {
	for n.pagesDropped < n.pagesMarked {
		marked := n.pagesMarked
		stale := n.pages.stale
		n.hasPages = n.hasPages && stale != allPages
		pc.mu.Unlock()
		_ = pc.conn.DropPages(n.id, stale.Start, stale.End) // It fails if the kernel has none.
		pc.mu.Lock()
		n.pagesDropped = max(n.pagesDropped, marked)
	}
	n.pagesFrom = nil
}

// dropWrittenPages drops the pages into which the kernel has copied the write that the caller serves. If it knows
// the last of them only in part, it shows that to nobody, and keeps it locked until the answer. The request does not say whether it does.
func (pc *pageCache) dropWrittenPages(ctx context.Context, n *node, written client.Extent) {
	last := pageStart(written.End - 1)
	if written.Start < last {
		dropping, _ := pc.startDrop(ctx, n, client.Extent{Start: written.Start, End: last})
		<-dropping.Done()
	}
	dropping, dropper := pc.startDrop(ctx, n, client.Extent{Start: last, End: written.End})
	pc.awaitDropOrLockedPage(dropping, n, dropper)
}

// startDrop has another thread drop some of n's pages. The context that it returns ends with that, or with ctx.
func (pc *pageCache) startDrop(ctx context.Context, n *node, pages client.Extent) (context.Context, proc.Thread) {
	thread := make(chan proc.Thread, 1)
	dropping, done := context.WithCancel(ctx)
	go func() {
		defer done()
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		thread <- proc.CurrentThread()
		_ = pc.conn.DropPages(n.id, pages.Start, pages.End) // It fails if the kernel has none.
	}()
	return dropping, <-thread
}

// awaitDropOrLockedPage returns when ctx ends, or when the thread that drops one of n's pages keeps waiting
// for its lock, though no request but the caller's could hold that. Without /proc it waits for briefWait.
func (pc *pageCache) awaitDropOrLockedPage(ctx context.Context, n *node, dropper proc.Thread) {
	const looks = 10
	tick := time.NewTicker(time.Millisecond)
	defer tick.Stop()
	began := time.Now()
	for inARow := 0; inARow < looks; {
		select {
		case <-ctx.Done():
			return
		case <-tick.C:
		}
		blocked, known := dropper.IsBlocked()
		if !known {
			blocked = time.Since(began) > briefWait
		}
		inARow++
		pc.mu.Lock()
		if !blocked || n.pages.requests > 0 {
			inARow = 0
		}
		pc.mu.Unlock()
	}
}
