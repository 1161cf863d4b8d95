//go:build linux

package mount

import (
	"cmp"
	"context"
	"slices"

	"forkguard.dev/forkguard/client"
)

// A draft keeps its node at an old version. This file lets a program that looks at the file see other machines' saves all the
// same. The node shows them beside the draft where that changes nothing for the draft's writers or for those who have it open.
// Elsewhere lookups get a sibling with the saved version. See journal/unsaved-rewrite-hides-anothers-append.md.

// An eclipse says that lookups get a saved version in place of a node's draft. It is guarded by fileSystem.mu.
type eclipse struct {
	by            [32]byte // that version's tree, which stays when the eclipse ends
	lasts         bool
	endsWithWrite bool // since the draft is to replace that version, or be laid over it
}

// settleName is settle for the file that a name last led to. It waits for no save that it does not need.
func (f *fileSystem) settleName(ctx context.Context, dir *node, name string) error {
	f.mu.Lock()
	var unsettled []*node
	if n := dir.children[name]; n != nil {
		unsettled = slices.DeleteFunc(f.siblings(n), func(s *node) bool { return !s.appendsStuck })
		if n.appended || n.passedBy != nil {
			unsettled = append(unsettled, n)
		}
	}
	f.mu.Unlock()
	for _, n := range unsettled {
		if err := f.settle(ctx, n); err != nil {
			return err
		}
	}
	return ctx.Err()
}

// settle comes before a file is looked at. A failure to save is for the writer to hear of. The caller holds no lock.
func (f *fileSystem) settle(ctx context.Context, n *node) error {
	var hasAppends bool
	err := n.with(ctx, func() error { // A write may still be making its draft.
		f.mu.Lock()
		d, newer, refused := n.draft, n.passedBy, n.refused
		isPassed := d != nil && newer != nil && n.missed == 0 && d.lacks(newer)
		hasAppends = !refused && (n.appended || isPassed && d.appendedBytes > 0)
		n.passedBy = nil
		f.mu.Unlock()
		if !isPassed || refused || hasAppends || d.lostItsLock() {
			return nil
		}
		return f.showNewer(ctx, n, newer)
	})
	if hasAppends && f.flushAppends(ctx, n) != nil && ctx.Err() == nil {
		f.setAppendsAside(n)
	}
	return cmp.Or(err, ctx.Err())
}

// lacks reports whether a version has something that the draft neither shows nor has cut off.
func (d *draft) lacks(found *client.Info) bool {
	follows := func(known client.Info) bool { return found.Tree != known.Tree && found.Epoch >= known.Epoch }
	return !d.cut.stands && (d.truncated && follows(d.cut.of) || !d.isRewrite() && follows(d.base.Info()))
}

// showNewer sees to it that lookups show a newer version than that of n's draft. The caller holds n's lock.
func (f *fileSystem) showNewer(ctx context.Context, n *node, newer *client.Info) error {
	d := n.draft
	if d.isRewrite() && d.ownSize() == 0 {
		return f.preview(ctx, n)
	}
	file := f.client.OpenInfo(*newer)
	hasGrown := !d.isRewrite() && f.extends(ctx, file, d.base.Info())
	fits := d.keepsItsPlaces(newer)
	if fits && !hasGrown {
		fits, _ = f.fitsOnto(ctx, d, newer) // If that cannot be read, a sibling's reader hears why.
	}
	switch {
	case fits && (hasGrown || f.mayFollowEdits(n, newer)):
		return f.catchUp(ctx, n)
	case hasGrown && d.mayBeAppends() && d.kept > 0 && !d.locked: // A read saves it: see hidesEnd.
	case !f.previewAppends(ctx, n, file) && ctx.Err() == nil:
		f.eclipseDraft(n, newer, fits)
	}
	return nil
}

// keepsItsPlaces reports whether all of the draft's changes can be laid over a newer version where they are.
func (d *draft) keepsItsPlaces(newer *client.Info) bool {
	if d.isRewrite() || d.previewOf != nil || d.mayBeAppends() || d.overwritesAppends(newer) {
		return false
	}
	return !d.truncated || newer.Tree == d.cut.of.Tree || d.isCutOvertaken(newer) && d.cut.onlyLengthens()
}

// mayFollowEdits reports whether n may move to a version that was edited under a lock. Its readers keep
// theirs only until this mount has to show both that and a later write. The caller holds n's lock.
func (f *fileSystem) mayFollowEdits(n *node, newer *client.Info) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	isRead := slices.ContainsFunc(f.handlesOn(n), func(h handle) bool { return h.reads })
	return !isRead || !n.draft.isByBystanders() || n.wasWrittenAfter(newer)
}

// wasWrittenAfter reports whether n's draft was changed after a version. A write asks no server, so until this
// mount has seen that version, only clocks can say. Nothing that is saved depends on them. The caller holds mu.
func (n *node) wasWrittenAfter(newer *client.Info) bool {
	if n.eclipse != (eclipse{}) && n.eclipse.by == newer.Tree {
		return !n.eclipse.lasts
	}
	return n.info.ChangeTime.After(newer.ChangeTime)
}

// eclipseDraft has lookups pass over n's draft, unless that is to replace a newer version, and was written after it. The caller holds n's lock.
func (f *fileSystem) eclipseDraft(n *node, newer *client.Info, fits bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	replaces := !n.draft.locked && n.draft.mayReplace(newer) || n.draft.isRewrite() && !n.draft.isCutOvertaken(newer)
	lasts := n.eclipse.lasts || !replaces || !n.wasWrittenAfter(newer)
	n.eclipse = eclipse{by: newer.Tree, lasts: lasts, endsWithWrite: replaces || fits}
}

// eclipsedBy returns the nodes in whose place lookups may have been given n.
func (f *fileSystem) eclipsedBy(n *node) []*node {
	f.mu.Lock()
	defer f.mu.Unlock()
	return slices.DeleteFunc(f.siblings(n), func(s *node) bool { return s.eclipse == eclipse{} || s.refused })
}

// setAttributes makes a change of them to n, and then to the drafts that it has eclipsed, whose saves would undo it. The caller holds no lock.
func (f *fileSystem) setAttributes(ctx context.Context, n *node, set func(*node) error) error {
	if err := f.admitted(ctx, n, ofAttributes, func() error { return set(n) }); err != nil {
		return err
	}
	for _, s := range f.eclipsedBy(n) {
		_ = s.with(ctx, func() error { return set(s) }) // The change has been made, so the call must not fail.
	}
	return nil
}

// saveEclipsed saves the drafts that n has eclipsed. The caller holds no lock.
func (f *fileSystem) saveEclipsed(ctx context.Context, n *node) error {
	for _, s := range f.eclipsedBy(n) {
		f.collectPages(ctx, s)
		if err := f.flushOwn(ctx, s); err != nil {
			return err
		}
	}
	return nil
}

func (f *fileSystem) isEclipsed(n *node) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return n.eclipse.lasts
}

// ownSize returns the draft's size without what a preview has added.
func (d *draft) ownSize() int64 {
	if d.previewOf != nil {
		return d.previewOf.size
	}
	return d.size
}

// A previewed is what a draft was before it came to show other machines' appends at its end.
type previewed struct {
	cut  cut
	size int64
}

// previewAppends has n show what was appended since its draft's truncation, where a save would put
// that. It reports whether it could, and whether that is all that has changed. The caller holds n's lock.
func (f *fileSystem) previewAppends(ctx context.Context, n *node, newer *client.File) bool {
	d := n.draft
	if !d.truncated || d.cut.fencedSince {
		return false
	}
	if base := d.base.Info(); d.kept > 0 && base.Tree != newer.Info().Tree && !f.extends(ctx, newer, base) {
		return false
	}
	if appended, _ := f.wasOnlyAppendedTo(ctx, &d.cut.of, newer); !appended { // If that cannot be read, a sibling's reader hears why.
		return false
	}
	before := &previewed{d.cut, d.size}
	d.stopStream()
	if d.copyFrom(ctx, newer, client.Extent{Start: d.cut.of.Size, End: newer.Info().Size}, d.size) != nil {
		d.resize(before.size)
		return false
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	d.previewOf = cmp.Or(d.previewOf, before)
	d.cut.of = newer.Info()
	d.base = newer
	n.redate()
	n.moveTo(newer, d)
	f.noteGrowth(n, before.size)
	n.changed = f.next()
	return true
}

// preview has n show what would become of a draft that has only emptied it, were that saved now. The caller holds n's lock.
func (f *fileSystem) preview(ctx context.Context, n *node) error {
	before := cmp.Or(n.draft.previewOf, &previewed{cut: n.draft.cut})
	if err := f.catchUp(ctx, n); err != nil {
		return err
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if n.yielded != nil {
		n.yielded.isPreview = true
	} else if n.draft != nil {
		n.draft.previewOf = before
	}
	return nil
}

// endPreview takes out of n's draft what a preview has added.
// The caller holds n's lock, and calls showDraftSize before it lets go.
func (f *fileSystem) endPreview(n *node) {
	if d := n.draft; d != nil && d.previewOf != nil {
		f.mu.Lock()
		defer f.mu.Unlock()
		d.cut = d.previewOf.cut
		d.resize(d.previewOf.size)
		d.previewOf = nil
		n.formerEnds = nil
	}
}

// endPreviewFor comes before a change. The program that has truncated n goes on as if nobody
// had looked, unless it writes at the end that was shown. Any other goes on from what it was shown. The caller holds n's lock.
func (f *fileSystem) endPreviewFor(n *node, by author, kind changeKind) {
	f.mu.Lock()
	d, y := n.draft, n.yielded
	isAtShownEnd := kind.offset > 0 && kind.offset == n.info.Size
	if y != nil && y.isPreview && !y.wasRead && d == nil && kind.positioned && slices.Contains(y.handles, by.handle) {
		if isAtShownEnd {
			n.yielded = nil
		} else {
			f.cutAgain(n)
		}
	}
	f.mu.Unlock()
	if d != nil && d.previewOf != nil && (kind.end == 0 || kind.end > d.ownSize()) {
		if kind.positioned && !isAtShownEnd && slices.Contains(d.handles, by.handle) {
			f.endPreview(n)
		}
		d.previewOf = nil
	}
	f.showDraftSize(n)
}

// showDraftSize has n take the size of a draft that has been cut behind the kernel's back. The caller holds n's lock.
func (f *fileSystem) showDraftSize(n *node) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if d := n.draft; d != nil && d.size < n.info.Size {
		n.noteSize(d.size)
		n.info.Size = d.size
		n.markPagesStale()
		go f.dropStalePages(n)
	}
}

// noteVersion records what a read has found of a file that has a draft. The caller holds mu.
func (n *node) noteVersion(found *client.Info) {
	if n.draft != nil && n.draft.lacks(found) {
		n.passedBy = new(*found)
	}
}

// setAppendsAside keeps appends that could not be saved from programs that look their file up from now on,
// which can thus read and shorten it. The appends go to its end once they can be saved.
func (f *fileSystem) setAppendsAside(n *node) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if n.appended && !n.isNew {
		n.appendsStuck = true
		n.detach()
	}
}
