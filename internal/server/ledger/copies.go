package ledger

import (
	"cmp"
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/merkle"
	"forkguard.dev/forkguard/internal/core/proof"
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
	if errors.Is(err, ErrLost) && b.old.TakesBareCounter {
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
func (b *replyBuilder) displaced(counter uint32, e *Epoch, i int) error {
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
	kept, err := b.db.firstUnconfirmed(b.old.Device, counter)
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

// firstUnconfirmed returns the lowest of a device's counters, from a given one on, whose
// epoch has been kept although it has expired.
func (db *DB) firstUnconfirmed(d format.DeviceID, from uint32) (uint32, error) {
	it, err := db.Pebble.NewIter(prefixed(key(keyUnconfirmed)))
	if err != nil {
		return 0, err
	}
	var place format.Stamp
	found := it.SeekGE(key(keyUnconfirmed, uint64(format.NewStamp(d, from, 0))))
	if found {
		place = format.Stamp(lastNumber(it.Key()))
	}
	if !found || place.Device() != d {
		err = pebble.ErrNotFound
	}
	return place.Counter(), cmp.Or(it.Close(), err)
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
