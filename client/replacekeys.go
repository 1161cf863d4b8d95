package client

import "context"

// ReplaceKeys gives every zone a new key, which its readers get, and the tokens that still work.
// So revoke a leaked token first. It also finishes any [Client.MakePrivate] that was interrupted. For administrators.
func (c *Client) ReplaceKeys(ctx context.Context) error {
	if err := c.replaceKeysInParts(ctx); err != nil {
		return err
	}
	if err := c.finishBreaks(ctx); err != nil {
		return fail("replace", "keys", err)
	}
	return c.FinishKeyChange(ctx) // which has been tried, but has only warned
}
