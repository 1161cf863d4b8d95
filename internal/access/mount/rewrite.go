//go:build linux

package mount

import (
	"cmp"
	"context"
	"slices"

	"github.com/hanwen/go-fuse/v2/fuse"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/access/mount/kernel"
)

// Another machine can save a file under a lock while a rewrite of it is open here. If the rewrite's writes came first, it must
// not replace that version, and if they came last, they must not vanish. A write makes no round trip, so the mount can know
// that it followed a save, but never that it preceded one. Where the order is not known, close fails.
// See journal/an-overtaken-rewrite-fails.md.
//
// A lock of which the other writer was only a bystander fails no rewrite: the last to close wins. But bystanders
// may work for holders, unknown to their mounts. So a rewrite that was all written before a lock here was released or lost loses to one that was saved after it.
// See journal/rewrite-fails-for-a-strangers-lock.md.

// isWholeRewrite reports whether the draft may win or lose a race as a whole. Appends must all arrive.
func (d *draft) isWholeRewrite() bool { return d.isRewrite() && d.appendedBytes == 0 && !d.mapped }

// isBystander reports whether a process is known to descend from no holder of an exclusive lock.
func (f *fileSystem) isBystander(process uint32) bool {
	locks := f.heldLocks()
	if len(locks) == 0 || process == 0 {
		return false
	}
	lineage := kernel.Thread(process).Lineage()
	f.mu.Lock()
	defer f.mu.Unlock()
	employs := func(l *fileLock) bool { return l.isExclusive() && l.isKin(lineage) }
	return len(lineage) > 0 && !slices.ContainsFunc(locks, employs)
}

// continueRewrite comes before a write at an offset. A shell's `> file` has its truncation saved before
// it writes, as it closes one descriptor. Its text is a rewrite all the same. The caller holds n's lock.
func (f *fileSystem) continueRewrite(n *node, in *fuse.WriteIn) {
	f.mu.Lock()
	defer f.mu.Unlock()
	fillsEmptyFile := n.draft == nil && n.info.Size == 0 && n.missed == 0 && in.Offset == 0
	if fillsEmptyFile && f.handles[in.Fh].rewrites && len(n.dropped) == 0 && !f.isLocked(n) {
		n.draft = f.newDraft(n)
		n.draft.truncate(cut{of: n.info})
	}
}

// A historyMark is a size of the history, or 0 while that is being read. It is guarded by fileSystem.mu.
type historyMark struct{ size uint64 }

// dateRewrites comes before l is released. It learns which saves come after the rewrites that were written meanwhile, and stay unsaved.
func (f *fileSystem) dateRewrites(ctx context.Context, l *fileLock) error {
	var marks []*historyMark
	f.mu.Lock()
	for _, h := range f.handles {
		n := h.node
		if !h.writes || n.draft == nil || !n.draft.hasRewritten || !l.isExclusive() || l.lost() {
			continue
		}
		n.writesPrecede = cmp.Or(n.writesPrecede, new(historyMark))
		if n.writesPrecede.size == 0 {
			marks = append(marks, n.writesPrecede)
		}
	}
	f.mu.Unlock()
	if len(marks) == 0 {
		return nil
	}
	root, err := f.client.Stat(ctx, "/") // No lease answers for that.
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, mark := range marks {
		mark.size = cmp.Or(mark.size, root.Epoch)
	}
	return err
}

// A lastWrite is what the mount knew when a rewrite was last written to.
type lastWrite struct {
	held   []*fileLock // no other machine could have these
	lapsed []*fileLock // and these it could, then or at an earlier write
	known  uint64      // the history's size, if any were held
}

// noteLastWrite comes before a write to a rewrite. The caller holds n's lock.
func (f *fileSystem) noteLastWrite(n *node) {
	var w lastWrite
	for _, l := range slices.Concat(n.lastWrite.held, n.lastWrite.lapsed) {
		if l.lost() {
			w.lapsed = append(w.lapsed, l)
		}
	}
	locks := f.heldLocks()
	if len(locks) > 0 {
		w.known = f.client.Status().Head.Size
	}
	for _, l := range locks {
		if l.shared.Held() {
			w.held = append(w.held, l)
		} else {
			w.lapsed = appendNew(w.lapsed, l)
		}
	}
	n.lastWrite = w
	n.draft.cut.superseded = false
}

// A raceResult is what becomes of a whole rewrite that a bystander's save has overtaken.
type raceResult int

const (
	rewriteWins raceResult = iota
	rewriteLoses
	rewriteFails // it may rest on a lock that had gone to the other machine, or it may have been written last
)

// judgeRace decides that for n's draft, and a save in an epoch. The caller holds n's lock.
func (f *fileSystem) judgeRace(ctx context.Context, n *node, epoch uint64) raceResult {
	w := n.lastWrite
	learnOfLosses(ctx, slices.Concat(w.held, w.lapsed), lostLockGrace)
	if slices.ContainsFunc(w.lapsed, (*fileLock).lost) {
		return rewriteFails
	}
	if f.wasUnlockedBefore(n, epoch) {
		return rewriteLoses
	}
	for _, l := range w.held {
		if !l.lost() || epoch <= w.known {
			continue
		}
		if stillHeld, err := l.shared.WasHeldAt(ctx, epoch); err != nil {
			return rewriteFails
		} else if !stillHeld {
			return rewriteLoses
		}
	}
	return rewriteWins
}

// wasUnlockedBefore reports whether an unlock on this mount began after all of n's writes, and before an epoch.
func (f *fileSystem) wasUnlockedBefore(n *node, epoch uint64) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	mark := n.writesPrecede
	return mark != nil && mark.size != 0 && mark.size < epoch
}

// supersede is rebase for a rewrite that has lost as a whole. Only its attributes are left to save,
// and any further write fails, as it would land in the other version. The caller holds n's lock.
func (f *fileSystem) supersede(n *node, newer *client.File) (*draft, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	d := n.draft
	n.yielded = &yieldedCut{cut: d.cut, handles: d.handles, wasRead: true}
	if !d.byPath {
		return nil, nil
	}
	rebased := d.blank(newer)
	rebased.authorship = d.authorship
	return rebased, nil
}

// noteRewriting comes before a write, and records which saves a rewrite is known to follow. The caller holds n's lock.
func (f *fileSystem) noteRewriting(n *node, by author) {
	d := n.draft
	if d == nil || !d.isRewrite() {
		return
	}
	f.noteLastWrite(n)
	switch {
	case by.mapped: // Its pages may have been changed long ago.
		d.cut.writesFollow = 0
	case len(d.written) == 0:
		d.cut.writesFollow = f.client.Status().Head.Size
	}
}

// rebaseRewrite is rebase for a draft with bytes of its own, whose truncation must not erase a newer version.
// It succeeds if they were written later, and leave nothing for the truncation to erase.
func (f *fileSystem) rebaseRewrite(ctx context.Context, n *node, newer *client.File) (*draft, error) {
	d := n.draft
	if d.cut.superseded && !d.lostItsLock() {
		return f.supersede(n, newer)
	}
	info := newer.Info()
	overwritesAll := len(extentsOutside(client.Extent{End: info.Size}, d.written)) == 0
	if !d.isRewrite() || d.lostItsLock() || !overwritesAll {
		return nil, errOvertakenDraft
	}
	var wroteLast bool
	err := f.client.Log(f.pathOf(n)).Each(ctx, func(last client.Version) bool {
		wroteLast = last.Info != nil && last.Info.Version == info.Version && last.Epoch <= d.cut.writesFollow
		return false
	})
	if err != nil {
		return nil, err
	}
	if !wroteLast {
		return nil, errOvertakenDraft
	}
	d.cut.of = info
	d.cut.fencedSince = false
	return d.layOver(ctx, newer, 0)
}
