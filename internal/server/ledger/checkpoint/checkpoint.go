package checkpoint

import (
	"cmp"
	"math/bits"
	"sync"

	"forkguard.dev/forkguard/internal/server/ledger/apply"
	"forkguard.dev/forkguard/internal/server/ledger/epoch"
	"forkguard.dev/forkguard/internal/server/ledger/store"
	"forkguard.dev/forkguard/internal/server/ledger/tip"
	"forkguard.dev/forkguard/internal/server/ledger/tree"
)

// A Saver writes a ledger's checkpoints. It is safe for concurrent use.
type Saver struct {
	db        *store.DB
	history   *tip.History
	tree      *tree.Tree
	writer    *apply.Writer
	ageCaches []func()

	saving   sync.Mutex // held for the whole of a checkpoint
	bookmark uint64     // the size in the bookmark on disk, or 0 if there is none
}

// NewSaver returns one that calls ageCaches before each checkpoint.
func NewSaver(db *store.DB, history *tip.History, tree *tree.Tree, writer *apply.Writer, ageCaches ...func()) *Saver {
	return &Saver{db: db, history: history, tree: tree, writer: writer, ageCaches: ageCaches}
}

// Checkpoint writes all that was applied since the last one. It first calls
// sync, which makes durable whatever else came from those entries of the log.
func (s *Saver) Checkpoint(sync func() error) (err error) {
	s.saving.Lock()
	defer s.saving.Unlock()
	for _, age := range s.ageCaches {
		age()
	}
	var p *tip.Pending
	s.writer.BetweenEntries(func(owners epoch.PinTable) {
		s.tree.Freeze()
		p = s.history.ToSave(owners)
	})
	from, to, epochs := p.From, p.To, p.Epochs
	size := to.Size()
	if p.IsIdle {
		s.tree.Flush(size)
		return nil
	}
	b := s.db.NewBatch()
	defer b.Close()
	b.SpillTo = s.db.Pebble
	defer func() {
		if err == nil || !b.HasSpilled {
			return
		}
		if stays := s.db.DropUnfinishedState(store.KeySpilled); stays != nil {
			err = s.db.Fail(stays) // Open tries again, before anything is built on those layers
		}
	}()
	for _, e := range epochs {
		b.PutEpoch(e)
	}
	b.PutPlaces(epochs, size)
	for i, a := range s.history.Amendments(from.State.Policy.Number+1, to.State.Policy.Number+1) {
		b.Put(store.Key(store.KeyAmendment, from.State.Policy.Number+1+uint64(i)), &a)
	}
	for level := range bits.Len64(size) {
		for index := from.Size() >> level; index < size>>level; index++ {
			b.Put(store.Key(store.KeySubtree, uint64(level), index), &s.history.ConsistencyPath(index<<level, (index+1)<<level)[0])
		}
	}
	b.PutCheckpoint(size, to.State.Vector, to.State.Tally)
	tallies, err := b.PutChanges(from, epochs, s.tree.Usages)
	if err = cmp.Or(err, sync(), s.db.Err(), s.tree.Tries.Err()); err != nil {
		return err
	}
	if err := b.CommitTarget(p.Target, to.State.Policy.FS, s.bookmark); err != nil {
		return err
	}
	s.tree.Usages.Update(tallies)
	s.tree.Flush(size)
	s.bookmark = size
	s.history.MarkSaved(p)
	return nil
}

// LastBookmark returns the size in the one on disk, or 0 if there is none. No checkpoint may be under way.
func (s *Saver) LastBookmark() uint64 { return s.bookmark }

// LoadBookmark is called before the first checkpoint. It fails if earlier ones are missing.
func (s *Saver) LoadBookmark() (err error) {
	s.bookmark, err = s.db.ReadBookmark()
	return err
}

// MakeRoom has the tree flushed, by way of a checkpoint, and waits until that has ended. The goroutine that
// applies calls it when updates outrun the flushes. If it fails, no epoch is Unflushed until one has succeeded.
func (s *Saver) MakeRoom(checkpoint func() error) {
	s.tree.DemandFlush(true)
	defer s.tree.DemandFlush(false)
	err := checkpoint()
	s.saving.Lock() // so that no other flush starts
	defer s.saving.Unlock()
	s.tree.AwaitFlush(err != nil)
}
