package archive

import (
	"cmp"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/proof"
	"forkguard.dev/forkguard/internal/server/ledger/store"
)

// Excerpt returns the epochs between two sizes of the history, or as many of the
// first as suit one message, with proof against a head.
func (a Archive) Excerpt(from, to, head uint64) (*proof.Excerpt, error) {
	if from < a.Past.history.Horizon() {
		return nil, store.ErrExpired
	}
	base, vector, err := a.headerAndVector(from)
	if err != nil {
		return nil, err
	}
	tally, err := a.Past.TallyAt(from)
	if err != nil {
		return nil, err
	}
	x := &proof.Excerpt{Before: a.Past.history.Frontier(from - 1), Base: base, Vector: vector, Tally: tally}
	x.Epochs, err = a.Epochs(from, to)
	x.After = a.Past.history.ConsistencyPath(from+uint64(len(x.Epochs)), head)
	return x, cmp.Or(err, a.Past.db.Err())
}

// headerAndVector returns those at a size. It rebuilds the state only if that size is long past.
func (a Archive) headerAndVector(size uint64) (format.Header, format.VectorDelta, error) {
	if vector, recent := a.Past.history.RecentVector(size); recent {
		header, err := a.Past.Header(size - 1)
		return header, vector.Delta(), err
	}
	v, err := a.view(size)
	if err != nil {
		return format.Header{}, nil, err
	}
	return v.Header, v.Vector.Delta(), nil
}
