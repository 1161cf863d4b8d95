package catchup

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"math"

	"github.com/cockroachdb/pebble/v2"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/proof"
	"forkguard.dev/forkguard/internal/core/state"
	"forkguard.dev/forkguard/internal/server/ledger/epoch"
	"forkguard.dev/forkguard/internal/server/ledger/store"
)

// A ledger catches up in its own folder, in one of two ways. It follows: it replays the epochs that it has missed.
// Or it leaps: it takes the state at the target as its next checkpoint, and the epochs in between are then wanted.

// ErrOtherHistory means that a ledger's history is proved not to lead to a target.
var ErrOtherHistory = errors.New("this ledger is from another history")

// maxFollowed is how many epochs a node replays before it serves: a minute and a half of a busy cluster.
const maxFollowed = 1 << 16

// CatchUp brings the ledger to a target. Nothing else may use it meanwhile. If it has leapt, it can only
// be closed, and is at the target once it has been opened again. After an error it may be Partial.
func (tk *Taker) CatchUp(t *store.Target, from Fetch) (leapt bool, err error) {
	f := tk.newFetcher(from)
	size := tk.history.Tip().Size()
	if size > t.Head.Size {
		return false, tk.checkAhead(t)
	}
	if err := f.checkpoint(); err != nil {
		return false, err
	}
	if err := f.fetchSpine(t.Head); err != nil {
		return false, err
	}
	// A new ledger leaps, so that its node serves soon. So does one whose next epochs have expired.
	isNear := size > 1 && size >= t.Limits.Horizon && t.Head.Size-size <= maxFollowed
	if isNear || size == t.Head.Size {
		if err := f.follow(t); !errors.Is(err, ErrNotGiven) {
			return false, err
		}
	}
	err = f.leap(t)
	return err == nil, err
}

// checkAhead is CatchUp for a target that has fewer epochs than the ledger.
func (tk *Taker) checkAhead(t *store.Target) error {
	holds := tk.history.Contains(t.Head)
	switch {
	case tk.db.Err() != nil:
		return tk.db.Err()
	case !holds:
		return ErrOtherHistory
	case tk.history.Partial():
		return errors.New("this ledger is beyond that checkpoint, and needs a later one")
	case tk.history.Durable() < t.Index(): // with more entries, its history would be no shorter
		return ErrOtherHistory
	}
	return nil
}

// LeapTowards has a new ledger take the state at a target, or else the first warm one. It reports whether it has arrived.
// If not, the ledger must be opened again for FollowTo.
func (tk *Taker) LeapTowards(t *store.Target, from Fetch) (arrived bool, err error) {
	f := tk.newFetcher(from)
	if err := f.fetchSpine(t.Head); err != nil || t.Head.Size == 1 {
		return false, err
	}
	if err := f.leap(t); !errors.Is(err, ErrNotGiven) {
		return err == nil, err
	}
	if t.Limits.WarmFrom() == 1 {
		return false, nil
	}
	err = f.leap(&store.Target{Head: diskOnlyOf(f.db, f.history, f.past).history.Head(t.Limits.WarmFrom()), Limits: t.Limits, Partial: true})
	if errors.Is(err, ErrNotGiven) && t.Limits.Horizon <= 1 {
		return false, nil
	}
	return false, err
}

// FollowTo replays the rest of the way after LeapTowards.
func (tk *Taker) FollowTo(t *store.Target, from Fetch) error { return tk.newFetcher(from).follow(t) }

func (f *fetcher) checkpoint() error { return f.saver.Checkpoint(f.Pace.Wait) }

// fetchSpine stores what every ledger must have of the epochs up to a head, amendments aside: their hashes and
// their grants. Those are true of the history whether or not the ledger gets there.
func (f *fetcher) fetchSpine(head format.Head) error {
	line := f.history.Frontier(f.history.Tip().Size())
	if err := cmp.Or(f.db.Err(), f.checkPrefix(line, head)); err != nil || line.Size == head.Size {
		return err
	}
	missed := epoch.Span{From: line.Size, To: head.Size}
	for line.Size < head.Size {
		if err := f.fetchLeaves(&line, head); err != nil {
			return fmt.Errorf("the hash of epoch %d: %w", line.Size, err)
		}
	}
	last, err := f.fetchHeader(head)
	if err != nil || last.Policy == f.history.Tip().Header.Policy {
		return err
	}
	if err := f.fetchGrants(missed, head); err != nil {
		return fmt.Errorf("the grants of keys: %w", err)
	}
	return nil
}

// checkPrefix fails with ErrOtherHistory if a head's history does not begin with a line.
func (f *fetcher) checkPrefix(line format.Frontier, head format.Head) error {
	then := head
	if line.Size < head.Size {
		err := f.askValue(&Request{Piece: PiecePrefix, head: head, Span: epoch.Span{From: line.Size, To: head.Size}}, func(value []byte) bool {
			var p proof.Consistency
			valid := codec.Decode(value, &p) == nil && p.Size == line.Size && p.Of(head)
			then = p.Head()
			return valid
		})
		if err != nil {
			return fmt.Errorf("proof of the head at size %d: %w", head.Size, err)
		}
	}
	if then != line.Head() {
		return ErrOtherHistory
	}
	return nil
}

// fetchLeaves extends a line by some epochs towards a head, and stores the subtrees that they complete.
// If no source can prove the next leaves, it takes them unproven, and has them proved along with later ones.
func (f *fetcher) fetchLeaves(line *format.Frontier, head format.Head) error {
	const leafSize = len(format.Hash{})
	b := f.db.NewBatch()
	defer b.Close()
	var (
		after             []format.Hash
		unproven, offered []byte
	)
	from := line.Size
	visit := func(k, value []byte) error {
		switch k[0] {
		case answerProof:
			return codec.Decode(value, hashList(&after))
		case answerUnproven:
			if whole := len(value) - len(value)%leafSize; whole > len(offered) {
				offered = bytes.Clone(value[:whole])
			}
		case answerValue:
			longer := b.PutLeaves(b.PutLeaves(*line, unproven), value)
			if !longer.Reaches(head, after) {
				b.Reset()
				return errForeign
			}
			*line = longer
		}
		return nil
	}
	for {
		asked := epoch.Span{From: from + uint64(len(unproven)/leafSize), To: head.Size}
		err := f.ask(&Request{Piece: PieceLeaves, head: head, Span: asked}, visit, func() bool { return line.Size > from })
		if err == nil {
			return b.Commit(pebble.NoSync)
		}
		if !errors.Is(err, ErrNotGiven) || len(offered) == 0 || asked.From >= asked.To {
			return err
		}
		unproven = append(unproven, offered...)
		offered = nil
	}
}

func (f *fetcher) fetchGrants(missed epoch.Span, head format.Head) error {
	b := f.db.NewBatch()
	defer b.Close()
	request := &Request{Piece: PieceGrants, head: head, Span: missed}
	whole := false
	visit := func(k, value []byte) error {
		whole = k[0] == answerWhole
		if k[0] != store.KeyGrant {
			return nil
		}
		request.after = bytes.Clone(k)
		b.Set(k, value, nil)
		return f.commitIfFull(b)
	}
	for { // each source gives them up to its next damage
		before := request.after
		err := f.ask(request, visit, func() bool { return whole })
		if err == nil {
			return b.Commit(pebble.NoSync)
		}
		if !errors.Is(err, ErrNotGiven) || bytes.Equal(before, request.after) {
			return err
		}
	}
}

func (f *fetcher) commitIfFull(b *store.Batch) error {
	if b.Len() <= runBytes {
		return nil
	}
	if err := f.Pace.Wait(); err != nil {
		return err
	}
	defer b.Reset()
	return b.Commit(pebble.NoSync)
}

// follow replays the epochs up to a target, whose spine has been fetched. It keeps what it has done if it fails.
func (f *fetcher) follow(t *store.Target) error {
	var unsaved unsavedWork
	for f.history.Tip().Size() < t.Head.Size {
		r, err := f.fetchRun(epoch.Span{From: f.history.Tip().Size(), To: t.Head.Size}, t.Head, 0)
		if err != nil {
			return err
		}
		for number := r.From; number < r.To; number++ {
			e := r.epochs[number]
			if e == nil {
				return cmp.Or(f.saveFollowed(), fmt.Errorf("epoch %d: %w", number, ErrNotGiven))
			}
			if err := f.writer.Follow(e); err != nil {
				return err
			}
			if !unsaved.add(e) {
				continue
			}
			if err := f.saveFollowed(); err != nil {
				return err
			}
		}
	}
	f.writer.Adopt(t)
	return f.saveFollowed()
}

// saveFollowed makes a checkpoint, and keeps only the tip in memory, as after Open. Epochs that
// were not made from the log lack what sessions expect of recent ones.
func (f *fetcher) saveFollowed() error {
	if err := f.checkpoint(); err != nil {
		return err
	}
	f.history.KeepOnlyTip()
	return nil
}

// leap makes the state at a target, whose spine has been fetched, the next checkpoint on disk.
func (f *fetcher) leap(t *store.Target) error {
	f.db.Reshaping.Lock()
	defer f.db.Reshaping.Unlock()
	header, err := f.fetchHeader(t.Head)
	if err != nil {
		return err
	}
	policy := f.history.Tip().State.Policy
	amendments, err := f.fetchAmendments(policy, header.Policy, t.Head)
	if err != nil {
		return fmt.Errorf("the amendments: %w", err)
	}
	return f.fetchState(t.Head, &header, func(b *store.Batch, _ format.Vector) error {
		for i := range amendments {
			b.Put(store.Key(store.KeyAmendment, amendments[i].Number), &amendments[i])
		}
		missed := epoch.Span{From: f.history.Saved(), To: t.Head.Size}
		w := f.db.Wanted()
		b.Put(store.Key(store.KeyWanted), &store.Wanted{Epochs: w.Epochs.Plus(missed), Unreplayed: w.Unreplayed.Plus(missed)})
		return b.CommitTarget(t, policy.FS, f.saver.LastBookmark())
	})
}

// fetchAmendments returns those that lead from a policy to the one with a hash.
func (f *fetcher) fetchAmendments(from *state.Policy, to format.Hash, head format.Head) (amendments []format.Amendment, err error) {
	last := from.Hash
	request := &Request{Piece: PieceAmendments, head: head, Span: epoch.Span{From: from.Number + 1, To: math.MaxUint64}}
	take := func(a format.Amendment) {
		amendments = append(amendments, a)
		last = a.Hash()
		request.Span.From++
	}
	visit := func(k, value []byte) error {
		if k[0] != store.KeyAmendment || last == to {
			return nil
		}
		var a format.Amendment
		if codec.Decode(bytes.Clone(value), &a) != nil || a.Prev != last {
			return errForeign
		}
		take(a)
		return nil
	}
	for last != to {
		before := last
		err := f.ask(request, visit, func() bool { return last == to })
		if errors.Is(err, ErrNotGiven) && last == before && f.SpareAmendments != nil {
			for a := range f.SpareAmendments {
				if a.Prev == last && last != to {
					take(a)
				}
			}
		}
		if err != nil && (!errors.Is(err, ErrNotGiven) || last == before) {
			return nil, err
		}
	}
	return amendments, nil
}
