package client

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/state"
	"forkguard.dev/forkguard/internal/device"
)

// A draft is a copy of the policy for an administrator to edit. The lists
// inside its elements are shared with the original: replace them, never change
// them. Its rules are not indexed, so ask before about paths.
type draft struct {
	state.Policy
	before      *state.Policy
	grants      []format.Grant
	escrow      []format.Grant  // of the new keys
	rotate      bool            // every zone gets a new secret
	breaking    []format.RuleID // zones whose keys get a break
	newlyPurged []format.Hash
	barring     []format.Hash
	// repeatable says that making the same change again replaces every key. Grants that
	// do not fit in the amendment can then follow it, since an interruption can be mended.
	repeatable bool
	// interim says that another amendment follows at once, and replaces keys too.
	// Only the last one waits until nobody uses the outdated ones.
	interim bool
	// isPart says that this is one of several amendments, and that the edit sees to the keys: see dismissInParts.
	isPart bool
	// lacksPast says that this device could not hand on some secrets from before a break.
	lacksPast bool
	// evenIfSame has the amendment made although it changes nothing.
	evenIfSame bool
	// fences are the serial numbers of the holds that it rests on.
	fences []uint32
	// root signs the draft's charter, if that is new.
	root *Root
	// amendments returns those that led to before. A stolen key can make every zone need them.
	amendments func() ([]format.Amendment, error)
	users      map[string]format.UserID
}

func newDraft(p *state.Policy) *draft {
	d := &draft{Policy: *p, before: p, users: make(map[string]format.UserID, len(p.Users))}
	d.Nodes, d.Groups, d.Users = slices.Clone(p.Nodes), slices.Clone(p.Groups), slices.Clone(p.Users)
	d.Devices, d.Rules, d.Keys = slices.Clone(p.Devices), slices.Clone(p.Rules), slices.Clone(p.Keys)
	d.Snapshots = slices.Clone(p.Snapshots)
	d.Quotas = slices.Clone(p.Quotas)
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
		Snapshots: changed(p.Snapshots, d.Snapshots), Quotas: changed(p.Quotas, d.Quotas), Purged: d.newlyPurged, Barred: d.barring,
		Retags: d.Retags[len(p.Retags):],
	}
	if d.Settings != p.Settings {
		e.Settings = &d.Settings
	}
	if d.Charter != p.Charter {
		e.Charter = d.Charter
	}
	if !slices.Equal(d.Listeners, p.Listeners) {
		e.Listeners = &d.Listeners
	}
	if len(d.escrow) > 0 {
		e.Delivery = &format.Delivery{Escrow: d.escrow}
	}
	return e
}

var errNoChange = because(ErrInvalid, "nothing to change")

// prepare makes the amendment that edit asks for, and tries it out, because the
// servers' refusal would not say what was wrong. It also returns the grants that must follow it.
func (c *Client) prepare(ctx context.Context, p *state.Policy, me format.DeviceID, edit func(*draft) error) (_ device.Draft, later []format.Grant, _ error) {
	d := newDraft(p)
	if err := edit(d); err != nil {
		return device.Draft{}, nil, err
	}
	if d.root != nil {
		if err := d.root.signDraft(d); err != nil {
			return device.Draft{}, nil, err
		}
	}
	if !d.isPart {
		if err := c.keys.shareKeys(ctx, d); err != nil {
			return device.Draft{}, nil, err
		}
	}
	if d.lacksPast {
		c.log.Warn(`this device cannot read some history from before a directory was made private, nor pass its keys on: ` +
			`run "forkguard rekey" on an administrator's device that can, and then "forkguard root claim" here`)
	}
	edits := d.edits()
	if !d.evenIfSame && bytes.Equal(codec.Encode(edits), codec.Encode(new(format.Edits))) {
		return device.Draft{}, nil, errNoChange
	}
	rules := uint32(format.ApplyVersion)
	if d.Charter == nil {
		rules = format.ApplyCharter - 1
		c.log.Warn(`this file system has no root keys yet, so any administrator's key can make them: run "forkguard root init"`)
	}
	if d.Settings.Apply < rules { // so that an upgraded file system gets the present rules
		d.Settings.Apply = rules
		edits.Settings = &d.Settings
	}
	trial := format.Amendment{Number: p.Number + 1, Prev: p.Hash, Signer: me, Edits: *edits}
	trial.Signature = c.key.Sign(trial.Claim(p.FS))
	if _, err := p.Preview(&trial); err != nil {
		return device.Draft{}, nil, because(ErrInvalid, "%v", err)
	}
	// The servers can apply a charter whatever they answer, so no later one may take its number.
	// Only a first one may lose to another administrator's.
	if d.root != nil && p.Charter != nil {
		if err := d.root.client.device.LearnCharter(d.Charter); err != nil {
			return device.Draft{}, nil, err
		}
	}
	fitting := len(d.grants)
	switch {
	case d.isPart: // its escrow may take all the room
		fitting = min(fitting, max(c.keys.grantsPerRequest-len(d.escrow), 0))
	case d.repeatable:
		fitting = min(fitting, c.keys.grantsPerRequest)
	}
	return device.Draft{Edits: edits, Grants: d.grants[:fitting], Fences: d.fences}, d.grants[fitting:], nil
}

// editAsAdmin changes the policy in one step. If another administrator gets in first,
// edit is called again.
func (c *Client) editAsAdmin(ctx context.Context, op, subject string, edit func(*draft) error) error {
	return c.amend(ctx, op, subject, func(d *draft) error {
		if !isAdministrator(d.before, c.key.Public()) {
			return errNotAdministrator
		}
		return edit(d)
	})
}

var errNotAdministrator = because(ErrPermission, "only an administrator can do that")

// amend is editAsAdmin for any device. One that is no administrator's must bear a charter.
func (c *Client) amend(ctx context.Context, op, subject string, edit func(*draft) error) error {
	err := c.amendPastRivals(ctx, op, subject, edit)
	if errors.Is(err, ErrNoAnswer) { // FinishKeyChange learns the outcome later
		return err
	}
	if err := c.withdrawOffers(ctx); err != nil {
		c.log.Warn(`keys were sent for somebody who has not become a reader: an administrator should run "forkguard rekey"`, "error", err)
	}
	return err
}

func (c *Client) amendPastRivals(ctx context.Context, op, subject string, edit func(*draft) error) error {
	defer c.keys.offers.hold()()
	for {
		status, err := c.tryAmend(ctx, edit)
		switch {
		case err == errNoChange:
			// The same change may have been made a moment ago, by a call that had no time to wait.
			if err = c.device.OutlastKeys(ctx); err == nil {
				c.finishKeyChange(ctx)
			}
		case err == nil && (status == format.Conflict || status == format.StaleLink):
			continue
		case err == nil:
			err = refusals[status]
		}
		return fail(op, subject, err)
	}
}

func (c *Client) tryAmend(ctx context.Context, edit func(*draft) error) (format.Status, error) {
	if c.keys.token != nil {
		return 0, device.ErrOutsideToken
	}
	if _, err := c.freshPolicy(ctx); err != nil {
		return 0, err
	}
	_, me, err := c.device.Policy(ctx)
	if err != nil {
		return 0, err
	}
	revokes := false
	interim := false
	debt := &debtNote{keys: c.keys}
	defer debt.end()
	var later []format.Grant
	pending, err := c.device.Submit(ctx, func(p *state.Policy) (device.Draft, error) {
		draft, rest, err := c.prepare(ctx, p, me, func(d *draft) error {
			err := edit(d)
			interim = d.interim
			return err
		})
		later = rest
		revokes = err == nil && takesAccess(draft.Edits, p)
		if err == nil && (revokes || mayOweTokenKeys(draft.Edits, p)) {
			err = debt.begin()
		}
		if err == nil {
			err = c.keys.offers.record(p, draft)
		}
		return draft, err
	})
	if err != nil {
		return 0, err
	}
	saved, err := pending.Wait(ctx)
	debt.end()
	if err == nil && saved.Result.Status == format.OK && revokes {
		if err := c.sendGrants(ctx, later); err != nil {
			return 0, fmt.Errorf("the change was made, but some devices lack their keys until it is made again: %w", err)
		}
		if interim {
			return format.OK, nil
		}
		// Until then, a device that has lost its access could still read its cache,
		// and others could still send it something under the keys that it has.
		if err := c.device.OutlastKeys(ctx); err != nil {
			return 0, fmt.Errorf("%w; %w", err, ErrMayApply)
		}
	}
	isMade := err == nil && saved.Result.Status == format.OK && !interim
	if isMade {
		c.finishKeyChange(ctx)
	}
	return saved.Result.Status, err
}

// takesAccess reports whether edits revoke a device, replace the keys or tags of a zone, or
// make a zone that is not for everyone.
func takesAccess(e *format.Edits, p *state.Policy) bool {
	isNewlyPrivate := func(r format.Rule) bool {
		return int(r.ID) >= len(p.Rules) && r.Readers != nil && !r.Readers.Everyone
	}
	return len(e.Retags) > 0 || slices.ContainsFunc(e.Devices, func(d format.Device) bool { return d.Revoked }) ||
		slices.ContainsFunc(e.Keys, func(k format.ZoneKey) bool { return int(k.Zone) < len(p.Rules) }) ||
		slices.ContainsFunc(e.Rules, isNewlyPrivate)
}
