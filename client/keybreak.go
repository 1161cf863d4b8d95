package client

import (
	"context"
	"errors"
	"slices"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/state"
	"forkguard.dev/forkguard/internal/device"
	"forkguard.dev/forkguard/internal/device/secret"
)

// A new reader gets a zone's newest secret, which leads to all before it. So to hide a part of the zone's past from
// him, the chain gets a break. What is from before it stays with those who had it, and with all administrators.

var errUnfinished = because(ErrInvalid, `a directory is being made private, and until that is done new readers would get its past: `+
	`wait for it or, if it was interrupted, have an administrator repeat it or run "forkguard rekey"`)

// chainStart returns the first key that a zone's newest one must lead to.
func chainStart(zone *format.Rule) format.KeyID {
	if zone.Break == nil {
		return 0
	}
	return zone.Break.Since
}

// checkNewReaders refuses those who would need a secret from before an unfinished break.
func (d *draft) checkNewReaders(zone *format.Rule, gained []*format.Device) error {
	isOrdinary := func(device *format.Device) bool { return !d.Administers(device.ID) }
	if zone.IsUnfinished() && d.Keys[zone.Break.Former].Zone == zone.ID && slices.ContainsFunc(gained, isOrdinary) {
		return errUnfinished
	}
	return nil
}

// appointedFor returns the new administrators' devices, if they are owed more of a zone's secrets than its newest.
func (d *draft) appointedFor(zone *format.Rule) (appointed []*format.Device) {
	for i := 0; zone.Break != nil && i < len(d.Devices); i++ {
		if device := &d.Devices[i]; d.Administers(device.ID) && !d.before.Administers(device.ID) {
			appointed = append(appointed, device)
		}
	}
	return appointed
}

// handOnThePast grants new administrators the secrets that lead to all of a zone's from before its break.
// When all keys are replaced, as after a change of the root keys, those go into escrow again too: no new secret leads to them.
func (d *draft) handOnThePast(known secret.Set, zone *format.Rule, appointed []*format.Device) error {
	past := d.before.Keys[:chainStart(zone)]
	ends := secret.Set{}
	ends.Add(known.Follow(past, zone.ID)...)
	for _, key := range past {
		s, isKnown := known[key.Check]
		_, isEnd := ends[key.Check]
		d.lacksPast = d.lacksPast || key.Zone == zone.ID && !isKnown
		if key.Zone != zone.ID || !isEnd {
			continue
		}
		if d.rotate {
			d.escrow = append(d.escrow, escrowToRoots(s, key.ID, d.Charter)...)
		}
		if err := d.grant(s, key.ID, appointed); err != nil {
			return err
		}
	}
	return nil
}

// withTagKey adds the key of the tags to the secrets that a zone's next key leads to, if the zone has a break.
// It also mends a break in which a stolen key has named another.
func (d *draft) withTagKey(known secret.Set, zone *format.Rule, earlier []secret.Secret) []secret.Secret {
	tagKey, isKnown := known.TagKey(d.FS, d.before.Keys, zone.ID, zone.Break)
	if zone.Break == nil || !isKnown {
		return earlier
	}
	if !zone.Removed {
		mended := *zone.Break
		mended.Tags = tagKey.Check()
		zone.Break = &mended
	}
	return append(earlier, d.tagKeys(known, zone, tagKey)...)
}

// tagKeys returns a zone's first key of its tags, and that of its last Retag, which leads to those between.
func (d *draft) tagKeys(known secret.Set, zone *format.Rule, first secret.Secret) []secret.Secret {
	keys := []secret.Secret{first}
	for last := d.before.LastRetag(zone); last > 0; last = d.before.Retags[last-1].Follows {
		if key, isKnown := known.RetagKey(&d.before.Retags[last-1]); isKnown { // or else a stolen key has kept it back
			return append(keys, key)
		}
	}
	return keys
}

// breakChain gives a zone a key that leads to no earlier one. A directory
// that gets readers of its own by this draft, and keeps its rule, inherits its tags.
func (d *draft) breakChain(known secret.Set, zone *format.Rule, readers []*format.Device) error {
	tagKey, isKnown := known.TagKey(d.FS, d.before.Keys, zone.ID, zone.Break)
	if !isKnown {
		return errNotGranted
	}
	former := d.NewestKey(zone.ID).ID
	tagKeys := d.tagKeys(known, zone, tagKey)
	begin := func(r *format.Rule, b format.KeyBreak, readers []*format.Device) error {
		b.Since, b.Tags, b.Unfinished, b.Former = format.KeyID(len(d.Keys)), tagKey.Check(), true, former
		r.Break = &b
		return d.newKey(r.ID, tagKeys, readers)
	}
	for i, before := range d.before.Rules {
		if heir := &d.Rules[i]; before.Readers == nil && heir.Readers != nil && d.before.Zone(heir.Path).ID == zone.ID {
			readers, _, _ := d.readersOf(heir)
			if err := begin(heir, format.KeyBreak{Inherited: true, Retag: d.before.LastRetag(zone)}, readers); err != nil {
				return err
			}
		}
	}
	if zone.Break == nil {
		return begin(zone, format.KeyBreak{}, readers)
	}
	return begin(zone, *zone.Break, readers)
}

// keysForOld returns keys that decrypt an old version of the entry at a path, which may be from before a break.
func (k *keyring) keysForOld(ctx context.Context, p *state.Policy, keys *secret.Zone, path format.Path, e *format.Entry) (_ *secret.Zone, err error) {
	for _, sealed := range [...][]byte{e.Name, e.Content.Secret, e.Xattrs} {
		id, length := secret.KeyOf(sealed)
		if length == 0 || int(id) >= len(p.Keys) || keys == secret.Keyless() {
			continue
		}
		owner := &p.Rules[p.Keys[id].Zone]
		if id >= chainStart(owner) || len(path) == len(owner.Path) || !path.Within(owner.Path) {
			continue
		}
		if keys, err = k.withChainTo(ctx, p, keys, &p.Keys[id]); err != nil {
			return nil, err
		}
	}
	return keys, nil
}

// tagsOnly stands in for the keys that a zone had under an old policy, if those are from before a break. It gives the same tags, and decrypts only the present.
func (k *keyring) tagsOnly(ctx context.Context, then *state.Policy, zone *format.Rule) (*secret.Zone, error) {
	now := k.device.KnownPolicy()
	keys, err := k.chainTo(ctx, now, now.NewestKey(zone.ID))
	if err == nil {
		keys, err = keys.Retagged(then.Retags, then.LastRetag(zone))
	}
	if errors.Is(err, ErrGarbled) {
		return nil, errBeforeBreak
	}
	return keys, err
}

// leadsToZone reports whether a path is that of a zone, or above one.
func leadsToZone(p *state.Policy, path format.Path) bool {
	return slices.ContainsFunc(p.Rules, func(r format.Rule) bool { return r.Readers != nil && !r.Removed && r.Path.Within(path) })
}

// showPresentXattrs is for an old directory on the way to a zone, whose own entry is from before a break.
// With the extended attributes that it has now, a diff shows no change of them, and a restore makes none.
func (c *Client) showPresentXattrs(ctx context.Context, path string, old *answer) error {
	if len(old.Entry.Xattrs) == 0 {
		return nil
	}
	now, err := c.fresh().query(ctx, path, format.Query{Kind: format.Stat}, device.ReadRequest{})
	old.Entry.Xattrs = nil
	if err == nil && now.Status == format.OK && now.Entry.ID == old.Entry.ID {
		old.Entry.Xattrs, old.zone = now.Entry.Xattrs, now.zone
	}
	return err
}
