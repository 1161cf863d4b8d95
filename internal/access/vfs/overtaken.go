//go:build linux

package vfs

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"syscall"
	"time"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/access/vfs/conflict"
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
	m.ownWrites = slices.Clone(n.missedWrites)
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
	action, err := m.decide(ctx, conflict.Open)
	if err != nil || action == conflict.Replace {
		return err
	}
	if action == conflict.Fail || vs.disturbsReaders(ctx, n, m) {
		vs.Logger.Warn("a file cannot be opened until the program that is writing it has called close or fsync, as another machine has saved it meanwhile",
			"path", vs.table.pathOf(n))
		return syscall.ESTALE
	}
	return vs.moveOnto(ctx, n, conflict.Show, m.newer, began)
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
	return hasReader && !movesAnyway && !m.provesGrowth(ctx, m.file, d.base.Info())
}

// showToStat corrects attributes that describe the draft alone. The kernel hands them to its caller, but
// does not keep them: it ignores an answer if it was told to drop the attributes while it waited for that.
// A writer whose bytes are yet to move is not told, since it would cut or map its descriptor by that size.
func (vs *versions) showToStat(ctx context.Context, n *node, m *merge, asker proc.Thread, out *Attr) error {
	if m.facts().Moves() && n.draft.wasWrittenBy(asker.Process()) {
		return nil
	}
	action, err := conflict.Fail, error(nil)
	if !n.draft.lostItsLock() {
		action, err = m.decide(ctx, conflict.Stat)
	}
	canNeverBeSaved := errors.Is(err, client.ErrPurged) || errors.Is(err, client.ErrExpired)
	if err != nil && !canNeverBeSaved || action == conflict.Replace {
		return err
	}
	_ = vs.conn.DropAttributes(n.id) // It fails if the kernel has no such inode.
	out.Size = uint64(m.sizeAfter(action))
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
	d := n.draft
	if err := vs.meetNewest(ctx, n, conflict.Save); err != nil {
		return err
	}
	if d != nil && d.doomed {
		return errDropped
	}
	return nil
}

// resolve decides between n's draft and a newer version. Unless the draft is to replace that, it returns
// what is left to save on top of it, which is nil if the draft had to be dropped. The caller holds n's lock.
func (vs *versions) resolve(ctx context.Context, n *node, p conflict.Purpose, newer *client.File) (rebased *draft, replaces bool, err error) {
	m := vs.mergeOf(n, newer)
	action, err := m.decide(ctx, p)
	switch {
	case err != nil, action == conflict.Replace:
	case action == conflict.Fail:
		vs.Logger.Error("unsaved writes were dropped", "path", m.path, "error", errOvertakenDraft)
		vs.keepCopy(n, errOvertakenDraft)
	default:
		rebased, err = m.rebase(ctx, action)
	}
	if err != nil {
		return nil, false, err
	}
	vs.mu.Lock()
	defer vs.mu.Unlock()
	switch action {
	case conflict.Replace:
		n.draft.replaces = &m.newer
		n.redate()
	case conflict.Fail:
		n.dropFenced()
	case conflict.Yield:
		n.yielded = cmp.Or(m.yielded(), n.yielded)
	}
	return rebased, action == conflict.Replace, nil
}
