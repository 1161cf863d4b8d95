//go:build linux

package mount

import (
	"bytes"
	"context"
	"errors"

	"forkguard.dev/forkguard/client"
)

// This file deals with a truncation that is made under no lock. It waits in the draft, so that
// other machines never see a file half rewritten, and they may save newer versions meanwhile.
// If its program takes no lock, it replaces those like any last writer. If it does take one,
// the truncation must not remove what other holders have written after it.

// errCutOvertaken says that a draft was dropped, as it could be saved neither with its truncation nor without.
var errCutOvertaken = errors.New("another machine has saved the file since it was truncated and written with no lock")

// An unlockedCut is a draft's deepest truncation, if that was made under no lock.
type unlockedCut struct {
	of     client.Info // the newest version at that time, or nothing if there was no file
	yields bool        // its program has asked for a lock since
}

// describeCut comes before a descriptor truncates n. It returns nil if the file is locked, or if
// its newest version cannot be read. The caller holds n's lock.
func (f *fileSystem) describeCut(ctx context.Context, n *node) *unlockedCut {
	f.mu.Lock()
	needless := authorOf(ctx).handle == 0 || n.gone || f.isLocked(n)
	isNew := n.isNew
	known := n.info
	f.mu.Unlock()
	if needless {
		return nil
	}
	cut := f.describeCutAt(ctx, f.pathOf(n))
	if cut == nil || isNew || inode(&cut.of) == inode(&known) {
		return cut
	}
	moved, err := f.newest(ctx, n)
	if err != nil {
		return nil
	}
	return &unlockedCut{of: moved}
}

// describeCutAt is describeCut for whatever is at a path.
func (f *fileSystem) describeCutAt(ctx context.Context, at string) *unlockedCut {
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

// letCutYield records that the program which has truncated n wants a lock, and brings the draft
// up to date. The caller holds no lock.
func (f *fileSystem) letCutYield(ctx context.Context, n *node) error {
	err := n.with(ctx, func() error {
		f.mu.Lock()
		d := n.draft
		yields := d != nil && d.unlockedCut != nil && !n.refused && !n.gone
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
	if err != nil {
		_ = f.freshPages(ctx, n) // It fails only if the caller is told to stop.
	}
	return err
}

// yieldCut takes a truncation that yields out of n's draft, if it would remove what another machine
// has saved since. It then counts as having come before that save, which has replaced the whole file.
// The caller holds n's lock, and moves the draft onto newest next.
func (f *fileSystem) yieldCut(ctx context.Context, n *node, newest *client.File) error {
	d := n.draft
	if d == nil || d.unlockedCut == nil || !d.unlockedCut.yields {
		return nil
	}
	old := d.unlockedCut.of
	overtaken, err := differFrom(ctx, f.client.OpenInfo(old), newest, d.cutAt)
	if err != nil || !overtaken {
		return err
	}
	switch {
	case old.Size <= d.cutAt:
		d.atLeast = d.size // It has cut nothing off.
	case len(d.written) == 0 && d.size == d.cutAt:
		d.atLeast = 0
	default: // What came after the cut would be mixed with the bytes that it was to remove.
		f.mu.Lock()
		defer f.mu.Unlock()
		n.dropFenced()
		return errCutOvertaken
	}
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
