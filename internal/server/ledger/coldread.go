package ledger

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/proof"
	"forkguard.dev/forkguard/internal/core/state"
	"forkguard.dev/forkguard/internal/server/cold"
)

// A BlockFunc returns a block of cold history, which it has checked against its name. Its error wraps
// cold.ErrLost only if no node has that block. It is called concurrently.
type BlockFunc func(format.Hash) ([]byte, error)

// A Past shows any epoch or state that is retained, be it in memory, warm or cold. It is safe for concurrent use.
type Past struct {
	db      *DB
	history *History
	views   viewCache
	replays sharedCache[uint64, *proof.Epoch]
	epochs  sharedCache[uint64, *Epoch]
	shared  *sharedPast
}

// newPast returns that of a history.
func newPast(db *DB, history *History) *Past {
	past := &Past{db: db, history: history, shared: new(sharedPast)}
	past.views.building = make(chan struct{}, viewBuilders)
	return past
}

// over returns the same past as another handle and its history see it. It caches its own states.
func (past *Past) over(db *DB, history *History) *Past {
	other := newPast(db, history)
	other.shared = past.shared
	return other
}

// sharedPast is what a Past shares with those that Over makes of it.
type sharedPast struct {
	pages     sharedCache[format.Hash, []byte] // of cold history
	migrating sync.Mutex                       // held to make an undo log by replay
	floor     atomic.Uint64                    // Prune has deleted nothing from this checkpoint on

	copies atomic.Pointer[[]uint64] // the sizes of the cold snapshots that the last Prune has spared
}

// ErrLeftOut is ErrLost for a block that only nodes can have which a rebuild has left out.
// It is not cold.ErrLost, since those nodes may rejoin, and nothing that the block names may be freed.
var ErrLeftOut = fmt.Errorf("%w: it went with the nodes that a rebuild has left out", ErrLost)

// errColdLost is ErrLost for a block.
var errColdLost = fmt.Errorf("%w: %w", ErrLost, cold.ErrLost)

func unpacking(get BlockFunc) cold.Source {
	return func(h format.Hash) ([]byte, error) {
		if get == nil {
			return nil, errors.New("old history is in the block store, which is not at hand")
		}
		block, err := get(h)
		if err != nil {
			return nil, err
		}
		return cold.Unpack(block)
	}
}

func cached(pages *sharedCache[format.Hash, []byte], read cold.Source) cold.Source {
	return func(h format.Hash) ([]byte, error) {
		return pages.get(h, func() ([]byte, int, error) {
			page, err := read(h)
			return page, cap(page), err
		})
	}
}

// savedBounds returns the limits of the last checkpoint, by which Prune goes.
func (hist *History) savedBounds() Limits {
	hist.mu.RLock()
	defer hist.mu.RUnlock()
	return hist.savedLimits
}

// coldAt returns the cold history for reading the state with a size, and whether it holds that.
func (past *Past) coldAt(size uint64) (cold.History, bool) {
	chain, read := past.history.savedBounds().chain, cached(&past.shared.pages, unpacking(past.db.blocks()))
	return cold.History{Chain: chain, Source: func(h format.Hash) ([]byte, error) {
		page, err := read(h)
		if !errors.Is(err, cold.ErrLost) {
			return page, err
		}
		now := past.history.Chain()
		if past.history.retained(size) != nil || !slices.Equal(chain, now[:min(len(now), len(chain))]) { // so it may have been garbage
			return nil, errPruned
		}
		return nil, errColdLost
	}}, chain.Holds(size)
}

// coldSinceHorizon is coldAt for the states from a size on that have not expired. It also returns the first.
func (past *Past) coldSinceHorizon(size uint64) (cold.History, uint64, bool) {
	size = max(size, past.history.Horizon())
	h, holds := past.coldAt(size)
	return h, size, holds
}

// isElsewhere reports whether a read of this ledger has failed as it does for a record that is cold.
func isElsewhere(err error) bool {
	return errors.Is(err, pebble.ErrNotFound) || errors.Is(err, ErrWanted)
}

// coldRecord decodes the first record from a key on, in the Epochs table of the run that holds a state.
func (past *Past) coldRecord(h cold.History, size uint64, from []byte, v codec.Value) (k []byte, err error) {
	var run cold.Stretch
	err = past.orSpared(h, size, func(h cold.History) (err error) {
		run, err = h.Run(size)
		return err
	})
	if err != nil {
		return nil, err
	}
	r, err := h.Seek(run.Epochs, from)
	if err == nil && (len(r.Key) != len(from) || codec.Decode(bytes.Clone(r.Value), v) != nil) {
		err = errColdLost
	}
	return r.Key, err
}

// Header returns that of an epoch.
func (past *Past) Header(number uint64) (format.Header, error) {
	header, err := past.history.WarmHeader(number)
	if !isElsewhere(err) {
		return header, err
	}
	h, isCold := past.coldAt(number + 1)
	if !isCold {
		return header, err
	}
	var e storedEpoch
	_, err = past.coldRecord(h, number+1, key(coldEpoch, number), &e)
	if err == nil && !past.history.isTrueHeader(&e.Header, number) {
		err = cmp.Or(past.db.Err(), errColdLost)
	}
	return e.Header, err
}

// storedEpoch returns one that is in a checkpoint, be it warm or cold.
func (past *Past) storedEpoch(number uint64) (*Epoch, error) {
	e, err := past.db.readEpoch(number)
	if !isElsewhere(err) {
		return e, err
	}
	h, isCold := past.coldAt(number)
	if !isCold {
		return e, err
	}
	e, err = past.epochIn(h, number)
	if err == nil && !past.history.isTrue(e, number) {
		return nil, cmp.Or(past.db.Err(), errColdLost)
	}
	return e, err
}

// epochIn returns one that the chain holds, unchecked. The first run has the header of the genesis.
func (past *Past) epochIn(h cold.History, number uint64) (*Epoch, error) {
	var stored storedEpoch
	if _, err := past.coldRecord(h, max(number, 1), key(coldEpoch, number), &stored); err != nil {
		return nil, err
	}
	e := newEpoch(stored.Header, stored.Counted)
	e.Pins = stored.Pins
	return e, nil
}

// coldTallyBefore returns the last stored tally of at most a size that the chain holds, and its size.
func (past *Past) coldTallyBefore(h cold.History, size uint64) (tally format.Tally, at uint64, err error) {
	k, err := past.coldRecord(h, size, key(coldTally, ^size), &tally)
	return tally, ^numberIn(k, 0), err
}

// coldEpochOf is epochOf for cold history that has not expired.
func (past *Past) coldEpochOf(place format.Stamp) (uint64, error) {
	h, from, isCold := past.coldSinceHorizon(0)
	if !isCold || place.Counter() == 0 {
		return 0, pebble.ErrNotFound
	}
	isSure := false // that the counter was reached in cold history
	c, err := h.Last(counterKey(place.Device()), from, func(c cold.Change) bool {
		isEarly := counterBefore(place.Device(), c) < place.Counter()
		isSure = isSure || !isEarly
		return isEarly
	})
	if err != nil || c.Epoch == 0 {
		return 0, cmp.Or(err, pebble.ErrNotFound)
	}
	if isSure {
		return c.Epoch, nil
	}
	e, err := past.sharedEpoch(c.Epoch)
	if err == nil && e.indexOf(place) < 0 {
		return 0, pebble.ErrNotFound
	}
	return c.Epoch, err
}

// counterKey returns where the undo log has a counter's changes: in the vector for a device, and in the registry for a job's slot.
func counterKey(d format.DeviceID) cold.Key {
	if d.IsJob() {
		return cold.Key{Dir: registryDir, Tag: state.TenancyTag(d)}
	}
	return numberedKey(vectorDir, uint32(d.Slot()))
}

// counterBefore returns the counter that a change at counterKey replaced.
func counterBefore(d format.DeviceID, c cold.Change) uint32 {
	value := c.Before
	if d.IsJob() && len(value) > 0 {
		value = value[1:] // plainRecord; a tenancy starts with its counter
	}
	counter, _ := binary.Uvarint(value)
	return uint32(counter)
}

// lastColdRemoval is lastRemoval for the same.
func (past *Past) lastColdRemoval(at uint64, path format.Path) (last uint64, err error) {
	h, from, isCold := past.coldSinceHorizon(0)
	for depth := 0; isCold && from < at && depth < len(path); depth++ {
		c, err := h.Last(removalOf(path[:depth+1]), from, func(c cold.Change) bool { return c.Epoch < at })
		if err != nil {
			return 0, err
		}
		last = max(last, c.Epoch)
	}
	return last, nil
}

// nextColdRemoval returns the first such epoch after a size that removed a path or an ancestor, or 0.
func (past *Past) nextColdRemoval(size uint64, path format.Path) (first uint64, err error) {
	h, from, isCold := past.coldSinceHorizon(size)
	for depth := 0; isCold && depth < len(path); depth++ {
		number, err := h.First(removalOf(path[:depth+1]), from)
		if err != nil {
			return 0, err
		}
		if number > 0 {
			first = min(number, cmp.Or(first, number))
		}
	}
	return first, nil
}
