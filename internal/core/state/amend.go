package state

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"forkguard.dev/forkguard/internal/core/format"
)

// ErrStaleAmendment means that an amendment was made for another version of the policy.
var ErrStaleAmendment = errors.New("the amendment does not follow the current policy")

// GenesisPolicy returns the policy that amendment 0 sets up. The caller compares
// its FS with the id that it has pinned.
func GenesisPolicy(a *format.Amendment) (*Policy, error) {
	if a.Number != 0 {
		return nil, ErrStaleAmendment
	}
	fs := a.Hash()
	p := &Policy{FS: fs, Hash: fs, Versions: []Version{{Hash: fs}}}
	if err := p.editUnderCharter(a); err != nil {
		return nil, err
	}
	if err := cmp.Or(p.check(), p.indexPeople(), p.authorised(a)); err != nil {
		return nil, err
	}
	return p, nil
}

// Amend returns the policy after some amendments, each of which must follow
// the last and be signed by one of the administrators that it left, or by the bearer of its charter.
//
// An amendment's signature covers the bodies of all before it. So under a charter, only each signer's last one is checked:
// if that key is honest, it signed on top of a true chain, and if not, it could have signed its earlier ones too.
// So it takes Earlier, and not Amend, to make a policy of only the first few of them.
func (p *Policy) Amend(amendments ...format.Amendment) (*Policy, error) {
	if len(amendments) == 0 {
		return p, nil
	}
	if next := p.successorBy(&amendments[0]); next != nil && len(amendments) == 1 && p.authorised(&amendments[0]) == nil {
		return next, nil
	}
	lastBy := map[format.DeviceID]*format.Amendment{}
	for i := range amendments {
		lastBy[amendments[i].Signer] = &amendments[i]
	}
	next, err := p.amend(amendments, func(before *Policy, a *format.Amendment) error {
		isCovered := lastBy[a.Signer] != a && before.Charter != nil && a.Charter == nil // a recovery may rest on the signer of any other
		if isCovered && before.Administers(a.Signer) {
			return nil
		}
		return before.authorised(a)
	})
	if err == nil {
		err = next.indexPeople()
	}
	if err != nil {
		return nil, err
	}
	p.setSuccessor(next)
	return next, nil
}

// AmendAgain is Amend for amendments that it has taken before. The caller makes sure of that by the new policy's hash.
func (p *Policy) AmendAgain(amendments ...format.Amendment) (*Policy, error) {
	if len(amendments) == 0 {
		return p, nil
	}
	return p.amend(amendments, func(*Policy, *format.Amendment) error { return nil })
}

var errNoVersion = errors.New("the amendments do not lead to that version of the policy")

// Earlier returns the version of p that has a hash, given the amendments from the genesis to there.
func (p *Policy) Earlier(h format.Hash, amendments []format.Amendment) (*Policy, error) {
	number := slices.IndexFunc(p.Versions, func(v Version) bool { return v.Hash == h })
	if number < 0 || number >= len(amendments) {
		return nil, errNoVersion
	}
	old, err := GenesisPolicy(&amendments[0])
	if err == nil {
		old, err = old.AmendAgain(amendments[1 : number+1]...)
	}
	if err != nil || old.Hash != h {
		return nil, errNoVersion
	}
	return old, nil
}

func (p *Policy) amend(amendments []format.Amendment, authorise func(*Policy, *format.Amendment) error) (*Policy, error) {
	next := p.editable(amendments)
	for i := range amendments {
		a := &amendments[i]
		if a.Number != next.Number+1 || a.Prev != next.Hash || a.Position.Epoch < next.LastAmendedIn() {
			return nil, ErrStaleAmendment
		}
		if err := authorise(next, a); err != nil {
			return nil, err
		}
		if err := next.editUnderCharter(a); err != nil {
			return nil, err
		}
		next.Number = a.Number
		next.Hash = a.Hash()
		next.Versions = append(next.Versions, Version{a.Position.Epoch, next.Hash})
	}
	if err := next.check(); err != nil {
		return nil, err
	}
	return next, nil
}

// ErrNotAdmin means that no administrator signed an amendment.
var ErrNotAdmin = errors.New("the amendment is not signed by an administrator")

func (p *Policy) authorised(a *format.Amendment) error {
	d := p.Bearer(a)
	if p.Administers(a.Signer) {
		d = p.Device(a.Signer)
	}
	if d == nil || !d.Key.Signed(a.Claim(p.FS), a.Signature) {
		return ErrNotAdmin
	}
	return nil
}

// edit changes p, which is not yet shared.
func (p *Policy) edit(e *format.Edits) error {
	if s := e.Settings; s != nil {
		if s.Generation < p.Settings.Generation {
			return errors.New("the generation cannot go back")
		}
		p.Settings = *s
	}
	if !p.keepsIdentities(e) {
		return ErrIdentity
	}
	if p.Settings.Apply >= format.ApplyCharter && slices.ContainsFunc(e.Rules, p.outgrowsLimit) {
		return ErrLongRule
	}
	if p.Settings.Apply < format.ApplyZones && slices.ContainsFunc(e.Rules, isScratch) {
		return errors.New("no rule can be scratch under this version of apply")
	}
	// An update made before these must be made again. As it is void, not refused,
	// those behind it are too, and keep their order.
	outdates := func(r format.Rule) bool {
		return r.Removed && r.Readers != nil || r.Chain > 0 && int(r.ID) >= len(p.Rules) || p.mayEndScratch(&r) || p.changesBreak(&r)
	}
	if len(e.Keys) > 0 || len(e.Retags) > 0 || len(e.Barred) > 0 || slices.ContainsFunc(e.Rules, outdates) {
		p.KeyVersion++
	}
	return cmp.Or(
		upsert(&p.Nodes, e.Nodes, "node", func(old, n *format.Node) (uint32, bool) {
			return uint32(n.ID), n.ID < format.MaxNodes && n.State <= format.NodeRemoved &&
				(old == nil || old.Key == n.Key && old.State != format.NodeRemoved)
		}),
		upsert(&p.Groups, e.Groups, "group", func(_, g *format.Group) (uint32, bool) { return uint32(g.ID), true }),
		upsert(&p.Users, e.Users, "user", func(_, u *format.User) (uint32, bool) { return uint32(u.ID), true }),
		upsert(&p.Devices, e.Devices, "device", func(old, d *format.Device) (uint32, bool) {
			return uint32(d.ID), d.ID < format.MaxDevices && int(d.User) < len(p.Users) &&
				(old == nil || old.Key == d.Key && old.User == d.User && !old.Revoked)
		}),
		upsert(&p.Rules, e.Rules, "rule", func(old, r *format.Rule) (uint32, bool) {
			return uint32(r.ID), r.Chain <= format.MaxProtected && (old == nil || !old.Removed && (r.Scratch || !old.Scratch) &&
				slices.Equal(old.Path, r.Path) && old.Chain == r.Chain && mayChangeKeys(old, r))
		}),
		upsert(&p.Keys, e.Keys, "key", func(old, k *format.ZoneKey) (uint32, bool) {
			return uint32(k.ID), old == nil && int(k.Zone) < len(p.Rules)
		}),
		upsert(&p.Snapshots, e.Snapshots, "snapshot", func(_, s *format.Snapshot) (uint32, bool) {
			return s.ID, s.ID < format.MaxSnapshots && (s.Name == "") == (s.Size == 0)
		}),
		p.editListeners(e),
		p.editQuotas(e.Quotas),
		p.addPurged(e.Purged),
		p.setBarred(e.Barred),
		p.addRetags(e.Retags),
	)
}

// ErrLongRule refuses a rule with which a stolen key could make later amendments too large.
var ErrLongRule = fmt.Errorf("a protected directory can list at most %d users and groups as writers, and as many as readers: put them in a group", format.MaxProtectedSet)

// outgrowsLimit lets a set from before the limit keep its length, so that its rule can still be anchored or shortened.
func (p *Policy) outgrowsLimit(r format.Rule) bool {
	length := func(s *format.UserSet) int {
		if s == nil {
			return 0
		}
		return len(s.Users) + len(s.Groups)
	}
	var old format.Rule
	if int(r.ID) < len(p.Rules) {
		old = p.Rules[r.ID]
	}
	outgrows := func(s, old *format.UserSet) bool { return length(s) > max(length(old), format.MaxProtectedSet) }
	return r.Chain > 0 && (outgrows(&r.Writers, &old.Writers) || outgrows(r.Readers, old.Readers))
}

// ErrIdentity refuses an amendment with which a stolen key could escape its revocation, or outlive it.
var ErrIdentity = errors.New("names must be plain and distinct, and neither they nor wrap keys can be changed")

func (p *Policy) keepsIdentities(e *format.Edits) bool {
	renamesGroup := func(g format.Group) bool {
		return !plainName(g.Name) || int(g.ID) < len(p.Groups) && p.Groups[g.ID].Name != g.Name
	}
	renamesUser := func(u format.User) bool {
		return !plainName(u.Name) || int(u.ID) < len(p.Users) && p.Users[u.ID].Name != u.Name
	}
	changesDevice := func(d format.Device) bool {
		isNew := int(d.ID) >= len(p.Devices)
		return !plainName(d.Name) || !isNew && (p.Devices[d.ID].Name != d.Name || p.Devices[d.ID].WrapKey != d.WrapKey)
	}
	return !slices.ContainsFunc(e.Groups, renamesGroup) && !slices.ContainsFunc(e.Users, renamesUser) &&
		!slices.ContainsFunc(e.Devices, changesDevice)
}

// plainName reports whether a name can be given to a command as it is. Otherwise a stolen
// key could enrol a device that nobody can name in a revocation.
func plainName(name string) bool {
	isSpecial := func(r rune) bool {
		return r < utf8.RuneSelf && !unicode.IsLetter(r) && !unicode.IsDigit(r) && !strings.ContainsRune("._-+@", r)
	}
	return utf8.ValidString(name) && !strings.HasPrefix(name, "-") && !strings.ContainsFunc(name, isSpecial)
}

// upsert puts each edit in its place. judge returns an edit's ID and whether
// it may replace old, which is nil if there is nothing to replace.
func upsert[T any](list *[]T, edits []T, what string, judge func(old, edit *T) (uint32, bool)) error {
	for i := range edits {
		id, ok := judge(nil, &edits[i])
		if int(id) < len(*list) {
			_, ok = judge(&(*list)[id], &edits[i])
		}
		switch {
		case !ok || int(id) > len(*list):
			return fmt.Errorf("%s %d cannot be set so", what, id)
		case int(id) == len(*list):
			*list = append(*list, edits[i])
		default:
			(*list)[id] = edits[i]
		}
	}
	return nil
}

// check indexes p and rejects a policy that nobody could work under.
func (p *Policy) check() error {
	isAdmin := func(d format.Device) bool { return p.Administers(d.ID) }
	isActive := func(n format.Node) bool { return n.State == format.NodeActive }
	switch {
	case p.Settings.Apply >= format.ApplyTokens && len(p.Devices) > int(format.FirstJob):
		return errors.New("there are too many devices")
	case p.Settings.Apply < format.ApplyFirst || p.Settings.Apply > format.ApplyVersion:
		return fmt.Errorf("the policy asks for version %d of apply, and this program has version %d", p.Settings.Apply, format.ApplyVersion)
	case p.Settings.Vouchers == 0 || p.Settings.Vouchers > format.MaxVouchers:
		return fmt.Errorf("from 1 to %d users must vouch", format.MaxVouchers)
	case int(p.Settings.VoucherGroup) > len(p.Groups):
		return errors.New("the group that must vouch does not exist")
	case !slices.ContainsFunc(p.Devices, isAdmin):
		return errors.New("the last administrator cannot be removed")
	case !slices.ContainsFunc(p.Nodes, isActive):
		return errors.New("the last node cannot be removed")
	case p.ruled != nil: // only users and devices have changed: see editable
		p.countVouching()
		return nil
	case repeats(p.Groups, func(g *format.Group) string { return g.Name }):
		return errors.New("two groups have one name")
	case repeats(p.Nodes, func(n *format.Node) format.PublicKey { return n.Key }):
		return errors.New("two nodes have one key")
	}
	if err := cmp.Or(p.checkFailureZones(), p.index()); err != nil {
		return err
	}
	return p.checkRules()
}

func (p *Policy) checkRules() error {
	var used [format.MaxProtected + 1]bool
	for i := range p.Rules {
		r := &p.Rules[i]
		if r.Chain > 0 && used[r.Chain] {
			return errors.New("two protected directories have one chain")
		}
		used[r.Chain] = true
		if err := p.checkBreak(r); err != nil && !r.Removed {
			return err
		}
		switch {
		case r.Removed:
		case r.Readers != nil && p.NewestKey(r.ID) == nil:
			return errors.New("a directory with its own readers needs a key")
		case len(r.Path) > 0 && p.Rule(r.Path[:len(r.Path)-1]).Chain > 0:
			return errors.New("a protected directory can hold no other rule")
		}
	}
	return nil
}

func repeats[T any, K comparable](list []T, key func(*T) K) bool {
	seen := make(map[K]struct{}, len(list))
	for i := range list {
		seen[key(&list[i])] = struct{}{}
	}
	return len(seen) < len(list)
}
