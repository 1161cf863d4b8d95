package ledger

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"io"
	"math"
	"slices"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/merkle"
	"forkguard.dev/forkguard/internal/core/state"
)

// Each node makes its checkpoints at its own times, so no other has their records. But all
// can show the bases: the states at the snapshots before the horizon, and at the horizon.
// Every other state that is served follows from the last base and the epochs. So a ledger
// whose own records are damaged adds the bases to its snapshot, and the receiver makes
// new checkpoints from them: see rebuild.go.

// These keys occur only in such a snapshot.
const (
	keyBase    = 'B' // size -> the vector
	keyListing = 'D' // the hash of a directory's children, page -> items
)

// derivedKinds are the kinds of key that can be made again from the bases and the epochs.
var derivedKinds = []byte{keyCheckpoint, keyLayer, keyStamps, keyUnconfirmed, keyRemoval}

func listingKey(h format.Hash) []byte { return append(key(keyListing), h[:]...) }

// baseSizes returns the sizes of the bases, in order.
func baseSizes(horizon uint64, policy *state.Policy) []uint64 {
	horizon = max(horizon, 1)
	sizes := []uint64{horizon}
	for _, s := range policy.Snapshots {
		if s.Size > 0 && s.Size < horizon {
			sizes = append(sizes, s.Size)
		}
	}
	slices.Sort(sizes)
	return slices.Compact(sizes)
}

// subtreesOnDisk are those of a ledger that has none in memory.
func subtreesOnDisk() subtrees { return slices.Repeat(subtrees{{first: math.MaxUint64}}, 64) }

// A baseWriter passes on the records of bases, and notes which it has yet to see.
type baseWriter struct {
	out     recordFunc
	vectors map[uint64]bool // by size
	listed  map[format.Hash]bool
	lacking map[format.Hash]bool // directories that something refers to
}

func newBaseWriter(out recordFunc) *baseWriter {
	return &baseWriter{
		out:     out,
		vectors: map[uint64]bool{},
		listed:  map[format.Hash]bool{{}: true}, // an empty directory needs no record
		lacking: map[format.Hash]bool{},
	}
}

func (w *baseWriter) need(h format.Hash) {
	if !w.listed[h] {
		w.lacking[h] = true
	}
}

func (w *baseWriter) put(k, value []byte) error {
	if k[0] == keyBase && len(k) == len(key(keyBase, 0)) {
		w.vectors[lastNumber(k)] = true
		return w.out(k, value)
	}
	items, err := appendItems(nil, value)
	if err != nil || k[0] != keyListing || len(k) <= len(listingKey(format.Hash{})) {
		return errLayer
	}
	h := format.Hash(k[1:])
	w.listed[h] = true
	delete(w.lacking, h)
	for _, i := range items {
		if len(i.record) > 0 && i.record[0] == dirRecord {
			w.need(format.Hash(i.record[1:]))
		}
	}
	return w.out(k, value)
}

// check fails unless all of a base has passed.
func (w *baseWriter) check(size uint64) error {
	if !w.vectors[size] || len(w.lacking) > 0 {
		return fmt.Errorf("a part of the state at size %d cannot be read", size)
	}
	return nil
}

// putBase writes as much of a state as the ledger can give. It fails only if the writing does.
func (w *baseWriter) putBase(l *Ledger, size uint64) error {
	if size == 1 { // the genesis has no files
		return w.put(key(keyBase, size), nil)
	}
	v, err := l.viewFromDisk(size, func() error { return nil })
	if err != nil {
		return nil
	}
	if err := w.put(key(keyBase, size), v.Vector.Delta()); err != nil {
		return err
	}
	return cmp.Or(w.putTree(v.Files), w.putTree(v.Registry))
}

// putTree writes a directory and all below it, but for those that it cannot read.
func (w *baseWriter) putTree(dir *merkle.Node) error {
	if w.listed[dir.Hash()] {
		return nil
	}
	var (
		walk  merkle.Walk // holds all that it opens, so each directory has its own
		pages = [][]byte{nil}
		below []*merkle.Node
	)
	walk.Range(dir, nil, func(leaf *merkle.Node, value []byte) bool {
		record := []byte{plainRecord}
		if leaf.IsDir() {
			children := leaf.Children().Hash()
			record = append([]byte{dirRecord}, children[:]...)
			below = append(below, leaf.Children())
		}
		if len(pages[len(pages)-1]) >= pageBytes {
			pages = append(pages, nil)
		}
		last := &pages[len(pages)-1]
		*last = appendItem(*last, leaf.Tag(), append(record, value...))
		return true
	})
	if walk.Err() != nil {
		return nil
	}
	for i, page := range pages {
		if err := w.put(binary.BigEndian.AppendUint32(listingKey(dir.Hash()), uint32(i)), page); err != nil {
			return err
		}
	}
	for _, child := range below {
		if err := w.putTree(child); err != nil {
			return err
		}
	}
	return nil
}

// writeBases writes those of a clone, and has other ledgers add what it cannot read.
func (c *clone) writeBases(out recordFunc, fill FillFunc) error {
	tip, err := c.Header(c.size - 1)
	if err != nil {
		return err
	}
	policy, err := c.Policy(&tip)
	if err != nil {
		return err
	}
	w := newBaseWriter(out)
	for _, size := range baseSizes(c.horizon, policy) {
		if err := w.putBase(c.Ledger, size); err != nil {
			return err
		}
		h, err := c.Header(size - 1)
		if err != nil {
			return err
		}
		w.need(h.Files)
		w.need(h.Registry)
		if w.check(size) == nil {
			continue
		}
		g := &Gap{From: key(keyBase), Head: c.Head(size), Horizon: c.horizon}
		err = fill(g, func(r io.Reader) error { return cmp.Or(readRecords(r, w.put), w.check(size)) })
		if err != nil {
			return err
		}
	}
	return nil
}

// isBase reports whether the gap stands for a base: the state at its head.
func (g *Gap) isBase() bool { return bytes.Equal(g.From, key(keyBase)) && g.Head.Size > 0 }

// isDerived reports whether the receiver of a snapshot can make up for the gap.
func (g *Gap) isDerived() bool { return g.hasOneKind() && slices.Contains(derivedKinds, g.From[0]) }

func (g *Gap) hasOneKind() bool {
	return len(g.From) > 0 && bytes.Compare(g.To, key(g.From[0]+1)) <= 0
}
