package catchup

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/server/ledger/apply"
	"forkguard.dev/forkguard/internal/server/ledger/epoch"
	"forkguard.dev/forkguard/internal/server/ledger/store"
	"forkguard.dev/forkguard/internal/server/ledger/tree"
)

// In this file, the horizon is where warm history begins. What is cold counts as expired.

// Backfill asks the sources once for all that is wanted, and keeps whatever they give. It runs beside everything
// but CatchUp and itself. It calls fetched once it has stored what they gave, before the long work of replaying that.
// What nobody gives is no error: it stays in the ledger's Lack.
func (tk *Taker) Backfill(from Fetch, fetched func()) error {
	f := tk.newFetcher(from)
	bases := tk.history.SavedBases()
	for _, size := range tk.history.Lack().Bases {
		if err := f.fetchOldState(size); err != nil && !errors.Is(err, ErrNotGiven) {
			return err
		}
	}
	for _, s := range tk.db.Wanted().Epochs {
		if err := f.fetchEpochs(s); err != nil {
			return err
		}
	}
	fetched()
	if err := f.replayToBases(); err != nil {
		return err
	}
	if err := cmp.Or(f.replayAll(), f.forgetExpired()); err != nil {
		return err
	}
	tk.db.SetSought(!f.unanswered && (tk.db.Sought() || tk.history.Lack().IsZero() || f.stillRetains(bases)))
	return nil
}

// stillRetains reports whether the sources had to keep all that follows from some states when they answered.
// They prune by a horizon that this ledger may not have heard of, or not have saved.
func (f *fetcher) stillRetains(bases []uint64) bool {
	if f.Freshen != nil && f.Freshen() != nil {
		return false
	}
	limits := f.history.Limits()
	return slices.Equal(bases, limits.Bases(f.history.Tip().State.Policy))
}

// fetchOldState makes a checkpoint of a state that an unreplayed span passes through.
func (f *fetcher) fetchOldState(size uint64) error {
	f.db.Reshaping.Lock()
	defer f.db.Reshaping.Unlock()
	head := f.history.Head(size)
	header, err := f.fetchHeader(head)
	if err != nil {
		return err
	}
	return f.fetchState(head, &header, func(b *store.Batch, vector format.Vector) error {
		w := *f.db.Wanted()
		before, _ := w.Unreplayed.From(size)
		if err := f.indexStored(b, epoch.Span{From: before.From, To: size}, vector); err != nil {
			return err
		}
		w.Unreplayed = w.Unreplayed.Without(epoch.Span{From: size, To: size})
		return f.db.CommitWanted(b, w)
	})
}

// indexStored is PutOwed for those epochs of a span that have been fetched.
func (f *fetcher) indexStored(b *store.Batch, s epoch.Span, vector format.Vector) error {
	it, err := store.NewScanIterator(f.db.Pebble, &pebble.IterOptions{LowerBound: store.Key(store.KeyCounted, s.From), UpperBound: store.Key(store.KeyCounted, s.To)})
	if err != nil {
		return err
	}
	for it.First(); it.Valid() && err == nil; it.Next() {
		var counted []format.Counted
		err = codec.Decode(bytes.Clone(it.Value()), epoch.CountedList(&counted))
		b.PutOwed(store.LastNumber(it.Key()), counted, vector)
	}
	return cmp.Or(err, it.Close())
}

// fetchEpochs stores those of a wanted span that any source gives.
func (f *fetcher) fetchEpochs(s epoch.Span) error {
	head := f.history.Head(s.To)
	for s.From < s.To {
		horizon := f.history.SavedWarmFrom()
		r, err := f.fetchRun(s, head, horizon)
		if err == nil {
			err = f.storeRun(r, horizon)
		}
		if err != nil {
			return err
		}
		s.From = r.To
	}
	return nil
}

func (f *fetcher) storeRun(r *run, horizon uint64) error {
	if err := f.Pace.Wait(); err != nil {
		return err
	}
	f.db.Reshaping.Lock()
	defer f.db.Reshaping.Unlock()
	b := f.db.NewBatch()
	defer b.Close()
	var (
		stored     epoch.Spans
		checkpoint uint64 // the first after the epoch
		vector     format.Vector
		err        error
	)
	for _, e := range r.inOrder() {
		if checkpoint < e.Size() {
			if checkpoint, vector, err = f.db.VectorFrom(e.Size()); err != nil {
				return err
			}
		}
		b.PutEpoch(e)
		b.PutOwed(e.Header.Number, e.Counted, vector)
		if last := len(stored) - 1; last >= 0 && stored[last].To == e.Header.Number {
			stored[last].To++
		} else {
			stored = append(stored, epoch.Span{From: e.Header.Number, To: e.Size()})
		}
	}
	if r.settled && r.From < horizon {
		stored = append(stored, epoch.Span{From: r.From, To: min(r.To, horizon)})
	}
	if len(r.epochs) > 0 { // what was called lost may follow from these
		f.db.SetSought(false)
	}
	w := *f.db.Wanted()
	for _, s := range stored {
		w.Epochs = w.Epochs.Without(s)
	}
	return f.db.CommitWanted(b, w)
}

// replayToBases makes those that no source gave from the epochs before them, if those are here.
// That is so if the horizon has risen since they were fetched.
func (f *fetcher) replayToBases() error {
	for _, size := range f.history.Lack().Bases {
		s, _ := f.db.Wanted().Unreplayed.From(size)
		stored, err := f.canReplay(epoch.Span{From: s.From, To: size})
		if err == nil && stored {
			err = f.replay(epoch.Span{From: s.From, To: size}, s.To)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// canReplay reports whether the ledger has all of a span that may have expired, and the checkpoint before it.
func (f *fetcher) canReplay(s epoch.Span) (bool, error) {
	checkpoint, err := f.db.CheckpointFrom(s.From)
	if err != nil || checkpoint != s.From || f.db.Wanted().Epochs.Overlap(s) {
		return false, err
	}
	for number := s.From; number < s.To; number++ {
		if _, err := f.db.ReadHeader(number); errors.Is(err, pebble.ErrNotFound) {
			return false, nil
		} else if err != nil {
			return false, err
		}
	}
	return true, nil
}

// replayAll makes checkpoints wherever retained epochs go on from a state. Beyond one that is lacking,
// it fetches the first state that a source can give, and goes on from there.
func (f *fetcher) replayAll() error {
	for at := uint64(0); ; {
		horizon := f.history.SavedWarmFrom()
		w := f.db.Wanted()
		s, found := w.Unreplayed.From(max(at, horizon))
		if !found {
			return nil
		}
		// A horizon inside the span is a state that nobody has given, or it has risen since.
		stuck := epoch.Span{From: horizon, To: horizon}
		if s.From >= horizon {
			stuck, found = w.Epochs.From(s.From)
			if !found {
				stuck.From = math.MaxUint64
			}
		}
		var err error
		if s.From >= horizon && s.From < stuck.From {
			err = f.replay(epoch.Span{From: s.From, To: min(s.To, stuck.From)}, s.To)
		} else {
			at, err = f.fetchStateAfter(stuck.To, s.To)
		}
		if err != nil {
			return err
		}
	}
}

// fetchStateAfter makes a checkpoint of at least a size, as early as it can, and returns that size.
// If there is none before the next checkpoint, it returns that one's.
func (f *fetcher) fetchStateAfter(size, next uint64) (uint64, error) {
	for step := uint64(1); size < next; step *= 4 { // what spoils one state often spoils those just after it
		err := f.fetchOldState(size)
		if !errors.Is(err, ErrNotGiven) {
			return size, err
		}
		size, err = f.firstCheckpointGiven(epoch.Span{From: size + step, To: next})
		if err != nil {
			return 0, err
		}
	}
	return next, nil
}

// firstCheckpointGiven returns the least size in a span at which a source has a checkpoint, or the span's end.
func (f *fetcher) firstCheckpointGiven(sizes epoch.Span) (uint64, error) {
	request := &Request{Piece: PieceCheckpoint, Span: sizes}
	err := f.ask(request, func(k, value []byte) error {
		var size uint64
		if k[0] == answerValue && codec.Decode(value, store.Integer(&size)) == nil && (epoch.Spans{request.Span}).Has(size) {
			request.Span.To = size
		}
		return nil
	}, func() bool { return request.Span.To <= sizes.From })
	if errors.Is(err, ErrNotGiven) {
		err = nil
	}
	return request.Span.To, err
}

// replay applies stored epochs to the checkpoint before them, in a second tree, and makes
// more checkpoints on the way and at the end. next is the size of the one that is there already.
func (f *fetcher) replay(s epoch.Span, next uint64) error {
	f.detached = map[format.Stamp]uint64{}
	disk := diskOnlyOf(f.db, f.history, f.past)
	second := tree.New(disk.db)
	writer := apply.NewWriter(disk.db, disk.history, second)
	defer second.Drop(tree.Past)
	header, err := f.past.Header(s.From - 1)
	if err != nil {
		return err
	}
	saved := &epoch.Epoch{Header: header}
	policy, err := f.history.Policy(&header)
	if err == nil {
		err = second.Load(saved, policy, tree.Past)
	}
	if err != nil {
		return fmt.Errorf("loading the state at epoch %d: %w", s.From, err)
	}
	var epochs []*epoch.Epoch
	var unsaved unsavedWork
	for tip := saved; tip.Size() < s.To; {
		e, err := f.db.ReadEpoch(tip.Size())
		if err == nil {
			err = writer.ApplyAgain(tip, e)
		}
		if err != nil {
			return err
		}
		second.Tries.Reclaim(saved.Version)
		tip = e
		epochs = append(epochs, e)
		if !unsaved.add(e) && tip.Size() < s.To {
			continue
		}
		if err := f.saveReplayed(second, saved, epochs, next); err != nil {
			return err
		}
		if tip.Size() < s.To {
			second.Freeze()
			second.Flush(tip.Size())
		}
		saved = tip
		epochs = nil
	}
	return nil
}

// saveReplayed makes a checkpoint of the epochs that a second tree has got since its last.
func (f *fetcher) saveReplayed(second *tree.Tree, from *epoch.Epoch, epochs []*epoch.Epoch, next uint64) error {
	if err := f.Pace.Wait(); err != nil {
		return err
	}
	f.db.Reshaping.Lock()
	defer f.db.Reshaping.Unlock()
	below, belowErr := f.db.CheckpointFrom(from.Size())
	above, aboveErr := f.db.CheckpointFrom(next) // which may have expired itself
	if err := cmp.Or(belowErr, aboveErr); err != nil || below != from.Size() {
		return cmp.Or(err, errors.New("the epochs have expired while they were replayed"))
	}
	b := f.db.NewBatch()
	defer b.Close()
	to := epochs[len(epochs)-1]
	b.PutPlaces(epochs, to.Size())
	if to.Size() >= next {
		if err := b.PutUndo(from, epochs); err != nil {
			return err
		}
	} else {
		b.PutCheckpoint(to.Size(), to.State.Vector, to.State.Tally)
		changed, err := b.PutChanges(from, epochs, second.Usages)
		for dir := range changed {
			if f.detached[dir] != above {
				f.detached[dir] = above
				err = cmp.Or(err, f.db.Detach(dir, above))
			}
		}
		if err != nil {
			return err
		}
		second.Usages.Update(changed)
	}
	w := *f.db.Wanted()
	w.Unreplayed = w.Unreplayed.Without(epoch.Span{From: from.Size(), To: to.Size()})
	return f.db.CommitWanted(b, w)
}

// forgetExpired drops the unreplayed spans in which no state is retained.
func (f *fetcher) forgetExpired() error {
	f.db.Reshaping.Lock()
	defer f.db.Reshaping.Unlock()
	horizon := f.history.SavedWarmFrom()
	bases := f.history.Lack().Bases
	w := *f.db.Wanted()
	w.Unreplayed = slices.DeleteFunc(slices.Clone(w.Unreplayed), func(s epoch.Span) bool {
		return s.To <= horizon && !slices.ContainsFunc(bases, epoch.Spans{s}.PassThrough)
	})
	b := f.db.NewBatch()
	defer b.Close()
	return f.db.CommitWanted(b, w)
}
