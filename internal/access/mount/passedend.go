//go:build linux

package mount

import (
	"context"
	"slices"

	"github.com/hanwen/go-fuse/v2/fuse"

	"forkguard.dev/forkguard/client"
)

// Unsaved writes at a file's end will move behind another machine's appends. A stat must count those appends, but must not move
// the writes, as their program goes on at its own offset. So it alone is told the larger size, which the kernel hands on and does not keep.
// See journal/stat-missed-an-append-beside-an-unsaved-write.md.

// A passedEnd is what looks have found of such appends. It is guarded by fileSystem.mu.
type passedEnd struct {
	growth  int64    // since the draft's base
	lookers []uint32 // the threads that have looked the file up, and have yet to ask for its attributes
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

// showGrowthToReader comes before an open that can read, which would save those writes anyway. The caller holds no lock.
func (f *fileSystem) showGrowthToReader(ctx context.Context, n *node) {
	hasGrown := func(*draft) bool {
		f.mu.Lock()
		defer f.mu.Unlock()
		return n.unshownGrowth() > 0
	}
	if hasGrown(nil) {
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
