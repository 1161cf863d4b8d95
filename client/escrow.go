package client

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/state"
	"forkguard.dev/forkguard/internal/device/secret"
)

// An amendment holds each secret that it announces in escrow: wrapped to every device that is
// an administrator's both before and after it. Those that it appoints are left out, because the
// history shows it to everybody even if it fails. A writer checks the escrow before it uses a key,
// or a stolen administrator's key could have files saved that no administrator can read.

// ErrKeptBack is an [ErrPermission]: a directory's key was kept from an administrator.
var ErrKeptBack = because(ErrPermission, "nothing can be saved here, as the administrators could not read it")

// errReappointed is also what writers meet between the two steps of an honest appointment.
var errReappointed = because(ErrKeptBack, "%v", ErrKeptBack)

// appointmentWait is how long a writer waits for the second of those steps.
const appointmentWait = 10 * time.Second

// putInEscrow passes over a device with an unusable key, or that could block every revocation.
func (d *draft) putInEscrow(s secret.Secret, id format.KeyID) {
	for i := range d.before.Devices {
		device := &d.Devices[i]
		if !d.before.Administers(device.ID) || !d.Administers(device.ID) {
			continue
		}
		if wrapped, ok := s.Escrow(id, device); ok {
			d.escrow = append(d.escrow, wrapped)
		}
	}
}

// openEscrow adds to known the secrets of a zone that an amendment holds for this device.
func (k *keyring) openEscrow(known secret.Set, a *format.Amendment, zone format.RuleID, me format.DeviceID) {
	if a.Delivery == nil {
		return
	}
	keys := map[format.KeyID]*format.ZoneKey{}
	for i, key := range a.Keys {
		if key.Zone == zone {
			keys[key.ID] = &a.Keys[i]
		}
	}
	for _, wrapped := range a.Delivery.Escrow {
		key := keys[wrapped.Key]
		if wrapped.Device != me || key == nil {
			continue
		}
		if s, ok := k.identity.OpenEscrow(wrapped, key); ok {
			known.Add(s)
		}
	}
}

// escrowChecks remembers the keys that have passed checkEscrow. That holds for as
// long as the same devices are the administrators'.
type escrowChecks struct {
	policy         format.Hash // the last that was compared
	administrators []format.DeviceID
	passed         map[format.KeyID]*secret.KeySet
}

// under returns the keys that are known to pass under a policy.
func (e *escrowChecks) under(p *state.Policy) map[format.KeyID]*secret.KeySet {
	if e.policy == p.Hash {
		return e.passed
	}
	var administrators []format.DeviceID
	for i := range p.Devices {
		if id := p.Devices[i].ID; p.Administers(id) {
			administrators = append(administrators, id)
		}
	}
	if !slices.Equal(administrators, e.administrators) {
		e.administrators = administrators
		e.passed = map[format.KeyID]*secret.KeySet{}
	}
	e.policy = p.Hash
	return e.passed
}

// checkEscrows returns an error unless the administrators can read what is saved at a place.
// They need the keys of the outer zones too, for the tags that lead there.
func (k *keyring) checkEscrows(ctx context.Context, at place) error {
	for _, zone := range at.outer {
		if err := k.checkEscrow(ctx, zone); err != nil {
			return err
		}
	}
	return k.checkEscrow(ctx, at.zone)
}

// checkEscrow returns an error unless the administrators can read what is saved with a zone's
// keys. That takes the newest secret, and the first for the tags.
func (k *keyring) checkEscrow(ctx context.Context, zone *secret.Zone) error {
	p := k.device.KnownPolicy()
	newest := zone.Newest()
	k.mu.Lock()
	passed := k.escrowChecks.under(p)
	isChecked := passed[newest.ID()] == newest
	k.mu.Unlock()
	if isChecked {
		return nil
	}
	amendments, err := k.device.LocalAmendments(ctx, p)
	if err != nil {
		return err
	}
	if err := keptBack(p, amendments, newest); err != nil {
		return err
	}
	if !zone.LeadsToFirst() {
		err := keptBack(p, amendments, zone.First())
		if err != nil {
			return fmt.Errorf("%w, and then remove the directory's rule", err)
		}
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	passed[newest.ID()] = newest
	return nil
}

// keptBack returns an error if the amendment that announced a key lacks a true escrow for a device
// that it was owed to, or for one that had been dismissed by then and is an administrator's again.
//
// The founder made the first key, and earlier versions made no escrow. Their amendments
// cannot follow one of this version, and honest nodes take no more of them.
func keptBack(p *state.Policy, amendments []format.Amendment, g *secret.KeySet) error {
	announces := func(a format.Amendment) bool {
		return slices.ContainsFunc(a.Keys, func(key format.ZoneKey) bool { return key.ID == g.ID() })
	}
	at := slices.IndexFunc(amendments, announces)
	if at == 0 || !slices.ContainsFunc(amendments[:at+1], func(a format.Amendment) bool { return a.Delivery != nil }) {
		return nil
	}
	var escrow []format.Grant
	if delivery := amendments[at].Delivery; delivery != nil {
		escrow = delivery.Escrow
	}
	isLeftOut := func(id format.DeviceID) bool {
		want, isUsable := g.Secret().Escrow(g.ID(), &p.Devices[id])
		isWanted := func(got format.Grant) bool {
			return got.Device == want.Device && got.Key == want.Key && bytes.Equal(got.Wrapped, want.Wrapped)
		}
		return isUsable && !slices.ContainsFunc(escrow, isWanted)
	}
	maker := p.DeviceName(amendments[at].Signer)
	before := administratorsDevices(amendments[:at])
	after := administratorsDevices(amendments[:at+1])
	for _, id := range slices.Sorted(maps.Keys(before)) {
		if after[id] && isLeftOut(id) {
			return fmt.Errorf("%w: %q has kept key %d from %q, so an administrator must revoke that device",
				ErrKeptBack, maker, g.ID(), p.DeviceName(id))
		}
	}
	for _, id := range demotedDevices(amendments[:at+1]) {
		if p.Administers(id) && isLeftOut(id) {
			return fmt.Errorf("%w: %q made key %d while %q was demoted, so an administrator must repeat that user's appointment, or revoke the first device if it was stolen",
				errReappointed, maker, g.ID(), p.DeviceName(id))
		}
	}
	return nil
}

// administratorsDevices returns those that a chain of amendments leaves.
func administratorsDevices(amendments []format.Amendment) map[format.DeviceID]bool {
	devices := map[format.DeviceID]*format.Device{}
	isAdmin := map[format.UserID]bool{}
	for _, a := range amendments {
		for _, u := range a.Users {
			isAdmin[u.ID] = u.Admin
		}
		for i, d := range a.Devices {
			devices[d.ID] = &a.Devices[i]
		}
	}
	left := map[format.DeviceID]bool{}
	for id, d := range devices {
		if !d.Revoked && isAdmin[d.User] {
			left[id] = true
		}
	}
	return left
}

// demotedDevices returns those whose user has at some time lost the rights of an administrator.
func demotedDevices(amendments []format.Amendment) []format.DeviceID {
	devicesOf := map[format.UserID][]format.DeviceID{}
	demoted := map[format.UserID][]format.DeviceID{}
	isAdmin := map[format.UserID]bool{}
	for _, a := range amendments {
		for _, u := range a.Users {
			if isAdmin[u.ID] && !u.Admin {
				demoted[u.ID] = devicesOf[u.ID]
			}
			isAdmin[u.ID] = u.Admin
		}
		for _, d := range a.Devices {
			devicesOf[d.User] = append(devicesOf[d.User], d.ID)
		}
	}
	devices := slices.Concat(slices.Collect(maps.Values(demoted))...)
	slices.Sort(devices)
	return slices.Compact(devices)
}

// finishAppointment replaces every key if the user had been demoted, so that writers can check an escrow
// for that user's devices. The appointment itself cannot hold one, since it may fail.
func (c *Client) finishAppointment(ctx context.Context, op, user string) error {
	p := c.device.KnownPolicy()
	amendments, err := c.device.LocalAmendments(ctx, p)
	if err != nil {
		return unfinishedAppointment(op, user, err)
	}
	isUsers := func(id format.DeviceID) bool { return p.Users[p.Devices[id].User].Name == user }
	if !slices.ContainsFunc(demotedDevices(amendments), isUsers) {
		return nil
	}
	err = c.editAsAdmin(ctx, "replace", "keys", func(d *draft) error {
		d.rotate = true
		d.repeatable = true
		return nil
	})
	if err != nil {
		return unfinishedAppointment(op, user, err)
	}
	return nil
}

func unfinishedAppointment(op, user string, cause error) error {
	return fail(op, user, fmt.Errorf("the appointment was made, but writers may refuse to save until it is repeated: %w", cause))
}
