package store

import (
	"cmp"
	"errors"
	"math"
	"slices"
	"time"
)

// ErrExpired means that a state is before the horizon, and no snapshot.
var ErrExpired = errors.New("that state has expired")

// KeptRange is a state that must stay, and the checkpoint that it is rebuilt
// from. The last one has no end: it is all warm history.
type KeptRange struct{ Checkpoint, size uint64 }

// KeptRanges are in order, and never empty.
type KeptRanges []KeptRange

// Floor returns the checkpoint from which on everything stays.
func (k KeptRanges) Floor() uint64 { return k[len(k)-1].Checkpoint }

// Holds reports whether the epoch that ends at a size is needed.
func (k KeptRanges) Holds(size uint64) bool {
	i, _ := slices.BinarySearchFunc(k, size, func(s KeptRange, size uint64) int { return cmp.Compare(s.size, size) })
	return k[i].Checkpoint <= size
}

// Needs reports whether any checkpoint is kept whose size is in [from, to).
func (k KeptRanges) Needs(from, to uint64) bool {
	i, _ := slices.BinarySearchFunc(k, from, func(s KeptRange, size uint64) int { return cmp.Compare(s.Checkpoint, size) })
	return to > k.Floor() || i < len(k) && k[i].Checkpoint < to
}

// A loan is a state that another ledger is fetching. Prune waits for that, or
// with a short retention period a large state would always expire on its way.
type loan struct {
	size  uint64
	until time.Time
}

// loanLife is longer than the pause between two requests for one state.
const loanLife = 5 * time.Second

// KeptRanges returns those for some bases.
func (db *DB) KeptRanges(bases []uint64) (KeptRanges, error) {
	var kept KeptRanges
	for _, size := range bases {
		checkpoint, _, err := db.VectorBefore(size)
		if err != nil {
			return nil, err
		}
		kept = append(kept, KeptRange{checkpoint, size})
	}
	kept[len(kept)-1].size = math.MaxUint64
	return kept, nil
}

// Lend is called for each request for a state. Those before the horizon are snapshots, and stay anyway.
func (db *DB) Lend(size, horizon uint64) {
	old := db.lent.Load()
	isLent := old != nil && time.Now().Before(old.until)
	if isLent && size == old.size || (!isLent || size < old.size) && size >= horizon {
		db.lent.Store(&loan{size, time.Now().Add(loanLife)})
	}
}

// IsLentBefore reports whether another ledger is fetching a state before a size.
func (db *DB) IsLentBefore(size uint64) bool {
	lent := db.lent.Load()
	return lent != nil && lent.size < size && time.Now().Before(lent.until)
}

// EndLoan lets pruning go on at once.
func (db *DB) EndLoan() { db.lent.Store(nil) }
