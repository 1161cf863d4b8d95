package ledger

import (
	"sync"

	"forkguard.dev/forkguard/internal/tree"
)

// A Desk is where one reply is made. It holds the parts of the tree that have
// been looked at, so that finding a read Unchanged and proving it open them only
// once, and the memory for the witnesses.
type Desk struct {
	walk  tree.Walk
	bytes []byte
	// The epochs that reads were found Unchanged since. A checkpoint can drop one from
	// the ledger before the reply is made, and rebuilding it takes seconds on a large tree.
	since []*Epoch
}

var desks = sync.Pool{New: func() any { return new(Desk) }}

// NewDesk returns an empty desk, which must be released.
func NewDesk() *Desk {
	d := desks.Get().(*Desk)
	d.walk.Record()
	return d
}

// Clear forgets what has been looked at, or all of it would go into the reply.
func (d *Desk) Clear() {
	d.walk.Release()
	d.walk = tree.Walk{}
	d.walk.Record()
}

// Release ends the life of the reply that was made on d.
func (d *Desk) Release() {
	d.walk.Release()
	clear(d.since)
	if *d = (Desk{bytes: d.bytes[:0], since: d.since[:0]}); cap(d.bytes) <= 2*replyBytes {
		desks.Put(d)
	}
}

// view is Ledger.View, but for a state that d still has.
func (d *Desk) view(l *Ledger, size uint64) (*View, error) {
	for _, e := range d.since {
		if e.Size() == size && !e.version.Fading() {
			return e.view(), nil
		}
	}
	return l.View(size)
}

func (d *Desk) witness(root *tree.Node) []byte {
	start := len(d.bytes)
	d.bytes = d.walk.AppendWitness(d.bytes, root)
	return d.bytes[start:len(d.bytes):len(d.bytes)]
}
