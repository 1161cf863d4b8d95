package client

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/state"
)

// The appointees of a device are the devices that it has enrolled and the administrators that it
// has appointed, also through one another. The history shows which key did that, and not whether
// its owner or a thief held it. So whoever takes that key's rights away must decide about them.

// ErrAppointees means that a revocation or a demotion was made, but may not have shut out a
// thief: appointees of the keys that lost their rights still have theirs. Take those away,
// or call again under [KeepAppointees] or [RevokeAppointees].
//
// That leaves out what the calling device did itself, and the ordinary users' devices that a key
// enrolled before it gave that device its own rights. [Client.Appointees] lists those too.
var ErrAppointees = errors.New("that is done, but those whom it had enrolled or appointed still get the new keys")

type appointeesKey struct{}

type appointeesFate int

const (
	appointeesKept appointeesFate = iota + 1
	appointeesRevoked
)

// KeepAppointees says that the caller trusts those whom [ErrAppointees] would name.
// It lets a revocation succeed and shuts out nobody else; no gain was measured. It is off because a thief's
// devices would keep their rights. Use it when the key was not stolen, or each name has been checked. See
// journal/what-a-thief-leaves-behind.md.
func KeepAppointees(ctx context.Context) context.Context {
	return context.WithValue(ctx, appointeesKey{}, appointeesKept)
}

// RevokeAppointees has those whom [ErrAppointees] would name revoked or demoted in the same step.
// A thief's devices then cannot outrun that by enrolling one another; no gain was measured. It is off because it
// shuts out honest appointees too. Use it when the key was stolen. See journal/what-a-thief-leaves-behind.md.
func RevokeAppointees(ctx context.Context) context.Context {
	return context.WithValue(ctx, appointeesKey{}, appointeesRevoked)
}

// dismiss is amend for an edit that takes rights from some devices of a user, or from all if none is named.
func (c *Client) dismiss(ctx context.Context, op, user string, devices []string, edit func(*draft) error) error {
	fate, _ := ctx.Value(appointeesKey{}).(appointeesFate)
	var left []string
	whole := func(d *draft) error {
		if err := edit(d); err != nil || fate == appointeesKept {
			return err
		}
		amendments, err := c.device.LocalAmendments(ctx, d.before)
		if err != nil {
			return err
		}
		isMe := func(device format.Device) bool { return device.Key == c.key.Public() }
		me := &d.Devices[slices.IndexFunc(d.Devices, isMe)]
		trusted := trustedUpTo(d.before, amendments, me.ID)
		if isAmong(&d.Policy, me, user, devices) {
			trusted[me.ID] = 0
		}
		doubtful := appointedBy(&d.Policy, amendments, user, devices, trusted)
		delete(doubtful.promoted, me.User)
		if fate == appointeesRevoked {
			doubtful.revoke(d)
		}
		left = doubtful.names(&d.Policy)
		return nil
	}
	err := c.amendOrSplit(ctx, op, user, whole)
	if err != nil || len(left) == 0 {
		return err
	}
	return fail(op, user, fmt.Errorf("%w: %s", ErrAppointees, strings.Join(left, ", ")))
}

// Appointees lists the devices that some devices of a user have enrolled and the administrators
// that they have appointed, also through one another, as far as those still have their rights. If no
// device is named, all are meant.
func (c *Client) Appointees(ctx context.Context, user string, devices ...string) ([]string, error) {
	p := c.device.KnownPolicy()
	if p == nil {
		return nil, nil
	}
	amendments, err := c.device.LocalAmendments(ctx, p)
	if err != nil {
		return nil, fail("read", "policy", err)
	}
	return appointedBy(p, amendments, user, devices, nil).names(p), nil
}

type appointees struct {
	enrolled map[format.DeviceID]bool
	promoted map[format.UserID]bool
}

// isAmong reports whether d is one of some devices of a user, or of all if none is named.
func isAmong(p *state.Policy, d *format.Device, user string, devices []string) bool {
	return p.Users[d.User].Name == user && (len(devices) == 0 || slices.Contains(devices, d.Name))
}

func newAppointees() appointees {
	return appointees{map[format.DeviceID]bool{}, map[format.UserID]bool{}}
}

func (all appointees) include(d *format.Device) bool {
	return all.enrolled[d.ID] || all.promoted[d.User]
}

// appointedBy returns the appointees of some devices of a user. Of those that go back only to amendments
// up to the number that trusted has for their signers, it counts just the administrators and their devices.
// They are few, and a thief who is among them has lost nothing. A device that is trusted for ever is the caller.
func appointedBy(p *state.Policy, amendments []format.Amendment, user string, devices []string, trusted map[format.DeviceID]uint64) appointees {
	isCaller := func(id format.DeviceID) bool { return trusted[id] == math.MaxUint64 }
	isCallersUser := map[format.UserID]bool{}
	for id := range trusted {
		if isCaller(id) {
			isCallersUser[p.Devices[id].User] = true
		}
	}
	all, counted := newAppointees(), newAppointees()
	isAdmin := map[format.UserID]bool{}
	for _, a := range amendments {
		signer := &p.Devices[a.Signer]
		isNamed := isAmong(p, signer, user, devices)
		goesBack := a.Number > 0 && !isCaller(signer.ID) && (isNamed || all.include(signer))
		isDoubted := a.Number > trusted[signer.ID] && (isNamed || counted.include(signer))
		for _, d := range a.Devices {
			if _, isKnown := all.enrolled[d.ID]; !isKnown {
				all.enrolled[d.ID] = goesBack
				counted.enrolled[d.ID] = isDoubted || goesBack && p.Users[d.User].Admin && !isCaller(d.ID)
			}
		}
		for _, u := range a.Users {
			if u.Admin && !isAdmin[u.ID] {
				all.promoted[u.ID] = goesBack
				counted.promoted[u.ID] = isDoubted || goesBack && p.Users[u.ID].Admin && !isCallersUser[u.ID]
			}
			isAdmin[u.ID] = u.Admin
		}
	}
	return counted
}

// trustedUpTo returns, for an administrator's device and each that it owes its rights to, the last
// amendment of theirs that it takes as their owner's: the one that passed those rights on.
func trustedUpTo(p *state.Policy, amendments []format.Amendment, me format.DeviceID) map[format.DeviceID]uint64 {
	enrolment := map[format.DeviceID]uint64{}
	for _, a := range slices.Backward(amendments) {
		for _, d := range a.Devices {
			enrolment[d.ID] = a.Number
		}
	}
	appointment := undisputedAppointments(amendments)
	trusted := map[format.DeviceID]uint64{}
	var trust func(format.DeviceID, uint64)
	trust = func(id format.DeviceID, upTo uint64) {
		if upTo <= trusted[id] {
			return
		}
		trusted[id] = upTo
		for _, number := range []uint64{enrolment[id], appointment[p.Devices[id].User]} {
			trust(amendments[number].Signer, number)
		}
	}
	trust(me, math.MaxUint64)
	return trusted
}

// undisputedAppointments returns the amendment that first made each user an administrator, or 0 if
// another device has appointed that user too. A thief can make the first appointment, or the last.
func undisputedAppointments(amendments []format.Amendment) map[format.UserID]uint64 {
	first := map[format.UserID]uint64{}
	isAdmin := map[format.UserID]bool{}
	for _, a := range amendments {
		for _, u := range a.Users {
			earlier, wasAppointed := first[u.ID]
			switch {
			case !u.Admin || isAdmin[u.ID]:
			case !wasAppointed:
				first[u.ID] = a.Number
			case amendments[earlier].Signer != a.Signer:
				first[u.ID] = 0
			}
			isAdmin[u.ID] = u.Admin
		}
	}
	return first
}

func (all appointees) revoke(d *draft) {
	for i := range d.Devices {
		device := &d.Devices[i]
		device.Revoked = device.Revoked || all.enrolled[device.ID]
	}
	for i := range d.Users {
		u := &d.Users[i]
		u.Admin = u.Admin && !all.promoted[u.ID]
	}
}

// names lists those that have their rights in p.
func (all appointees) names(p *state.Policy) (names []string) {
	for _, d := range p.Devices {
		if all.enrolled[d.ID] && !d.Revoked {
			names = append(names, "device "+p.DeviceName(d.ID))
		}
	}
	for _, u := range p.Users {
		if all.promoted[u.ID] && u.Admin {
			names = append(names, "administrator "+u.Name)
		}
	}
	return names
}
