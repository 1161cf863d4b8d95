package client

import (
	"context"
	"path"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/state"
)

// checkScratchEnds is for a directory that is about to come under a rule that is not scratch. A scratch
// file that stayed there could then be moved anywhere, and no snapshot would keep its contents.
func (c *Client) checkScratchEnds(ctx context.Context, p *state.Policy, dir string, tags format.Path) error {
	rule := p.Rule(tags)
	if !rule.Scratch {
		return nil
	}
	for info, err := range c.List(ctx, dir) {
		if err != nil {
			return err
		}
		name := path.Join(dir, info.Name)
		if info.Scratch {
			return because(ErrNotEmpty, "%q is a scratch file: copy out those that you need, and remove them all first", name)
		}
		if !info.IsDir() {
			continue
		}
		at, err := c.keys.locate(ctx, p, name)
		if err == nil && p.Rule(at.tags).ID == rule.ID {
			err = c.checkScratchEnds(ctx, p, name, at.tags)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
