//go:build linux

package mount

import (
	"cmp"
	"context"
	"errors"
	"io"

	"forkguard.dev/forkguard/client"
)

// A program puts a file into place by giving it a name, and may do so before its close could tell it of a loss.
// So a rename or a link saves the file first, and fails while one of its writers has lost bytes unknowingly.

// publish comes before n gets another name, which may replace an entry. The caller holds no lock.
func (f *fileSystem) publish(ctx context.Context, n *node, replaces bool) error {
	for _, file := range f.publishedWith(n) {
		if err := f.publishFile(ctx, file, replaces); err != nil {
			return err
		}
	}
	return f.reportOrphanedLoss(n)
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
	if !replaces && n.appended && !n.isNew && errors.Is(err, client.ErrOverQuota) {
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

// keepOrphan comes after a save has failed that no call waits for. It copies the draft to the home. The caller holds n's lock.
func (f *fileSystem) keepOrphan(n *node, cause error) {
	f.mu.Lock()
	f.noteOrphanedLoss(n)
	at := n.path()
	f.mu.Unlock()
	log := f.Logger.With("path", at, "error", cause)
	if d := n.draft; d != nil && !d.doomed && d.mapped {
		dir, err := keepDraft(f.scratch.home, cause.Error(), at, io.NewSectionReader(draftReader{f.life, d}, 0, d.size))
		if err != nil {
			discardKept(f.scratch.home, dir)
			dir = "nowhere: " + err.Error()
		}
		log = log.With("kept", dir)
	}
	log.Error("a file was not saved after its last close")
}

// noteOrphanedLoss records that n's file has lost writes after their descriptor's last close. The caller holds mu.
func (f *fileSystem) noteOrphanedLoss(n *node) {
	if n.info.ID != 0 {
		f.orphanedLosses[n.info.ID] = struct{}{}
	}
}

// reportOrphanedLoss fails once after such a loss.
func (f *fileSystem) reportOrphanedLoss(n *node) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	if _, lost := f.orphanedLosses[n.info.ID]; !lost {
		return nil
	}
	delete(f.orphanedLosses, n.info.ID)
	return errDropped
}
