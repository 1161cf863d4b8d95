//go:build linux

package mount

import (
	"cmp"
	"context"
	"slices"
	"syscall"

	"forkguard.dev/forkguard/client"
)

// A directory's node stands for a path, but while it is open it keeps the identity that it has. This file
// keeps a program such as rm -r from destroying a tree that another machine has put at that path since.

// isReplacedBy reports whether n is an open directory, and info describes another. The caller holds mu.
func (n *node) isReplacedBy(info *client.Info) bool {
	switch {
	case n.opens == 0:
		return false
	case n.info.ID == 0 || info.ID == 0: // Its creation is deferred.
		return inode(&n.info) != inode(info)
	}
	return n.info.ID != info.ID
}

// nearestOpen returns the first open directory on the way up from n, or nil. The root never moves, and does not count.
func (f *fileSystem) nearestOpen(n *node) *node {
	f.mu.Lock()
	defer f.mu.Unlock()
	for ; n.parent != nil; n = n.parent {
		if n.opens > 0 && n.info.IsDir() {
			return n
		}
	}
	return nil
}

// recheckAbove fails with ESTALE if n, which has just been read, may have been reached
// through an open directory that has left its path.
func (f *fileSystem) recheckAbove(ctx context.Context, n *node) error {
	if open := f.nearestOpen(n); open != nil && open != n {
		return f.recheck(ctx, open)
	}
	return nil
}

// An anchor is a directory that must still have its path when a name in it is removed or renamed.
type anchor struct {
	dir *node
	id  uint64
}

// anchorsOf returns the anchors for a change in some directories. Only one that is open,
// or is below one that is, needs any. The caller is outside the gate.
func (f *fileSystem) anchorsOf(ctx context.Context, dirs ...*node) (anchors []anchor, err error) {
	for _, dir := range slices.Compact(dirs) {
		open := f.nearestOpen(dir)
		if open == nil {
			continue
		}
		id := f.infoOf(dir).ID
		if open != dir {
			id, err = f.identifyBelow(ctx, dir, open)
			if err != nil {
				return nil, err
			}
		}
		if id != 0 { // Otherwise its creation is deferred, under a lease.
			anchors = append(anchors, anchor{dir, id})
		}
	}
	return anchors, nil
}

// identifyBelow returns the ID of the directory at dir's path, provided that an open one above it is still in place.
func (f *fileSystem) identifyBelow(ctx context.Context, dir, open *node) (uint64, error) {
	found, err := f.identifyDir(ctx, dir)
	if err != nil {
		return 0, err
	}
	above, err := f.identifyDir(ctx, open)
	if err != nil {
		return 0, err
	}
	if want := f.infoOf(open).ID; want != 0 && want != cmp.Or(above.id, want) {
		f.snapshot.expire() // The kernel walks the path again.
		return 0, syscall.ESTALE
	}
	return found.id, nil
}

// planAnchored is a plan that holds only while the anchors are in place.
func (f *fileSystem) planAnchored(ctx context.Context, anchors []anchor, check plan) plan {
	return func() []effect {
		for _, a := range anchors {
			found, err := f.planned().stat(ctx, f.pathOf(a.dir), false)
			if err != nil || found.ID != a.id {
				return nil
			}
		}
		return check()
	}
}

// displaceAnchored is displace for changes that are refused unless the anchors are in place.
func (f *fileSystem) displaceAnchored(ctx context.Context, anchors []anchor, n *node, name alias, changes ...client.Change) (client.Saved, error) {
	changes = slices.Clip(changes)
	for _, a := range anchors {
		changes = append(changes, client.Check(f.pathOf(a.dir)).IfID(a.id))
	}
	saved, err := f.displace(ctx, n, name, changes...)
	if len(anchors) > 0 && isElsewhere(err) {
		f.snapshot.expire() // The kernel may walk the path again.
	}
	return saved, err
}
