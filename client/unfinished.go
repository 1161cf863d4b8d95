package client

import (
	"slices"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/state"
)

// HasUnfinishedKeyChange reports whether files may still be saved under keys that somebody has lost the right to, or that a directory had before
// it was private. That is so while a large revocation, a claim or a [Client.MakePrivate] is under way, or has been interrupted.
// [Client.ReplaceKeys] on any administrator's device ends it. It goes by the policy that the device has, and asks no server.
func (c *Client) HasUnfinishedKeyChange() bool {
	p := c.device.KnownPolicy()
	if p == nil {
		return false
	}
	if slices.ContainsFunc(p.Rules, func(r format.Rule) bool { return r.IsUnfinished() }) {
		return true
	}
	outdated := outdatedZones(c.device.KeptAmendments())
	return slices.ContainsFunc(p.Rules, func(r format.Rule) bool { return outdated[r.ID] && !r.Removed })
}

// outdatedZones returns those that have got no key since an amendment took a device's rights and replaced none.
// A whole revocation or demotion always replaces some, unless the device could not even read the root.
func outdatedZones(amendments []format.Amendment) map[format.RuleID]bool {
	outdated, current := map[format.RuleID]bool{}, map[format.RuleID]bool{}
	var p state.Policy
	for i := range amendments {
		a := &amendments[i]
		var readers, admins []format.DeviceID
		if len(a.Keys) == 0 && len(p.Rules) > 0 {
			readers, admins = atStake(&p, a)
		}
		replayRights(&p, a)
		if slices.ContainsFunc(readers, func(id format.DeviceID) bool { return p.Devices[id].Revoked }) ||
			slices.ContainsFunc(admins, func(id format.DeviceID) bool { return !p.Administers(id) }) {
			for zone := range current {
				outdated[zone] = true
			}
			clear(current)
		}
		for _, key := range a.Keys {
			current[key.Zone] = true
			delete(outdated, key.Zone)
		}
	}
	return outdated
}

// atStake returns the root's readers that an amendment edits, and the administrators' devices that it may take out of office.
func atStake(p *state.Policy, a *format.Amendment) (readers, admins []format.DeviceID) {
	root := audience{p.Rules[0].Readers}
	for _, d := range a.Devices {
		if int(d.ID) < len(p.Devices) && root.has(p, &p.Devices[d.ID]) {
			readers = append(readers, d.ID)
		}
	}
	wasAdmin := func(u format.User) bool { return int(u.ID) < len(p.Users) && p.Users[u.ID].Admin }
	if a.Charter == nil && !slices.ContainsFunc(a.Users, wasAdmin) {
		return readers, nil
	}
	for _, d := range p.Devices {
		if p.Administers(d.ID) {
			admins = append(admins, d.ID)
		}
	}
	return readers, admins
}
