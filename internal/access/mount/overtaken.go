//go:build linux

package mount

import (
	"context"
	"slices"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/access/vfs/meta"
	"forkguard.dev/forkguard/internal/sys/proc"
)

// A draft keeps its node at an old version, and the kernel has one size and one set of pages for all who use that node.
// Yet an open by name must show every confirmed save. So it moves the draft onto the newer version where no byte of
// either changes its place, and otherwise fails. A stat by name counts that version, and changes nothing.
// See journal/an-open-shows-every-save-or-fails.md.

// An overtaking is a saved version that is newer than the base of a node's draft. Its user holds the node's lock.
type overtaking struct {
	fs    *fileSystem
	node  *node
	newer client.Info
}

// showToOpen has the node show the newer version under its draft, or drops a draft whose lock is lost, or fails with ESTALE.
// The read that has found that version began at a serial.
func (o overtaking) showToOpen(ctx context.Context, began uint64) error {
	if f, n := o.fs, o.node; n.draft.lostItsLock() { // It can never be saved, and need not stand in the way.
		f.keepIfBystander(n)
		f.mu.Lock()
		defer f.mu.Unlock()
		n.dropFenced()
		go f.dropStalePages(n)
		return nil
	}
	if replaces, err := o.draftReplacesIt(ctx); replaces || err != nil {
		return err
	}
	fits, err := o.draftFitsOntoIt(ctx)
	if err != nil {
		return err
	}
	if !fits || o.disturbsReaders(ctx) {
		o.fs.Logger.Warn("a file cannot be opened until the program that is writing it has called close or fsync, as another machine has saved it meanwhile",
			"path", o.fs.pathOf(o.node))
		return syscall.ESTALE
	}
	return o.fs.moveOnto(ctx, o.node, o.newer, began)
}

// draftReplacesIt reports whether the draft would be saved as it is, and may count as the later of the two.
func (o overtaking) draftReplacesIt(ctx context.Context) (bool, error) {
	d := o.node.draft
	if d.lostItsLock() {
		return false, nil
	}
	if !d.isRewrite() {
		return o.editRacesWithIt(ctx)
	}
	if err := o.fs.findFencedWrite(ctx, o.node, &o.newer); err != nil {
		return false, err
	}
	if !d.isCutOvertaken(&o.newer) {
		return true, nil
	}
	return o.draftFollowsIt(ctx)
}

// editRacesWithIt reports whether the draft is an edit that would replace the newer version, with nothing to show that their writers took turns.
func (o overtaking) editRacesWithIt(ctx context.Context) (bool, error) {
	f, n, d := o.fs, o.node, o.node.draft
	if d.mapped || d.merges() || d.mayBeAppends() || f.isBehind(n) || !d.mayReplace(&o.newer) {
		return false, nil
	}
	if tookTurns, err := o.undoesEarlierTurn(ctx); tookTurns || err != nil {
		return false, err
	}
	wasLocked, err := f.mayBeFencedSince(ctx, n, new(d.base.Info()))
	return !wasLocked && err == nil, err
}

// undoesEarlierTurn reports whether the draft is an edit whose old bytes would replace the work of a writer whose turn came before.
// That shows as a lock on both sides, or as a save that is not known to have come after the edit began.
func (o overtaking) undoesEarlierTurn(ctx context.Context) (bool, error) {
	f, n, d := o.fs, o.node, o.node.draft
	base := d.base.Info()
	overwritesAll := len(extentsOutside(client.Extent{End: max(d.kept, o.newer.Size)}, d.written)) == 0
	if d.isRewrite() || overwritesAll && !d.mapped || base.Tree == o.newer.Tree || !d.mayReplace(&o.newer) {
		return false, nil
	}
	if d.follows == undated {
		return true, nil
	}
	var cameFirst bool
	err := f.client.Log(f.pathOf(n)).EachOfFile(ctx, func(v client.Version) bool {
		isBase := v.Info.Tree == base.Tree
		cameFirst = !isBase && v.Epoch <= d.follows
		return !isBase && !cameFirst
	})
	if err != nil || cameFirst || len(d.holders)+len(d.employers) == 0 {
		return cameFirst, err
	}
	return f.mayBeFencedSince(ctx, n, &base)
}

// draftFollowsIt reports whether the draft is a rewrite that was written after the newer version, and overwrites all of that.
func (o overtaking) draftFollowsIt(ctx context.Context) (bool, error) {
	d := o.node.draft
	overwritesAll := len(extentsOutside(client.Extent{End: o.newer.Size}, d.written)) == 0
	if !d.isRewrite() || d.lostItsLock() || !overwritesAll {
		return false, nil
	}
	return o.fs.wasSavedBy(ctx, o.node, &o.newer, d.cut.writesFollow)
}

// draftFitsOntoIt reports whether a save would lay the draft over the newer version, with every byte at its offset.
func (o overtaking) draftFitsOntoIt(ctx context.Context) (bool, error) {
	f, n, d := o.fs, o.node, o.node.draft
	newer := f.client.OpenInfo(o.newer)
	if err := f.findFencedWrite(ctx, n, &o.newer); err != nil {
		return false, err
	}
	isBehind := f.isBehind(n)
	cutsIt := d.isCutOvertaken(&o.newer) && (!d.cut.onlyLengthens() || d.cut.fencedSince)
	if cutsIt || d.overwritesAppends(&o.newer) && !isBehind {
		return false, nil
	}
	if undoes, err := f.undoesNextHolder(ctx, n, &o.newer); undoes || err != nil {
		return false, err
	}
	if d.mapped { // It has whole pages, with bytes of the old version.
		if hides, err := differIn(ctx, d.base, newer, d.written); hides || err != nil {
			return false, err
		}
	}
	switch {
	case d.mayBeAppends() && (d.locked || isBehind):
		return isZero(ctx, newer, client.Extent{Start: d.kept, End: d.size})
	case d.mayBeAppends():
		return false, nil
	case d.merges() || d.isBare() || isBehind:
		return true, nil
	}
	return o.isSameText(ctx)
}

// isSameText reports whether the newer version is still the text that the draft has edited, and not one that has replaced it.
func (o overtaking) isSameText(ctx context.Context) (bool, error) {
	d := o.node.draft
	base := d.base.Info()
	then, now := meta.SaveCountsOf(&base), meta.SaveCountsOf(&o.newer)
	if now.Edits != then.Edits {
		return o.newer.Size-base.Size >= int64(now.Appends-then.Appends), nil
	}
	return o.fs.client.OpenInfo(o.newer).HasPrefix(ctx, d.base)
}

// disturbsReaders reports whether a descriptor that has no part in the draft would go on reading in another version.
// Work under a lock moves such descriptors in any case, and so does a sibling's save.
func (o overtaking) disturbsReaders(ctx context.Context) bool {
	f, n, d := o.fs, o.node, o.node.draft
	f.mu.Lock()
	var hasReader bool
	for id, h := range f.handles {
		hasReader = hasReader || h.node == n && h.reads && !slices.Contains(d.handles, id)
	}
	movesAnyway := d.locked || len(d.holders)+len(d.employers) > 0 || n.missed != 0
	f.mu.Unlock()
	return hasReader && !movesAnyway && !f.extends(ctx, f.client.OpenInfo(o.newer), d.base.Info())
}

// showToStat corrects attributes that describe the draft alone. The kernel hands them to its caller, but
// does not keep them: it ignores an answer if it was told to drop the attributes while it waited for that.
// A writer whose bytes are yet to move is not told, since it would cut or map its descriptor by that size.
func (o overtaking) showToStat(ctx context.Context, asker proc.Thread, out *fuse.Attr) error {
	if o.movesDraft() && o.node.draft.wasWrittenBy(asker.Process()) {
		return nil
	}
	if replaces, err := o.draftReplacesIt(ctx); replaces || err != nil {
		return err
	}
	size, err := o.mergedSize(ctx)
	if err != nil {
		return err
	}
	_ = o.fs.conn.DropAttributes(o.node.id) // It fails if the kernel has no such inode.
	out.Size = uint64(size)
	out.Blocks = max(out.Blocks, (out.Size+511)/512)
	out.SetTimes(nil, later(out.ModTime(), o.newer.ModTime), later(out.ChangeTime(), o.newer.ChangeTime))
	return nil
}

// movesDraft reports whether the draft's bytes and those of the newer version cannot both keep their offsets.
func (o overtaking) movesDraft() bool {
	d := o.node.draft
	return d.mayBeAppends() || d.isCutOvertaken(&o.newer) && !d.cut.onlyLengthens()
}

// mergedSize returns the size that the file has with both the newer version and the draft, or with the former alone if they conflict.
func (o overtaking) mergedSize(ctx context.Context) (int64, error) {
	d := o.node.draft
	old := d.base.Info()
	if o.movesDraft() {
		if d.truncated {
			old = d.cut.of
		}
		if !o.fs.extends(ctx, o.fs.client.OpenInfo(o.newer), old) {
			return o.newer.Size, ctx.Err()
		}
		return d.size + o.newer.Size - old.Size, nil
	}
	if d.truncated && !d.isCutOvertaken(&o.newer) {
		return d.size, nil
	}
	if d.size > old.Size {
		return max(d.size, o.newer.Size), nil
	}
	return o.newer.Size, nil
}

func later(a, b time.Time) *time.Time {
	if a.After(b) {
		return &a
	}
	return &b
}

// showUnderDraft comes before an open of a node whose draft may hide a version that a read has found. The caller holds no lock.
func (f *fileSystem) showUnderDraft(ctx context.Context, n *node, found *client.Info) error {
	// Appends have been saved by now, or are later than the open.
	hides := func(version *client.Info) bool {
		f.mu.Lock()
		defer f.mu.Unlock()
		return n.draft != nil && !n.appended && !n.isNew && !n.refused && n.draft.base.Info().Tree != version.Tree
	}
	if !hides(found) {
		return nil
	}
	f.collectPages(ctx, n)
	return n.with(ctx, func() error {
		f.mu.Lock()
		began := f.serial
		f.mu.Unlock()
		newest, err := f.newest(ctx, n) // What was found may be older than this mount's last save.
		if meta.IsMissing(err) || err == nil && !hides(&newest) {
			return nil
		}
		if err != nil {
			return err
		}
		f.snapshot.Expire() // Nothing that is read afterwards may be older.
		return overtaking{f, n, newest}.showToOpen(ctx, began)
	})
}
