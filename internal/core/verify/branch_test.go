package verify_test

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/state"
	"forkguard.dev/forkguard/internal/core/verify"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
)

// A lineage is a policy with all of its amendments.
type lineage struct {
	*state.Policy
	chain []format.Amendment
}

func (l lineage) then(by format.DeviceID, e format.Edits) lineage {
	return l.with(*team.Amendment(l.Policy, by, e))
}

func (l lineage) with(a format.Amendment) lineage {
	return lineage{fx.Must(l.Amend(a)), append(slices.Clip(l.chain), a)}
}

func (l lineage) settings(change func(*format.Settings)) format.Edits {
	s := l.Settings
	change(&s)
	return format.Edits{Settings: &s}
}

func userEdit(u format.User) format.Edits     { return format.Edits{Users: []format.User{u}} }
func deviceEdit(d format.Device) format.Edits { return format.Edits{Devices: []format.Device{d}} }
func ruleEdit(r format.Rule) format.Edits     { return format.Edits{Rules: []format.Rule{r}} }

var (
	bobAsAdmin = userEdit(format.User{ID: 1, Name: "user1", Admin: true})
	bobAsUser  = userEdit(format.User{ID: 1, Name: "user1"})
	onlyAlice  = format.UserSet{Users: []format.UserID{0}}
)

func foundingLineage() lineage {
	return lineage{team.Policy, []format.Amendment{team.Genesis.Amendment}}
}

// restricted is a policy in which Bob is an administrator, and much is restricted.
func restricted() lineage {
	l := foundingLineage()
	e := l.settings(func(s *format.Settings) { s.VoucherGroup = 1 })
	e.Groups = []format.Group{{Name: "trusted"}, {ID: 1, Name: "others"}}
	e.Users = append(bobAsAdmin.Users, format.User{ID: 2, Name: "user2", NoVouch: true})
	e.Rules = []format.Rule{{ID: 1, Path: fx.Path("keys"), Writers: onlyAlice, Readers: &onlyAlice}}
	e.Keys = []format.ZoneKey{{ID: 1, Zone: 1}}
	return l.then(alice, e)
}

func compareBranch(had, now lineage) *verify.Branch {
	return fx.Must(verify.CompareBranch(had.Policy, had.chain, now.chain))
}

func TestEveryGrantOfAUsurperIsAnObjection(t *testing.T) {
	common := restricted()
	had := common.then(alice, bobAsUser)
	keys := common.Rules[1]
	stranger := format.Device{ID: format.DeviceID(len(common.Devices)), Name: "new", Key: fx.Key("new").Public()}
	writers := func(s format.UserSet) format.Edits {
		return ruleEdit(format.Rule{ID: 1, Path: keys.Path, Writers: s, Readers: &onlyAlice})
	}
	removed := keys
	removed.Removed = true
	for want, e := range map[string]format.Edits{
		`"user0/new" is admitted`:     deviceEdit(stranger),
		`"user2" is an administrator`: userEdit(format.User{ID: 2, Name: "user2", Admin: true, NoVouch: true}),
		`"user2" may vouch`:           userEdit(format.User{ID: 2, Name: "user2"}),
		`is in group "trusted"`:       userEdit(format.User{ID: 2, Name: "user2", NoVouch: true, Groups: []format.GroupID{0}}),
		`is in group 7`:               userEdit(format.User{ID: 2, Name: "user2", NoVouch: true, Groups: []format.GroupID{7}}),
		"only 1 users must vouch":     common.settings(func(s *format.Settings) { s.Vouchers = 1 }),
		"kept for only":               common.settings(func(s *format.Settings) { s.Retention = 1 }),
		"outside group":               common.settings(func(s *format.Settings) { s.VoucherGroup = 0 }),
		`"trusted" may vouch`:         common.settings(func(s *format.Settings) { s.VoucherGroup = 2 }),
		"everyone may write":          writers(format.UserSet{Everyone: true}),
		`user "user2" may write`:      writers(format.UserSet{Users: []format.UserID{2}}),
		"user 99 may write":           writers(format.UserSet{Users: []format.UserID{99}}),
		`group "others" may write`:    writers(format.UserSet{Groups: []format.GroupID{1}}),
		"everyone may read":           ruleEdit(format.Rule{ID: 1, Path: keys.Path, Readers: &format.UserSet{Everyone: true}}),
		"may write under rule 2":      ruleEdit(format.Rule{ID: 2, Path: fx.Path("keys/sub"), Writers: format.UserSet{Everyone: true}}),
		"rule 1 is removed":           ruleEdit(removed),
	} {
		b := compareBranch(had, common.then(bob, e).then(alice, bobAsUser))
		if got := b.Objections(); len(got) != 1 || !strings.Contains(got[0], want) || !slices.Equal(b.UnauthorizedAdmins, []format.DeviceID{bob}) {
			t.Errorf("want %s, and got %q from %v", want, got, b.UnauthorizedAdmins)
		}
		b = compareBranch(had, common.then(alice, e).then(alice, bobAsUser))
		if got := b.Objections(); len(got) > 0 || len(b.UnauthorizedAdmins) > 0 {
			t.Errorf("%s by a true administrator gave %q from %v", want, got, b.UnauthorizedAdmins)
		}
	}
}

func TestOnlyPeopleSettingsAndNewerKeysCanBeUndone(t *testing.T) {
	common := restricted()
	had := common.then(alice, bobAsUser)
	generation := func(n uint32) format.Edits { return common.settings(func(s *format.Settings) { s.Generation = n }) }
	for name, c := range map[string]struct {
		edits   format.Edits
		damages bool
	}{
		"a user":              {userEdit(format.User{ID: 2, Name: "user2", Admin: true}), false},
		"a newer key":         {format.Edits{Keys: []format.ZoneKey{{ID: 2, Previous: []byte{1}}}}, false},
		"the next generation": {generation(1), false},
		"a later generation":  {generation(2), true},
		"a first key":         {format.Edits{Keys: []format.ZoneKey{{ID: 2}}}, true},
		"a rule":              {ruleEdit(common.Rules[1]), true},
		"a new node":          {format.Edits{Nodes: []format.Node{{ID: 1, Key: fx.Key("rogue").Public()}}}, true},
		"a node's address":    {format.Edits{Nodes: []format.Node{{Key: team.Node.Public(), Addr: "elsewhere:1"}}}, true},
		"a snapshot":          {format.Edits{Snapshots: []format.Snapshot{{Name: "release", Size: 1}}}, true},
	} {
		if got := compareBranch(had, common.then(bob, c.edits).then(bob, bobAsUser)).Damage; (got != "") != c.damages {
			t.Errorf("%s: the damage is %q", name, got)
		}
		if got := compareBranch(had, common.then(alice, c.edits)).Damage; got != "" {
			t.Errorf("%s by a true administrator: the damage is %q", name, got)
		}
	}
}

func TestAUsurpersAppointeeIsOneToo(t *testing.T) {
	common := restricted()
	had := common.then(alice, bobAsUser)
	second := team.Policy.Devices[mallory]
	appoint := userEdit(format.User{ID: second.User, Name: common.Users[second.User].Name, Admin: true})
	now := common.then(bob, appoint).then(mallory, bobAsUser).then(mallory, bobAsAdmin)
	if got := compareBranch(had, now).UnauthorizedAdmins; !slices.Equal(got, []format.DeviceID{bob, mallory}) {
		t.Errorf("the usurpers are %v", got)
	}
}

func TestARightThatIsWithdrawnAndGivenAgainIsNoObjection(t *testing.T) {
	common := restricted()
	had := common.then(alice, bobAsUser)
	now := common.then(alice, format.Edits{Keys: []format.ZoneKey{{ID: 2}}})
	if len(compareBranch(had, now).Objections()) != 1 {
		t.Error("a removed administrator is one again")
	}
	b := compareBranch(had, now.then(alice, bobAsUser).then(alice, bobAsAdmin).then(bob, format.Edits{Groups: []format.Group{{ID: 2, Name: "new"}}}))
	if len(b.Objections()) > 0 || len(b.UnauthorizedAdmins) > 0 {
		t.Errorf("got %q from %v", b.Objections(), b.UnauthorizedAdmins)
	}
}

// The servers can order a true amendment again in another place, which makes it look new.
func TestARepeatedPromotionDoesNotOutliveItsWithdrawal(t *testing.T) {
	promoted := foundingLineage().then(alice, bobAsAdmin)
	had := promoted.then(alice, bobAsUser)
	now := foundingLineage().with(promoted.chain[1].At(format.Position{After: format.Hash{1}}))
	now = now.then(bob, format.Edits{Groups: []format.Group{{Name: "new"}}})
	for _, own := range [][]format.Amendment{had.chain, nil} {
		if b := fx.Must(verify.CompareBranch(had.Policy, own, now.chain)); !slices.Equal(b.UnauthorizedAdmins, []format.DeviceID{bob}) {
			t.Errorf("with %d of its own amendments at hand, the usurpers are %v", len(own), b.UnauthorizedAdmins)
		}
	}
}

func TestAUsurperReservesNoPlaceForAFutureUser(t *testing.T) {
	common := restricted()
	had := common.then(alice, bobAsUser)
	keys, next := common.Rules[1], format.UserID(len(common.Users))
	keys.Readers = &format.UserSet{Users: []format.UserID{next}}
	now := common.then(bob, ruleEdit(keys)).then(alice, bobAsUser).then(alice, userEdit(format.User{ID: next, Name: "newcomer"}))
	if got := compareBranch(had, now).Objections(); len(got) != 1 {
		t.Errorf("got %q", got)
	}
}

// Alice's side has made some edits and then demoted Bob. On the other, Bob has made some.
func TestAUsurpersEditsAreHeldAgainstWhatWasCutOff(t *testing.T) {
	base := restricted()
	common := base.then(alice, format.Edits{
		Settings: base.settings(func(s *format.Settings) { s.Retention = 100 }).Settings,
		Rules:    []format.Rule{{ID: 2, Path: fx.Path("site"), Writers: onlyAlice}, {ID: 3, Path: fx.Path("certs"), Writers: onlyAlice, Chain: 1}},
	})
	id := format.UserID(len(common.Users))
	zed := format.User{ID: id, Name: "zed"}
	device := format.Device{ID: format.DeviceID(len(common.Devices)), User: id, Name: "new", Key: fx.Key("new").Public()}
	asAlices := device
	asAlices.User = 0
	enrolZed := format.Edits{Users: []format.User{zed}, Devices: []format.Device{device}}
	rewrapped, renamed := device, device
	rewrapped.WrapKey[0]++
	renamed.Name = "other"
	enrolOther := format.Edits{Users: []format.User{{ID: id, Name: "other"}}, Devices: []format.Device{device}}
	inGroup := func(name string, member format.GroupID) format.Edits {
		return format.Edits{Groups: []format.Group{{ID: 2, Name: name}}, Users: []format.User{{Name: "user0", Admin: true, Groups: []format.GroupID{member}}}}
	}
	// replace removes a rule, and sets others in its directory.
	replace := func(id format.RuleID, with ...format.Rule) format.Edits {
		e := ruleEdit(common.Rules[id])
		e.Rules[0].Removed = true
		for _, r := range with {
			e.Rules = append(e.Rules, format.Rule{ID: 4, Path: common.Rules[id].Path, Readers: r.Readers, Chain: r.Chain})
			if r.Readers != nil {
				e.Keys = []format.ZoneKey{{ID: 2, Zone: 4}}
			}
		}
		return e
	}
	rootWriters := func(s format.UserSet) format.Edits {
		return ruleEdit(format.Rule{Writers: s, Readers: common.Rules[0].Readers})
	}
	withZed := rootWriters(format.UserSet{Users: []format.UserID{id}})
	withZed.Users = []format.User{zed}
	retention := func(n uint32) format.Edits { return common.settings(func(s *format.Settings) { s.Retention = n }) }
	var nothing format.Edits
	for name, c := range map[string]struct {
		cutOff, bobs format.Edits
		objections   int
	}{
		"the same enrolment":         {enrolZed, enrolZed, 0},
		"a known key for a stranger": {enrolZed, enrolOther, 1},
		"another wrap key":           {enrolZed, format.Edits{Users: []format.User{zed}, Devices: []format.Device{rewrapped}}, 1},
		"another name":               {enrolZed, format.Edits{Users: []format.User{zed}, Devices: []format.Device{renamed}}, 1},
		"a known key for Alice":      {enrolZed, deviceEdit(asAlices), 1},
		"a new administrator":        {nothing, userEdit(format.User{ID: id, Name: "zed", Admin: true}), 1},
		"a new member":               {nothing, userEdit(format.User{ID: id, Name: "zed", Groups: []format.GroupID{0}}), 1},
		"the same group":             {inGroup("new", 2), inGroup("new", 2), 0},
		"another group":              {inGroup("new", 2), inGroup("other", 2), 1},
		"a group to come":            {inGroup("new", 2), inGroup("new", 3), 1},
		"a new user among everyone":  {nothing, withZed, 0},
		"a new group among everyone": {nothing, rootWriters(format.UserSet{Groups: []format.GroupID{7}}), 0},
		"a new group of writers":     {nothing, ruleEdit(format.Rule{ID: 2, Path: fx.Path("site"), Writers: format.UserSet{Groups: []format.GroupID{7}}}), 1},
		"a shorter retention":        {nothing, retention(99), 1},
		"a longer retention":         {nothing, retention(101), 0},
		"a rule that both removed":   {replace(2), replace(2), 0},
		"a rule of his own, removed": {nothing, ruleEdit(format.Rule{ID: 4, Removed: true}), 0},
		"a rule set again":           {nothing, replace(2, format.Rule{}), 0},
		"a zone set again":           {nothing, replace(1, format.Rule{Readers: &onlyAlice}), 0},
		"a zone opened":              {nothing, replace(1, format.Rule{}), 1},
		"protection set again":       {nothing, replace(3, format.Rule{Chain: 2}), 0},
		"protection lifted":          {nothing, replace(3, format.Rule{}), 1},
	} {
		had := common.then(alice, c.cutOff).then(alice, bobAsUser)
		if got := compareBranch(had, common.then(bob, c.bobs).then(alice, bobAsUser)).Objections(); len(got) != c.objections {
			t.Errorf("%s: got %q", name, got)
		}
	}
}

func TestARestoreMayBringBackItsNodesAndItsRetention(t *testing.T) {
	base := foundingLineage()
	spare := format.Node{ID: 1, Key: fx.Key("spare").Public()}
	e := base.settings(func(s *format.Settings) { s.Retention = 100 })
	e.Nodes = []format.Node{spare}
	common := base.then(alice, e)
	spare.State = format.NodeRemoved
	had := common.then(alice, format.Edits{Settings: &base.Settings, Nodes: []format.Node{spare}})
	if got := compareBranch(had, common).Objections(); len(got) > 0 {
		t.Errorf("got %q", got)
	}
}

func TestWhoEnrolledASignerDecidesWhetherItUsurps(t *testing.T) {
	common := restricted()
	key := fx.Key("new")
	device := format.Device{ID: format.DeviceID(len(common.Devices)), Name: "new", Key: key.Public()}
	revoked := device
	revoked.Revoked = true
	signs := func(l lineage) lineage {
		a := format.Amendment{Number: l.Number + 1, Prev: l.Hash, Signer: device.ID}
		a.Signature = key.Sign(a.Claim(l.FS))
		return l.with(a)
	}
	demoted := common.then(alice, bobAsUser)
	for name, c := range map[string]struct {
		had, now lineage
		usurps   bool
	}{
		"a true administrator":               {demoted, common.then(alice, deviceEdit(device)), false},
		"a usurper":                          {demoted, common.then(bob, deviceEdit(device)), true},
		"both sides, and one has revoked it": {common.then(alice, deviceEdit(revoked)), common.then(alice, deviceEdit(device)), true},
	} {
		if got := compareBranch(c.had, signs(c.now)).UnauthorizedAdmins; slices.Contains(got, device.ID) != c.usurps {
			t.Errorf("enrolled by %s: the usurpers are %v", name, got)
		}
	}
	b := compareBranch(common.then(alice, deviceEdit(revoked)), common.then(alice, deviceEdit(device)))
	if b.Admits(b.Current, &device) || len(b.Objections()) != 1 {
		t.Errorf("a revoked key gave %q", b.Objections())
	}
}

func TestOnlyTheFirstAmendmentOfABranchCanBeARepeat(t *testing.T) {
	base := foundingLineage()
	group := format.Edits{Groups: []format.Group{{Name: "new"}}}
	longer := base.then(alice, bobAsUser).then(alice, bobAsUser)
	for had, now := range map[*state.Policy]lineage{base.Policy: base.then(alice, bobAsAdmin), longer.Policy: base.then(alice, group).then(alice, bobAsAdmin)} {
		if got := fx.Must(verify.CompareBranch(had, nil, now.chain)).Objections(); len(got) > 0 {
			t.Errorf("got %q", got)
		}
	}
}

func TestTheSharedAmendmentsOfABranchAreCheckedToo(t *testing.T) {
	had := restricted()
	forged := slices.Clone(had.chain)
	forged[1].Signature[0]++
	if _, err := verify.CompareBranch(had.Policy, nil, forged); !errors.Is(err, verify.ErrProof) {
		t.Errorf("got %v", err)
	}
}

func TestOnlyAGrantThatWasWithdrawnMakesAnotherWordingARepeat(t *testing.T) {
	common := foundingLineage()
	promoted := common.then(alice, bobAsAdmin)
	otherWords := bobAsAdmin
	otherWords.Groups = []format.Group{{Name: "new"}}
	now := common.then(alice, otherWords)
	if got := compareBranch(promoted.then(alice, bobAsUser), now).Objections(); len(got) != 1 {
		t.Errorf("the objections to a withdrawn grant are %q", got)
	}
	if got := compareBranch(promoted, now).Objections(); len(got) > 0 {
		t.Errorf("the objections to a grant that stands are %q", got)
	}
	// A reply that raises the alarm leaves amendments on disk that the policy lacks.
	if got := fx.Must(verify.CompareBranch(common.Policy, promoted.chain, now.chain)).Objections(); len(got) > 0 {
		t.Errorf("the objections to a grant that the device had not reached are %q", got)
	}
}
