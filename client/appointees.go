package client

import (
	"context"
	"errors"
	"fmt"
	"iter"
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
// Each is named with the number of the change of policy that gave those rights: see [Client.RevokeStolen].
// The calling device is left out, and so is what it did itself. [Client.Appointees] lists those too.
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
// journal/bugs/what-a-thief-leaves-behind.md.
func KeepAppointees(ctx context.Context) context.Context {
	return context.WithValue(ctx, appointeesKey{}, appointeesKept)
}

// RevokeAppointees has those whom [ErrAppointees] would name revoked or demoted in the same step.
// A thief's devices then cannot outrun that by enrolling one another; no gain was measured. It is off because it
// shuts out honest appointees too. Use it when the key was stolen. See journal/bugs/what-a-thief-leaves-behind.md.
func RevokeAppointees(ctx context.Context) context.Context {
	return context.WithValue(ctx, appointeesKey{}, appointeesRevoked)
}

// A dismissal names some devices of a user, or all if it names none.
type dismissal struct {
	user    string
	devices []string
	since   uint64 // the first amendment that may be a thief's
}

func (x dismissal) names(p *state.Policy, d *format.Device) bool {
	return p.Users[d.User].Name == x.user && (len(x.devices) == 0 || slices.Contains(x.devices, d.Name))
}

// dismiss is editAsAdmin for an edit that takes rights from devices.
func (c *Client) dismiss(ctx context.Context, op string, x dismissal, edit func(*draft) error) error {
	fate, _ := ctx.Value(appointeesKey{}).(appointeesFate)
	var left []string
	whole := func(d *draft) error {
		if x.since > d.Number+1 {
			return because(ErrInvalid, "there is no change %d: the policy has had %d", x.since, d.Number)
		}
		if err := edit(d); err != nil || fate == appointeesKept {
			return err
		}
		amendments, err := c.device.LocalAmendments(ctx, d.before)
		if err != nil {
			return err
		}
		me := deviceWithKey(d.before, c.key.Public())
		doubtful := x.appointees(d.before, amendments, me)
		delete(doubtful.enrolled, me.ID)
		delete(doubtful.promoted, me.User)
		if fate == appointeesRevoked {
			doubtful.revoke(d)
		}
		left = nil
		for name, number := range doubtful.inOffice(&d.Policy) {
			left = append(left, fmt.Sprintf("%s (change %d)", name, number))
		}
		return nil
	}
	err := c.amendOrSplit(ctx, op, x.user, whole)
	if err != nil {
		return err
	}
	if len(left) == 0 {
		return c.hideNamesFromDismissed(ctx, op, x.user)
	}
	return fail(op, x.user, fmt.Errorf("%w: %s", ErrAppointees, strings.Join(left, ", ")))
}

// maxRetagsOfDismissal bounds the time that a thief can add to his revocation by making zones, as each takes an amendment.
const maxRetagsOfDismissal = 100

// hideNamesFromDismissed follows a dismissal, unless that was of this device.
func (c *Client) hideNamesFromDismissed(ctx context.Context, op, user string) error {
	p, due := c.device.KnownPolicy(), 0
	for i := 0; i < len(p.Rules) && due <= maxRetagsOfDismissal; i++ {
		if needsRetag(p, &p.Rules[i]) {
			due++
		}
	}
	if due > maxRetagsOfDismissal || due > 0 && !isAdministrator(p, c.key.Public()) {
		c.log.Warn(`former readers can still test guesses of new names, until an administrator runs "forkguard rekey"`)
		return nil
	}
	err := c.hideNewNames(ctx, op, user, format.Path{})
	if err == nil || ctx.Err() != nil || errors.Is(err, ErrNoAnswer) || errors.Is(err, ErrTampering) {
		return err
	}
	c.log.Warn("a directory can get no new tags", "error", err) // whatever a thief has done to it, he is out
	return nil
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
	var names []string
	for name := range (dismissal{user: user, devices: devices}).appointees(p, amendments, nil).inOffice(p) {
		names = append(names, name)
	}
	return names, nil
}

// appointees have the number of the amendment that gave each its rights.
type appointees struct {
	enrolled map[format.DeviceID]uint64
	promoted map[format.UserID]uint64
}

// appointees leaves out what the caller did, unless that is nil or is dismissed too.
func (x dismissal) appointees(p *state.Policy, amendments []format.Amendment, caller *format.Device) appointees {
	all := appointees{map[format.DeviceID]uint64{}, map[format.UserID]uint64{}}
	isEnrolled := map[format.DeviceID]bool{}
	isAdmin := map[format.UserID]bool{}
	for _, a := range amendments {
		signer := &p.Devices[a.Signer]
		isAppointee := all.enrolled[signer.ID] > 0 || all.promoted[signer.User] > 0
		isDoubted := a.Number >= max(x.since, 1) && (x.names(p, signer) || isAppointee && signer != caller)
		for _, d := range a.Devices {
			if isDoubted && !isEnrolled[d.ID] {
				all.enrolled[d.ID] = a.Number
			}
			isEnrolled[d.ID] = true
		}
		for _, u := range a.Users {
			if u.Admin && !isAdmin[u.ID] {
				delete(all.promoted, u.ID)
				if isDoubted {
					all.promoted[u.ID] = a.Number
				}
			}
			isAdmin[u.ID] = u.Admin
		}
	}
	return all
}

func (all appointees) revoke(d *draft) {
	for id := range all.enrolled {
		d.Devices[id].Revoked = true
	}
	for id := range all.promoted {
		d.Users[id].Admin = false
	}
}

// inOffice yields the name and the number of each that has its rights in p.
func (all appointees) inOffice(p *state.Policy) iter.Seq2[string, uint64] {
	return func(yield func(string, uint64) bool) {
		for _, d := range p.Devices {
			if number := all.enrolled[d.ID]; number > 0 && !d.Revoked && !yield("device "+p.DeviceName(d.ID), number) {
				return
			}
		}
		for _, u := range p.Users {
			if number := all.promoted[u.ID]; number > 0 && u.Admin && !yield("administrator "+u.Name, number) {
				return
			}
		}
	}
}

// deviceWithKey returns a device of a policy, revoked or not, or nil.
func deviceWithKey(p *state.Policy, key format.PublicKey) *format.Device {
	i := slices.IndexFunc(p.Devices, func(d format.Device) bool { return d.Key == key })
	if i < 0 {
		return nil
	}
	return &p.Devices[i]
}
