package client

import (
	"cmp"
	"context"
	"slices"
	"time"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/state"
	"forkguard.dev/forkguard/internal/device"
	"forkguard.dev/forkguard/internal/device/secret"
)

// A token comes with the keys of its time. Every revocation replaces the root's, so an administrator who has replaced
// keys then wraps the new ones to each token that still works. Those stay in the registry, and end with the token.

const (
	// tokenKeysPatience is how long a job waits for that, and tokenKeysPause how often it looks.
	tokenKeysPatience = 15 * time.Second
	tokenKeysPause    = 250 * time.Millisecond
	// usersPerRead keeps a read of their tokens within what a node takes.
	usersPerRead = 32
)

var errTokenLacksKey = because(ErrPermission, "the token has not been given the new keys of this directory: make a new token")

// needsZone reports whether a token covers anything that a zone's keys encrypt.
func needsZone(p *state.Policy, t *format.TokenGrant, zone *format.Rule) bool {
	return t.Covers(zone.Path) || slices.ContainsFunc(t.Dirs, func(dir format.Path) bool { return p.Zone(dir).ID == zone.ID })
}

// wrapForToken returns the secrets of each zone that a token covers a part of, and that its maker may read.
func (k *keyring) wrapForToken(ctx context.Context, p *state.Policy, t *format.TokenGrant) (grants []format.Grant, err error) {
	holder := &format.Device{ID: t.Maker, WrapKey: t.WrapKey}
	for i := range p.Rules {
		rule := &p.Rules[i]
		isZone := rule.Readers != nil && !rule.Removed
		if !isZone || !needsZone(p, t, rule) || !isReader(p, rule.ID, t.Maker) {
			continue
		}
		zone, err := k.zone(ctx, p, rule)
		if err != nil {
			return nil, err
		}
		sets := []*secret.KeySet{zone.Newest()}
		if !zone.LeadsToFirst() {
			sets = append(sets, zone.First())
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

// rekeyTokens follows an amendment that has announced keys. That has been made, so a failure here is only reported.
func (c *Client) rekeyTokens(ctx context.Context) {
	if !c.device.HasHadTokens() {
		return
	}
	users := c.device.KnownPolicy().Users
	for part := range slices.Chunk(users, usersPerRead) {
		grants, p, err := c.workingTokens(ctx, part)
		if err == nil {
			err = c.sendTokenKeys(ctx, p, grants)
		}
		if err != nil {
			c.log.Warn(`some tokens lack the new keys, until an administrator runs "forkguard rekey"`, "error", err)
			return
		}
	}
}

func (c *Client) sendTokenKeys(ctx context.Context, p *state.Policy, tokens []format.TokenGrant) (err error) {
	var updates []*device.PendingUpdate
	defer func() {
		for _, update := range updates {
			_, failure := update.Wait(ctx) // a refusal means that the token has ended meanwhile
			err = cmp.Or(err, failure)
		}
	}()
	for i := range tokens {
		t := &tokens[i]
		keys, err := c.keys.wrapForToken(ctx, p, t)
		if err != nil {
			return err
		}
		if len(keys) == 0 {
			continue
		}
		slices.SortFunc(keys, func(a, b format.Grant) int { return cmp.Compare(b.Key, a.Key) })
		change := &format.TokenChange{User: p.Devices[t.Maker].User, ID: t.ID(), Keys: keys[:min(len(keys), format.MaxTokenKeys)]}
		update, err := c.device.Submit(ctx, func(*state.Policy) (device.Draft, error) { return device.Draft{Token: change}, nil })
		if err != nil {
			return err
		}
		updates = append(updates, update)
	}
	return nil
}

// findForJob is find for a key that the token did not come with.
func (k *keyring) findForJob(caller context.Context, known secret.Set, p *state.Policy, key *format.ZoneKey) (*secret.Zone, error) {
	t := &k.token.grant
	if !needsZone(p, t, &p.Rules[key.Zone]) || p.Rules[key.Zone].Removed {
		return nil, errNotReader
	}
	// With SettleFirst, the caller's context would wait for the very update that needs the key.
	ctx, cancel := context.WithTimeout(device.SealFirst(context.Background(), false), 2*tokenKeysPatience)
	defer cancel()
	defer context.AfterFunc(caller, cancel)()
	query := format.Query{Kind: format.TokenKeys, User: p.Devices[t.Maker].User, Token: t.ID()}
	for began := time.Now(); time.Since(began) < tokenKeysPatience; time.Sleep(tokenKeysPause) {
		reading, err := k.device.Read(ctx, device.ReadRequest{Queries: []format.Query{query}})
		if err != nil {
			return nil, err
		}
		k.openAll(known, reading.Found[0].TokenKeys, reading.Policy, key.Zone)
		if keys, _ := reach(known, reading.Policy, key); keys != nil {
			return keys, nil
		}
	}
	return nil, errTokenLacksKey
}
