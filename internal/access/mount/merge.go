//go:build linux

package mount

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"slices"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/access/vfs/meta"
)

// A draft is saved only onto the version that the mount knows to be the newest. This file decides
// what becomes of it if another machine has saved first. The draft may replace that version only if it has bytes
// of its own, and carries no old ones over an append or a locked write: see mayReplace. Otherwise its changes are laid over
// that version, or it fails. A truncation must not erase what was saved under a lock after it
// was called, and a write at the end may have been an append. See journal/a-late-truncation-yields.md.

// errOvertakenDraft says that a draft can neither replace a newer version nor be merged with it.
var errOvertakenDraft = errors.New("another machine has saved the file first, and these writes would undo that")

// countSave returns the attribute's value once the draft has been saved onto a version, and whether it
// counts. A rewrite is left to findFencedWrite, unless the file itself was locked, or a lock's own process has written it.
func (d *draft) countSave(onto *client.Info, underLock bool) (value []byte, counted bool) {
	counts := meta.SaveCountsOf(onto).WithAppend(d.appendedBytes)
	if d.positioned && (d.locked || len(d.holders) > 0 || underLock && !d.isRewrite()) {
		counts.Edits++
	}
	if counts == meta.SaveCountsOf(onto) {
		return onto.Xattrs[meta.SavesXattr], false
	}
	return counts.Encode(), true
}

// isRewrite reports whether the draft has nothing of an earlier version.
func (d *draft) isRewrite() bool { return d.truncated && d.cut.size == 0 }

// A cut is a truncation that has yet to be saved.
type cut struct {
	size   int64
	of     client.Info // the file's newest version when it was called
	byOpen bool
	// stands is set if it is saved before its call returns, so that no other save comes after that call.
	stands bool
	// fencedSince is set once the history has shown a later write that is, or may be, under a fence.
	fencedSince bool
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
func (f *fileSystem) newestOrShown(ctx context.Context, n *node) (client.Info, error) {
	f.mu.Lock()
	known, shown := n.info, f.baseOf(n).Info()
	onlyHere := n.isNew || n.gone
	f.mu.Unlock()
	if onlyHere {
		return shown, nil
	}
	newest, err := f.planned().Stat(ctx, f.pathOf(n), false)
	if meta.IsMissing(err) || err == nil && !meta.IsSameEntry(&newest, &known) {
		newest, err = f.newest(ctx, n)
	}
	if meta.IsMissing(err) {
		return shown, nil
	}
	return newest, err
}

// newCut describes a truncation of n that comes with a request for attributes. The caller holds n's lock.
func (f *fileSystem) newCut(ctx context.Context, n *node, size uint64) (c cut, err error) {
	c = cut{size: int64(size), stands: f.isLockedInPart(n, 0) || authorOf(ctx).handle == 0}
	c.of, err = f.newestOrShown(ctx, n)
	// An earlier truncation that has been overtaken must not take this one with it.
	if d := n.draft; err == nil && d != nil && c.size > d.cut.size && d.isCutOvertaken(&c.of) {
		err = f.catchUp(ctx, n)
	}
	return c, err
}

// resumeCut comes before a write at an offset. If that goes on with a rewrite whose truncation
// has yielded, it must not land in another machine's version. One beyond the cut may as well go on from
// that version, which must not turn into zeros. The caller holds n's lock.
func (f *fileSystem) resumeCut(n *node, handle uint64, offset int64) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	y := n.yielded
	if y == nil || !slices.Contains(y.handles, handle) {
		return nil
	}
	if y.wasRead && f.isLocked(n) {
		n.yielded = nil
		return nil
	}
	if n.draft != nil || offset > y.size || y.wasRead {
		return errOvertakenDraft
	}
	f.cutAgain(n)
	return nil
}

// cutAgain gives n, which has no draft, one with the truncation that has yielded. The caller holds n's lock and mu.
func (f *fileSystem) cutAgain(n *node) {
	n.draft = f.newDraft(n)
	n.draft.truncate(n.yielded.cut)
	n.draft.handles = n.yielded.handles
	n.noteSize(n.draft.size)
	n.markPagesStale()
	n.yielded = nil
}

// mayJoin reports whether a change may go into n's draft. A draft that is merged with a newer version moves all of its
// bytes to the end, or none. So appends share one only with a rewrite, which must not be saved early. The caller holds n's lock.
func (f *fileSystem) mayJoin(n *node, kind changeKind) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	switch d := n.draft; {
	case kind.appends && n.endLock != nil && n.lastCall == callAwaitsSave:
		return false
	case d == nil || n.gone:
		return true
	case d.lostItsLock():
		return d.doomed // Nothing saves that, and a write fails: see continuesDropped.
	case kind.appends:
		return n.lastCall != callAwaitsSave && (!d.positioned || d.isRewrite() && (d.size == 0 || !d.isBare()))
	case kind.positioned:
		return d.positioned || d.isBare() || kind.resizes && kind.size <= d.kept
	}
	return true
}

// isBare reports whether the draft has no bytes of its own.
func (d *draft) isBare() bool { return len(d.written) == 0 }

// mayReplace reports whether the draft may be saved as it is in place of a newer version, as the last to close.
func (d *draft) mayReplace(newer *client.Info) bool {
	carriesOldBytes := !d.isRewrite() && meta.SaveCountsOf(newer) != meta.SaveCountsOf(new(d.base.Info()))
	return !d.isBare() && !carriesOldBytes && !d.isCutOvertaken(newer)
}

// overwritesAppends reports whether the draft has bytes where a newer version has appends that its writers never saw.
func (d *draft) overwritesAppends(newer *client.Info) bool {
	base := d.base.Info()
	if d.isRewrite() || meta.SaveCountsOf(newer).Appends == meta.SaveCountsOf(&base).Appends {
		return false
	}
	beyond := d.after(base.Size)
	return len(beyond) > 0 && max(beyond[0].Start, base.Size) < newer.Size
}

// merges reports whether the draft is laid over whatever other machines have saved since it was begun.
func (d *draft) merges() bool {
	onlyExtends := !d.truncated && d.atLeast > 0 && len(d.written) == 0
	return !d.positioned || d.locked || onlyExtends
}

// mayBeAppends reports whether the draft has only writes at the end of its file that did not come
// with O_APPEND. FUSE does not say whether they had RWF_APPEND.
func (d *draft) mayBeAppends() bool {
	return d.positioned && !d.inPlace && !d.truncated && d.atLeast == 0 && len(d.written) > 0
}

// isCutOvertaken reports whether a newer version has something that the draft's truncation must not erase.
// Until the draft has bytes of its own, that is any change: a program without a mount counts no saves.
func (d *draft) isCutOvertaken(newer *client.Info) bool {
	changed := meta.SaveCountsOf(newer) != meta.SaveCountsOf(&d.cut.of) || len(d.written) == 0 && newer.Tree != d.cut.of.Tree
	return d.truncated && !d.cut.stands && (changed || d.cut.fencedSince)
}

// findFencedWrite looks in the history for a write since the draft's truncation that was under a lock,
// and was not counted: a rewrite, or one by a program without a mount. For a new file, so counts a file
// that was put into its place, which on a disk its writes would never reach. The caller holds n's lock.
func (f *fileSystem) findFencedWrite(ctx context.Context, n *node, newest *client.Info) error {
	d := n.draft
	if !d.truncated || d.cut.stands || d.isCutOvertaken(newest) || newest.Tree == d.cut.of.Tree {
		return nil
	}
	var reachedCut, isFenced bool
	var laterEpoch uint64
	err := f.client.Log(f.pathOf(n)).Each(ctx, func(v client.Version) bool {
		if v.Info == nil || v.Info.ID != newest.ID {
			return false
		}
		wasShown := v.Epoch != laterEpoch // One that its own epoch replaced never was.
		laterEpoch = v.Epoch
		reachedCut = v.Epoch <= d.cut.of.Epoch || wasShown && v.Info.Tree == d.cut.of.Tree
		tookItsName := d.cut.of.ID != newest.ID && (v.Action == "rename" || v.Action == "link")
		isKnownToHolder := d.locked && v.Epoch <= d.cut.writesFollow // The lock has shown it before any write.
		isFenced = !reachedCut && (v.Locked && v.Action == "write" || tookItsName && !isKnownToHolder)
		return !reachedCut && !isFenced
	})
	if err != nil {
		return err
	}
	// A path's history ends at a rename. What was written before that may have been under a lock.
	wasRenamed := !reachedCut && d.cut.of.ID == newest.ID
	d.cut.fencedSince = isFenced || wasRenamed
	return nil
}

// reconsider prepares n's draft for another attempt, after its file was found to have a newer
// version. It fails if the draft had to be dropped. The caller holds n's lock.
func (f *fileSystem) reconsider(ctx context.Context, n *node) error {
	if d := n.draft; d != nil && !n.isNew && !d.merges() && !d.mayBeAppends() && !d.isBare() {
		newest, err := f.newest(ctx, n)
		if meta.IsMissing(err) {
			return nil // It is gone, and nothing is saved.
		}
		if err == nil {
			err = f.findFencedWrite(ctx, n, &newest)
		}
		if err != nil {
			return err
		}
		undoesHolder, err := f.undoesNextHolder(ctx, n, &newest)
		if err != nil {
			return err
		}
		undoesTurn, err := overtaking{f, n, newest}.undoesEarlierTurn(ctx)
		if err != nil {
			return err
		}
		if d.mayReplace(&newest) && !undoesHolder && !undoesTurn {
			f.mu.Lock()
			defer f.mu.Unlock()
			d.replaces = &newest
			n.redate()
			return nil
		}
		if err := f.dropIfMisfit(ctx, n, &newest); err != nil {
			return err
		}
	}
	d := n.draft
	if err := f.catchUp(ctx, n); err != nil {
		return err
	}
	if d != nil && d.doomed {
		return errDropped
	}
	return nil
}

// dropIfMisfit drops an edit that may neither replace a newer version nor be laid over it. The caller holds n's lock.
func (f *fileSystem) dropIfMisfit(ctx context.Context, n *node, newer *client.Info) error {
	if n.draft.isRewrite() || f.isBehind(n) {
		return nil
	}
	if fits, err := (overtaking{f, n, *newer}).isSameText(ctx); fits || err != nil {
		return err
	}
	f.keepCopy(n, errOvertakenDraft)
	f.mu.Lock()
	defer f.mu.Unlock()
	f.Logger.Error("unsaved writes were dropped", "path", n.path(), "error", errOvertakenDraft)
	n.dropFenced()
	return errDropped
}

// rebase returns n's draft on top of a newer version, or nil if nothing is left to save. The caller holds n's lock.
func (f *fileSystem) rebase(ctx context.Context, n *node, newer *client.File) (*draft, error) {
	d := n.draft
	info := newer.Info()
	if err := f.findFencedWrite(ctx, n, &info); err != nil {
		return nil, err
	}
	if undoes, err := d.pagesUndo(ctx, newer); undoes || err != nil {
		return nil, cmp.Or(err, errOvertakenDraft)
	}
	switch undoesHolder, err := f.undoesNextHolder(ctx, n, &info); {
	case err != nil:
		return nil, err
	case undoesHolder:
		return nil, errOvertakenDraft
	case n.isNew && d.nameless && d.positioned:
		return nil, errOvertakenDraft
	case d.isCutOvertaken(&info):
		return f.rebaseOvertakenCut(ctx, n, newer)
	case !d.positioned:
		return d.layOver(ctx, newer, info.Size-d.kept)
	case d.mayBeAppends() && info.Tree != d.base.Info().Tree:
		return f.rebaseEnd(ctx, n, newer)
	case d.overwritesAppends(&info) && !f.isBehind(n):
		return nil, errOvertakenDraft
	}
	return d.layOver(ctx, newer, 0)
}

// pagesUndo reports whether a mapping's pages still have an old byte that a newer version has changed. A program may have
// stored that value again, or never have touched it. So neither may be saved: one would undo an edit, and the other tear a record.
func (d *draft) pagesUndo(ctx context.Context, newer *client.File) (bool, error) {
	if d.isRewrite() || newer.Info().Tree == d.base.Info().Tree {
		return false, nil
	}
	for _, e := range d.paged {
		for at := e.Start; at < e.End; at += draftMemory {
			parts, err := readParts(ctx, client.Extent{Start: at, End: min(at+draftMemory, e.End)}, d.base, d, newer)
			if err != nil {
				return false, err
			}
			for i, old := range parts[0] {
				if parts[1][i] == old && parts[2][i] != old {
					return true, nil
				}
			}
		}
	}
	return false, nil
}

// readParts returns what each of some contents has in an extent. What lies beyond an end counts as zeros.
func readParts(ctx context.Context, e client.Extent, contents ...contentReader) (parts [][]byte, err error) {
	for _, content := range contents {
		part := make([]byte, e.End-e.Start)
		if _, err := content.ReadAt(ctx, part, e.Start); err != nil && err != io.EOF {
			return nil, err
		}
		parts = append(parts, part)
	}
	return parts, nil
}

// layOver returns a draft with the same changes to another version. Its writes are moved by shift.
func (d *draft) layOver(ctx context.Context, base *client.File, shift int64) (*draft, error) {
	rebased := d.blank(base)
	rebased.authorship = d.authorship
	rebased.positioned = d.positioned
	if d.truncated {
		rebased.truncate(d.cut)
		rebased.resize(d.size)
	} else if d.atLeast > 0 {
		rebased.extend(d.atLeast)
	}
	for _, e := range d.written {
		if err := rebased.copyFrom(ctx, d, e, e.Start+shift); err != nil {
			rebased.discard()
			return nil, err
		}
	}
	rebased.paged = slices.Clone(d.paged)
	rebased.appendedBytes = d.appendedBytes
	rebased.inPlace = rebased.inPlace || d.inPlace
	return rebased, nil
}

// rebaseOvertakenCut keeps what other machines have saved since the draft's truncation.
func (f *fileSystem) rebaseOvertakenCut(ctx context.Context, n *node, newer *client.File) (*draft, error) {
	d := n.draft
	info := newer.Info()
	if d.isRewrite() && d.size > 0 && d.appendedBytes == d.size && !d.inPlace {
		return f.rebaseEmptiedLog(ctx, d, newer)
	}
	uncut := *d
	uncut.truncated = false
	uncut.atLeast = d.size
	if d.cut.onlyLengthens() && !d.overwritesAppends(&info) && (!d.cut.fencedSince || f.extends(ctx, newer, d.cut.of)) {
		return uncut.layOver(ctx, newer, 0)
	}
	if !d.cut.fencedSince {
		appended, err := f.wasOnlyAppendedTo(ctx, &d.cut.of, newer)
		if err != nil {
			return nil, err
		}
		if appended {
			return d.keepAppends(ctx, newer)
		}
	}
	// Only programs that lock ranges expect a truncation's bytes to be mixed with those of others.
	if !d.isBare() && !f.isLockedInPart(n, 0) {
		return f.rebaseRewrite(ctx, n, newer)
	}
	f.mu.Lock()
	if counted := meta.SaveCountsOf(&info) != meta.SaveCountsOf(&d.cut.of); !d.locked || !counted {
		n.yielded = &yieldedCut{cut: d.cut, handles: d.handles, counted: counted}
	}
	nothingLeft := len(d.written) == 0 && d.size <= info.Size && !d.byPath
	f.mu.Unlock()
	if nothingLeft {
		return nil, nil
	}
	return uncut.layOver(ctx, newer, 0)
}

// rebaseEmptiedLog is rebaseOvertakenCut for a draft that has only appends after its truncation. Those go to the end.
func (f *fileSystem) rebaseEmptiedLog(ctx context.Context, d *draft, newer *client.File) (*draft, error) {
	cutStands, err := f.wasOnlyAppendedTo(ctx, &d.cut.of, newer)
	rebased := d.blank(newer)
	rebased.authorship = d.authorship
	if cutStands {
		rebased.truncate(d.cut)
		rebased, err = rebased.keepAppends(ctx, newer)
	}
	if err != nil {
		return nil, err
	}
	if err := rebased.copyFrom(ctx, d, client.Extent{End: d.size}, rebased.size); err != nil {
		rebased.discard()
		return nil, err
	}
	rebased.appendedBytes = d.size
	return rebased, nil
}

// wasOnlyAppendedTo reports whether counted appends lead from a version to a newer one.
func (f *fileSystem) wasOnlyAppendedTo(ctx context.Context, old *client.Info, newer *client.File) (bool, error) {
	then, now := meta.SaveCountsOf(old), meta.SaveCountsOf(new(newer.Info()))
	growth := newer.Info().Size - old.Size
	if now.Edits != then.Edits || growth <= 0 || now.Appends-then.Appends != uint32(growth) {
		return false, nil
	}
	return newer.HasPrefix(ctx, f.client.OpenInfo(*old))
}

// keepAppends returns the draft followed by what was appended since its truncation, as on a local disk.
func (d *draft) keepAppends(ctx context.Context, newer *client.File) (*draft, error) {
	uptoAppends := *d
	uptoAppends.cut.size = min(d.cut.size, d.cut.of.Size) // or a longer size would have them twice
	rebased, err := uptoAppends.layOver(ctx, newer, 0)
	if err != nil {
		return nil, err
	}
	rebased.cut.of = newer.Info()
	appended := client.Extent{Start: d.cut.of.Size, End: newer.Info().Size}
	if err := rebased.copyFrom(ctx, newer, appended, rebased.size); err != nil {
		rebased.discard()
		return nil, err
	}
	return rebased, nil
}

// rebaseEnd keeps both a newer version and writes that may be appends, or fails.
func (f *fileSystem) rebaseEnd(ctx context.Context, n *node, newer *client.File) (*draft, error) {
	d := n.draft
	if d.locked || f.isBehind(n) {
		free, err := isZero(ctx, newer, client.Extent{Start: d.kept, End: d.size})
		if err != nil {
			return nil, err
		}
		if free { // Others have written only their own ranges.
			return d.layOver(ctx, newer, 0)
		}
	}
	appended, err := newer.HasPrefix(ctx, d.base)
	if err != nil {
		return nil, err
	}
	// Two programs that each fill an empty file would not want both texts in it.
	if !appended || d.kept == 0 {
		return nil, errOvertakenDraft
	}
	return d.layOver(ctx, newer, newer.Info().Size-d.kept)
}

// isZero reports whether a file has nothing but zeros in an extent, as far as it reaches.
func isZero(ctx context.Context, file *client.File, e client.Extent) (bool, error) {
	buffer := make([]byte, min(e.End-e.Start, draftMemory))
	for at := e.Start; at < min(e.End, file.Info().Size); at += int64(len(buffer)) {
		size, err := file.ReadAt(ctx, buffer[:min(e.End-at, int64(len(buffer)))], at)
		if err != nil && err != io.EOF {
			return false, err
		}
		if bytes.Count(buffer[:size], []byte{0}) < size {
			return false, nil
		}
	}
	return true, nil
}
