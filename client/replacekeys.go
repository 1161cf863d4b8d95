package client

import (
	"context"

	"forkguard.dev/forkguard/internal/core/format"
)

// ReplaceKeys gives every zone a new key, which its readers get, and the tokens that still work.
// So revoke a leaked token first. New names get new tags. It also finishes any [Client.MakePrivate] that was interrupted. For administrators.
func (c *Client) ReplaceKeys(ctx context.Context) error {
	if err := c.replaceKeysInParts(ctx); err != nil {
		return err
	}
	if err := c.finishBreaks(ctx); err != nil {
		return fail("replace", "keys", err)
	}
	if err := c.FinishKeyChange(ctx); err != nil { // which has been tried, but has only warned
		return err
	}
	return c.hideNewNames(ctx, "replace", "keys", format.Path{})
}
