package client

import (
	"context"
	"errors"
	"slices"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/state"
	"forkguard.dev/forkguard/internal/device"
)

// The entry of a protected directory, and those of its ancestors, are outside its chain. If
// one has a name that does not decrypt, to leave it out would hide all that is protected.
var errHiddenProtected = because(ErrTampering, "a protected directory, or one on the way to it, has a false name")

// leadsToProtected reports whether a path is that of a protected directory, or above one.
func leadsToProtected(p *state.Policy, path format.Path) bool {
	return slices.ContainsFunc(p.Rules, func(r format.Rule) bool { return r.Protects() && r.Path.Within(path) })
}

// checkNames makes sure that listings would show each entry on a path, as far as it
// exists and this device may read. It looks at a size of the history, or afresh if that is 0.
func (c *Client) checkNames(ctx context.Context, size uint64, path format.Path) error {
	for i, tag := range path {
		reading, err := c.device.Read(ctx, device.ReadRequest{At: size, Queries: []format.Query{{Kind: format.Stat, Path: path[:i+1]}}})
		if err != nil || reading.Found[0].Status != format.OK {
			return err
		}
		zone, err := c.keys.zone(ctx, reading.Policy, reading.Policy.Zone(path[:i]))
		if isNoReader(err) {
			return nil
		}
		if err != nil {
			return err
		}
		if _, err := zone.DecryptName(reading.Found[0].Entry.Name, tag); err != nil {
			return errHiddenProtected
		}
	}
	return nil
}

// oldPath is [device.Config.OldPath]. A name is checked against its tag, so servers cannot make it return another directory.
func (c *Client) oldPath(ctx context.Context, then *state.Policy, rule *format.Rule) (format.Path, error) {
	if c.keys.token != nil { // a job knows the way to its directories only by their present tags
		return nil, nil
	}
	name, _, err := c.statByTags(ctx, rule.Path)
	var at place
	if err == nil {
		at, err = c.keys.locate(ctx, then, name)
	}
	switch {
	case errors.Is(err, ErrPermission), errors.Is(err, ErrUntraced), errors.Is(err, ErrNotExist), errors.Is(err, ErrNotDir):
		return nil, nil
	case err != nil:
		return nil, err
	}
	return at.tags, nil
}
