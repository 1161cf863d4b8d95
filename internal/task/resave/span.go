package resave

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"path"
	"slices"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/device/fault"
)

// A rename frees no room, so under a quota a name that it has cleared may get neither its successor nor a copy of
// what it had. So there, the changes from a rename to the one that fills its name again, a span, are one update.

var (
	errNoRoomToRefill = fault.Because(fault.ErrOverQuota, "a quota has no room for what is to take its place")
	errNoRoomForSpan  = fault.Because(fault.ErrOverQuota, "a quota may have no room for all that is saved before its name is filled again")
	errNotOneUpdate   = errors.New("the changes cannot be one update")
)

// findSpans sets untilRefilled for each change.
func (r *resaver) findSpans(ctx context.Context, list []CutOff, earlier map[changeKey]step) error {
	filledBy := map[string]int{}          // for a path of the chosen head, the next change that gives it contents
	below := map[string]map[string]bool{} // those paths, by each directory above them and by themselves
	nextRename := len(list)               // that has a span
	for i := range slices.Backward(list) {
		x := &list[i]
		if earlier[x.key()].done || x.isGone || x.Op == "setattr" || x.Path == x.To {
			continue
		}
		if x.Op == "rename" || x.Op == "remove" {
			last := i
			for name := range below[x.Path] {
				last = max(last, filledBy[name])
			}
			if x.Op == "rename" && last > i {
				x.untilRefilled, nextRename = last-i, i
				delete(below, x.Path)
				delete(filledBy, x.Path)
			} else if nextRename <= last { // it would be in vain if that rename were left
				x.untilRefilled = last - i
			}
		}
		_, isFilledLater := filledBy[x.target()]
		if x.Op == "remove" || x.onlyClears() && isFilledLater {
			continue
		}
		was, err := r.chosen.entry(ctx, x.target())
		if err != nil {
			return fault.At(x.Op, x.Path, err)
		}
		r.progress()
		for name := x.target(); was != nil && name != "/"; name = path.Dir(name) {
			if below[name] == nil {
				below[name] = map[string]bool{}
			}
			below[name][x.target()] = true
			filledBy[x.target()] = i
		}
	}
	return nil
}

// spanOf returns the changes that go with the first of a list. It takes in the spans that begin among them.
func spanOf(list []CutOff) []CutOff {
	last := 0
	for i := 0; i <= last; i++ {
		last = max(last, i+list[i].untilRefilled)
	}
	return list[:last+1]
}

// resaveSpan takes the first change of a list with those that must go with it. It returns no
// results if there are none such, or if they are to be taken one by one, as when the first is to be left.
func (r *resaver) resaveSpan(ctx context.Context, list []CutOff, earlier map[changeKey]step) ([]result, error) {
	x := &list[0]
	if x.untilRefilled == 0 || r.refused[x.key()] != nil {
		return nil, nil
	}
	quotas, err := r.quotasAt(ctx, path.Dir(x.Path))
	if err == nil && len(quotas) == 0 {
		return nil, nil
	}
	span := spanOf(list)
	if err == nil {
		var results []result
		if results, err = r.resaveAtOnce(ctx, span, earlier); err == nil {
			return results, nil
		}
	}
	if err == errNotOneUpdate {
		err = r.checkRoomForAll(ctx, span, quotas)
	}
	if ctx.Err() != nil || endsRepeating(err) {
		return nil, cmp.Or(err, ctx.Err())
	}
	for i := range span {
		if y := &span[i]; y.untilRefilled > 0 && err != nil {
			r.refused[y.key()] = spanRefusal{err}
		}
		span[i].untilRefilled = 0
	}
	return nil, nil
}

// A spanRefusal is why a change is left with all that was to follow it at its paths.
type spanRefusal struct{ error }

func (e spanRefusal) Unwrap() error { return e.error }

// notePostponed keeps later changes off the paths of one whose span was refused, and of what was
// left because of that. Otherwise they would go beside those names, and a run with room could not finish the sequence.
func (r *resaver) notePostponed(x *CutOff, refusal error) {
	if errors.As(refusal, new(spanRefusal)) || refusal == errAfter && len(r.postponed) > 0 && x.Op != "setattr" {
		r.postponed[x.Path] = true
		r.postponed[x.target()] = true
	}
}

// resaveAtOnce stages a span and saves it. If the servers refuse one change, it tries again with that one left.
func (r *resaver) resaveAtOnce(ctx context.Context, span []CutOff, earlier map[changeKey]step) (_ []result, err error) {
	for range attempts {
		var t *trial
		if t, err = r.stage(ctx, span, earlier); err != nil || len(t.results) == 0 {
			return nil, err
		}
		var first format.Stamp
		if first, err = r.commit(ctx, t, &span[0], earlier[span[0].key()]); err == nil {
			r.takeOver(t, first)
			return t.results, r.steps.add(step{changeKey: span[0].key(), done: true, span: unstagedSteps(t.log, first)})
		}
		refusal, ok := errors.AsType[*fault.Error](err)
		switch {
		case !ok || endsRepeating(err) || ctx.Err() != nil:
			return nil, err
		case errors.Is(err, fault.ErrOverQuota):
			return nil, errNoRoomToRefill
		case errors.Is(err, fault.ErrTooLarge), errors.Is(err, fault.ErrCrossZone): // as when only some are in a protected directory
			return nil, errNotOneUpdate
		case !errors.Is(err, fault.ErrConflict) && !errors.Is(err, fault.ErrExist):
			r.refused[t.causes[refusal.Change]] = err
		}
	}
	return nil, err
}

// A trial is a span that has been made again on a stage.
type trial struct {
	resaver *resaver // as it will be if the update applies
	stage   *stage
	log     stepList
	results []result    // for each change of the span
	causes  []changeKey // for each change of the stage
}

// A stepList is a log in memory. It keeps the last step of each change.
type stepList []step

func (l *stepList) add(s step) error {
	if last := len(*l) - 1; last >= 0 && (*l)[last].changeKey == s.changeKey {
		*l = (*l)[:last]
	}
	*l = append(*l, s)
	return nil
}

// stage returns no results if the span's first change needs no company, since it clears nothing.
func (r *resaver) stage(ctx context.Context, span []CutOff, earlier map[changeKey]step) (*trial, error) {
	if len(span) > format.MaxChanges {
		return nil, errNotOneUpdate
	}
	t := &trial{resaver: r.clone(), stage: newStage(r.Client)}
	t.resaver.tree, t.resaver.steps, t.resaver.staged = t.stage, &t.log, reserve{}
	for i := range span {
		x := &span[i]
		res, err := t.resaver.take(ctx, x, earlier[x.key()])
		switch {
		case err != nil:
			return nil, err
		case t.stage.isFull:
			return nil, errNotOneUpdate
		case i == 0 && (res.left != nil || len(t.stage.changes) == 0):
			return new(trial), nil
		}
		t.results = append(t.results, res)
		for len(t.causes) < len(t.stage.changes) {
			t.causes = append(t.causes, x.key())
		}
		r.progress()
	}
	return t, nil
}

// commit saves a trial's update, and returns its first stamp. It first logs the steps, and
// a witness by which settleSpan can know the update: a version that it leaves in place.
func (r *resaver) commit(ctx context.Context, t *trial, x *CutOff, last step) (format.Stamp, error) {
	begun := step{changeKey: x.key(), outcome: outcome{parents: last.parents}, span: t.log}
	for _, s := range slices.Backward(t.log) {
		if !s.done || !isStaged(s.version) {
			continue
		}
		if info, err := t.stage.Stat(ctx, s.at); err == nil && info.Version == s.version {
			before, err := r.Fresh().Stat(ctx, s.at)
			if ctx.Err() != nil || endsRepeating(err) {
				return 0, cmp.Or(err, ctx.Err())
			}
			begun.at, begun.version, begun.versionBefore, begun.changeTime = s.at, s.version, before.Version, info.ChangeTime.UnixNano()
			break
		}
	}
	if err := r.steps.add(begun); err != nil {
		return 0, err
	}
	return r.Apply(ctx, t.stage.changes...)
}

// settleSpan finds out whether the update that an earlier run began for a span has applied, and brings earlier up to date.
func (r *resaver) settleSpan(ctx context.Context, x *CutOff, earlier map[changeKey]step) error {
	begun := earlier[x.key()]
	witness, applied, err := r.settle(ctx, &CutOff{Op: "write", stamp: x.stamp}, begun)
	if err != nil {
		return errors.Join(err, fault.ErrMayApply)
	}
	if !applied {
		earlier[x.key()] = step{changeKey: x.key(), outcome: outcome{parents: begun.parents}}
		return nil
	}
	steps := unstagedSteps(begun.span, updateOf(witness.version))
	for _, s := range steps {
		s.isUnreported = s.done
		earlier[s.changeKey] = s
	}
	return r.steps.add(step{changeKey: x.key(), done: true, span: steps})
}

func unstagedSteps(staged []step, first format.Stamp) (steps []step) {
	for _, s := range staged {
		s.version, s.link, s.parents = unstaged(s.version, first), unstaged(s.link, first), slices.Clone(s.parents)
		for i, version := range s.parents {
			s.parents[i] = unstaged(version, first)
		}
		steps = append(steps, s)
	}
	return steps
}

// clone returns a resaver that can take changes without changing r.
func (r *resaver) clone() *resaver {
	c := *r
	c.own, c.beside, c.links, c.keepers = maps.Clone(r.own), maps.Clone(r.beside), maps.Clone(r.links), maps.Clone(r.keepers)
	c.detached, c.vacated, c.postponed, c.emptied = maps.Clone(r.detached), maps.Clone(r.vacated), maps.Clone(r.postponed), maps.Clone(r.emptied)
	c.leftModes, c.reserve, c.updatesAhead = maps.Clone(r.leftModes), maps.Clone(r.reserve), maps.Clone(r.updatesAhead)
	c.failed, c.renamedDirs, c.replaced = slices.Clip(r.failed), slices.Clip(r.renamedDirs), slices.Clip(r.replaced)
	return &c
}

// takeOver goes on from a trial whose update has applied.
func (r *resaver) takeOver(t *trial, first format.Stamp) {
	steps := r.steps
	*r = *t.resaver
	r.tree, r.steps, r.staged = fileSystem{r.Client}, steps, nil
	for version := uint64(firstStaged); version < uint64(firstStaged)+uint64(len(t.causes)); version++ {
		if own, ok := r.own[version]; ok {
			delete(r.own, version)
			r.own[unstaged(version, first)] = own
		}
	}
	r.keepers[first] = r.keepers[firstStaged]
	delete(r.keepers, firstStaged)
	for name, id := range r.links {
		r.links[name] = unstaged(id, first)
	}
}

// checkRoomForAll is for a span that cannot be one update. It counts on nothing being
// freed, and demands room for all that is saved and for a copy of all that is renamed.
func (r *resaver) checkRoomForAll(ctx context.Context, span []CutOff, quotas []Quota) error {
	need := reserve{}
	for i := range span {
		x := &span[i]
		if x.change.Bare.Action.Creates() {
			need.add(x.Path, Usage{Bytes: x.change.Size(), Files: 1})
		}
		if x.To == "" {
			continue
		}
		moved, err := r.usage(ctx, x.Path)
		if err != nil && !errors.Is(err, fault.ErrNotExist) && !errors.Is(err, fault.ErrNotDir) {
			return err
		}
		r.progress()
		need.add(x.Path, moved)
		for _, q := range quotas {
			if !q.counts(x.Path) && q.counts(x.To) {
				need.add(x.To, need[x.Path].plus(need.under(&Quota{Subject: x.Path})))
				break
			}
		}
	}
	for _, q := range quotas {
		most := q.Used.plus(need.under(&q)).plus(r.reserve.under(&q))
		if q.Limit.Bytes > 0 && most.Bytes > q.Limit.Bytes || q.Limit.Files > 0 && most.Files > q.Limit.Files {
			return errNoRoomForSpan
		}
	}
	return nil
}
