package ledger

import (
	"cmp"
	"io"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/state"
)

// Remains are a ledger that is too damaged to load. They can still give snapshots and patches.
type Remains struct{ stored *Ledger }

// OpenRemains opens the ledger in a folder without its tree.
func OpenRemains(o Options) (_ *Remains, err error) {
	if _, err := o.disk().Stat(o.Dir); err != nil {
		return nil, err
	}
	o.KnownDamaged = true
	l := &Ledger{options: o, subtrees: subtreesOnDisk(), failure: failure{done: make(chan struct{})}}
	l.db, err = openDB(o, l.failure.set)
	if err != nil {
		return nil, err
	}
	o.disk().RemoveAll(o.clonesDir()) // a crash may have left one
	if err := l.loadHead(); err != nil {
		return nil, cmp.Or(err, l.Close())
	}
	return &Remains{l}, nil
}

// loadHead is load without the tree and the vector.
func (l *Ledger) loadHead() error {
	var m meta
	if err := l.get(key(keyMeta), &m); err != nil {
		return err
	}
	tip, err := l.readEpoch(m.Size - 1)
	if err != nil {
		return err
	}
	policy, err := l.storedPolicy(&tip.Header)
	if err != nil {
		return err
	}
	tip.State = &state.State{Policy: policy}
	l.genesis = l.amendments[0]
	l.recent = []*Epoch{tip}
	l.savedIndex = m.Index
	return nil
}

// Durable is that of a Ledger.
func (r *Remains) Durable() uint64 { return r.stored.Durable() }

// Size returns the number of epochs.
func (r *Remains) Size() uint64 { return r.stored.Tip().Size() }

// Head returns the head at a size, or an error if any damage has been met.
func (r *Remains) Head(size uint64) (format.Head, error) {
	head := r.stored.Head(size)
	return head, r.stored.Err()
}

// PatchedSnapshot is that of a Ledger. It always has the checkpoints made again, as no checksum may show what is wrong with them.
func (r *Remains) PatchedSnapshot(w io.Writer, fill FillFunc) error {
	return r.stored.patchedSnapshot(w, fill, true)
}

// Fill is that of a Ledger.
func (r *Remains) Fill(w io.Writer, g *Gap) error { return r.stored.Fill(w, g) }

// Close releases the disk.
func (r *Remains) Close() error { return r.stored.Close() }
