package client

import (
	"context"

	"forkguard.dev/forkguard/internal/task/quota"
)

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
	return quota.Change(ctx, taskClient{c}, subjects, func(limit *quota.Amount) { change((*Usage)(limit)) })
}

// RemoveQuotas ends the quotas of some subjects. For administrators.
func (c *Client) RemoveQuotas(ctx context.Context, subjects ...string) error {
	return quota.Remove(ctx, taskClient{c}, subjects)
}

func (t taskClient) EditQuotas(ctx context.Context, op, subject string, edit func(*quota.Draft) error) error {
	return t.c.editAsAdmin(ctx, op, subject, func(d *draft) error {
		part := &quota.Draft{Before: d.before, Quotas: d.Quotas, Users: d.set}
		err := edit(part)
		d.Quotas = part.Quotas
		return err
	})
}
