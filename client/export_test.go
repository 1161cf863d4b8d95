package client

import (
	"context"

	"forkguard.dev/forkguard/internal/device"
	"forkguard.dev/forkguard/internal/format"
	"forkguard.dev/forkguard/internal/secret"
	"forkguard.dev/forkguard/internal/state"
)

// Forge saves a change that forge has altered after its encryption, with more
// blocks than its own.
func (c *Client) Forge(ctx context.Context, h Change, forge func(*secret.Zone, *format.Change), more ...[]byte) error {
	at, err := c.locate(ctx, h.path)
	if err != nil {
		return err
	}
	pending, err := c.device.Submit(ctx, func(p *state.Policy) (device.Draft, error) {
		sealed, err := c.keys.seal(ctx, p, &h)
		forge(at.zone, &sealed)
		return device.Draft{Changes: []format.Change{sealed}, Blocks: append(more, h.content.block)}, err
	})
	if err != nil {
		return err
	}
	_, err = (&Pending{client: c, update: pending, changes: []Change{h}}).Wait(ctx)
	return err
}

// Stored returns what the servers hold of a small file.
func (c *Client) Stored(ctx context.Context, path string) (format.Content, []byte, error) {
	a, err := c.fresh().fetch(ctx, path)
	if err != nil {
		return format.Content{}, nil, err
	}
	block, err := c.bulk.Get(ctx, a.Entry.Content.Root)
	return a.Entry.Content, block, err
}
