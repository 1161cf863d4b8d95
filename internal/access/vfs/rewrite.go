//go:build linux

package vfs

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
func (vs *versions) dateEdit(ctx context.Context, n *node) {
	d := n.draft
	if d == nil || n.isNew || d.isBare() || d.isRewrite() || d.merges() || d.mayBeAppends() || d.follows != 0 && !d.mapped {
		return
	}
	follows := uint64(undated)
	if !d.mapped {
		ctx, cancel := context.WithTimeout(ctx, briefWait) // A write goes on while the servers are away.
		defer cancel()
		if _, err := vs.reader.newestOrShown(ctx, n); err == nil {
			follows = vs.client.Status().Head.Size
		}
	}
	vs.mu.Lock()
	defer vs.mu.Unlock()
	d.follows = follows
}
