package client

import (
	"context"

	"forkguard.dev/forkguard/internal/device/content"
)

// Block returns a block as the servers store it.
func (c *Client) Block(ctx context.Context, name [32]byte) ([]byte, error) {
	return c.bulk.Get(ctx, name)
}

// Claiming returns the same blocks under another size, as a changed client could.
func (n *Content) Claiming(size int64) *Content {
	claimed := *n
	claimed.ref.Size = uint64(size)
	return &claimed
}

// IsSliced reports whether a file uses only a part of some leaf, or cannot be read.
func (c *Client) IsSliced(ctx context.Context, path string) bool {
	f, err := c.OpenFile(ctx, path)
	if err != nil {
		return true
	}
	isSliced, err := content.NewReader(f.info.ref, f.source(keepBlocks)).IsSliced(ctx)
	return isSliced || err != nil
}
