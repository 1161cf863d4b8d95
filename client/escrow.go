package client

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"slices"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/state"
	"forkguard.dev/forkguard/internal/device/rootkey"
	"forkguard.dev/forkguard/internal/device/secret"
)

// An amendment holds each secret that it announces in escrow: wrapped to every root key, and to every
// device that is an administrator's both before and after it. Those that it appoints are left out, because
// the history shows it to everybody even if it fails. A writer checks the escrow before it uses a key,
// or a stolen administrator's key could have files saved that nobody else can ever read.

// ErrKeptBack is an [ErrPermission]: a directory's key was kept from an administrator.
var ErrKeptBack = because(ErrPermission, "nothing can be saved here, as the administrators could not read it")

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
	d.escrow = append(d.escrow, escrowToRoots(s, id, d.Charter)...)
}

// escrowToRoots wraps a secret to the current root keys of a charter, which may be nil.
func escrowToRoots(s secret.Secret, id format.KeyID, charter *format.Charter) (escrow []format.Grant) {
	if charter == nil {
		return nil
	}
	for i, key := range charter.CurrentRoots().Keys {
		if wrapped, ok := s.Escrow(id, rootkey.Recipient(i, &key)); ok {
			escrow = append(escrow, wrapped)
		}
	}
	return escrow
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

// escrowChecks remembers the keys that have passed checkEscrow. That holds for as long as the charter is the same.
type escrowChecks struct {
	charter uint64
	passed  map[format.KeyID]*secret.KeySet
}

// under returns the keys that are known to pass under a policy.
func (e *escrowChecks) under(p *state.Policy) map[format.KeyID]*secret.KeySet {
	var charter uint64
	if p.Charter != nil {
		charter = p.Charter.Number
	}
	if e.passed == nil || e.charter != charter {
		e.charter = charter
		e.passed = map[format.KeyID]*secret.KeySet{}
	}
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
	if zone == secret.Keyless() { // a token's maker has checked the zones on its way
		return nil
	}
	if !zone.LeadsToTags() {
		return fmt.Errorf("%w: its newest key does not lead to that of its tags, so an administrator must revoke the device that made it", ErrKeptBack)
	}
	p := k.device.KnownPolicy()
	newest := zone.Newest()
	k.mu.Lock()
	passed := k.escrowChecks.under(p)
	isChecked := passed[newest.ID()] == newest
	k.mu.Unlock()
	if isChecked {
		return nil
	}
	amendments, err := k.device.AmendmentsUntil(ctx, p, announces(newest.ID()))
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

func announces(id format.KeyID) func(format.Amendment) bool {
	return func(a format.Amendment) bool {
		return slices.ContainsFunc(a.Keys, func(key format.ZoneKey) bool { return key.ID == id })
	}
}

// keptBack returns an error if the amendment that announced a key lacks a true escrow for a device or a root
// key that it was owed to. The key that a zone uses now is owed to the root keys that there are now.
//
// Earlier versions made no escrow. Their amendments cannot follow one of this version, and
// honest nodes take no more of them.
func keptBack(p *state.Policy, amendments []format.Amendment, g *secret.KeySet) error {
	at := slices.IndexFunc(amendments, announces(g.ID()))
	var escrow []format.Grant
	if delivery := amendments[at].Delivery; delivery != nil {
		escrow = delivery.Escrow
	}
	isLeftOut := func(want format.Grant) bool {
		return !slices.ContainsFunc(escrow, func(got format.Grant) bool {
			return got.Device == want.Device && got.Key == want.Key && bytes.Equal(got.Wrapped, want.Wrapped)
		})
	}
	maker := p.DeviceName(amendments[at].Signer)
	if slices.ContainsFunc(amendments[:at+1], func(a format.Amendment) bool { return a.Delivery != nil }) {
		before, after := administratorsDevices(amendments[:at]), administratorsDevices(amendments[:at+1])
		for _, id := range slices.Sorted(maps.Keys(before)) {
			if want, isUsable := g.Secret().Escrow(g.ID(), &p.Devices[id]); after[id] && isUsable && isLeftOut(want) {
				return fmt.Errorf("%w: %q has kept key %d from %q, so an administrator must revoke that device",
					ErrKeptBack, maker, g.ID(), p.DeviceName(id))
			}
		}
	}
	if slices.ContainsFunc(escrowToRoots(g.Secret(), g.ID(), lastCharter(amendments[:at+1])), isLeftOut) {
		return fmt.Errorf("%w: %q has kept key %d from the root keys, so an administrator must revoke that device", ErrKeptBack, maker, g.ID())
	}
	isInUse := p.NewestKey(p.Keys[g.ID()].Zone).ID == g.ID()
	if isInUse && slices.ContainsFunc(escrowToRoots(g.Secret(), g.ID(), p.Charter), isLeftOut) {
		return fmt.Errorf(`%w: key %d is older than the root keys, so an administrator must run "forkguard root claim"`, ErrKeptBack, g.ID())
	}
	return nil
}

// lastCharter returns the one that a chain of amendments leaves, or nil.
func lastCharter(amendments []format.Amendment) *format.Charter {
	for _, a := range slices.Backward(amendments) {
		if a.Charter != nil {
			return a.Charter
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
	charter := lastCharter(amendments)
	left := map[format.DeviceID]bool{}
	for id, d := range devices {
		if !d.Revoked && isAdmin[d.User] && (charter == nil || slices.Contains(charter.Admins, d.Key)) {
			left[id] = true
		}
	}
	return left
}
