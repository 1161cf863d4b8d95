//go:build linux

package mount

import (
	"context"
	"math"

	"forkguard.dev/forkguard/client"
)

// Another machine can save a file under a lock while a rewrite of it is open here. If the rewrite's writes came first, it must
// not replace that version, and if they came last, they must not vanish. A write makes no round trip, so the mount can know
// that it followed a save, but never that it preceded one. Where the order is not known, close fails.
// See journal/an-overtaken-rewrite-fails.md.

// noteRewriting comes before a write, and records which saves a rewrite is known to follow. The caller holds n's lock.
func (n *node) noteRewriting(c *client.Client, by author) {
	switch d := n.draft; {
	case d == nil || !d.isRewrite():
	case by.mapped: // Its pages may have been changed long ago.
		d.cut.writesFollow = 0
	case len(d.written) == 0:
		d.cut.writesFollow = c.Status().Head.Size
	}
}

// undated stands for a size of the history that may have any save.
const undated = math.MaxUint64

// dateEdit comes before a write returns. If the draft could now replace a newer version with old bytes, it learns which saves
// have come first: their programs may have taken turns with this one, by a lock that the mount cannot see. A mapping's stores
// may have been made at any time. The caller holds n's lock.
func (f *fileSystem) dateEdit(ctx context.Context, n *node) {
	d := n.draft
	if d == nil || n.isNew || d.isBare() || d.isRewrite() || d.merges() || d.mayBeAppends() || d.follows != 0 && !d.mapped {
		return
	}
	follows := uint64(undated)
	if !d.mapped {
		ctx, cancel := context.WithTimeout(ctx, briefWait) // A write goes on while the servers are away.
		defer cancel()
		if _, err := f.newestOrShown(ctx, n); err == nil {
			follows = f.client.Status().Head.Size
		}
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	d.follows = follows
}

// rebaseRewrite is rebase for a draft with bytes of its own, whose truncation must not erase a newer version.
// It succeeds if they were written later, and leave nothing for the truncation to erase.
func (f *fileSystem) rebaseRewrite(ctx context.Context, n *node, newer *client.File) (*draft, error) {
	d := n.draft
	info := newer.Info()
	wroteLast, err := overtaking{f, n, info}.draftFollowsIt(ctx)
	if err != nil {
		return nil, err
	}
	if !wroteLast {
		return nil, errOvertakenDraft
	}
	d.cut.of = info
	d.cut.fencedSince = false
	return d.layOver(ctx, newer, 0)
}

// wasSavedBy reports whether a version is the newest of n's file, and the history had it at some size.
func (f *fileSystem) wasSavedBy(ctx context.Context, n *node, version *client.Info, size uint64) (was bool, err error) {
	if size == 0 {
		return false, nil
	}
	err = f.client.Log(f.pathOf(n)).Each(ctx, func(last client.Version) bool {
		was = last.Info != nil && last.Info.Version == version.Version && last.Epoch <= size
		return false
	})
	return was, err
}
