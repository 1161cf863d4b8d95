package client

import (
	"bytes"
	"context"
	"fmt"
	"slices"

	"forkguard.dev/forkguard/internal/codec"
	"forkguard.dev/forkguard/internal/device"
	"forkguard.dev/forkguard/internal/format"
	"forkguard.dev/forkguard/internal/secret"
	"forkguard.dev/forkguard/internal/state"
)

// A draft is a copy of the policy for an administrator to edit. The lists
// inside its elements are shared with the original: replace them, never change
// them. Its rules are not indexed, so ask before about paths.
type draft struct {
	state.Policy
	before *state.Policy
	grants []format.Grant
	rotate bool // every zone gets a new secret
	users  map[string]format.UserID
}

func newDraft(p *state.Policy) *draft {
	d := &draft{Policy: *p, before: p, users: make(map[string]format.UserID, len(p.Users))}
	d.Nodes, d.Groups, d.Users = slices.Clone(p.Nodes), slices.Clone(p.Groups), slices.Clone(p.Users)
	d.Devices, d.Rules, d.Keys = slices.Clone(p.Devices), slices.Clone(p.Rules), slices.Clone(p.Keys)
	d.Snapshots = slices.Clone(p.Snapshots)
	for _, u := range p.Users {
		d.users[u.Name] = u.ID
	}
	return d
}

func (d *draft) user(name string) (*format.User, error) {
	id, ok := d.users[name]
	if !ok {
		return nil, because(ErrNotExist, "there is no user %q", name)
	}
	return &d.Users[id], nil
}

func (d *draft) group(name string) (format.GroupID, error) {
	i := slices.IndexFunc(d.Groups, func(g format.Group) bool { return g.Name == name })
	if i < 0 {
		return 0, because(ErrNotExist, "there is no group %q", name)
	}
	return format.GroupID(i), nil
}

// changed returns the elements of now that are new or different.
func changed[T any, P codec.Pointer[T]](before, now []T) (edits []T) {
	for i := range now {
		if i >= len(before) || !bytes.Equal(codec.Encode(P(&before[i])), codec.Encode(P(&now[i]))) {
			edits = append(edits, now[i])
		}
	}
	return edits
}

// edits returns only what differs, which is all that other devices download.
func (d *draft) edits() *format.Edits {
	p := d.before
	e := &format.Edits{
		Nodes: changed(p.Nodes, d.Nodes), Groups: changed(p.Groups, d.Groups), Users: changed(p.Users, d.Users),
		Devices: changed(p.Devices, d.Devices), Rules: changed(p.Rules, d.Rules), Keys: d.Keys[len(p.Keys):],
		Snapshots: changed(p.Snapshots, d.Snapshots),
	}
	if d.Settings != p.Settings {
		e.Settings = &d.Settings
	}
	return e
}

// shareKeys makes the keys follow whatever was edited. In each zone, a device
// that has become a reader is granted the secret; if any has ceased to be one,
// all the others are granted a new secret.
func (k *keyring) shareKeys(ctx context.Context, d *draft) error {
	for i := range d.Rules {
		zone := &d.Rules[i]
		if zone.Removed || zone.Readers == nil {
			continue
		}
		isNew := i >= len(d.before.Rules)
		var readers, gained []*format.Device
		lost := d.rotate
		for j := range d.Devices {
			was := !isNew && j < len(d.before.Devices) && mayRead(d.before, &d.before.Rules[i], &d.before.Devices[j])
			is := mayRead(&d.Policy, zone, &d.Devices[j])
			if lost = lost || was && !is; is {
				readers = append(readers, &d.Devices[j])
			}
			if is && !was {
				gained = append(gained, &d.Devices[j])
			}
		}
		var old *secret.Zone
		var err error
		if !isNew && (lost || len(gained) > 0) {
			old, err = k.zone(ctx, d.before, &d.before.Rules[i])
		}
		switch {
		case err != nil:
		case isNew || lost:
			s, id := secret.New(), format.KeyID(len(d.Keys))
			d.Keys = append(d.Keys, s.Announce(id, zone.ID, old))
			err = d.grant(s, id, readers)
		case len(gained) > 0:
			err = d.grant(old.Newest().Secret(), d.before.Key(zone.ID).ID, gained)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (d *draft) grant(s secret.Secret, id format.KeyID, to []*format.Device) error {
	for _, device := range to {
		grant, err := s.Grant(id, device)
		if err != nil {
			return because(ErrInvalid, "%v", err)
		}
		d.grants = append(d.grants, grant)
	}
	return nil
}

var errNoChange = because(ErrInvalid, "nothing to change")

// prepare makes the amendment that edit asks for, and tries it out, because the
// servers' refusal would not say what was wrong.
func (c *Client) prepare(ctx context.Context, p *state.Policy, me format.DeviceID, edit func(*draft) error) (device.Draft, error) {
	if self := p.Device(me); self == nil || !p.Users[self.User].Admin {
		return device.Draft{}, because(ErrPermission, "only an administrator can do that")
	}
	d := newDraft(p)
	if err := edit(d); err != nil {
		return device.Draft{}, err
	}
	if err := c.keys.shareKeys(ctx, d); err != nil {
		return device.Draft{}, err
	}
	edits := d.edits()
	if bytes.Equal(codec.Encode(edits), codec.Encode(new(format.Edits))) {
		return device.Draft{}, errNoChange
	}
	trial := format.Amendment{Number: p.Number + 1, Prev: p.Hash, Admin: me, Edits: *edits}
	trial.Signature = c.key.Sign(trial.Claim(p.FS))
	if _, err := p.Preview(&trial); err != nil {
		return device.Draft{}, because(ErrInvalid, "%v", err)
	}
	return device.Draft{Edits: edits, Grants: d.grants}, nil
}

// amend changes the policy in one step. If another administrator gets in first,
// edit is called again.
func (c *Client) amend(ctx context.Context, op, subject string, edit func(*draft) error) error {
	for {
		status, err := c.tryAmend(ctx, edit)
		switch {
		case err == errNoChange:
			// The same change may have been made a moment ago, by a call that had no time to wait.
			err = c.device.OutlastLeases(ctx)
		case err == nil && (status == format.Conflict || status == format.StaleLink):
			continue
		case err == nil:
			err = refusals[status]
		}
		return fail(op, subject, err)
	}
}

func (c *Client) tryAmend(ctx context.Context, edit func(*draft) error) (format.Status, error) {
	if _, err := c.freshPolicy(ctx); err != nil {
		return 0, err
	}
	_, me, err := c.device.Policy(ctx)
	if err != nil {
		return 0, err
	}
	revokes := false
	pending, err := c.device.Submit(ctx, func(p *state.Policy) (device.Draft, error) {
		draft, err := c.prepare(ctx, p, me, edit)
		revokes = err == nil && takesAccess(draft.Edits, p)
		return draft, err
	})
	if err != nil {
		return 0, err
	}
	saved, err := pending.Wait(ctx)
	if err == nil && saved.Result.Status == format.OK && revokes {
		// Until then, a device that has lost its access could still read its cache.
		if err := c.device.OutlastLeases(ctx); err != nil {
			return 0, fmt.Errorf("%w; %w", err, ErrMayApply)
		}
	}
	return saved.Result.Status, err
}

// takesAccess reports whether edits revoke a device, or replace the keys of a zone.
func takesAccess(e *format.Edits, p *state.Policy) bool {
	return slices.ContainsFunc(e.Devices, func(d format.Device) bool { return d.Revoked }) ||
		slices.ContainsFunc(e.Keys, func(k format.Key) bool { return int(k.Zone) < len(p.Rules) })
}
