package client

import (
	"context"
	"path"
	"slices"
	"strings"
	"sync"
	"time"

	"forkguard.dev/forkguard/internal/device"
	"forkguard.dev/forkguard/internal/format"
	"forkguard.dev/forkguard/internal/home"
	"forkguard.dev/forkguard/internal/secret"
	"forkguard.dev/forkguard/internal/state"
)

// A keyring holds the zones that this device has been granted.
type keyring struct {
	home     home.Dir
	device   *device.Device
	identity secret.Identity
	// fetching has room for one, or a rotation would make every call fetch.
	fetching chan struct{}

	mu    sync.Mutex
	zones map[format.RuleID]*secret.Zone
}

var errNotReader = because(ErrPermission, "permission denied: not a reader of this directory")

// mayRead reports whether a device is owed the keys of a zone.
func mayRead(p *state.Policy, zone *format.Rule, d *format.Device) bool {
	return !d.Revoked && (p.Users[d.User].Admin || p.Contains(zone.Readers, d.User))
}

func newKeyring(dir home.Dir, d *device.Device, key format.PrivateKey) *keyring {
	return &keyring{
		home: dir, device: d, identity: secret.NewIdentity(key),
		fetching: make(chan struct{}, 1), zones: map[format.RuleID]*secret.Zone{},
	}
}

func (k *keyring) held(key *format.Key) *secret.Zone {
	k.mu.Lock()
	defer k.mu.Unlock()
	if z := k.zones[key.Zone]; z != nil && z.Holds(key) {
		return z
	}
	return nil
}

// zone returns the keys of a zone, as of a policy or a later one.
func (k *keyring) zone(ctx context.Context, p *state.Policy, zone *format.Rule) (*secret.Zone, error) {
	key := p.Key(zone.ID)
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
	s, err := k.secret(ctx, p, zone, key)
	if err != nil {
		return nil, err
	}
	keys, err := secret.NewZone(p.FS, p.Keys[:key.ID+1], s)
	if err != nil {
		return nil, err
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	k.zones[zone.ID] = keys
	return keys, nil
}

// secret finds a grant of key: in the home, or else on the servers.
func (k *keyring) secret(ctx context.Context, p *state.Policy, zone *format.Rule, key *format.Key) (secret.Secret, error) {
	kept := k.home.Grants()
	if s, _, ok := k.open(kept, key); ok {
		return s, nil
	}
	_, me, err := k.device.Policy(ctx)
	if err != nil {
		return secret.Secret{}, err
	}
	if int(me) >= len(p.Devices) || !mayRead(p, zone, &p.Devices[me]) {
		return secret.Secret{}, errNotReader
	}
	var (
		s     secret.Secret
		grant format.Grant
	)
	ok, err := k.device.Grants(ctx, func(sent []format.Grant) (ok bool) {
		s, grant, ok = k.open(sent, key)
		return ok
	})
	if err != nil {
		return secret.Secret{}, err
	}
	if !ok {
		return s, because(ErrNoAnswer, "the servers have not sent this device key %d, which it is owed", key.ID)
	}
	kept = slices.DeleteFunc(kept, func(old format.Grant) bool {
		return old.Key <= key.ID && p.Keys[old.Key].Zone == zone.ID
	})
	k.home.SetGrants(append(kept, grant)) // if this fails, the next client asks again
	return s, nil
}

// open tries only one grant, as a server could send any number of false ones.
func (k *keyring) open(grants []format.Grant, key *format.Key) (secret.Secret, format.Grant, bool) {
	for _, grant := range slices.Backward(grants) {
		if grant.Key == key.ID {
			s, ok := k.identity.Open(grant, key)
			return s, grant, ok
		}
	}
	return secret.Secret{}, format.Grant{}, false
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
	name    string // the last one, or "/"
	tags    format.Path
	zone    *secret.Zone // encrypts the entry there
	depth   int          // of that zone's directory
	private bool         // that zone or one above it is not for everyone
}

// locate turns a path into tags. That takes no server, whatever its depth.
func (k *keyring) locate(ctx context.Context, p *state.Policy, path string) (place, error) {
	names, err := split(path)
	if err != nil {
		return place{}, err
	}
	at := place{name: "/", tags: make(format.Path, 0, len(names))}
	rule := p.Zone(nil)
	at.zone, err = k.zone(ctx, p, rule)
	for _, name := range names {
		if inner := p.Zone(at.tags); err == nil && inner.ID != rule.ID {
			rule, at.depth = inner, len(at.tags)
			at.zone, err = k.zone(ctx, p, rule)
		}
		if err != nil {
			break
		}
		at.private = at.private || !rule.Readers.Everyone
		at.name, at.tags = name, append(at.tags, at.zone.Tag(name))
	}
	return at, err
}

// withPolicy calls try with the policy that the device has. Being no reader is
// the one refusal that no server was asked about, so it stands only if a fresh
// policy says the same.
func (c *Client) withPolicy(ctx context.Context, try func(*state.Policy) error) error {
	policy, _, err := c.device.Policy(ctx)
	if err != nil {
		return err
	}
	if err := try(policy); err != errNotReader {
		return err
	}
	if policy, err = c.freshPolicy(ctx); err != nil {
		return err
	}
	return try(policy)
}

func (c *Client) freshPolicy(ctx context.Context) (*state.Policy, error) {
	reading, err := c.device.Read(ctx, device.Read{Queries: []format.Query{{Ask: format.Stat}}})
	if err != nil {
		return nil, err
	}
	return reading.Policy, nil
}

// checkKeys has an idle client learn of any revocation before it encrypts. If no
// answer comes, there is still time to sign, so that the save can apply later: the
// device sends it only once it has confirmed the keys.
func (c *Client) checkKeys(ctx context.Context) {
	if c.device.KeysConfirmed() {
		return
	}
	timeout := c.keysTimeout
	if deadline, ok := ctx.Deadline(); ok {
		timeout = min(timeout, time.Until(deadline)/2)
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	c.freshPolicy(device.SealFirst(ctx, false)) // the save will meet any error too, and seals this read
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
	if !c.device.KeysConfirmed() {
		if _, err := c.freshPolicy(ctx); err != nil {
			return place{}, err
		}
	}
	return c.locate(ctx, path)
}
