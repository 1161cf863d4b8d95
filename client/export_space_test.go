package client

import "context"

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
