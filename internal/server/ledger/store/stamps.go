package store

import (
	"cmp"
	"encoding/binary"
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/rpc/wire"
	"forkguard.dev/forkguard/internal/server/ledger/epoch"
)

// A structure's place is its device and its counter. Thousands of keys a second
// in that order would be merged over and over, and few are ever asked for. So
// each checkpoint lists its own in one record, and the vectors tell which that is.
// No vector counts a job's, so each of those has a record of its own.

// PutPlaces notes which of a checkpoint's epochs holds each structure.
func (b *Batch) PutPlaces(epochs []*epoch.Epoch, size uint64) {
	for _, e := range epochs {
		for i := range e.Counted {
			if s := &e.Counted[i].Structure; s.Job != nil {
				b.Put(Key(KeyUnconfirmed, uint64(epoch.StampOf(s))), Integer(&e.Header.Number))
			}
		}
	}
	b.buf = b.buf[:0]
	for _, e := range epochs {
		for i := range e.Counted {
			s := &e.Counted[i].Structure
			if s.Job != nil {
				continue
			}
			for _, n := range [...]uint64{uint64(s.Device), uint64(s.Counter), size - e.Header.Number} {
				b.buf = binary.AppendUvarint(b.buf, n)
			}
		}
	}
	if len(b.buf) > 0 {
		b.Set(Key(KeyStamps, size), b.buf, nil)
	}
}

// CheckpointOf returns the first checkpoint whose vector counts a place, given
// a size that does. It is mostly near, so the search goes back in growing steps.
func (db *DB) CheckpointOf(place format.Stamp, high uint64) (uint64, error) {
	it, err := db.Pebble.NewIter(Prefixed(Key(KeyCheckpoint)))
	if err != nil {
		return 0, err
	}
	if it.SeekGE(Key(KeyCheckpoint, high)) {
		high = LastNumber(it.Key())
	}
	for low, step := uint64(0), uint64(1024); low+1 < high && err == nil; step = min(2*step, high) {
		middle := high - min(step, (high-low)/2)
		var vector format.Vector
		if it.SeekLT(Key(KeyCheckpoint, middle+1)) && LastNumber(it.Key()) > low {
			vector, err = vector.Plus(it.Value())
		}
		if vector.At(place.Device().Slot()) >= max(place.Counter(), 1) {
			high = LastNumber(it.Key())
		} else {
			low = middle
		}
	}
	return high, cmp.Or(it.Close(), err)
}

// Listed looks for a place among those of a checkpoint.
func (db *DB) Listed(place format.Stamp, size uint64) (uint64, error) {
	list, closer, err := db.Pebble.Get(Key(KeyStamps, size))
	if err != nil {
		return 0, err
	}
	defer closer.Close()
	number, err := uint64(0), pebble.ErrNotFound
	malformed := db.eachInList(list, size, func(listed format.Stamp, in uint64) bool {
		if listed == place {
			number, err = in, nil
		}
		return listed != place
	})
	return number, cmp.Or(malformed, err)
}

// EachListed visits the places that the checkpoints up to a size list, each with its epoch. pace is called after each list.
func (db *DB) EachListed(upTo uint64, pace func() error, visit func(place format.Stamp, number uint64)) error {
	return scanWithin(db.Pebble, &pebble.IterOptions{LowerBound: Key(KeyStamps), UpperBound: Key(KeyStamps, upTo+1)}, func(k, list []byte) error {
		err := db.eachInList(list, LastNumber(k), func(place format.Stamp, number uint64) bool {
			visit(place, number)
			return true
		})
		return cmp.Or(err, pace())
	})
}

// eachInList goes through that of the checkpoint with a size, until visit returns false.
func (db *DB) eachInList(list []byte, size uint64, visit func(place format.Stamp, number uint64) bool) error {
	for len(list) > 0 {
		var row [3]uint64
		for i := range row {
			n := 0
			if row[i], n = binary.Uvarint(list); n <= 0 {
				return db.Fail(errors.New("a malformed list of structures"))
			}
			list = list[n:]
		}
		if !visit(format.NewStamp(format.DeviceID(row[0]), uint32(row[1]), 0), size-row[2]) {
			break
		}
	}
	return nil
}

// PutOwed gives a record of its own to the place of each structure that its device may still ask about,
// at a checkpoint with a vector. No list has those, unless the epoch is replayed before it expires.
func (b *Batch) PutOwed(number uint64, counted []format.Counted, vector format.Vector) {
	for i := range counted {
		s := &counted[i].Structure
		if s.Job != nil || vector.At(s.Device.Slot())-s.Counter <= wire.MaxWindow {
			b.Put(Key(KeyUnconfirmed, uint64(epoch.StampOf(s))), Integer(&number))
		}
	}
}

// FirstUnconfirmed returns the lowest of a device's counters, from a given one on, whose
// epoch has been kept although it has expired.
func (db *DB) FirstUnconfirmed(d format.DeviceID, from uint32) (uint32, error) {
	it, err := db.Pebble.NewIter(Prefixed(Key(KeyUnconfirmed)))
	if err != nil {
		return 0, err
	}
	var place format.Stamp
	found := it.SeekGE(Key(KeyUnconfirmed, uint64(format.NewStamp(d, from, 0))))
	if found {
		place = format.Stamp(LastNumber(it.Key()))
	}
	if !found || place.Device() != d {
		err = pebble.ErrNotFound
	}
	return place.Counter(), cmp.Or(it.Close(), err)
}
