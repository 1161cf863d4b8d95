package client

import (
	"context"
	"errors"
	"path"
	"slices"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/state"
	"forkguard.dev/forkguard/internal/device"
	"forkguard.dev/forkguard/internal/device/fault"
	"forkguard.dev/forkguard/internal/rpc/wire"
)

// ErrUntraced means that an entry has left its path, and that nothing proves where it is or that it was removed.
var ErrUntraced = fault.ErrUntraced

// A Sighting says where an entry was once. Its other fields are those of the [Info] that was read there.
type Sighting struct {
	Path        string
	Epoch       uint64 // 0 if the entry was made at Path, and has not been read since
	ID          uint64
	Chain, Zone uint32
	Linked      bool
}

// SightingAt returns the sighting of an entry that was read at path.
func (i Info) SightingAt(path string) Sighting {
	return Sighting{Path: path, Epoch: i.Epoch, ID: i.ID, Chain: i.Chain, Zone: i.Zone, Linked: i.IsLinked()}
}

// Find returns a path that an entry has now, whatever renames and links have come since it was seen.
// It fails with ErrNotExist if the history proves that the entry was removed, and otherwise with
// ErrUntraced. A node names the path and the tree proves it, so a lie can only make the call fail.
func (c *Client) Find(ctx context.Context, seen Sighting) (string, Info, error) {
	from, err := c.locate(ctx, seen.Path)
	if err != nil {
		return "", Info{}, fail("find", seen.Path, err)
	}
	tags := c.tagsAsSeen(ctx, seen, from.tags)
	at, info, failure := c.findFrom(ctx, seen, tags)
	// A name that was gone at a Retag has another tag now than when it was seen.
	for policy := c.device.KnownPolicy(); errors.Is(failure, ErrUntraced) && len(policy.Retags) > 0; {
		began, before, err := c.lastChangeOfTags(ctx, policy, tags, len(tags))
		if err != nil || before == nil || began < seen.Epoch {
			break
		}
		then, err := c.keys.locate(ctx, before, seen.Path)
		if err != nil {
			break
		}
		if policy = before; !slices.Equal(then.tags, tags) {
			tags = then.tags
			at, info, failure = c.findFrom(ctx, seen, tags)
		}
	}
	return at, info, failure
}

// findFrom is Find for an entry that was seen at some tags.
func (c *Client) findFrom(ctx context.Context, seen Sighting, from format.Path) (string, Info, error) {
	question := wire.Find{ID: format.Stamp(seen.ID), Path: from, At: seen.Epoch, Linked: seen.Linked}
	const maxTries = 16 // The entry can move again between an answer and its proof.
	for range maxTries {
		claim, err := c.device.Find(ctx, question)
		if err != nil {
			return "", Info{}, fail("find", seen.Path, err)
		}
		if len(claim.Path) == 0 {
			break
		}
		if claim.RemovedBy != 0 {
			return "", Info{}, fail("find", seen.Path, c.confirmRemoval(ctx, seen, from, claim))
		}
		at, info, err := c.statByTags(ctx, claim.Path)
		if err == nil && isSighted(c.device.KnownPolicy(), seen, from, claim.Path, &info) {
			return at, info, nil
		}
		if err != nil && !errors.Is(err, ErrNotExist) && !errors.Is(err, ErrNotDir) {
			return "", Info{}, fail("find", seen.Path, err)
		}
	}
	return "", Info{}, fail("find", seen.Path, ErrUntraced)
}

// tagsAsSeen returns the tags that a sighting's path had then. They differ from the present
// ones if a directory on it has since been emptied, and given readers of its own.
func (c *Client) tagsAsSeen(ctx context.Context, seen Sighting, now format.Path) format.Path {
	policy := c.device.KnownPolicy()
	if zoneAt(policy, now) == seen.Zone || int(seen.Zone) >= len(policy.Rules) {
		return now
	}
	rule := &policy.Rules[seen.Zone]
	names, _ := split(seen.Path) // It has been located.
	zone, err := c.keys.zone(ctx, policy, rule)
	if err != nil || !now.Within(rule.Path) {
		return now // The search then finds nothing.
	}
	then := slices.Clone(now)
	for i := len(rule.Path); i < len(then); i++ {
		then[i] = zone.Tag(names[i])
	}
	return then
}

// isSighted reports whether the entry at to is the one that was seen at from. Colluding users can give any ID to an
// entry of their own, so one counts only within a zone and a protected directory, out of which nothing moves.
// A directory's own entry is outside of its rule, so its ID says nothing of what encloses its files.
func isSighted(p *state.Policy, seen Sighting, from, to format.Path, info *Info) bool {
	sameChain := info.Chain == seen.Chain || info.Chain == chainAt(p, from) // It may have lost its protection.
	sameInside := p.Zone(from).ID == p.Zone(to).ID && p.Rule(from).Chain == p.Rule(to).Chain
	return info.ID == seen.ID && info.wasIn(seen.Zone) && sameChain && (sameInside || !info.IsDir())
}

// confirmRemoval returns ErrNotExist if a claim of a removal is true.
func (c *Client) confirmRemoval(ctx context.Context, seen Sighting, from format.Path, claim *wire.Found) error {
	policy := c.device.KnownPolicy()
	zone := &policy.Rules[zoneAt(policy, claim.Path)]
	sameZone := policy.MayHoldKeysOf(zone, format.RuleID(seen.Zone)) || len(claim.Path) == len(from) && claim.Path.Within(from)
	if chainAt(policy, claim.Path) != chainAt(policy, from) || !sameZone {
		return ErrUntraced
	}
	removed, err := c.device.ConfirmRemoval(ctx, format.Stamp(seen.ID), claim.Path, claim.RemovedBy)
	switch {
	case removed:
		return ErrNotExist
	case err == nil, errors.Is(err, ErrExpired), errors.Is(err, ErrUnprotected):
		return ErrUntraced
	}
	return err
}

// statByTags reads each entry along a path, which gives its names, and then the entry under those names.
func (c *Client) statByTags(ctx context.Context, tags format.Path) (string, Info, error) {
	const namesPerRead = 32
	var queries []format.Query
	for depth := range tags {
		queries = append(queries, format.Query{Kind: format.Stat, Path: tags[:depth+1]})
	}
	at := "/"
	for page := range slices.Chunk(queries, namesPerRead) {
		reading, err := c.device.Read(ctx, device.ReadRequest{Queries: page, Leased: true})
		if err != nil {
			return "", Info{}, err
		}
		for i, q := range page {
			name, err := c.nameOf(ctx, reading.Policy, q.Path, &reading.Found[i])
			if err != nil {
				return "", Info{}, err
			}
			at = path.Join(at, name)
		}
	}
	located, err := c.locate(ctx, at)
	if err != nil {
		return "", Info{}, err
	}
	if !slices.Equal(located.tags, tags) {
		return "", Info{}, ErrUntraced
	}
	info, err := c.Stat(ctx, at)
	return at, info, err
}

// nameOf decrypts the name of the entry that a query has found at a path.
func (c *Client) nameOf(ctx context.Context, p *state.Policy, tags format.Path, found *state.Answer) (string, error) {
	if err := refusals[found.Status]; err != nil {
		return "", err
	}
	if name := c.keys.token.knownName(tags); name != "" {
		return name, nil
	}
	last := len(tags) - 1
	zone, err := c.keys.zone(ctx, p, p.Zone(tags[:last]))
	if err != nil {
		return "", err
	}
	name, err := zone.DecryptName(found.Entry.Name, tags[last])
	if err != nil {
		return "", ErrUntraced
	}
	return name, nil
}

// lastChangeOfTags finds the last amendment up to p that began, retagged or ended a zone on the way to an
// entry of some depth, of which tags is the start. It returns that amendment's epoch and the
// policy before it, or 0 and nil if there is none.
func (c *Client) lastChangeOfTags(ctx context.Context, p *state.Policy, tags format.Path, depth int) (epoch uint64, before *state.Policy, err error) {
	isOnTheWay := func(r format.Rule) bool {
		return r.ID > 0 && r.Readers != nil && len(r.Path) < depth && tags.Within(r.Path)
	}
	if !slices.ContainsFunc(p.Rules, isOnTheWay) {
		return 0, nil, nil
	}
	amendments, err := c.device.LocalAmendments(ctx, p)
	if err != nil {
		return 0, nil, err
	}
	last := 0
	seen := map[format.RuleID]bool{}
	for i, a := range amendments {
		for _, r := range a.Rules {
			if isOnTheWay(r) && (r.Removed || !seen[r.ID]) {
				last = i
			}
			seen[r.ID] = true
		}
		if slices.ContainsFunc(a.Retags, func(r format.Retag) bool { return isOnTheWay(p.Rules[p.Keys[r.Key].Zone]) }) {
			last = i
		}
	}
	if last == 0 {
		return 0, nil, nil
	}
	before, err = p.Earlier(amendments[last].Prev, amendments)
	return amendments[last].Position.Epoch, before, err
}
