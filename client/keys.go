package client

import (
	"context"
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/state"
	"forkguard.dev/forkguard/internal/device"
	"forkguard.dev/forkguard/internal/device/home"
	"forkguard.dev/forkguard/internal/device/secret"
)

// A keyring holds the zones that this device has been granted.
type keyring struct {
	home     home.Dir
	device   *device.Device
	identity secret.Identity
	token    *token // if the device is a job
	// fetching has room for one, or a rotation would make every call fetch.
	fetching         chan struct{}
	grantsPerRequest int
	editsPerPart     int
	debt             keyDebt
	offers           offerBook
	zonesFound       atomic.Uint64 // counts the changes to zones

	mu           sync.Mutex
	zones        map[format.RuleID]*secret.Zone
	escrowChecks escrowChecks
}

// lacksZone reports whether err says that a path leads into a zone whose keys are not for this device or job.
func lacksZone(err error) bool { return isNoReader(err) || err == errKeysNowShared }

func newKeyring(dir home.Dir, d *device.Device, key format.PrivateKey) *keyring {
	return &keyring{
		home: dir, device: d, identity: secret.NewIdentity(key), grantsPerRequest: grantsPerRequest, editsPerPart: editsPerPart,
		fetching: make(chan struct{}, 1), zones: map[format.RuleID]*secret.Zone{}, offers: offerBook{home: dir},
	}
}

func (k *keyring) held(key *format.ZoneKey) *secret.Zone {
	k.mu.Lock()
	defer k.mu.Unlock()
	if z := k.zones[key.Zone]; z != nil && z.Holds(key) {
		return z
	}
	return nil
}

// zone returns the keys of a zone, as of a policy or a later one.
func (k *keyring) zone(ctx context.Context, p *state.Policy, zone *format.Rule) (*secret.Zone, error) {
	keys, err := k.chainTo(ctx, p, p.NewestKey(zone.ID))
	if err == nil {
		keys, err = keys.Retagged(p.Retags, p.LastRetag(zone))
	}
	if err != nil || !zone.IsUnfinished() {
		return keys, err
	}
	return k.withChainTo(ctx, p, keys, &p.Keys[zone.Break.Former])
}

// withChainTo returns keys that also decrypt what is under an earlier one.
func (k *keyring) withChainTo(ctx context.Context, p *state.Policy, keys *secret.Zone, earlier *format.ZoneKey) (*secret.Zone, error) {
	if keys.Holds(earlier) {
		return keys, nil
	}
	former, err := k.chainTo(ctx, p, earlier)
	if err != nil {
		return nil, err
	}
	return keys.With(former), nil
}

// chainTo returns the keys of a zone that include one of them.
func (k *keyring) chainTo(ctx context.Context, p *state.Policy, key *format.ZoneKey) (*secret.Zone, error) {
	if held := k.held(key); held != nil {
		return held, nil
	}
	select {
	case k.fetching <- struct{}{}:
		defer func() { <-k.fetching }()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	if held := k.held(key); held != nil {
		return held, nil
	}
	keys, err := k.find(ctx, p, key)
	if err != nil {
		return nil, err
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	k.zones[key.Zone] = keys
	k.zonesFound.Add(1)
	return keys, nil
}

var errNotGranted = because(ErrNoAnswer, "it was not granted, or the servers withhold it")

// find looks for a secret that leads to key: in the home, or else on the servers.
// Whoever became a reader after p was granted only a later one.
func (k *keyring) find(ctx context.Context, p *state.Policy, key *format.ZoneKey) (*secret.Zone, error) {
	now := k.device.KnownPolicy()
	if now == nil || !now.HasVersion(p.Number, p.Hash) {
		now = p
	}
	known := secret.Set{}
	k.openAll(known, k.home.Grants(), now, key.Zone)
	if k.token != nil {
		k.openAll(known, k.token.secrets, now, key.Zone)
	}
	if keys, _ := reach(known, now, key); keys != nil {
		return keys, nil
	}
	_, me, err := k.device.Policy(ctx)
	if err != nil {
		return nil, err
	}
	if !isReader(p, key.Zone, me) && !isReader(now, key.Zone, me) {
		return nil, errNotReader
	}
	if k.token != nil && isWithheld(now, key) {
		return nil, errBeforeBreak
	}
	if k.token != nil {
		return k.findForJob(ctx, known, now, key)
	}
	var keys *secret.Zone
	var broken error
	amendments := func() ([]format.Amendment, error) { return k.device.LocalAmendments(ctx, now) }
	err = k.fetch(ctx, known, now, amendments, key.Zone, func() bool {
		keys, broken = reach(known, now, key)
		return keys != nil
	})
	switch {
	case err != nil:
		return nil, err
	case keys != nil:
		k.keep(known, now, key.Zone, me)
		return keys, nil
	case broken != nil:
		return nil, broken
	case isWithheld(now, key) && !now.Administers(me):
		return nil, errBeforeBreak
	case now.Rules[key.Zone].Removed && !now.Administers(me) && !isReader(p, key.Zone, me):
		return nil, errNotReader // only administrators are still granted its keys
	}
	return nil, fmt.Errorf("this device lacks key %d, which it is owed: %w", key.ID, errNotGranted)
}

// isWithheld reports whether a key is from before a break, and no present entry needs it. Only administrators are still granted it.
func isWithheld(p *state.Policy, key *format.ZoneKey) bool {
	b := p.Rules[key.Zone].Break
	return b != nil && key.ID < b.Since && !(b.Unfinished && key.ID == b.Former)
}

// reach returns the keys of key's zone, or nil if the known secrets do not lead to key.
func reach(known secret.Set, p *state.Policy, key *format.ZoneKey) (*secret.Zone, error) {
	ends := known.Follow(p.Keys, key.Zone)
	if _, ok := known[key.Check]; !ok {
		return nil, nil
	}
	for _, newest := range slices.Backward(p.Keys) {
		if s, ok := known[newest.Check]; ok && newest.Zone == key.Zone {
			return secret.NewZoneWithBreak(p.FS, p.Keys[:newest.ID+1], p.Rules[key.Zone].Break, s, ends...)
		}
	}
	return nil, nil
}

// fetch adds a zone's secrets to known until there are enough: from each node's grants,
// and for an administrator from the amendments themselves.
func (k *keyring) fetch(ctx context.Context, known secret.Set, p *state.Policy, amendmentsOfP func() ([]format.Amendment, error), zone format.RuleID, isEnough func() bool) error {
	found, err := k.device.Grants(ctx, func(sent []format.Grant) bool {
		k.openAll(known, sent, p, zone)
		return isEnough()
	})
	if found || err != nil {
		return err
	}
	_, me, err := k.device.Policy(ctx)
	if err != nil || !p.Administers(me) {
		return err
	}
	amendments, err := amendmentsOfP()
	if err != nil {
		return err
	}
	for _, a := range slices.Backward(amendments) {
		had := len(known)
		k.openEscrow(known, &a, zone, me)
		if len(known) > had && isEnough() {
			break
		}
	}
	return nil
}

// openAll adds to known the secrets of a zone that grants hold, and those that they
// lead to. It tries one grant for each key, as a server could send any number of false ones.
func (k *keyring) openAll(known secret.Set, grants []format.Grant, p *state.Policy, zone format.RuleID) {
	byKey := map[format.KeyID]format.Grant{}
	for _, grant := range grants {
		byKey[grant.Key] = grant
	}
	for _, key := range slices.Backward(p.Keys) {
		grant, isGranted := byKey[key.ID]
		_, isKnown := known[key.Check]
		if key.Zone != zone || !isGranted || isKnown {
			continue
		}
		if s, ok := k.identity.Unwrap(grant, &key); ok {
			known.Add(s)
			known.Follow(p.Keys, zone)
		}
	}
}

// keep puts into the home the fewest secrets of a zone that lead to all the known ones.
func (k *keyring) keep(known secret.Set, p *state.Policy, zone format.RuleID, me format.DeviceID) {
	kept := slices.DeleteFunc(k.home.Grants(), func(old format.Grant) bool {
		return int(old.Key) < len(p.Keys) && p.Keys[old.Key].Zone == zone
	})
	ends := secret.Set{}
	ends.Add(known.Follow(p.Keys, zone)...)
	self := &format.Device{ID: me, WrapKey: k.identity.Public()}
	for _, key := range p.Keys {
		s, isEnd := ends[key.Check]
		if !isEnd || key.Zone != zone {
			continue
		}
		if grant, err := s.Grant(key.ID, self); err == nil {
			kept = append(kept, grant)
		}
	}
	k.home.SetGrants(kept) // if this fails, the next client asks again
}

// split checks a path and returns its names.
func split(p string) ([]string, error) {
	if !path.IsAbs(p) {
		return nil, because(ErrInvalid, `a path must start with "/"`)
	}
	names := slices.DeleteFunc(strings.Split(p[1:], "/"), func(name string) bool { return name == "" })
	if len(names) > format.MaxDepth {
		return nil, because(ErrNameTooLong, "a path can be at most %d names deep", format.MaxDepth)
	}
	for _, name := range names {
		if err := secret.CheckName(name); err != nil {
			return nil, err
		}
	}
	return names, nil
}

// A place is a path as the servers know it.
type place struct {
	name          string // the last one, or "/"
	tags          format.Path
	zone          *secret.Zone   // encrypts the entry there
	outer         []*secret.Zone // those on the way to that zone
	depth         int            // of that zone's directory
	private       bool           // that zone or one above it is not for everyone
	isStandIn     bool           // zone is not the true one: see zoneOnTheWay
	isBeforeBreak bool           // zone has only the right tags: see tagsOnly
}

// locate turns a path into tags. That takes no server, whatever its depth.
func (k *keyring) locate(ctx context.Context, p *state.Policy, path string) (place, error) {
	names, err := split(path)
	if err != nil {
		return place{}, err
	}
	known, err := k.token.knownTags(names)
	if err != nil {
		return place{}, err
	}
	at := place{name: "/", tags: make(format.Path, 0, len(names))}
	rule := p.Zone(nil)
	err = k.enter(ctx, p, rule, &at)
	for i, name := range names {
		if inner := p.Zone(at.tags); err == nil && inner.ID != rule.ID {
			rule, at.depth = inner, len(at.tags)
			at.outer = append(at.outer, at.zone)
			err = k.enter(ctx, p, rule, &at)
		}
		if err == nil && at.isStandIn && i >= len(known) {
			err = k.token.whyKeyless(rule)
		}
		if err != nil {
			break
		}
		at.private = at.private || !rule.Readers.Everyone
		at.name, at.tags = name, append(at.tags, at.zone.Tag(name))
		if i < len(known) {
			at.tags[i] = known[i]
		}
	}
	if err == nil && at.isBeforeBreak && !leadsToZone(p, at.tags) {
		err = errBeforeBreak
	}
	return at, err
}

// enter gives a place the keys of the next zone on its way. The past of a zone inside does not need that of this one.
func (k *keyring) enter(ctx context.Context, p *state.Policy, rule *format.Rule, at *place) (err error) {
	at.zone, at.isStandIn, err = k.zoneOnTheWay(ctx, p, rule)
	if at.isBeforeBreak = err == errBeforeBreak; at.isBeforeBreak {
		at.zone, err = k.tagsOnly(ctx, p, rule)
	}
	return err
}

// withPolicy calls try with the policy that the device has. Being no reader, lacking a key
// and having one that was kept back are refusals that no verified answer bears out, so they
// stand only if a fresh policy says the same. That read also finds servers that were rolled back.
func (c *Client) withPolicy(ctx context.Context, try func(*state.Policy) error) error {
	policy, _, err := c.device.Policy(ctx)
	if err != nil {
		return err
	}
	err = try(policy)
	isShutOut := lacksZone(err) || errors.Is(err, device.ErrOutsideToken)
	if !isShutOut && !errors.Is(err, errNotGranted) && !errors.Is(err, ErrKeptBack) {
		return err
	}
	return c.withFreshPolicy(ctx, try)
}

// withFreshPolicy calls try with the policy as it is now.
func (c *Client) withFreshPolicy(ctx context.Context, try func(*state.Policy) error) error {
	policy, err := c.freshPolicy(ctx)
	if err != nil {
		return err
	}
	return try(policy)
}

func (c *Client) freshPolicy(ctx context.Context) (*state.Policy, error) {
	reading, err := c.device.Read(ctx, device.ReadRequest{Queries: []format.Query{{Kind: format.Ping}}})
	if err != nil {
		return nil, err
	}
	return reading.Policy, nil
}

// checkKeys has an idle client learn of any revocation before it encrypts. If no
// answer comes, there is still time to sign, so that the save can apply later: the
// device sends it only once it has confirmed the keys.
func (c *Client) checkKeys(ctx context.Context) {
	if c.device.KeysRecent() {
		return
	}
	timeout := c.keysTimeout
	if deadline, ok := ctx.Deadline(); ok {
		timeout = min(timeout, time.Until(deadline)/2)
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	c.freshPolicy(device.SealFirst(ctx, false)) // the save will meet any error too, and nobody is told of this read
}

func (c *Client) locate(ctx context.Context, path string) (at place, err error) {
	err = c.withPolicy(ctx, func(p *state.Policy) (err error) {
		at, err = c.keys.locate(ctx, p, path)
		return err
	})
	return at, err
}

// locateConfirmed is locate that first makes a read, unless the keys are confirmed.
func (c *Client) locateConfirmed(ctx context.Context, path string) (place, error) {
	if !c.device.KeysRecent() {
		if _, err := c.freshPolicy(ctx); err != nil {
			return place{}, err
		}
	}
	return c.locate(ctx, path)
}
