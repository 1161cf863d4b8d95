package ledger

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/merkle"
	"forkguard.dev/forkguard/internal/core/state"
)

// rebuiltWeight is about how much lies between two of the checkpoints that are made again.
const rebuiltWeight = 4096

// A rebuilder makes the checkpoints of a received snapshot again, from its bases and its
// epochs. It holds every directory and every epoch to the hashes in the history.
type rebuilder struct {
	*Ledger
	batch *batch
	dirs  map[format.Stamp]format.Hash // those that had children in the last base
}

// rebuild does nothing to a snapshot that has no bases.
func rebuild(db *pebble.DB, o Options) error {
	var sizes []uint64
	err := scan(db, key(keyBase), func(size, _ []byte) error {
		if len(size) != 8 {
			return errors.New("a malformed base")
		}
		sizes = append(sizes, lastNumber(size))
		return nil
	})
	if err != nil || len(sizes) == 0 {
		return err
	}
	l := &Ledger{db: db, options: o, subtrees: subtreesOnDisk(), dirUsages: dirUsages{}, failure: failure{done: make(chan struct{})}}
	r := &rebuilder{Ledger: l, batch: l.newBatch()}
	defer r.batch.Close()
	if err := r.run(sizes); err != nil {
		return fmt.Errorf("making the checkpoints of a damaged ledger again: %w", err)
	}
	return nil
}

func (r *rebuilder) run(sizes []uint64) error {
	var m meta
	if err := r.get(key(keyMeta), &m); err != nil {
		return err
	}
	for _, kind := range derivedKinds {
		r.discard(kind)
	}
	for _, size := range sizes {
		if err := r.putBase(size); err != nil {
			return err
		}
	}
	r.discard(keyBase)
	r.discard(keyListing)
	horizon := sizes[len(sizes)-1]
	if err := r.putOwed(horizon); err != nil {
		return err
	}
	if err := r.commit(); err != nil {
		return err
	}
	base, err := r.loadBase(horizon)
	if err != nil {
		return err
	}
	return r.replayUpTo(base, m.Size)
}

func (r *rebuilder) discard(kind byte) { r.batch.DeleteRange(key(kind), key(kind+1), nil) }

func (r *rebuilder) commit() error {
	defer r.batch.Reset()
	select {
	case <-r.options.Closing:
		return errors.New("the node is closing")
	default:
		return cmp.Or(r.Err(), r.batch.Commit(pebble.NoSync))
	}
}

func (r *rebuilder) commitIfFull() error {
	if r.batch.Len() <= 8<<20 {
		return nil
	}
	return r.commit()
}

// putBase makes a checkpoint of a base. The earlier ones come first.
func (r *rebuilder) putBase(size uint64) error {
	var h format.Header
	if err := r.get(key(keyHeader, size-1), &h); err != nil {
		return err
	}
	delta, closer, err := r.db.Get(key(keyBase, size))
	if err != nil {
		return err
	}
	defer closer.Close()
	vector, err := format.Vector{}.Plus(delta)
	if err != nil || vector.Hash() != h.Vector {
		return fmt.Errorf("the vector at size %d does not match its header", size)
	}
	r.batch.Set(key(keyCheckpoint, size), delta, nil)

	now := map[format.Stamp]format.Hash{}
	if err := cmp.Or(r.putTree(rootDir, h.Files, size, now), r.putTree(registryDir, h.Registry, size, now)); err != nil {
		return err
	}
	for dir := range r.dirs {
		if now[dir] == (format.Hash{}) {
			r.putLayer(dir, size, nil)
		}
	}
	r.dirs = now
	return nil
}

// putTree gives a full layer to a directory and those below it, if they differ from the last base's.
func (r *rebuilder) putTree(dir format.Stamp, want format.Hash, size uint64, now map[format.Stamp]format.Hash) error {
	if want == (format.Hash{}) {
		return nil
	}
	var items []dirItem
	err := scan(r.db, listingKey(want), func(_, page []byte) (err error) {
		items, err = appendItems(items, bytes.Clone(page))
		return err
	})
	if err != nil {
		return err
	}
	if slices.ContainsFunc(items, func(i dirItem) bool { return len(i.record) == 0 }) {
		return errLayer
	}
	if _, err := buildDir(nil, dir, leavesOf(nil, items, nil), 0, want); err != nil {
		return err
	}
	now[dir] = want
	if r.dirs[dir] != want {
		r.putLayer(dir, size, items)
	}
	if err := r.commitIfFull(); err != nil {
		return err
	}
	for _, i := range items {
		if i.record[0] != dirRecord {
			continue
		}
		if err := r.putTree(idOf(i.record[dirValueAt:]), format.Hash(i.record[1:]), size, now); err != nil {
			return err
		}
	}
	return nil
}

func (r *rebuilder) putLayer(dir format.Stamp, size uint64, items []dirItem) {
	w := layerWriter{batch: r.batch, layer: layer{dir: dir, size: size, full: true}}
	for _, i := range items {
		w.add(i.tag, i.record)
	}
	w.flush()
}

// putOwed notes where each structure is that has been kept from before the horizon.
// The next Prune drops those that no device can be waiting for.
func (r *rebuilder) putOwed(horizon uint64) error {
	it, err := newScanIterator(r.db, &pebble.IterOptions{LowerBound: key(keyCounted), UpperBound: key(keyCounted, horizon)})
	if err != nil {
		return err
	}
	for it.First(); it.Valid() && err == nil; it.Next() {
		number := lastNumber(it.Key())
		var counted []format.Counted
		err = codec.Decode(bytes.Clone(it.Value()), countedList(&counted))
		for i := range counted {
			r.batch.put(key(keyUnconfirmed, uint64(stampOf(&counted[i].Structure))), integer(&number))
		}
		err = cmp.Or(err, r.commitIfFull())
	}
	return cmp.Or(err, it.Close())
}

// loadBase brings the newest checkpoint into memory.
func (r *rebuilder) loadBase(size uint64) (*Epoch, error) {
	e, err := r.readEpoch(size - 1)
	if err != nil {
		return nil, err
	}
	e.State = new(state.State)
	loader := newLoader(r.Ledger)
	var errs [4]error
	e.State.Policy, errs[0] = r.storedPolicy(&e.Header)
	_, e.State.Vector, errs[1] = r.vectorBefore(size)
	e.State.Files, errs[2] = loader.dir(rootDir, e.Header.Files)
	e.State.Registry, errs[3] = loader.dir(registryDir, e.Header.Registry)
	if err := cmp.Or(errs[:]...); err != nil {
		return nil, err
	}
	e.setVersion(r.tries.Start([2]*merkle.Node{e.State.Files, e.State.Registry}))
	return e, nil
}

// storedPolicy is Policy for a ledger that has not been loaded.
func (l *Ledger) storedPolicy(h *format.Header) (*state.Policy, error) {
	if err := l.loadAmendments(); err != nil {
		return nil, err
	}
	founding, err := state.GenesisPolicy(&l.amendments[0])
	if err != nil {
		return nil, err
	}
	later := l.amendments[1:]
	next := slices.IndexFunc(later, func(a format.Amendment) bool { return a.Prev == h.Policy })
	if next >= 0 {
		later = later[:next]
	}
	return founding.Amend(later...)
}

// replayUpTo applies the epochs after a checkpoint, and makes more checkpoints on the way and at the end.
func (r *rebuilder) replayUpTo(saved *Epoch, size uint64) error {
	var unsaved []*Epoch
	weight := 0
	for tip := saved; tip.Size() < size; {
		e, err := r.applyNext(tip)
		if err != nil {
			return err
		}
		r.tries.Reclaim(saved.version)
		r.batch.putRemovals(e)
		tip = e
		unsaved = append(unsaved, e)
		weight += 1 + e.weight
		if weight < rebuiltWeight && tip.Size() < size {
			continue
		}
		if err := r.putCheckpoint(saved, unsaved); err != nil {
			return err
		}
		saved = tip
		unsaved = nil
		weight = 0
	}
	return nil
}

// applyNext is step for a state in the forest.
func (r *rebuilder) applyNext(before *Epoch) (*Epoch, error) {
	e, err := r.readEpoch(before.Size())
	if err != nil {
		return nil, err
	}
	w := new(merkle.Walk)
	w.Record()
	defer w.Release()
	apply, work := r.reapply(before.view(), w, e)
	version := before.version
	if len(e.Counted) > 0 {
		version = r.tries.Commit(w, [2]*merkle.Node{apply.Files, apply.Registry})
	}
	header, _ := apply.End(e.Header.Tickets)
	if header != e.Header {
		return nil, fmt.Errorf("epoch %d does not lead to its header", e.Header.Number)
	}
	e.State = new(apply.State)
	e.weight = work
	e.setVersion(version)
	return e, nil
}

func (r *rebuilder) putCheckpoint(from *Epoch, epochs []*Epoch) error {
	to := epochs[len(epochs)-1]
	r.batch.putPlaces(epochs, to.Size())
	r.batch.Set(key(keyCheckpoint, to.Size()), to.State.Vector.Delta(), nil)
	changed, err := r.batch.putDirs(from.version, to.version, to.Size(), r.dirUsages)
	if err != nil {
		return err
	}
	r.dirUsages.update(changed)
	return r.commit()
}
