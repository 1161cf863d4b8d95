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
	return c.applyInParts(ctx, under, unfenced)
}

func (c *Client) applyInParts(ctx context.Context, under []Fence, changes []Change) error {
	for len(changes) > MaxChanges {
		if err := c.applyInParts(ctx, under, changes[:MaxChanges]); err != nil {
			return err
		}
		changes = changes[MaxChanges:]
	}
	if len(changes) > 0 {
		changes[0].fences = under
	}
	_, err := c.Apply(ctx, changes...)
	if !errors.Is(err, ErrTooLarge) {
		return err
	}
	if half := len(changes) / 2; half > 0 {
		if err := c.applyInParts(ctx, under, changes[:half]); err != nil {
			return err
		}
		return c.applyInParts(ctx, under, changes[half:])
	}
	only := changes[0]
	if only.plain.Action != format.RemoveTree || only.plain.If != format.Always {
		return err
	}
	switch failure := c.removeEntries(ctx, under, only.path); {
	case errors.Is(failure, ErrNotDir):
		return err // The other names of this one file are too far away.
	case failure != nil:
		return failure
	}
	_, err = c.Apply(ctx, only)
	return err
}

func (c *Client) removeEntries(ctx context.Context, under []Fence, dir string) error {
	var names []string
	for info, err := range (&View{client: c, standIns: true}).List(ctx, dir) {
		if err != nil {
			return err
		}
		names = append(names, info.Name)
	}
	for batch := range slices.Chunk(names, removalBatch) {
		var removals []Change
		for _, name := range batch {
			removals = append(removals, RemoveAll(path.Join(dir, name)))
		}
		if err := c.applyInParts(ctx, under, removals); err != nil {
			return err
		}
	}
	return nil
}
