package ledger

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
	"forkguard.dev/forkguard/internal/rpc/wire"
)

// In this file, the horizon is where warm history begins. What is cold counts as expired.

// Backfill asks the sources once for all that is wanted, and keeps whatever they give. It runs beside everything
// but CatchUp and itself. It calls fetched once it has stored what they gave, before the long work of replaying that.
// What nobody gives is no error: it stays in the ledger's Lack.
func (tk *Taker) Backfill(from Fetch, fetched func()) error {
	f := tk.newFetcher(from)
	bases := tk.history.savedBases()
	for _, size := range tk.history.Lack().Bases {
		if err := f.fetchOldState(size); err != nil && !errors.Is(err, errNotGiven) {
			return err
		}
	}
	for _, s := range tk.db.whatIsWanted().epochs {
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
	tk.db.setSought(!f.unanswered && (tk.db.Sought() || tk.history.Lack().IsZero() || f.stillRetains(bases)))
	return nil
}

// stillRetains reports whether the sources had to keep all that follows from some states when they answered.
// They prune by a horizon that this ledger may not have heard of, or not have saved.
func (f *fetcher) stillRetains(bases []uint64) bool {
	if f.Freshen != nil && f.Freshen() != nil {
		return false
	}
	limits := f.history.Limits()
	return slices.Equal(bases, limits.bases(f.history.Tip().State.Policy))
}

// Wants reports whether Backfill has anything to do.
func (db *DB) Wants() bool {
	w := db.whatIsWanted()
	return len(w.epochs)+len(w.unreplayed) > 0
}

// fetchOldState makes a checkpoint of a state that an unreplayed span passes through.
func (f *fetcher) fetchOldState(size uint64) error {
	f.db.reshaping.Lock()
	defer f.db.reshaping.Unlock()
	head := f.history.Head(size)
	header, err := f.fetchHeader(head)
	if err != nil {
		return err
	}
	return f.fetchState(head, &header, func(b *batch, vector format.Vector) error {
		w := *f.db.whatIsWanted()
		before, _ := w.unreplayed.from(size)
		if err := f.indexStored(b, Span{before.From, size}, vector); err != nil {
			return err
		}
		w.unreplayed = w.unreplayed.without(Span{size, size})
		return f.db.commitWanted(b, w)
	})
}

// putOwed gives a record of its own to the place of each structure that its device may still ask about,
// at a checkpoint with a vector. No list has those, unless the epoch is replayed before it expires.
func (b *batch) putOwed(number uint64, counted []format.Counted, vector format.Vector) {
	for i := range counted {
		s := &counted[i].Structure
		if s.Job != nil || vector.At(s.Device.Slot())-s.Counter <= wire.MaxWindow {
			b.put(key(keyUnconfirmed, uint64(stampOf(s))), integer(&number))
		}
	}
}

// indexStored is putOwed for those epochs of a span that have been fetched.
func (f *fetcher) indexStored(b *batch, s Span, vector format.Vector) error {
	it, err := newScanIterator(f.db.Pebble, &pebble.IterOptions{LowerBound: key(keyCounted, s.From), UpperBound: key(keyCounted, s.To)})
	if err != nil {
		return err
	}
	for it.First(); it.Valid() && err == nil; it.Next() {
		var counted []format.Counted
		err = codec.Decode(bytes.Clone(it.Value()), countedList(&counted))
		b.putOwed(lastNumber(it.Key()), counted, vector)
	}
	return cmp.Or(err, it.Close())
}

// fetchEpochs stores those of a wanted span that any source gives.
func (f *fetcher) fetchEpochs(s Span) error {
	head := f.history.Head(s.To)
	for s.From < s.To {
		horizon := f.history.savedWarmFrom()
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
	if err := f.Pace.wait(); err != nil {
		return err
	}
	f.db.reshaping.Lock()
	defer f.db.reshaping.Unlock()
	b := f.db.newBatch()
	defer b.Close()
	var (
		stored     Spans
		checkpoint uint64 // the first after the epoch
		vector     format.Vector
		err        error
	)
	for _, e := range r.inOrder() {
		if checkpoint < e.Size() {
			if checkpoint, vector, err = f.db.vectorFrom(e.Size()); err != nil {
				return err
			}
		}
		b.putEpoch(e)
		b.putOwed(e.Header.Number, e.Counted, vector)
		if last := len(stored) - 1; last >= 0 && stored[last].To == e.Header.Number {
			stored[last].To++
		} else {
			stored = append(stored, Span{e.Header.Number, e.Size()})
		}
	}
	if r.settled && r.From < horizon {
		stored = append(stored, Span{r.From, min(r.To, horizon)})
	}
	if len(r.epochs) > 0 { // what was called lost may follow from these
		f.db.setSought(false)
	}
	w := *f.db.whatIsWanted()
	for _, s := range stored {
		w.epochs = w.epochs.without(s)
	}
	return f.db.commitWanted(b, w)
}

// vectorFrom returns the first checkpoint of at least a size, and its vector.
func (db *DB) vectorFrom(size uint64) (uint64, format.Vector, error) {
	size, err := db.checkpointFrom(size)
	if err != nil {
		return 0, format.Vector{}, err
	}
	return db.vectorBefore(size)
}

// replayToBases makes those that no source gave from the epochs before them, if those are here.
// That is so if the horizon has risen since they were fetched.
func (f *fetcher) replayToBases() error {
	for _, size := range f.history.Lack().Bases {
		s, _ := f.db.whatIsWanted().unreplayed.from(size)
		stored, err := f.canReplay(Span{s.From, size})
		if err == nil && stored {
			err = f.replay(Span{s.From, size}, s.To)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// canReplay reports whether the ledger has all of a span that may have expired, and the checkpoint before it.
func (f *fetcher) canReplay(s Span) (bool, error) {
	checkpoint, err := f.db.checkpointFrom(s.From)
	if err != nil || checkpoint != s.From || f.db.whatIsWanted().epochs.overlap(s) {
		return false, err
	}
	for number := s.From; number < s.To; number++ {
		if _, err := f.db.readHeader(number); errors.Is(err, pebble.ErrNotFound) {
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
		horizon := f.history.savedWarmFrom()
		w := f.db.whatIsWanted()
		s, found := w.unreplayed.from(max(at, horizon))
		if !found {
			return nil
		}
		// A horizon inside the span is a state that nobody has given, or it has risen since.
		stuck := Span{horizon, horizon}
		if s.From >= horizon {
			stuck, found = w.epochs.from(s.From)
			if !found {
				stuck.From = math.MaxUint64
			}
		}
		var err error
		if s.From >= horizon && s.From < stuck.From {
			err = f.replay(Span{s.From, min(s.To, stuck.From)}, s.To)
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
		if !errors.Is(err, errNotGiven) {
			return size, err
		}
		size, err = f.firstCheckpointGiven(Span{size + step, next})
		if err != nil {
			return 0, err
		}
	}
	return next, nil
}

// firstCheckpointGiven returns the least size in a span at which a source has a checkpoint, or the span's end.
func (f *fetcher) firstCheckpointGiven(sizes Span) (uint64, error) {
	request := &Request{piece: pieceCheckpoint, span: sizes}
	err := f.ask(request, func(k, value []byte) error {
		var size uint64
		if k[0] == answerValue && codec.Decode(value, integer(&size)) == nil && (Spans{request.span}).has(size) {
			request.span.To = size
		}
		return nil
	}, func() bool { return request.span.To <= sizes.From })
	if errors.Is(err, errNotGiven) {
		err = nil
	}
	return request.span.To, err
}

// replay applies stored epochs to the checkpoint before them, in a second tree, and makes
// more checkpoints on the way and at the end. next is the size of the one that is there already.
func (f *fetcher) replay(s Span, next uint64) error {
	f.detached = map[format.Stamp]uint64{}
	disk := diskOnlyOf(f.db, f.history, f.past)
	second := newTree(disk.db)
	writer := newWriter(disk.db, disk.history, second)
	defer second.dropTree(pastTree)
	header, err := f.past.Header(s.From - 1)
	if err != nil {
		return err
	}
	saved := &Epoch{Header: header}
	policy, err := f.history.Policy(&header)
	if err == nil {
		err = second.loadState(saved, policy, pastTree)
	}
	if err != nil {
		return fmt.Errorf("loading the state at epoch %d: %w", s.From, err)
	}
	var epochs []*Epoch
	var unsaved unsavedWork
	for tip := saved; tip.Size() < s.To; {
		e, err := f.db.readEpoch(tip.Size())
		if err == nil {
			err = writer.applyAgain(tip, e)
		}
		if err != nil {
			return err
		}
		second.tries.Reclaim(saved.version)
		tip = e
		epochs = append(epochs, e)
		if !unsaved.add(e) && tip.Size() < s.To {
			continue
		}
		if err := f.saveReplayed(second, saved, epochs, next); err != nil {
			return err
		}
		if tip.Size() < s.To {
			second.freezeTree()
			second.flushTree(tip.Size())
		}
		saved = tip
		epochs = nil
	}
	return nil
}

// saveReplayed makes a checkpoint of the epochs that a second tree has got since its last.
func (f *fetcher) saveReplayed(second *Tree, from *Epoch, epochs []*Epoch, next uint64) error {
	if err := f.Pace.wait(); err != nil {
		return err
	}
	f.db.reshaping.Lock()
	defer f.db.reshaping.Unlock()
	below, belowErr := f.db.checkpointFrom(from.Size())
	above, aboveErr := f.db.checkpointFrom(next) // which may have expired itself
	if err := cmp.Or(belowErr, aboveErr); err != nil || below != from.Size() {
		return cmp.Or(err, errors.New("the epochs have expired while they were replayed"))
	}
	b := f.db.newBatch()
	defer b.Close()
	to := epochs[len(epochs)-1]
	b.putPlaces(epochs, to.Size())
	if err := b.putUndo(from, epochs); err != nil {
		return err
	}
	if to.Size() < next {
		b.putCheckpoint(to.Size(), to.State.Vector, to.State.Tally)
		changed, err := b.putDirs(from.version, to.version, to.Size(), second.dirUsages)
		for dir := range changed {
			if f.detached[dir] != above {
				f.detached[dir] = above
				err = cmp.Or(err, f.db.detach(dir, above))
			}
		}
		if err != nil {
			return err
		}
		second.dirUsages.update(changed)
	}
	w := *f.db.whatIsWanted()
	w.unreplayed = w.unreplayed.without(Span{from.Size(), to.Size()})
	return f.db.commitWanted(b, w)
}

// forgetExpired drops the unreplayed spans in which no state is retained.
func (f *fetcher) forgetExpired() error {
	f.db.reshaping.Lock()
	defer f.db.reshaping.Unlock()
	horizon := f.history.savedWarmFrom()
	bases := f.history.Lack().Bases
	w := *f.db.whatIsWanted()
	w.unreplayed = slices.DeleteFunc(slices.Clone(w.unreplayed), func(s Span) bool {
		return s.To <= horizon && !slices.ContainsFunc(bases, Spans{s}.passThrough)
	})
	b := f.db.newBatch()
	defer b.Close()
	return f.db.commitWanted(b, w)
}
