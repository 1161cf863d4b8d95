//go:build linux

package mount

import (
	"cmp"
	"context"

	"forkguard.dev/forkguard/client"
)

// A program that opens its output and then waits for a lock writes after all earlier holders, so its rewrite must
// not be ordered before theirs. FUSE does not say who works under which lock, so every write follows the mount's
// last acquisition. That costs no round trip. See journal/a-write-follows-the-last-lock.md.

// An acquisition is a call by which a program may have got a lock: flock, fcntl, or making a name that must not exist.
type acquisition struct {
	serial uint64
	size   uint64 // of the history that the device knew, which has all that earlier holders saved
}

// noteAcquisition comes after one has succeeded, and before its call returns.
func (f *fileSystem) noteAcquisition() {
	size := f.client.Status().Head.Size
	f.mu.Lock()
	defer f.mu.Unlock()
	f.acquired = acquisition{f.next(), max(size, f.acquired.size)}
}

// noteRewriting comes before a write, and records what that says of the order of a rewrite. The caller holds n's lock.
func (f *fileSystem) noteRewriting(n *node, by author, appends bool) {
	d := n.draft
	if d == nil || !d.isRewrite() {
		return
	}
	d.cut.joined = d.cut.joined || appends || by.handle > d.cut.serial
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.acquired.serial <= d.cut.serial {
		return
	}
	d.cut.lastWriteFollows = f.acquired.size
	if len(d.written) == 0 {
		d.cut.firstWriteFollows = f.acquired.size
	}
}

// versionAt returns what n's file was at a size of the history, but nothing older than what its draft has truncated.
// It fails if the file has been renamed since, as a path's history ends there. The caller holds n's lock.
func (f *fileSystem) versionAt(ctx context.Context, n *node, newest *client.Info, size uint64) (client.Info, error) {
	truncated := n.draft.cut.of
	if size <= truncated.Epoch {
		return truncated, nil
	}
	var found *client.Info
	err := f.client.Log(f.pathOf(n)).Each(ctx, func(v client.Version) bool {
		isSameFile := v.Info != nil && v.Info.ID == newest.ID
		if isSameFile && v.Epoch <= size {
			found = v.Info
		}
		return isSameFile && found == nil
	})
	switch {
	case found != nil:
		return *found, err
	case truncated.ID != newest.ID: // Both machines have created it.
		return truncated, err
	}
	return truncated, cmp.Or(err, errOvertakenDraft)
}
