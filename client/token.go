package client

import (
	"context"
	"encoding/hex"
	"slices"
	"strings"
	"time"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/state"
	"forkguard.dev/forkguard/internal/device"
	"forkguard.dev/forkguard/internal/device/secret"
)

// MaxTokenTTL is how long a token can last.
const MaxTokenTTL = 366 * 24 * time.Hour

// A TokenSpec says what the jobs of a token may do. They never have a right that its maker lacks.
type TokenSpec struct {
	Name     string   // for lists and logs; the servers can read it
	Dirs     []string // jobs work inside these directories, which must exist
	ReadOnly bool
	TTL      time.Duration
	// Unattended lets jobs succeed while too few colleagues are connected to countersign for them; no gain in time
	// was measured. It is off because the note of such a job may fail to prove a fork without a server. Turn it on
	// in a team that has no devices which are always connected. See journal/countersigning-jobs.md.
	Unattended bool
}

// TokenInfo describes a token, and holds no secret.
type TokenInfo struct {
	ID, Name             string
	User, Device         string   // of its maker
	Dirs                 []string // with "?" for a name that this device cannot read
	ReadOnly, Unattended bool
	Expires              time.Time
}

// A token is all that a job needs to start from an empty home.
type token struct {
	invite  Invite
	grant   format.TokenGrant
	seed    [32]byte       // of grant.Key
	dirs    []string       // grant.Dirs, as names
	secrets []format.Grant // of the zones that those need, wrapped to grant.WrapKey
}

func (t *token) Code(c *codec.Coder) {
	t.invite.layout(invitationVersion)(c)
	t.grant.Code(c)
	c.Fixed(t.seed[:])
	codec.Each(c, &t.dirs, format.MaxScopeDirs, func(c *codec.Coder, dir *string) { c.String(dir, 256*format.MaxScopeTags) })
	codec.List(c, &t.secrets, format.MaxDevices)
}

func (t *token) key() format.PrivateKey { return format.NewPrivateKey(t.seed) }

func parseToken(text string) (*token, error) {
	t := new(token)
	if err := unarmor("token", text, t.Code); err != nil {
		return nil, err
	}
	spells := func(dir string, tags format.Path) bool {
		names, err := split(dir)
		return err == nil && len(names) == len(tags)
	}
	if len(t.dirs) == 0 || t.key().Public() != t.grant.Key || !slices.EqualFunc(t.dirs, t.grant.Dirs, spells) {
		return nil, because(ErrInvalid, "the parts of the token do not belong together")
	}
	return t, nil
}

func (s *TokenSpec) check() error {
	switch {
	case len(s.Dirs) == 0 || len(s.Dirs) > format.MaxScopeDirs:
		return because(ErrInvalid, "a token is for 1 to %d directories", format.MaxScopeDirs)
	case s.TTL < time.Second || s.TTL > MaxTokenTTL:
		return because(ErrInvalid, "a token lasts from a second to a year")
	case !format.IsTokenName(s.Name):
		return because(ErrInvalid, "a token's name is up to %d bytes of printable text", format.MaxTokenName)
	}
	return nil
}

// CreateToken lends some of this device's rights to any number of jobs: see [NewJob]. The token is one word, and is secret.
// It holds the keys of its directories. Those also decrypt all else that has the same readers, even once the token has ended.
func (c *Client) CreateToken(ctx context.Context, spec TokenSpec) (string, TokenInfo, error) {
	if err := spec.check(); err != nil {
		return "", TokenInfo{}, fail("create", "token", err)
	}
	for _, dir := range spec.Dirs {
		info, err := c.Stat(ctx, dir)
		if err == nil && !info.Mode.IsDir() {
			err = fail("create a token for", dir, ErrNotDir)
		}
		if err != nil {
			return "", TokenInfo{}, err
		}
	}
	var t *token
	err := c.changeTokens(ctx, func(p *state.Policy, me format.DeviceID) (_ *format.TokenChange, err error) {
		t, err = c.draftToken(ctx, p, me, &spec)
		if err != nil {
			return nil, err
		}
		return &format.TokenChange{User: p.Devices[me].User, Create: &t.grant}, nil
	})
	if err != nil {
		return "", TokenInfo{}, fail("create", "token", err)
	}
	t.invite = c.invite()
	return armor("token", t.Code), tokenInfo(c.device.KnownPolicy(), &t.grant, t.dirs), nil
}

func (c *Client) draftToken(ctx context.Context, p *state.Policy, me format.DeviceID, spec *TokenSpec) (*token, error) {
	if p.Settings.Apply < format.ApplyTokens {
		return nil, because(ErrInvalid, "this file system is from before tokens: it gets them once it has root keys, and an administrator has changed its policy with this version")
	}
	t := &token{seed: secret.New()}
	t.grant = format.TokenGrant{
		Maker: me, Name: spec.Name, Key: t.key().Public(), WrapKey: secret.NewIdentity(t.key()).Public(),
		ReadOnly: spec.ReadOnly, Unattended: spec.Unattended, Generation: p.Settings.Generation,
		Expires: uint64(c.device.Now().Add(spec.TTL + time.Second - 1).Unix()),
	}
	for _, dir := range spec.Dirs {
		at, err := c.keys.locate(ctx, p, dir)
		if err == nil {
			_, err = c.keys.zone(ctx, p, p.Zone(at.tags))
		}
		if err == nil && !spec.ReadOnly {
			err = c.keys.checkEscrows(ctx, at) // a job cannot check those of the zones on its way
		}
		if err != nil {
			return nil, err
		}
		names, _ := split(dir)
		t.dirs = append(t.dirs, "/"+strings.Join(names, "/"))
		t.grant.Dirs = append(t.grant.Dirs, at.tags)
	}
	if t.grant.Tags() > format.MaxScopeTags {
		return nil, because(ErrInvalid, "a token's paths can have %d names in all", format.MaxScopeTags)
	}
	t.grant.Signature = c.key.Sign(t.grant.Claim(p.FS))
	return t, c.wrapSecrets(ctx, p, t)
}

// wrapSecrets gives a token those of each zone that it covers a part of, and that this device may read.
func (c *Client) wrapSecrets(ctx context.Context, p *state.Policy, t *token) error {
	holder := &format.Device{ID: t.grant.Maker, WrapKey: t.grant.WrapKey}
	for i := range p.Rules {
		rule := &p.Rules[i]
		isZone := rule.Readers != nil && !rule.Removed
		if !isZone || !needsZone(p, &t.grant, rule) || !isReader(p, rule.ID, t.grant.Maker) {
			continue
		}
		zone, err := c.keys.zone(ctx, p, rule)
		if err != nil {
			return err
		}
		sets := []*secret.KeySet{zone.Newest()}
		if !zone.LeadsToFirst() {
			sets = append(sets, zone.First())
		}
		for _, keys := range sets {
			wrapped, err := keys.Secret().Grant(keys.ID(), holder)
			if err != nil {
				return err
			}
			t.secrets = append(t.secrets, wrapped)
		}
	}
	return nil
}

// needsZone reports whether a token covers anything that a zone's keys encrypt.
func needsZone(p *state.Policy, t *format.TokenGrant, zone *format.Rule) bool {
	return t.Covers(zone.Path) || slices.ContainsFunc(t.Dirs, func(dir format.Path) bool { return p.Zone(dir).ID == zone.ID })
}

func (c *Client) changeTokens(ctx context.Context, draft func(*state.Policy, format.DeviceID) (*format.TokenChange, error)) error {
	if c.keys.token != nil {
		return device.ErrOutsideToken
	}
	_, me, err := c.device.Policy(ctx)
	if err != nil {
		return err
	}
	update, err := c.device.Submit(ctx, func(p *state.Policy) (device.Draft, error) {
		change, err := draft(p, me)
		return device.Draft{Token: change}, err
	})
	if err != nil {
		return err
	}
	saved, err := update.Wait(ctx)
	switch {
	case err != nil:
		return err
	case saved.Result.Status == format.TooLarge:
		return because(ErrTooLarge, "a user can have %d tokens at once: revoke some", format.MaxTokens)
	}
	return refusals[saved.Result.Status]
}

func tokenInfo(p *state.Policy, t *format.TokenGrant, dirs []string) TokenInfo {
	maker := &p.Devices[t.Maker]
	return TokenInfo{
		ID: t.ID().String(), Name: t.Name, User: p.Users[maker.User].Name, Device: maker.Name,
		Dirs: dirs, ReadOnly: t.ReadOnly, Unattended: t.Unattended, Expires: time.Unix(int64(t.Expires), 0),
	}
}

// tokenOwner returns the user with a name, or this device's if that is empty.
func (c *Client) tokenOwner(ctx context.Context, name string) (format.UserID, error) {
	p, err := c.freshPolicy(ctx)
	if err != nil {
		return 0, err
	}
	if name == "" {
		_, me, err := c.device.Policy(ctx)
		return p.Devices[me].User, err
	}
	i := slices.IndexFunc(p.Users, func(u format.User) bool { return u.Name == name })
	if i < 0 {
		return 0, because(ErrNotExist, "there is no user %q", name)
	}
	return format.UserID(i), nil
}

// Tokens lists those of a user that still work, oldest first. An empty name stands for this device's user.
func (c *Client) Tokens(ctx context.Context, user string) (tokens []TokenInfo, err error) {
	query := format.Query{Kind: format.Tokens, Limit: format.MaxTokens}
	query.User, err = c.tokenOwner(ctx, user)
	for at, more := uint64(0), true; more && err == nil; {
		var reading *device.ReadResult
		reading, err = c.device.Read(ctx, device.ReadRequest{At: at, Queries: []format.Query{query}})
		if err != nil {
			break
		}
		page := &reading.Found[0]
		tokens, err = c.appendWorking(ctx, tokens, reading.Policy, page.Tokens)
		query.Since += uint32(len(page.Tokens))
		at = reading.Size
		more = page.More
	}
	return tokens, fail("list", "tokens", err)
}

func (c *Client) appendWorking(ctx context.Context, tokens []TokenInfo, p *state.Policy, grants []format.TokenGrant) ([]TokenInfo, error) {
	for i := range grants {
		t := &grants[i]
		isCurrent := t.Generation == p.Settings.Generation && int64(t.Expires) > c.device.Now().Unix()
		if !isCurrent || p.Device(t.Maker) == nil {
			continue
		}
		var dirs []string
		for _, tags := range t.Dirs {
			dir, err := c.spell(ctx, p, tags)
			if err != nil {
				return nil, err
			}
			dirs = append(dirs, dir)
		}
		tokens = append(tokens, tokenInfo(p, t, dirs))
	}
	return tokens, nil
}

// RevokeToken ends the token of a user that has an ID. An empty name stands for this device's user, and
// only an administrator may name another. It does not take back the keys that the token holds.
func (c *Client) RevokeToken(ctx context.Context, user, id string) error {
	raw, err := hex.DecodeString(id)
	if err != nil || len(raw) != len(format.TokenID{}) {
		return fail("revoke", "token", because(ErrInvalid, "a token's ID is 16 hexadecimal digits"))
	}
	change := format.TokenChange{Revoke: format.TokenID(raw)}
	change.User, err = c.tokenOwner(ctx, user)
	if err == nil {
		err = c.changeTokens(ctx, func(*state.Policy, format.DeviceID) (*format.TokenChange, error) { return &change, nil })
	}
	if err == ErrNotExist {
		err = because(ErrNotExist, "the user has no token %s", id)
	}
	return fail("revoke", "token", err)
}
