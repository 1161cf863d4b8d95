package client

import (
	"context"
)

// Space is how many bytes of files the servers have room for.
type Space struct{ Total, Free uint64 }

// Space adds up the disks of the active nodes that answer, and divides by the
// number of copies that they keep. It rests on the nodes' word, and does not
// count an object store.
func (c *Client) Space(ctx context.Context) (Space, error) {
	total, free, isKnown := c.device.Cluster().Space(ctx)
	if !isKnown {
		return Space{}, fail("measure", "free space", ErrNoAnswer)
	}
	return Space{total, free}, nil
}
