package store

import (
	"cmp"
	"encoding/binary"

	"github.com/cockroachdb/pebble/v2"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/server/ledger/epoch"
)

// VectorFrom returns the first checkpoint of at least a size, and its vector.
func (db *DB) VectorFrom(size uint64) (uint64, format.Vector, error) {
	size, err := db.CheckpointFrom(size)
	if err != nil {
		return 0, format.Vector{}, err
	}
	return db.VectorBefore(size)
}

// ReadHeader returns that of a warm epoch.
func (db *DB) ReadHeader(number uint64) (h format.Header, err error) {
	err = db.Get(Key(KeyHeader, number), &h)
	return h, err
}

// ReadEpoch returns a warm one, without its state. It fails with ErrWanted if the ledger lacks it.
func (db *DB) ReadEpoch(number uint64) (*epoch.Epoch, error) {
	if db.Wanted().Epochs.Has(number) {
		return nil, db.ErrWanted()
	}
	header, err := db.ReadHeader(number)
	var counted []format.Counted
	if err == nil && header.Counted != (format.Hash{}) {
		err = db.Get(Key(KeyCounted, number), epoch.CountedList(&counted))
	}
	e := epoch.New(header, counted)
	if err == nil && header.Releases != (format.Hash{}) {
		err = db.Get(Key(KeyPinChanges, number), &e.Pins)
	}
	return e, err
}

// CheckpointFrom returns the size of the first checkpoint of at least a size, or 0 if there is none.
func (db *DB) CheckpointFrom(size uint64) (uint64, error) { return db.FirstFrom(KeyCheckpoint, size) }

// FirstFrom returns the number in the first key of a kind that has at least a number, or 0 if there is none.
func (db *DB) FirstFrom(kind byte, number uint64) (first uint64, err error) {
	it, err := db.Pebble.NewIter(&pebble.IterOptions{LowerBound: Key(kind, number), UpperBound: Key(kind + 1)})
	if err != nil {
		return 0, err
	}
	if it.First() {
		first = LastNumber(it.Key())
	}
	return first, it.Close()
}

// VectorBefore returns the last checkpoint of at most a size, and its vector.
func (db *DB) VectorBefore(size uint64) (uint64, format.Vector, error) {
	it, err := db.Pebble.NewIter(&pebble.IterOptions{LowerBound: Key(KeyCheckpoint), UpperBound: Key(KeyCheckpoint, size+1)})
	if err != nil {
		return 0, format.Vector{}, err
	}
	defer it.Close()
	if !it.Last() {
		return 0, format.Vector{}, cmp.Or(it.Error(), ErrExpired)
	}
	vector, err := format.Vector{}.Plus(it.Value())
	return binary.BigEndian.Uint64(it.Key()[1:]), vector, err
}

// StoredTally returns that of a checkpoint. Those from before there were pins have none.
func (db *DB) StoredTally(h *format.Header) (t format.Tally, err error) {
	if h.Pinning {
		err = db.Get(Key(KeyTally, h.Size()), &t)
	}
	return t, err
}
