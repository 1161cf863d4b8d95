package ledger

import (
	"cmp"
	"encoding/binary"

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

// leaves returns what scans the records of present or of old leaves.
func (visit ContentFunc) leaves(pace func() error) func(k, record []byte) error {
	return func(k, record []byte) error {
		var e format.Entry
		if len(record) == 0 || record[0] != 0 || format.Stamp(binary.BigEndian.Uint64(k)) == registryDir {
			return pace()
		}
		return cmp.Or(codec.Decode(record[1:], &e), visit.content(&e.Content), pace())
	}
}

// PresentContents visits every file in the last checkpoint. pace is called for
// each record that it looks at.
func (l *Ledger) PresentContents(pace func() error, visit ContentFunc) error {
	return l.scan(l.db, key(keyLeaf), visit.leaves(pace))
}

// Contents also visits those in every earlier state that is kept.
func (l *Ledger) Contents(pace func() error, visit ContentFunc) error {
	kept, err := l.kept()
	if err != nil {
		return err
	}
	disk := l.db.NewSnapshot()
	defer disk.Close()
	for _, kind := range []byte{keyLeaf, keyOldLeaf} {
		if err := l.scan(disk, key(kind), visit.leaves(pace)); err != nil {
			return err
		}
	}
	// A version that came and went between two checkpoints is only in its epoch.
	return l.scan(disk, key(keyCounted), func(k, value []byte) error {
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
