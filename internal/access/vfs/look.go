//go:build linux

package vfs

import (
	"cmp"
	"context"
	"slices"

	"forkguard.dev/forkguard/client"
)

// A draft keeps its node at an old version. This file lets a program that looks at the file see other machines'
// saves all the same, but only where that changes nothing for the draft's writers or for those who have it open.

// settleName is settle for the file that a name last led to. It waits for no save that it does not need.
func (sv *saver) settleName(ctx context.Context, dir *node, name string) error {
	sv.mu.Lock()
	var unsettled []*node
	if n := dir.children[name]; n != nil {
		unsettled = slices.DeleteFunc(sv.table.siblings(n), func(s *node) bool { return s.state != stuck })
		if n.onlyAppends() || n.passedBy.isNews {
			unsettled = append(unsettled, n)
		}
	}
	sv.mu.Unlock()
	for _, n := range unsettled {
		if err := sv.settle(ctx, n); err != nil {
			return err
		}
	}
	return ctx.Err()
}

// settle comes before a file is looked at. A failure to save is for the writer to hear of. The caller holds no lock.
func (sv *saver) settle(ctx context.Context, n *node) error {
	var hasAppends bool
	err := n.with(ctx, func() error { // A write may still be making its draft.
		sv.mu.Lock()
		d, passed, refused := n.draft, n.passedBy, n.refused
		hasAppends = n.onlyAppends() && !refused
		n.passedBy.isNews = false
		sv.mu.Unlock()
		if d == nil || !passed.isNews || refused || hasAppends || d.lostItsLock() {
			return nil
		}
		return sv.versions.showNewer(ctx, n, passed.version)
	})
	if hasAppends && sv.flushAppends(ctx, n) != nil && ctx.Err() == nil {
		sv.versions.setAppendsAside(n)
	}
	return cmp.Or(err, ctx.Err())
}

// showNewer moves n's draft onto a newer version if that does no harm. The caller holds n's lock.
func (vs *versions) showNewer(ctx context.Context, n *node, newer *client.Info) error {
	d := n.draft
	if d.previewOf != nil || d.isRewrite() && d.size == 0 && d.isCutOvertaken(newer) {
		return vs.preview(ctx, n)
	}
	vs.mu.Lock()
	isAppenders := !slices.ContainsFunc(d.handles, func(id uint64) bool { return !vs.table.handles[id].appends })
	vs.mu.Unlock()
	keepsItsPlaces := !d.truncated && !d.mayBeAppends() && !d.overwritesAppends(newer)
	if (keepsItsPlaces || d.isBare() && isAppenders && d.kept == d.base.Info().Size) && vs.reader.historyOf(n).provesGrowth(ctx, vs.client.OpenInfo(*newer), d.base.Info()) {
		return vs.catchUp(ctx, n)
	}
	return nil
}

// preview has n show what would become of a draft that has only emptied it, were that saved now. The caller holds n's lock.
func (vs *versions) preview(ctx context.Context, n *node) error {
	c := cmp.Or(n.draft.previewOf, new(n.draft.cut))
	if err := vs.catchUp(ctx, n); err != nil {
		return err
	}
	vs.mu.Lock()
	defer vs.mu.Unlock()
	if n.yielded != nil {
		n.yielded.isPreview = true
	} else if n.draft != nil {
		n.draft.previewOf = c
	}
	return nil
}

// endPreview makes n's draft the bare truncation again, if it is a preview of one.
// The caller holds n's lock, and calls showDraftSize before it lets go.
func (pc *pageCache) endPreview(n *node) {
	if d := n.draft; d != nil && d.previewOf != nil {
		pc.mu.Lock()
		defer pc.mu.Unlock()
		d.truncate(*d.previewOf)
		d.previewOf = nil
		n.formerEnds = nil
	}
}

// endPreviewFor comes before a change. The program that has emptied n goes on as if nobody
// had looked, unless it writes at the end that was shown. Any other goes on from what it was shown. The caller holds n's lock.
func (vs *versions) endPreviewFor(n *node, by author, kind changeKind) {
	held := vs.lockFileIf(n, func() bool { return n.yielded == nil })
	d, y := n.draft, n.yielded
	isAtShownEnd := kind.offset > 0 && kind.offset == n.info.Size
	if y != nil && y.isPreview && !y.wasRead && d == nil && kind.positioned && slices.Contains(y.handles, by.handle) {
		if isAtShownEnd {
			n.yielded = nil
		} else {
			vs.cutAgain(n)
		}
	}
	held.unlock()
	if d != nil && d.previewOf != nil {
		if kind.positioned && !isAtShownEnd && slices.Contains(d.handles, by.handle) {
			vs.pages.endPreview(n)
		}
		d.previewOf = nil
	}
	vs.pages.showDraftSize(n)
}

// showDraftSize has n take the size of a draft that has been cut behind the kernel's back. The caller holds n's lock.
func (pc *pageCache) showDraftSize(n *node) {
	pc.lockFile(n)
	defer pc.unlockFile(n)
	if d := n.draft; d != nil && d.size < n.info.Size {
		n.noteSize(d.size)
		n.info.Size = d.size
		n.markPagesStale()
		go pc.dropStalePages(n)
	}
}

// A passing is a version other than a draft's base, which a read has found since. It is guarded by mu.
type passing struct {
	draft   *draft
	version *client.Info
	isNews  bool // settle has yet to look at it
}

// hiddenVersion returns the version that n's draft is known to hide, or nil. The caller holds mu.
func (n *node) hiddenVersion() *client.Info {
	if n.passedBy.draft != n.draft || n.onlyAppends() || n.refused {
		return nil
	}
	return n.passedBy.version
}

// noteVersion records what a read has found of a file that has a draft. The caller holds mu.
func (n *node) noteVersion(found *client.Info) {
	n.passedBy = passing{}
	if n.draft != nil && found.Tree != n.draft.base.Info().Tree {
		n.passedBy = passing{draft: n.draft, version: new(*found), isNews: true}
	}
}

// setAppendsAside keeps appends that could not be saved from programs that look their file up from now on,
// which can thus read and shorten it. The appends go to its end once they can be saved.
func (vs *versions) setAppendsAside(n *node) {
	vs.mu.Lock()
	defer vs.mu.Unlock()
	if n.setAside() {
		n.detach()
	}
}
