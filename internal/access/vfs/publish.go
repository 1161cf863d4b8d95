//go:build linux

package vfs

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/access/vfs/meta"
	"forkguard.dev/forkguard/internal/sys/proc"
)

// A program puts a file into place by giving it a name, and may do so before its close could tell it of a loss.
// So a rename or a link saves the file first, and fails while one of its writers has lost bytes unknowingly.

// publish comes before n gets another name, which may replace an entry. The caller holds no lock.
func (sv *saver) publish(ctx context.Context, n *node, replaces bool) error {
	sv.noteCallEnded(n)
	for _, file := range sv.publishedWith(n) {
		if err := sv.publishFile(ctx, file, replaces); err != nil {
			return err
		}
	}
	if replaces {
		return sv.table.reportOrphanedLoss(n, failsReplacing)
	}
	return sv.table.reportOrphanedLoss(n, failsRenaming)
}

// publishedWith returns all nodes of a file. Of a directory, it returns the files below it whose save has failed.
func (sv *saver) publishedWith(n *node) (files []*node) {
	sv.mu.Lock()
	defer sv.mu.Unlock()
	if !n.info.IsDir() {
		return append(sv.table.siblings(n), n)
	}
	for _, h := range sv.table.writableHandles() {
		if !h.appends && h.node.hasFailed() && h.node.isWithin(n) {
			files = appendNew(files, h.node)
		}
	}
	return files
}

// hasFailed reports whether writes to n have been refused or dropped. The caller holds mu.
func (n *node) hasFailed() bool { return !n.gone && (n.refused || len(n.dropped) > 0) }

func (sv *saver) publishFile(ctx context.Context, n *node, replaces bool) error {
	sv.mu.Lock()
	hasFailed := n.hasFailed()
	sv.mu.Unlock()
	if hasFailed {
		sv.table.awaitRelease(ctx, n, 0) // A close that has reported the failure may have been the last.
	}
	err := sv.flushOwn(ctx, n)
	sv.mu.Lock()
	defer sv.mu.Unlock()
	// A log is whole without its last lines, and moving it aside is how room is made for them.
	if n.onlyAppends() && !n.isNew && errors.Is(err, client.ErrOverQuota) && (!replaces || n.draft.isRotatedBy(authorOf(ctx).thread)) {
		err = nil
	}
	for id, told := range n.dropped {
		if h, open := sv.table.handles[id]; open && !told && (replaces || !h.appends) {
			return cmp.Or(err, errDropped)
		}
	}
	if n.draft != nil && n.draft.doomed {
		return errDropped
	}
	return err
}

// isRotatedBy reports whether a thread that renames the draft's file is moving another program's log, and not publishing its own work.
func (d *draft) isRotatedBy(thread uint32) bool {
	return d.kept > 0 && !slices.ContainsFunc(proc.Thread(thread).Lineage(), d.wasWrittenBy) && thread != 0
}

// loseMapped comes after a mapping's pages were refused. The kernel forgets them, and tells only the next program that
// closes the file. So the rest of the draft is dropped too, and all who may have written them will hear. The caller holds no lock.
func (sv *saver) loseMapped(n *node, by author, cause error) {
	_ = n.with(sv.life, func() error { // fails only if the mount has ended
		if errors.Is(cause, client.ErrLockLost) {
			sv.versions.keepIfBystander(n)
		}
		sv.mu.Lock()
		defer sv.mu.Unlock()
		if cause != errDropped {
			sv.Logger.Error("writes to a mapping were dropped", "path", n.path(), "error", cause)
		}
		if n.draft != nil && !sv.table.stopping { // A mount that stops saves what was written until then.
			n.dropFenced()
		}
		for _, id := range sv.table.handlesOf(n, by) {
			n.noteDropped(id)
		}
		for _, l := range by.locks {
			if l.key.file == n.lockedAs() || sv.locks.mayHaveMapped(l, n) {
				l.dropped = appendNew(l.dropped, n)
			}
		}
		return nil
	})
	sv.pages.forgetPagesSoon(n) // The kernel keeps them although their write has failed.
}

// keepOrphan comes after a save has failed that no call waits for. The caller holds n's lock.
func (sv *saver) keepOrphan(n *node, cause error) {
	sv.Logger.Error("a file was not saved after its last close", "path", sv.table.pathOf(n), "error", cause)
	if d := n.draft; d != nil && d.mapped {
		sv.versions.keepCopy(n, cause)
	}
	sv.mu.Lock()
	defer sv.mu.Unlock()
	sv.table.noteOrphanedLoss(n, failsSyncing)
}

// keepIfBystander comes before n's draft is dropped for a lost lock, with which its writers may have had nothing to do. The caller holds n's lock.
func (vs *versions) keepIfBystander(n *node) {
	vs.mu.Lock()
	isBystander := n.draft != nil && !vs.locks.isWorkUnderLostLock(n)
	vs.mu.Unlock()
	if isBystander {
		vs.keepCopy(n, client.ErrLockLost)
	}
}

// An orphanedLoss is one whose handle has ended, perhaps before its program heard of it: a close may be that of a
// process's exit, or a shell's. It is reported once, to the next call on its file that is at least that much at risk.
type orphanedLoss struct {
	reach lossReach
	path  string // of its file at that time
}

// A lossReach says which calls a loss fails.
type lossReach int

const (
	failsReplacing lossReach = iota + 1
	failsRenaming
	failsSyncing
)

// noteRelease comes before a handle ends, and leaves what it has not heard of to its file. The caller holds mu.
func (nt *nodeTable) noteRelease(n *node, id uint64) {
	h := nt.handles[id]
	switch told, dropped := n.dropped[id]; {
	case !dropped || told:
	case !h.closeFailed:
		nt.noteOrphanedLoss(n, failsSyncing)
	case h.created && !h.appends || n.info.Size == 0: // It has no whole version to go back to.
		nt.noteOrphanedLoss(n, failsRenaming)
	default:
		nt.noteOrphanedLoss(n, failsReplacing)
	}
}

// noteOrphanedLoss records one of n's file. The caller holds mu.
func (nt *nodeTable) noteOrphanedLoss(n *node, reach lossReach) {
	if file := meta.Inode(&n.info); !n.isNew {
		nt.orphanedLosses[file] = orphanedLoss{max(nt.orphanedLosses[file].reach, reach), n.path()}
	}
}

// reportOrphanedLoss fails if n, or a file below it, has one for such a call, and takes that as told.
func (nt *nodeTable) reportOrphanedLoss(n *node, call lossReach) error {
	nt.mu.Lock()
	defer nt.mu.Unlock()
	var err error
	for file, loss := range nt.orphanedLosses {
		if loss.reach >= call && (file == meta.Inode(&n.info) || n.info.IsDir() && meta.IsWithin(loss.path, n.path())) {
			delete(nt.orphanedLosses, file)
			err = errDropped
		}
	}
	return err
}

// forgetOrphanedLoss comes after a program has written n's file anew. The caller holds mu.
func (nt *nodeTable) forgetOrphanedLoss(n *node) {
	if len(nt.orphanedLosses) > 0 {
		delete(nt.orphanedLosses, meta.Inode(&n.info))
	}
}
