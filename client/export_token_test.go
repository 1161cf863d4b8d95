package client

import (
	"context"

	"forkguard.dev/forkguard/internal/core/format"
)

// ZonesGivenTo returns that of each key which the registry holds for a token.
func (c *Client) ZonesGivenTo(ctx context.Context, text string) (zones []format.RuleID, err error) {
	t, _ := parseToken(text)
	p := c.device.KnownPolicy()
	found, err := c.registeredKeys(ctx, p, []format.TokenGrant{t.grant})
	if err != nil {
		return nil, err
	}
	for _, grant := range found[0].TokenKeys {
		zones = append(zones, p.Keys[grant.Key].Zone)
	}
	return zones, nil
}
