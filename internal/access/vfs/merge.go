//go:build linux

package vfs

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

// A merge weighs a draft against a newer version of its file. It knows no node and takes no lock: all that it goes by
// is in its fields. It reads saved versions, and changes only what the draft has noted of them.
type merge struct {
	history
	draft *draft
	newer client.Info
	file  *client.File // reads newer

	isNew          bool   // the draft is of a file that had no entry, and newer has taken its name
	isBehind       bool   // this mount has saved the file through a sibling since the draft's base
	isLockedInPart bool   // programs here have locked some ranges, and left others free
	isLate         bool   // the draft is an edit that has outlived a lock: see lateedit.go
	lateAfter      uint64 // the size of the history up to which no save makes it late

	// yielded is set by rebase if the newer version has made the draft's truncation void.
	yielded *yieldedCut
}

// errOvertakenDraft says that a draft can neither replace a newer version nor be merged with it.
var errOvertakenDraft = errors.New("another machine has saved the file first, and these writes would undo that")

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

// isCutOvertaken reports whether a newer version has something that the draft's truncation must not erase.
// Until the draft has bytes of its own, that is any change: a program without a mount counts no saves.
func (d *draft) isCutOvertaken(newer *client.Info) bool {
	changed := meta.SaveCountsOf(newer) != meta.SaveCountsOf(&d.cut.of) || len(d.written) == 0 && newer.Tree != d.cut.of.Tree
	return d.truncated && !d.cut.stands && (changed || d.cut.fencedSince)
}

// rebase returns the draft on top of a newer version, or nil if nothing is left to save.
func (m *merge) rebase(ctx context.Context) (*draft, error) {
	d, newer, info := m.draft, m.file, m.newer
	if err := m.findFencedWrite(ctx, d, &info); err != nil {
		return nil, err
	}
	if undoes, err := d.pagesUndo(ctx, newer); undoes || err != nil {
		return nil, cmp.Or(err, errOvertakenDraft)
	}
	switch undoesHolder, err := m.undoesNextHolder(ctx); {
	case err != nil:
		return nil, err
	case undoesHolder:
		return nil, errOvertakenDraft
	case m.isNew && d.nameless && d.positioned:
		return nil, errOvertakenDraft
	case d.isCutOvertaken(&info):
		return m.rebaseOvertakenCut(ctx)
	case !d.positioned:
		return d.layOver(ctx, newer, info.Size-d.kept)
	case d.mayBeAppends() && info.Tree != d.base.Info().Tree:
		return m.rebaseEnd(ctx)
	case d.overwritesAppends(&info) && !m.isBehind:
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
func (m *merge) rebaseOvertakenCut(ctx context.Context) (*draft, error) {
	d, newer, info := m.draft, m.file, m.newer
	if d.isRewrite() && d.size > 0 && d.appendedBytes == d.size && !d.inPlace {
		return m.rebaseEmptiedLog(ctx)
	}
	uncut := *d
	uncut.truncated = false
	uncut.atLeast = d.size
	if d.cut.onlyLengthens() && !d.overwritesAppends(&info) && (!d.cut.fencedSince || m.extends(ctx, newer, d.cut.of)) {
		return uncut.layOver(ctx, newer, 0)
	}
	if !d.cut.fencedSince {
		appended, err := m.wasOnlyAppendedTo(ctx, &d.cut.of, newer)
		if err != nil {
			return nil, err
		}
		if appended {
			return d.keepAppends(ctx, newer)
		}
	}
	// Only programs that lock ranges expect a truncation's bytes to be mixed with those of others.
	if !d.isBare() && !m.isLockedInPart {
		return m.rebaseRewrite(ctx)
	}
	if counted := meta.SaveCountsOf(&info) != meta.SaveCountsOf(&d.cut.of); !d.locked || !counted {
		m.yielded = &yieldedCut{cut: d.cut, handles: d.handles, counted: counted}
	}
	nothingLeft := len(d.written) == 0 && d.size <= info.Size && !d.byPath
	if nothingLeft {
		return nil, nil
	}
	return uncut.layOver(ctx, newer, 0)
}

// rebaseEmptiedLog is rebaseOvertakenCut for a draft that has only appends after its truncation. Those go to the end.
func (m *merge) rebaseEmptiedLog(ctx context.Context) (*draft, error) {
	d, newer := m.draft, m.file
	cutStands, err := m.wasOnlyAppendedTo(ctx, &d.cut.of, newer)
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
func (m *merge) rebaseEnd(ctx context.Context) (*draft, error) {
	d, newer := m.draft, m.file
	if d.locked || m.isBehind {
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

// draftReplacesIt reports whether the draft would be saved as it is, and may count as the later of the two.
func (m *merge) draftReplacesIt(ctx context.Context) (bool, error) {
	d := m.draft
	if d.lostItsLock() {
		return false, nil
	}
	if !d.isRewrite() {
		return m.editRacesWithIt(ctx)
	}
	if err := m.findFencedWrite(ctx, d, &m.newer); err != nil {
		return false, err
	}
	if !d.isCutOvertaken(&m.newer) {
		return true, nil
	}
	return m.draftFollowsIt(ctx)
}

// editRacesWithIt reports whether the draft is an edit that would replace the newer version, with nothing to show that their writers took turns.
func (m *merge) editRacesWithIt(ctx context.Context) (bool, error) {
	d := m.draft
	if d.mapped || d.merges() || d.mayBeAppends() || m.isBehind || !d.mayReplace(&m.newer) {
		return false, nil
	}
	if tookTurns, err := m.undoesEarlierTurn(ctx); tookTurns || err != nil {
		return false, err
	}
	wasLocked, err := m.mayBeFencedSince(ctx, new(d.base.Info()))
	return !wasLocked && err == nil, err
}

// undoesEarlierTurn reports whether the draft is an edit whose old bytes would replace the work of a writer whose turn came before.
// That shows as a lock on both sides, or as a save that is not known to have come after the edit began.
func (m *merge) undoesEarlierTurn(ctx context.Context) (bool, error) {
	d := m.draft
	base := d.base.Info()
	overwritesAll := len(extentsOutside(client.Extent{End: max(d.kept, m.newer.Size)}, d.written)) == 0
	if d.isRewrite() || overwritesAll && !d.mapped || base.Tree == m.newer.Tree || !d.mayReplace(&m.newer) {
		return false, nil
	}
	if d.follows == undated {
		return true, nil
	}
	var cameFirst bool
	err := m.client.Log(m.path).EachOfFile(ctx, func(v client.Version) bool {
		isBase := v.Info.Tree == base.Tree
		cameFirst = !isBase && v.Epoch <= d.follows
		return !isBase && !cameFirst
	})
	if err != nil || cameFirst || len(d.holders)+len(d.employers) == 0 {
		return cameFirst, err
	}
	return m.mayBeFencedSince(ctx, &base)
}

// draftFollowsIt reports whether the draft is a rewrite that was written after the newer version, and overwrites all of that.
func (m *merge) draftFollowsIt(ctx context.Context) (bool, error) {
	d := m.draft
	overwritesAll := len(extentsOutside(client.Extent{End: m.newer.Size}, d.written)) == 0
	if !d.isRewrite() || d.lostItsLock() || !overwritesAll {
		return false, nil
	}
	return m.wasSavedBy(ctx, &m.newer, d.cut.writesFollow)
}

// draftFitsOntoIt reports whether a save would lay the draft over the newer version, with every byte at its offset.
func (m *merge) draftFitsOntoIt(ctx context.Context) (bool, error) {
	d := m.draft
	newer := m.file
	if err := m.findFencedWrite(ctx, d, &m.newer); err != nil {
		return false, err
	}
	cutsIt := d.isCutOvertaken(&m.newer) && (!d.cut.onlyLengthens() || d.cut.fencedSince)
	if cutsIt || d.overwritesAppends(&m.newer) && !m.isBehind {
		return false, nil
	}
	if undoes, err := m.undoesNextHolder(ctx); undoes || err != nil {
		return false, err
	}
	if d.mapped { // It has whole pages, with bytes of the old version.
		if hides, err := differIn(ctx, d.base, newer, d.written); hides || err != nil {
			return false, err
		}
	}
	switch {
	case d.mayBeAppends() && (d.locked || m.isBehind):
		return isZero(ctx, newer, client.Extent{Start: d.kept, End: d.size})
	case d.mayBeAppends():
		return false, nil
	case d.merges() || d.isBare() || m.isBehind:
		return true, nil
	}
	return m.isSameText(ctx)
}

// isSameText reports whether the newer version is still the text that the draft has edited, and not one that has replaced it.
func (m *merge) isSameText(ctx context.Context) (bool, error) {
	d := m.draft
	base := d.base.Info()
	then, now := meta.SaveCountsOf(&base), meta.SaveCountsOf(&m.newer)
	if now.Edits != then.Edits {
		return m.newer.Size-base.Size >= int64(now.Appends-then.Appends), nil
	}
	return m.file.HasPrefix(ctx, d.base)
}

// movesDraft reports whether the draft's bytes and those of the newer version cannot both keep their offsets.
func (m *merge) movesDraft() bool {
	d := m.draft
	return d.mayBeAppends() || d.isCutOvertaken(&m.newer) && !d.cut.onlyLengthens()
}

// mergedSize returns the size that the file has with both the newer version and the draft, or with the former alone if they conflict.
func (m *merge) mergedSize(ctx context.Context) (int64, error) {
	d := m.draft
	old := d.base.Info()
	if m.movesDraft() {
		if d.truncated {
			old = d.cut.of
		}
		if !m.extends(ctx, m.file, old) {
			return m.newer.Size, ctx.Err()
		}
		return d.size + m.newer.Size - old.Size, nil
	}
	if d.truncated && !d.isCutOvertaken(&m.newer) {
		return d.size, nil
	}
	if d.size > old.Size {
		return max(d.size, m.newer.Size), nil
	}
	return m.newer.Size, nil
}

// rebaseRewrite is rebase for a draft with bytes of its own, whose truncation must not erase a newer version.
// It succeeds if they were written later, and leave nothing for the truncation to erase.
func (m *merge) rebaseRewrite(ctx context.Context) (*draft, error) {
	d, newer, info := m.draft, m.file, m.newer
	wroteLast, err := m.draftFollowsIt(ctx)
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

// undoesNextHolder reports whether the draft is late, and saving it would undo a part of a newer
// version that was saved under a lock.
func (m *merge) undoesNextHolder(ctx context.Context) (bool, error) {
	d, newer := m.draft, &m.newer
	base := d.base.Info()
	if newer.Tree == base.Tree || !m.isLate {
		return false, nil
	}
	if cameFirst, err := m.wasSavedBy(ctx, newer, m.lateAfter); cameFirst || err != nil {
		return false, err
	}
	then, now := meta.SaveCountsOf(&base), meta.SaveCountsOf(newer)
	switch {
	case now.Edits != then.Edits: // The draft would be laid over it.
		return differIn(ctx, d.base, m.file, d.written)
	case now.Appends != then.Appends || m.isBehind:
		return false, nil
	}
	return m.mayBeFencedSince(ctx, &base)
}

// differIn reports whether two versions have other bytes somewhere in some extents. What lies beyond an end counts as zeros.
func differIn(ctx context.Context, a, b *client.File, extents []client.Extent) (bool, error) {
	for _, e := range extents {
		for at := e.Start; at < e.End; at += draftMemory {
			parts, err := readParts(ctx, client.Extent{Start: at, End: min(at+draftMemory, e.End)}, a, b)
			if err != nil {
				return false, err
			}
			if !bytes.Equal(parts[0], parts[1]) {
				return true, nil
			}
		}
	}
	return false, nil
}
