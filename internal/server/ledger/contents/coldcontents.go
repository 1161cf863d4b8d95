package contents

import (
	"cmp"
	"errors"
	"fmt"
	"iter"
	"slices"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/state"
	"forkguard.dev/forkguard/internal/server/cold"
	"forkguard.dev/forkguard/internal/server/ledger/archive"
	"forkguard.dev/forkguard/internal/server/ledger/epoch"
	"forkguard.dev/forkguard/internal/server/ledger/layers"
	"forkguard.dev/forkguard/internal/server/ledger/store"
	"forkguard.dev/forkguard/internal/server/ledger/undo"
)

func (visit ContentFunc) block(h format.Hash) error { return visit(h, 1) }

// coldContents visits the blocks of cold history, and those files of its retained states that the state at
// ServedWarmFrom may lack, but for the snapshots with copies. If it cannot find them all, it visits the rest and fails with ErrWanted.
func (l *Lister) coldContents(m *epoch.Limits, p *state.Policy, copies []uint64, get store.BlockFunc, scratchFrom uint64, pace func() error, visit ContentFunc) error {
	walk := cold.Walk{History: cold.History{Chain: m.Chain, Source: archive.Unpacking(get)}, Retained: m.Retained(p), Block: visit.block}
	walk.Run = func(run *cold.Stretch) error {
		for r, err := range walk.Scan(run.Files, cold.Keys{}) {
			var files archive.DroppedFiles
			err = cmp.Or(err, codec.Decode(r.Value, &files))
			for i := 0; i < len(files) && err == nil; i++ {
				if f := &files[i]; f.Epoch >= walk.Horizon {
					err = cmp.Or(visit.content(&f.Content, f.Epoch >= scratchFrom), pace())
				}
			}
			if err != nil {
				return err
			}
		}
		return nil
	}
	withoutCopies := func(r cold.Retained) cold.Retained {
		r.Snapshots = slices.DeleteFunc(slices.Clone(r.Snapshots), func(size uint64) bool { return archive.IsAmong(copies, size) })
		return r
	}
	// Other nodes may sweep by later limits meanwhile.
	walk.Later = func() cold.Retained {
		later := epoch.Limits{Horizon: l.history.Horizon(), Chain: m.Chain}
		return withoutCopies(later.Retained(l.history.Tip().State.Policy))
	}
	incomplete := walk.All()
	uncopied := withoutCopies(walk.Retained).Snapshots
	for i, size := range uncopied {
		if incomplete != nil && !errors.Is(incomplete, cold.ErrLost) {
			break
		}
		// What an older snapshot shares with the checkpoint, a later one does too.
		withUnchanged := i == len(uncopied)-1
		incomplete = cmp.Or(l.coldSnapshotContents(walk.History, size, withUnchanged, pace, visit), incomplete)
	}
	if errors.Is(incomplete, cold.ErrLost) {
		return fmt.Errorf("%w: %w", store.ErrLost, incomplete)
	}
	return incomplete
}

// coldSnapshotContents visits the files of a cold state that have changed since, and perhaps the others. It leaves out scratch files.
func (l *Lister) coldSnapshotContents(h cold.History, size uint64, withUnchanged bool, pace func() error, visit ContentFunc) error {
	h.Source = archive.Cached(new(archive.Cache[format.Hash, []byte]), h.Source)
	r, err := l.past.RewindThrough(h, size)
	if err != nil {
		return err
	}
	file := func(dir format.Stamp, record []byte) error {
		content, err := undo.FileIn(dir, record)
		return cmp.Or(err, visit.content(&content, false), pace())
	}
	if err := r.Undo(cold.Keys{}, func(c cold.Change) error { return file(c.Dir, c.Before) }); err != nil || !withUnchanged {
		return err
	}
	return l.db.EachDir(func(dir format.Stamp) error {
		later, whole, err := l.db.ScanDir(dir, r.Checkpoint)
		if err != nil || whole.IsEmpty() {
			return err
		}
		nextChanged, stop := iter.Pull2(r.Layer(dir))
		defer stop()
		changed, err, isLeft := nextChanged()
		return later(func(item layers.Item) error {
			for isLeft && err == nil && changed.Compare(item) < 0 {
				changed, err, isLeft = nextChanged()
			}
			if err != nil || isLeft && changed.Tag == item.Tag {
				return err
			}
			return file(dir, item.Record)
		})
	})
}

// ColdBlocks visits only the blocks of cold history. If it cannot find them all, it visits the rest and fails with cold.ErrLost.
func (l *Lister) ColdBlocks(visit ContentFunc) error {
	limits, policy := l.history.SavedLimitsAndPolicy()
	walk := cold.Walk{History: cold.History{Chain: limits.Chain, Source: archive.Unpacking(l.db.Options.Blocks)}, Retained: limits.Retained(policy), Block: visit.block}
	return walk.All()
}

// MergedBlocks visits those of an earlier chain that merges may have made needless since.
func (l *Lister) MergedBlocks(earlier cold.Chain, visit ContentFunc) error {
	walk := cold.Walk{History: cold.History{Chain: earlier, Source: archive.Unpacking(l.db.Options.Blocks)}, Block: visit.block}
	return walk.Nets()
}
