package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/state"
	"forkguard.dev/forkguard/internal/device"
	"forkguard.dev/forkguard/internal/device/rootkey"
	"forkguard.dev/forkguard/internal/device/secret"
)

// A Claim says whom [Root.Claim] leaves in office.
type Claim int

const (
	// BesideOthers leaves the other administrators as they are.
	BesideOthers Claim = iota
	// Alone takes their rights from all other administrators' devices in the same step, so that no thief
	// can outrun it. They stay enrolled. [Client.SetAdmin] gives the rights back, and [Client.Revoke] ends the rest.
	Alone
)

// Claim makes this device an administrator's on the word of the root keys alone. It is for when every
// administrator's device is lost, or a thief has shut them out. The device may be a new one that has
// only accepted an invitation. It gets every zone's keys from their escrow, and then replaces them.
//
// Under an alarm it takes office on the servers' history, so that it can [Root.Resume] there.
func (r *Root) Claim(ctx context.Context, claim Claim) error {
	return fail("claim", "", r.claim(ctx, claim))
}

func (r *Root) claim(ctx context.Context, claim Claim) error {
	c := r.client
	mayStay := func(*format.Device) bool { return claim == BesideOthers }
	on, err := r.reachServers(ctx, Head{}, mayStay)
	if err != nil {
		return err
	}
	if on != c {
		defer on.device.Close(ctx)
	}
	err = on.amend(ctx, "claim", "", func(d *draft) error {
		isDismissed := func(device format.Device) bool {
			return device.Key != c.key.Public() && d.Administers(device.ID) && !mayStay(&device)
		}
		// Colleagues who know that the device lost its rights must see that the root keys gave them back.
		isBelieved := on == c || r.isInOffice()
		if isBelieved && isAdministrator(d.before, c.key.Public()) && !slices.ContainsFunc(d.Devices, isDismissed) {
			return nil
		}
		return r.bear(d, mayStay)
	})
	if err != nil {
		return err
	}
	if err := r.recoverKeys(ctx, on); err != nil || on != c {
		return err // resuming replaces the keys
	}
	return c.replaceKeysInParts(ctx)
}

// isAdministrator reports whether a key is that of an administrator's device in a policy, which may be nil.
func isAdministrator(p *state.Policy, key format.PublicKey) bool {
	if p == nil {
		return false
	}
	d := deviceWithKey(p, key)
	return d != nil && p.Administers(d.ID)
}

// isInOffice reports whether the device is an administrator's as far as it knows itself.
func (r *Root) isInOffice() bool {
	c := r.client
	had, newest := c.device.KnownPolicy(), c.device.Charter()
	hasClaimed := had != nil && newest != nil && newest.Bearer == c.key.Public() && (had.Charter == nil || newest.Supersedes(had.Charter))
	return hasClaimed || isAdministrator(had, c.key.Public())
}

// reachServers returns a client that is on the servers' history: the device's own, or its successor if it has
// stopped, which the caller must close. If that history lacks the device, it first takes office there.
func (r *Root) reachServers(ctx context.Context, trusted Head, mayStay func(*format.Device) bool) (*Client, error) {
	c := r.client
	known := c.device.Charter()
	wasInterrupted := c.device.IsNewcomer() && known != nil && known.Bearer == c.key.Public()
	if !wasInterrupted {
		if on, err := c.onServers(ctx, trusted); !errors.Is(err, ErrNotEnrolled) {
			return on, err
		}
	}
	if err := r.enrolItself(ctx, mayStay); err != nil {
		return nil, err
	}
	return c.onServers(ctx, trusted)
}

func (c *Client) onServers(ctx context.Context, trusted Head) (*Client, error) {
	isStopped, err := c.isStopped(ctx)
	if errors.Is(err, device.ErrStranded) && c.device.IsNewcomer() { // its memory is as empty as a successor's
		c.device.Trust(format.Head(trusted))
		_, err = c.freshPolicy(ctx)
		return c, err
	}
	if isStopped {
		return c.successor(ctx, trusted)
	}
	return c, err
}

// self returns the device as its request names it.
func (r *Root) self() (Request, error) {
	settings, err := r.client.keys.home.Settings()
	if err != nil {
		return Request{}, err
	}
	return requestOf(settings)
}

// checkOwnEntry refuses a policy that has the device's key with another user or wrap key. A stolen key can enrol
// any key that it has seen, and would then get every secret that is meant for the device.
func (r *Root) checkOwnEntry(p *state.Policy) error {
	self, err := r.self()
	if err != nil {
		return err
	}
	me := deviceWithKey(p, self.key)
	if me != nil && (me.WrapKey != self.wrapKey || p.Users[me.User].Name != self.User) {
		return because(ErrPermission, "this device's key has been enrolled as %q, with another user or key for secrets than its own, "+
			"so an administrator's key is in wrong hands: join again with a new home, and claim alone", p.DeviceName(me.ID))
	}
	return nil
}

// bear edits a draft so that the device takes office with a charter of its own. It brings no keys, since it may have none.
func (r *Root) bear(d *draft, mayStay func(*format.Device) bool) error {
	self, err := r.self()
	if err != nil {
		return err
	}
	if err := r.checkOwnEntry(d.before); err != nil {
		return err
	}
	me := deviceWithKey(&d.Policy, self.key)
	if d.before.Charter == nil && (me == nil || !d.Administers(me.ID)) {
		return because(ErrPermission, "the servers' history is from before the root keys, so only one of its own administrators can go on from it")
	}
	if me == nil {
		r.revokeNamesake(d, &self)
		id := d.addDevice(&self)
		me = &d.Devices[id]
	}
	if me.Revoked {
		return because(ErrPermission, "this device has been revoked, so it needs a new home")
	}
	d.isPart = true
	d.Users[me.User].Admin = true
	h := r.charter(d)
	if len(h.Roots) == 0 {
		return because(ErrPermission, "%v", errNoCharter)
	}
	h.Admins = slices.DeleteFunc(h.Admins, func(key format.PublicKey) bool { return !mayStay(deviceWithKey(d.before, key)) })
	r.appoint(d, me)
	h.Bearer = me.Key
	return nil
}

// revokeNamesake makes room for a device that took the name of one which it knows to be revoked.
func (r *Root) revokeNamesake(d *draft, self *Request) {
	had := r.client.device.KnownPolicy()
	for i := range d.Devices {
		device := &d.Devices[i]
		if had == nil || d.DeviceName(device.ID) != self.User+"/"+self.Device {
			continue
		}
		if known := deviceWithKey(had, device.Key); known != nil && known.Revoked {
			device.Revoked = true
		}
	}
}

// enrolItself takes office on a history whose servers do not admit the device.
func (r *Root) enrolItself(ctx context.Context, mayStay func(*format.Device) bool) error {
	c := r.client
	pass, err := r.pass(mayStay)
	if err != nil {
		return err
	}
	// A refusal may come from a race with another amendment, or from a node that lags.
	const attempts, pause = 5, 200 * time.Millisecond
	for attempt := 1; ; attempt++ {
		amendments, err := c.device.AmendmentsAsBearer(ctx, pass)
		if errors.Is(err, ErrNotEnrolled) {
			return fmt.Errorf("%w; if its invitation is old, join again with a new one", err)
		}
		if err != nil {
			return err
		}
		p, err := state.GenesisPolicy(&amendments[0])
		if err == nil {
			p, err = p.Amend(amendments[1:]...)
		}
		if err != nil {
			return err
		}
		fallback, err := r.fallBack(p)
		if err != nil {
			return err
		}
		if me := deviceWithKey(p, c.key.Public()); me != nil && !me.Revoked {
			if fallback != nil {
				return r.moveInvitation(fallback, p, amendments)
			}
			return nil
		}
		id := format.DeviceID(len(p.Devices))
		draft, _, err := c.prepare(ctx, p, id, func(d *draft) error { return r.bear(d, mayStay) })
		if err != nil {
			return err
		}
		a := &format.Amendment{Number: p.Number + 1, Prev: p.Hash, Signer: id, Edits: *draft.Edits}
		a.Delivery = &format.Delivery{Grants: format.HashGrants(nil)}
		a.Signature = c.key.Sign(a.Claim(p.FS))
		err = c.device.SubmitAsBearer(ctx, a, nil)
		if err == nil && fallback != nil && attempt < attempts {
			continue // to find the claim in the policy
		}
		if !errors.Is(err, state.ErrStaleAmendment) || attempt == attempts {
			return err
		}
		time.Sleep(pause)
	}
}

// pass returns a charter that lists the device, for which servers show their policy. If one must be signed,
// it is drafted so that it can also be the one that the device takes office with.
func (r *Root) pass(mayStay func(*format.Device) bool) (*format.Charter, error) {
	known := r.client.device.Charter()
	self, err := r.self()
	switch {
	case err != nil:
		return nil, err
	case known == nil:
		return nil, because(ErrNotEnrolled, "%v, and it knows of no root keys: join again with a new invitation", ErrNotEnrolled)
	case slices.Contains(known.Admins, self.key):
		return known, nil
	}
	h := known.Next()
	h.Admins = append(slices.DeleteFunc(h.Admins, func(key format.PublicKey) bool { return !mayStay(&format.Device{Key: key}) }), self.key)
	h.Bearer = self.key
	names := &state.Policy{
		FS: r.client.fs, Nodes: r.client.nodes(), Users: []format.User{{Name: self.User}},
		Devices: []format.Device{{Name: self.Device, Key: self.key, WrapKey: self.wrapKey}},
	}
	h, err = r.sign(names, h, known)
	if errors.Is(err, rootkey.ErrForeign) {
		return nil, fmt.Errorf("%w, as far as this device knows: if it is a newer one, join again, invited by a colleague who has worked since it was made", err)
	}
	if err != nil {
		return nil, err
	}
	return h, r.client.device.LearnCharter(h)
}

// recoverKeys gets an administrator's device the secrets that no amendment gave it: from those that its own
// history led to, and else from the root keys' escrow. It keeps them in the home.
func (r *Root) recoverKeys(ctx context.Context, on *Client) error {
	if err := on.revokeAgain(ctx); err != nil {
		return err
	}
	p, err := on.freshPolicy(ctx)
	if err != nil {
		return err
	}
	if err := r.checkOwnEntry(p); err != nil {
		return err
	}
	amendments, err := on.device.LocalAmendments(ctx, p)
	if err != nil {
		return err
	}
	me := deviceWithKey(p, on.key.Public())
	known, err := r.secretsAtHand(ctx, on, p, amendments, me.ID)
	if err != nil {
		return err
	}
	request := newRootRequest(p, p.Charter, nil)
	request.body.Recipient = rootkey.Holder{User: p.Users[me.User].Name, Device: *me}
	request.body.Escrows = missingEscrows(p, amendments, known)
	isAnswered := false
	for _, back := range r.keys.Signed {
		isAnswered = isAnswered || back.body.IsTried && back.body.Recipient.Device.Key == me.Key
	}
	if _, err := request.signWith(r.ring); err != nil {
		return err
	}
	if !isAnswered && !request.IsComplete() {
		request.body.Escrows = request.body.Escrows[:min(len(request.body.Escrows), rootkey.MaxEscrows)]
		return r.require(request, false)
	}
	for _, zone := range zonesOf(p) {
		on.keys.openAll(known, request.body.Grants, p, zone)
		on.keys.keep(known, p, zone, me.ID)
	}
	hasOpened := func(back *RootRequest) bool { return len(back.body.Grants) > 0 }
	openedNone := len(request.body.Escrows) > 0 && !hasOpened(request) && !slices.ContainsFunc(r.keys.Signed, hasOpened)
	if openedNone && rootsAreNewerThanEscrow(amendments) {
		return errNewerRootKey
	}
	return nil
}

var errNewerRootKey = because(ErrInvalid, "this device is in office, but the root key is newer than the servers' history, and opens none of its directories' keys: "+
	"claim again with a root key from the time of the backup, or else only those who have a directory's key can read it")

// rootsAreNewerThanEscrow reports whether the root keys have changed since a secret was last announced.
func rootsAreNewerThanEscrow(amendments []format.Amendment) bool {
	var sets, setsThen int
	for _, a := range amendments {
		if a.Charter != nil {
			sets = len(a.Charter.Roots)
		}
		if len(a.Keys) > 0 {
			setsThen = sets
		}
	}
	return sets > setsThen
}

func zonesOf(p *state.Policy) (zones []format.RuleID) {
	for _, rule := range p.Rules {
		if rule.Readers != nil {
			zones = append(zones, rule.ID)
		}
	}
	return zones
}

// secretsAtHand returns all that the device can get without a root key.
func (r *Root) secretsAtHand(ctx context.Context, on *Client, p *state.Policy, amendments []format.Amendment, me format.DeviceID) (secret.Set, error) {
	known := secret.Set{}
	kept := on.keys.home.Grants()
	if had := r.client.device.KnownPolicy(); had != nil {
		for _, zone := range zonesOf(had) {
			on.keys.openAll(known, kept, had, zone)
		}
	}
	for _, zone := range zonesOf(p) {
		on.keys.openAll(known, kept, p, zone)
		for _, back := range r.keys.Signed {
			on.keys.openAll(known, back.body.Grants, p, zone)
		}
		isWhole := func() bool { return hasAllKeys(known, p, zone) }
		if isWhole() {
			continue
		}
		if err := on.keys.fetch(ctx, known, p, func() ([]format.Amendment, error) { return amendments, nil }, zone, isWhole); err != nil {
			return nil, err
		}
	}
	return known, nil
}

// missingEscrows returns the root keys' escrows of the secrets that are not known. The newest come first, as those lead to the others.
func missingEscrows(p *state.Policy, amendments []format.Amendment, known secret.Set) (escrows []rootkey.Escrow) {
	isListed := map[string]bool{} // a secret from before a break is in escrow many times, and always alike
	for _, a := range slices.Backward(amendments) {
		if a.Delivery == nil {
			continue
		}
		for _, wrapped := range a.Delivery.Escrow {
			if int(wrapped.Key) >= len(p.Keys) || !rootkey.IsRecipient(wrapped) {
				continue
			}
			check := p.Keys[wrapped.Key].Check
			name := string(check[:]) + string(wrapped.Wrapped)
			if _, isKnown := known[check]; !isKnown && !isListed[name] {
				isListed[name] = true
				escrows = append(escrows, rootkey.Escrow{Check: check, Wrapped: wrapped})
			}
		}
	}
	return escrows
}
