package client

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/verify"
	"forkguard.dev/forkguard/internal/device"
	"forkguard.dev/forkguard/internal/rpc/wire"
)

// A carryOver edits the policy of a branch so that it keeps the restrictions of the
// policy that the administrator had. What other administrators added there stays,
// such as new users. But if a usurper has amended the branch, no device or right stays
// that the administrator's policy lacks.
type carryOver struct {
	*draft
	branch  *verify.Branch
	usurped bool
	failed  *format.Amendment // see failedAmendment
	resumer *format.Device
}

// carryOver runs anew for each policy that the amendment is made for, so it also sees
// what was amended after the head that the administrator was shown.
func (c *Client) carryOver(ctx context.Context, d *draft, branch *verify.Branch, failed *format.Amendment, acceptLostRules bool) error {
	if err := checkResumable(branch); err != nil {
		return err
	}
	o := &carryOver{d, branch, len(branch.UnauthorizedAdmins) > 0, failed, deviceWithKey(d.before, c.key.Public())}
	o.devices()
	o.people()
	o.settings()
	o.listeners()
	o.addresses(ctx, c.endpoint)
	if err := o.restoreRules(ctx, c, acceptLostRules); err != nil {
		return err
	}
	o.narrowRules()
	if o.breakAgain() {
		c.log.Warn(`a private directory's past was hidden after this history's last backup or fork, as by "rekey --hide-past": ` +
			`run "forkguard rekey" to hide it again, since nobody can be enrolled until then`)
	}
	return nil
}

// breakAgain begins anew the breaks that were cut off, or new readers would get the past that those hid. It reports whether there are any.
func (o *carryOver) breakAgain() (isAny bool) {
	common := o.branch.Common
	for id := range common.Rules {
		known, rule := &o.branch.Known.Rules[id], &o.Rules[id]
		isCutOff := known.Break != nil && int(known.Break.Since) >= len(common.Keys)
		if !isCutOff || rule.Removed || rule.Readers == nil || o.before.Rules[id].Readers == nil {
			continue
		}
		if isAny = true; !rule.IsUnfinished() {
			o.breaking = append(o.breaking, rule.ID)
		}
	}
	return isAny
}

func checkResumable(branch *verify.Branch) error {
	if branch.Damage != "" {
		return because(ErrInvalid, "on this history, %s, which cannot safely be undone: have the servers show a history from before that", branch.Damage)
	}
	// The servers can apply a promotion that failed, and this device cannot tell that from a true one.
	if len(branch.UnknownAdmins) > 0 {
		return because(ErrInvalid, "%s has amended this history, and was never an administrator on this device's: let an administrator who made that appointment resume, or have the servers show a history from before it",
			branch.Current.DeviceName(branch.UnknownAdmins[0]))
	}
	return nil
}

func (o *carryOver) devices() {
	for i := range o.Devices {
		d := &o.Devices[i]
		known := o.branch.Device(d)
		wasRevoked := known != nil && known.Revoked
		isDoubtful := o.usurped || o.failed != nil && slices.ContainsFunc(o.failed.Devices, func(added format.Device) bool { return added.ID == d.ID })
		wasUnlisted := o.before.Administers(d.ID) && o.branch.IsUnlisted(d)
		if d.ID == o.resumer.ID {
			continue
		}
		if wasRevoked || wasUnlisted || isDoubtful && !o.branch.Admits(o.before, d) {
			d.Revoked = true
		}
	}
}

func (o *carryOver) people() {
	for i := range o.Users {
		u := &o.Users[i]
		known := o.branch.User(u)
		if known == nil && !o.usurped {
			continue
		}
		u.Admin = u.Admin && (known != nil && known.Admin || u.ID == o.resumer.User)
		if known != nil && known.NoVouch != u.NoVouch { // only a leaver's name loses that mark
			u.NoVouch = known.NoVouch || o.HasDevice(u.ID)
		}
		isNew := func(g format.GroupID) bool { return !o.branch.IsMember(o.before, u, g) }
		u.Groups = slices.DeleteFunc(slices.Clone(u.Groups), isNew)
	}
}

// addresses repeats the moves of nodes that were cut off, unless the node was moved on this history too.
// The node must answer at its new address, since a wrong one may be the very reason for going back.
func (o *carryOver) addresses(ctx context.Context, endpoint *wire.Endpoint) {
	ctx, cancel := context.WithTimeout(ctx, movedNodeTimeout)
	defer cancel()
	var dials sync.WaitGroup
	for i, common := range o.branch.Common.Nodes {
		n := &o.Nodes[i]
		moved := o.branch.Known.Nodes[i].Addr
		if moved == common.Addr || n.Addr != common.Addr || n.State == format.NodeRemoved {
			continue
		}
		dials.Go(func() {
			if conn, err := endpoint.Dial(ctx, moved, n.Key, wire.Archive); err == nil {
				conn.Close()
				n.Addr = moved
			}
		})
	}
	dials.Wait()
}

const movedNodeTimeout = 5 * time.Second

func (o *carryOver) settings() {
	had := &o.branch.Known.Settings
	o.Settings.Vouchers = max(o.Settings.Vouchers, had.Vouchers)
	if had.Retention == 0 || o.Settings.Retention != 0 && o.Settings.Retention < had.Retention {
		o.Settings.Retention = had.Retention
	}
	if had.VoucherGroup != 0 {
		o.Settings.VoucherGroup = uint32(o.ensureGroup(format.GroupID(had.VoucherGroup-1))) + 1
	}
}

// ensureGroup returns the ID here of a group that the administrator had. If the
// group was cut off, it is made again with those of its members who are here.
func (o *carryOver) ensureGroup(known format.GroupID) format.GroupID {
	group := &o.branch.Known.Groups[known]
	for _, g := range o.Groups {
		if o.branch.Group(&o.Policy, g.ID) == group {
			return g.ID
		}
	}
	id := o.addGroup(group.Name)
	for i := range o.Users {
		if u := &o.Users[i]; o.branch.IsMember(&o.Policy, u, id) {
			u.Groups = append(slices.Clip(u.Groups), id)
		}
	}
	return id
}

// restoreRules sets again the rules that the branch lacks. They admit too many
// until narrowRules has run.
func (o *carryOver) restoreRules(ctx context.Context, c *Client, acceptLost bool) error {
	var exposed []string
	for _, known := range o.lostRules() {
		reading, err := c.device.Read(ctx, device.ReadRequest{Queries: []format.Query{{Kind: format.Stat, Path: known.Path}}})
		if err != nil {
			return err
		}
		dir := &reading.Found[0]
		isThere := dir.Status == format.OK && dir.Entry.Kind == format.Dir
		if isThere && o.restoreRule(&known, dir.Tree == format.Hash{}) {
			continue
		}
		for i := range o.before.Rules {
			if r := &o.Rules[i]; o.branch.IsExposed(r, &known) {
				r.Writers = format.UserSet{}
			}
		}
		wasCutOff := !isThere && int(known.ID) >= len(o.branch.Common.Rules) // along with its directory
		if o.usurped && !wasCutOff {
			return because(ErrInvalid, "%s has amended this history, and rule %d cannot be set again there: have the servers show a history from before that",
				o.before.DeviceName(o.branch.UnauthorizedAdmins[0]), known.ID)
		}
		isScratchAgain := isThere && o.isScratchAgain(&known)
		if known.Readers == nil && known.Chain == 0 && !isScratchAgain {
			continue
		}
		name, err := c.spell(ctx, o.before, known.Path)
		if err != nil {
			return err
		}
		state := "is gone"
		switch {
		case isScratchAgain:
			state = "is scratch and holds files"
		case isThere:
			state = "holds files"
		}
		exposed = append(exposed, fmt.Sprintf("%q (rule %d) %s", name, known.ID, state))
	}
	if len(exposed) > 0 && !acceptLost {
		return because(ErrLostRule, "%v: %s", ErrLostRule, strings.Join(exposed, ", "))
	}
	return nil
}

// lostRules returns the rules that the branch needs to keep its directories as private, protected and lasting as they were.
func (o *carryOver) lostRules() (lost []format.Rule) {
	had := o.branch.Known
	for _, known := range had.Rules {
		if !known.Removed && (verify.LacksRule(o.before, &known) || o.isScratchAgain(&known)) {
			lost = append(lost, known)
		}
	}
	for _, r := range o.before.Rules[:len(o.branch.Common.Rules)] {
		above := had.Rule(r.Path)
		wasRemoved := len(above.Path) < len(r.Path)
		if r.Scratch && !r.Removed && wasRemoved && !above.Scratch {
			r.Scratch = false
			lost = append(lost, r)
		}
	}
	return lost
}

// isScratchAgain reports whether a directory has ceased to be scratch on the administrator's side alone.
func (o *carryOver) isScratchAgain(known *format.Rule) bool {
	governing := o.before.Rule(known.Path)
	wasMadeScratchHere := len(governing.Path) == len(known.Path) && !o.branch.Common.Rule(known.Path).Scratch
	return governing.Scratch && !known.Scratch && !wasMadeScratchHere
}

// restoreRule reports whether it could restore all of a rule. Only an empty directory is sure to be able to get
// readers of its own or protection, or to cease to be scratch. Any other that needs to is left with no writers.
func (o *carryOver) restoreRule(known *format.Rule, isEmpty bool) bool {
	governing := o.before.Rule(known.Path)
	hasRule := len(governing.Path) == len(known.Path)
	if !hasRule && governing.Chain > 0 {
		return false
	}
	next := format.Rule{ID: format.RuleID(len(o.Rules)), Path: known.Path, Writers: format.UserSet{Everyone: true}, Scratch: known.Scratch}
	if hasRule {
		next.Writers = governing.Writers
	}
	switch {
	case isEmpty:
		if known.Readers != nil || hasRule && governing.Readers != nil {
			next.Readers = o.before.Zone(known.Path).Readers
		}
		return o.putRule(next, known.Chain > 0 || governing.Chain > 0) == nil
	case known.Readers == nil && known.Chain == 0 && !o.isScratchAgain(known):
		return o.putRule(next, false) == nil
	case hasRule:
		o.Rules[governing.ID].Writers = format.UserSet{}
	default:
		next.Writers = format.UserSet{}
		next.Scratch = next.Scratch || governing.Scratch
		o.Rules = append(o.Rules, next)
	}
	return false
}

// narrowRules leaves in each rule only those whom the administrator's policy admits
// in that directory, by whichever rule.
func (o *carryOver) narrowRules() {
	had := o.branch.Known
	for i := range o.Rules {
		r := &o.Rules[i]
		if r.Removed {
			continue
		}
		was := *r
		r.Writers = o.narrow(r.Writers, &had.Rule(r.Path).Writers)
		if r.Readers != nil {
			r.Readers = new(o.narrow(*r.Readers, had.Zone(r.Path).Readers))
		}
		if r.Chain > 0 {
			fitProtected(&r.Writers, &was.Writers)
			fitProtected(r.Readers, was.Readers)
		}
	}
}

// fitProtected shuts the last users out of a set, unless that is nil, if narrowing has made it too long for a protected directory.
// A new group of them would be a right that no device knows of, and none would recover.
func fitProtected(s, was *format.UserSet) {
	if s == nil {
		return
	}
	limit := max(format.MaxProtectedSet, len(was.Users)+len(was.Groups))
	s.Groups = s.Groups[:min(len(s.Groups), limit)]
	s.Users = s.Users[:min(len(s.Users), limit-len(s.Groups))]
}

// narrow returns those who are both in s and in a set of the administrator's policy.
func (o *carryOver) narrow(s format.UserSet, known *format.UserSet) (both format.UserSet) {
	if known.Everyone {
		return s
	}
	for _, g := range known.Groups {
		if s.Everyone && int(g) < len(o.branch.Known.Groups) {
			both.Groups = append(both.Groups, o.ensureGroup(g))
		}
	}
	for _, g := range s.Groups {
		if !s.Everyone && o.branch.HoldsGroup(known, &o.Policy, g) {
			both.Groups = append(both.Groups, g)
		}
	}
	for _, u := range o.Users {
		isInBoth := o.Contains(&s, u.ID) && o.branch.HoldsUser(known, &o.Policy, u.ID)
		if isInBoth && (slices.Contains(s.Users, u.ID) || !o.Contains(&both, u.ID)) {
			both.Users = append(both.Users, u.ID)
		}
	}
	return both
}
