package restore

import (
	"cmp"
	"context"
	"errors"
	"path"
	"slices"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/state"
	"forkguard.dev/forkguard/internal/device/content"
	"forkguard.dev/forkguard/internal/device/fault"
	"forkguard.dev/forkguard/internal/device/plain"
	"forkguard.dev/forkguard/internal/rpc/blockrpc"
	"forkguard.dev/forkguard/internal/task"
)

const batchSize = 256

// A group is the changes of one entry, which are never saved apart.
type group struct {
	step
	together []plain.Change
}

// A saver saves a plan in batches.
type saver struct {
	*plan
	isDryRun    bool
	queue       []group
	queuedNames map[linkedFile]string // where each linked file of the view has been made anew
}

func (p *plan) carryOut(ctx context.Context, isDryRun bool) error {
	r := &saver{plan: p, isDryRun: isDryRun, queuedNames: map[linkedFile]string{}}
	for _, s := range p.parents {
		r.queue = append(r.queue, group{s, []plain.Change{plain.Recreate(s.path, *s.after)}})
	}
	enqueue := func(s step) error { return r.enqueue(ctx, s) }
	// Each step of a round is saved before what its new directories hold, since it may make room for that.
	ordered, roundLength := p.inOrder(), 1
	if p.freesFirst {
		roundLength = max(len(ordered), 1)
	}
	for round := range slices.Chunk(ordered, roundLength) {
		for _, s := range round {
			if err := enqueue(s); err != nil {
				return err
			}
		}
		for _, s := range round {
			if err := p.eachAdded(ctx, s, enqueue); err != nil {
				return err
			}
		}
	}
	return r.flush(ctx)
}

func (r *saver) enqueue(ctx context.Context, s step) error {
	c := r.client
	var create plain.Change
	if s.after != nil {
		if err := task.CheckExposureUnder(ctx, c, r.policy, s.path, s.path); err != nil {
			return fault.At("restore", s.path, err)
		}
		dir, err := c.Locate(ctx, path.Dir(s.path))
		if err != nil {
			return fault.At("restore", s.path, err)
		}
		create = r.relink(s.path, s.after, r.fileIn(dir.Tags, s.after.ID))
	}
	changes, err := s.changes(ctx, c, create)
	if err != nil {
		return fault.At("restore", s.path, err)
	}
	if r.queue = append(r.queue, group{s, changes}); len(r.queue) >= batchSize {
		return r.flush(ctx)
	}
	return nil
}

// relink is Recreate, but links a name to its file if that is there already.
func (r *saver) relink(name string, info *plain.Entry, file linkedFile) plain.Change {
	if !info.IsLinked() {
		return plain.Recreate(name, *info)
	}
	if kept, isKept := r.kept[file]; isKept {
		return plain.Link(kept.path, name).IfID(kept.id)
	}
	if first := r.queuedNames[file]; first != "" {
		return plain.Link(first, name)
	}
	r.queuedNames[file] = name
	return plain.Recreate(name, *info)
}

func (r *saver) flush(ctx context.Context) error {
	batch := r.queue
	r.queue = nil
	if r.isDryRun || len(batch) == 0 {
		r.progress(0)
		return nil
	}
	return r.save(ctx, batch)
}

// save splits a batch that reaches into a protected directory and out of it, or
// that is too much work for one update.
func (r *saver) save(ctx context.Context, batch []group) error {
	var changes []plain.Change
	for _, g := range batch {
		changes = append(changes, g.together...)
	}
	_, err := r.client.Apply(ctx, changes...)
	mustSplit := errors.Is(err, fault.ErrCrossZone) || errors.Is(err, fault.ErrTooManyLinks) || errors.Is(err, fault.ErrTooLarge)
	switch half := len(batch) / 2; {
	case mustSplit && half > 0:
		if err := r.save(ctx, batch[:half]); err != nil {
			return err
		}
		return r.save(ctx, batch[half:])
	case mustSplit:
		err = r.saveOtherwise(ctx, batch[0], err)
	case isVoid(err):
		err = r.afterVoid(ctx, batch, err)
	}
	if err != nil {
		return err
	}
	r.progress(len(changes))
	return nil
}

// saveOtherwise follows the refusal of a single entry. It copies what cannot be linked, and empties a tree that is too large to remove.
func (r *saver) saveOtherwise(ctx context.Context, g group, refusal error) error {
	c := r.client
	changes := slices.Clone(g.together)
	switch last := &changes[len(changes)-1]; {
	case !errors.Is(refusal, fault.ErrTooLarge) && last.Bare.Action == format.HardLink:
		*last = plain.Recreate(g.path, *g.after)
	case errors.Is(refusal, fault.ErrTooLarge) && changes[0].Bare.Action == format.RemoveTree && g.before.IsDir():
		if err := c.RemoveEntries(ctx, g.from); err != nil {
			return err
		}
	default:
		return refusal
	}
	_, err := c.Apply(ctx, changes...)
	return err
}

// afterVoid has the next pass leave out the contents for which the nodes have made an update void.
func (r *saver) afterVoid(ctx context.Context, batch []group, void error) error {
	for _, g := range batch {
		if g.after == nil {
			continue
		}
		why, err := whyUnusable(ctx, r.client, g.after.Ref)
		if err != nil {
			return err
		}
		if r.progress(0); why != nil {
			r.unusable[g.after.Ref.Root] = why
			void = errPlanAgain
		}
	}
	return void
}

// isVoid reports whether the nodes would not take an update, and gave no reason.
func isVoid(err error) bool {
	return errors.Is(err, fault.ErrNotSaved) && !errors.Is(err, fault.ErrNoSpace)
}

var errNotStored = fault.Because(fault.ErrNotSaved, "the servers do not have all of its contents")

// whyUnusable says why no save can name some contents, or returns nil if it finds no reason.
func whyUnusable(ctx context.Context, c Client, ref content.Ref) (why, _ error) {
	if ref.Levels == 0 {
		return nil, nil
	}
	err := c.EachBlock(ctx, ref.Root, ref.Levels, func(block format.Hash) {
		why = cmp.Or(why, whyForbidden(c.Device().KnownPolicy(), block))
	})
	isStored := false
	if why == nil && err == nil {
		isStored, err = c.Stored(ctx, ref)
	}
	switch {
	case why != nil || isStored:
		return why, nil
	case err == nil, errors.Is(err, blockrpc.ErrMissing):
		return errNotStored, nil
	}
	return nil, err
}

// whyForbidden returns the error of a save that names a block, if that is purged or barred.
func whyForbidden(p *state.Policy, block format.Hash) error {
	switch {
	case p.IsPurged(block):
		return fault.ErrPurged
	case p.Forbids(block):
		return fault.ErrBarred
	}
	return nil
}
