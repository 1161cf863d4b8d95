package catchup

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
	"forkguard.dev/forkguard/internal/core/state"
	"forkguard.dev/forkguard/internal/server/ledger/epoch"
	"forkguard.dev/forkguard/internal/server/ledger/layers"
	"forkguard.dev/forkguard/internal/server/ledger/store"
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
	batch  *store.Batch
	queue  []dirRef              // whose parents have been checked
	wholly []dirRef              // whose changes were of no use
	held   map[format.Stamp]bool // those that have children in the state
}

// fetchState writes the state at a head, and has commit add to the last batch, which makes it a checkpoint.
// If that fails it removes the layers again. The caller holds f.db.Reshaping.
func (f *fetcher) fetchState(head format.Head, h *format.Header, commit func(*store.Batch, format.Vector) error) error {
	var vector format.Vector
	err := f.askValue(&Request{Piece: PieceVector, head: head}, func(delta []byte) bool {
		var err error
		vector, err = format.Vector{}.Plus(delta)
		return err == nil && h.HasVector(vector)
	})
	var tally format.Tally
	if err == nil && !h.HasTally(tally) {
		err = f.askValue(&Request{Piece: PieceTally, head: head}, func(value []byte) bool {
			tally = format.Tally{}
			return codec.Decode(value, &tally) == nil && h.HasTally(tally)
		})
	}
	if err != nil {
		return fmt.Errorf("the state at epoch %d: %w", head.Size, err)
	}
	s := &stateFetcher{fetcher: f, head: head, batch: f.db.NewBatch(), held: map[format.Stamp]bool{}}
	defer s.batch.Close()
	s.batch.Put(store.Key(store.KeyFetching), store.Integer(&head.Size))
	err = s.putLayers(h)
	if err == nil {
		s.batch.Delete(store.Key(store.KeyFetching), nil)
		s.batch.Put(store.Key(store.KeyHeader, h.Number), h)
		s.batch.PutCheckpoint(head.Size, vector, tally)
		err = commit(s.batch, vector)
	}
	if err == nil {
		return nil
	}
	if err := f.db.DropUnfinishedState(store.KeyFetching); err != nil {
		return f.db.Fail(err) // Open tries again, before anything is built on those layers
	}
	return fmt.Errorf("the state at epoch %d: %w", head.Size, err)
}

func (s *stateFetcher) putLayers(h *format.Header) (err error) {
	s.above, err = s.db.CheckpointFrom(s.head.Size)
	if err != nil {
		return err
	}
	if s.below, _, err = s.db.VectorBefore(s.head.Size); err != nil && !errors.Is(err, store.ErrExpired) {
		return err
	}
	s.need(dirRef{id: layers.RootDir, hash: h.Files, root: layers.RootDir})
	s.need(dirRef{id: layers.RegistryDir, hash: h.Registry, root: layers.RegistryDir})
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
	return s.db.EachDir(s.hideIfGone)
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
		var items layers.Scan
		var subdirs []layers.Item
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
			return s.putLayer(store.Layer{Dir: d.id, Size: s.head.Size, Full: true}, items)
		default:
			d.isHeld = s.below > 1
			lacking = append(lacking, d)
		}
		return nil
	})
	return lacking, cmp.Or(err, s.db.Err(), s.Pace.Wait())
}

func (s *stateFetcher) fetchDirs(dirs []dirRef) error {
	request := &Request{Piece: PieceDirs, head: s.head, Span: epoch.Span{From: s.below, To: s.head.Size}, dirs: dirs}
	given := map[format.Stamp]bool{}
	var changed []changedDir
	var changes []layers.Item // of the directory that is arriving, if it comes so
	var arriving *arrivingDir // if it comes whole
	visit := func(k, page []byte) (err error) {
		place, isLast := store.NumberIn(k, 0), store.NumberIn(k, 1) == 1
		if k[0] != answerListing && k[0] != answerChanges || place >= uint64(len(request.dirs)) {
			return nil
		}
		d := &request.dirs[place]
		asChanges := k[0] == answerChanges && d.isHeld
		switch {
		case given[d.id], arriving != nil && (asChanges || arriving.id != d.id):
			return errForeign
		case asChanges:
			changes, err = layers.AppendItems(changes, bytes.Clone(page))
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
	if errors.Is(err, ErrNotGiven) {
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
	checker *layers.Checker
	writer  *store.LayerWriter
}

func (s *stateFetcher) expect(d *dirRef) *arrivingDir {
	w, err := s.beginLayer(store.Layer{Dir: d.id, Size: s.head.Size, Full: true})
	s.writeErr = cmp.Or(s.writeErr, err)
	return &arrivingDir{*d, layers.NewChecker(), w}
}

func (s *stateFetcher) receive(d *arrivingDir, page []byte, isLast bool) error {
	items, err := layers.AppendItems(nil, page)
	if err = cmp.Or(s.writeErr, err); err != nil {
		return err
	}
	for _, item := range items {
		if d.checker.Add(item) != nil {
			return errForeign
		}
		d.writer.Add(item.Tag, item.Record)
	}
	if isLast {
		if !d.checker.Matches(d.hash) {
			return errForeign
		}
		d.writer.Flush()
		s.descend(&d.dirRef, d.checker.Subdirs, nil)
	}
	s.writeErr = s.commitIfFull(s.batch)
	return s.writeErr
}

func (s *stateFetcher) discard(d *arrivingDir) error {
	for page := range d.writer.Pages {
		s.batch.Delete(d.writer.Layer.Key(page), nil)
	}
	defer s.batch.Reset()
	return s.batch.Commit(pebble.NoSync)
}

// A changedDir is a directory, and a layer that is said to make it of the one below.
type changedDir struct {
	dirRef
	changes []layers.Item
}

// putChanges adds that layer if it gives the right hash, and else has the whole directory asked for.
func (s *stateFetcher) putChanges(d *changedDir) error {
	below, whole, err := s.db.ScanDir(d.id, s.head.Size)
	if err != nil {
		return err
	}
	after := layers.NewChecker()
	var before []layers.Item
	isRight := isInOrder(d.changes)
	if isRight {
		before, err = d.applyTo(below, after.Add)
		isRight = err == nil && after.Matches(d.hash)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if !isRight {
		d.isHeld = false
		s.wholly = append(s.wholly, d.dirRef)
		return nil
	}
	s.descend(&d.dirRef, after.Subdirs, before)
	if whole.IsLarge { // so that it never has to be detached
		return s.putLayer(store.Layer{Dir: d.id, Size: s.head.Size, Full: true}, func(visit func(layers.Item) error) error {
			_, err := d.applyTo(below, visit)
			return err
		})
	}
	return s.putLayer(store.Layer{Dir: d.id, Size: s.head.Size}, layers.ScanOf(d.changes))
}

// applyTo visits the items that the changes make of those below. It returns the subdirectories among the latter.
func (d *changedDir) applyTo(below layers.Scan, visit func(layers.Item) error) (subdirs []layers.Item, err error) {
	unlessRemoval := func(item layers.Item) error {
		if len(item.Record) == 0 {
			return nil
		}
		return visit(item)
	}
	changes := d.changes
	err = below(func(item layers.Item) error {
		subdirs = layers.AppendIfDir(subdirs, item)
		for ; len(changes) > 0 && changes[0].Compare(item) < 0; changes = changes[1:] {
			if err := unlessRemoval(changes[0]); err != nil {
				return err
			}
		}
		if len(changes) > 0 && changes[0].Tag == item.Tag {
			return nil
		}
		return visit(item)
	})
	return subdirs, cmp.Or(err, layers.ScanOf(changes)(unlessRemoval))
}

// descend queues the directories in one that has been checked. Its earlier ones, if they are at hand, tell which have changed.
func (s *stateFetcher) descend(d *dirRef, subdirs, before []layers.Item) {
	s.held[d.id] = true
	for _, i := range subdirs {
		child := dirRef{id: state.EntryID(i.Record[layers.DirValueAt:]), hash: format.Hash(i.Record[1:]), root: d.root, path: append(slices.Clip(d.path), i.Tag)}
		if at, found := slices.BinarySearchFunc(before, i, layers.Item.Compare); found {
			child.isHeld = !bytes.HasPrefix(before[at].Record, i.Record[:layers.DirValueAt])
		}
		s.need(child)
	}
}

func (s *stateFetcher) beginLayer(y store.Layer) (w *store.LayerWriter, err error) {
	if s.above > 0 {
		err = s.db.Detach(y.Dir, s.above)
	}
	return &store.LayerWriter{Batch: s.batch, Layer: y}, err
}

func (s *stateFetcher) putLayer(y store.Layer, items layers.Scan) error {
	w, err := s.beginLayer(y)
	if err != nil {
		return err
	}
	err = items(func(item layers.Item) error {
		w.Add(item.Tag, item.Record)
		return s.commitIfFull(s.batch)
	})
	if err != nil {
		return err
	}
	w.Flush()
	return s.commitIfFull(s.batch)
}

// hideIfGone gives an empty layer to a directory that had children before the state, and has none in it.
func (s *stateFetcher) hideIfGone(dir format.Stamp) error {
	if s.held[dir] {
		return nil
	}
	_, before, err := s.db.ScanDir(dir, s.head.Size)
	if err != nil || before.IsEmpty() {
		return err
	}
	return s.putLayer(store.Layer{Dir: dir, Size: s.head.Size, Full: true}, layers.ScanOf(nil))
}
