package ledger

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/sync/errgroup"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
)

// A fetched state becomes a checkpoint like any other: a layer for each directory that differs from the layers below.
// Only those are fetched, and if possible only their changes: from the root down, each against the hash that its parent has for it.
//
// A later checkpoint may rest on the layers below the new one. So before a directory gets a layer
// under a checkpoint, it is detached: it gets a full layer at that checkpoint too.

// A stateFetcher writes the layers of one state.
type stateFetcher struct {
	*fetcher
	head  format.Head
	below uint64 // the size of the checkpoint before
	above uint64 // the size of the next checkpoint, or 0 if there is none

	writeErr error // a failure of this ledger, which no other source would mend

	mu     sync.Mutex // for the rest, while directories are checked side by side
	batch  *batch
	queue  []dirRef              // whose parents have been checked
	wholly []dirRef              // whose changes were of no use
	held   map[format.Stamp]bool // those that have children in the state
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
	s := &stateFetcher{fetcher: f, head: head, batch: f.db.newBatch(), held: map[format.Stamp]bool{}}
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
	if err := f.db.dropUnfinishedState(keyFetching); err != nil {
		return f.db.fail(err) // Open tries again, before anything is built on those layers
	}
	return fmt.Errorf("the state at epoch %d: %w", head.Size, err)
}

func (s *stateFetcher) putLayers(h *format.Header) (err error) {
	s.above, err = s.db.checkpointFrom(s.head.Size)
	if err != nil {
		return err
	}
	if s.below, _, err = s.db.vectorBefore(s.head.Size); err != nil && !errors.Is(err, ErrExpired) {
		return err
	}
	s.need(dirRef{id: rootDir, hash: h.Files, root: rootDir})
	s.need(dirRef{id: registryDir, hash: h.Registry, root: registryDir})
	for len(s.queue) > 0 {
		lacking, err := s.takeStored()
		for err == nil && len(lacking) > 0 {
			err = s.fetchDirs(lacking)
			lacking = s.wholly
			s.wholly = nil
		}
		if err != nil {
			return err
		}
	}
	return s.db.eachDir(s.hideIfGone)
}

func (s *stateFetcher) need(d dirRef) {
	if d.hash != (format.Hash{}) {
		s.queue = append(s.queue, d)
	}
}

// onAllCores calls do with each number below a count.
func onAllCores(count int, do func(i int) error) error {
	var group errgroup.Group
	group.SetLimit(min(runtime.GOMAXPROCS(0), maxDirsChecked))
	for i := range count {
		group.Go(func() error { return do(i) })
	}
	return group.Wait()
}

// maxDirsChecked bounds the directories that are in memory at once.
const maxDirsChecked = 8

// takeStored takes enough from the queue for one request, and returns those that this ledger does not have.
func (s *stateFetcher) takeStored() (lacking []dirRef, err error) {
	dirs := s.queue[:min(len(s.queue), maxDirsAsked)]
	s.queue = s.queue[len(dirs):]
	err = onAllCores(len(dirs), func(i int) error {
		d := dirs[i]
		var items dirScan
		var subdirs []dirItem
		var isBelow, isAbove bool
		if !d.isHeld {
			items, subdirs, isBelow = storedDir(s.db, &d, s.db.Err, s.head.Size)
		}
		if !isBelow {
			items, subdirs, isAbove = storedDir(s.db, &d, s.db.Err, s.above)
		}
		s.mu.Lock()
		defer s.mu.Unlock()
		switch {
		case isBelow:
			s.descend(&d, subdirs, nil)
		case isAbove:
			s.descend(&d, subdirs, nil)
			return s.putLayer(layer{d.id, s.head.Size, true}, items)
		default:
			d.isHeld = s.below > 1
			lacking = append(lacking, d)
		}
		return nil
	})
	return lacking, cmp.Or(err, s.db.Err(), s.Pace.wait())
}

func (s *stateFetcher) fetchDirs(dirs []dirRef) error {
	request := &Request{piece: pieceDirs, head: s.head, span: Span{s.below, s.head.Size}, dirs: dirs}
	given := map[format.Stamp]bool{}
	var changed []changedDir
	var changes []dirItem     // of the directory that is arriving, if it comes so
	var arriving *arrivingDir // if it comes whole
	visit := func(k, page []byte) (err error) {
		place, isLast := numberIn(k, 0), numberIn(k, 1) == 1
		if k[0] != answerListing && k[0] != answerChanges || place >= uint64(len(request.dirs)) {
			return nil
		}
		d := &request.dirs[place]
		asChanges := k[0] == answerChanges && d.isHeld
		switch {
		case given[d.id], arriving != nil && (asChanges || arriving.id != d.id):
			return errForeign
		case asChanges:
			changes, err = appendItems(changes, bytes.Clone(page))
		default:
			if arriving == nil {
				arriving = s.expect(d)
			}
			err = s.receive(arriving, bytes.Clone(page), isLast)
		}
		if err != nil || !isLast {
			return err
		}
		if asChanges {
			changed = append(changed, changedDir{*d, changes})
		}
		given[d.id] = true
		changes, arriving = nil, nil
		return nil
	}
	err := s.ask(request, visit, func() bool {
		if arriving != nil {
			s.writeErr = cmp.Or(s.writeErr, s.discard(arriving))
		}
		changes, arriving = nil, nil
		request.dirs = slices.DeleteFunc(slices.Clone(request.dirs), func(d dirRef) bool { return given[d.id] })
		return len(request.dirs) == 0 || s.writeErr != nil
	})
	if errors.Is(err, errNotGiven) {
		return fmt.Errorf("directory %d: %w", request.dirs[0].id, err)
	}
	if err = cmp.Or(err, s.writeErr); err != nil {
		return err
	}
	return onAllCores(len(changed), func(i int) error { return s.putChanges(&changed[i]) })
}

// An arrivingDir is written as its pages come. Unless they prove right, it must be discarded.
type arrivingDir struct {
	dirRef
	checker *dirChecker
	writer  *layerWriter
}

func (s *stateFetcher) expect(d *dirRef) *arrivingDir {
	w, err := s.beginLayer(layer{d.id, s.head.Size, true})
	s.writeErr = cmp.Or(s.writeErr, err)
	return &arrivingDir{*d, newDirChecker(), w}
}

func (s *stateFetcher) receive(d *arrivingDir, page []byte, isLast bool) error {
	items, err := appendItems(nil, page)
	if err = cmp.Or(s.writeErr, err); err != nil {
		return err
	}
	for _, item := range items {
		if d.checker.add(item) != nil {
			return errForeign
		}
		d.writer.add(item.tag, item.record)
	}
	if isLast {
		if !d.checker.matches(d.hash) {
			return errForeign
		}
		d.writer.flush()
		s.descend(&d.dirRef, d.checker.subdirs, nil)
	}
	s.writeErr = s.commitIfFull(s.batch)
	return s.writeErr
}

func (s *stateFetcher) discard(d *arrivingDir) error {
	for page := range d.writer.pages {
		s.batch.Delete(d.writer.layer.key(page), nil)
	}
	defer s.batch.Reset()
	return s.batch.Commit(pebble.NoSync)
}

// A changedDir is a directory, and a layer that is said to make it of the one below.
type changedDir struct {
	dirRef
	changes []dirItem
}

// putChanges adds that layer if it gives the right hash, and else has the whole directory asked for.
func (s *stateFetcher) putChanges(d *changedDir) error {
	below, whole, err := s.db.scanDir(d.id, s.head.Size)
	if err != nil {
		return err
	}
	after := newDirChecker()
	var before []dirItem
	isRight := isInOrder(d.changes)
	if isRight {
		before, err = d.applyTo(below, after.add)
		isRight = err == nil && after.matches(d.hash)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if !isRight {
		d.isHeld = false
		s.wholly = append(s.wholly, d.dirRef)
		return nil
	}
	s.descend(&d.dirRef, after.subdirs, before)
	if whole.isLarge { // so that it never has to be detached
		return s.putLayer(layer{d.id, s.head.Size, true}, func(visit func(dirItem) error) error {
			_, err := d.applyTo(below, visit)
			return err
		})
	}
	return s.putLayer(layer{dir: d.id, size: s.head.Size}, scanOf(d.changes))
}

// applyTo visits the items that the changes make of those below. It returns the subdirectories among the latter.
func (d *changedDir) applyTo(below dirScan, visit func(dirItem) error) (subdirs []dirItem, err error) {
	unlessRemoval := func(item dirItem) error {
		if len(item.record) == 0 {
			return nil
		}
		return visit(item)
	}
	changes := d.changes
	err = below(func(item dirItem) error {
		subdirs = appendIfDir(subdirs, item)
		for ; len(changes) > 0 && changes[0].compare(item) < 0; changes = changes[1:] {
			if err := unlessRemoval(changes[0]); err != nil {
				return err
			}
		}
		if len(changes) > 0 && changes[0].tag == item.tag {
			return nil
		}
		return visit(item)
	})
	return subdirs, cmp.Or(err, scanOf(changes)(unlessRemoval))
}

// descend queues the directories in one that has been checked. Its earlier ones, if they are at hand, tell which have changed.
func (s *stateFetcher) descend(d *dirRef, subdirs, before []dirItem) {
	s.held[d.id] = true
	for _, i := range subdirs {
		child := dirRef{id: idOf(i.record[dirValueAt:]), hash: format.Hash(i.record[1:]), root: d.root, path: append(slices.Clip(d.path), i.tag)}
		if at, found := slices.BinarySearchFunc(before, i, dirItem.compare); found {
			child.isHeld = !bytes.HasPrefix(before[at].record, i.record[:dirValueAt])
		}
		s.need(child)
	}
}

func (s *stateFetcher) beginLayer(y layer) (w *layerWriter, err error) {
	if s.above > 0 {
		err = s.db.detach(y.dir, s.above)
	}
	return &layerWriter{batch: s.batch, layer: y}, err
}

func (s *stateFetcher) putLayer(y layer, items dirScan) error {
	w, err := s.beginLayer(y)
	if err != nil {
		return err
	}
	err = items(func(item dirItem) error {
		w.add(item.tag, item.record)
		return s.commitIfFull(s.batch)
	})
	if err != nil {
		return err
	}
	w.flush()
	return s.commitIfFull(s.batch)
}

// hideIfGone gives an empty layer to a directory that had children before the state, and has none in it.
func (s *stateFetcher) hideIfGone(dir format.Stamp) error {
	if s.held[dir] {
		return nil
	}
	_, before, err := s.db.scanDir(dir, s.head.Size)
	if err != nil || before.isEmpty() {
		return err
	}
	return s.putLayer(layer{dir, s.head.Size, true}, scanOf(nil))
}

func (b *batch) putLayer(y layer, items dirScan) error {
	w := layerWriter{batch: b, layer: y}
	defer w.flush()
	return items(func(item dirItem) error {
		w.add(item.tag, item.record)
		return nil
	})
}

func (db *DB) deleteLayer(b *batch, dir format.Stamp, size uint64) error {
	prefix := layersFrom(dir, size)
	return scan(db.Pebble, prefix, func(page, _ []byte) error { return b.Delete(slices.Concat(prefix, page), nil) })
}

// dropUnfinishedState removes the layers of a state that did not become a checkpoint. The
// next checkpoint after it lists only what has changed since the one before, so they would show through.
func (db *DB) dropUnfinishedState(marker byte) error {
	var size uint64
	if err := db.getIfAny(key(marker), integer(&size)); err != nil || size == 0 {
		return err
	}
	b := db.newBatch()
	defer b.Close()
	if err := db.eachDir(func(dir format.Stamp) error { return db.deleteLayer(b, dir, size) }); err != nil {
		return err
	}
	b.Delete(key(marker), nil)
	return b.Commit(pebble.Sync)
}
