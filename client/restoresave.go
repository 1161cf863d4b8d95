package client

import (
	"cmp"
	"context"
	"errors"
	"path"
	"slices"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/device/content"
	"forkguard.dev/forkguard/internal/rpc/blockrpc"
)

const restoreBatch = 256

// A restoreGroup is the changes of one entry, which are never saved apart.
type restoreGroup struct {
	restoreStep
	together []Change
}

// A restoreSaver saves a plan in batches.
type restoreSaver struct {
	*restorePlan
	isDryRun    bool
	queue       []restoreGroup
	queuedNames map[linkedFile]string // where each linked file of the view has been made anew
}

func (p *restorePlan) carryOut(ctx context.Context, isDryRun bool) error {
	r := &restoreSaver{restorePlan: p, isDryRun: isDryRun, queuedNames: map[linkedFile]string{}}
	for _, s := range p.parents {
		r.queue = append(r.queue, restoreGroup{s, []Change{Recreate(s.path, *s.after)}})
	}
	enqueue := func(s restoreStep) error { return r.enqueue(ctx, s) }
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

func (r *restoreSaver) enqueue(ctx context.Context, s restoreStep) error {
	c := r.view.client
	var create Change
	if s.after != nil {
		if err := c.checkExposure(ctx, r.policy, s.path, s.path); err != nil {
			return fail("restore", s.path, err)
		}
		dir, err := c.locate(ctx, path.Dir(s.path))
		if err != nil {
			return fail("restore", s.path, err)
		}
		create = r.relink(s.path, s.after, r.fileIn(dir.tags, s.after.ID))
	}
	changes, err := s.changes(ctx, c, create)
	if err != nil {
		return fail("restore", s.path, err)
	}
	if r.queue = append(r.queue, restoreGroup{s, changes}); len(r.queue) >= restoreBatch {
		return r.flush(ctx)
	}
	return nil
}

// relink is Recreate, but links a name to its file if that is there already.
func (r *restoreSaver) relink(name string, info *Info, file linkedFile) Change {
	if !info.IsLinked() {
		return Recreate(name, *info)
	}
	if kept, isKept := r.kept[file]; isKept {
		return Link(kept.path, name).IfID(kept.id)
	}
	if first := r.queuedNames[file]; first != "" {
		return Link(first, name)
	}
	r.queuedNames[file] = name
	return Recreate(name, *info)
}

func (r *restoreSaver) flush(ctx context.Context) error {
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
func (r *restoreSaver) save(ctx context.Context, batch []restoreGroup) error {
	var changes []Change
	for _, g := range batch {
		changes = append(changes, g.together...)
	}
	_, err := r.view.client.Apply(ctx, changes...)
	mustSplit := errors.Is(err, ErrCrossZone) || errors.Is(err, ErrTooManyLinks) || errors.Is(err, ErrTooLarge)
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
func (r *restoreSaver) saveOtherwise(ctx context.Context, g restoreGroup, refusal error) error {
	c := r.view.client
	changes := slices.Clone(g.together)
	switch last := &changes[len(changes)-1]; {
	case !errors.Is(refusal, ErrTooLarge) && last.plain.Action == format.HardLink:
		*last = Recreate(g.path, *g.after)
	case errors.Is(refusal, ErrTooLarge) && changes[0].plain.Action == format.RemoveTree && g.before.IsDir():
		if err := c.removeEntries(ctx, nil, g.from); err != nil {
			return err
		}
	default:
		return refusal
	}
	_, err := c.Apply(ctx, changes...)
	return err
}

// afterVoid has the next pass leave out the contents for which the nodes have made an update void.
func (r *restoreSaver) afterVoid(ctx context.Context, batch []restoreGroup, void error) error {
	for _, g := range batch {
		if g.after == nil {
			continue
		}
		why, err := r.view.client.whyUnusable(ctx, g.after.ref)
		if err != nil {
			return err
		}
		if r.progress(0); why != nil {
			r.unusable[g.after.ref.Root] = why
			void = errRestoreAgain
		}
	}
	return void
}

// isVoid reports whether the nodes would not take an update, and gave no reason.
func isVoid(err error) bool { return errors.Is(err, ErrNotSaved) && !errors.Is(err, ErrNoSpace) }

var errNotStored = because(ErrNotSaved, "the servers do not have all of its contents")

// whyUnusable says why no save can name some contents, or returns nil if it finds no reason.
func (c *Client) whyUnusable(ctx context.Context, ref content.Ref) (why, _ error) {
	if ref.Levels == 0 {
		return nil, nil
	}
	err := c.eachBlock(ctx, ref.Root, ref.Levels, func(block format.Hash) {
		why = cmp.Or(why, c.whyForbidden(block))
	})
	isStored := false
	if why == nil && err == nil {
		isStored, err = c.OpenInfo(Info{ref: ref}).Stored(ctx)
	}
	switch {
	case why != nil || isStored:
		return why, nil
	case err == nil, errors.Is(err, blockrpc.ErrMissing):
		return errNotStored, nil
	}
	return nil, err
}
