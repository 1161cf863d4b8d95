//go:build linux

package vfs

import (
	"context"
	"slices"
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
func (lt *lockTable) noteLateEdits(l *fileLock) {
	head := lt.client.Status().Head.Size
	lt.mu.Lock()
	defer lt.mu.Unlock()
	if !l.isExclusive() && !l.lost() {
		return
	}
	for id, h := range lt.table.writableHandles() {
		h.outlivedLock = true
		lt.table.handles[id] = h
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
func (lc *locker) collectLatePages(ctx context.Context, l *fileLock) {
	lc.mu.Lock()
	holders, others := map[*node]bool{}, map[*node]bool{}
	for _, h := range lc.table.writableHandles() {
		holders[h.node] = holders[h.node] || h.mayMapFor(l) || h.node.lockedAs() == l.key.file
		others[h.node] = others[h.node] || h.outlivedLock && h.reads && !h.mayMapFor(l)
	}
	for _, other := range lc.locks.locks {
		if other != l && len(other.ranges) > 0 {
			delete(others, other.node) // Its pages are that lock's to save.
		}
	}
	lc.mu.Unlock()
	for n, mayBeLate := range others {
		if !mayBeLate || !holders[n] {
			continue
		}
		lc.pages.collectPages(ctx, n)
		_ = n.with(ctx, func() error { // If ctx has ended, the lock's call fails next.
			lc.mu.Lock()
			defer lc.mu.Unlock()
			if d := n.draft; d != nil && d.mapped && len(d.holders) == 0 {
				n.lateness = late
			}
			return nil
		})
	}
}

// hasLateEdit reports whether n's draft is such an edit. A mapping's pages may be as old as their handle, unless a holder has written them.
// The caller holds n's lock.
func (vs *versions) hasLateEdit(n *node) bool {
	vs.mu.Lock()
	defer vs.mu.Unlock()
	d := n.draft
	isEdit := d.positioned && !d.isBare() && !d.isRewrite() && !n.isNew
	hasLatePages := d.mapped && len(d.holders) == 0 && slices.ContainsFunc(d.handles, func(id uint64) bool { return vs.table.handles[id].outlivedLock })
	return isEdit && (n.lateness == late || !d.locked && (n.lateness == lateUnlessLocked || hasLatePages))
}
