package proof

import (
	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
)

// An Excerpt is a few epochs from the middle of a history, with all that their
// replay needs.
type Excerpt struct {
	Before format.Frontier    // the history up to Base
	Base   format.Header      // of the epoch before the first
	Vector format.VectorDelta // its vector, from zeros
	Tally  format.Tally       // its tally
	Epochs []Epoch
	After  []format.Hash // from the last of them to the head
}

func (x *Excerpt) Code(c *codec.Coder) {
	x.Before.Code(c)
	x.Base.Code(c)
	c.Bytes((*[]byte)(&x.Vector), format.MaxDelta)
	x.Tally.CodeAt(c, &x.Base)
	CodeEpochs(c, &x.Epochs)
	format.CodeConsistencyProof(c, &x.After)
}
