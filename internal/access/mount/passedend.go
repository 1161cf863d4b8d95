//go:build linux

package mount

import (
	"context"
	"slices"

	"github.com/hanwen/go-fuse/v2/fuse"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/access/mount/kernel"
)

// Unsaved writes at a file's end will move behind another machine's appends. A stat must count those appends, but must not move
// the writes, as their program goes on at its own offset. So it alone is told the larger size, which the kernel hands on and does not keep.
// See journal/stat-missed-an-append-beside-an-unsaved-write.md.

// A passedEnd is what looks have found of such appends. It is guarded by fileSystem.mu.
type passedEnd struct {
	growth  int64    // since the draft's base
	lookers []uint32 // the threads that have looked the file up, and have yet to ask for its attributes
	// These processes have asked for the size, and have opened the file to read.
	askers, readers []uint32
}

// unshownGrowth returns by how much n's unsaved writes are known to move. The caller holds mu.
func (n *node) unshownGrowth() int64 {
	if n.draft == nil || !n.endMayMove || n.draft.locked || n.refused {
		return 0
	}
	return n.passedEnd.growth
}

// notePassedEnd records what a look has found beside writes at n's end. The caller holds n's lock.
func (f *fileSystem) notePassedEnd(ctx context.Context, n *node, newer *client.Info) {
	var growth int64
	if base := n.draft.base.Info(); f.extends(ctx, f.client.OpenInfo(*newer), base) {
		growth = newer.Size - base.Size
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	n.passedEnd.growth = growth
	n.draft.isPassed = growth > 0
}

// noteLooker records a thread's lookup of n. The caller holds mu.
func (n *node) noteLooker(thread uint32) {
	if n.unshownGrowth() > 0 {
		n.passedEnd.lookers = appendNew(n.passedEnd.lookers, thread)
	}
}

// countUnshownGrowth corrects the answer to a stat that has taken a path. The caller holds mu.
func (f *fileSystem) countUnshownGrowth(n *node, in *fuse.GetAttrIn, out *fuse.Attr) {
	if in.Flags()&fuse.FUSE_GETATTR_FH != 0 || !slices.Contains(n.passedEnd.lookers, in.Pid) {
		return
	}
	n.passedEnd.lookers = deleteItem(n.passedEnd.lookers, in.Pid)
	if growth := n.unshownGrowth(); growth > 0 && f.conn.DropAttributes(n.id) == nil {
		out.Size += uint64(growth)
		out.Blocks += uint64(growth+511) / 512
	}
}

// An interest is what a process does with a file.
type interest int

const (
	asksForSize interest = iota
	opensToRead
	opensOtherwise
)

// noteInterest saves those writes once a process has both asked for n's size and opened it to read. That could map
// all of it, and beyond its own size the kernel would ask for nothing. The caller holds no lock.
func (f *fileSystem) noteInterest(ctx context.Context, n *node, thread uint32, what interest) {
	hasGrown := func(*draft) bool {
		f.mu.Lock()
		defer f.mu.Unlock()
		return n.unshownGrowth() > 0
	}
	if !hasGrown(nil) {
		return
	}
	process := kernel.Thread(thread).Process()
	f.mu.Lock()
	end := &n.passedEnd
	switch what {
	case asksForSize:
		end.askers = appendNew(end.askers, process)
	case opensToRead:
		end.readers = appendNew(end.readers, process)
	case opensOtherwise:
		end.lookers = deleteItem(end.lookers, thread)
	}
	mayMap := slices.Contains(end.askers, process) && slices.Contains(end.readers, process)
	f.mu.Unlock()
	if mayMap {
		_ = f.flushIf(ctx, n, hasGrown) // A failure is for the writer to hear of.
	}
}

// reachShownEnd comes before a write at an offset. If a stat may have given that as the size, the draft is moved first. The caller holds no lock.
func (f *fileSystem) reachShownEnd(ctx context.Context, n *node, offset int64) error {
	f.mu.Lock()
	wasShown := n.info.Size < offset && offset <= n.info.Size+n.unshownGrowth()
	if wasShown {
		f.noteFormerEnd(n, formerEnd{offset: offset})
	}
	f.mu.Unlock()
	if !wasShown {
		return nil
	}
	err := f.saveToTheEnd(ctx, n)
	brief, cancel := context.WithTimeout(ctx, briefWait)
	defer cancel()
	_ = f.freshPages(brief, n) // A page that this write has locked is shown to nobody.
	return err
}
