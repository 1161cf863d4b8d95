package transfer

import (
	"context"
	"fmt"
	"path"
	"strings"

	"forkguard.dev/forkguard/client"
)

// IsOneName reports whether the name of a saved entry can be one part of a path. Only its writer's client has checked that.
func IsOneName(name string) bool {
	return name != "" && name != "." && name != ".." && !strings.ContainsAny(name, "/\x00")
}

// Copy returns the changes that put at to what is at from now, with all below it. They upload nothing. The first makes to itself.
// A directory below from that has readers of its own fails it, since others could read the copy.
func Copy(ctx context.Context, c *client.Client, from, to string, o Observer) ([]client.Change, error) {
	view, err := c.ViewOf(ctx, from)
	if err != nil {
		return nil, err
	}
	tree, err := view.Subtree(ctx, from)
	if err != nil {
		return nil, err
	}
	var changes []client.Change
	var add func(from, to string, info *client.Info, isTop bool) error
	add = func(from, to string, info *client.Info, isTop bool) error {
		if changes = append(changes, client.Recreate(to, *info)); !info.IsDir() {
			return nil
		}
		listing, err := tree.List(ctx, from, info)
		o.Advanced(0)
		switch {
		case err != nil:
			return err
		case listing.Unnamed > 0:
			return fmt.Errorf("%s has entries whose names this device cannot read: %w", from, client.ErrPermission)
		case !isTop && len(listing.Entries) > 0 && listing.Entries[0].Zone != info.Zone:
			return fmt.Errorf("%s has readers of its own, so it is copied only if it is named: %w", from, client.ErrPermission)
		}
		for _, child := range listing.Entries {
			if !IsOneName(child.Name) {
				return checkName(from, child.Name)
			}
			if err := add(path.Join(from, child.Name), path.Join(to, child.Name), child, false); err != nil {
				return err
			}
		}
		return nil
	}
	err = add(from, to, new(tree.Top()), true)
	return changes, err
}
