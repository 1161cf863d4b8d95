//go:build linux

package vfs

import (
	"bytes"
	"context"
	"io"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/access/vfs/conflict"
	"forkguard.dev/forkguard/internal/access/vfs/meta"
)

// This file answers the questions of package conflict, from saved versions and from the history.

// answer never takes a failure for a no.
func (m *merge) answer(ctx context.Context, q conflict.Question) (bool, error) {
	d, base := m.draft, m.draft.base.Info()
	switch q {
	case conflict.PagesUndo:
		return d.pagesUndo(ctx, m.file)
	case conflict.PagesDiffer:
		return differIn(ctx, d.base, m.file, d.written)
	case conflict.UndoesHolder:
		return m.undoesNextHolder(ctx)
	case conflict.UndoesTurn:
		return m.undoesEarlierTurn(ctx)
	case conflict.FencedSinceBase:
		return m.mayBeFencedSince(ctx, &base)
	case conflict.SameText:
		return m.isSameText(ctx)
	case conflict.EndIsFree:
		return m.isEndFree(ctx)
	case conflict.ExtendsBase:
		if d.kept == 0 {
			return false, nil
		}
		return m.file.HasPrefix(ctx, d.base)
	case conflict.ExtendsCut:
		return m.extends(ctx, m.file, d.cut.of)
	case conflict.AppendedSinceCut:
		return m.wasOnlyAppendedTo(ctx, &d.cut.of, m.file)
	case conflict.SameAsCut:
		return m.isStoredAnew(ctx, &d.cut.of, m.file)
	case conflict.WroteLast:
		return m.draftFollowsIt(ctx)
	}
	panic("a question has no answer")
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

// isEndFree reports whether no other machine has bytes where the draft has lengthened the file.
func (m *merge) isEndFree(ctx context.Context) (bool, error) {
	for _, e := range extentsOutside(client.Extent{Start: m.draft.kept, End: m.draft.size}, m.ownWrites) {
		if free, err := isZero(ctx, m.file, e); !free || err != nil {
			return false, err
		}
	}
	return true, nil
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

// undoesEarlierTurn reports whether the draft is an edit whose old bytes would replace the work of a writer whose turn came before.
// That shows as a lock on both sides, or as a save that is not known to have come after the edit began.
func (m *merge) undoesEarlierTurn(ctx context.Context) (bool, error) {
	d := m.draft
	base := d.base.Info()
	overwritesAll := len(extentsOutside(client.Extent{End: max(d.kept, m.newer.Size)}, d.written)) == 0
	if d.isRewrite() || overwritesAll && !d.mapped || base.Tree == m.newer.Tree {
		return false, nil
	}
	if d.follows == undated {
		return true, nil
	}
	hasLock := len(d.holders)+len(d.employers) > 0
	if d.replaces != nil && d.replaces.Epoch >= d.follows && !hasLock {
		return false, nil // An earlier attempt has seen all that can have come first.
	}
	var isBase, cameFirst bool
	err := m.client.Log(m.path).EachOfFile(ctx, func(v client.Version) bool {
		isBase = v.Info.Tree == base.Tree
		cameFirst = !isBase && v.Epoch <= d.follows
		return !isBase && !cameFirst
	})
	if err != nil || !isBase || !hasLock {
		return !isBase, err // If the history ends before the base, any save may have come first.
	}
	return m.mayBeFencedSince(ctx, &base)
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

// draftFollowsIt reports whether the draft is a rewrite that was written after the newer version, and overwrites all of that.
func (m *merge) draftFollowsIt(ctx context.Context) (bool, error) {
	d := m.draft
	overwritesAll := len(extentsOutside(client.Extent{End: m.newer.Size}, d.written)) == 0
	if d.lostItsLock() || !overwritesAll {
		return false, nil
	}
	return m.wasSavedBy(ctx, &m.newer, d.cut.writesFollow)
}

// isSameText reports whether the newer version is still the text that the draft has edited, and not one that has replaced it.
func (m *merge) isSameText(ctx context.Context) (bool, error) {
	d := m.draft
	base := d.base.Info()
	then, now := meta.SaveCountsOf(&base), meta.SaveCountsOf(&m.newer)
	if now.Edits != then.Edits {
		return m.newer.Size >= base.Size && uint64(m.newer.Size-base.Size) >= now.Appends-then.Appends, nil
	}
	return m.file.HasPrefix(ctx, d.base)
}
