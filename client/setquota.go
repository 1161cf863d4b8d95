package client

import (
	"context"
	"slices"
	"strings"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/task/usage"
)

var errNoRootKeys = because(ErrInvalid, `the file system needs root keys first: run "forkguard root init"`)

// SetQuotas gives each subject a limit of its own, in which 0 limits nothing. A subject is the path of a
// directory, beginning with a slash, or users as in a [Rule]. An update that would raise its usage above the limit is then
// refused with [ErrOverQuota]. A directory with a quota, and its ancestors, cannot be moved or removed. For administrators.
//
// A new quota has to count what is there already, which lists the directory's whole
// tree or, for any number of users, the whole file system once. Others go on working meanwhile.
func (c *Client) SetQuotas(ctx context.Context, limit Usage, subjects ...string) error {
	return c.ChangeQuotas(ctx, func(old *Usage) { *old = limit }, subjects...)
}

// ChangeQuotas is [Client.SetQuotas] for limits that depend on the present ones, which change
// edits in place. It may be called more than once for a subject, and must not call c.
func (c *Client) ChangeQuotas(ctx context.Context, change func(limit *Usage), subjects ...string) error {
	what := strings.Join(subjects, " ")
	var uncounted []format.Quota
	err := c.editAsAdmin(ctx, "set quota", what, func(d *draft) error {
		if d.Charter == nil {
			return errNoRootKeys
		}
		wanted, err := c.quotasFor(ctx, d, subjects)
		if err != nil {
			return err
		}
		uncounted, err = d.putQuotas(wanted, change)
		return err
	})
	if err != nil || len(uncounted) == 0 {
		return err
	}
	if err := usage.CountBases(ctx, taskClient{c}, uncounted); err != nil {
		return fail("count for quota", what, err)
	}
	return c.editAsAdmin(ctx, "set quota", what, func(d *draft) error {
		for _, counted := range uncounted {
			if q := d.before.QuotaLike(&counted); q != nil && q.Since == counted.Since {
				d.Quotas[q.ID].Base = counted.Base
			}
		}
		return nil
	})
}

// RemoveQuotas ends the quotas of some subjects. For administrators.
func (c *Client) RemoveQuotas(ctx context.Context, subjects ...string) error {
	return c.editAsAdmin(ctx, "remove quota", "", func(d *draft) error {
		for _, subject := range subjects {
			named, err := c.quotasFor(ctx, d, []string{subject})
			if err != nil {
				return err
			}
			found := false
			for i := range named {
				if q := d.before.QuotaLike(&named[i]); q != nil {
					d.Quotas[q.ID] = format.Quota{ID: q.ID}
					found = true
				}
			}
			if !found {
				return because(ErrNotExist, "%q has no quota", subject)
			}
		}
		return nil
	})
}

// quotasFor returns a blank quota for each distinct directory and user that is named.
func (c *Client) quotasFor(ctx context.Context, d *draft, subjects []string) (quotas []format.Quota, err error) {
	var people []string
	for _, subject := range subjects {
		if (Quota{Subject: subject}).OfUser() {
			people = append(people, subject)
			continue
		}
		at, err := c.keys.locate(ctx, d.before, subject)
		if err != nil {
			return nil, err
		}
		if !slices.ContainsFunc(quotas, func(q format.Quota) bool { return slices.Equal(q.Path, at.tags) }) {
			quotas = append(quotas, format.Quota{Path: at.tags})
		}
	}
	users, err := d.set(people)
	if err != nil {
		return nil, because(ErrNotExist, "%v, and a directory's path begins with a slash", err)
	}
	for _, u := range d.Users {
		if d.Contains(&users, u.ID) {
			quotas = append(quotas, format.Quota{OfUser: true, User: u.ID})
		}
	}
	if len(quotas) == 0 {
		return nil, because(ErrInvalid, "that names no directory and no user")
	}
	return quotas, nil
}

// putQuotas changes the limits of the quotas that are like the wanted ones, and adds
// those that are new. It returns the ones that lack a base.
func (d *draft) putQuotas(wanted []format.Quota, change func(*Usage)) (uncounted []format.Quota, err error) {
	free := 0
	for _, q := range wanted {
		if old := d.before.QuotaLike(&q); old != nil {
			q = *old
		} else {
			for free < len(d.Quotas) && d.Quotas[free].InForce() {
				free++
			}
			if free == format.MaxQuotas {
				return nil, because(ErrInvalid, "there can be at most %d quotas", format.MaxQuotas)
			}
			if free == len(d.Quotas) {
				d.Quotas = append(d.Quotas, format.Quota{})
			}
			q.ID = format.QuotaID(free)
			q.Since = d.Number + 1
		}
		limit := limitOf(&q)
		change(&limit)
		if limit.Bytes < 0 || limit.Files < 0 {
			return nil, because(ErrInvalid, "a limit cannot be negative")
		}
		q.MaxBytes = uint64(limit.Bytes)
		q.MaxFiles = uint64(limit.Files)
		d.Quotas[q.ID] = q
		if q.Base == nil {
			uncounted = append(uncounted, q)
		}
	}
	return uncounted, nil
}

func limitOf(q *format.Quota) Usage {
	return publicUsage(format.Usage{Bytes: format.AmountOf(q.MaxBytes), Files: format.AmountOf(q.MaxFiles)})
}
