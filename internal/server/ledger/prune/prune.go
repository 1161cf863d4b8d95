package prune

import (
	"bytes"
	"cmp"
	"math"
	"slices"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/server/ledger/archive"
	"forkguard.dev/forkguard/internal/server/ledger/epoch"
	"forkguard.dev/forkguard/internal/server/ledger/store"
	"forkguard.dev/forkguard/internal/server/ledger/tip"
)

// A Pruner deletes what a ledger no longer needs. Only one goroutine may prune.
type Pruner struct {
	db       *store.DB
	history  *tip.History
	past     *archive.Past
	expired  map[byte]expired // by kind of key
	prunedTo atomic.Uint64

	coveredFrom uint64           // db.Covers has all full layers after this size
	lastKept    store.KeptRanges // of the last pruning, unless that failed
}

// NewPruner returns that of a ledger.
func NewPruner(db *store.DB, history *tip.History, past *archive.Past) *Pruner {
	return &Pruner{db: db, history: history, past: past, expired: map[byte]expired{}}
}

// A pruning deletes in small batches. Any prefix of its work leaves a good ledger.
type pruning struct {
	db      *store.DB
	history *tip.History
	past    *archive.Past
	expired map[byte]expired // which it adds to
	// onlyCovered says that only directories which have been covered since the last pruning can have lost a layer.
	onlyCovered bool

	batch       store.RawBatch
	pace        func() error
	kept        store.KeptRanges
	unconfirmed map[format.Stamp]uint64 // the epochs, by place
	isOwing     bool                    // one of those may be wanted
	deleted     int
}

// Prune deletes the records that no warm state needs, and no
// snapshot, and says how many. pace is called for each that it looks at.
func (pr *Pruner) Prune(pace func() error) (int, error) {
	pr.db.Reshaping.Lock()
	defer pr.db.Reshaping.Unlock()
	limits, policy := pr.history.SavedLimitsAndPolicy()
	snapshots := limits.ColdSnapshots(policy)
	copies, err := pr.past.WithCopies(snapshots, pace)
	if err != nil {
		return 0, err
	}
	pr.past.NoteCopies(copies)
	kept, err := pr.db.KeptRanges(archive.SortedTogether(copies, limits.Bases(policy)))
	if err != nil || kept.Floor() == 1 {
		return 0, err
	}
	uncopied := slices.DeleteFunc(snapshots, func(size uint64) bool { return archive.IsAmong(copies, size) })
	if err := pr.secureSnapshots(limits.Chain, uncopied, pace); err != nil {
		return 0, err
	}
	if pr.db.IsLentBefore(kept.Floor()) {
		return 0, nil
	}
	pr.past.NoteFloor(kept.Floor())
	p := &pruning{
		db: pr.db, history: pr.history, past: pr.past, expired: pr.expired,
		batch: pr.db.Pebble.NewBatch(), pace: pace, kept: kept, unconfirmed: map[format.Stamp]uint64{},
	}
	defer p.batch.Close()
	p.onlyCovered, pr.lastKept = pr.hasOnlyAdvanced(kept), nil
	pr.coveredFrom = cmp.Or(pr.coveredFrom, pr.history.Saved())
	// Checkpoints go early: that is how a reader of one learns that it is too late.
	for _, step := range []func() error{p.findOwed, p.findOwedToJobs, p.keepUnconfirmed, p.forgetUnowed, p.checkpoints, p.epochs, p.layers, p.subtrees} {
		if err := cmp.Or(step(), p.commit()); err != nil {
			return p.deleted, err
		}
	}
	pr.prunedTo.Store(kept.Floor())
	pr.lastKept = kept
	if p.deleted > 0 {
		_, err = pr.db.Pebble.AsyncFlush() // or a quiet node would not get the space back
	}
	return p.deleted, err
}

// hasOnlyAdvanced reports whether the last pruning kept the same snapshots, and came after all full layers that the store has not noted.
func (pr *Pruner) hasOnlyAdvanced(kept store.KeptRanges) bool {
	last := pr.lastKept
	return last != nil && last.Floor() >= pr.coveredFrom && slices.Equal(last[:len(last)-1], kept[:len(kept)-1])
}

// PrunedTo returns the size of the checkpoint up to which Prune has finished its work since Open, or 0.
func (pr *Pruner) PrunedTo() uint64 { return pr.prunedTo.Load() }

// HasCooled reports whether Prune would delete history that is cold by now.
func (pr *Pruner) HasCooled() bool {
	floor, _, err := pr.db.VectorBefore(pr.history.SavedLimits().Chain.End())
	return err == nil && floor > max(pr.PrunedTo(), 1)
}

func (p *pruning) commit() error {
	defer p.batch.Reset()
	return p.batch.Commit(pebble.NoSync)
}

func (p *pruning) commitIfFull() error {
	if p.batch.Count() < 1024 {
		return nil
	}
	return p.commit()
}

// each visits the keys in a range.
func (p *pruning) each(from, to []byte, visit func(k, value []byte) error) error {
	it, err := store.NewScanIterator(p.db.Pebble, &pebble.IterOptions{LowerBound: from, UpperBound: to})
	if err != nil {
		return err
	}
	for it.First(); it.Valid() && err == nil; it.Next() {
		err = cmp.Or(visit(it.Key(), it.Value()), p.commitIfFull(), p.pace())
	}
	return cmp.Or(err, it.Close())
}

// filter deletes the keys of a kind that keep rejects, one by one.
func (p *pruning) filter(kind byte, keep func(k, value []byte) bool) error {
	return p.each(store.Key(kind), store.Key(kind+1), func(k, value []byte) error {
		if keep(k, value) {
			return nil
		}
		p.deleted++
		return p.batch.Delete(k, nil)
	})
}

// clear is filter for a range to which no key is ever added. It deletes whole
// runs, so that Pebble can drop their tables without reading them.
func (p *pruning) clear(from, to []byte, keep func(k, value []byte) (bool, error)) error {
	var run []byte // its first key
	err := p.each(from, to, func(k, value []byte) error {
		stays, err := keep(k, value)
		switch {
		case err != nil:
		case stays && run != nil:
			err, run = p.batch.DeleteRange(run, k, nil), nil
		case !stays:
			p.noteExpired(to, len(k)+len(value))
			if p.deleted++; run == nil {
				run = bytes.Clone(k)
			}
		}
		return err
	})
	if err != nil || run == nil {
		return err
	}
	return p.batch.DeleteRange(run, to, nil)
}

func keepNone(_, _ []byte) (bool, error) { return false, nil }

func (p *pruning) checkpoints() error {
	defer p.past.ForgetViews()
	floor := p.kept.Floor()
	keep := func(k, _ []byte) (bool, error) { return p.kept.Needs(store.LastNumber(k), store.LastNumber(k)+1), nil }
	if err := p.clear(store.Key(store.KeyCheckpoint), store.Key(store.KeyCheckpoint, floor), keep); err != nil {
		return err
	}
	return cmp.Or(p.clear(store.Key(store.KeyTally), store.Key(store.KeyTally, floor), keep), p.commit())
}

func (p *pruning) epochs() error {
	floor, owed := p.kept.Floor(), map[uint64]bool{}
	for _, number := range p.unconfirmed {
		owed[number] = true
	}
	stays := func(number uint64) bool { return owed[number] || p.kept.Holds(number+1) }
	keep := func(k, _ []byte) (bool, error) { return stays(store.LastNumber(k)), nil }
	return cmp.Or(
		p.clear(store.Key(store.KeyStamps), store.Key(store.KeyStamps, floor+1), keepNone),
		p.clear(store.Key(store.KeyUndo), store.Key(store.KeyUndo, floor+1), keepNone),
		p.filter(store.KeyRemoval, func(k, _ []byte) bool { return store.LastNumber(k) >= floor }),
		p.clear(store.Key(store.KeyCounted), store.Key(store.KeyCounted, floor), keep),
		p.clear(store.Key(store.KeyPinChanges), store.Key(store.KeyPinChanges, floor), keep),
		p.clear(store.Key(store.KeyHeader), store.Key(store.KeyHeader, floor), keep),
	)
}

// forgetUnowed stops wanting the expired epochs, once it is known that no device waits for any of them.
func (p *pruning) forgetUnowed() error {
	w := *p.db.Wanted()
	expired := epoch.Span{From: 0, To: p.kept.Floor()}
	if p.isOwing || !w.Epochs.Overlap(expired) {
		return nil
	}
	w.Epochs = w.Epochs.Without(expired)
	b := p.db.NewBatch()
	defer b.Close()
	return p.db.CommitWanted(b, w)
}

// keepUnconfirmed gives those a record each, since their checkpoints' lists will go.
func (p *pruning) keepUnconfirmed() error {
	for place, number := range p.unconfirmed {
		if err := cmp.Or(p.batch.Set(store.Key(store.KeyUnconfirmed, uint64(place)), codec.Encode(store.Integer(&number)), nil), p.commitIfFull()); err != nil {
			return err
		}
	}
	return p.filter(store.KeyUnconfirmed, func(k, value []byte) bool {
		_, owed := p.unconfirmed[format.Stamp(store.LastNumber(k))]
		var number uint64
		return owed || codec.Decode(value, store.Integer(&number)) == nil && number >= p.kept.Floor() // see PutOwed
	})
}

// layers keeps those that make up a directory at a kept checkpoint. The others
// lie under a full layer, which hides them, so they may go in any order.
func (p *pruning) layers() error {
	covered := p.db.Covers.Take(p.kept.Floor())
	if !p.onlyCovered {
		return p.db.EachDir(p.layersOf)
	}
	for _, dir := range covered {
		if err := p.layersOf(dir); err != nil {
			return err
		}
	}
	return nil
}

func (p *pruning) layersOf(dir format.Stamp) error {
	var (
		last  store.Layer
		cover uint64 = math.MaxUint64 // the size of the nearest full layer above
		empty []byte                  // the lowest of those that stay, if it has no items
	)
	err := p.clear(store.LayersFrom(dir, p.kept.Floor()), store.LayersFrom(dir, 0), func(k, page []byte) (bool, error) {
		y, err := store.LayerOf(k)
		if last.Full && y != last {
			cover = last.Size
		}
		last = y
		stays := p.kept.Needs(y.Size, cover)
		if stays {
			if empty = nil; len(page) == 0 {
				empty = bytes.Clone(k)
			}
		}
		return stays, err
	})
	if err == nil && empty != nil { // it has nothing left to hide
		p.deleted++
		err = p.batch.Delete(empty, nil)
	}
	return err
}

func (p *pruning) subtrees() (err error) {
	for level := uint64(1); level <= tip.ThinnedLevels && err == nil; level++ {
		if count := p.kept.Floor() >> level; count > tip.LoadedSubtrees {
			err = p.clear(store.Key(store.KeySubtree, level), store.Key(store.KeySubtree, level, count-tip.LoadedSubtrees), keepNone)
		}
	}
	return err
}
