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

// ZonesOpenTo returns the directory of each zone of which the job could get a key, with a client of its own making.
func (c *Client) ZonesOpenTo(ctx context.Context, job *Client) (dirs []string, err error) {
	keys, err := job.Decryptable(ctx)
	if err != nil {
		return nil, err
	}
	p := c.device.KnownPolicy()
	for _, key := range keys {
		dir, err := c.spell(ctx, p, p.Rules[p.Keys[key].Zone].Path)
		if err != nil {
			return nil, err
		}
		dirs = append(dirs, dir)
	}
	return dirs, nil
}
