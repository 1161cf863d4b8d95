package resave

import (
	"cmp"
	"context"
	"errors"
	"path"

	"forkguard.dev/forkguard/internal/device/fault"
	"forkguard.dev/forkguard/internal/device/plain"
	"forkguard.dev/forkguard/internal/task"
)

// Looking ahead cannot foresee every refusal. So a path may have been cleared for a change that is then left.
// It gets back what the chosen history had there, and is never left with less than on both histories.

// putBack does that for x, and reports whether it has put back anything, and whether all.
func (r *resaver) putBack(ctx context.Context, x *CutOff) (hasBegun, isWhole bool, _ error) {
	if x.Op == "remove" || x.Op == "setattr" || !isWithinAny(x.target(), r.vacated) {
		return false, false, nil
	}
	was, err := r.chosen.entry(ctx, x.target())
	if was == nil {
		return false, false, err
	}
	before := len(r.parents)
	err = r.copyChosen(ctx, x, x.target(), was)
	r.adopt(x)
	isWhole = err == nil
	if ctx.Err() == nil && !endsRepeating(err) { // as if the path is taken: x is reported as left in any case
		err = nil
	}
	return len(r.parents) > before, isWhole, err
}

func isWithinAny(name string, paths map[string]bool) bool {
	for ; name != "/"; name = path.Dir(name) {
		if paths[name] {
			return true
		}
	}
	return false
}

// copyChosen makes an entry of the chosen head again, with all that it held.
func (r *resaver) copyChosen(ctx context.Context, x *CutOff, name string, was *plain.Entry) error {
	if err := errors.Join(task.CheckExposure(ctx, r.Client, r.chosen, name, name), ctx.Err()); err != nil {
		return err
	}
	if err := r.ensureDirs(ctx, path.Dir(name), x); err != nil {
		return err
	}
	first, err := r.tree.Apply(ctx, plain.Recreate(name, *was).IfAbsent())
	if err == nil {
		r.parents = append(r.parents, uint64(first))
		r.progress()
	} else if !errors.Is(err, fault.ErrExist) || !was.IsDir() || !r.hasMadeDir(ctx, name) {
		return err
	}
	if !was.IsDir() {
		return nil
	}
	children, err := r.chosen.ReadDir(ctx, name)
	for _, child := range children {
		failure := r.copyChosen(ctx, x, path.Join(name, child.Name), &child)
		if ctx.Err() != nil || endsRepeating(failure) {
			return failure
		}
		err = cmp.Or(err, failure)
	}
	return err
}

// hasMadeDir reports whether a directory is one that an earlier change has made anew. A colleague's gets nothing put into it.
func (r *resaver) hasMadeDir(ctx context.Context, name string) bool {
	now, err := r.tree.Stat(ctx, name)
	if err != nil {
		return false
	}
	_, isOwn := r.own[now.Version]
	return isOwn && now.IsDir()
}

// adopt counts as its own what it has made for x so far, in this run or an earlier one.
func (r *resaver) adopt(x *CutOff) {
	for _, version := range r.parents {
		r.own[version] = ownVersion{generation: x.generation, gaps: r.gaps, at: x.target(), size: x.size}
	}
}
