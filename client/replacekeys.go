package client

import "context"

// ReplaceKeys gives every zone a new key, which its readers get, and the tokens that still work.
// So revoke a leaked token first. For administrators.
func (c *Client) ReplaceKeys(ctx context.Context) error {
	if err := c.replaceKeysInParts(ctx); err != nil {
		return err
	}
	return c.FinishKeyChange(ctx) // which has been tried, but has only warned
}
