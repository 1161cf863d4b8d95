package client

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
)

// This file has what a restore leaves out, and the present entries that it spares for that.
// An entry that cannot come back may have been moved since, and no step may then take it from where it is.
// A plan settles all of this before anything is saved.

// An omission is an entry of the view that is left out, with all below it.
type omission struct {
	old *Info
	why error
}

// omit leaves a name as it is. old is what the view has there, or nil if no entry of the view is lacking for that.
func (p *restorePlan) omit(name string, old *Info, why error) {
	p.omitted[name] = why
	if old == nil {
		return
	}
	p.lacking = append(p.lacking, omission{old, why})
	mayComeBack := isNoReader(why) || why == errNotStored || why == errBarred || isByPolicy(why)
	p.removesNothing = p.removesNothing || mayComeBack || why == ErrUnprotected
}

// isByPolicy reports whether an entry is left out for a reason that an administrator can lift.
func isByPolicy(why error) bool { return why == errNotWriter || why == ErrOverQuota }

// leavesOut reports whether an entry of the view cannot be restored, and notes it unless that was to be expected.
func (p *restorePlan) leavesOut(name string, info *Info) bool {
	why := p.whyUnfit(info)
	if why != nil && why != errScratch {
		p.omit(name, info, why)
	}
	return why != nil
}

func (p *restorePlan) whyUnfit(info *Info) error {
	switch {
	case info.Scratch:
		return errScratch
	case isImpossible(info):
		return because(ErrInvalid, "no symlink can have its target")
	}
	return p.whyLeftOut(info.ref.Root)
}

func (p *restorePlan) whyLeftOut(root format.Hash) error {
	return cmp.Or(p.view.client.whyForbidden(root), p.unusable[root])
}

// isImpossible reports whether an entry is a symlink whose target this client would refuse to save.
func isImpossible(info *Info) bool {
	link := Symlink(info.Name, info.Target, Attr{})
	return info.Mode.Type() == fs.ModeSymlink && link.check() != nil
}

// omitIfUnreadable returns the error of a listing, unless it concerns only that directory.
func (p *restorePlan) omitIfUnreadable(dir string, old *Info, err error) error {
	for _, why := range []error{errNotReader, ErrUnprotected} {
		if errors.Is(err, why) {
			p.omit(dir, old, why)
			return nil
		}
	}
	return err
}

// eachAdded visits a step for each entry in the tree that s adds, parents first, and omits those that cannot be restored.
func (p *restorePlan) eachAdded(ctx context.Context, s restoreStep, visit func(restoreStep) error) error {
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
		step := restoreStep{path: name, from: name, after: &child}
		if err := visit(step); err != nil {
			return err
		}
		if err := p.eachAdded(ctx, step, visit); err != nil {
			return err
		}
	}
	return nil
}

// displaces reports whether a step takes away any entry but the very one that it restores.
func (s restoreStep) displaces() bool {
	switch {
	case s.before == nil:
		return false
	case s.before.IsDir():
		return s.removesTree()
	}
	return s.after == nil || s.after.ID != s.before.ID
}

// spare drops the steps that would take away what is lacking. That can leave more lacking.
func (p *restorePlan) spare(ctx context.Context) (err error) {
	if len(p.removals) == 0 && !slices.ContainsFunc(p.steps, restoreStep.displaces) {
		return nil
	}
	for i := 0; err == nil && i < len(p.steps); i++ {
		err = p.eachAdded(ctx, p.steps[i], func(restoreStep) error { return nil })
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

func (p *restorePlan) unlessSpared(ctx context.Context, steps []restoreStep, reasons map[uint64]error) (rest []restoreStep, _ error) {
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
			p.omitted[s.path] = because(why, "an entry has been moved there that cannot be restored where it was: %v", why)
			p.lacking = append(p.lacking, omission{s.after, why})
		}
	}
	return rest, nil
}

// eachID visits those of an entry of a view, and of all below it. It needs no keys.
func (p *restorePlan) eachID(ctx context.Context, v *View, top *Info, visit func(id uint64)) error {
	if visit(top.ID); !top.IsDir() || top.Tree == [32]byte{} {
		return nil
	}
	walk := &tagWalk{view: v, showsUnprotected: true, listed: func(format.Path, format.Hash) { v.client.activity.NoteVerified() }}
	walk.visit = func(_ format.Path, child *state.Child) bool {
		visit(uint64(child.Entry.ID))
		return true
	}
	return walk.run(ctx, append(slices.Clip(top.origin.dir), top.origin.tag))
}

func (p *restorePlan) omissions() error {
	if len(p.omitted) == 0 {
		return nil
	}
	names := slices.Sorted(maps.Keys(p.omitted))
	first := names[max(slices.IndexFunc(names, func(name string) bool { return isByPolicy(p.omitted[name]) }), 0)]
	why, unremoved := p.omitted[first], ""
	if p.keepsAdditions {
		unremoved = ", and what has been added since is still there"
	}
	return fail("restore", first, because(why, "%v; all but %d entries were restored%s", why, len(p.omitted), unremoved))
}
