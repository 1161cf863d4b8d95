package ledger

import (
	"cmp"
	"slices"

	"forkguard.dev/forkguard/internal/codec"
	"forkguard.dev/forkguard/internal/format"
)

// A ContentFunc is given a file's root block, perhaps many times.
type ContentFunc func(root format.Hash, levels uint8) error

func (visit ContentFunc) content(n *format.Content) error {
	if n.Levels == 0 {
		return nil
	}
	return visit(n.Root, n.Levels)
}

// present visits the files at some checkpoints, which are in order.
func (l *Ledger) present(checkpoints []uint64, pace func() error, visit ContentFunc) error {
	return l.eachDir(func(dir format.Stamp) error {
		for left := checkpoints; len(left) > 0 && dir != registryDir; {
			s, err := l.readDir(dir, left[len(left)-1])
			for i := 0; i < len(s.items) && err == nil; i++ {
				var e format.Entry
				if record := s.items[i].record; record[0] == plainRecord {
					err = cmp.Or(codec.Decode(record[1:], &e), visit.content(&e.Content), pace())
				}
			}
			if err = cmp.Or(err, pace()); err != nil {
				return err
			}
			older, _ := slices.BinarySearch(left, s.newest) // at the others it was the same
			left = left[:older]
		}
		return nil
	})
}

// PresentContents visits every file in the last checkpoint. pace is called for
// each record that it looks at.
func (l *Ledger) PresentContents(pace func() error, visit ContentFunc) error {
	return l.present([]uint64{l.Saved()}, pace, visit)
}

// Contents also visits those in every earlier state that is kept. It may not
// run beside Prune.
func (l *Ledger) Contents(pace func() error, visit ContentFunc) error {
	kept, err := l.kept()
	if err != nil {
		return err
	}
	var checkpoints []uint64
	for _, s := range kept {
		checkpoints = append(checkpoints, s.checkpoint)
	}
	if err := l.present(checkpoints, pace, visit); err != nil {
		return err
	}
	// What came after one of those checkpoints is in an epoch.
	return scan(l.db, key(keyCounted), func(k, value []byte) error {
		var counted []format.Counted
		if !kept.holds(lastNumber(k) + 1) {
			return nil
		}
		err := cmp.Or(codec.Decode(value, countedList(&counted)), pace())
		for _, n := range counted {
			for i := 0; i < len(n.Structure.Update.Changes) && err == nil && n.Result.Status == format.OK; i++ {
				err = visit.content(&n.Structure.Update.Changes[i].Content)
			}
		}
		return err
	})
}
