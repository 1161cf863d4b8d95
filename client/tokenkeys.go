package client

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/state"
	"forkguard.dev/forkguard/internal/device"
	"forkguard.dev/forkguard/internal/device/secret"
)

// A token is given exactly the keys of those zones in its directories that its maker can reach now. It comes with
// the keys of its time. An administrator whose amendment may change that set notes a debt in her home, and clears it once
// she has compared what each working token needs with what the registry holds for it. Those keys end with the token.

const (
	// tokenKeysPatience is how long a job waits for that, and tokenKeysPause how often it looks.
	tokenKeysPatience = 15 * time.Second
	tokenKeysPause    = 250 * time.Millisecond
	// tolerableSkew is how much of its life a token may lose to an administrator's fast clock, with no error.
	tolerableSkew = time.Minute
	// usersPerRead keeps a read of their tokens within what a node takes.
	usersPerRead = 32
	// keyedPerRead does the same for the keys of tokens.
	keyedPerRead = 64
)

var errTokenLacksKey = because(ErrPermission, "the token has not been given the new keys of this directory: have an administrator run \"forkguard rekey\", or make a new token")

// needsZone reports whether a token covers all that a zone's keys encrypt or, unless it is confined, any of that.
// One with no inner zones must name the zone's directory.
func needsZone(p *state.Policy, t *format.TokenGrant, zone *format.Rule) bool {
	if t.NoInnerZones {
		return t.Names(zone.Path)
	}
	isInZone := func(dir format.Path) bool { return p.Zone(dir).ID == zone.ID }
	return t.Covers(zone.Path) || !t.Confined && slices.ContainsFunc(t.Dirs, isInZone)
}

// needsFormerKey reports whether a token gets the key that one of its zones has from before an unfinished break. That may be a key of the zone above.
func needsFormerKey(p *state.Policy, t *format.TokenGrant, zone *format.Rule) bool {
	return zone.IsUnfinished() && (!t.Confined || needsZone(p, t, &p.Rules[p.Keys[zone.Break.Former].Zone]))
}

// zonesOfToken returns those that it needs and that its maker can reach, outermost first.
func zonesOfToken(p *state.Policy, t *format.TokenGrant) (zones []*format.Rule) {
	for i := range p.Rules {
		rule := &p.Rules[i]
		isZone := rule.Readers != nil && !rule.Removed
		if isZone && needsZone(p, t, rule) && p.MayReach(t.Maker, rule.Path) {
			zones = append(zones, rule)
		}
	}
	slices.SortStableFunc(zones, func(a, b *format.Rule) int { return cmp.Compare(len(a.Path), len(b.Path)) })
	return zones
}

// wrapForToken returns the secrets of a token's zones.
func (k *keyring) wrapForToken(ctx context.Context, p *state.Policy, t *format.TokenGrant) (grants []format.Grant, err error) {
	holder := &format.Device{ID: t.Maker, WrapKey: t.WrapKey}
	for _, rule := range zonesOfToken(p, t) {
		zone, err := k.zone(ctx, p, rule)
		if err != nil {
			return nil, err
		}
		sets := []*secret.KeySet{zone.Newest()}
		if !zone.LeadsToFirst() {
			sets = append(sets, zone.First())
		}
		if needsFormerKey(p, t, rule) {
			sets = append(sets, zone.Generation(rule.Break.Former))
		}
		for _, keys := range sets {
			wrapped, err := keys.Secret().Grant(keys.ID(), holder)
			if err == nil && int(keys.ID()) < len(p.Keys) { // the maker may have chosen an unusable key, or be no reader of a later one
				grants = append(grants, wrapped)
			}
		}
	}
	return grants, nil
}

// mayOweTokenKeys reports whether edits announce keys, or may make a token's maker a reader.
func mayOweTokenKeys(e *format.Edits, p *state.Policy) bool {
	isKnown := func(u format.User) bool { return int(u.ID) < len(p.Users) }
	return len(e.Keys) > 0 || len(e.Rules) > 0 || e.Charter != nil || slices.ContainsFunc(e.Users, isKnown)
}

// keyDebt counts the amendments of this run that may owe keys to tokens, so that a payment clears only those that it follows.
type keyDebt struct {
	mu           sync.Mutex
	begun, ended int
}

// A debtNote is one amendment's part in that.
type debtNote struct {
	keys               *keyring
	hasBegun, hasEnded bool
}

// begin comes before such an amendment is signed.
func (n *debtNote) begin() error {
	debt := &n.keys.debt
	debt.mu.Lock()
	defer debt.mu.Unlock()
	if !n.hasBegun && !n.hasEnded {
		n.hasBegun = true
		debt.begun++
	}
	return n.keys.home.OweTokenKeys()
}

// end comes once the amendment's caller has stopped waiting for it.
func (n *debtNote) end() {
	debt := &n.keys.debt
	debt.mu.Lock()
	defer debt.mu.Unlock()
	if n.hasBegun && !n.hasEnded {
		debt.ended++
	}
	n.hasEnded = true
}

// FinishKeyChange gives tokens the keys that a change of the policy by this device still owes them, because it
// was interrupted. If nothing is owed, it asks no server. Each later change of the policy does that too.
// It also replaces the keys if such a change sent some for a new reader, and then failed.
func (c *Client) FinishKeyChange(ctx context.Context) error {
	if err := c.withdrawOffers(ctx); err != nil {
		return fail("replace", "keys", err)
	}
	debt := &c.keys.debt
	debt.mu.Lock()
	isOwed, ended := c.keys.home.OwesTokenKeys(), debt.ended
	debt.mu.Unlock()
	if !isOwed {
		return nil
	}
	if err := c.rekeyTokens(ctx); err != nil {
		return fail("give keys to", "tokens", err)
	}
	debt.mu.Lock()
	defer debt.mu.Unlock()
	if debt.begun == ended {
		c.keys.home.ForgetOwedTokenKeys()
	}
	return nil
}

// finishKeyChange follows an amendment. That has been made, so a failure here is only reported.
func (c *Client) finishKeyChange(ctx context.Context) {
	if err := c.FinishKeyChange(ctx); err != nil {
		c.log.Warn(`some tokens lack the new keys, until this device's next command, or an administrator's "forkguard rekey"`, "error", err)
	}
}

// rekeyTokens gives each working token the keys that it needs, unless the registry has those.
func (c *Client) rekeyTokens(ctx context.Context) error {
	p, err := c.freshPolicy(SettleFirst(ctx))
	if err != nil || !c.device.HasHadTokens() || !isAdministrator(p, c.key.Public()) {
		return err
	}
	var disputed error
	for users := range slices.Chunk(p.Users, usersPerRead) {
		grants, p, err := c.workingTokens(ctx, users)
		// Only this device's clock may give a token keys, or servers could have an expired one given them.
		now, earliest := c.device.Now(), c.device.EarliestNow()
		unexpired := slices.DeleteFunc(grants, func(t format.TokenGrant) bool { return t.Expires <= uint64(now.Unix()) })
		if ahead := now.Sub(earliest); len(unexpired) < len(grants) && ahead > tolerableSkew {
			disputed = because(ErrClock, "this device's clock is %v ahead of the servers', so it gives no keys to tokens that they still take: set it right", ahead.Round(time.Second))
		}
		for part := range slices.Chunk(unexpired, keyedPerRead) {
			if err == nil {
				err = c.sendTokenKeys(ctx, p, part)
			}
		}
		if err != nil {
			return err
		}
	}
	return disputed
}

func keysQuery(p *state.Policy, t *format.TokenGrant) format.Query {
	return format.Query{Kind: format.TokenKeys, User: p.Devices[t.Maker].User, Token: t.ID()}
}

// registeredKeys returns those of each of some tokens.
func (c *Client) registeredKeys(ctx context.Context, p *state.Policy, tokens []format.TokenGrant) ([]state.Answer, error) {
	var request device.ReadRequest
	for i := range tokens {
		request.Queries = append(request.Queries, keysQuery(p, &tokens[i]))
	}
	reading, err := c.device.Read(ctx, request)
	if errors.Is(err, state.ErrTooLarge) { // all are sent again then
		return make([]state.Answer, len(tokens)), nil
	}
	if err != nil {
		return nil, err
	}
	return reading.Found, nil
}

func (c *Client) sendTokenKeys(ctx context.Context, p *state.Policy, tokens []format.TokenGrant) (err error) {
	registered, err := c.registeredKeys(ctx, p, tokens)
	if err != nil {
		return err
	}
	var updates []*device.PendingUpdate
	defer func() {
		for _, update := range updates {
			saved, failure := update.Wait(ctx)
			if failure == nil && saved.Result.Status != format.NotFound { // or the token has ended meanwhile
				failure = refusals[saved.Result.Status]
			}
			err = cmp.Or(err, failure)
		}
	}()
	for i := range tokens {
		t := &tokens[i]
		keys, err := c.keys.wrapForToken(ctx, p, t)
		if err != nil {
			return err
		}
		if len(keys) > format.MaxTokenKeys {
			c.log.Warn("a token has too many private directories, so it gets no new keys for the deepest", "token", t.ID().String(), "maker", p.DeviceName(t.Maker))
			keys = keys[:format.MaxTokenKeys]
		}
		isSameKey := func(a, b format.Grant) bool { return a.Key == b.Key }
		if len(keys) == 0 || slices.EqualFunc(keys, registered[i].TokenKeys, isSameKey) {
			continue
		}
		for page, part := range slices.Collect(slices.Chunk(keys, format.TokenKeysPerPage)) {
			change := &format.TokenChange{User: p.Devices[t.Maker].User, ID: t.ID(), Keys: part, Page: uint8(page)}
			update, err := c.device.Submit(ctx, func(*state.Policy) (device.Draft, error) { return device.Draft{Token: change}, nil })
			if err != nil {
				return err
			}
			updates = append(updates, update)
		}
	}
	return nil
}

// findForJob is find for a key that the token did not come with.
func (k *keyring) findForJob(caller context.Context, known secret.Set, p *state.Policy, key *format.ZoneKey) (*secret.Zone, error) {
	t := &k.token.grant
	isFormer := func(zone *format.Rule) bool { return needsFormerKey(p, t, zone) && zone.Break.Former == key.ID }
	isNeeded := needsZone(p, t, &p.Rules[key.Zone]) || slices.ContainsFunc(zonesOfToken(p, t), isFormer)
	if !isNeeded || p.Rules[key.Zone].Removed {
		return nil, errNotReader
	}
	// With SettleFirst, the caller's context would wait for the very update that needs the key.
	ctx, cancel := context.WithCancel(device.SealFirst(context.Background(), false))
	defer cancel()
	defer context.AfterFunc(caller, cancel)()
	for began := time.Now(); ; time.Sleep(tokenKeysPause) {
		isLast := time.Since(began) >= tokenKeysPatience // only a read that begins after that shows that no keys have come
		reading, err := k.device.Read(ctx, device.ReadRequest{Queries: []format.Query{keysQuery(p, t)}})
		if err != nil {
			return nil, err
		}
		k.openAll(known, reading.Found[0].TokenKeys, reading.Policy, key.Zone)
		if keys, _ := reach(known, reading.Policy, key); keys != nil {
			return keys, nil
		}
		switch {
		case !reading.Policy.MayReach(t.Maker, p.Rules[key.Zone].Path):
			return nil, errNotReader
		case isWithheld(reading.Policy, key): // the caller's policy was old, and it tries again with a fresh one
			return nil, errBeforeBreak
		case isLast:
			return nil, errTokenLacksKey
		}
	}
}
