package verify

import (
	"fmt"
	"maps"
	"slices"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/state"
)

// A Branch is the policy of a history that a device may move to, held against
// the policy that the device had on its own.
type Branch struct {
	Known, Current *state.Policy
	// Common is the last policy on both histories. An ID that it has means the
	// same on both. Later users and groups are matched by name.
	Common *state.Policy
	// First is the first amendment after Common, or nil.
	First *format.Amendment
	// UnauthorizedAdmins are the devices that amended the branch, though by Known they are
	// revoked or no administrators, or owe their rights to such a device.
	UnauthorizedAdmins []format.DeviceID
	// Damage, unless empty, says what a usurper did that nobody tries to undo. The
	// branch must then be refused.
	Damage string
	// UnknownAdmins are the other devices that amended the branch, and that Known does not
	// know as administrators'.
	UnknownAdmins []format.DeviceID
	// Cleared is the number of the policy from which on there has been no objection,
	// or 0 if there never was one. Before it, keys that Known does not believe could
	// forge a state, even if their rights are gone by now.
	Cleared uint64

	// suspect holds the rights in Current that Known lacks, and that either Known took
	// away or a usurper gave. A right that was withdrawn and then given again by
	// a true administrator is not among them.
	suspect rights
	// hasOwnDecision is set once a true administrator has decided something on the branch.
	hasOwnDecision bool
	// added counts what usurpers have added to the policy's lists.
	added int

	// bearers have taken office on the branch, with a charter that is later than Known's.
	bearers []format.DeviceID

	devices map[format.PublicKey]*format.Device // of Known
	users   map[string]*format.User
}

// CompareBranch checks a whole chain of amendments, and holds it against had.
// own is as many of had's amendments, from the first on, as the device has kept.
func CompareBranch(had *state.Policy, own, amendments []format.Amendment) (*Branch, error) {
	shared := 0
	for shared < len(amendments) && had.HasVersion(uint64(shared), amendments[shared].Hash()) {
		shared++
	}
	if shared == 0 {
		return nil, badProof("a policy does not start from the genesis")
	}
	common, err := OldPolicy(amendments, had.FS, amendments[shared-1].Hash())
	if err != nil {
		return nil, err
	}
	b := newBranch(had, common)
	if shared < len(amendments) {
		b.First = &amendments[shared]
	}
	b.suspect = b.excess(common)
	b.recordObjections()
	for i, a := range amendments[shared:] {
		isRepeat := i == 0 && (mayRepeat(had, own, &a) || b.givesAgain(own, a))
		if err := b.amend(a, isRepeat); err != nil {
			return nil, err
		}
		b.recordObjections()
	}
	return b, nil
}

func newBranch(had, common *state.Policy) *Branch {
	b := &Branch{Known: had, Current: common, Common: common, devices: map[format.PublicKey]*format.Device{}, users: map[string]*format.User{}}
	for i := range had.Devices {
		b.devices[had.Devices[i].Key] = &had.Devices[i]
	}
	for i := len(common.Users); i < len(had.Users); i++ {
		b.users[had.Users[i].Name] = &had.Users[i]
	}
	return b
}

func (b *Branch) recordObjections() {
	if len(b.Objections()) > 0 {
		b.Cleared = b.Current.Number + 1
	}
}

// givesAgain reports whether the first amendment of a branch gives a right that Known
// gave after the split and then withdrew. It may be an attempt that failed on Known's
// history, and was made again there in other words.
func (b *Branch) givesAgain(own []format.Amendment, a format.Amendment) bool {
	after, err := b.Common.Amend(a)
	if err != nil {
		return false
	}
	given := b.excess(after)
	maps.DeleteFunc(given, func(r right, _ string) bool { return b.suspect[r] != "" })
	earlier := b.Common
	// A reply that raised the alarm may have left amendments from beyond Known.
	end := min(b.Known.Number+1, uint64(len(own)))
	for _, next := range own[min(a.Number, end):end] {
		earlier, err = earlier.AmendAgain(next) // its own signature may be spoilt
		if err != nil || !b.Known.HasVersion(next.Number, earlier.Hash) {
			return false
		}
		lacked := newBranch(earlier, b.Common).excess(after)
		for r := range given {
			if lacked[r] == "" {
				return true
			}
		}
	}
	return false
}

// mayRepeat reports whether the first amendment of a branch may be had's own, which
// the servers have ordered in another place. What had later took away of its grants
// is not given anew by that. No later amendment can be, as each names the last one's place.
func mayRepeat(had *state.Policy, own []format.Amendment, a *format.Amendment) bool {
	return a.Number <= had.Number && (a.Number >= uint64(len(own)) || own[a.Number].Claim(had.FS) == a.Claim(had.FS))
}

func (b *Branch) amend(a format.Amendment, isRepeat bool) error {
	before := b.Current
	after, err := before.Amend(a)
	if err != nil {
		return badProof(err.Error())
	}
	b.Current = after
	signer := &after.Devices[a.Signer]
	if b.bearsLaterCharter(signer, a.Charter) {
		b.bearers = append(b.bearers, signer.ID)
		delete(b.suspect, admitted(signer))
		delete(b.suspect, inOffice(signer))
		delete(b.suspect, administers(signer.User))
		isRepeat = false
	}
	usurps := b.usurps(after, signer)
	if usurps {
		b.recordUnauthorizedAdmin(before, &a)
	} else {
		b.recordAdministrator(after, signer)
		b.hasOwnDecision = b.hasOwnDecision || !isRepeat
	}
	if !usurps && !isRepeat && len(b.suspect) == 0 {
		return nil
	}
	held := b.excess(after)
	for right := range b.suspect {
		if held[right] == "" {
			delete(b.suspect, right)
		}
	}
	if !usurps && !isRepeat {
		return nil
	}
	heldBefore := b.excess(before)
	for right, words := range held {
		if heldBefore[right] == "" {
			b.suspect[right] = words
		}
	}
	return nil
}

// bearsLaterCharter reports whether the root keys have put a device in office since Known's charter.
func (b *Branch) bearsLaterCharter(signer *format.Device, h *format.Charter) bool {
	known := b.Known.Charter
	return h != nil && known != nil && h.Bearer == signer.Key && h.Number > known.Number && h.Succeeds(b.Known.FS, known) == nil
}

func (b *Branch) recordAdministrator(p *state.Policy, signer *format.Device) {
	isKnown := b.Admits(p, signer) && b.User(&p.Users[signer.User]).Admin || slices.Contains(b.bearers, signer.ID)
	if !isKnown && !slices.Contains(b.UnknownAdmins, signer.ID) {
		b.UnknownAdmins = append(b.UnknownAdmins, signer.ID)
	}
}

func (b *Branch) recordUnauthorizedAdmin(before *state.Policy, a *format.Amendment) {
	if !slices.Contains(b.UnauthorizedAdmins, a.Signer) {
		b.UnauthorizedAdmins = append(b.UnauthorizedAdmins, a.Signer)
	}
	what := lastingChange(before, &a.Edits)
	b.added += elements(b.Current) - elements(before)
	if what == "" && b.added > maxAdded {
		what = fmt.Sprintf("made more than %d additions to the policy", maxAdded)
	}
	// His edits are judged by Known, which knows nothing of what he may have overturned.
	if what == "" && b.hasOwnDecision {
		what = "amended the policy after a true administrator"
	}
	if what != "" && b.Damage == "" {
		b.Damage = fmt.Sprintf("%q, whom this device knows as no administrator, has %s", before.DeviceName(a.Signer), what)
	}
}

// maxAdded is the most that usurpers may add to a policy. Nothing ever leaves its lists,
// so they could otherwise use up its IDs, or make it too large for a home to keep.
const maxAdded = 1000

func elements(p *state.Policy) int {
	return len(p.Users) + len(p.Groups) + len(p.Devices) + len(p.Keys) + len(p.Versions)
}

// lastingChange names an edit that is not safe to undo, if there is one. Only these are:
// those of people and of settings, and the replacement of a key. The others can do harm
// while they look harmless. A zone gives other tags to the names below it, an anchor
// accepts a link with no signature, and chains, nodes and generations can be used up.
func lastingChange(before *state.Policy, e *format.Edits) string {
	// A key that claims to hold the one before, and does not, is of no use to anybody.
	startsAfresh := func(k format.ZoneKey) bool { return len(k.Previous) == 0 }
	switch {
	case len(e.Rules) > 0 || len(e.Retags) > 0:
		return "changed rules"
	case len(e.Nodes) > 0:
		return "changed nodes"
	case len(e.Snapshots) > 0:
		return "changed snapshots"
	case len(e.Quotas) > 0:
		return "changed quotas"
	case len(e.Purged) > 0:
		return "purged files"
	case slices.ContainsFunc(e.Keys, startsAfresh):
		return "made a key that does not hold the one before"
	case e.Settings != nil && e.Settings.Generation-before.Settings.Generation > 1:
		return "skipped generations"
	}
	return ""
}

func (b *Branch) usurps(p *state.Policy, signer *format.Device) bool {
	known := b.Device(signer)
	isIntruder := !b.Admits(p, signer) && b.suspect[admitted(signer)] != ""
	isOutOfOffice := b.suspect[administers(signer.User)] != "" || b.suspect[inOffice(signer)] != ""
	return known != nil && known.Revoked || isIntruder || isOutOfOffice
}

// Objections says, in order, which rights on the branch this device must not accept.
func (b *Branch) Objections() (objections []string) {
	for right, words := range b.suspect {
		// A restore brings its backup's retention.
		if len(b.UnauthorizedAdmins) > 0 || right.kind != retentionRight {
			objections = append(objections, words)
		}
	}
	// This catches a device that was enrolled on both sides, and revoked on one.
	for i := range b.Current.Devices {
		d := &b.Current.Devices[i]
		if known := b.Device(d); known != nil && known.Revoked && !d.Revoked {
			objections = append(objections, admittedWords(b.Current, d))
		}
	}
	slices.Sort(objections)
	return slices.Compact(objections)
}

// Device returns the device of Known with the same key as d, or nil.
func (b *Branch) Device(d *format.Device) *format.Device { return b.devices[d.Key] }

// User returns the user of Known who is u on the branch, or nil.
func (b *Branch) User(u *format.User) *format.User {
	if int(u.ID) < len(b.Common.Users) {
		return &b.Known.Users[u.ID]
	}
	return b.users[u.Name]
}

// Group returns the group of Known that has an ID in p, a policy of the branch, or nil.
func (b *Branch) Group(p *state.Policy, id format.GroupID) *format.Group {
	if int(id) < len(b.Common.Groups) {
		return &b.Known.Groups[id]
	}
	for i := len(b.Common.Groups); i < len(b.Known.Groups) && int(id) < len(p.Groups); i++ {
		if b.Known.Groups[i].Name == p.Groups[id].Name {
			return &b.Known.Groups[i]
		}
	}
	return nil
}

// Admits reports whether Known admits a device of p, with all that its fingerprint covers.
func (b *Branch) Admits(p *state.Policy, d *format.Device) bool {
	known, owner := b.Device(d), b.User(&p.Users[d.User])
	if known == nil || known.Revoked || owner == nil {
		return false
	}
	return known.User == owner.ID && known.Name == d.Name && known.WrapKey == d.WrapKey
}

// IsUnlisted reports whether Known has a device as that of an administrator, and its charter has left it out.
func (b *Branch) IsUnlisted(d *format.Device) bool {
	known := b.Device(d)
	return known != nil && !known.Revoked && b.Known.Users[known.User].Admin && !b.Known.Administers(known.ID)
}

// IsMember reports whether Known has a user of p in a group of p.
func (b *Branch) IsMember(p *state.Policy, u *format.User, id format.GroupID) bool {
	known, group := b.User(u), b.Group(p, id)
	return known != nil && group != nil && slices.Contains(known.Groups, group.ID)
}

// HoldsUser reports whether a set of Known holds a user of p.
func (b *Branch) HoldsUser(s *format.UserSet, p *state.Policy, id format.UserID) bool {
	if int(id) >= len(p.Users) { // whoever comes to have this ID
		return s.Everyone
	}
	known := b.User(&p.Users[id])
	return s.Everyone || known != nil && b.Known.Contains(s, known.ID)
}

// HoldsGroup reports whether a set of Known holds a group of p.
func (b *Branch) HoldsGroup(s *format.UserSet, p *state.Policy, id format.GroupID) bool {
	known := b.Group(p, id)
	return s.Everyone || known != nil && slices.Contains(s.Groups, known.ID)
}

// LeavesOpen reports whether the branch, which has these amendments, takes saves in a directory that Known has as private or
// protected, and has lost that. It does not if the directory's readers or protection were taken away there on purpose.
func (b *Branch) LeavesOpen(known *format.Rule, amendments []format.Amendment) bool {
	p := b.Current
	if known.Removed || known.Readers == nil && known.Chain == 0 || !LacksRule(p, known) {
		return false
	}
	if int(known.ID) < len(b.Common.Rules) && !LacksRule(b.Common, known) {
		return false
	}
	// Whoever gives writers to a directory that was guarded, or was left with none, has decided.
	isGuard := func(r format.Rule) bool {
		isRestored := (r.Readers != nil || known.Readers == nil) && (r.Chain > 0 || known.Chain == 0)
		return slices.Equal(r.Path, known.Path) && !r.Removed && (isRestored || isNobody(&r.Writers))
	}
	wasGuarded := slices.ContainsFunc(amendments[b.Common.Number+1:], func(a format.Amendment) bool { return slices.ContainsFunc(a.Rules, isGuard) })
	if !isNobody(&p.Rule(known.Path).Writers) {
		return !wasGuarded
	}
	return slices.ContainsFunc(p.Rules, func(r format.Rule) bool { return b.IsExposed(&r, known) && !isNobody(&r.Writers) })
}

// IsExposed reports whether a rule of the branch is inside a directory that has lost its readers, and has more than that had.
func (b *Branch) IsExposed(r, lost *format.Rule) bool {
	isInside := !r.Removed && len(r.Path) > len(lost.Path) && r.Path.Within(lost.Path)
	return isInside && lost.Readers != nil && len(b.outsiders(b.Current, b.Current.Zone(r.Path).Readers, lost.Readers)) > 0
}

func isNobody(s *format.UserSet) bool { return !s.Everyone && len(s.Users) == 0 && len(s.Groups) == 0 }

// LacksRule reports whether p has no rule for the same directory as one of Known, or
// one without its readers or its protection.
func LacksRule(p *state.Policy, known *format.Rule) bool {
	r := p.Rule(known.Path)
	return len(r.Path) != len(known.Path) || known.Readers != nil && r.Readers == nil || known.Chain > 0 && r.Chain == 0
}
