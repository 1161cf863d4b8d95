package client

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/state"
)

// Policy is who is who. Only administrators can change it, with the methods of
// Client that say so. Each such change is atomic, and doing it twice is harmless.
type Policy struct {
	Number   uint64 // of changes so far
	Vouchers int    // how many users must vouch for a state
	// VoucherGroup, unless it is empty, is the only group whose vouches count.
	VoucherGroup string
	Users        []User
	Groups       []string
	Nodes        []Node
	Listeners    []Listener
	Charter      *Charter      // nil until a file system from before root keys has had [Root.Init]
	Retention    time.Duration // see [Retention.Period]
}

// A User is a person or a build account.
type User struct {
	Name    string
	Admin   bool // can change the policy, and read everything
	Vouches bool // counts as a voucher
	Groups  []string
	Rules   int // how many rules list the user by name
	Devices []Device
}

// A Device is one key of a user.
type Device struct {
	Name        string
	Fingerprint string // as in [Request.Fingerprint]
	Revoked     bool
	Administers bool // its user is an administrator, and the charter lists it
}

// Policy returns the policy as it is now.
func (c *Client) Policy(ctx context.Context) (*Policy, error) {
	p, err := c.freshPolicy(ctx)
	if err != nil {
		return nil, fail("read", "policy", err)
	}
	return publicPolicy(p), nil
}

func publicPolicy(p *state.Policy) *Policy {
	policy := &Policy{Number: p.Number, Vouchers: int(p.Settings.Vouchers), Retention: p.Retention(), Charter: publicCharter(p.Charter)}
	for _, g := range p.Groups {
		policy.Groups = append(policy.Groups, g.Name)
	}
	policy.VoucherGroup = voucherGroup(p)
	policy.Listeners = publicListeners(p)
	rules := rulesNaming(p)
	for _, u := range p.Users {
		user := User{Name: u.Name, Admin: u.Admin, Vouches: p.MayVouch(u.ID), Rules: rules[u.ID]}
		for _, g := range u.Groups {
			if int(g) < len(p.Groups) {
				user.Groups = append(user.Groups, p.Groups[g].Name)
			}
		}
		policy.Users = append(policy.Users, user)
	}
	for _, d := range p.Devices {
		user := &policy.Users[d.User]
		user.Devices = append(user.Devices, Device{d.Name, fingerprint(p.FS, user.Name, &d), d.Revoked, p.Administers(d.ID)})
	}
	for _, n := range p.Nodes {
		policy.Nodes = append(policy.Nodes, Node{int(n.ID), nodeInfoOf(n), NodeState(n.State)})
	}
	return policy
}

// Enrol admits any number of devices at once, and adds the users that are new.
// A request that names an existing user gets all of that user's rights, so confirm
// each [Request.Fingerprint] with its sender first. For administrators. An administrator's device needs the root keys.
func (c *Client) Enrol(ctx context.Context, requests ...Request) error {
	return c.EnrolIf(ctx, func(*Policy) error { return nil }, requests...)
}

// EnrolIf is [Client.Enrol] that takes effect only on a policy that check has passed. If
// another administrator gets in first, check is called again. It must not call c.
func (c *Client) EnrolIf(ctx context.Context, check func(*Policy) error, requests ...Request) error {
	return c.root().EnrolIf(ctx, check, requests...)
}

// EnrolIf is [Client.EnrolIf].
func (r *Root) EnrolIf(ctx context.Context, check func(*Policy) error, requests ...Request) error {
	c := r.client
	return r.edit(ctx, c, "enrol", "", func(d *draft) error {
		if err := check(publicPolicy(d.before)); err != nil {
			return err
		}
		byKey, taken := map[format.PublicKey]format.DeviceID{}, map[string]bool{}
		for _, device := range d.Devices {
			byKey[device.Key] = device.ID
			if !device.Revoked {
				taken[d.DeviceName(device.ID)] = true
			}
		}
		var admitted []Request
		for _, request := range requests {
			name := request.User + "/" + request.Device
			id, known := byKey[request.key]
			switch err := request.check(); {
			case err != nil:
				return err
			case request.fs != format.Hash{} && request.fs != d.FS:
				return because(ErrInvalid, "%s was invited to file system %.16s, and this is %.16s: its invitation was forged or is for another", name, request.fs, d.FS)
			case known && d.Devices[id].Revoked:
				return because(ErrInvalid, "the key of %s was revoked; it needs a new home", name)
			case known && d.Devices[id].WrapKey != request.wrapKey:
				return because(ErrInvalid, "the key of %s was enrolled with another wrap key than it asked for: revoke %s, and give it a new home", name, d.DeviceName(id))
			case known && d.DeviceName(id) == name:
				continue
			case known:
				return because(ErrExist, "%s has the key of %s", name, d.DeviceName(id))
			case taken[name]:
				return because(ErrExist, "there is already a device %s", name)
			}
			byKey[request.key], taken[name] = d.addDevice(&request), true
			admitted = append(admitted, request)
		}
		for i := len(d.before.Devices); i < len(d.Devices); i++ {
			if device := &d.Devices[i]; d.Users[device.User].Admin {
				r.appoint(d, device)
			}
		}
		return c.checkInvitations(ctx, d.before, admitted)
	})
}

func (d *draft) addDevice(r *Request) format.DeviceID {
	user, known := d.users[r.User]
	if !known {
		user = format.UserID(len(d.Users))
		d.Users, d.users[r.User] = append(d.Users, format.User{ID: user, Name: r.User}), user
		d.clearRules(func(s *format.UserSet) { s.Users = without(s.Users, user) })
	}
	id := format.DeviceID(len(d.Devices))
	d.Devices = append(d.Devices, format.Device{ID: id, User: user, Name: r.Device, Key: r.key, WrapKey: r.wrapKey})
	return id
}

// addGroup makes a group that has no members and no rights. A stolen key may have given
// some to its ID beforehand, which no listing shows. The same goes for a new user's ID.
func (d *draft) addGroup(name string) format.GroupID {
	id := format.GroupID(len(d.Groups))
	d.Groups = append(d.Groups, format.Group{ID: id, Name: name})
	for i := range d.Users {
		d.Users[i].Groups = without(d.Users[i].Groups, id)
	}
	d.clearRules(func(s *format.UserSet) { s.Groups = without(s.Groups, id) })
	return id
}

// clearRules has remove edit the writers and the readers of every rule that is in force.
func (d *draft) clearRules(remove func(*format.UserSet)) {
	for i := range d.Rules {
		if r := &d.Rules[i]; !r.Removed {
			editSets(r, remove)
		}
	}
}

// editSets has edit change the writers and the readers of a draft's rule.
func editSets(r *format.Rule, edit func(*format.UserSet)) {
	edit(&r.Writers)
	if r.Readers != nil {
		readers := *r.Readers
		edit(&readers)
		r.Readers = &readers
	}
}

// without leaves the list that it is given as it is.
func without[T comparable](list []T, unwanted T) []T {
	if !slices.Contains(list, unwanted) {
		return list
	}
	return slices.DeleteFunc(slices.Clone(list), func(e T) bool { return e == unwanted })
}

// Revoke shuts out devices of a user for good. If none is named it shuts out all, and the user loses his groups,
// his place in rules, his office and his quota, so that whoever is next enrolled under the name starts with none.
// Every zone that the devices could read gets a new key for what is written from now
// on. Every zone does if one of them has ever amended the policy, or if all were
// revoked already. It can fail with [ErrAppointees]. For administrators.
func (c *Client) Revoke(ctx context.Context, user string, devices ...string) error {
	return c.RevokeStolen(ctx, 0, user, devices...)
}

// RevokeStolen is [Client.Revoke] for keys that were safe until the policy's change of some number,
// as [ErrAppointees] and [Policy] count them. Whom they enrolled or appointed before that is not doubted.
// Only a person can know that number, since a signature does not show who held the key.
func (c *Client) RevokeStolen(ctx context.Context, since uint64, user string, devices ...string) error {
	isLeaver := len(devices) == 0
	err := c.dismiss(ctx, "revoke", dismissal{user, devices, since}, func(d *draft) error {
		u, err := d.user(user)
		if err != nil {
			return err
		}
		found := map[string]bool{}
		var named []format.DeviceID
		for i := range d.Devices {
			if device := &d.Devices[i]; device.User == u.ID && (len(devices) == 0 || slices.Contains(devices, device.Name)) {
				device.Revoked, found[device.Name] = true, true
				named = append(named, device.ID)
			}
		}
		if i := slices.IndexFunc(devices, func(name string) bool { return !found[name] }); i >= 0 {
			return because(ErrNotExist, "there is no device %s/%s", user, devices[i])
		}
		// A stolen key can give up its own rights first, and keep the secrets as they are.
		isAdmitted := func(id format.DeviceID) bool { return d.before.Device(id) != nil }
		d.rotate = !slices.ContainsFunc(named, isAdmitted) || c.mayHaveAmended(d.before, named)
		d.repeatable = true
		switch {
		case isLeaver && d.isPart: // a thief could make the rules too large for any part
			d.endRights(u, 0)
		case isLeaver:
			d.endRights(u, len(d.Rules))
		}
		return nil
	})
	if isRevoked := err == nil || errors.Is(err, ErrAppointees); isRevoked && isLeaver {
		return cmp.Or(c.endRightsInParts(ctx, user), err)
	}
	return err
}

// mayHaveAmended reports whether any of some devices signed an amendment that led to
// a policy. It says yes if this device has not kept them all.
func (c *Client) mayHaveAmended(p *state.Policy, devices []format.DeviceID) bool {
	kept := c.device.KeptAmendments()
	signed := func(a format.Amendment) bool { return slices.Contains(devices, a.Signer) }
	return uint64(len(kept)) <= p.Number || slices.ContainsFunc(kept, signed)
}

// SetAdmin says whether a user is an administrator. The last one cannot be
// removed. Saying no gives every zone a new key, even if the user is no administrator
// any more: he may have stepped down and kept the keys. It can then fail with
// [ErrAppointees]. Saying yes needs the root keys. For administrators.
func (c *Client) SetAdmin(ctx context.Context, user string, admin bool) error {
	return c.root().SetAdmin(ctx, user, admin)
}

// SetAdmin is [Client.SetAdmin].
func (r *Root) SetAdmin(ctx context.Context, user string, admin bool) error {
	const op = "change user"
	c := r.client
	edit := func(d *draft) error {
		u, err := d.user(user)
		if err != nil {
			return err
		}
		u.Admin = admin
		d.rotate = !admin
		d.repeatable = !admin
		if admin {
			r.appointDevicesOf(d, u.ID)
		}
		return nil
	}
	if !admin {
		return c.dismiss(ctx, op, dismissal{user: user}, edit)
	}
	return r.edit(ctx, c, op, user, edit)
}

func (r *Root) appointDevicesOf(d *draft, user format.UserID) {
	for i := range d.Devices {
		if device := &d.Devices[i]; device.User == user && !device.Revoked && !d.before.Administers(device.ID) {
			r.appoint(d, device)
		}
	}
}

// SetVouching says whether a user's vouches count. For administrators.
//
// A user whose vouches do not count cannot help the servers to make up a state; that gain was not measured. They
// count by default, since devices replay for themselves when vouchers are too few. Exclude accounts that many
// people control. No journal entry is about this; see docs/people.md.
func (c *Client) SetVouching(ctx context.Context, user string, vouches bool) error {
	return c.editAsAdmin(ctx, "change user", user, func(d *draft) error {
		u, err := d.user(user)
		if err == nil {
			u.NoVouch = !vouches
		}
		return err
	})
}

// SetVouchers says how many users must vouch for a state before others accept
// it without replaying. For administrators.
func (c *Client) SetVouchers(ctx context.Context, n int) error {
	return c.editAsAdmin(ctx, "set", "vouchers", func(d *draft) error {
		if n < 1 || n > maxVouchers {
			return because(ErrInvalid, "it must be from 1 to %d", maxVouchers)
		}
		d.Settings.Vouchers = uint32(n)
		return nil
	})
}

// SetVoucherGroup has only the vouches of a group's members count, or with
// [Everyone] those of all users. While too few of the members are at work, every
// device replays all updates itself, which is slow. For administrators.
//
// With a group, other users cannot help the servers to make up a state; that gain was not measured. There is none
// by default, because of that slowness. Set one if not all users are trusted, and a few of its members are always
// at work. No journal entry is about this; see docs/people.md.
func (c *Client) SetVoucherGroup(ctx context.Context, group string) error {
	return c.editAsAdmin(ctx, "set vouchers", group, func(d *draft) error {
		if group == Everyone {
			d.Settings.VoucherGroup = 0
			return nil
		}
		id, err := d.group(group)
		if err == nil {
			d.Settings.VoucherGroup = uint32(id) + 1
		}
		return err
	})
}

// voucherGroup returns the name of the only group whose vouches count, or "".
func voucherGroup(p *state.Policy) string {
	if p.Settings.VoucherGroup == 0 {
		return ""
	}
	return p.Groups[p.Settings.VoucherGroup-1].Name
}

const (
	maxVouchers = 16
	maxGroups   = 1024 // of one user, as the format has it
)

// AddToGroup puts users in a group, which it makes if need be. For administrators.
func (c *Client) AddToGroup(ctx context.Context, group string, users ...string) error {
	return c.AddToGroupIf(ctx, nil, group, users...)
}

// AddToGroupIf is [Client.AddToGroup], unless check refuses the very policy that would be changed. A nil check refuses none.
func (c *Client) AddToGroupIf(ctx context.Context, check func(*Policy) error, group string, users ...string) error {
	return c.editAsAdmin(ctx, "add to group", group, func(d *draft) error {
		if check != nil {
			if err := check(publicPolicy(d.before)); err != nil {
				return err
			}
		}
		if err := checkLabel("group", group); err != nil {
			return err
		}
		id, err := d.group(group)
		if err != nil {
			id = d.addGroup(group)
		}
		for _, name := range users {
			switch u, err := d.user(name); {
			case err != nil:
				return err
			case slices.Contains(u.Groups, id):
			case len(u.Groups) == maxGroups:
				return because(ErrInvalid, "%s is in too many groups", name)
			default:
				u.Groups = append(slices.Clip(u.Groups), id)
			}
		}
		return nil
	})
}

// RemoveFromGroup takes users out of a group. A zone that they could read only
// through it gets a new key, and new tags for its new names. For administrators.
func (c *Client) RemoveFromGroup(ctx context.Context, group string, users ...string) error {
	const op = "remove from group"
	var zones []format.Path
	err := c.editAsAdmin(ctx, op, group, func(d *draft) error {
		id, err := d.group(group)
		if err != nil {
			return err
		}
		for _, name := range users {
			u, err := d.user(name)
			if err != nil {
				return err
			}
			u.Groups = without(u.Groups, id)
		}
		zones = nil
		for _, r := range d.Rules {
			if r.Readers != nil && slices.Contains(r.Readers.Groups, id) {
				zones = append(zones, r.Path)
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	return c.hideNewNames(ctx, op, group, zones...)
}
