package client

import (
	"context"
	"slices"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/device/secret"
)

// BeginPrivate is MakePrivate that is killed once the directory has its readers.
func (c *Client) BeginPrivate(ctx context.Context, rule Rule) error {
	step := privateStep{client: c, dir: rule.Path}
	for {
		err := c.changeRule(ctx, rule.Path, func(r *Rule, _ bool) error { *r = rule; return nil }, step.put)
		if err != nil || step.next != again {
			return err
		}
	}
}

// Decryptable returns the keys of the history's ciphertexts that a client of the device's or the job's own making could open:
// it tries every secret that any grant, escrow or token gives it, whatever the policy says.
func (c *Client) Decryptable(ctx context.Context) (keys []format.KeyID, err error) {
	p, err := c.freshPolicy(ctx)
	if err != nil {
		return nil, err
	}
	k := c.keys
	grants := k.home.Grants()
	var amendments []format.Amendment
	var me format.DeviceID
	if k.token != nil {
		registered, err := c.registeredKeys(ctx, p, []format.TokenGrant{k.token.grant})
		if err != nil {
			return nil, err
		}
		grants = slices.Concat(k.token.secrets, registered[0].TokenKeys)
	} else {
		me = deviceWithKey(p, c.key.Public()).ID
		if _, err = c.device.Grants(ctx, func(sent []format.Grant) bool { grants = append(grants, sent...); return true }); err != nil {
			return nil, err
		}
		if amendments, err = c.device.LocalAmendments(ctx, p); err != nil {
			return nil, err
		}
	}
	known := secret.Set{}
	for _, zone := range zonesOf(p) {
		k.openAll(known, grants, p, zone)
		for i := range amendments {
			k.openEscrow(known, &amendments[i], zone, me)
		}
		known.Follow(p.Keys, zone)
	}
	for _, key := range p.Keys {
		if _, isKnown := known[key.Check]; isKnown {
			keys = append(keys, key.ID)
		}
	}
	return keys, nil
}

// AddKeyWithoutThePast adds a root key as earlier releases did, which put only the new secrets in escrow.
func (r *Root) AddKeyWithoutThePast(ctx context.Context, key RootKey) error {
	return r.client.editAsAdmin(ctx, "add", "root key", func(d *draft) error {
		h, set := r.charter(d), d.before.Charter.CurrentRoots()
		key.public.Name = "new"
		h.Roots = append(h.Roots, format.RootSet{Keys: append(slices.Clone(set.Keys), key.public), Threshold: set.Threshold})
		d.isPart, d.rotate = true, true
		err := r.client.keys.shareKeys(ctx, d)
		d.escrow = slices.DeleteFunc(d.escrow, func(g format.Grant) bool { return int(g.Key) < len(d.before.Keys) })
		return err
	})
}

// BeginRevocation is a revocation in parts that is killed after the first.
func (c *Client) BeginRevocation(ctx context.Context, user string) error {
	_, err := c.dismissPart(ctx, "revoke", user, func(d *draft) error {
		for i := range d.Devices {
			d.Devices[i].Revoked = d.Devices[i].Revoked || d.Devices[i].User == d.users[user]
		}
		return nil
	}, false)
	return err
}
