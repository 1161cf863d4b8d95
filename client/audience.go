package client

import (
	"slices"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/state"
)

// An audience says who can read a zone: its own readers, and those of each zone above it. Its keys go to the
// administrators, and to the users who are among all of these. Granting, fetching and reporting all ask it.
type audience []*format.UserSet

// has reports whether a device is owed the zone's keys. Of the policy it needs only the people and the charter.
func (a audience) has(p *state.Policy, d *format.Device) bool {
	lacks := func(readers *format.UserSet) bool { return !p.Contains(readers, d.User) }
	return !d.Revoked && (p.Administers(d.ID) || !slices.ContainsFunc(a, lacks))
}

// audienceAmong returns that of a zone, given some rules that include all above it.
func audienceAmong(rules []format.Rule, zone *format.Rule) audience {
	a := audience{zone.Readers}
	for _, r := range rules {
		if r.Readers != nil && !r.Removed && len(r.Path) < len(zone.Path) && zone.Path.Within(r.Path) {
			a = append(a, r.Readers)
		}
	}
	return a
}

// rulesAbove returns those of the directories above one, innermost first.
func rulesAbove(p *state.Policy, dir format.Path) (rules []format.Rule) {
	for len(dir) > 0 {
		rule := p.Rule(dir[:len(dir)-1])
		rules, dir = append(rules, *rule), rule.Path
	}
	return rules
}

func audienceOf(p *state.Policy, zone *format.Rule) audience {
	return audienceAmong(rulesAbove(p, zone.Path), zone)
}

// audienceOf returns the one that a zone has once the draft applies.
func (d *draft) audienceOf(zone *format.Rule) audience {
	above := rulesAbove(d.before, zone.Path)
	for i, r := range above {
		above[i] = d.Rules[r.ID]
	}
	return audienceAmong(append(above, d.Rules[len(d.before.Rules):]...), zone)
}

func isReader(p *state.Policy, zone format.RuleID, id format.DeviceID) bool {
	rule := &p.Rules[zone]
	return int(id) < len(p.Devices) && rule.Readers != nil && audienceOf(p, rule).has(p, &p.Devices[id])
}

// everReaders returns the devices that a chain of amendments has given any key of a zone whose number is below a limit.
func everReaders(amendments []format.Amendment, zone format.RuleID, limit format.KeyID) map[format.DeviceID]bool {
	readers := map[format.DeviceID]bool{}
	var p state.Policy
	for i := range amendments {
		a := &amendments[i]
		hadUsers := len(p.Users)
		replayRights(&p, a)
		if int(zone) >= len(p.Rules) || p.Rules[zone].Readers == nil {
			continue
		}
		concerned := a.Devices
		isOld := func(u format.User) bool { return int(u.ID) < hadUsers }
		if len(a.Rules) > 0 || a.Charter != nil || slices.ContainsFunc(a.Users, isOld) {
			concerned = p.Devices
		}
		rule := &p.Rules[zone]
		now := audienceAmong(p.Rules, rule)
		getsOldKeys := !rule.Removed && chainStart(rule) < limit
		for j := range concerned {
			if d := &concerned[j]; p.Administers(d.ID) || getsOldKeys && now.has(&p, d) {
				readers[d.ID] = true
			}
		}
	}
	return readers
}

// replayRights gives a policy the people, rules and charter of an amendment that has been checked. The rules are not indexed.
func replayRights(p *state.Policy, a *format.Amendment) {
	for _, u := range a.Users {
		p.Users = putAt(p.Users, int(u.ID), u)
	}
	for _, d := range a.Devices {
		p.Devices = putAt(p.Devices, int(d.ID), d)
	}
	for _, r := range a.Rules {
		p.Rules = putAt(p.Rules, int(r.ID), r)
	}
	if a.Charter != nil {
		p.Charter = a.Charter
	}
}

func putAt[T any](list []T, i int, element T) []T {
	if i == len(list) {
		return append(list, element)
	}
	list[i] = element
	return list
}

// namesBeyond names those of some devices that are not in an audience: by the user if none of his is, and else as "user/device".
func namesBeyond(p *state.Policy, devices map[format.DeviceID]bool, a audience) (names []string) {
	reads := map[format.UserID]bool{}
	for i := range p.Devices {
		if d := &p.Devices[i]; a.has(p, d) {
			reads[d.User] = true
		}
	}
	for id := range devices {
		switch d := &p.Devices[id]; {
		case a.has(p, d):
		case reads[d.User]:
			names = append(names, p.DeviceName(id))
		default:
			names = append(names, p.Users[d.User].Name)
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}
