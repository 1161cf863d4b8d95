package restore

import (
	"context"
	"errors"
	"path"
	"slices"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/device/fault"
	"forkguard.dev/forkguard/internal/device/plain"
	"forkguard.dev/forkguard/internal/task"
)

// A restore makes an entry anew and then removes its present name, which takes room for both. Where a
// quota leaves none, what has only been moved since is renamed back. That loses nothing, whatever follows.

// A presentName is one that the plan would remove.
type presentName struct {
	path string
	info plain.Entry
}

// A moveUndoer finds the view's entries among those names, unchanged.
type moveUndoer struct {
	*plan
	byID     map[uint64][]presentName
	moves    [][]plain.Change // each a rename, after the directories that it needs
	movedAny bool
}

// undoMoves reports whether it has renamed anything.
func (p *plan) undoMoves(ctx context.Context) (movedAny bool, _ error) {
	u := &moveUndoer{plan: p, byID: map[uint64][]presentName{}}
	for _, s := range p.removals {
		if err := u.index(ctx, s.from, *s.before); err != nil {
			return false, err
		}
	}
	for _, s := range p.steps {
		if s.before != nil || len(u.byID) == 0 {
			continue
		}
		if err := u.match(ctx, s.path, s.after, nil); err != nil {
			return false, err
		}
	}
	for batch := range slices.Chunk(u.moves, batchSize) {
		if err := u.save(ctx, batch); err != nil {
			return false, err
		}
	}
	return u.movedAny, nil
}

func (u *moveUndoer) index(ctx context.Context, name string, info plain.Entry) error {
	c := u.client
	at, err := c.Locate(ctx, name)
	if err != nil {
		return err
	}
	if mayHoldScratch := info.IsDir() && c.Device().KnownPolicy().Rule(at.Tags).Scratch; mayHoldScratch {
		return nil // the plan removes its entries one by one
	}
	u.byID[info.ID] = append(u.byID[info.ID], presentName{name, info})
	return u.eachChild(ctx, u.now, name, &info, func(child plain.Entry) error { return u.index(ctx, path.Join(name, child.Name), child) })
}

func (u *moveUndoer) match(ctx context.Context, name string, old *plain.Entry, parents []plain.Change) error {
	names := u.byID[old.ID]
	if i := slices.IndexFunc(names, func(n presentName) bool { return n.info.Tree == old.Tree && plain.Alike(&n.info, old) }); i >= 0 {
		rename := plain.RenameNoReplace(names[i].path, name).IfVersion(names[i].info.Version)
		u.moves = append(u.moves, append(slices.Clip(parents), rename))
		u.byID[old.ID] = slices.Delete(names, i, i+1)
		return nil
	}
	parents = append(slices.Clip(parents), plain.EnsureDir(name, old.Attr(nil)))
	return u.eachChild(ctx, u.view, name, old, func(child plain.Entry) error { return u.match(ctx, path.Join(name, child.Name), &child, parents) })
}

// eachChild visits those entries that it can read, if info is a directory.
func (u *moveUndoer) eachChild(ctx context.Context, v task.View, name string, info *plain.Entry, visit func(plain.Entry) error) error {
	if !info.IsDir() {
		return nil
	}
	u.progress(0)
	for child, err := range v.List(ctx, name) {
		if err != nil {
			return fault.UnlessBarred(err) // the next pass reports it
		}
		if err := visit(child); err != nil {
			return err
		}
	}
	return nil
}

// save passes over the moves that are refused. The next pass deals with those entries as with any other.
func (u *moveUndoer) save(ctx context.Context, moves [][]plain.Change) error {
	err := fault.ErrTooLarge
	if changes := slices.Concat(moves...); len(changes) <= format.MaxChanges {
		_, err = u.client.Apply(ctx, changes...)
	}
	if err == nil {
		u.movedAny = true
		u.progress(len(moves))
		return nil
	}
	isKind := func(kind error) bool { return errors.Is(err, kind) }
	if !isOvertaken(err) && !slices.ContainsFunc([]error{fault.ErrOverQuota, fault.ErrCrossZone, fault.ErrTooLarge}, isKind) {
		return err
	}
	half := len(moves) / 2
	if half == 0 {
		return nil
	}
	if err := u.save(ctx, moves[:half]); err != nil {
		return err
	}
	return u.save(ctx, moves[half:])
}
