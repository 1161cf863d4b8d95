package reply

import (
	"sync"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/merkle"
	"forkguard.dev/forkguard/internal/server/ledger/archive"
)

// ProofBuilder has the memory in which one reply is made.
type ProofBuilder struct {
	walk      merkle.Walk
	bytes     []byte // of the witnesses
	summaries []format.Summary
}

var proofBuilders = sync.Pool{New: func() any { return new(ProofBuilder) }}

// NewProofBuilder returns an empty one, which must be released.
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
	if *d = (ProofBuilder{bytes: d.bytes[:0], summaries: d.summaries[:0]}); cap(d.bytes) <= 2*archive.MessageBytes {
		proofBuilders.Put(d)
	}
}

func (d *ProofBuilder) witness(root *merkle.Node) []byte {
	start := len(d.bytes)
	d.bytes = d.walk.AppendWitness(d.bytes, root)
	return d.bytes[start:len(d.bytes):len(d.bytes)]
}
