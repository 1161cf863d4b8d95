package store

import (
	"encoding/binary"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/server/ledger/epoch"
)

// A Batch gathers writes that are committed together.
type Batch struct {
	RawBatch
	buf    []byte
	covers *Covers

	// SpillTo, if set, takes the pages of layers once the batch has spillAfter bytes: see LayerWriter.spill.
	SpillTo    Database
	HasSpilled bool
	spilled    RawBatch
	spillErr   error
}

// Put encodes a record.
func (b *Batch) Put(k []byte, v codec.Value) {
	b.buf = codec.Append(b.buf[:0], v)
	b.Set(k, b.buf, nil)
}

// PutEpoch adds its header, structures, changes of pins, removals and grants.
func (b *Batch) PutEpoch(e *epoch.Epoch) {
	number := e.Header.Number
	b.Put(Key(KeyHeader, number), &e.Header)
	if len(e.Counted) > 0 {
		b.Put(Key(KeyCounted, number), epoch.CountedList(&e.Counted))
	}
	if e.ChangesPins() {
		b.Put(Key(KeyPinChanges, number), &e.Pins)
	}
	b.putRemovals(e)
	for i, g := range slices.Backward(e.Grants) { // so that the first of its kind stays
		b.Put(Key(KeyGrant, uint64(g.Device), uint64(g.Key), number), &e.Grants[i])
	}
}

func (b *Batch) putRemovals(e *epoch.Epoch) {
	for i := range e.Counted {
		for path := range epoch.Removals(&e.Counted[i]) {
			b.Set(binary.BigEndian.AppendUint64(RemovalKey(path), e.Header.Number), nil, nil)
		}
	}
}

// CommitMeta adds the Meta, commits the batch and syncs it.
func (b *Batch) CommitMeta(m *Meta) error {
	b.Put(Key(KeyMeta), m)
	return b.Commit(pebble.Sync)
}

// PutLeaves returns a line with more leaves, and adds the root of each subtree that they complete.
func (b *Batch) PutLeaves(line format.Frontier, leaves []byte) format.Frontier {
	line = line.Clone()
	for ; len(leaves) >= len(format.Hash{}); leaves = leaves[len(format.Hash{}):] {
		h := format.Hash(leaves)
		b.Put(Key(KeySubtree, 0, line.Size), &h)
		for level := uint64(1); line.Size>>(level-1)&1 == 1; level++ {
			last := len(line.Peaks) - 1
			h = format.SumPair(format.DomainListBranch, &line.Peaks[last], &h)
			line.Peaks = line.Peaks[:last]
			b.Put(Key(KeySubtree, level, line.Size>>level), &h)
		}
		line.Peaks = append(line.Peaks, h)
		line.Size++
	}
	return line
}

// NewBatch returns an empty one.
func (db *DB) NewBatch() *Batch { return &Batch{RawBatch: db.Pebble.NewBatch(), covers: db.Covers} }

// PutCheckpoint adds all of a checkpoint but its directories.
func (b *Batch) PutCheckpoint(size uint64, vector format.Vector, tally format.Tally) {
	b.Set(Key(KeyCheckpoint, size), vector.Delta(), nil)
	b.Put(Key(KeyTally, size), &tally)
}
