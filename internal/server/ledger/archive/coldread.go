package archive

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/state"
	"forkguard.dev/forkguard/internal/server/cold"
	"forkguard.dev/forkguard/internal/server/ledger/epoch"
	"forkguard.dev/forkguard/internal/server/ledger/layers"
	"forkguard.dev/forkguard/internal/server/ledger/store"
	"forkguard.dev/forkguard/internal/server/ledger/undo"
)

// ErrLeftOut is ErrLost for a block that only nodes can have which a rebuild has left out.
// It is not cold.ErrLost, since those nodes may rejoin, and nothing that the block names may be freed.
var ErrLeftOut = fmt.Errorf("%w: it went with the nodes that a rebuild has left out", store.ErrLost)

// ErrColdLost is ErrLost for a block.
var ErrColdLost = fmt.Errorf("%w: %w", store.ErrLost, cold.ErrLost)

// Unpacking returns the source of the pages in some blocks. If get is nil, every read fails.
func Unpacking(get store.BlockFunc) cold.Source {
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

// Cached returns a source that keeps what it has read.
func Cached(pages *Cache[format.Hash, []byte], read cold.Source) cold.Source {
	return func(h format.Hash) ([]byte, error) {
		return pages.get(h, func() ([]byte, int, error) {
			page, err := read(h)
			return page, cap(page), err
		})
	}
}

// ColdAt returns the cold history for reading the state with a size, and whether it holds that.
func (past *Past) ColdAt(size uint64) (cold.History, bool) {
	chain, read := past.history.SavedLimits().Chain, Cached(&past.shared.pages, Unpacking(past.db.Blocks()))
	return cold.History{Chain: chain, Source: func(h format.Hash) ([]byte, error) {
		page, err := read(h)
		if !errors.Is(err, cold.ErrLost) {
			return page, err
		}
		now := past.history.Chain()
		if past.history.CheckRetained(size) != nil || !slices.Equal(chain, now[:min(len(now), len(chain))]) { // so it may have been garbage
			return nil, ErrPruned
		}
		return nil, ErrColdLost
	}}, chain.Holds(size)
}

// coldSinceHorizon is ColdAt for the states from a size on that have not expired. It also returns the first.
func (past *Past) coldSinceHorizon(size uint64) (cold.History, uint64, bool) {
	size = max(size, past.history.Horizon())
	h, holds := past.ColdAt(size)
	return h, size, holds
}

// isElsewhere reports whether a read of this ledger has failed as it does for a record that is cold.
func isElsewhere(err error) bool {
	return errors.Is(err, pebble.ErrNotFound) || errors.Is(err, store.ErrWanted)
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
		err = ErrColdLost
	}
	return r.Key, err
}

// EpochIn returns one that the chain holds, unchecked. The first run has the header of the genesis.
func (past *Past) EpochIn(h cold.History, number uint64) (*epoch.Epoch, error) {
	var stored ColdEpoch
	if _, err := past.coldRecord(h, max(number, 1), store.Key(KeyEpoch, number), &stored); err != nil {
		return nil, err
	}
	e := epoch.New(stored.Header, stored.Counted)
	e.Pins = stored.Pins
	return e, nil
}

// coldTallyBefore returns the last stored tally of at most a size that the chain holds, and its size.
func (past *Past) coldTallyBefore(h cold.History, size uint64) (tally format.Tally, at uint64, err error) {
	k, err := past.coldRecord(h, size, store.Key(KeyTally, ^size), &tally)
	return tally, ^store.NumberIn(k, 0), err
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
	if err == nil && e.IndexOf(place) < 0 {
		return 0, pebble.ErrNotFound
	}
	return c.Epoch, err
}

// counterKey returns where the undo log has a counter's changes: in the vector for a device, and in the registry for a job's slot.
func counterKey(d format.DeviceID) cold.Key {
	if d.IsJob() {
		return cold.Key{Dir: layers.RegistryDir, Tag: state.TenancyTag(d)}
	}
	return undo.NumberedKey(undo.VectorDir, uint32(d.Slot()))
}

// counterBefore returns the counter that a change at counterKey replaced.
func counterBefore(d format.DeviceID, c cold.Change) uint32 {
	value := c.Before
	if d.IsJob() && len(value) > 0 {
		value = value[1:] // layers.PlainRecord; a tenancy starts with its counter
	}
	counter, _ := binary.Uvarint(value)
	return uint32(counter)
}

// lastColdRemoval is lastRemoval for the same.
func (past *Past) lastColdRemoval(at uint64, path format.Path) (last uint64, err error) {
	h, from, isCold := past.coldSinceHorizon(0)
	for depth := 0; isCold && from < at && depth < len(path); depth++ {
		c, err := h.Last(undo.RemovalOf(path[:depth+1]), from, func(c cold.Change) bool { return c.Epoch < at })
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
		number, err := h.First(undo.RemovalOf(path[:depth+1]), from)
		if err != nil {
			return 0, err
		}
		if number > 0 {
			first = min(number, cmp.Or(first, number))
		}
	}
	return first, nil
}

// ErrPruned means that pruning has overtaken a read, which may be tried again.
var ErrPruned = errors.New("the checkpoint has just been pruned")
