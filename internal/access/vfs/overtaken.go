//go:build linux

package vfs

import (
	"context"
	"slices"
	"syscall"
	"time"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/access/vfs/meta"
	"forkguard.dev/forkguard/internal/sys/proc"
)

// A draft keeps its node at an old version, and the kernel has one size and one set of pages for all who use that node.
// Yet an open by name must show every confirmed save. So it moves the draft onto the newer version where no byte of
// either changes its place, and otherwise fails. A stat by name counts that version, and changes nothing.
// See journal/an-open-shows-every-save-or-fails.md.

// mergeOf returns the merge of n's draft with a version. The caller holds n's lock.
func (vs *versions) mergeOf(n *node, newer *client.File) *merge {
	m := &merge{
		history: vs.reader.historyOf(n), draft: n.draft, newer: newer.Info(), file: newer, isNew: n.isNew,
		isBehind: vs.table.isBehind(n), isLockedInPart: vs.locks.isLockedInPart(n, 0), isLate: vs.hasLateEdit(n),
	}
	vs.mu.Lock()
	defer vs.mu.Unlock()
	m.lateAfter = n.lateAfter
	return m
}

// showToOpen has the node show the newer version under its draft, or drops a draft whose lock is lost, or fails with ESTALE.
// The read that has found that version began at a serial.
func (vs *versions) showToOpen(ctx context.Context, n *node, m *merge, began uint64) error {
	if n.draft.lostItsLock() { // It can never be saved, and need not stand in the way.
		vs.keepIfBystander(n)
		vs.mu.Lock()
		defer vs.mu.Unlock()
		n.dropFenced()
		go vs.pages.dropStalePages(n)
		return nil
	}
	if replaces, err := m.draftReplacesIt(ctx); replaces || err != nil {
		return err
	}
	fits, err := m.draftFitsOntoIt(ctx)
	if err != nil {
		return err
	}
	if !fits || vs.disturbsReaders(ctx, n, m) {
		vs.Logger.Warn("a file cannot be opened until the program that is writing it has called close or fsync, as another machine has saved it meanwhile",
			"path", vs.table.pathOf(n))
		return syscall.ESTALE
	}
	return vs.moveOnto(ctx, n, m.newer, began)
}

// disturbsReaders reports whether a descriptor that has no part in the draft would go on reading in another version.
// Work under a lock moves such descriptors in any case, and so does a sibling's save.
func (vs *versions) disturbsReaders(ctx context.Context, n *node, m *merge) bool {
	d := n.draft
	vs.mu.Lock()
	var hasReader bool
	for _, id := range n.handles {
		hasReader = hasReader || vs.table.handles[id].reads && !slices.Contains(d.handles, id)
	}
	movesAnyway := d.locked || len(d.holders)+len(d.employers) > 0 || n.missed != 0
	vs.mu.Unlock()
	return hasReader && !movesAnyway && !m.extends(ctx, m.file, d.base.Info())
}

// showToStat corrects attributes that describe the draft alone. The kernel hands them to its caller, but
// does not keep them: it ignores an answer if it was told to drop the attributes while it waited for that.
// A writer whose bytes are yet to move is not told, since it would cut or map its descriptor by that size.
func (vs *versions) showToStat(ctx context.Context, n *node, m *merge, asker proc.Thread, out *Attr) error {
	if m.movesDraft() && n.draft.wasWrittenBy(asker.Process()) {
		return nil
	}
	if replaces, err := m.draftReplacesIt(ctx); replaces || err != nil {
		return err
	}
	size, err := m.mergedSize(ctx)
	if err != nil {
		return err
	}
	_ = vs.conn.DropAttributes(n.id) // It fails if the kernel has no such inode.
	out.Size = uint64(size)
	out.Blocks = max(out.Blocks, (out.Size+511)/512)
	out.ModTime, out.ChangeTime = later(out.ModTime, m.newer.ModTime), later(out.ChangeTime, m.newer.ChangeTime)
	return nil
}

func later(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}

// showUnderDraft comes before an open of a node whose draft may hide a version that a read has found. The caller holds no lock.
func (vs *versions) showUnderDraft(ctx context.Context, n *node, found *client.Info) error {
	// Appends have been saved by now, or are later than the open.
	hides := func(version *client.Info) bool {
		vs.mu.Lock()
		defer vs.mu.Unlock()
		return n.draft != nil && !n.onlyAppends() && !n.isNew && !n.refused && n.draft.base.Info().Tree != version.Tree
	}
	if !hides(found) {
		return nil
	}
	vs.pages.collectPages(ctx, n)
	return n.with(ctx, func() error {
		vs.mu.Lock()
		began := vs.table.serial
		vs.mu.Unlock()
		newest, err := vs.reader.newest(ctx, n) // What was found may be older than this mount's last save.
		if meta.IsMissing(err) || err == nil && !hides(&newest) {
			return nil
		}
		if err != nil {
			return err
		}
		vs.reader.snapshot.Expire() // Nothing that is read afterwards may be older.
		return vs.showToOpen(ctx, n, vs.mergeOf(n, vs.client.OpenInfo(newest)), began)
	})
}

// reconsider prepares n's draft for another attempt, after its file was found to have a newer
// version. It fails if the draft had to be dropped. The caller holds n's lock.
func (vs *versions) reconsider(ctx context.Context, n *node) error {
	if d := n.draft; d != nil && !n.isNew && !d.merges() && !d.mayBeAppends() && !d.isBare() {
		newest, err := vs.reader.newest(ctx, n)
		if meta.IsMissing(err) {
			return nil // It is gone, and nothing is saved.
		}
		if err != nil {
			return err
		}
		m := vs.mergeOf(n, vs.client.OpenInfo(newest))
		if err := m.findFencedWrite(ctx, d, &newest); err != nil {
			return err
		}
		undoesHolder, err := m.undoesNextHolder(ctx)
		if err != nil {
			return err
		}
		undoesTurn, err := m.undoesEarlierTurn(ctx)
		if err != nil {
			return err
		}
		if d.mayReplace(&newest) && !undoesHolder && !undoesTurn {
			vs.mu.Lock()
			defer vs.mu.Unlock()
			d.replaces = &newest
			n.redate()
			return nil
		}
		if err := vs.dropIfMisfit(ctx, n, m); err != nil {
			return err
		}
	}
	d := n.draft
	if err := vs.catchUp(ctx, n); err != nil {
		return err
	}
	if d != nil && d.doomed {
		return errDropped
	}
	return nil
}

// dropIfMisfit drops an edit that may neither replace a newer version nor be laid over it. The caller holds n's lock.
func (vs *versions) dropIfMisfit(ctx context.Context, n *node, m *merge) error {
	if n.draft.isRewrite() || m.isBehind {
		return nil
	}
	if fits, err := m.isSameText(ctx); fits || err != nil {
		return err
	}
	vs.keepCopy(n, errOvertakenDraft)
	vs.mu.Lock()
	defer vs.mu.Unlock()
	vs.Logger.Error("unsaved writes were dropped", "path", n.path(), "error", errOvertakenDraft)
	n.dropFenced()
	return errDropped
}
