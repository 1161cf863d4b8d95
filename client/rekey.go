package client

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"sync"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/state"
	"forkguard.dev/forkguard/internal/device"
	"forkguard.dev/forkguard/internal/device/secret"
)

// shareKeys makes the keys follow whatever was edited. In each zone, a device
// that has become a reader is granted the secret; if any has ceased to be one,
// all the others are granted a new secret.
func (k *keyring) shareKeys(ctx context.Context, d *draft) error {
	for i := range d.Rules {
		zone := &d.Rules[i]
		isNew := i >= len(d.before.Rules)
		var err error
		switch {
		case zone.Readers == nil, isNew && zone.Removed:
		case !isNew && d.before.Rules[i].Readers == nil: // see breakChain
		case isNew:
			readers, _, _ := d.readersOf(zone)
			err = d.newKey(zone.ID, nil, readers)
		default:
			err = k.shareKey(ctx, d, zone)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// readersOf returns the devices that are owed a zone's keys, those of them that were not,
// and whether any has lost that right. The past of a zone whose rule was removed stays
// in snapshots and in the history, so administrators are owed its keys for ever.
func (d *draft) readersOf(zone *format.Rule) (readers, gained []*format.Device, lost bool) {
	var earlier audience
	if int(zone.ID) < len(d.before.Rules) && d.before.Rules[zone.ID].Readers != nil {
		earlier = audienceOf(d.before, &d.before.Rules[zone.ID])
	}
	later := d.audienceOf(zone)
	for i := range d.Devices {
		device := &d.Devices[i]
		was := earlier != nil && i < len(d.before.Devices) && earlier.has(d.before, &d.before.Devices[i])
		is := later.has(&d.Policy, device)
		if zone.Removed {
			is = d.Administers(device.ID)
			was = is && d.before.Administers(device.ID)
		}
		if is {
			readers = append(readers, device)
		}
		if is && !was {
			gained = append(gained, device)
		}
		lost = lost || was && !is
	}
	return readers, gained, lost
}

// shareKey is shareKeys for one zone that exists already. A zone whose newest secret does not lead
// to all the others since its break gets a new one that does, which mends what a stolen key broke.
func (k *keyring) shareKey(ctx context.Context, d *draft, zone *format.Rule) error {
	readers, gained, lost := d.readersOf(zone)
	newest := d.before.NewestKey(zone.ID)
	isBreaking := slices.Contains(d.breaking, zone.ID)
	appointed := d.appointedFor(zone)
	if newest == nil || !d.rotate && !lost && !isBreaking && len(gained) == 0 && len(appointed) == 0 {
		return nil
	}
	if err := d.checkNewReaders(zone, gained); err != nil {
		return err
	}
	// The next key leads to none from before a break, so the lack of those must hold up no revocation.
	known, err := k.allSecrets(ctx, d, zone.ID, func(key *format.ZoneKey) bool { return key.ID >= chainStart(zone) })
	if zone.Removed && errors.Is(err, errNotGranted) {
		return nil // earlier versions granted such keys to nobody, so this device may never have had them
	}
	if err != nil {
		return err
	}
	if err := d.handOnThePast(known, zone, appointed); err != nil {
		return err
	}
	ends := known.Follow(d.before.Keys[chainStart(zone):], zone.ID)
	s, hasNewest := known[newest.Check]
	if d.rotate || lost || !hasNewest || len(ends) > 1 {
		err = d.newKey(zone.ID, d.withTagKey(known, zone, ends), readers)
	} else {
		err = d.grant(s, newest.ID, gained)
	}
	if err != nil || !isBreaking {
		return err
	}
	return d.breakChain(known, zone, readers)
}

// allSecrets returns every secret of a zone that this device can get. It fails if it
// lacks one that is needed, and that the servers may be withholding.
func (k *keyring) allSecrets(ctx context.Context, d *draft, zone format.RuleID, isNeeded func(*format.ZoneKey) bool) (secret.Set, error) {
	p := d.before
	known := secret.Set{}
	isMissing := func(key format.ZoneKey) bool {
		_, isKnown := known[key.Check]
		return key.Zone == zone && !isKnown && isNeeded(&key)
	}
	isComplete := func() bool { return hasAllKeys(known, p, zone) }
	k.openAll(known, k.home.Grants(), p, zone)
	if isComplete() {
		return known, nil
	}
	_, me, err := k.device.Policy(ctx)
	if err != nil {
		return nil, err
	}
	if d.amendments == nil {
		d.amendments = sync.OnceValues(func() ([]format.Amendment, error) { return k.device.LocalAmendments(ctx, p) })
	}
	if err := k.fetch(ctx, known, p, d.amendments, zone, isComplete); err != nil {
		return nil, err
	}
	k.keep(known, p, zone, me)
	if isComplete() {
		return known, nil
	}
	amendments, err := d.amendments()
	if err != nil {
		return nil, err
	}
	return known, d.maySkip(amendments, me, isMissing)
}

// hasAllKeys adds to known the secrets of a zone that it leads to, and reports whether those are all.
func hasAllKeys(known secret.Set, p *state.Policy, zone format.RuleID) bool {
	known.Follow(p.Keys, zone)
	return !slices.ContainsFunc(p.Keys, func(key format.ZoneKey) bool {
		_, isKnown := known[key.Check]
		return key.Zone == zone && !isKnown
	})
}

// maySkip returns an error unless a new key may pass over all the missing ones. It may if
// their amendment's escrow left out this device, which proves that its signer kept them back.
// Where there is no such proof, it takes that signer's removal from office.
func (d *draft) maySkip(amendments []format.Amendment, me format.DeviceID, isMissing func(format.ZoneKey) bool) error {
	owner := d.Devices[me].User
	var isEnrolled, isAdmin, hadEscrow bool
	isListed := true
	for _, a := range amendments {
		wasOwedEscrow := isEnrolled && isAdmin && isListed
		if a.Charter != nil {
			isListed = slices.Contains(a.Charter.Admins, d.Devices[me].Key)
		}
		isEnrolled = isEnrolled || slices.ContainsFunc(a.Devices, func(device format.Device) bool { return device.ID == me })
		for _, u := range a.Users {
			if u.ID == owner {
				isAdmin = u.Admin
			}
		}
		hadEscrow = hadEscrow || a.Delivery != nil
		isProved := hadEscrow && wasOwedEscrow && isAdmin && isListed
		at := slices.IndexFunc(a.Keys, isMissing)
		if at >= 0 && !isProved && (a.Number == 0 || d.Administers(a.Signer)) {
			return fmt.Errorf("this device lacks key %d, which %q announced: %w", a.Keys[at].ID, d.before.DeviceName(a.Signer), errNotGranted)
		}
	}
	return nil
}

// newKey announces a zone's next secret, which leads to earlier ones, and grants it to the
// zone's readers. If one key cannot hold them all, it announces several.
func (d *draft) newKey(zone format.RuleID, earlier []secret.Secret, readers []*format.Device) error {
	for {
		s := secret.New()
		id := format.KeyID(len(d.Keys))
		held := min(len(earlier), secret.MaxEarlier)
		d.Keys = append(d.Keys, s.AnnounceAfter(id, zone, earlier[:held]))
		if held == len(earlier) {
			d.putInEscrow(s, id)
			return d.grant(s, id, readers)
		}
		earlier = append([]secret.Secret{s}, earlier[held:]...)
	}
}

// grant wraps a secret to some devices. A new device with an unusable key is an error. One
// that is in the policy already is passed over, or it could block every revocation.
func (d *draft) grant(s secret.Secret, id format.KeyID, to []*format.Device) error {
	grants := make([]format.Grant, len(to))
	failures := make([]error, len(to))
	var workers sync.WaitGroup
	stride := min(runtime.GOMAXPROCS(0), len(to))
	for first := range stride {
		workers.Go(func() {
			for i := first; i < len(to); i += stride {
				grants[i], failures[i] = s.Grant(id, to[i])
			}
		})
	}
	workers.Wait()
	for i, err := range failures {
		if err == nil {
			d.grants = append(d.grants, grants[i])
		} else if int(to[i].ID) >= len(d.before.Devices) {
			return because(ErrInvalid, "%v", err)
		}
	}
	return nil
}

// grantsPerRequest take about half of a request, which leaves the rest for the edits.
const grantsPerRequest = 100_000

// sendGrants sends grants of keys that the policy has, with amendments that change nothing.
func (c *Client) sendGrants(ctx context.Context, grants []format.Grant) error {
	for part := range slices.Chunk(grants, c.keys.grantsPerRequest) {
		pending, err := c.device.Submit(ctx, func(*state.Policy) (device.Draft, error) {
			return device.Draft{Edits: new(format.Edits), Grants: part}, nil
		})
		if err != nil {
			return err
		}
		saved, err := pending.Wait(ctx)
		if err != nil {
			return err
		}
		if err := refusals[saved.Result.Status]; err != nil {
			return err
		}
	}
	return nil
}
