package client

import (
	"cmp"
	"context"
	"path"
	"slices"
	"strings"
	"time"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/state"
	"forkguard.dev/forkguard/internal/device"
)

// A Quota limits what is inside a directory, or the entries that one user created.
type Quota struct {
	// Subject is the path of a directory, or the name of a user.
	Subject string `json:"subject"`
	// Limit has 0 for what is not limited.
	Limit Usage `json:"limit"`
	// Used is nil if the call that made the quota has not finished. It then limits nothing.
	Used *Usage `json:"used"`
}

// OfUser reports whether the quota is a user's, and not a directory's.
func (q Quota) OfUser() bool { return !strings.HasPrefix(q.Subject, "/") }

// Quotas returns all quotas with what is used of them, sorted by subject. The
// amounts are verified. A name that this device may not read shows as "?".
func (c *Client) Quotas(ctx context.Context) ([]Quota, error) {
	all := func(p *state.Policy) (ids []format.QuotaID) {
		for _, q := range p.Quotas {
			if q.InForce() {
				ids = append(ids, q.ID)
			}
		}
		return ids
	}
	spell := func(p *state.Policy, dir format.Path) (string, error) { return c.spell(ctx, p, dir) }
	quotas, err := c.readQuotas(ctx, nil, all, spell)
	slices.SortFunc(quotas, func(a, b Quota) int { return cmp.Compare(a.Subject, b.Subject) })
	return quotas, fail("read", "quotas", err)
}

// QuotasAt returns the quotas that would count a file which this client created in dir:
// those of directories, outermost first, and then its user's. It takes one round trip.
func (c *Client) QuotasAt(ctx context.Context, dir string) ([]Quota, error) {
	_, me, err := c.device.Policy(ctx)
	if err != nil {
		return nil, fail("read quotas of", dir, err)
	}
	at, err := c.locate(ctx, dir)
	if err != nil {
		return nil, fail("read quotas of", dir, err)
	}
	over := func(p *state.Policy) []format.QuotaID {
		ids := p.QuotasOver(at.tags)
		if q := p.QuotaLike(&format.Quota{OfUser: true, User: p.Devices[me].User}); q != nil {
			ids = append(ids, q.ID)
		}
		return ids
	}
	names, _ := split(dir) // locate has checked it
	spell := func(_ *state.Policy, above format.Path) (string, error) {
		return "/" + path.Join(names[:len(above)]...), nil
	}
	quotas, err := c.readQuotas(ctx, at.tags, over, spell)
	return quotas, fail("read quotas of", dir, err)
}

// KnowsOfQuotas reports whether the policy that this client last saw has any quota. It asks no server.
func (c *Client) KnowsOfQuotas() bool {
	policy := c.device.KnownPolicy()
	return policy != nil && policy.HasQuotas()
}

// readQuotas reads those that pick chooses from the present policy.
func (c *Client) readQuotas(ctx context.Context, dir format.Path,
	pick func(*state.Policy) []format.QuotaID, spell func(*state.Policy, format.Path) (string, error),
) ([]Quota, error) {
	now, _, err := c.device.Policy(ctx)
	var policy *state.Policy
	var counters []format.Usage
	for err == nil && (policy == nil || policy.Hash != now.Hash) {
		policy = now
		counters, now, err = c.fresh().quotaCounters(ctx, dir, pick(policy))
	}
	if err != nil {
		return nil, err
	}
	quotas := make([]Quota, len(counters))
	for i, id := range pick(policy) {
		q, public := &policy.Quotas[id], &quotas[i]
		public.Limit = limitOf(q)
		if q.Base != nil {
			public.Used = new(publicUsage(q.Base.Plus(counters[i])))
		}
		if q.OfUser {
			public.Subject = policy.Users[q.User].Name
			continue
		}
		public.Subject, err = spell(policy, q.Path)
		if err != nil {
			return nil, err
		}
	}
	return quotas, nil
}

// quotaCounters reads the counters of some quotas, and returns the policy that came with the last.
// The queries are about dir, since a job may ask only within its token's scope.
func (v *View) quotaCounters(ctx context.Context, dir format.Path, ids []format.QuotaID) ([]format.Usage, *state.Policy, error) {
	var counters []format.Usage
	for {
		page := ids[len(counters):min(len(ids), len(counters)+format.MaxUsages)]
		query := format.Query{Kind: format.Usages, Path: dir, Quotas: page}
		reading, err := v.client.device.Read(ctx, device.ReadRequest{At: v.epoch, Queries: []format.Query{query}})
		if err != nil {
			return nil, nil, err
		}
		counters = append(counters, reading.Found[0].Usages...)
		if len(counters) == len(ids) {
			return counters, reading.Policy, nil
		}
	}
}

// quotaCaution is how long after a refusal the client expects more of them.
const quotaCaution = 10 * time.Minute

func (c *Client) metQuotaLately() bool {
	when := c.metQuota.Load()
	return when != nil && time.Since(*when) < quotaCaution
}
