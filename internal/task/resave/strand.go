package resave

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"forkguard.dev/forkguard/internal/device/fault"
)

var errUnrecorded = errors.New("this device's record lacks changes that came before it, so the result might be a state that it never had")

// A strand is the updates that the device saved in one generation. Those of a later one knew nothing of them.
type strand struct {
	*run
	updates   []*update
	keys      map[changeKey]bool // of the updates
	stretches []stretch
	tree      *tree // as it was last saved again, or nil
}

func strandsOf(list []CutOff) (strands [][]*update) {
	var updates []*update
	gaps := 0
	for i := range list {
		x := &list[i]
		if i > 0 && x.madeIn != list[i-1].madeIn {
			strands, updates, gaps = append(strands, updates), nil, 0
		}
		if len(updates) == 0 || x.updateKey() != list[i-1].updateKey() {
			updates = append(updates, new(update))
		}
		if x.afterGap {
			gaps++
		}
		x.update, x.gaps = len(updates)-1, gaps
		updates[x.update].changes = append(updates[x.update].changes, x)
	}
	return append(strands, updates)
}

// saveAgain saves as much as it may, and reports whether anything is left.
func (s *strand) saveAgain(ctx context.Context) (isAnyLeft bool, _ error) {
	if err := s.passSurvivors(ctx); err != nil {
		return false, err
	}
	if err := s.survey(ctx); err != nil {
		return false, err
	}
	if err := s.saveBatches(ctx); err != nil {
		return false, err
	}
	var first *CutOff
	for _, u := range s.updates {
		first = cmp.Or(first, u.blamed)
	}
	for _, u := range s.updates {
		for i := 0; u.isHeld && i < len(u.changes); i++ {
			why := u.stuck
			if x := u.changes[i]; x != u.blamed {
				cause := cmp.Or(u.blamed, first)
				why = fmt.Errorf("%w, such as the %s of %s", ErrHeldBack, cause.Op, cause.Path)
			}
			s.Report(u.changes[i], Outcome{Left: why})
		}
	}
	return first != nil, nil
}

// ErrHeldBack is why a change is left that has nothing wrong with it.
var ErrHeldBack = errors.New("it waits for a change that cannot be saved again")

// passSurvivors ends the first updates if the chosen history has them after all. A save counts
// as cut off if the head that acknowledged it was, and that head may be a little later than the save.
func (s *strand) passSurvivors(ctx context.Context) error {
	count := 0
	for i, u := range s.updates {
		s.keys[u.changes[0].updateKey()] = true
		u.hasLeft = s.progress.hasEnded(u.changes[0])
		for j := 0; j < len(u.changes) && !u.hasLeft; j++ {
			isThere, err := s.past.survived(ctx, u.changes[j])
			if err != nil {
				return err
			}
			if isThere {
				count = i + 1
			}
		}
	}
	if survivors := slices.DeleteFunc(slices.Clone(s.updates[:count]), func(u *update) bool { return u.hasLeft }); len(survivors) > 0 {
		if err := s.record(step{kind: survived, updates: keysOf(survivors)}); err != nil {
			return err
		}
		s.finish(survivors, nil)
	}
	for _, u := range s.updates {
		if key := u.changes[0].updateKey(); s.progress.ended[key] == survived {
			s.past.survivors[key.stamp] = true
			u.changes = nil
		}
	}
	return nil
}

func keysOf(updates []*update) (keys []changeKey) {
	for _, u := range updates {
		keys = append(keys, u.changes[0].updateKey())
	}
	return keys
}

// finish reports the changes of some updates that have left the list.
func (s *strand) finish(updates []*update, outcomes map[*CutOff]*Outcome) {
	for _, u := range updates {
		u.hasLeft = true
		for _, x := range u.changes {
			out := *cmp.Or(outcomes[x], new(Outcome))
			out.At = cmp.Or(out.At, x.target())
			s.Report(x, out)
		}
	}
}

func (s *strand) changes(yield func(*CutOff) bool) {
	for _, u := range s.updates {
		for _, x := range u.changes {
			if !yield(x) {
				return
			}
		}
	}
}

// survey plays all the changes, to find the stretches and the updates that are stuck.
func (s *strand) survey(ctx context.Context) error {
	policy, err := s.FreshPolicy(ctx)
	if err != nil {
		return err
	}
	t := newTree(ctx, s.past)
	t.notes = newTimeline()
	for x := range s.changes {
		x.isPurged = hasLostKey(&x.change) || x.change.Ref.Levels > 0 && policy.IsPurged(x.change.Ref.Root)
		if x.afterWideGap && !s.SkipStuck {
			s.updates[x.update].stick(x, errUnrecorded)
		}
		t.play(x)
		s.Progress()
	}
	if t.err != nil {
		return t.err
	}
	s.stretches = t.notes.finish()
	final := map[*CutOff]finalFile{}
	t.root.eachTouched("/", func(name string, n *node) {
		if n.write != nil {
			final[n.write] = finalFile{n, append(final[n.write].paths, name)}
		}
	})
	if err := s.surveyReaders(ctx, policy, t.notes, final); err != nil {
		return err
	}
	return s.surveyContents(ctx, t.notes, final)
}

// A finalFile is one whose contents the device had in the end.
type finalFile struct {
	*node
	paths []string
}

// attempts is how often a batch is merged while others keep changing its paths.
const attempts = 8

// saveBatches merges one state after another. If the servers refuse one, it tries an earlier state, until it has found the update to blame.
func (s *strand) saveBatches(ctx context.Context) error {
	pending := s.choose()
	for limit, conflicts := s.Batch, 0; len(pending) > 0; {
		batch, canShrink := nextBatch(pending, limit)
		if s.DryRun && limit == s.Batch { // nothing is saved for a second batch to meet
			batch, canShrink = nextBatch(pending, never)
		}
		blamed, err := s.save(ctx, batch, canShrink)
		isRace := errors.Is(err, fault.ErrConflict) || errors.Is(err, fault.ErrExist) || errors.Is(err, fault.ErrNotExist) || errors.Is(err, fault.ErrNotEmpty)
		switch {
		case err == nil:
			pending, limit, conflicts = pending[len(batch):], min(2*limit+1, s.Batch), 0
		case endsRun(ctx, err):
			return err
		case isRace && conflicts < attempts:
			conflicts++
		case canShrink:
			limit = min(limit, countChanges(batch)) / 2
		case err == errSeveralUpdates:
			limit = min(limit, countChanges(batch)/2)
		default:
			if blamed == nil || !slices.Contains(batch, s.updates[blamed.update]) {
				blamed = batch[0].changes[0]
			}
			s.updates[blamed.update].stick(blamed, err)
			if pending, conflicts = s.choose(), 0; s.DryRun {
				limit = s.Batch
			}
		}
	}
	return nil
}

// choose returns the updates that are to be saved again.
func (s *strand) choose() []*update {
	hold(s.updates, s.stretches, s.SkipStuck)
	return slices.DeleteFunc(slices.Clone(s.updates), func(u *update) bool { return u.hasLeft || u.isHeld })
}

func countChanges(updates []*update) (changes int) {
	for _, u := range updates {
		changes += len(u.changes)
	}
	return changes
}

var errSeveralUpdates = errors.New("that takes several updates")

// save merges the state after a batch into the present tree. If that is refused, it may name the change that is to blame.
func (s *strand) save(ctx context.Context, batch []*update, canShrink bool) (*CutOff, error) {
	t := s.savedTree(ctx)
	s.tree = nil
	for _, u := range batch {
		for _, x := range u.changes {
			t.play(x)
		}
	}
	p := s.merge(ctx, t, batch)
	if p.err != nil {
		return p.blamed, p.err
	}
	blamed, err := s.apply(ctx, p.ops, keysOf(batch))
	if needsParts(err) && !canShrink {
		if err := s.checkRoom(ctx, p.ops); err != nil {
			return blamed, err
		}
		if tolerate(batch) {
			return nil, errSeveralUpdates
		}
		blamed, err = s.applyInParts(ctx, p.ops, keysOf(batch))
	}
	if err != nil {
		return blamed, err
	}
	t.settle()
	s.tree = t
	s.finish(batch, p.outcomes)
	return nil, s.removeBrief(ctx, p.brief)
}

func (s *strand) savedTree(ctx context.Context) *tree {
	if s.tree != nil {
		return s.tree
	}
	t := newTree(ctx, s.past)
	for x := range s.changes {
		if s.updates[x.update].hasLeft {
			t.play(x)
		}
	}
	t.settle()
	return t
}
