//go:build linux

package vfs

import (
	"context"
	"slices"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/access/vfs/meta"
)

// A cut is a truncation that has yet to be saved.
type cut struct {
	size   int64
	of     client.Info // the file's newest version when it was called
	byOpen bool
	// stands is set if it is saved before its call returns, so that no other save comes after that call.
	stands bool
	// fencedSince is set once the history has shown a later write that is, or may be, under a fence.
	fencedSince bool
	// unfencedTo is a size of the history up to which it has shown none. So a save that has lost a race reads only what is new.
	unfencedTo uint64
	// writesFollow is a size of the history that is known to be older than all writes after it.
	writesFollow uint64
}

func (c cut) onlyLengthens() bool { return c.size >= c.of.Size && c.of.Size > 0 }

// A yieldedCut is one that a later save has made void, before anything was written after it.
type yieldedCut struct {
	cut
	handles   []uint64
	counted   bool // that save was, so whoever locks the file goes on from it
	isPreview bool // only a look at the file has made it void: see preview
	wasRead   bool // one of the handles has read that save since
}

// newestOrShown returns the newest version of n's file. If there is none, the one that n shows stands
// in for it, so that no later save is taken for an earlier one. The caller holds n's lock.
func (rd *reader) newestOrShown(ctx context.Context, n *node) (client.Info, error) {
	rd.mu.Lock()
	known, shown := n.info, rd.baseOf(n).Info()
	onlyHere := n.isNew || n.gone
	rd.mu.Unlock()
	if onlyHere {
		return shown, nil
	}
	newest, err := rd.planned().Stat(ctx, rd.table.pathOf(n), false)
	if meta.IsMissing(err) || err == nil && !meta.IsSameEntry(&newest, &known) {
		newest, err = rd.newest(ctx, n)
	}
	if meta.IsMissing(err) {
		return shown, nil
	}
	return newest, err
}

// newCut describes a truncation of n that comes with a request for attributes. The caller holds n's lock.
func (vs *versions) newCut(ctx context.Context, n *node, size uint64) (c cut, err error) {
	c = cut{size: int64(size), stands: vs.locks.isLockedInPart(n, 0) || authorOf(ctx).handle == 0}
	if err := vs.reader.awaitAppends(ctx, n); err != nil {
		return c, err
	}
	c.of, err = vs.reader.newestOrShown(ctx, n)
	// An earlier truncation that has been overtaken must not take this one with it.
	if d := n.draft; err == nil && d != nil && c.size > d.cut.size && d.isCutOvertaken(&c.of) {
		err = vs.catchUp(ctx, n)
	}
	return c, err
}

// resumeCut comes before a write at an offset. If that goes on with a rewrite whose truncation
// has yielded, it must not land in another machine's version. One beyond the cut may as well go on from
// that version, which must not turn into zeros. The caller holds n's lock.
func (vs *versions) resumeCut(n *node, handle uint64, offset int64) error {
	defer vs.lockFileIf(n, func() bool { return n.yielded == nil }).unlock()
	y := n.yielded
	if y == nil || !slices.Contains(y.handles, handle) {
		return nil
	}
	if y.wasRead && vs.locks.isLocked(n) {
		n.yielded = nil
		return nil
	}
	if n.draft != nil || offset > y.size || y.wasRead {
		return errOvertakenDraft
	}
	vs.cutAgain(n)
	return nil
}

// cutAgain gives n, which has no draft, one with the truncation that has yielded. The caller holds n's lock and mu.
func (vs *versions) cutAgain(n *node) {
	n.begin(vs.newDraft(n))
	n.draft.truncate(n.yielded.cut)
	n.draft.handles = n.yielded.handles
	n.noteSize(n.draft.size)
	n.markPagesStale()
	n.yielded = nil
}
