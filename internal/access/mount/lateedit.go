//go:build linux

package mount

import (
	"bytes"
	"context"
	"slices"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/access/vfs/meta"
)

// An unlock leaves the edits of unrelated programs unsaved, or it would show their files half written. Yet such a program
// may have worked for the holder. So an edit that has outlived a lock is late: it fails rather than undo what
// another machine has saved under a lock since. See journal/bugs/unlock-does-not-save-a-childs-file.md.

// A lateness says whether a node's draft has outlived a lock.
type lateness int

const (
	onTime lateness = iota
	// lateUnlessLocked is for a draft whose file was locked meanwhile, or that may have been on its way.
	lateUnlessLocked
	// late stays, whoever locks the file afterwards.
	late
)

// noteLateEdits comes before l lets other machines in.
func (f *fileSystem) noteLateEdits(l *fileLock) {
	head := f.client.Status().Head.Size
	f.mu.Lock()
	defer f.mu.Unlock()
	if !l.isExclusive() && !l.lost() {
		return
	}
	for id, h := range f.handles {
		if !h.writes {
			continue
		}
		h.outlivedLock = true
		f.handles[id] = h
		switch n := h.node; {
		case n.draft != nil && !n.draft.locked && len(n.draft.threads) > 0:
			if n.lateness == onTime && !n.draft.mapped && len(n.draft.holders)+len(n.draft.employers) > 0 && !l.lost() {
				n.lateAfter = head // It is work under a lock that goes on.
			}
			n.lateness = late
		case n.draft != nil || l.lost():
			n.lateness = max(n.lateness, lateUnlessLocked)
		}
	}
}

// collectLatePages comes when l has been granted, before its owner hears of that. A page that is dirty by now is not the holder's work.
// Where another program may have left it so since an earlier lock, it is late. The caller holds no lock.
func (f *fileSystem) collectLatePages(ctx context.Context, l *fileLock) {
	f.mu.Lock()
	holders, others := map[*node]bool{}, map[*node]bool{}
	for _, h := range f.handles {
		holders[h.node] = holders[h.node] || h.mayMapFor(l) || h.node.lockedAs() == l.key.file
		others[h.node] = others[h.node] || h.outlivedLock && h.reads && !h.mayMapFor(l)
	}
	for _, other := range f.locks {
		if other != l && len(other.ranges) > 0 {
			delete(others, other.node) // Its pages are that lock's to save.
		}
	}
	f.mu.Unlock()
	for n, mayBeLate := range others {
		if !mayBeLate || !holders[n] {
			continue
		}
		f.collectPages(ctx, n)
		_ = n.with(ctx, func() error { // If ctx has ended, the lock's call fails next.
			f.mu.Lock()
			defer f.mu.Unlock()
			if d := n.draft; d != nil && d.mapped && len(d.holders) == 0 {
				n.lateness = late
			}
			return nil
		})
	}
}

// hasLateEdit reports whether n's draft is such an edit. A mapping's pages may be as old as their handle, unless a holder has written them.
// The caller holds n's lock.
func (f *fileSystem) hasLateEdit(n *node) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	d := n.draft
	isEdit := d.positioned && !d.isBare() && !d.isRewrite() && !n.isNew
	hasLatePages := d.mapped && len(d.holders) == 0 && slices.ContainsFunc(d.handles, func(id uint64) bool { return f.handles[id].outlivedLock })
	return isEdit && (n.lateness == late || !d.locked && (n.lateness == lateUnlessLocked || hasLatePages))
}

// undoesNextHolder reports whether n's draft is late, and saving it would undo a part of a newer
// version that was saved under a lock. The caller holds n's lock.
func (f *fileSystem) undoesNextHolder(ctx context.Context, n *node, newer *client.Info) (bool, error) {
	d := n.draft
	base := d.base.Info()
	if newer.Tree == base.Tree || !f.hasLateEdit(n) {
		return false, nil
	}
	f.mu.Lock()
	lateAfter := n.lateAfter
	f.mu.Unlock()
	if cameFirst, err := f.wasSavedBy(ctx, n, newer, lateAfter); cameFirst || err != nil {
		return false, err
	}
	then, now := meta.SaveCountsOf(&base), meta.SaveCountsOf(newer)
	switch {
	case now.Edits != then.Edits: // The draft would be laid over it.
		return differIn(ctx, d.base, f.client.OpenInfo(*newer), d.written)
	case now.Appends != then.Appends || f.isBehind(n):
		return false, nil
	}
	return f.mayBeFencedSince(ctx, n, &base)
}

// mayBeFencedSince reports false if the history shows that no write of n's file since a version was under a fence.
func (f *fileSystem) mayBeFencedSince(ctx context.Context, n *node, old *client.Info) (bool, error) {
	reached := false
	err := f.client.Log(f.pathOf(n)).EachOfFile(ctx, func(v client.Version) bool {
		reached = v.Info.Tree == old.Tree
		isFenced := v.Locked && v.Action == "write"
		return !reached && !isFenced
	})
	return !reached, err
}

// differIn reports whether two versions have other bytes somewhere in some extents. What lies beyond an end counts as zeros.
func differIn(ctx context.Context, a, b *client.File, extents []client.Extent) (bool, error) {
	for _, e := range extents {
		for at := e.Start; at < e.End; at += draftMemory {
			parts, err := readParts(ctx, client.Extent{Start: at, End: min(at+draftMemory, e.End)}, a, b)
			if err != nil {
				return false, err
			}
			if !bytes.Equal(parts[0], parts[1]) {
				return true, nil
			}
		}
	}
	return false, nil
}
