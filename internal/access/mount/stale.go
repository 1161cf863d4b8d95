//go:build linux

package mount

import (
	"context"
	"io/fs"
	"slices"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"

	"forkguard.dev/forkguard/client"
)

// This file keeps programs from writing or locking what only a stale view still shows.

// needsConfirming reports whether a stale view's answer to a lookup, which is nil for a miss, could mislead a change.
// No request follows a miss, though the call may be an open for writing. The kernel follows a symlink by itself. Changes
// to an open file follow it when it is moved, as the kernel does not say whether they came by path. And it skips a rename
// between two names that it takes for links to one file.
func (f *fileSystem) needsConfirming(shown *client.Info) bool {
	if shown == nil || shown.Mode&fs.ModeSymlink != 0 || shown.IsLinked() {
		return true
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	return slices.ContainsFunc(f.nodesOf(shown), (*node).isOpen)
}

// confirmsOpening reports whether an open must not go by a stale view. An empty file may be a
// lock file, and the kernel does not say whether the open was to create it.
func (f *fileSystem) confirmsOpening(shown *client.Info, flags uint32) bool {
	return f.snapshot != nil && (wanted(flags)&fuse.W_OK != 0 || shown.Size == 0)
}

// expireIfChanged ends the view if a fresh read has found something else than it has shown, so
// that no later read is older. Either may be nil for nothing.
func (f *fileSystem) expireIfChanged(shown, found *client.Info) {
	if shown == nil && found == nil {
		return
	}
	if shown == nil || found == nil || shown.Version != found.Version || shown.Tree != found.Tree || shown.Links != found.Links {
		f.snapshot.expire()
	}
}

// noteDisplaced records that n was found to have left its path. The caller holds mu.
func (f *fileSystem) noteDisplaced(n *node) {
	for id, h := range f.handles {
		if h.node == n && h.unconfirmed {
			h.displaced = true
			f.handles[id] = h
		}
	}
}

// confirmOpening comes before a lock. It fails if the handle was opened from a stale view,
// and another machine has taken the file from its name. That may have been before the open,
// and others would then lock another file for the same purpose.
func (f *fileSystem) confirmOpening(ctx context.Context, n *node, id uint64) error {
	if !f.handle(id).unconfirmed {
		return nil
	}
	if _, err := f.readAnew(ctx, f.planned, n, nil); err != nil {
		return err
	}
	if f.handle(id).displaced {
		return syscall.ESTALE
	}
	f.editHandle(id, func(h *handle) { h.unconfirmed = false })
	return nil
}
