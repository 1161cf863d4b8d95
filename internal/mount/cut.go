//go:build linux

package mount

import (
	"bytes"
	"context"

	"forkguard.dev/forkguard/client"
)

// This file deals with a truncation that is made under no lock. It waits in the draft, so that
// other machines never see a file half rewritten, and they may save newer versions meanwhile.
// If its program takes no lock, it replaces those like any last writer. If it does take one,
// a bare truncation must not remove what other holders have written after it. One with writes
// still does, since they would otherwise be mixed with the bytes that it was to remove.

// An unlockedCut is a draft's last truncation, if that was made under no lock and none before it was deeper.
type unlockedCut struct {
	of     client.Info // the newest version at that time, or nothing if there was no file
	yields bool        // its program has asked for a lock since
}

// describeCut comes before a descriptor truncates n. It returns nil if the file is locked, or if
// its newest version cannot be read soon. It fails only if the caller is told to stop, and the
// truncation must then not be made. The caller holds n's lock.
func (f *fileSystem) describeCut(ctx context.Context, n *node, size uint64) (*unlockedCut, error) {
	f.mu.Lock()
	afterDeeper := n.draft != nil && n.draft.truncated && uint64(n.draft.cutAt) < size
	needless := afterDeeper || n.gone || f.isLocked(n)
	isNew := n.isNew
	known := n.info
	f.mu.Unlock()
	if needless {
		return nil, nil
	}
	brief, cancel := context.WithTimeout(ctx, briefWait)
	defer cancel()
	cut := f.describeCutAt(brief, f.pathOf(n))
	if cut == nil || isNew || inode(&cut.of) == inode(&known) {
		return cut, ctx.Err()
	}
	moved, err := f.newest(brief, n)
	if err != nil {
		return nil, ctx.Err()
	}
	return &unlockedCut{of: moved}, ctx.Err()
}

// describeCutAt describes a truncation of whatever is at a path, or returns nil if that cannot be read soon.
func (f *fileSystem) describeCutAt(ctx context.Context, at string) *unlockedCut {
	ctx, cancel := context.WithTimeout(ctx, briefWait)
	defer cancel()
	cut := new(unlockedCut)
	err := f.enter(ctx, 1, func() (err error) {
		cut.of, err = f.planned().stat(ctx, at, false)
		return err
	})
	if isMissing(err) {
		return new(unlockedCut)
	}
	if err != nil {
		return nil // If the failure lasts, the save reports it.
	}
	return cut
}

// isBareCut reports whether d is a truncation that has no unsaved bytes, and has not grown since.
func (d *draft) isBareCut() bool {
	return d != nil && d.truncated && len(d.written) == 0 && d.size == d.cutAt
}

// hasOnlyACut reports whether n's draft is a bare truncation, and no mapping has bytes for it.
// The caller holds no lock.
func (f *fileSystem) hasOnlyACut(ctx context.Context, n *node) (only bool) {
	look := func() error {
		only = n.draft.isBareCut()
		return nil
	}
	if n.with(ctx, look) != nil || !only { // If ctx has ended, the lock's call fails next.
		return false
	}
	f.collectPages(ctx, n)
	return n.with(ctx, look) == nil && only
}

// letCutYield records that the program which has made a bare truncation of n wants a lock, and
// brings the draft up to date. The caller holds no lock.
func (f *fileSystem) letCutYield(ctx context.Context, n *node) error {
	if !f.hasOnlyACut(ctx, n) {
		return nil
	}
	return n.with(ctx, func() error {
		f.mu.Lock()
		d := n.draft
		yields := d.isBareCut() && d.unlockedCut != nil && !n.refused && !n.gone
		if yields {
			d.unlockedCut.yields = true
			d.locked = true
			f.underLocks[n] = struct{}{}
		}
		isNew := n.isNew
		f.mu.Unlock()
		if !yields || isNew { // The save of a new file finds any rival.
			return nil
		}
		return f.catchUp(ctx, n)
	})
}

// yieldCut takes a bare truncation that yields out of n's draft, if it would remove what another machine
// has saved since. It then counts as having come before that save, which has replaced the whole file.
// The caller holds n's lock, and moves the draft onto newest next.
func (f *fileSystem) yieldCut(ctx context.Context, n *node, newest *client.File) error {
	d := n.draft
	if !d.isBareCut() || d.unlockedCut == nil || !d.unlockedCut.yields {
		return nil
	}
	overtaken, err := differFrom(ctx, f.client.OpenInfo(d.unlockedCut.of), newest, d.cutAt)
	if err != nil || !overtaken {
		return err
	}
	d.atLeast = 0
	d.truncated = false
	d.unlockedCut = nil
	return nil
}

// differFrom reports whether newer has bytes from an offset on, and those are not the same as old's.
func differFrom(ctx context.Context, old, newer *client.File, offset int64) (bool, error) {
	size := newer.Info().Size
	if size <= offset || old.Info().Tree == newer.Info().Tree {
		return false, nil
	}
	if offset == 0 || size != old.Info().Size {
		return true, nil
	}
	was := make([]byte, draftMemory)
	is := make([]byte, draftMemory)
	for at := offset; at < size; at += draftMemory {
		length := min(draftMemory, size-at)
		if _, err := old.ReadAt(ctx, was[:length], at); err != nil {
			return false, err
		}
		if _, err := newer.ReadAt(ctx, is[:length], at); err != nil {
			return false, err
		}
		if !bytes.Equal(was[:length], is[:length]) {
			return true, nil
		}
	}
	return false, nil
}
