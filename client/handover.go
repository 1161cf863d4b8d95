package client

import (
	"context"
	"slices"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/state"
	"forkguard.dev/forkguard/internal/core/verify"
)

// Whoever resumes must be an administrator both in her own policy and on the servers' history. After a
// restore to before a change of administrators, nobody may be. So a former one can appoint a present one
// there, although her device has an alarm.

// isAdministrator reports whether a key is that of an administrator's device in a policy, which may be nil.
func isAdministrator(p *state.Policy, key format.PublicKey) bool {
	return p != nil && slices.ContainsFunc(p.Devices, func(d format.Device) bool { return d.Key == key && p.Administers(d.ID) })
}

// mayAppointAgain reports whether c has an alarm, is not revoked, and knows that a user is an administrator.
// It may take itself for an administrator's device too, since one that has stopped work does not hear of its demotion.
func (c *Client) mayAppointAgain(user string) bool {
	had := c.device.KnownPolicy()
	if had == nil || c.Status().Alarm == nil {
		return false
	}
	isEnrolled := slices.ContainsFunc(had.Devices, func(d format.Device) bool { return d.Key == c.key.Public() && !d.Revoked })
	return isEnrolled && slices.ContainsFunc(had.Users, func(u format.User) bool { return u.Name == user && u.Admin })
}

// appointAgain makes such a user an administrator on the servers' history. The alarm stands.
func (c *Client) appointAgain(ctx context.Context, op, user string) error {
	next, err := c.successor(ctx)
	if err != nil {
		return fail(op, user, err)
	}
	defer next.device.Close(ctx)
	// Nobody may resume after a former administrator has changed a rule, even if only its anchor.
	next.leavesRules = true
	err = next.editAsAdmin(ctx, op, user, func(d *draft) error {
		u, err := d.user(user)
		if err != nil {
			return err
		}
		if u.Admin && isAdministrator(c.device.KnownPolicy(), c.key.Public()) {
			return c.Status().Alarm // there is nothing to hand over
		}
		branch, err := c.branchOf(ctx, next, d.before)
		if err != nil {
			return err
		}
		if branch.HasOwnDecision() {
			return because(ErrInvalid, "an administrator has amended the servers' history, and nobody could resume after this change: let that one resume")
		}
		if err := d.keepKnownDevices(u, branch); err != nil {
			return err
		}
		u.Admin = true
		return nil
	})
	if err != nil {
		return err
	}
	return next.finishAppointment(ctx, op, user)
}

// keepKnownDevices revokes the devices of a user that were revoked on the history that is lost, so
// that an appointment gives them no key. It fails if he has an unknown one, or is left with none.
func (d *draft) keepKnownDevices(u *format.User, branch *verify.Branch) error {
	hasDevice := false
	for i := range d.Devices {
		device := &d.Devices[i]
		if device.User != u.ID || device.Revoked {
			continue
		}
		switch known := branch.Device(device); {
		case branch.Admits(d.before, device):
			hasDevice = true
		case known != nil && known.Revoked:
			device.Revoked = true
		default:
			return because(ErrInvalid, "on the servers' history that would give every key to %s, which this device does not know", d.before.DeviceName(device.ID))
		}
	}
	if !hasDevice {
		return because(ErrInvalid, "on the servers' history %s has no device that is still in use", u.Name)
	}
	return nil
}
