package client

import (
	"context"
	"errors"
	"fmt"
	"path"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/state"
	"forkguard.dev/forkguard/internal/device"
	"forkguard.dev/forkguard/internal/rpc/blockrpc"
)

var errScratch = because(ErrExpired, "old contents are not kept in a scratch directory")

// refetchScratch follows the servers' denial of a scratch file's block. They are within
// their rights unless the same contents are still in their place, which takes no clock.
func (f *File) refetchScratch(ctx context.Context, h format.Hash) ([]byte, error) {
	if f.info.scratchTags == nil {
		return nil, errScratch
	}
	query := format.Query{Kind: format.Stat, Path: f.info.scratchTags}
	reading, err := f.client.device.Read(ctx, device.ReadRequest{Queries: []format.Query{query}})
	if err != nil {
		return nil, err
	}
	now := &reading.Found[0]
	if now.Status != format.OK || now.Entry.Content.Root != f.info.ref.Root {
		return nil, errScratch
	}
	// They may have been freed, and written again since the denial.
	block, err := f.client.bulk.Get(ctx, h)
	if errors.Is(err, blockrpc.ErrMissing) {
		return nil, fmt.Errorf("%w: %w", ErrTampering, err)
	}
	return block, err
}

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
