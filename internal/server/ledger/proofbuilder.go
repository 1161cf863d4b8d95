package ledger

import (
	"sync"

	"forkguard.dev/forkguard/internal/core/merkle"
)

// ProofBuilder is where one reply is made. It holds the parts of the tree that have
// been looked at, so that finding a read Unchanged and proving it open them only
// once, and the memory for the witnesses.
type ProofBuilder struct {
	walk  merkle.Walk
	bytes []byte
	// The epochs that reads were found Unchanged since. A checkpoint can drop one from
	// the ledger before the reply is made, and rebuilding it takes seconds on a large tree.
	since []*Epoch
}

var proofBuilders = sync.Pool{New: func() any { return new(ProofBuilder) }}

// NewProofBuilder returns an empty desk, which must be released.
func NewProofBuilder() *ProofBuilder {
	d := proofBuilders.Get().(*ProofBuilder)
	d.walk.Record()
	return d
}

// Clear forgets what has been looked at, or all of it would go into the reply.
func (d *ProofBuilder) Clear() {
	d.walk.Release()
	d.walk = merkle.Walk{}
	d.walk.Record()
}

// Release ends the life of the reply that was made on d.
func (d *ProofBuilder) Release() {
	d.walk.Release()
	clear(d.since)
	if *d = (ProofBuilder{bytes: d.bytes[:0], since: d.since[:0]}); cap(d.bytes) <= 2*replyBytes {
		proofBuilders.Put(d)
	}
}

// view is Ledger.View, but for a state that d still has.
func (d *ProofBuilder) view(l *Ledger, size uint64) (*View, error) {
	for _, e := range d.since {
		if e.Size() == size && !e.version.Closing() {
			return e.view(), nil
		}
	}
	return l.View(size)
}

func (d *ProofBuilder) witness(root *merkle.Node) []byte {
	start := len(d.bytes)
	d.bytes = d.walk.AppendWitness(d.bytes, root)
	return d.bytes[start:len(d.bytes):len(d.bytes)]
}
