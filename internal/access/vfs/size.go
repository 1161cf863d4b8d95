//go:build linux

package vfs

import (
	"context"
	"io"
	"slices"
	"syscall"

	"golang.org/x/sys/unix"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/access/vfs/meta"
	"forkguard.dev/forkguard/internal/sys/proc"
)

// The kernel keeps a size for each node, which is old if another machine has appended. This
// file tells it the new one, and keeps the old one from misplacing a write or cutting the file.

// A sizeBounds holds every size that the kernel may have for a node. It cannot be exact,
// as the kernel ignores some answers. It is guarded by mu.
type sizeBounds struct {
	least, most int64
	known       bool
	// sizes has, in order, those within the bounds that it can really have. Up to vagueTo, any may be among them.
	sizes   []int64
	vagueTo int64
	// emptiers has the handles that were opened with O_TRUNC. The kernel takes the size for 0
	// when such an open returns, whatever was written meanwhile, and does not say when that is.
	emptiers []uint64
	// tooLarge is the size that the kernel may still have of a file that has shrunk, or 0. No notice lowers it.
	tooLarge int64
	// outdated is set once another version has changed the size, until a program here sets it.
	outdated bool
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
	b.list(size)
}

// maxSizes bounds how many a node remembers.
const maxSizes = 64

func (b *sizeBounds) list(size int64) {
	if i, found := slices.BinarySearch(b.sizes, size); !found {
		b.sizes = slices.Insert(b.sizes, i, size)
	}
	if len(b.sizes) > maxSizes {
		b.vagueTo = max(b.vagueTo, b.sizes[0])
		b.sizes = slices.Delete(b.sizes, 0, 1)
	}
}

// noteAnswer records that the kernel is told a file's size.
func (b *sizeBounds) noteAnswer(size int64) {
	b.include(size)
	b.tooLarge = 0
}

// allow reports whether the kernel may have a size.
func (b *sizeBounds) allow(size int64) bool { return !b.known || b.least <= size && size <= b.most }

// raise records a write that ends at an offset. The kernel's size is then at least
// that, and it ignores the answers that were asked for before.
func (b *sizeBounds) raise(end int64) {
	b.include(end)
	if len(b.emptiers) == 0 {
		b.least = max(b.least, end)
		b.sizes = slices.DeleteFunc(b.sizes, func(size int64) bool { return size < b.least })
	}
}

// noteResize records a size that the kernel may set without being told.
func (pc *pageCache) noteResize(n *node, size int64) {
	pc.mu.Lock()
	defer pc.mu.Unlock()
	n.kernelSize.include(size)
}

// A placement says where a write belongs.
type placement int

const (
	// placedAtOffset is for a write that may yet have been meant for the end, if that is where it lies: see mayBeAppends.
	placedAtOffset placement = iota
	placedExactly            // it has RWF_NOAPPEND
	placedAtEnd
)

// placeWrite finds that out. The request has the descriptor's flags, and not the call's. Those matter only at an offset
// that the kernel may take for the end, and there the mount asks the call. It cannot ask io_uring, AIO or a thread that it may not trace.
func (pc *pageCache) placeWrite(n *node, in *WriteRequest) (placement, error) {
	if in.Mapped {
		return placedAtOffset, nil
	}
	offset := int64(in.Offset)
	hasFlag := in.Flags&syscall.O_APPEND != 0
	pc.lockFile(n)
	mayBeEnd := offset == n.info.Size || n.kernelSize.allow(offset)
	// Writes that fill a new file or go on with a rewrite are most of all, and either answer puts them in the same place.
	extendsOwnWrites := n.state == editing && offset == n.info.Size && n.info.Size > 0
	isAnEnd := offset == n.info.Size || n.kernelSize.mayHave(offset)
	pc.unlockFile(n)
	if !mayBeEnd || extendsOwnWrites && !hasFlag {
		return placedAtOffset, nil
	}
	mayOvertakeAPart := in.Flags&syscall.O_DIRECT != 0
	switch flags := proc.Thread(in.PID).WriteFlags(); {
	case flags&unix.RWF_APPEND != 0:
		return placedAtEnd, nil
	case flags&unix.RWF_NOAPPEND != 0:
		return placedExactly, nil
	case !hasFlag:
		return placedAtOffset, nil
	case !isAnEnd && !mayOvertakeAPart: // Were the list of sizes incomplete, an append would overwrite another machine's.
		return placedAtOffset, syscall.ESTALE
	}
	return placedAtEnd, nil
}

// mayHave is allow that goes by the list.
func (b *sizeBounds) mayHave(size int64) bool {
	return !b.known || size <= b.vagueTo || slices.Contains(b.sizes, size)
}

// maxFormerEnds is how many a node remembers one by one. Beyond that it has one more for each handle.
const maxFormerEnds = 64

// A formerEnd is where a file ended before another machine's bytes came to follow. A write
// there, through a descriptor that was open by then, may be meant for the end.
type formerEnd struct {
	offset int64
	taken  client.Extent // by those bytes, of room that a program here had made for its own, or where older ends may have been
	serial uint64        // the last number that had been given to a handle
}

// noteGrowth records that n has grown from a size by another machine's append. The caller holds mu.
func (pc *pageCache) noteGrowth(n *node, from int64) {
	if n.info.Size > from {
		pc.noteFormerEnd(n, formerEnd{offset: from})
	}
}

// noteTakenRoom comes before n's draft is replaced by one on a newer version. If the draft had lengthened
// the file, appends may now lie where its program means to write. The caller holds n's lock and mu.
func (pc *pageCache) noteTakenRoom(n *node, rebased *draft) {
	old, newer := n.draft.base.Info(), rebased.base.Info()
	taken := client.Extent{Start: old.Size, End: min(rebased.kept, n.draft.size)}
	if rebased.positioned && !n.draft.mayBeAppends() && taken.Start < taken.End && meta.SaveCountsOf(&old).Appends != meta.SaveCountsOf(&newer).Appends {
		pc.noteFormerEnd(n, formerEnd{offset: old.Size, taken: taken})
	}
}

func (pc *pageCache) noteFormerEnd(n *node, e formerEnd) {
	if n.writers == 0 || pc.locks.isLocked(n) {
		return
	}
	e.serial = pc.table.serial
	n.formerEnds = joinFormerEnds(append(n.formerEnds, e), n.handles)
}

// joinFormerEnds keeps a list short and forgets nothing. Two that concern the same handles
// become one, which covers both and all between them. So more writes may be refused, but never fewer.
func joinFormerEnds(ends []formerEnd, handles []uint64) []formerEnd {
	for i := 0; len(ends) > maxFormerEnds && i+1 < len(ends); {
		a, b := ends[i], ends[i+1]
		if slices.ContainsFunc(handles, func(h uint64) bool { return a.serial < h && h <= b.serial }) {
			i++
			continue
		}
		start := min(a.offset, b.offset)
		span := client.Extent{Start: start, End: max(a.offset+1, b.offset+1, a.taken.End, b.taken.End)}
		ends = slices.Replace(ends, i, i+2, formerEnd{offset: start, taken: span, serial: b.serial})
	}
	return ends
}

// noteMovedAppend records that an append has given n a size, and the kernel a smaller one.
func (pc *pageCache) noteMovedAppend(n *node, size, kernelSize int64) {
	pc.mu.Lock()
	defer pc.mu.Unlock()
	n.resizes++
	n.info.Size = size
	if n.kernelSize.outdated { // and not just emptied late by an open with O_TRUNC
		pc.noteGrowth(n, kernelSize)
	}
}

// isAtFormerEnd reports whether a write at an offset may be meant for the end. The caller holds mu.
func (n *node) isAtFormerEnd(in *WriteRequest) bool {
	offset := int64(in.Offset)
	isThere := func(e formerEnd) bool {
		overlaps := offset < e.taken.End && e.taken.Start < extentOf(in).End
		return (e.offset == offset || overlaps) && in.Handle <= e.serial
	}
	if offset > n.info.Size {
		return offset == n.kernelSize.tooLarge
	}
	return offset < n.info.Size && slices.ContainsFunc(n.formerEnds, isThere)
}

// A failedWrite is a write with O_DIRECT, which the kernel may follow with a truncation.
type failedWrite struct {
	thread uint32
	handle uint64
	offset uint64
}

// noteWrite records how a write that did not come from a mapping has ended.
func (pc *pageCache) noteWrite(in *WriteRequest, status syscall.Errno) {
	n := pc.table.node(in.Node)
	if n == nil {
		return
	}
	pc.lockFile(n)
	defer pc.unlockFile(n)
	switch {
	case status == 0:
		n.kernelSize.emptiers = deleteItem(n.kernelSize.emptiers, in.Handle) // Its open has returned.
		n.kernelSize.raise(int64(in.Offset) + int64(in.Size))
	case in.Flags&syscall.O_DIRECT != 0:
		n.failedWrite = failedWrite{in.PID, in.Handle, in.Offset}
	}
}

// undoesFailedWrite reports whether a request is the truncation to its own size that the
// kernel sends after an asynchronous write has failed. There is nothing to undo, and
// it would cut off what other machines have added. A program's own call for that size looks the same.
func (pc *pageCache) undoesFailedWrite(n *node, in *SetAttrRequest) bool {
	if in.Size == nil {
		return false
	}
	size, handle := *in.Size, in.Handle
	pc.mu.Lock()
	failed := n.failedWrite
	n.failedWrite = failedWrite{}
	toOldEnd := size == failed.offset && n.kernelSize.allow(int64(size)) || int64(size) == n.info.Size
	pc.mu.Unlock()
	return handle != 0 && failed.handle == handle && failed.thread == in.PID && toOldEnd
}

// showSize has the kernel learn n's size if that has grown behind its back. Until then it would end
// reads early. It takes a larger size from a notice with the file's last byte; for a smaller one, see
// lowerSize. The caller holds no lock, and is not serving a request that goes through pages.
func (pc *pageCache) showSize(ctx context.Context, n *node) error {
	return pc.showSizeBy(ctx, n, pc.raiseSize)
}

func (pc *pageCache) showSizeBy(ctx context.Context, n *node, raise func(n *node, resizes int) error) error {
	pc.mu.Lock()
	resizes := n.resizes
	shown := n.resizesShown == resizes
	pc.mu.Unlock()
	if shown {
		return nil
	}
	return detached(ctx, func() error { return raise(n, resizes) }) // The kernel may wait for a read of that page.
}

func (pc *pageCache) storeLastByte(n *node, resizes int) error {
	size := pc.table.infoOf(n).Size // A later write's bytes may be missing from a page that is read after this drop.
	pc.dropStalePages(n)            // The old last page is padded with zeros.
	n.shrinkage.storing.Lock()
	last := make([]byte, 1)
	err := n.with(pc.life, func() (err error) {
		pc.mu.Lock()
		size = min(size, n.info.Size)
		n.shrinkage.announced.Store(size)
		n.kernelSize.include(size)
		n.pages.filledTo = max(n.pages.filledTo, size)
		var shown contentReader = pc.reader.baseOf(n)
		if n.draft != nil {
			shown = n.draft
		}
		pc.mu.Unlock()
		if size > 0 {
			_, err = shown.ReadAt(pc.life, last, size-1)
		}
		return err
	})
	if err == io.EOF {
		err = nil
	}
	if err == nil && size > 0 {
		_ = pc.conn.Store(n.id, size-1, last) // It fails if the kernel has no such inode.
	}
	pc.mu.Lock()
	if size > n.info.Size { // The notice may have undone a truncation.
		n.shrinkage.count++
	}
	pc.mu.Unlock()
	n.shrinkage.announced.Store(0)
	n.shrinkage.storing.Unlock()
	if err != nil {
		return err
	}
	pc.mu.Lock()
	defer pc.mu.Unlock()
	n.markPagesStale() // That byte may have been overwritten meanwhile.
	pc.awaitFreshPages(n)
	n.resizesShown = max(n.resizesShown, resizes)
	return nil
}
