package tip

import (
	"bytes"
	"cmp"
	"errors"
	"math/bits"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/state"
	"forkguard.dev/forkguard/internal/server/cold"
	"forkguard.dev/forkguard/internal/server/ledger/epoch"
	"forkguard.dev/forkguard/internal/server/ledger/store"
)

// StartEmpty begins a history of which nothing is known.
func (hist *History) StartEmpty() {
	hist.saved = &epoch.Epoch{State: new(state.State)}
	hist.recent = []*epoch.Epoch{hist.saved}
	hist.shown.Store(hist.saved)
}

// Salvage follows StartEmpty, and takes whatever can be read of the checkpoint with a size.
func (hist *History) Salvage(size uint64, chain cold.Chain) {
	hist.saved.Header.Number = size - 1
	if header, err := hist.db.ReadHeader(size - 1); err == nil {
		hist.saved.Header = header
		hist.saved.State.Policy, _ = hist.storedPolicy()
	}
	hist.savedLimits.Chain = chain
}

// storedPolicy returns the last policy of a ledger that has not been loaded.
func (hist *History) storedPolicy() (*state.Policy, error) {
	if err := hist.LoadAmendments(); err != nil {
		return nil, err
	}
	founding, err := state.GenesisPolicy(&hist.amendments[0])
	if err != nil {
		return nil, err
	}
	return founding.Amend(hist.amendments[1:]...)
}

// LoadAmendments reads them all. It comes before StartAt.
func (hist *History) LoadAmendments() error {
	err := store.Scan(hist.db.Pebble, store.Key(store.KeyAmendment), func(_, value []byte) error {
		hist.amendments = append(hist.amendments, format.Amendment{})
		return codec.Decode(bytes.Clone(value), &hist.amendments[len(hist.amendments)-1])
	})
	if err != nil || len(hist.amendments) == 0 {
		return cmp.Or(err, errors.New("no genesis"))
	}
	return nil
}

// StartAt begins a history with the last checkpoint, which ends with an epoch.
func (hist *History) StartAt(tip *epoch.Epoch, t *store.Target) error {
	for level := range bits.Len64(t.Head.Size) {
		count := t.Head.Size >> level
		row := subtreeRow{first: count - min(count, LoadedSubtrees)}
		row.hashes = make([]format.Hash, count-row.first)
		for i := range row.hashes {
			if err := hist.db.Get(store.Key(store.KeySubtree, uint64(level), row.first+uint64(i)), &row.hashes[i]); err != nil {
				return err
			}
		}
		hist.subtrees = append(hist.subtrees, row)
	}
	tip.Summary = tip.Header.Summary()
	if tip.Summary.Leaf() != hist.subtree(0, tip.Header.Number) {
		return errors.New("the last header is not that of the history")
	}
	hist.recent, hist.firstFull, hist.saved = []*epoch.Epoch{tip}, tip.Header.Number, tip
	hist.savedIndex, hist.savedLimits, hist.savedVouches = t.Index(), t.Limits, &t.Vouches
	hist.addTouches(tip)
	hist.shown.Store(tip)
	return nil
}
