//go:build linux

package mount

import (
	"cmp"
	"context"
	"slices"

	"forkguard.dev/forkguard/client"
)

// Two rewrites that overlap in time may be put in either order. If the one that was saved first may have been under
// a lock, the other goes before it: it is superseded. One update saves it, and puts the first back. So it is in the
// history, its close succeeds, and nothing is erased. See journal/an-overtaken-rewrite-is-ordered-first.md.

// orderRewrites is rebase for a draft with bytes of its own, whose truncation must not erase a newer version.
func (f *fileSystem) orderRewrites(ctx context.Context, n *node, newer *client.File) (*draft, error) {
	d := n.draft
	if !d.isRewrite() || d.lostItsLock() {
		return nil, errOvertakenDraft
	}
	info := newer.Info()
	beforeFirst, firstErr := f.versionAt(ctx, n, &info, d.cut.firstWriteFollows)
	since, lastErr := f.versionAt(ctx, n, &info, d.cut.lastWriteFollows)
	if err := cmp.Or(firstErr, lastErr); err != nil {
		return nil, err
	}
	isNewer := func(v *client.Info) bool { return v.Version != d.cut.of.Version && v.Tree == info.Tree }
	wroteLast := isNewer(&beforeFirst)
	mayGoFirst := !wroteLast && !isNewer(&since) && !d.locked && !d.cut.joined
	if wroteLast {
		since = d.cut.of
	}
	replaced, err := f.wasReplaced(ctx, &since, newer)
	overwritesAll := len(extentsOutside(client.Extent{End: info.Size}, d.written)) == 0
	switch {
	case err != nil:
		return nil, err
	case replaced && mayGoFirst:
		return f.supersede(ctx, n, newer)
	case replaced && wroteLast && overwritesAll: // Nothing is left for the truncation to erase.
		d.cut.of = info
		d.cut.fencedSince = false
		return d.layOver(ctx, newer, 0)
	}
	return nil, errOvertakenDraft
}

// wasReplaced reports whether some save between two versions was of the whole file, as all that are not counted are.
func (f *fileSystem) wasReplaced(ctx context.Context, old *client.Info, newer *client.File) (bool, error) {
	then, now := saveCountsOf(old), saveCountsOf(new(newer.Info()))
	if now.Edits > then.Edits {
		return now.Rewrites > then.Rewrites, nil
	}
	appended, err := f.wasOnlyAppendedTo(ctx, old, newer)
	return !appended, err
}

// supersede saves n's draft as the version before a newer one, and returns what is left to save.
// It fails with errBehind if that is no longer the newest. The caller holds n's lock.
func (f *fileSystem) supersede(ctx context.Context, n *node, newer *client.File) (*draft, error) {
	d := n.draft
	info := newer.Info()
	ctx = withAuthor(ctx, author{locks: d.fences})
	content, err := d.upload(ctx, f.client, f.pathOf(n))
	if err != nil {
		return nil, err
	}
	err = f.enter(ctx, 1, func() error {
		at := f.pathOf(n)
		own := client.Write(at, content, client.Attr{ModTime: new(f.infoOf(n).ModTime)})
		again := client.Write(at, newer.Content(), client.Attr{ModTime: &info.ModTime})
		_, err := f.apply(ctx, own.FromZone(info.Zone).IfVersion(info.Version), again.FromZone(info.Zone))
		return err
	})
	if isElsewhere(err) {
		return nil, errBehind
	}
	if err != nil {
		return nil, err
	}
	f.Logger.Info("another machine rewrote a file at the same time, and this version is kept in its history", "path", f.pathOf(n))
	f.mu.Lock()
	defer f.mu.Unlock()
	n.superseded = append(n.superseded, d.handles...)
	if !d.byPath {
		return nil, nil
	}
	n.unsaved.ModTime = nil
	attributes := d.blank(newer)
	attributes.authorship = d.authorship
	return attributes, nil
}

// stopSuperseded comes before a write at an offset. If that goes on with a rewrite whose first
// part was superseded, it must not land in the other machine's version, so its handle is failed.
func (f *fileSystem) stopSuperseded(n *node, by author) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if len(n.superseded) == 0 {
		return
	}
	for _, id := range f.handlesOf(n, by) {
		if slices.Contains(n.superseded, id) {
			n.superseded = deleteItem(n.superseded, id)
			n.noteDropped(id)
		}
	}
}
