package state

import (
	"errors"
	"fmt"
	"iter"
	"maps"
	"math"
	"slices"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
)

// A Policy says who is who, and who may do what: the sum of a chain of
// amendments. It is immutable. Each slice is indexed by its elements' IDs.
type Policy struct {
	FS         format.Hash
	Hash       format.Hash // of the last amendment
	Number     uint64      // of the last amendment
	KeyVersion uint32      // rises whenever the keys or tags for some path change, it becomes protected, it may cease to be scratch, its break changes, or roots are barred

	Settings format.Settings
	Nodes    []format.Node
	Groups   []format.Group
	Users    []format.User
	Devices  []format.Device
	Rules    []format.Rule
	Keys     []format.ZoneKey
	Retags   format.Retags

	Snapshots []format.Snapshot
	Listeners format.Listeners // in no order; none is revoked
	Quotas    []format.Quota
	Purged    []format.Hash // sorted
	Barred    []format.Hash // sorted; those of the last amendment

	Charter *format.Charter // nil before version 4 of apply

	// Versions has one element for each amendment, the first included.
	Versions []Version

	backings     backings
	people       peopleIndex
	succession   *succession
	countedUsers int // for vouching

	ruled    *ruledDir
	vouching int // how many users may vouch
	quotas   quotaIndex
}

// A ruledDir is a directory with a rule in it or below it.
type ruledDir struct {
	rule  *format.Rule
	below map[format.Tag]*ruledDir
}

// Code stores a policy that was already checked, on the holder's own disk. A list that
// amendments can lengthen without limit has none here, or they could make that copy unreadable.
func (p *Policy) Code(c *codec.Coder) {
	p.FS.Code(c)
	p.Hash.Code(c)
	codec.Uint(c, &p.Number)
	codec.Uint(c, &p.KeyVersion)
	p.Settings.Code(c)
	codec.List(c, &p.Nodes, format.MaxNodes)
	codec.List(c, &p.Groups, math.MaxInt)
	codec.List(c, &p.Users, math.MaxInt)
	codec.List(c, &p.Devices, format.MaxDevices)
	codec.List(c, &p.Rules, math.MaxInt)
	codec.List(c, &p.Keys, math.MaxInt)
	codec.List(c, &p.Snapshots, format.MaxSnapshots)
	codec.List(c, &p.Versions, math.MaxInt)
	if p.Settings.Apply >= format.ApplyCharter {
		codec.Option(c, &p.Charter)
	}
	if p.Settings.Apply >= format.ApplyTokens {
		p.Listeners.Code(c)
		codec.List(c, &p.Quotas, format.MaxQuotas)
		codec.List(c, &p.Purged, format.MaxPurged)
	}
	if p.Settings.Apply >= format.ApplyBars {
		codec.List(c, &p.Barred, format.MaxPurged)
	}
	if p.Settings.Apply >= format.ApplyLeavers {
		p.Retags.Code(c)
	}
	if c.Reading() && p.index() != nil {
		c.Fail("bad rules")
	}
}

// Device returns a device that is enrolled and not revoked, or nil.
func (p *Policy) Device(id format.DeviceID) *format.Device {
	if int(id) >= len(p.Devices) || p.Devices[id].Revoked {
		return nil
	}
	return &p.Devices[id]
}

// Administers reports whether a device is enrolled, an administrator's, and in the charter if there is one.
func (p *Policy) Administers(id format.DeviceID) bool {
	d := p.Device(id)
	return d != nil && p.Users[d.User].Admin && (p.Charter == nil || slices.Contains(p.Charter.Admins, d.Key))
}

// DeviceName returns "user/device", for people to read.
func (p *Policy) DeviceName(id format.DeviceID) string {
	if id.IsJob() {
		return "a job"
	}
	if int(id) >= len(p.Devices) {
		return fmt.Sprintf("device %d", id)
	}
	return p.Users[p.Devices[id].User].Name + "/" + p.Devices[id].Name
}

// Contains reports whether a user is in a set.
func (p *Policy) Contains(s *format.UserSet, u format.UserID) bool {
	return s.Everyone || slices.Contains(s.Users, u) ||
		slices.ContainsFunc(p.Users[u].Groups, func(g format.GroupID) bool { return slices.Contains(s.Groups, g) })
}

// MayWrite reports whether a device may write where a rule governs. Its user must be a
// reader there too, or she could destroy entries without seeing them.
func (p *Policy) MayWrite(id format.DeviceID, r *format.Rule) bool {
	d := p.Device(id)
	if d == nil || !p.Contains(&r.Writers, d.User) {
		return false
	}
	return p.Settings.Apply < format.ApplyCharter || p.Users[d.User].Admin || p.Contains(p.Zone(r.Path).Readers, d.User)
}

// MayVouch reports whether a user's vouches count.
func (p *Policy) MayVouch(id format.UserID) bool {
	user, group := &p.Users[id], p.Settings.VoucherGroup
	return !user.NoVouch && (group == 0 || slices.Contains(user.Groups, format.GroupID(group-1)))
}

// HasDevice reports whether a user has any that is not revoked.
func (p *Policy) HasDevice(id format.UserID) bool {
	return slices.ContainsFunc(p.Devices, func(d format.Device) bool { return d.User == id && !d.Revoked })
}

// Rule returns the rule that governs what is inside dir.
func (p *Policy) Rule(dir format.Path) *format.Rule {
	rule, _ := p.governing(dir)
	return rule
}

// Zone returns the rule whose keys name and encrypt what is inside dir.
func (p *Policy) Zone(dir format.Path) *format.Rule {
	_, zone := p.governing(dir)
	return zone
}

func (p *Policy) governing(dir format.Path) (rule, zone *format.Rule) {
	for d, i := p.ruled, 0; d != nil; d, i = d.below[dir[i]], i+1 {
		if d.rule != nil {
			if rule = d.rule; rule.Readers != nil {
				zone = rule
			}
		}
		if i == len(dir) {
			break
		}
	}
	return rule, zone
}

// Pinned reports whether there is a rule at or below path, and by which of its
// children the way goes on to those below.
func (p *Policy) Pinned(path format.Path) (onward iter.Seq[format.Tag], ok bool) {
	d := p.ruled
	for _, tag := range path {
		if d = d.below[tag]; d == nil {
			return nil, false
		}
	}
	return maps.Keys(d.below), true
}

// Immovable reports whether there is a rule or a quota at or below path.
func (p *Policy) Immovable(path format.Path) bool {
	_, hasRule := p.Pinned(path)
	return hasRule || p.quotas.dirs.find(path) != nil
}

// ZoneKey returns a zone's newest key.
func (p *Policy) NewestKey(zone format.RuleID) *format.ZoneKey {
	for i := len(p.Keys) - 1; i >= 0; i-- {
		if p.Keys[i].Zone == zone {
			return &p.Keys[i]
		}
	}
	return nil
}

// AcceptsTip reports whether the last link of a protected directory, which is nil
// if it has none, has the word of someone who may still speak for it.
func (p *Policy) AcceptsTip(r *format.Rule, tip *format.PlacedLink) bool {
	if tip == nil {
		return r.Anchor == format.Hash{}
	}
	return tip.Hash() == r.Anchor || tip.Rule == r.ID && p.mayLink(tip.Device, r) &&
		p.Devices[tip.Device].Key.Signed(p.LinkClaim(&tip.ChainLink), tip.Signature)
}

// LinkClaim returns what a link's writer signs under this policy.
func (p *Policy) LinkClaim(l *format.ChainLink) format.Claim {
	if p.Settings.Apply < format.ApplySignedPaths || int(l.Rule) >= len(p.Rules) {
		return l.Claim(p.FS)
	}
	return l.ClaimAt(p.FS, p.Rules[l.Rule].Path)
}

func (p *Policy) countVouching() {
	for ; p.countedUsers < len(p.Users); p.countedUsers++ {
		if p.MayVouch(format.UserID(p.countedUsers)) {
			p.vouching++
		}
	}
}

func (p *Policy) index() error {
	p.countVouching()
	p.ruled = &ruledDir{}
	for i := range p.Rules {
		r, d := &p.Rules[i], p.ruled
		if r.Removed {
			continue
		}
		for _, tag := range r.Path {
			if d.below == nil {
				d.below = map[format.Tag]*ruledDir{}
			}
			if d.below[tag] == nil {
				d.below[tag] = &ruledDir{}
			}
			d = d.below[tag]
		}
		if d.rule != nil {
			return errors.New("two rules for one directory")
		}
		d.rule = r
	}
	if root := p.ruled.rule; root == nil || root.ID != 0 || root.Readers == nil || root.Chain != 0 {
		return errors.New("rule 0 must be the root's, with readers and not protected")
	}
	return p.indexQuotas()
}
