package ledger

import (
	"cmp"

	"forkguard.dev/forkguard/internal/proof"
)

// Excerpt returns the epochs between two sizes of the history, or as many of the
// first as suit one message, with proof against a head.
func (a Archive) Excerpt(from, to, head uint64) (*proof.Excerpt, error) {
	if from < a.Horizon() {
		return nil, ErrExpired
	}
	base, err := a.view(from)
	if err != nil {
		return nil, err
	}
	x := &proof.Excerpt{Before: a.Frontier(from - 1), Base: base.Header, Vector: base.Vector.Delta()}
	x.Epochs, err = a.Epochs(from, to)
	x.After = a.Span(from+uint64(len(x.Epochs)), head)
	return x, cmp.Or(err, a.Err())
}
