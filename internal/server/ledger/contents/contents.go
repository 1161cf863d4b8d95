package contents

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/server/ledger/archive"
	"forkguard.dev/forkguard/internal/server/ledger/epoch"
	"forkguard.dev/forkguard/internal/server/ledger/layers"
	"forkguard.dev/forkguard/internal/server/ledger/store"
	"forkguard.dev/forkguard/internal/server/ledger/tip"
)

// A ContentFunc is given a file's root block, perhaps many times.
type ContentFunc func(root format.Hash, levels uint8) error

func (visit ContentFunc) content(n *format.Content, withScratch bool) error {
	if n.Levels == 0 || n.Scratch && !withScratch {
		return nil
	}
	return visit(n.Root, n.Levels)
}

// A Lister names the blocks that a ledger's states need.
type Lister struct {
	db      *store.DB
	history *tip.History
	past    *archive.Past
}

// NewLister returns that of a ledger.
func NewLister(db *store.DB, history *tip.History, past *archive.Past) *Lister {
	return &Lister{db: db, history: history, past: past}
}

// visitFiles visits the files at some checkpoints, which are in order. It leaves out the scratch files of those before scratchFrom.
func (l *Lister) visitFiles(checkpoints []uint64, scratchFrom uint64, pace func() error, visit ContentFunc) error {
	return l.db.EachDir(func(dir format.Stamp) error {
		for left := checkpoints; len(left) > 0 && dir != layers.RegistryDir; {
			size := left[len(left)-1]
			items, s, err := l.db.ScanDir(dir, size)
			if err != nil {
				return err
			}
			err = items(func(item layers.Item) error {
				if item.Record[0] != layers.PlainRecord {
					return nil
				}
				var e format.Entry
				return cmp.Or(codec.Decode(item.Record[1:], &e), visit.content(&e.Content, size >= scratchFrom), pace())
			})
			if err = cmp.Or(err, pace()); err != nil {
				return err
			}
			older, _ := slices.BinarySearch(left, s.Newest) // at the others it was the same
			left = left[:older]
		}
		return nil
	})
}

// PresentContents visits every file in the last checkpoint. pace is called for
// each record that it looks at.
func (l *Lister) PresentContents(pace func() error, visit ContentFunc) error {
	visit = l.unlessPurged(visit)
	return l.visitFiles([]uint64{l.history.Saved()}, 0, pace, visit)
}

// Contents also visits those in every earlier state that is kept, and each block of cold history as if it were a file. It may not
// run beside Prune. It fails with ErrWanted if the ledger cannot name them all.
// Of the scratch files, it visits those of the states from the last checkpoint at or before scratchFrom on.
func (l *Lister) Contents(scratchFrom uint64, pace func() error, visit ContentFunc) error {
	visit = l.unlessPurged(visit)
	if err := l.checkNamesAllFiles(); err != nil {
		return err
	}
	limits, policy := l.history.SavedLimitsAndPolicy()
	copies, err := l.past.WithCopies(limits.Retained(policy).Snapshots, pace)
	if err != nil {
		return err
	}
	// The ledger keeps the way to each snapshot from a checkpoint, but the files that only that has are garbage.
	bases := limits.BasesBefore(limits.ServedWarmFrom(), policy)
	last := len(bases) - 1
	kept, err := l.db.KeptRanges(bases[last:])
	if err == nil {
		err = l.coldContents(&limits, policy, copies, l.db.Blocks(), scratchFrom, pace, visit)
	}
	if err != nil {
		return err
	}
	states := stateWalk{past: l.past, pace: pace, visit: visit}
	for _, size := range archive.SortedTogether(copies, bases[:last]) {
		if err := states.filesAt(size); err != nil {
			return err
		}
	}
	checkpoints := []uint64{kept.Floor()}
	if scratchFrom <= kept.Floor() || !l.history.Tip().State.Policy.HadScratch() {
		scratchFrom = kept.Floor()
	} else {
		scratchFrom, _, err = l.db.VectorBefore(scratchFrom)
		if err != nil {
			return err
		}
		checkpoints = append(checkpoints, scratchFrom)
	}
	// The epochs name its files too, but Open has checked this state against its hashes, and has not checked them.
	checkpoints = append(checkpoints, l.history.Saved())
	if err := l.visitFiles(checkpoints, scratchFrom, pace, visit); err != nil {
		return err
	}
	// What came after one of those checkpoints is in an epoch.
	return l.written(kept.Holds, scratchFrom, pace, visit)
}

// checkNamesAllFiles fails while a retained state may have a file that no record here names.
func (l *Lister) checkNamesAllFiles() error {
	if lack := l.history.Lack(); lack.NeedsOthers() {
		return fmt.Errorf("%w: %v", l.db.ErrWanted(), lack)
	}
	return nil
}

// ServedContents visits the files in every state that clients may ask for: the snapshots,
// and all from the horizon on. Contents also visits some that only lead from one of this
// node's checkpoints to the horizon, and that other nodes may have freed. It may not
// run beside Prune. If a part of that history is wanted, it visits the rest, and then fails with ErrWanted.
// Scratch files count only from the last checkpoint on.
func (l *Lister) ServedContents(pace func() error, visit ContentFunc) error {
	return l.ServedContentsThrough(l.db.Blocks(), pace, visit)
}

// ServedContentsThrough is ServedContents for a caller that has its own way to read blocks.
func (l *Lister) ServedContentsThrough(get store.BlockFunc, pace func() error, visit ContentFunc) error {
	visit = l.unlessPurged(visit)
	saved := l.history.Saved()
	if l.history.Tip().State.Policy.HadScratch() {
		if err := l.visitFiles([]uint64{saved}, 0, pace, visit); err != nil {
			return err
		}
	}
	incomplete := l.checkNamesAllFiles()
	limits := l.history.Limits()
	if limits.Chain.End() > saved {
		limits.Chain = l.history.SavedLimits().Chain
	}
	policy := l.history.Tip().State.Policy
	horizon := limits.ServedWarmFrom()
	copies, err := l.past.WithCopies(limits.Retained(policy).Snapshots, pace)
	if err != nil {
		return err
	}
	sizes := archive.SortedTogether(copies, limits.BasesBefore(horizon, policy))
	if incomplete != nil { // the files of a lost epoch are in the states after it
		for _, s := range l.history.Lack().Unreplayed {
			sizes = append(sizes, s.To)
		}
	}
	if err := l.coldContents(&limits, policy, copies, get, saved, pace, visit); errors.Is(err, store.ErrWanted) {
		incomplete = cmp.Or(incomplete, err)
	} else if err != nil {
		return err
	}
	states := stateWalk{past: l.past, pace: pace, visit: visit}
	for _, size := range sizes {
		if err := states.filesAt(size); errors.Is(err, store.ErrWanted) {
			incomplete = cmp.Or(incomplete, err)
		} else if err != nil {
			return err
		}
	}
	return cmp.Or(l.written(func(size uint64) bool { return size > horizon }, saved, pace, visit), incomplete)
}

// written visits what was saved in the wanted epochs, each known by the size at which it ends.
func (l *Lister) written(wanted func(size uint64) bool, scratchFrom uint64, pace func() error, visit ContentFunc) error {
	return store.Scan(l.db.Pebble, store.Key(store.KeyCounted), func(k, value []byte) error {
		var counted []format.Counted
		size := store.LastNumber(k) + 1
		if !wanted(size) {
			return nil
		}
		err := cmp.Or(codec.Decode(value, epoch.CountedList(&counted)), pace())
		for n := range epoch.WrittenIn(counted) {
			if err == nil {
				err = visit.content(n, size > scratchFrom)
			}
		}
		return err
	})
}
