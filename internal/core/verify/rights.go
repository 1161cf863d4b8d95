package verify

import (
	"fmt"
	"slices"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/state"
)

// A right is one thing that a policy allows. It is the same through all the
// amendments of one branch for as long as nobody changes it.
type right struct {
	kind  rightKind
	id    uint32 // of the device, user, group or rule
	value string
}

type rightKind uint8

const (
	deviceRight rightKind = iota
	adminRight
	officeRight
	memberRight
	vouchRight
	vouchersRight
	voucherGroupRight
	retentionRight
	writeRight
	readRight
	noRuleRight
)

// rights gives each in words.
type rights map[right]string

func (all rights) add(kind rightKind, id uint32, value any, words string, args ...any) {
	all[right{kind, id, fmt.Sprint(value)}] = fmt.Sprintf(words, args...)
}

func admitted(d *format.Device) right {
	return right{kind: deviceRight, id: uint32(d.ID)}
}

func inOffice(d *format.Device) right { return right{kind: officeRight, id: uint32(d.ID)} }

func admittedWords(p *state.Policy, d *format.Device) string {
	return fmt.Sprintf("device %q is admitted (revoke it again)", p.DeviceName(d.ID))
}

func administers(u format.UserID) right { return right{kind: adminRight, id: uint32(u)} }

// excess returns what a policy of the branch allows, and Known does not.
func (b *Branch) excess(p *state.Policy) rights {
	all := rights{}
	b.excessOfPeople(p, all)
	b.excessOfSettings(p, all)
	for i := range p.Rules {
		b.excessOfRule(p, &p.Rules[i], all)
	}
	return all
}

func (b *Branch) excessOfPeople(p *state.Policy, all rights) {
	for i := range p.Devices {
		d := &p.Devices[i]
		if !d.Revoked && !b.Admits(p, d) {
			all[admitted(d)] = admittedWords(p, d)
		}
		if p.Administers(d.ID) && b.IsUnlisted(d) {
			all[inOffice(d)] = fmt.Sprintf("device %q administers (revoke it)", p.DeviceName(d.ID))
		}
	}
	for i := range p.Users {
		u := &p.Users[i]
		known := b.User(u)
		if u.Admin && (known == nil || !known.Admin) {
			all[administers(u.ID)] = fmt.Sprintf("%q is an administrator", u.Name)
		}
		if known != nil && known.NoVouch && !u.NoVouch && p.HasDevice(u.ID) { // a leaver's name loses that mark
			all.add(vouchRight, uint32(u.ID), "", "%q may vouch", u.Name)
		}
		for _, g := range u.Groups {
			if !b.IsMember(p, u, g) {
				all.add(memberRight, uint32(u.ID), g, "%q is in %s", u.Name, groupWords(p, g))
			}
		}
	}
}

func groupWords(p *state.Policy, id format.GroupID) string {
	if int(id) >= len(p.Groups) {
		return fmt.Sprint("group ", id)
	}
	return fmt.Sprintf("group %q", p.Groups[id].Name)
}

func (b *Branch) excessOfSettings(p *state.Policy, all rights) {
	now, had := &p.Settings, &b.Known.Settings
	if now.Vouchers < had.Vouchers {
		all.add(vouchersRight, 0, now.Vouchers, "only %d users must vouch", now.Vouchers)
	}
	if now.Retention != 0 && (had.Retention == 0 || now.Retention < had.Retention) {
		all.add(retentionRight, 0, now.Retention, "history is kept for only %v", p.Retention())
	}
	if had.VoucherGroup == 0 {
		return
	}
	want := &b.Known.Groups[had.VoucherGroup-1]
	isChosen := func(g format.Group) bool { return uint32(g.ID)+1 == now.VoucherGroup && b.Group(p, g.ID) == want }
	if !slices.ContainsFunc(p.Groups, isChosen) {
		all.add(voucherGroupRight, 0, now.VoucherGroup, "users outside group %q may vouch", want.Name)
	}
}

func (b *Branch) excessOfRule(p *state.Policy, r *format.Rule, all rights) {
	if r.Removed {
		isCommon := int(r.ID) < len(b.Common.Rules)
		if isCommon && !b.Known.Rules[r.ID].Removed && LacksRule(p, &b.Known.Rules[r.ID]) {
			all.add(noRuleRight, uint32(r.ID), "", "rule %d is removed", r.ID)
		}
		return
	}
	for id, who := range b.outsiders(p, &r.Writers, &b.Known.Rule(r.Path).Writers) {
		all.add(writeRight, uint32(r.ID), id, "%s may write under rule %d", who, r.ID)
	}
	if r.Readers == nil {
		return
	}
	for id, who := range b.outsiders(p, r.Readers, b.Known.Zone(r.Path).Readers) {
		all.add(readRight, uint32(r.ID), id, "%s may read under rule %d", who, r.ID)
	}
}

// outsiders names those in a set of p that a set of Known does not hold. Each is under
// its ID, since a set can hold an ID before it has a name.
func (b *Branch) outsiders(p *state.Policy, s, known *format.UserSet) map[string]string {
	names := map[string]string{}
	if s.Everyone && !known.Everyone {
		names["everyone"] = "everyone"
	}
	for _, id := range s.Groups {
		if !b.HoldsGroup(known, p, id) {
			names[fmt.Sprint("group ", id)] = groupWords(p, id)
		}
	}
	for _, id := range s.Users {
		if !b.HoldsUser(known, p, id) {
			names[fmt.Sprint("user ", id)] = userWords(p, id)
		}
	}
	return names
}

func userWords(p *state.Policy, id format.UserID) string {
	if int(id) >= len(p.Users) {
		return fmt.Sprint("user ", id)
	}
	return fmt.Sprintf("user %q", p.Users[id].Name)
}
