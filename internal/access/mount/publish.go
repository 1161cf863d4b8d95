//go:build linux

package mount

import (
	"cmp"
	"context"
	"errors"
	"io"
	"slices"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/access/vfs/meta"
	"forkguard.dev/forkguard/internal/access/writeback"
	"forkguard.dev/forkguard/internal/sys/proc"
)

// A program puts a file into place by giving it a name, and may do so before its close could tell it of a loss.
// So a rename or a link saves the file first, and fails while one of its writers has lost bytes unknowingly.

// publish comes before n gets another name, which may replace an entry. The caller holds no lock.
func (f *fileSystem) publish(ctx context.Context, n *node, replaces bool) error {
	f.noteCallEnded(n)
	for _, file := range f.publishedWith(n) {
		if err := f.publishFile(ctx, file, replaces); err != nil {
			return err
		}
	}
	if replaces {
		return f.reportOrphanedLoss(n, failsReplacing)
	}
	return f.reportOrphanedLoss(n, failsRenaming)
}

// publishedWith returns all nodes of a file. Of a directory, it returns the files below it whose save has failed.
func (f *fileSystem) publishedWith(n *node) (files []*node) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if !n.info.IsDir() {
		return append(f.siblings(n), n)
	}
	for _, h := range f.handles {
		if h.writes && !h.appends && h.node.hasFailed() && h.node.isWithin(n) {
			files = appendNew(files, h.node)
		}
	}
	return files
}

// hasFailed reports whether writes to n have been refused or dropped. The caller holds mu.
func (n *node) hasFailed() bool { return !n.gone && (n.refused || len(n.dropped) > 0) }

func (f *fileSystem) publishFile(ctx context.Context, n *node, replaces bool) error {
	f.mu.Lock()
	hasFailed := n.hasFailed()
	f.mu.Unlock()
	if hasFailed {
		f.awaitRelease(ctx, n, 0) // A close that has reported the failure may have been the last.
	}
	err := f.flushOwn(ctx, n)
	f.mu.Lock()
	defer f.mu.Unlock()
	// A log is whole without its last lines, and moving it aside is how room is made for them.
	if n.appended && !n.isNew && errors.Is(err, client.ErrOverQuota) && (!replaces || n.draft.isRotatedBy(authorOf(ctx).thread)) {
		err = nil
	}
	for id, told := range n.dropped {
		if h, open := f.handles[id]; open && !told && (replaces || !h.appends) {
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
func (f *fileSystem) loseMapped(n *node, by author, cause error) {
	_ = n.with(f.life, func() error { // fails only if the mount has ended
		f.mu.Lock()
		defer f.mu.Unlock()
		if cause != errDropped {
			f.Logger.Error("writes to a mapping were dropped", "path", n.path(), "error", cause)
		}
		if n.draft != nil && !f.stopping { // A mount that stops saves what was written until then.
			n.dropFenced()
		}
		for _, id := range f.handlesOf(n, by) {
			n.noteDropped(id)
		}
		for _, l := range by.locks {
			if l.key.file == n.lockedAs() || f.mayHaveMapped(l, n) {
				l.dropped = appendNew(l.dropped, n)
			}
		}
		return nil
	})
	f.forgetPagesSoon(n) // The kernel keeps them although their write has failed.
}

// keepOrphan comes after a save has failed that no call waits for. The caller holds n's lock.
func (f *fileSystem) keepOrphan(n *node, cause error) {
	f.Logger.Error("a file was not saved after its last close", "path", f.pathOf(n), "error", cause)
	if d := n.draft; d != nil && d.mapped {
		f.keepCopy(n, cause)
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	f.noteOrphanedLoss(n, failsSyncing)
}

// keepIfBystander comes before n's draft is dropped for a lost lock, with which its writers may have had nothing to do. The caller holds n's lock.
func (f *fileSystem) keepIfBystander(n *node) {
	f.mu.Lock()
	d := n.draft
	isBystander := d != nil && !d.locked && len(d.holders)+len(d.employers) == 0
	f.mu.Unlock()
	if isBystander {
		f.keepCopy(n, client.ErrLockLost)
	}
}

// keepCopy copies n's draft to the home, if that has room. The caller holds n's lock.
func (f *fileSystem) keepCopy(n *node, cause error) {
	d, home, at := n.draft, f.TempDir, f.pathOf(n)
	if d.doomed || d.isBare() || home == "" {
		return
	}
	var dir string
	err := f.scratch.checkRoom(d.size)
	if err == nil {
		dir, err = f.keeper().KeepDraft("Writes to an open file were not saved: "+cause.Error(), at, io.NewSectionReader(draftReader{f.life, d}, 0, d.size))
	}
	if err != nil {
		writeback.DiscardKept(home, dir)
		f.Logger.Error("no copy of unsaved writes could be kept", "path", at, "error", err)
		return
	}
	f.Logger.Error("a copy of unsaved writes is kept", "path", at, "in", dir)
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
func (f *fileSystem) noteRelease(n *node, id uint64) {
	h := f.handles[id]
	switch told, dropped := n.dropped[id]; {
	case !dropped || told:
	case !h.closeFailed:
		f.noteOrphanedLoss(n, failsSyncing)
	case h.created && !h.appends || n.info.Size == 0: // It has no whole version to go back to.
		f.noteOrphanedLoss(n, failsRenaming)
	default:
		f.noteOrphanedLoss(n, failsReplacing)
	}
}

// noteOrphanedLoss records one of n's file. The caller holds mu.
func (f *fileSystem) noteOrphanedLoss(n *node, reach lossReach) {
	if file := meta.Inode(&n.info); !n.isNew {
		f.orphanedLosses[file] = orphanedLoss{max(f.orphanedLosses[file].reach, reach), n.path()}
	}
}

// reportOrphanedLoss fails if n, or a file below it, has one for such a call, and takes that as told.
func (f *fileSystem) reportOrphanedLoss(n *node, call lossReach) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	var err error
	for file, loss := range f.orphanedLosses {
		if loss.reach >= call && (file == meta.Inode(&n.info) || n.info.IsDir() && meta.IsWithin(loss.path, n.path())) {
			delete(f.orphanedLosses, file)
			err = errDropped
		}
	}
	return err
}

// forgetOrphanedLoss comes after a program has written n's file anew. The caller holds mu.
func (f *fileSystem) forgetOrphanedLoss(n *node) {
	if len(f.orphanedLosses) > 0 {
		delete(f.orphanedLosses, meta.Inode(&n.info))
	}
}
