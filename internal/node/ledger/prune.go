package ledger

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"forkguard.dev/forkguard/internal/codec"
	"forkguard.dev/forkguard/internal/format"
	"forkguard.dev/forkguard/internal/wire"
)

// A stretch is a state that must stay, and the checkpoint that it is rebuilt
// from. The last one has no end: it is everything from the horizon on.
type stretch struct{ checkpoint, size uint64 }

type stretches []stretch

// kept returns what the last checkpoint's limits and policy have the node keep.
func (l *Ledger) kept() (stretches, error) {
	l.mu.RLock()
	horizon, policy := max(l.savedLimits.Horizon, 1), l.saved.State.Policy
	l.mu.RUnlock()
	var sizes []uint64
	for _, s := range policy.Snapshots {
		if s.Size > 0 && s.Size < horizon {
			sizes = append(sizes, s.Size)
		}
	}
	slices.Sort(sizes)
	var kept stretches
	for _, size := range append(sizes, horizon) {
		checkpoint, _, err := l.vectorBefore(size)
		if err != nil {
			return nil, err
		}
		kept = append(kept, stretch{checkpoint, size})
	}
	kept[len(kept)-1].size = math.MaxUint64
	return kept, nil
}

// floor returns the checkpoint from which on everything stays.
func (k stretches) floor() uint64 { return k[len(k)-1].checkpoint }

// holds reports whether the epoch that ends at a size is needed.
func (k stretches) holds(size uint64) bool {
	i, _ := slices.BinarySearchFunc(k, size, func(s stretch, size uint64) int { return cmp.Compare(s.size, size) })
	return k[i].checkpoint <= size
}

// needs reports whether a checkpoint from one size up to, and without, another is.
func (k stretches) needs(from, to uint64) bool {
	i, _ := slices.BinarySearchFunc(k, from, func(s stretch, size uint64) int { return cmp.Compare(s.checkpoint, size) })
	return to > k.floor() || i < len(k) && k[i].checkpoint < to
}

// A pruner deletes in small batches. Any prefix of its work leaves a good ledger.
type pruner struct {
	*Ledger
	disk    *pebble.Snapshot
	batch   *pebble.Batch
	pace    func() error
	kept    stretches
	deleted int
}

// Prune deletes the records that no state from the horizon on needs, and no
// snapshot, and says how many. pace is called for each that it looks at.
func (l *Ledger) Prune(pace func() error) (int, error) {
	kept, err := l.kept()
	if err != nil || kept.floor() == 1 {
		return 0, err
	}
	p := &pruner{Ledger: l, disk: l.db.NewSnapshot(), batch: l.db.NewBatch(), pace: pace, kept: kept}
	defer p.disk.Close()
	defer p.batch.Close()
	// Checkpoints go first: that is how a reader of one learns that it is too late.
	for _, step := range []func() error{p.checkpoints, p.epochs, p.oldLeaves, p.subtrees} {
		if err := step(); err != nil {
			return p.deleted, err
		}
	}
	if p.deleted > 0 {
		_, err = l.db.AsyncFlush() // or a quiet node would not get the space back
	}
	return p.deleted, err
}

func (p *pruner) delete(k []byte) error {
	p.batch.Delete(k, nil)
	if p.deleted++; p.batch.Count() < 1024 {
		return nil
	}
	return p.commit()
}

func (p *pruner) commit() error {
	defer p.batch.Reset()
	return p.batch.Commit(pebble.NoSync)
}

// filter deletes the keys in a range that keep rejects.
func (p *pruner) filter(from, to []byte, keep func(k, value []byte) (bool, error)) error {
	it, err := newCursor(p.disk, &pebble.IterOptions{LowerBound: from, UpperBound: to})
	if err != nil {
		return err
	}
	for it.First(); it.Valid() && err == nil; it.Next() {
		var stays bool
		if stays, err = keep(it.Key(), it.Value()); err == nil && !stays {
			err = p.delete(it.Key())
		}
		err = cmp.Or(err, p.pace())
	}
	return cmp.Or(err, it.Close(), p.commit())
}

func (p *pruner) checkpoints() error {
	defer p.views.clear()
	return p.filter(key(keyCheckpoint), key(keyCheckpoint, p.kept.floor()), func(k, _ []byte) (bool, error) {
		return p.kept.needs(lastNumber(k), lastNumber(k)+1), nil
	})
}

func (p *pruner) epochs() error {
	owed, err := p.owed()
	if err != nil {
		return err
	}
	floor := p.kept.floor()
	stays := func(number uint64) bool { return owed[number] || p.kept.holds(number+1) }
	err = p.filter(key(keyPlace), key(keyPlace+1), func(_, value []byte) (bool, error) {
		number, _ := binary.Uvarint(value)
		return number >= floor || owed[number], nil
	})
	if err != nil {
		return err
	}
	var last format.Header
	return cmp.Or(
		p.filter(key(keyRemoval), key(keyRemoval+1), func(k, _ []byte) (bool, error) { return lastNumber(k) >= floor, nil }),
		p.filter(key(keyCounted), key(keyCounted, floor), func(k, _ []byte) (bool, error) { return stays(lastNumber(k)), nil }),
		// The first header of each policy stays, for policyAt.
		p.filter(key(keyHeader), key(keyHeader, floor), func(k, value []byte) (bool, error) {
			before := last.Policy
			err := codec.Decode(value, &last)
			return stays(lastNumber(k)) || last.Policy != before, err
		}),
	)
}

// owed returns the expired epochs that a device may still be waiting to hear
// of, however long it stays away: those of its last structure, and of any
// before it whose results it did not know by then.
func (p *pruner) owed() (map[uint64]bool, error) {
	_, vector, err := p.vectorBefore(p.kept.floor())
	owed := map[uint64]bool{}
	for _, d := range p.Tip().State.Policy.Devices {
		last := vector.At(d.ID.Slot())
		if err != nil || last == 0 || d.Revoked {
			continue
		}
		e, i, err := p.Find(d.ID, last)
		if err = cmp.Or(err, p.pace()); err != nil {
			return nil, err
		}
		for n := last; n > e.Counted[i].Structure.Settled && last-n <= wire.MaxWindow; n-- {
			number, err := p.epochOf(format.NewStamp(d.ID, n, 0))
			if err != nil && !errors.Is(err, pebble.ErrNotFound) {
				return nil, err
			}
			owed[number] = true
		}
		owed[e.Header.Number] = true
	}
	return owed, err
}

// oldLeaves keeps each record that a kept checkpoint held: those from the one
// that replaced its forerunner, up to the one that replaced it.
func (p *pruner) oldLeaves() error {
	var (
		place []byte
		from  uint64
	)
	return p.filter(key(keyOldLeaf), key(keyOldLeaf+1), func(k, value []byte) (bool, error) {
		if at := k[:len(k)-8]; !bytes.Equal(at, place) {
			place, from = append(place[:0], at...), 0
		}
		to := lastNumber(k)
		needed := p.kept.needs(from, to)
		if from = to; needed && len(value) == 0 && to <= p.kept.floor() {
			// "Nothing was here" matters only while something is. Otherwise every
			// name that came and went after a snapshot would leave a record.
			return p.filledAfter(place, to)
		}
		return needed, nil
	})
}

// filledAfter reports whether a place has a later old record, or a present one.
func (p *pruner) filledAfter(place []byte, size uint64) (bool, error) {
	it, err := p.disk.NewIter(nil)
	if err != nil {
		return false, err
	}
	leaf := append([]byte{keyLeaf}, place[1:]...)
	later := it.SeekGE(binary.BigEndian.AppendUint64(slices.Clip(place), size+1)) && bytes.HasPrefix(it.Key(), place)
	filled := later || it.SeekGE(leaf) && bytes.Equal(it.Key(), leaf)
	return filled, it.Close()
}

// Of the history's hash tree, the leaves stay for ever: a device that comes
// back must be shown that its head, whichever it is, lies on this history. The
// lowest levels above them are cheap to work out again.
const thinnedLevels = 4

func (p *pruner) subtrees() (err error) {
	for level := uint64(1); level <= thinnedLevels && err == nil; level++ {
		if count := p.kept.floor() >> level; count > loadedSubtrees {
			err = p.filter(key(keySubtree, level), key(keySubtree, level, count-loadedSubtrees), func(_, _ []byte) (bool, error) { return false, nil })
		}
	}
	return err
}

// policyAt returns the hash of the policy at a size, even one that has expired.
func (l *Ledger) policyAt(size uint64) (format.Hash, error) {
	h, err := l.Header(size - 1)
	if !errors.Is(err, pebble.ErrNotFound) {
		return h.Policy, err
	}
	it, err := l.db.NewIter(&pebble.IterOptions{LowerBound: key(keyHeader), UpperBound: key(keyHeader, size)})
	if err != nil {
		return h.Policy, err
	}
	if err = pebble.ErrNotFound; it.Last() {
		err = codec.Decode(it.Value(), &h)
	}
	return h.Policy, cmp.Or(it.Close(), err)
}
