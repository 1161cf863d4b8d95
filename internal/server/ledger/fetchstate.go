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
)

// A fetched state becomes a checkpoint like any other: a full layer for each directory that differs from the
// layers below. Only those are fetched, from the root down, each against the hash that its parent has for it.
//
// A later checkpoint may rest on the layers below the new one. So before a directory gets a layer
// under a checkpoint, it is detached: it gets a full layer at that checkpoint too.

// A stateFetcher writes the layers of one state.
type stateFetcher struct {
	*fetcher
	head  format.Head
	above uint64 // the size of the next checkpoint, or 0 if there is none
	batch *batch
	queue []dirRef              // whose parents have been checked
	held  map[format.Stamp]bool // those that have children in the state
}

// fetchState writes the state at a head, and has commit add to the last batch, which makes it a checkpoint.
// If that fails it removes the layers again. The caller holds f.reshaping.
func (f *fetcher) fetchState(head format.Head, h *format.Header, commit func(*batch, format.Vector) error) error {
	var vector format.Vector
	err := f.askValue(&Request{piece: pieceVector, head: head}, func(delta []byte) bool {
		var err error
		vector, err = format.Vector{}.Plus(delta)
		return err == nil && h.HasVector(vector)
	})
	var tally format.Tally
	if err == nil && !h.HasTally(tally) {
		err = f.askValue(&Request{piece: pieceTally, head: head}, func(value []byte) bool {
			tally = format.Tally{}
			return codec.Decode(value, &tally) == nil && h.HasTally(tally)
		})
	}
	if err != nil {
		return fmt.Errorf("the state at epoch %d: %w", head.Size, err)
	}
	s := &stateFetcher{fetcher: f, head: head, batch: f.newBatch(), held: map[format.Stamp]bool{}}
	defer s.batch.Close()
	s.batch.put(key(keyFetching), integer(&head.Size))
	err = s.putLayers(h)
	if err == nil {
		s.batch.Delete(key(keyFetching), nil)
		s.batch.put(key(keyHeader, h.Number), h)
		s.batch.putCheckpoint(head.Size, vector, tally)
		err = commit(s.batch, vector)
	}
	if err == nil {
		return nil
	}
	if err := f.dropUnfinishedState(); err != nil {
		return f.failure.set(err) // Open tries again, before anything is built on those layers
	}
	return fmt.Errorf("the state at epoch %d: %w", head.Size, err)
}

func (s *stateFetcher) putLayers(h *format.Header) (err error) {
	s.above, err = s.checkpointFrom(s.head.Size)
	if err != nil {
		return err
	}
	s.need(dirRef{id: rootDir, hash: h.Files, root: rootDir})
	s.need(dirRef{id: registryDir, hash: h.Registry, root: registryDir})
	for len(s.queue) > 0 {
		lacking, err := s.takeStored()
		if err == nil && len(lacking) > 0 {
			err = s.fetchDirs(lacking)
		}
		if err != nil {
			return err
		}
	}
	return s.eachDir(s.hideIfGone)
}

func (s *stateFetcher) need(d dirRef) {
	if d.hash != (format.Hash{}) {
		s.queue = append(s.queue, d)
	}
}

// takeStored goes through the queue until it has found enough for one request that this ledger does not have.
func (s *stateFetcher) takeStored() (lacking []dirRef, err error) {
	for len(s.queue) > 0 && len(lacking) < maxDirsAsked && err == nil {
		d := s.queue[0]
		s.queue = s.queue[1:]
		if items, found := s.storedDir(&d, s.head.Size); found {
			s.descend(&d, items)
		} else if items, found := s.storedDir(&d, s.above); found {
			err = s.put(&d, items)
		} else {
			lacking = append(lacking, d)
		}
		err = cmp.Or(err, s.Err())
	}
	return lacking, cmp.Or(err, s.Pace.wait())
}

func (s *stateFetcher) fetchDirs(dirs []dirRef) error {
	request := &Request{piece: pieceDirs, head: s.head, dirs: dirs}
	given := map[format.Stamp]bool{}
	var items []dirItem // of the directory that is arriving
	var failure error   // of this ledger
	visit := func(k, page []byte) (err error) {
		place, isLast := numberIn(k, 0), numberIn(k, 1) == 1
		if k[0] != answerListing || place >= uint64(len(request.dirs)) {
			return nil
		}
		items, err = appendItems(items, bytes.Clone(page))
		if err != nil || !isLast {
			return err
		}
		d := &request.dirs[place]
		if given[d.id] || d.check(items) != nil {
			return errForeign
		}
		given[d.id] = true
		failure = s.put(d, items)
		items = nil
		return failure
	}
	err := s.ask(request, visit, func() bool {
		items = nil
		request.dirs = slices.DeleteFunc(slices.Clone(request.dirs), func(d dirRef) bool { return given[d.id] })
		return len(request.dirs) == 0 || failure != nil
	})
	if errors.Is(err, errNotGiven) {
		return fmt.Errorf("directory %d: %w", request.dirs[0].id, err)
	}
	return cmp.Or(err, failure)
}

// descend queues the directories in one that has been checked.
func (s *stateFetcher) descend(d *dirRef, items []dirItem) {
	s.held[d.id] = true
	for _, i := range items {
		if i.record[0] == dirRecord {
			s.need(dirRef{idOf(i.record[dirValueAt:]), format.Hash(i.record[1:]), d.root, append(slices.Clip(d.path), i.tag)})
		}
	}
}

func (s *stateFetcher) put(d *dirRef, items []dirItem) error {
	s.descend(d, items)
	return s.putLayer(d.id, items)
}

func (s *stateFetcher) putLayer(dir format.Stamp, items []dirItem) error {
	if s.above > 0 {
		if err := s.detach(s.batch, dir, s.above); err != nil {
			return err
		}
	}
	s.batch.putFullLayer(dir, s.head.Size, items)
	return s.commitIfFull(s.batch)
}

// hideIfGone gives an empty layer to a directory that had children before the state, and has none in it.
func (s *stateFetcher) hideIfGone(dir format.Stamp) error {
	if s.held[dir] {
		return nil
	}
	before, err := s.readDir(dir, s.head.Size)
	if err != nil || len(before.items) == 0 {
		return err
	}
	return s.putLayer(dir, nil)
}

func (b *batch) putFullLayer(dir format.Stamp, size uint64, items []dirItem) {
	w := layerWriter{batch: b, layer: layer{dir: dir, size: size, full: true}}
	for _, i := range items {
		w.add(i.tag, i.record)
	}
	w.flush()
}

// detach makes what a directory holds at a checkpoint independent of the layers below that.
func (l *Ledger) detach(b *batch, dir format.Stamp, checkpoint uint64) error {
	_, closer, err := l.db.Get(layer{dir, checkpoint, true}.key(0))
	if err == nil {
		return closer.Close()
	}
	if !errors.Is(err, pebble.ErrNotFound) {
		return err
	}
	s, err := l.readDir(dir, checkpoint)
	if err = cmp.Or(err, l.deleteLayer(b, dir, checkpoint)); err != nil {
		return err
	}
	b.putFullLayer(dir, checkpoint, s.items)
	return nil
}

func (l *Ledger) deleteLayer(b *batch, dir format.Stamp, size uint64) error {
	prefix := layersFrom(dir, size)
	return scan(l.db, prefix, func(page, _ []byte) error { return b.Delete(slices.Concat(prefix, page), nil) })
}

// dropUnfinishedState removes the layers of a state that did not become a checkpoint. The
// next checkpoint after it lists only what has changed since the one before, so they would show through.
func (l *Ledger) dropUnfinishedState() error {
	var size uint64
	if err := l.getIfAny(key(keyFetching), integer(&size)); err != nil || size == 0 {
		return err
	}
	b := l.newBatch()
	defer b.Close()
	if err := l.eachDir(func(dir format.Stamp) error { return l.deleteLayer(b, dir, size) }); err != nil {
		return err
	}
	b.Delete(key(keyFetching), nil)
	return b.Commit(pebble.Sync)
}
