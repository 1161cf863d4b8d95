package tip

import (
	"errors"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/server/ledger/epoch"
	"forkguard.dev/forkguard/internal/server/ledger/store"
)

const (
	// The newest epochs keep their structures and states in memory, as long as
	// they are few and light enough. Many more keep what vector deltas need.
	fullEpochs   = 4096 // enough for a spot check to outlast a change of nodes
	fullWeight   = 20_000
	headerEpochs = 16_384
	// The held state, and so all since, may stay for longer.
	heldEpochs, heldWeight = headerEpochs, 3 * fullWeight
)

// A History is the part of a ledger that readers find in memory. It is safe for concurrent use, but only one goroutine may publish.
type History struct {
	db                *store.DB
	Witnesses         WitnessCache
	policies          *policyCache
	encodedAmendments encodedAmendments

	shown   atomic.Pointer[epoch.Epoch] // the tip, set before the mutex is released
	touches atomic.Pointer[format.TouchLog]

	mu           sync.RWMutex
	recent       []*epoch.Epoch // the newest epochs; those from firstFull on are whole
	firstFull    uint64
	weight       int // of the whole ones
	epochByStamp map[format.Stamp]uint64
	subtrees     subtrees
	amendments   []format.Amendment
	index        uint64 // of the log's last applied entry
	term         uint64 // of that entry, or 0 if it is not known
	nextTerm     uint64 // of the entry that is being applied
	partial      bool
	limits       epoch.Limits
	ages         epoch.AgeVotes

	// These are as of the last checkpoint, and under the same mutex.
	saved        *epoch.Epoch
	savedIndex   uint64
	savedLimits  epoch.Limits
	savedVouches *[]format.Vouch

	// Set for every vouch, so outside the mutex that proofs are made under.
	vouches atomic.Pointer[[]format.Vouch]
	held    atomic.Uint64
}

// NewHistory returns one that can be used after StartAt or StartEmpty.
func NewHistory(db *store.DB) *History {
	hist := &History{db: db, policies: new(policyCache), epochByStamp: map[format.Stamp]uint64{}}
	hist.touches.Store(new(format.TouchLog))
	return hist
}

// Tip returns the newest epoch. It never waits.
func (hist *History) Tip() *epoch.Epoch { return hist.shown.Load() }

func (hist *History) tip() *epoch.Epoch { return hist.recent[len(hist.recent)-1] }

// inMemory returns a recent epoch, perhaps a light one, or nil.
func (hist *History) inMemory(number uint64) *epoch.Epoch {
	if i := number - hist.recent[0].Header.Number; i < uint64(len(hist.recent)) {
		return hist.recent[i]
	}
	return nil
}

// RecentEpoch returns one that is in memory, perhaps without its structures and state, or nil.
func (hist *History) RecentEpoch(number uint64) *epoch.Epoch {
	hist.mu.RLock()
	defer hist.mu.RUnlock()
	return hist.inMemory(number)
}

// Recent reports whether the state at a size of the history is in memory.
func (hist *History) Recent(size uint64) bool {
	hist.mu.RLock()
	defer hist.mu.RUnlock()
	return size > hist.firstFull
}

// Hold keeps the state at a size in memory for longer than others, in place of the
// one held before. Vouchers who have fallen behind go on from there, and from
// the disk they would fall further behind.
func (hist *History) Hold(size uint64) { hist.held.Store(size) }

// WarmHeader returns that of an epoch which is not cold, so it needs no block.
func (hist *History) WarmHeader(number uint64) (format.Header, error) {
	e := hist.RecentEpoch(number)
	if e != nil {
		return e.Header, nil
	}
	return hist.db.ReadHeader(number)
}

// Amendments returns those numbered from from up to, and without, to.
func (hist *History) Amendments(from, to uint64) []format.Amendment {
	hist.mu.RLock()
	defer hist.mu.RUnlock()
	to = min(to, uint64(len(hist.amendments)))
	return hist.amendments[min(from, to):to:to]
}

// Grants returns the keys that were wrapped to a device: the first grant of each, since a
// stolen administrator's key could otherwise replace them all with nonsense.
func (hist *History) Grants(d format.DeviceID) (grants []format.Grant, err error) {
	unsaved := hist.SinceCheckpoint()
	seen := map[format.KeyID]bool{}
	add := func(g format.Grant) {
		if g.Device == d && !seen[g.Key] {
			seen[g.Key] = true
			grants = append(grants, g)
		}
	}
	err = store.Scan(hist.db.Pebble, store.Key(store.KeyGrant, uint64(d)), func(_, value []byte) error {
		var g format.Grant
		if err := codec.Decode(slices.Clone(value), &g); err != nil {
			return err
		}
		add(g)
		return nil
	})
	for _, e := range unsaved {
		for _, g := range e.Grants {
			add(g)
		}
	}
	return grants, err
}

// Vouches returns what was last given to KeepVouches.
func (hist *History) Vouches() []format.Vouch { return *hist.vouches.Load() }

// KeepVouches has the next checkpoint hold the best vouches, so that clients
// need not replay more after a restart than before it.
func (hist *History) KeepVouches(vouches []format.Vouch) { hist.vouches.Store(&vouches) }

// MayHideStructures reports whether a structure that is not found may be in an epoch that is wanted.
func (hist *History) MayHideStructures() bool {
	lack := hist.Lack()
	return len(lack.Unreplayed) > 0 || lack.Owed
}

// WarmEpochOf returns the number of the epoch that holds a place, from this ledger's own records, or pebble.ErrNotFound.
func (hist *History) WarmEpochOf(place format.Stamp) (number uint64, err error) {
	hist.mu.RLock()
	number, ok := hist.epochByStamp[place]
	saved := hist.saved.Size()
	hist.mu.RUnlock()
	if ok {
		return number, nil
	}
	if place.Device().IsJob() {
		err = hist.db.Get(store.Key(store.KeyUnconfirmed, uint64(place)), store.Integer(&number))
		return number, err
	}
	size, err := hist.db.CheckpointOf(place, saved)
	if err == nil {
		number, err = hist.db.Listed(place, size)
	}
	if errors.Is(err, pebble.ErrNotFound) { // last, since Prune writes these first
		err = hist.db.Get(store.Key(store.KeyUnconfirmed, uint64(place)), store.Integer(&number))
	}
	return number, err
}
