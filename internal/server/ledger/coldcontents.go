package ledger

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/state"
	"forkguard.dev/forkguard/internal/server/cold"
)

// servedWarmFrom returns the size of the first state that is warm and has not expired.
func (m *Limits) servedWarmFrom() uint64 { return max(m.warmFrom(), m.Horizon) }

func (visit ContentFunc) block(h format.Hash) error { return visit(h, 1) }

// coldContents visits the blocks of cold history, and those files of its retained states that the state at
// servedWarmFrom may lack, but for the snapshots with copies. If it cannot find them all, it visits the rest and fails with ErrWanted.
func (l *Lister) coldContents(m *Limits, p *state.Policy, copies []uint64, get BlockFunc, scratchFrom uint64, pace func() error, visit ContentFunc) error {
	walk := cold.Walk{History: cold.History{Chain: m.chain, Source: unpacking(get)}, Retained: m.retained(p), Block: visit.block}
	walk.Run = func(run *cold.Stretch) error {
		for r, err := range walk.Scan(run.Files, cold.Keys{}) {
			var files droppedFiles
			err = cmp.Or(err, codec.Decode(r.Value, &files))
			for i := 0; i < len(files) && err == nil; i++ {
				if f := &files[i]; f.epoch >= walk.Horizon {
					err = cmp.Or(visit.content(&f.content, f.epoch >= scratchFrom), pace())
				}
			}
			if err != nil {
				return err
			}
		}
		return nil
	}
	withoutCopies := func(r cold.Retained) cold.Retained {
		r.Snapshots = slices.DeleteFunc(slices.Clone(r.Snapshots), func(size uint64) bool { return isAmong(copies, size) })
		return r
	}
	// Other nodes may sweep by later limits meanwhile.
	walk.Later = func() cold.Retained {
		later := Limits{Horizon: l.history.Horizon(), chain: m.chain}
		return withoutCopies(later.retained(l.history.Tip().State.Policy))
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
		return fmt.Errorf("%w: %w", ErrLost, incomplete)
	}
	return incomplete
}

// coldSnapshotContents visits the files of a cold state that have changed since, and perhaps the others. It leaves out scratch files.
func (l *Lister) coldSnapshotContents(h cold.History, size uint64, withUnchanged bool, pace func() error, visit ContentFunc) error {
	h.Source = cached(new(sharedCache[format.Hash, []byte]), h.Source)
	r, err := l.past.rewindThrough(h, size)
	if err != nil {
		return err
	}
	file := func(dir format.Stamp, record []byte) error {
		content, err := fileIn(dir, record)
		return cmp.Or(err, visit.content(content, false), pace())
	}
	if err := r.undo(cold.Keys{}, func(c cold.Change) error { return file(c.Dir, c.Before) }); err != nil || !withUnchanged {
		return err
	}
	return l.db.eachDir(func(dir format.Stamp) error {
		later, whole, err := l.db.scanDir(dir, r.checkpoint)
		if err != nil || whole.isEmpty() {
			return err
		}
		changed, err := r.layer(dir)
		if err != nil {
			return err
		}
		return later(func(item dirItem) error {
			if _, isChanged := slices.BinarySearchFunc(changed, item, dirItem.compare); isChanged {
				return nil
			}
			return file(dir, item.record)
		})
	})
}

// ColdBlocks visits only the blocks of cold history. If it cannot find them all, it visits the rest and fails with cold.ErrLost.
func (l *Lister) ColdBlocks(visit ContentFunc) error {
	limits, policy := l.history.savedLimitsAndPolicy()
	walk := cold.Walk{History: cold.History{Chain: limits.chain, Source: unpacking(l.db.options.Blocks)}, Retained: limits.retained(policy), Block: visit.block}
	return walk.All()
}

// MergedBlocks visits those of an earlier chain that merges may have made needless since.
func (l *Lister) MergedBlocks(earlier cold.Chain, visit ContentFunc) error {
	walk := cold.Walk{History: cold.History{Chain: earlier, Source: unpacking(l.db.options.Blocks)}, Block: visit.block}
	return walk.Nets()
}
