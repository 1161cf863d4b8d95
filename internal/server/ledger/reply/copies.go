package reply

import (
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/merkle"
	"forkguard.dev/forkguard/internal/core/proof"
	"forkguard.dev/forkguard/internal/server/ledger/epoch"
	"forkguard.dev/forkguard/internal/server/ledger/store"
)

// latest shows a client that another copy of its device has moved on.
func (b *replyBuilder) latest() error {
	b.wantVector = true
	v, err := b.past.View(b.size())
	if err != nil {
		return err
	}
	var w merkle.Walk
	w.Record()
	defer w.Release()
	counter := v.Counter(&w, b.old.Device)
	if w.Err() != nil {
		return w.Err()
	}
	e, i, err := b.past.Find(b.old.Device, counter)
	if errors.Is(err, store.ErrLost) && b.old.TakesBareCounter {
		b.Latest = &format.Structure{Device: b.old.Device, Op: format.OpSeal}
		b.Latest.Counter = counter
		return nil
	}
	if err == nil {
		b.Latest = &e.Counted[i].Structure
	}
	return err
}

// displaced is latest, with proof that the i-th structure of an epoch took the
// counter from the client's.
func (b *replyBuilder) displaced(counter uint32, e *epoch.Epoch, i int) error {
	if err := b.latest(); err != nil || b.Latest.Counter == counter {
		return err
	}
	b.named = append(b.named, e.Header.Number)
	b.Competing = &proof.Competing{Counted: e.Counted[i], Epoch: e.Header.Number, Inclusion: e.List.Prove(format.InclusionProof{}, i)}
	return nil
}

// pruned answers for a counter whose epoch is gone. That happens only once
// another copy of the device has gone on from it, and pruning keeps that copy's
// last structure. If it is older than the client's view, it proves that the
// client's structure came too late. Otherwise nobody can tell any more.
func (b *replyBuilder) pruned(counter uint32) error {
	if b.size() < b.history.Chain().End() { // that structure is the last of the cold ones, so the client must first get beyond those
		return nil
	}
	kept, err := b.db.FirstUnconfirmed(b.old.Device, counter)
	if errors.Is(err, pebble.ErrNotFound) {
		return b.latest()
	}
	if err != nil {
		return err
	}
	e, i, err := b.past.Find(b.old.Device, kept)
	if err != nil {
		return err
	}
	return b.displaced(counter, e, i)
}

// newDeclarations counts those that the reply's vector and epochs add to the
// client's. If the vector is whole, all are new.
func (b *replyBuilder) newDeclarations() uint32 {
	n := b.Vector.Rise(format.DeclarationsSlot)
	for i := range b.Epochs {
		for j := range b.Epochs[i].Counted {
			if b.Epochs[i].Counted[j].Structure.Declares {
				n++
			}
		}
	}
	return n
}
