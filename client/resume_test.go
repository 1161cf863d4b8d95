package client_test

import (
	"errors"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/lab/faketime"
	"forkguard.dev/forkguard/internal/lab/fixture"
	"forkguard.dev/forkguard/internal/lab/inproc"
)

func quiet() {}

// A theft is a cluster in which Alice and Bob are administrators, and only Alice reads /keys.
// Bob's laptop is stolen and revoked, and the servers then roll back to before that.
type theft struct {
	*inproc.Cluster
	t                  *testing.T
	alice, thief, dave user
	backup             string
}

func newTheft(t *testing.T) *theft {
	faketime.Parallel(t)
	c := inproc.Start(t, 1, "alice", "bob", "carol", "dave")
	th := &theft{Cluster: c, t: t, alice: as(t, c, "alice"), backup: filepath.Join(t.TempDir(), "backup")}
	alice, ctx := th.alice, th.alice.ctx
	alice.ok(alice.SetAdmin(ctx, "bob", true))
	alice.ok(alice.AddToGroup(ctx, "release", "alice", "dave"))
	for _, dir := range []string{"/keys", "/site", "/site/sub", "/docs", "/vault"} {
		fixture.Must(alice.Apply(ctx, client.Mkdir(dir, none)))
	}
	alice.ok(alice.SetRule(ctx, client.Rule{Path: "/keys", Writers: []string{"alice"}, Readers: []string{"alice"}, Protected: true}))
	alice.ok(alice.SetRule(ctx, client.Rule{Path: "/site", Writers: []string{"@release"}}))
	return th
}

func (th *theft) whileStopped(do func(data string) error) {
	th.Stop(0)
	th.alice.ok(do(filepath.Join(th.NodeDir(0), "data")))
	th.Restart(0)
}

// rollBack has Alice revoke Bob and do more, which Dave sees, and then cuts all of that off.
func (th *theft) rollBack(more func()) {
	th.whileStopped(func(data string) error { return os.CopyFS(th.backup, os.DirFS(data)) })
	th.alice.ok(th.alice.Revoke(th.alice.ctx, "bob"))
	more()
	th.dave = as(th.t, th.Cluster, "dave")
	fixture.Must(th.dave.Stat(th.dave.ctx, "/"))
	th.whileStopped(func(data string) error { return errors.Join(os.RemoveAll(data), os.Rename(th.backup, data)) })
	th.thief = as(th.t, th.Cluster, "bob")
}

// enrol has an administrator admit a new home as a device of some user.
func (th *theft) enrol(by user, home, name string) user {
	request := fixture.Must(client.NewDevice(th.Home(home), name, home, nil))
	by.ok(client.Accept(th.Home(home), by.Invitation()))
	by.ok(by.Enrol(by.ctx, request))
	return as(th.t, th.Cluster, home)
}

func (u user) resume() error {
	survey, err := u.Survey(u.ctx, quiet)
	if err == nil {
		_, err = u.Resume(u.ctx, survey.Head, quiet)
	}
	return err
}

func TestResumeCrownsNobodyWhomARevokedAdministratorEnrolled(t *testing.T) {
	faketime.Test(t, testResumeCrownsNobodyWhomARevokedAdministratorEnrolled)
}

func testResumeCrownsNobodyWhomARevokedAdministratorEnrolled(t *testing.T) {
	th := newTheft(t)
	th.rollBack(quiet)
	alice, thief, ctx := th.alice, th.thief, th.alice.ctx
	early := th.enrol(thief, "early", "alice")
	survey := fixture.Must(alice.Survey(ctx, quiet))
	if !slices.ContainsFunc(survey.Differences, func(line string) bool { return strings.Contains(line, "amended by bob/test") }) {
		t.Errorf("the survey does not name the thief: %q", survey.Differences)
	}
	late := th.enrol(thief, "late", "eve") // after the head that Alice was shown
	thief.ok(thief.SetAdmin(ctx, "eve", true))

	fixture.Must(alice.Resume(ctx, survey.Head, quiet))
	fixture.Must(th.dave.Recover(ctx))
	fixture.Must(alice.WriteFile(ctx, "/keys/release", []byte("the new release key")))
	for _, intruder := range []user{early, late, thief} {
		if data, _, err := intruder.ReadFile(ctx, "/keys/release"); err == nil {
			t.Errorf("an intruder reads %q", data)
		}
		if intruder.Revoke(ctx, "dave") == nil {
			t.Error("an intruder is an administrator")
		}
	}
}

func TestResumeUndoesNoRestriction(t *testing.T) { faketime.Test(t, testResumeUndoesNoRestriction) }

func testResumeUndoesNoRestriction(t *testing.T) {
	th := newTheft(t)
	alice, ctx := th.alice, th.alice.ctx
	th.enrol(alice, "desk", "alice")
	var want []client.Rule
	th.rollBack(func() {
		alice.ok(alice.RemoveFromGroup(ctx, "release", "dave"))
		alice.ok(alice.AddToGroup(ctx, "trusted", "alice", "dave"))
		alice.ok(alice.SetVoucherGroup(ctx, "trusted"))
		alice.ok(alice.SetVouchers(ctx, 3))
		alice.ok(alice.SetRule(ctx, client.Rule{Path: "/docs", Writers: []string{"dave"}}))
		alice.ok(alice.SetRule(ctx, client.Rule{Path: "/vault", Writers: []string{"alice"}, Readers: []string{"alice"}}))
		want = fixture.Must(alice.Rules(ctx))
	})
	thief := th.thief
	thief.ok(thief.SetAdmin(ctx, "carol", true))
	thief.ok(thief.AddToGroup(ctx, "release", "carol"))
	thief.ok(thief.SetVouchers(ctx, 1))
	desk := as(t, th.Cluster, "desk")
	desk.ok(desk.SetRule(ctx, client.Rule{Path: "/keys", Writers: []string{"alice", "carol"}, Readers: []string{client.Everyone}, Protected: true}))
	desk.ok(desk.RemoveRule(ctx, "/site"))
	desk.ok(desk.SetRule(ctx, client.Rule{Path: "/site/sub", Writers: []string{client.Everyone}}))

	alice.ok(alice.resume())
	fixture.Must(th.dave.Recover(ctx))
	want = slices.Insert(want, 4, client.Rule{Path: "/site/sub", Writers: []string{"@release"}})
	if got := fixture.Must(alice.Rules(ctx)); !reflect.DeepEqual(got, want) {
		t.Errorf("the rules are %v, not %v", got, want)
	}
	policy := fixture.Must(alice.Policy(ctx))
	if policy.Vouchers != 3 || policy.VoucherGroup != "trusted" {
		t.Errorf("%d of %q vouch", policy.Vouchers, policy.VoucherGroup)
	}
	if carol, dave := policy.Users[2], policy.Users[3]; carol.Admin || len(carol.Groups) > 0 || !slices.Equal(dave.Groups, []string{"trusted"}) {
		t.Errorf("the users are %v and %v", carol, dave)
	}
}

func TestResumeRefusesABranchOnWhichAThiefLiftedProtection(t *testing.T) {
	faketime.Test(t, testResumeRefusesABranchOnWhichAThiefLiftedProtection)
}

func testResumeRefusesABranchOnWhichAThiefLiftedProtection(t *testing.T) {
	th := newTheft(t)
	th.rollBack(quiet)
	thief, ctx := th.thief, th.alice.ctx
	thief.ok(thief.RemoveRule(ctx, "/keys"))
	fixture.Must(thief.WriteFile(ctx, "/keys/release", []byte("forged")))
	if err := th.alice.resume(); err == nil || !strings.Contains(err.Error(), "from before") {
		t.Errorf("resuming gave %v", err)
	}
}

func TestResumeKeepsWhomAnotherAdministratorEnrolled(t *testing.T) {
	faketime.Test(t, testResumeKeepsWhomAnotherAdministratorEnrolled)
}

func testResumeKeepsWhomAnotherAdministratorEnrolled(t *testing.T) {
	th := newTheft(t)
	th.alice.ok(th.alice.SetAdmin(th.alice.ctx, "carol", true))
	th.rollBack(quiet)
	frank := th.enrol(as(t, th.Cluster, "carol"), "frank", "frank")
	th.alice.ok(th.alice.resume())
	fixture.Must(frank.WriteFile(frank.ctx, "/hello", nil))
}

// Carol resumes, and has never heard of the theft. Dave has.
func TestRecoveryWaitsUntilAThiefsGrantsAreWithdrawn(t *testing.T) {
	faketime.Test(t, testRecoveryWaitsUntilAThiefsGrantsAreWithdrawn)
}

func testRecoveryWaitsUntilAThiefsGrantsAreWithdrawn(t *testing.T) {
	th := newTheft(t)
	ctx := th.alice.ctx
	th.alice.ok(th.alice.SetAdmin(ctx, "carol", true))
	th.rollBack(quiet)
	th.enrol(th.thief, "eve", "eve")
	carol := as(t, th.Cluster, "carol")
	carol.ok(carol.resume())
	carol.ok(carol.Revoke(client.KeepAppointees(ctx), "bob"))
	th.enrol(carol, "frank", "frank")

	if _, err := th.dave.Recover(ctx); !errors.Is(err, client.ErrNoResume) || !strings.Contains(err.Error(), "eve/eve") {
		t.Fatalf("recovery gave %v", err)
	}
	carol.ok(carol.Revoke(ctx, "eve"))
	if _, err := th.dave.Recover(ctx); !errors.Is(err, client.ErrNoResume) {
		t.Fatalf("nobody has audited the time in which Eve could forge a state, but recovery gave %v", err)
	}
	carol.ok(carol.resume())
	fixture.Must(th.dave.Recover(ctx))
}
