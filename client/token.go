package client

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/state"
	"forkguard.dev/forkguard/internal/device"
	"forkguard.dev/forkguard/internal/device/home"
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
	Confirm  Confirmation
	// SharedKeys accepts directories that have no readers of their own. The token's keys then decrypt
	// all else that has the same readers, by default the whole tree. See journal/bugs/token-opened-the-whole-tree.md.
	SharedKeys bool
	// NoInnerZones keeps jobs out of each directory inside Dirs that has readers of its own, now or later, unless Dirs names it too.
	// Without it they go wherever the maker may. It gains safety, not speed: set it if the token's holder is trusted less than its maker.
	// See journal/signing-on.md.
	NoInnerZones bool
}

// A SharedKeysError refuses a token whose keys would open more than its directories. It is an [ErrInvalid].
type SharedKeysError struct {
	Dir    string // which has no keys of its own
	Zone   string // the directory above it whose keys it has
	Remedy Rule   // gives Dir keys of its own, and changes nobody's rights
}

func (e *SharedKeysError) Unwrap() error { return ErrInvalid }
func (e *SharedKeysError) Error() string {
	return fmt.Sprintf("%s has no keys of its own, so the token's holder could decrypt the rest of %s too", e.Dir, e.Zone)
}

// checkConfined returns an error if a directory lies in a zone whose keys the token may not have.
func (t *token) checkConfined(p *state.Policy) error {
	for i, dir := range t.grant.Dirs {
		if zone := p.Zone(dir); !needsZone(p, &t.grant, zone) {
			names, _ := split(t.dirs[i])
			remedy := publicRule(p, p.Rule(dir), t.dirs[i])
			remedy.Readers = namesOf(p, zone.Readers)
			return &SharedKeysError{t.dirs[i], "/" + strings.Join(names[:len(zone.Path)], "/"), remedy}
		}
	}
	return nil
}

// A Confirmation is what the jobs of a token wait for before they succeed. It is signed into the token, so no server can change it.
type Confirmation uint8

// The choices. See journal/two-kinds-of-token.md.
const (
	// ConfirmAuto is ConfirmByColleagues if the policy names enough listening devices to countersign. Otherwise it fails
	// with [ErrNoListeners], unless the home has "settings unattended-tokens yes".
	ConfirmAuto Confirmation = iota
	// ConfirmByColleagues makes a job's note prove any fork, but fails the job while too few colleagues are connected.
	ConfirmByColleagues
	// ConfirmBySeal needs nobody. Servers can let such an unattended job succeed on a branch that they throw away.
	ConfirmBySeal
)

// ErrNoListeners refuses a token whose kind was left open. It is an [ErrInvalid].
var ErrNoListeners = because(ErrInvalid, "too few listeners are named to countersign its jobs, so choose whether it is to be countersigned or unattended")

// isUnattended is true only by the user's choice, since servers can throw away the work of such a job.
func (c Confirmation) isUnattended(p *state.Policy, dir home.Dir) (bool, error) {
	if c != ConfirmAuto || p.ListenersCountersign() {
		return c == ConfirmBySeal, nil
	}
	settings, err := dir.Settings()
	if err == nil && !settings.UnattendedTokens {
		err = ErrNoListeners
	}
	return err == nil, err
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
	head    format.Checkpoint // which its maker had accepted
	grant   format.TokenGrant
	seed    [32]byte       // of grant.Key
	dirs    []string       // grant.Dirs, as names
	secrets []format.Grant // of the zones that those need, wrapped to grant.WrapKey
}

func (t *token) Code(c *codec.Coder) {
	t.invite.layout(tokenInvitationVersion)(c)
	t.head.Code(c)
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
	fitsGrant := t.key().Public() == t.grant.Key && t.head.Size() == t.grant.Since
	if len(t.dirs) == 0 || !fitsGrant || !slices.EqualFunc(t.dirs, t.grant.Dirs, spells) {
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
	case s.SharedKeys && s.NoInnerZones:
		return because(ErrInvalid, "a token with SharedKeys cannot have NoInnerZones")
	case !format.IsTokenName(s.Name):
		return because(ErrInvalid, "a token's name is up to %d bytes of printable text", format.MaxTokenName)
	}
	return nil
}

// CreateToken lends some of this device's rights to any number of jobs: see [NewJob]. The token is one word, and is secret.
// It holds the keys of its directories. If those open anything else, it fails with a [*SharedKeysError], unless the spec accepts that.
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
	if _, err := c.freshPolicy(ctx); err != nil { // or the servers could hide the listening devices without a fork
		return "", TokenInfo{}, fail("create", "token", err)
	}
	var t *token
	draft := func(p *state.Policy, me format.DeviceID) (_ *format.TokenChange, err error) {
		t, err = c.draftToken(ctx, p, me, &spec)
		if err != nil {
			return nil, err
		}
		return &format.TokenChange{User: p.Devices[me].User, Create: &t.grant}, nil
	}
	err := c.changeTokens(ctx, draft)
	for err == errTooManyTokens {
		if err = c.removeEndedTokens(ctx); err != nil {
			break
		}
		err = c.changeTokens(ctx, draft)
	}
	if err != nil {
		return "", TokenInfo{}, fail("create", "token", err)
	}
	t.invite = c.invite()
	return armor("token", t.Code), tokenInfo(c.device.KnownPolicy(), &t.grant, t.dirs), nil
}

func (c *Client) draftToken(ctx context.Context, p *state.Policy, me format.DeviceID, spec *TokenSpec) (_ *token, err error) {
	if p.Settings.Apply < format.ApplyTokens {
		return nil, because(ErrInvalid, "this file system is from before tokens: it gets them once it has root keys, and an administrator has changed its policy with this version")
	}
	if spec.NoInnerZones && p.Settings.Apply < format.ApplyRecalls {
		return nil, because(ErrInvalid, `this file system cannot keep a token out of inner directories yet: have an administrator run "forkguard rekey"`)
	}
	t := &token{seed: secret.New(), head: c.device.HeadForToken()}
	t.grant = format.TokenGrant{
		Maker: me, Name: spec.Name, Key: t.key().Public(), WrapKey: secret.NewIdentity(t.key()).Public(),
		ReadOnly: spec.ReadOnly, Confined: !spec.SharedKeys, NoInnerZones: spec.NoInnerZones,
		Generation: p.Settings.Generation, Since: t.head.Size(), Expires: uint64(c.device.Now().Add(spec.TTL + time.Second - 1).Unix()),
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
	if err := t.checkConfined(p); err != nil {
		return nil, err
	}
	if t.grant.Unattended, err = spec.Confirm.isUnattended(p, c.keys.home); err != nil {
		return nil, err
	}
	if slices.ContainsFunc(zonesOfToken(p, &t.grant), (*format.Rule).IsUnfinished) {
		return nil, errUnfinished
	}
	t.grant.Signature = c.key.Sign(t.grant.Claim(p.FS))
	t.secrets, err = c.keys.wrapForToken(ctx, p, &t.grant)
	if len(t.secrets) > format.MaxTokenKeys {
		return nil, because(ErrInvalid, "a token can hold the keys of %d directories with readers of their own: choose narrower paths", format.MaxTokenKeys)
	}
	return t, err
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
		return errTooManyTokens
	}
	return refusals[saved.Result.Status]
}

var errTooManyTokens = because(ErrTooLarge, "a user can have %d tokens at once: revoke some", format.MaxTokens)

// removedAtOnce is how many ended tokens give way when a user's list is full.
const removedAtOnce = 16

// removeEndedTokens makes room in this user's list, or returns errTooManyTokens. Apply removes only
// the tokens that have expired, since it would have to read every grant to find the other ended ones.
func (c *Client) removeEndedTokens(ctx context.Context) error {
	owner, err := c.tokenOwner(ctx, "")
	if err != nil {
		return err
	}
	grants, p, err := c.listedTokens(ctx, []format.User{{ID: owner}})
	if err != nil {
		return err
	}
	now := c.device.EarliestNow()
	isFull := len(grants) == format.MaxTokens
	ended := slices.DeleteFunc(grants, func(t format.TokenGrant) bool { return tokenWorks(p, &t, now) })
	if isFull && len(ended) == 0 {
		return errTooManyTokens
	}
	for _, t := range ended[:min(len(ended), removedAtOnce)] {
		change := &format.TokenChange{User: owner, ID: t.ID()}
		err := c.changeTokens(ctx, func(*state.Policy, format.DeviceID) (*format.TokenChange, error) { return change, nil })
		if err != nil && !errors.Is(err, ErrNotExist) {
			return err
		}
	}
	return nil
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
func (c *Client) Tokens(ctx context.Context, user string) ([]TokenInfo, error) {
	owner, err := c.tokenOwner(ctx, user)
	if err != nil {
		return nil, fail("list", "tokens", err)
	}
	grants, p, err := c.workingTokens(ctx, []format.User{{ID: owner}})
	tokens := make([]TokenInfo, len(grants))
	for i := range grants {
		dirs := make([]string, len(grants[i].Dirs))
		for j := 0; err == nil && j < len(dirs); j++ {
			dirs[j], err = c.spell(ctx, p, grants[i].Dirs[j])
		}
		tokens[i] = tokenInfo(p, &grants[i], dirs)
	}
	return tokens, fail("list", "tokens", err)
}

// tokensPerPage keeps a read of usersPerRead full pages within the cost that one may have.
const tokensPerPage = 128

// workingTokens returns those of some users, and the policy under which they work. It goes by this device's clock or its node's, whichever is earlier.
func (c *Client) workingTokens(ctx context.Context, users []format.User) (grants []format.TokenGrant, p *state.Policy, err error) {
	grants, p, err = c.listedTokens(ctx, users)
	now := c.device.EarliestNow()
	return slices.DeleteFunc(grants, func(t format.TokenGrant) bool { return !tokenWorks(p, &t, now) }), p, err
}

func tokenWorks(p *state.Policy, t *format.TokenGrant, now time.Time) bool {
	return p.CheckToken(t, uint64(max(now.Unix(), 0))) == nil && p.SignedByMaker(t)
}

// listedTokens is workingTokens with those that have ended, and that the registry still holds.
func (c *Client) listedTokens(ctx context.Context, users []format.User) (grants []format.TokenGrant, p *state.Policy, err error) {
	var request device.ReadRequest
	for _, user := range users {
		request.Queries = append(request.Queries, format.Query{Kind: format.Tokens, User: user.ID, Limit: tokensPerPage})
	}
	for len(request.Queries) > 0 {
		reading, err := c.device.Read(ctx, request)
		if err != nil {
			return nil, nil, err
		}
		rest := device.ReadRequest{At: reading.Size}
		for i, query := range request.Queries {
			page := &reading.Found[i]
			grants = append(grants, page.Tokens...)
			query.Since += uint32(len(page.Tokens))
			if page.More {
				rest.Queries = append(rest.Queries, query)
			}
		}
		request = rest
		p = reading.Policy
	}
	return grants, p, nil
}

// RevokeToken ends the token of a user that has an ID. An empty name stands for this device's user, and
// only an administrator may name another. It does not take back the keys that the token holds.
// It returns once no job can answer from its cache, which takes two or three seconds.
func (c *Client) RevokeToken(ctx context.Context, user, id string) error {
	raw, err := hex.DecodeString(id)
	if err != nil || len(raw) != len(format.TokenID{}) {
		return fail("revoke", "token", because(ErrInvalid, "a token's ID is 16 hexadecimal digits"))
	}
	change := format.TokenChange{ID: format.TokenID(raw)}
	change.User, err = c.tokenOwner(ctx, user)
	if err == nil {
		err = c.changeTokens(ctx, func(*state.Policy, format.DeviceID) (*format.TokenChange, error) { return &change, nil })
	}
	if err == ErrNotExist {
		err = because(ErrNotExist, "the user has no token %s", id)
	}
	if err == nil {
		if err = c.device.OutlastKeys(ctx); err != nil {
			err = fmt.Errorf("it is revoked, but its jobs may still be reading their caches: %w", err)
		}
	}
	return fail("revoke", "token", err)
}
