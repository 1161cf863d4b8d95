package verify_test

import (
	"slices"
	"strings"
	"testing"

	"forkguard.dev/forkguard/internal/format"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
	"forkguard.dev/forkguard/internal/state"
	"forkguard.dev/forkguard/internal/verify"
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
	onlyAlice  = format.Set{Users: []format.UserID{0}}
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
	e.Keys = []format.Key{{ID: 1, Zone: 1}}
	return l.then(alice, e)
}

func compareBranch(had, now lineage) *verify.Branch {
	return fx.Must(verify.CompareBranch(had.Policy, had.chain, now.chain))
}

func TestEveryGrantOfAUsurperIsAnObjection(t *testing.T) {
	common := restricted()
	had := common.then(alice, bobAsUser)
	keys, device := common.Rules[1], common.Devices[alice]
	device.WrapKey[0]++
	stranger := format.Device{ID: format.DeviceID(len(common.Devices)), Name: "new", Key: fx.Key("new").Public()}
	writers := func(s format.Set) format.Edits {
		return ruleEdit(format.Rule{ID: 1, Path: keys.Path, Writers: s, Readers: &onlyAlice})
	}
	removed := keys
	removed.Removed = true
	for want, e := range map[string]format.Edits{
		`"user0/new" is admitted`:     deviceEdit(stranger),
		`"user0/device0" is admitted`: deviceEdit(device),
		`"user2" is an administrator`: userEdit(format.User{ID: 2, Name: "user2", Admin: true, NoVouch: true}),
		`"user2" may vouch`:           userEdit(format.User{ID: 2, Name: "user2"}),
		`"user2" is called "x"`:       userEdit(format.User{ID: 2, Name: "x", NoVouch: true}),
		`is in group "trusted"`:       userEdit(format.User{ID: 2, Name: "user2", NoVouch: true, Groups: []format.GroupID{0}}),
		`is in group 7`:               userEdit(format.User{ID: 2, Name: "user2", NoVouch: true, Groups: []format.GroupID{7}}),
		`"trusted" is called "x"`:     {Groups: []format.Group{{Name: "x"}}},
		"only 1 users must vouch":     common.settings(func(s *format.Settings) { s.Vouchers = 1 }),
		"kept for only":               common.settings(func(s *format.Settings) { s.Retention = 1 }),
		"outside group":               common.settings(func(s *format.Settings) { s.VoucherGroup = 0 }),
		`"trusted" may vouch`:         common.settings(func(s *format.Settings) { s.VoucherGroup = 2 }),
		"everyone may write":          writers(format.Set{Everyone: true}),
		`user "user2" may write`:      writers(format.Set{Users: []format.UserID{2}}),
		"user 99 may write":           writers(format.Set{Users: []format.UserID{99}}),
		`group "others" may write`:    writers(format.Set{Groups: []format.GroupID{1}}),
		"everyone may read":           ruleEdit(format.Rule{ID: 1, Path: keys.Path, Readers: &format.Set{Everyone: true}}),
		"may write under rule 2":      ruleEdit(format.Rule{ID: 2, Path: fx.Path("keys/sub"), Writers: format.Set{Everyone: true}}),
		"rule 1 is removed":           ruleEdit(removed),
		"node 1 serves":               {Nodes: []format.Node{{ID: 1, Key: fx.Key("rogue").Public()}}},
		"node 0 serves":               {Nodes: []format.Node{{Key: team.Node.Public(), Addr: "elsewhere:1"}}},
		`snapshot "release"`:          {Snapshots: []format.Snapshot{{Name: "release", Size: 1}}},
	} {
		b := compareBranch(had, common.then(bob, e).then(alice, bobAsUser))
		if got := b.Objections(); len(got) != 1 || !strings.Contains(got[0], want) || !slices.Equal(b.Usurpers, []format.DeviceID{bob}) {
			t.Errorf("want %s, and got %q from %v", want, got, b.Usurpers)
		}
		b = compareBranch(had, common.then(alice, e).then(alice, bobAsUser))
		if got := b.Objections(); len(got) > 0 || len(b.Usurpers) > 0 {
			t.Errorf("%s by a true administrator gave %q from %v", want, got, b.Usurpers)
		}
	}
}

func TestAUsurpersAppointeeIsOneToo(t *testing.T) {
	common := restricted()
	had := common.then(alice, bobAsUser)
	second := team.Policy.Devices[mallory]
	appoint := userEdit(format.User{ID: second.User, Name: common.Users[second.User].Name, Admin: true})
	now := common.then(bob, appoint).then(mallory, bobAsUser).then(mallory, bobAsAdmin)
	if got := compareBranch(had, now).Usurpers; !slices.Equal(got, []format.DeviceID{bob, mallory}) {
		t.Errorf("the usurpers are %v", got)
	}
}

func TestARightThatIsWithdrawnAndGivenAgainIsNoObjection(t *testing.T) {
	common := restricted()
	had := common.then(alice, bobAsUser)
	now := common.then(alice, format.Edits{Keys: []format.Key{{ID: 2}}})
	if len(compareBranch(had, now).Objections()) != 1 {
		t.Error("a removed administrator is one again")
	}
	b := compareBranch(had, now.then(alice, bobAsUser).then(alice, bobAsAdmin).then(bob, format.Edits{Groups: []format.Group{{ID: 2, Name: "new"}}}))
	if len(b.Objections()) > 0 || len(b.Usurpers) > 0 {
		t.Errorf("got %q from %v", b.Objections(), b.Usurpers)
	}
}

// The servers can order a true amendment again in another place, which makes it look new.
func TestARepeatedPromotionDoesNotOutliveItsWithdrawal(t *testing.T) {
	promoted := foundingLineage().then(alice, bobAsAdmin)
	had := promoted.then(alice, bobAsUser)
	now := foundingLineage().with(promoted.chain[1].At(format.Place{After: format.Hash{1}}))
	now = now.then(bob, format.Edits{Groups: []format.Group{{Name: "new"}}})
	for _, own := range [][]format.Amendment{had.chain, nil} {
		if b := fx.Must(verify.CompareBranch(had.Policy, own, now.chain)); !slices.Equal(b.Usurpers, []format.DeviceID{bob}) {
			t.Errorf("with %d of its own amendments at hand, the usurpers are %v", len(own), b.Usurpers)
		}
	}
}

func TestAUsurperReservesNoPlaceForAFutureUser(t *testing.T) {
	common := restricted()
	had := common.then(alice, bobAsUser)
	keys, next := common.Rules[1], format.UserID(len(common.Users))
	keys.Readers = &format.Set{Users: []format.UserID{next}}
	now := common.then(bob, ruleEdit(keys)).then(alice, bobAsUser).then(alice, userEdit(format.User{ID: next, Name: "newcomer"}))
	if got := compareBranch(had, now).Objections(); len(got) != 1 {
		t.Errorf("got %q", got)
	}
}
