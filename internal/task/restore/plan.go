package restore

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"math"
	"path"
	"slices"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/device/fault"
	"forkguard.dev/forkguard/internal/device/plain"
	"forkguard.dev/forkguard/internal/task"
)

// A plan leads from one present state to the view's.
type plan struct {
	*restore
	now task.View

	parents  []step // missing directories above the path, without their entries
	steps    []step
	removals []step
	kept     map[linkedFile]keptName

	// See spare.go.
	omitted map[string]error
	lacking []omission // for which spare has yet to look
	// removesNothing says that a copy of something that is lacking, which has another ID, could be all that is left of it.
	removesNothing bool
	keepsAdditions bool // for that reason
}

func (r *restore) newPlan(ctx context.Context) (*plan, error) {
	now, err := r.client.ViewOf(ctx, r.name)
	if err != nil {
		return nil, err
	}
	now = now.WithStandIns()
	old, err := r.view.Stat(ctx, r.name)
	if err != nil {
		return nil, err
	}
	if old.Scratch {
		return nil, fault.ErrScratch
	}
	if r.policy, err = task.PolicyOf(ctx, r.view); err != nil {
		return nil, err
	}
	p := &plan{restore: r, now: now, kept: map[linkedFile]keptName{}, omitted: map[string]error{}}
	steps, err := p.differences(ctx)
	for i := 0; err == nil && i < len(steps); i++ {
		_, err = p.add(ctx, steps[i])
	}
	if err == nil && old.IsDir() {
		err = p.addLinks(ctx)
	}
	if err == nil {
		err = p.spare(ctx)
	}
	if err != nil {
		return nil, err
	}
	p.joinRenames()
	return p, p.addParents(ctx)
}

// differences returns a step for each. A removal and an addition that share a name or a tag are one step.
func (p *plan) differences(ctx context.Context) (steps []step, _ error) {
	type place struct {
		path string
		tag  format.Tag
	}
	removals := map[place]int{}
	err := p.now.Diff(ctx, p.view, p.name, false, func(d task.Difference) error {
		p.progress(0)
		if d.Unreadable != nil {
			p.omit(d.Path, d.After, d.Unreadable)
			return nil
		}
		for _, at := range []place{{path: d.Path}, {path.Dir(d.Path), d.Tag}} {
			if i, isFreed := removals[at]; isFreed && d.Before == nil && steps[i].after == nil {
				steps[i].path, steps[i].after, steps[i].isUnrelated = d.Path, d.After, true
				return nil
			}
			if d.After == nil {
				removals[at] = len(steps)
			}
		}
		steps = append(steps, step{path: d.Path, from: d.Path, before: d.Before, after: d.After})
		return nil
	})
	return steps, err
}

// joinRenames makes one step of a file's removal and its return under another name in that directory, which then needs no room.
func (p *plan) joinRenames() {
	type fileInDir struct {
		id  uint64
		dir string
	}
	additions := map[fileInDir]*step{}
	for i, s := range p.steps {
		if s.before == nil && !s.after.IsDir() {
			additions[fileInDir{s.after.ID, path.Dir(s.path)}] = &p.steps[i]
		}
	}
	p.removals = slices.DeleteFunc(p.removals, func(s step) bool {
		addition := additions[fileInDir{s.before.ID, path.Dir(s.from)}]
		if addition == nil || addition.before != nil || s.before.IsDir() {
			return false
		}
		addition.from, addition.before, addition.isUnrelated = s.from, s.before, true
		return true
	})
}

func (p *plan) addParents(ctx context.Context) error {
	for dir := path.Dir(path.Clean(p.name)); dir != "/" && len(p.steps) > 0; dir = path.Dir(dir) {
		if _, err := p.now.Stat(ctx, dir); !errors.Is(err, fault.ErrNotExist) {
			return nil // the update meets any other trouble too
		}
		old, err := p.view.Stat(ctx, dir)
		if err != nil {
			return err
		}
		p.parents = slices.Insert(p.parents, 0, step{path: dir, after: &old})
	}
	return nil
}

// add plans as much of a step as can be done, and reports whether that is all.
func (p *plan) add(ctx context.Context, s step) (isWhole bool, _ error) {
	isScratch := s.before != nil && s.before.Scratch
	switch {
	case isScratch && s.path == path.Clean(p.name):
		return false, errPresentScratch
	case isScratch && s.addsTree():
		p.omit(s.path, s.after, errPresentScratch)
		return false, nil
	case isScratch && s.after != nil && !s.after.Scratch:
		p.lacking = append(p.lacking, omission{s.after, errPresentScratch})
		p.client.Logger().Warn("not restored, since a scratch file is there now", "path", s.path)
		return false, nil
	case isScratch, s.after != nil && p.leavesOut(s.path, s.after):
		return false, nil
	}
	if mayWrite, err := p.mayWrite(ctx, s); !mayWrite {
		return false, err
	}
	if s.removesTree() {
		at, err := p.client.Locate(ctx, s.from)
		if err != nil {
			return false, err
		}
		policy := p.client.Device().KnownPolicy()
		isPinned, mayHoldScratch := policy.Immovable(at.Tags), policy.Rule(at.Tags).Scratch
		switch {
		case (isPinned || mayHoldScratch) && s.addsTree() && s.from == s.path:
			s.isUnrelated = false
			if !plain.Alike(s.before, s.after) {
				p.steps = append(p.steps, s)
			}
			return p.addEntries(ctx, s, p.now, p.view)
		case isPinned:
			p.omit(s.from, s.after, fault.ErrPinned)
			return false, nil
		case mayHoldScratch:
			return p.addEmptying(ctx, s)
		}
	}
	if s.after == nil {
		p.removals = append(p.removals, s)
	} else {
		p.steps = append(p.steps, s)
	}
	return true, nil
}

var errNotWriter = fault.Because(fault.ErrPermission, "permission denied: not a writer of this directory")

// mayWrite reports whether the rules and quotas let this device take a step, and omits it if not.
func (p *plan) mayWrite(ctx context.Context, s step) (bool, error) {
	c := p.client
	at, err := c.Locate(ctx, s.from)
	if err != nil {
		return false, err
	}
	policy, me, err := c.Device().Policy(ctx)
	if err != nil {
		return false, err
	}
	lacking := s.after
	if s.keepsEntry() && s.after.IsDir() { // its entries have steps of their own
		lacking = nil
	}
	switch dir := at.Tags[:max(len(at.Tags)-1, 0)]; {
	case !policy.MayWrite(me, policy.Rule(dir)):
		p.omit(s.path, lacking, errNotWriter)
	case p.isFull(dir):
		p.omit(s.path, lacking, fault.ErrOverQuota)
	default:
		return true, nil
	}
	return false, nil
}

// addEmptying removes a directory one entry at a time, and keeps it if any of them stays.
func (p *plan) addEmptying(ctx context.Context, s step) (isWhole bool, err error) {
	isWhole, err = p.addEntries(ctx, s, p.now)
	if isWhole {
		p.removals = append(p.removals, s)
	} else if s.after != nil {
		p.omit(s.path, s.after, errPresentScratch)
	}
	return isWhole, err
}

// addEntries plans a step for each name that a step's directory has in some of the two views.
func (p *plan) addEntries(ctx context.Context, outer step, views ...task.View) (isWhole bool, _ error) {
	dir := outer.from
	steps := map[string]step{}
	for _, view := range views {
		entries, err := view.ReadDir(ctx, dir)
		if err != nil {
			return false, p.omitIfUnreadable(dir, outer.after, err)
		}
		for i := range entries {
			name := path.Join(dir, entries[i].Name)
			s := step{path: name, from: name, before: &entries[i], isUnrelated: true}
			if view != p.now {
				s.before, s.after = steps[name].before, &entries[i]
			}
			steps[name] = s
		}
	}
	p.progress(0)
	isWhole = true
	for _, name := range slices.Sorted(maps.Keys(steps)) {
		isDone, err := p.add(ctx, steps[name])
		if err != nil {
			return false, err
		}
		isWhole = isWhole && isDone
	}
	return isWhole, nil
}

// inOrder returns the steps as they are to be saved.
func (p *plan) inOrder() []step {
	if !p.freesFirst {
		return slices.Concat(p.steps, p.removals)
	}
	growth := func(s step) int64 {
		switch {
		case s.before == nil:
			return math.MaxInt64
		case s.after.IsDir(): // what it holds comes last
			return math.MinInt64
		}
		return s.after.Size - p.replacedBytes[s.from]
	}
	slices.SortStableFunc(p.steps, func(a, b step) int { return cmp.Compare(growth(a), growth(b)) })
	return slices.Concat(p.removals, p.steps)
}
