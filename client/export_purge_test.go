package client

import "context"

// Block returns a block as the servers store it.
func (c *Client) Block(ctx context.Context, name [32]byte) ([]byte, error) {
	return c.bulk.Get(ctx, name)
}
