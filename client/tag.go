package client

import (
	"context"

	"forkguard.dev/forkguard/internal/device"
)

// A Tag is a caller's own name for an update, by which it can learn the outcome after a crash.
// 0 is none. The home keeps only the last, and a mount with write-back uses that.
type Tag uint64

// ApplyTagged is [Client.ApplyPatiently] for an update with a tag. Only one may be under way at a time.
func (c *Client) ApplyTagged(ctx context.Context, tag Tag, changes ...Change) (Saved, error) {
	return c.apply(ctx, changes, device.Draft{Unordered: true, Patient: true, Tag: device.Tag(tag)})
}

// LastTag returns that of the last update which this home has signed with one. It returns 0
// if there is none, or if its outcome cannot be known, as after a recovery.
func (c *Client) LastTag() Tag { return Tag(c.device.LastTag()) }

// LastTagOutcome is LastTag that waits until that update has applied or never will, and reports which.
func (c *Client) LastTagOutcome(ctx context.Context) (tag Tag, applied bool, err error) {
	last, applied, err := c.device.LastTagOutcome(ctx)
	if err != nil {
		return 0, false, fail("save", "", err)
	}
	return Tag(last), applied, nil
}
