package client

import (
	"context"
	"errors"
	"path"
	"slices"

	"forkguard.dev/forkguard/internal/core/format"
)

// removalBatch is how many entries of a directory are removed in one update, if
// they cannot all be.
const removalBatch = 256

// ApplyInParts is Apply for changes that need not be saved at once. If they are too
// much work for one update it saves them in halves, and if the removal of one tree
// is, it removes the entries first. After an error, some of them may be saved.
// Every part is [Change.Under] all that any of the changes is. A condition holds only for the part that has it.
func (c *Client) ApplyInParts(ctx context.Context, changes ...Change) error {
	var under []Fence
	unfenced := slices.Clone(changes)
	for i := range unfenced {
		under = append(under, unfenced[i].fences...)
		unfenced[i].fences = nil
	}
	return c.applyInParts(ctx, parts{under: under}, unfenced)
}

// parts says what each part of a large change rests on.
type parts struct {
	under []Fence
	// within are the conditions that keep a removal in the directories that it has begun to empty, whatever gets their names.
	within []Change
}

func (p parts) apply(ctx context.Context, c *Client, changes ...Change) error {
	changes = slices.Concat(p.within, changes)
	if len(changes) > 0 {
		changes[0].fences = p.under
	}
	_, err := c.Apply(ctx, changes...)
	return err
}

func (c *Client) applyInParts(ctx context.Context, p parts, changes []Change) error {
	for len(changes) > MaxChanges {
		if err := c.applyInParts(ctx, p, changes[:MaxChanges]); err != nil {
			return err
		}
		changes = changes[MaxChanges:]
	}
	err := p.apply(ctx, c, changes...)
	isAnyGone := len(p.within) > 0 && errors.Is(err, ErrNotExist) // A colleague has been first.
	if !errors.Is(err, ErrTooLarge) && !isAnyGone {
		return err
	}
	if half := len(changes) / 2; half > 0 {
		if err := c.applyInParts(ctx, p, changes[:half]); err != nil {
			return err
		}
		return c.applyInParts(ctx, p, changes[half:])
	}
	only := changes[0]
	if isAnyGone {
		return p.apply(ctx, c)
	}
	if only.plain.Action != format.RemoveTree || only.plain.If != format.Always {
		return err
	}
	p, failure := c.removeEntries(ctx, p, only.path)
	switch {
	case errors.Is(failure, ErrNotDir):
		return err // The other names of this one file are too far away.
	case failure != nil:
		return failure
	}
	return p.apply(ctx, c, only)
}

// removeEntries returns p with the condition that dir is the directory which it has emptied.
func (c *Client) removeEntries(ctx context.Context, p parts, dir string) (parts, error) {
	view := &View{client: c, standIns: true}
	if dir != "/" {
		info, err := view.Stat(ctx, dir)
		if err != nil {
			return p, err
		}
		p.within = append(slices.Clip(p.within), Check(dir).IfID(info.ID))
	}
	var names []string
	for info, err := range view.List(ctx, dir) {
		if err != nil {
			return p, err
		}
		names = append(names, info.Name)
	}
	for batch := range slices.Chunk(names, removalBatch) {
		var removals []Change
		for _, name := range batch {
			removals = append(removals, RemoveAll(path.Join(dir, name)))
		}
		if err := c.applyInParts(ctx, p, removals); err != nil {
			return p, err
		}
	}
	return p, nil
}
