package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"forkguard.dev/forkguard/internal/format"
	"forkguard.dev/forkguard/internal/state"
)

// The appointees of a device are the devices that it has enrolled and the administrators that it
// has appointed, also through one another. The history shows which key did that, and not whether
// its owner or a thief held it. So whoever takes that key's rights away must decide about them.

// ErrAppointees means that a revocation or a demotion was made, but may not have shut out a
// thief: appointees of the keys that lost their rights still have theirs. Take those away,
// or call again under [KeepAppointees] or [RevokeAppointees].
// The calling device does not count, and nor do its own appointees.
var ErrAppointees = errors.New("that is done, but those whom it had enrolled or appointed still get the new keys")

type appointeesKey struct{}

type appointeesFate int

const (
	appointeesKept appointeesFate = iota + 1
	appointeesRevoked
)

// KeepAppointees says that the caller trusts those whom [ErrAppointees] would name.
func KeepAppointees(ctx context.Context) context.Context {
	return context.WithValue(ctx, appointeesKey{}, appointeesKept)
}

// RevokeAppointees has those whom [ErrAppointees] would name revoked or demoted in the same step.
func RevokeAppointees(ctx context.Context) context.Context {
	return context.WithValue(ctx, appointeesKey{}, appointeesRevoked)
}

// dismiss is amend for an edit that takes rights from some devices of a user, or from all if none is named.
func (c *Client) dismiss(ctx context.Context, op, user string, devices []string, edit func(*draft) error) error {
	fate, _ := ctx.Value(appointeesKey{}).(appointeesFate)
	var left []string
	err := c.amend(ctx, op, user, func(d *draft) error {
		if err := edit(d); err != nil || fate == appointeesKept {
			return err
		}
		doubtful, err := c.appointedBy(ctx, d.before, user, devices)
		if err != nil {
			return err
		}
		if fate == appointeesRevoked {
			doubtful.revoke(d)
		}
		left = doubtful.names(&d.Policy)
		return nil
	})
	if err != nil || len(left) == 0 {
		return err
	}
	return fail(op, user, fmt.Errorf("%w: %s", ErrAppointees, strings.Join(left, ", ")))
}

// Appointees lists the devices that some devices of a user have enrolled and the administrators
// that they have appointed, also through one another, as far as those still have their rights. If no
// device is named, all are meant.
func (c *Client) Appointees(ctx context.Context, user string, devices ...string) ([]string, error) {
	p := c.device.Known()
	if p == nil {
		return nil, nil
	}
	all, err := c.appointedBy(ctx, p, user, devices)
	if err != nil {
		return nil, fail("read", "policy", err)
	}
	return all.names(p), nil
}

type appointees struct {
	enrolled map[format.DeviceID]bool
	promoted map[format.UserID]bool
}

// appointedBy returns the appointees of some devices of a user, apart from this device and its own user.
// What this device did is trusted, unless it is one of those named. A key earns no trust by having
// given this device its rights, since a thief may have had a copy long before.
func (c *Client) appointedBy(ctx context.Context, p *state.Policy, user string, devices []string) (appointees, error) {
	amendments, err := c.device.LocalAmendments(ctx, p)
	if err != nil {
		return appointees{}, err
	}
	isMe := func(device *format.Device) bool { return device.Key == c.key.Public() }
	all := appointees{map[format.DeviceID]bool{}, map[format.UserID]bool{}}
	isAdmin := map[format.UserID]bool{}
	for _, a := range amendments {
		signer := &p.Devices[a.Admin]
		isNamed := p.Users[signer.User].Name == user && (len(devices) == 0 || slices.Contains(devices, signer.Name))
		isAppointee := !isMe(signer) && (all.enrolled[signer.ID] || all.promoted[signer.User])
		goesBack := a.Number > 0 && (isNamed || isAppointee)
		for _, d := range a.Devices {
			if _, isKnown := all.enrolled[d.ID]; !isKnown {
				all.enrolled[d.ID] = goesBack
			}
		}
		for _, u := range a.Users {
			if u.Admin && !isAdmin[u.ID] {
				all.promoted[u.ID] = goesBack
			}
			isAdmin[u.ID] = u.Admin
		}
	}
	for _, d := range p.Devices {
		if isMe(&d) {
			delete(all.enrolled, d.ID)
			delete(all.promoted, d.User)
		}
	}
	return all, nil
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
