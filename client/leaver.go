package client

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/state"
)

// A user's name and ID stay in the policy for ever, and whoever is next enrolled under that name gets the ID.
// So revoking a user takes from the ID all that the policy gave it. Its listeners and tokens end with its devices.

// endRights leaves a user as a new one would be, but edits at most some of the rules that name him.
func (d *draft) endRights(u *format.User, maxRules int) {
	u.Admin = false
	u.NoVouch = false
	u.Groups = nil
	if q := d.before.QuotaLike(&format.Quota{OfUser: true, User: u.ID}); q != nil {
		d.Quotas[q.ID] = format.Quota{ID: q.ID}
	}
	for i := 0; i < len(d.Rules) && maxRules > 0; i++ {
		if rule := &d.Rules[i]; ruleNames(rule, u.ID) {
			editSets(rule, func(s *format.UserSet) { s.Users = without(s.Users, u.ID) })
			maxRules--
		}
	}
}

// ruleNames reports whether a rule is in force, and lists a user by name.
func ruleNames(r *format.Rule, id format.UserID) bool {
	return !r.Removed && (slices.Contains(r.Writers.Users, id) || r.Readers != nil && slices.Contains(r.Readers.Users, id))
}

// rulesNaming counts, for each user, the rules of which ruleNames holds.
func rulesNaming(p *state.Policy) map[format.UserID]int {
	counts := map[format.UserID]int{}
	for _, r := range p.Rules {
		if r.Removed {
			continue
		}
		named := slices.Clone(r.Writers.Users)
		if r.Readers != nil {
			named = append(named, r.Readers.Users...)
		}
		slices.Sort(named)
		for _, id := range slices.Compact(named) {
			counts[id]++
		}
	}
	return counts
}

// keepsRights reports whether a user has no device left, and something that endRights would take.
func keepsRights(p *state.Policy, name string) bool {
	i := slices.IndexFunc(p.Users, func(u format.User) bool { return u.Name == name })
	if i < 0 {
		return false
	}
	u := &p.Users[i]
	if p.HasDevice(u.ID) {
		return false
	}
	isNamed := slices.ContainsFunc(p.Rules, func(r format.Rule) bool { return ruleNames(&r, u.ID) })
	return isNamed || u.Admin || u.NoVouch || len(u.Groups) > 0 || p.QuotaLike(&format.Quota{OfUser: true, User: u.ID}) != nil
}

// endRightsInParts follows a revocation that was too large to edit the rules too.
func (c *Client) endRightsInParts(ctx context.Context, user string) error {
	for maxRules := manyRules; keepsRights(c.device.KnownPolicy(), user); {
		rules := maxRules
		err := c.editAsAdmin(ctx, "revoke", user, func(d *draft) error {
			if keepsRights(d.before, user) {
				d.endRights(&d.Users[d.users[user]], rules)
			}
			return nil
		})
		if errors.Is(err, ErrTooLarge) && maxRules > 1 {
			maxRules /= 2
		} else if err != nil {
			return fail("revoke", user, fmt.Errorf("the devices are revoked, but the name keeps some rights until that is repeated: %w", err))
		}
	}
	return nil
}
