//go:build linux

package vfs

import (
	"context"
	"errors"
	"slices"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/access/vfs/conflict"
	"forkguard.dev/forkguard/internal/access/vfs/meta"
)

// A draft is saved only onto the version that the mount knows to be the newest. If another machine has saved first, package
// conflict decides what becomes of the draft. This file gathers the facts for that, and carries out the action.

// A merge weighs a draft against a newer version of its file. It knows no node and takes no lock: all that it goes by
// is in its fields. It reads saved versions, and changes only what the draft has noted of them.
type merge struct {
	history
	draft *draft
	newer client.Info
	file  *client.File // reads newer

	isNew          bool            // the draft is of a file that had no entry, and newer has taken its name
	isBehind       bool            // this mount has saved the file through a sibling since the draft's base
	ownWrites      []client.Extent // what it has written there under a lock
	isLockedInPart bool            // programs here have locked some ranges, and left others free
	isLate         bool            // the draft is an edit that has outlived a lock: see lateedit.go
	lateAfter      uint64          // the size of the history up to which no save makes it late
}

// errOvertakenDraft says that a draft can neither replace a newer version nor be merged with it.
var errOvertakenDraft = errors.New("another machine has saved the file first, and these writes would undo that")

func (m *merge) decide(ctx context.Context, p conflict.Purpose) (conflict.Action, error) {
	if err := m.findFencedWrite(ctx, m.draft, &m.newer); err != nil {
		return conflict.Fail, err
	}
	facts, answers := m.facts(), conflict.Answers{}
	for {
		action, q := conflict.Decide(p, facts, answers)
		if q == conflict.None {
			return action, nil
		}
		yes, err := m.answer(ctx, q)
		if err != nil {
			return conflict.Fail, err
		}
		answers = answers.With(q, yes)
	}
}

func (m *merge) facts() conflict.Facts {
	d, base, counts := m.draft, m.draft.base.Info(), meta.SaveCountsOf(&m.newer)
	return conflict.Facts{
		Shape: d.shape(), Bare: d.isBare(), Mapped: d.mapped, Merges: d.merges(), Locked: d.locked,
		IsNew: m.isNew, Nameless: d.nameless, Behind: m.isBehind, LockedInPart: m.isLockedInPart,
		SameContents: m.newer.Tree == base.Tree, Counted: counts != meta.SaveCountsOf(&base), OverAppends: d.overwritesAppends(&m.newer),
		CutOvertaken: d.isCutOvertaken(&m.newer), CutCounted: counts != meta.SaveCountsOf(&d.cut.of),
		CutFenced: d.cut.fencedSince, CutLengthens: d.cut.onlyLengthens(),
	}
}

func (d *draft) shape() conflict.Shape {
	switch {
	case !d.positioned:
		return conflict.Appends
	case d.isRewrite() && d.size > 0 && d.appendedBytes == d.size && !d.inPlace:
		return conflict.EmptiedLog
	case d.isRewrite():
		return conflict.Rewrite
	case d.truncated:
		return conflict.Cut
	case d.mayBeAppends():
		return conflict.AtEnd
	}
	return conflict.Edit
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

// sizeAfter returns the size that the file has once an action has been carried out and saved.
func (m *merge) sizeAfter(action conflict.Action) int64 {
	d, newer := m.draft, m.newer.Size
	switch {
	case action == conflict.Fail:
		return newer
	case action == conflict.MoveToEnd:
		return newer + d.size - d.kept
	case action == conflict.KeepAppends, action == conflict.FollowAppends:
		return d.size + newer - d.cut.of.Size
	case action == conflict.Lengthen, action == conflict.Yield:
		return max(newer, d.size)
	case action == conflict.Replace, d.truncated:
		return d.size
	case d.isBare():
		return max(newer, d.atLeast)
	}
	return max(newer, d.atLeast, d.written[len(d.written)-1].End)
}

// rebase carries out an action that combines the two. It returns the draft on top of the newer version, or nil if nothing is left to save.
func (m *merge) rebase(ctx context.Context, action conflict.Action) (*draft, error) {
	d := *m.draft
	switch action {
	case conflict.CutAgain:
		d.cut.of, d.cut.fencedSince = m.newer, false
	case conflict.Lengthen, conflict.Yield:
		if action == conflict.Yield && d.isBare() && d.size <= m.newer.Size && !d.byPath {
			return nil, nil
		}
		d.truncated, d.atLeast = false, d.size
	case conflict.MoveToEnd, conflict.FollowAppends:
		if d.truncated {
			return m.rebaseEmptiedLog(ctx, action == conflict.FollowAppends)
		}
		return d.layOver(ctx, m.file, m.newer.Size-d.kept)
	case conflict.KeepAppends:
		return d.keepAppends(ctx, m.file)
	}
	return d.layOver(ctx, m.file, 0)
}

// yielded returns what the draft's handles must remember of a truncation that is void, or nil.
func (m *merge) yielded() *yieldedCut {
	d, counted := m.draft, m.facts().CutCounted
	if d.locked && counted {
		return nil
	}
	return &yieldedCut{cut: d.cut, handles: d.handles, counted: counted}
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

// rebaseEmptiedLog is rebase for a draft that has only appends after its truncation. Those go to the end.
func (m *merge) rebaseEmptiedLog(ctx context.Context, cutStands bool) (_ *draft, err error) {
	d := m.draft
	rebased := d.blank(m.file)
	rebased.authorship = d.authorship
	if cutStands {
		rebased.truncate(d.cut)
		if rebased, err = rebased.keepAppends(ctx, m.file); err != nil {
			return nil, err
		}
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
