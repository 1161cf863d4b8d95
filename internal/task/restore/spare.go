package restore

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"maps"
	"path"
	"slices"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/state"
	"forkguard.dev/forkguard/internal/device/fault"
	"forkguard.dev/forkguard/internal/device/plain"
	"forkguard.dev/forkguard/internal/task"
)

// This file has what a restore leaves out, and the present entries that it spares for that.
// An entry that cannot come back may have been moved since, and no step may then take it from where it is.
// A plan settles all of this before anything is saved.

// An omission is an entry of the view that is left out, with all below it.
type omission struct {
	old *plain.Entry
	why error
}

// omit leaves a name as it is. old is what the view has there, or nil if no entry of the view is lacking for that.
func (p *plan) omit(name string, old *plain.Entry, why error) {
	p.omitted[name] = why
	if old == nil {
		return
	}
	p.lacking = append(p.lacking, omission{old, why})
	mayComeBack := fault.IsNoReader(why) || why == errNotStored || why == fault.ErrBarred || isByPolicy(why)
	p.removesNothing = p.removesNothing || mayComeBack || why == fault.ErrUnprotected
}

// isByPolicy reports whether an entry is left out for a reason that an administrator can lift.
func isByPolicy(why error) bool { return why == errNotWriter || why == fault.ErrOverQuota }

// leavesOut reports whether an entry of the view cannot be restored, and notes it unless that was to be expected.
func (p *plan) leavesOut(name string, info *plain.Entry) bool {
	why := p.whyUnfit(info)
	if why != nil && why != fault.ErrScratch {
		p.omit(name, info, why)
	}
	return why != nil
}

func (p *plan) whyUnfit(info *plain.Entry) error {
	switch {
	case info.Scratch:
		return fault.ErrScratch
	case isImpossible(info):
		return fault.Because(fault.ErrInvalid, "no symlink can have its target")
	}
	return p.whyLeftOut(info.Ref.Root)
}

func (p *plan) whyLeftOut(root format.Hash) error {
	return cmp.Or(whyForbidden(p.client.Device().KnownPolicy(), root), p.unusable[root])
}

// isImpossible reports whether an entry is a symlink whose target this client would refuse to save.
func isImpossible(info *plain.Entry) bool {
	link := plain.Symlink(info.Name, info.Target, plain.Attr{})
	return info.Mode.Type() == fs.ModeSymlink && link.Validate() != nil
}

// omitIfUnreadable returns the error of a listing, unless it concerns only that directory.
func (p *plan) omitIfUnreadable(dir string, old *plain.Entry, err error) error {
	for _, why := range []error{fault.ErrNotReader, fault.ErrUnprotected} {
		if errors.Is(err, why) {
			p.omit(dir, old, why)
			return nil
		}
	}
	return err
}

// eachAdded visits a step for each entry in the tree that s adds, parents first, and omits those that cannot be restored.
func (p *plan) eachAdded(ctx context.Context, s step, visit func(step) error) error {
	if !s.addsTree() {
		return nil
	}
	p.progress(0)
	for child, err := range p.view.List(ctx, s.path) {
		if err != nil {
			return p.omitIfUnreadable(s.path, s.after, err)
		}
		name := path.Join(s.path, child.Name)
		if p.leavesOut(name, &child) {
			continue
		}
		added := step{path: name, from: name, after: &child}
		if err := visit(added); err != nil {
			return err
		}
		if err := p.eachAdded(ctx, added, visit); err != nil {
			return err
		}
	}
	return nil
}

// displaces reports whether a step takes away any entry but the very one that it restores.
func (s step) displaces() bool {
	switch {
	case s.before == nil:
		return false
	case s.before.IsDir():
		return s.removesTree()
	}
	return s.after == nil || s.after.ID != s.before.ID
}

// spare drops the steps that would take away what is lacking. That can leave more lacking.
func (p *plan) spare(ctx context.Context) (err error) {
	if len(p.removals) == 0 && !slices.ContainsFunc(p.steps, step.displaces) {
		return nil
	}
	for i := 0; err == nil && i < len(p.steps); i++ {
		err = p.eachAdded(ctx, p.steps[i], func(step) error { return nil })
	}
	reasons := map[uint64]error{} // by the ID of each entry that is lacking
	for err == nil && len(p.lacking) > 0 {
		for _, o := range p.lacking {
			if err := p.eachID(ctx, p.view, o.old, func(id uint64) { reasons[id] = o.why }); err != nil {
				return err
			}
		}
		p.lacking = nil
		if p.steps, err = p.unlessSpared(ctx, p.steps, reasons); err == nil {
			p.removals, err = p.unlessSpared(ctx, p.removals, reasons)
		}
	}
	return err
}

func (p *plan) unlessSpared(ctx context.Context, steps []step, reasons map[uint64]error) (rest []step, _ error) {
	for _, s := range steps {
		if s.after == nil && p.removesNothing {
			p.keepsAdditions = true
			continue
		}
		var why error
		if s.displaces() {
			if err := p.eachID(ctx, p.now, s.before, func(id uint64) { why = cmp.Or(why, reasons[id]) }); err != nil {
				return nil, err
			}
		}
		if why == nil {
			rest = append(rest, s)
		} else if s.after != nil {
			p.omitted[s.path] = fault.Because(why, "an entry has been moved there that cannot be restored where it was: %v", why)
			p.lacking = append(p.lacking, omission{s.after, why})
		}
	}
	return rest, nil
}

// eachID visits those of an entry of a view, and of all below it. It needs no keys.
func (p *plan) eachID(ctx context.Context, v task.View, top *plain.Entry, visit func(id uint64)) error {
	if visit(top.ID); !top.IsDir() || top.Tree == [32]byte{} {
		return nil
	}
	walk := v.NewWalk(true)
	walk.Listed = func(format.Path, format.Hash) { p.client.NoteVerified() }
	walk.Visit = func(_ format.Path, child *state.Child) bool {
		visit(uint64(child.Entry.ID))
		return true
	}
	return walk.Run(ctx, append(slices.Clip(top.Dir), top.Tag))
}

func (p *plan) omissions() error {
	if len(p.omitted) == 0 {
		return nil
	}
	names := slices.Sorted(maps.Keys(p.omitted))
	first := names[max(slices.IndexFunc(names, func(name string) bool { return isByPolicy(p.omitted[name]) }), 0)]
	why, unremoved := p.omitted[first], ""
	if p.keepsAdditions {
		unremoved = ", and what has been added since is still there"
	}
	return fault.At("restore", first, fault.Because(why, "%v; all but %d entries were restored%s", why, len(p.omitted), unremoved))
}
