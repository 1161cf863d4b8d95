// Package quota reads and sets quotas, and counts what is inside a directory as they do. Package client
// describes the exported functions. Of the policy, this package can change the quotas and nothing else.
package quota

import (
	"context"
	"slices"
	"strings"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/state"
	"forkguard.dev/forkguard/internal/device/fault"
	"forkguard.dev/forkguard/internal/task"
)

// A Client is what this package needs of one.
type Client interface {
	task.Client
	// EditQuotas amends the policy as an administrator. If another gets in first, edit is called again.
	EditQuotas(ctx context.Context, op, subject string, edit func(*Draft) error) error
}

// A Draft is a copy of a policy's quotas, to be edited.
type Draft struct {
	Before *state.Policy
	Quotas []format.Quota
	Users  func(names []string) (format.UserSet, error) // reads names as in a rule
}

// An Amount is client.Usage.
type Amount struct {
	Bytes int64
	Files int64
}

func amountOf(u format.Usage) Amount { return Amount{u.Bytes.Clamped(), u.Files.Clamped()} }

func limitOf(q *format.Quota) Amount {
	return amountOf(format.Usage{Bytes: format.AmountOf(q.MaxBytes), Files: format.AmountOf(q.MaxFiles)})
}

// Change sets the limits of some subjects, and counts what a new quota starts with.
func Change(ctx context.Context, c Client, subjects []string, change func(limit *Amount)) error {
	what := strings.Join(subjects, " ")
	var uncounted []format.Quota
	err := c.EditQuotas(ctx, "set quota", what, func(d *Draft) error {
		if d.Before.Charter == nil {
			return fault.ErrNoRootKeys
		}
		wanted, err := quotasFor(ctx, c, d, subjects)
		if err != nil {
			return err
		}
		uncounted, err = d.putQuotas(wanted, change)
		return err
	})
	if err != nil || len(uncounted) == 0 {
		return err
	}
	if err := countBases(ctx, c, uncounted); err != nil {
		return fault.At("count for quota", what, err)
	}
	return c.EditQuotas(ctx, "set quota", what, func(d *Draft) error {
		for _, counted := range uncounted {
			if q := d.Before.QuotaLike(&counted); q != nil && q.Since == counted.Since {
				d.Quotas[q.ID].Base = counted.Base
			}
		}
		return nil
	})
}

// Remove ends the quotas of some subjects.
func Remove(ctx context.Context, c Client, subjects []string) error {
	return c.EditQuotas(ctx, "remove quota", "", func(d *Draft) error {
		for _, subject := range subjects {
			named, err := quotasFor(ctx, c, d, []string{subject})
			if err != nil {
				return err
			}
			found := false
			for i := range named {
				if q := d.Before.QuotaLike(&named[i]); q != nil {
					d.Quotas[q.ID] = format.Quota{ID: q.ID}
					found = true
				}
			}
			if !found {
				return fault.Because(fault.ErrNotExist, "%q has no quota", subject)
			}
		}
		return nil
	})
}

// quotasFor returns a blank quota for each distinct directory and user that is named.
func quotasFor(ctx context.Context, c Client, d *Draft, subjects []string) (quotas []format.Quota, err error) {
	var people []string
	for _, subject := range subjects {
		if !strings.HasPrefix(subject, "/") {
			people = append(people, subject)
			continue
		}
		at, err := c.LocateUnder(ctx, d.Before, subject)
		if err != nil {
			return nil, err
		}
		if !slices.ContainsFunc(quotas, func(q format.Quota) bool { return slices.Equal(q.Path, at.Tags) }) {
			quotas = append(quotas, format.Quota{Path: at.Tags})
		}
	}
	users, err := d.Users(people)
	if err != nil {
		return nil, fault.Because(fault.ErrNotExist, "%v, and a directory's path begins with a slash", err)
	}
	for _, u := range d.Before.Users {
		if d.Before.Contains(&users, u.ID) {
			quotas = append(quotas, format.Quota{OfUser: true, User: u.ID})
		}
	}
	if len(quotas) == 0 {
		return nil, fault.Because(fault.ErrInvalid, "that names no directory and no user")
	}
	return quotas, nil
}

// putQuotas changes the limits of the quotas that are like the wanted ones, and adds
// those that are new. It returns the ones that lack a base.
func (d *Draft) putQuotas(wanted []format.Quota, change func(*Amount)) (uncounted []format.Quota, err error) {
	free := 0
	for _, q := range wanted {
		if old := d.Before.QuotaLike(&q); old != nil {
			q = *old
		} else {
			for free < len(d.Quotas) && d.Quotas[free].InForce() {
				free++
			}
			if free == format.MaxQuotas {
				return nil, fault.Because(fault.ErrInvalid, "there can be at most %d quotas", format.MaxQuotas)
			}
			if free == len(d.Quotas) {
				d.Quotas = append(d.Quotas, format.Quota{})
			}
			q.ID = format.QuotaID(free)
			q.Since = d.Before.Number + 1
		}
		limit := limitOf(&q)
		change(&limit)
		if limit.Bytes < 0 || limit.Files < 0 {
			return nil, fault.Because(fault.ErrInvalid, "a limit cannot be negative")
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
