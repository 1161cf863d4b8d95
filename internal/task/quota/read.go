package quota

import (
	"cmp"
	"context"
	"path"
	"slices"
	"strings"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/state"
	"forkguard.dev/forkguard/internal/device"
	"forkguard.dev/forkguard/internal/task"
	"forkguard.dev/forkguard/internal/task/history"
)

// A Quota is client.Quota.
type Quota struct {
	Subject string
	Limit   Amount
	Used    *Amount
}

// All returns every quota, sorted by subject.
func All(ctx context.Context, c history.Client) ([]Quota, error) {
	all := func(p *state.Policy) (ids []format.QuotaID) {
		for _, q := range p.Quotas {
			if q.InForce() {
				ids = append(ids, q.ID)
			}
		}
		return ids
	}
	spell := func(p *state.Policy, dir format.Path) (string, error) { return history.Spell(ctx, c, p, dir, 0) }
	quotas, err := read(ctx, c, nil, all, spell)
	slices.SortFunc(quotas, func(a, b Quota) int { return cmp.Compare(a.Subject, b.Subject) })
	return quotas, err
}

// At returns the quotas that would count a file which the client created in dir.
func At(ctx context.Context, c task.Client, dir string) (quotas []Quota, err error) {
	_, me, err := c.Device().Policy(ctx)
	if err != nil {
		return nil, err
	}
	names := strings.FieldsFunc(dir, func(r rune) bool { return r == '/' })
	spell := func(_ *state.Policy, above format.Path) (string, error) {
		return "/" + path.Join(names[:len(above)]...), nil
	}
	err = c.AskAt(ctx, dir, func(at task.Place) (err error) {
		over := func(p *state.Policy) []format.QuotaID {
			ids := p.QuotasOver(at.Tags)
			if q := p.QuotaLike(&format.Quota{OfUser: true, User: p.Devices[me].User}); q != nil {
				ids = append(ids, q.ID)
			}
			return ids
		}
		quotas, err = read(ctx, c, at.Tags, over, spell)
		return err
	})
	return quotas, err
}

// read reads those that pick chooses from the present policy.
func read(ctx context.Context, c task.Client, dir format.Path,
	pick func(*state.Policy) []format.QuotaID, spell func(*state.Policy, format.Path) (string, error),
) ([]Quota, error) {
	now, _, err := c.Device().Policy(ctx)
	var policy *state.Policy
	var counters []format.Usage
	for err == nil && (policy == nil || policy.Hash != now.Hash) {
		policy = now
		counters, now, err = Counters(ctx, c, 0, dir, pick(policy))
	}
	if err != nil {
		return nil, err
	}
	quotas := make([]Quota, len(counters))
	for i, id := range pick(policy) {
		q, public := &policy.Quotas[id], &quotas[i]
		public.Limit = limitOf(q)
		if q.Base != nil {
			public.Used = new(amountOf(q.Base.Plus(counters[i])))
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

// Counters reads those of some quotas in an epoch, or in the present if that is 0, and returns the policy that came with the last.
// The queries are about dir, since a job may ask only within its token's scope.
func Counters(ctx context.Context, c task.Client, epoch uint64, dir format.Path, ids []format.QuotaID) ([]format.Usage, *state.Policy, error) {
	var counters []format.Usage
	for {
		page := ids[len(counters):min(len(ids), len(counters)+format.MaxUsages)]
		query := format.Query{Kind: format.Usages, Path: dir, Quotas: page}
		reading, err := c.Device().Read(ctx, device.ReadRequest{At: epoch, Queries: []format.Query{query}})
		if err != nil {
			return nil, nil, err
		}
		counters = append(counters, reading.Found[0].Usages...)
		if len(counters) == len(ids) {
			return counters, reading.Policy, nil
		}
	}
}
