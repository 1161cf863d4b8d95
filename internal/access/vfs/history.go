//go:build linux

package vfs

import (
	"context"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/access/vfs/meta"
)

// A history answers questions about the saved versions of the file at a path. It changes nothing there.
type history struct {
	client *client.Client
	path   string
}

// wasSavedBy reports whether a version is the newest of the file, and the history had it at some size.
func (h history) wasSavedBy(ctx context.Context, version *client.Info, size uint64) (was bool, err error) {
	if size == 0 {
		return false, nil
	}
	err = h.client.Log(h.path).Each(ctx, func(last client.Version) bool {
		was = last.Info != nil && last.Info.Version == version.Version && last.Epoch <= size
		return false
	})
	return was, err
}

// mayBeFencedSince reports false if the history shows that no write of the file since a version was under a fence.
func (h history) mayBeFencedSince(ctx context.Context, old *client.Info) (bool, error) {
	reached := false
	err := h.client.Log(h.path).EachOfFile(ctx, func(v client.Version) bool {
		reached = v.Info.Tree == old.Tree
		isFenced := v.Locked && v.Action == "write"
		return !reached && !isFenced
	})
	return !reached, err
}

// findFencedWrite looks in the history for a write since the draft's truncation that was under a lock,
// and was not counted: a rewrite, or one by a program without a mount. For a new file, so counts a file
// that was put into its place, which on a disk its writes would never reach.
func (h history) findFencedWrite(ctx context.Context, d *draft, newest *client.Info) error {
	if !d.truncated || d.cut.stands || d.isCutOvertaken(newest) || newest.Tree == d.cut.of.Tree {
		return nil
	}
	var reachedCut, isFenced bool
	var laterEpoch uint64
	err := h.client.Log(h.path).Each(ctx, func(v client.Version) bool {
		if v.Info == nil || v.Info.ID != newest.ID {
			return false
		}
		wasShown := v.Epoch != laterEpoch // One that its own epoch replaced never was.
		laterEpoch = v.Epoch
		reachedCut = v.Epoch <= max(d.cut.of.Epoch, d.cut.unfencedTo) || wasShown && v.Info.Tree == d.cut.of.Tree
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
	if !d.cut.fencedSince && !d.locked { // What a holder is known to have seen can change.
		d.cut.unfencedTo = newest.Epoch
	}
	return nil
}

// wasOnlyAppendedTo reports whether counted appends lead from a version to a newer one.
func (h history) wasOnlyAppendedTo(ctx context.Context, old *client.Info, newer *client.File) (bool, error) {
	then, now := meta.SaveCountsOf(old), meta.SaveCountsOf(new(newer.Info()))
	growth := newer.Info().Size - old.Size
	if now.Edits != then.Edits || growth <= 0 || now.Appends-then.Appends != uint64(growth) {
		return false, nil
	}
	return newer.HasPrefix(ctx, h.client.OpenInfo(*old))
}

// isStoredAnew reports whether newer is old under another key or in other blocks, as after a purge or the replay of a deferred save.
func (h history) isStoredAnew(ctx context.Context, old *client.Info, newer *client.File) (bool, error) {
	now := newer.Info()
	if now.Size != old.Size || !now.ModTime.Equal(old.ModTime) || !meta.IsSameEntry(&now, old) {
		return false, nil
	}
	return newer.HasPrefix(ctx, h.client.OpenInfo(*old))
}

// extends reports whether newer is old with more at its end.
func (h history) extends(ctx context.Context, newer *client.File, old client.Info) (bool, error) {
	if newer.Info().Size <= old.Size {
		return false, nil
	}
	return newer.HasPrefix(ctx, h.client.OpenInfo(old))
}

// provesGrowth is extends for a caller that otherwise leaves an open file as it is, which is always safe.
func (h history) provesGrowth(ctx context.Context, newer *client.File, old client.Info) bool {
	grown, err := h.extends(ctx, newer, old)
	return grown && err == nil
}
