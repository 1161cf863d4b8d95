package client_test

import (
	"os"
	"path/filepath"
	"testing"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/lab/faketime"
)

// newcomerAfterRestore has a device join with Dave's invitation, whose last changes of the policy a restore has cut off.
func (th *theft) newcomerAfterRestore(change func(alice user)) {
	th.dave = as(th.t, th.Cluster, "dave")
	th.rollBackBefore(func() {
		change(th.alice)
		must(th.dave.Policy(th.dave.ctx))
	})
	join(th.Cluster, th.dave, "alice", "new")
}

func TestANewDeviceClaimsOfficeAfterARestoreAndRevokesAgain(t *testing.T) {
	faketime.Test(t, testANewDeviceClaimsOfficeAfterARestoreAndRevokesAgain)
}

func testANewDeviceClaimsOfficeAfterARestoreAndRevokesAgain(t *testing.T) {
	th := newTheft(t)
	th.alice.apply(th.alice.file("/keys/release", "the release key"))
	stolen := th.enrol(th.alice, "stolen", "carol")
	th.newcomerAfterRestore(func(alice user) {
		alice.ok(alice.Revoke(alice.ctx, "carol"))
		th.enrol(alice, "erin", "erin")
		th.enrol(alice, "spare", "alice")
		alice.ok(alice.AddToGroup(alice.ctx, "release", "erin"))
		alice.ok(alice.SetRule(alice.ctx, client.Rule{Path: "/site", Writers: who("@release", "bob")}))
	})
	claimant := as(t, th.Cluster, "new")
	claimant.ok(claimant.withKeys(th.RecoveryKey()).Claim(claimant.ctx, client.Alone))
	claimant.reads("/keys/release", "the release key")
	_, err := stolen.Stat(stolen.ctx, "/")
	stolen.is(err, client.ErrNotEnrolled)
	claimant.ok(claimant.resume())
	must(th.dave.Recover(th.dave.ctx))
}

func TestANewDeviceClaimsNoOfficeWhereWithdrawnRightsAreBack(t *testing.T) {
	for name, withdraw := range map[string]func(user) error{
		"an administrator's device": func(a user) error { return a.Revoke(a.ctx, "bob") },
		"an office":                 func(a user) error { return a.SetAdmin(a.ctx, "bob", false) },
		"a place in a group":        func(a user) error { return a.RemoveFromGroup(a.ctx, "release", "dave") },
		"writing":                   func(a user) error { return a.SetRule(a.ctx, client.Rule{Path: "/site", Writers: who("alice")}) },
		"reading":                   func(a user) error { return a.rule("/vault", who("alice"), who("alice"), false) },
	} {
		faketime.Run(t, name, func(t *testing.T) {
			th := newTheft(t)
			th.newcomerAfterRestore(func(alice user) {
				alice.ok(withdraw(alice))
				th.enrol(alice, "erin", "erin")
			})
			claimant := as(t, th.Cluster, "new")
			claimant.is(claimant.withKeys(th.RecoveryKey()).Claim(claimant.ctx, client.Alone), client.ErrInvalid)
		})
	}
}

// The device is killed once its claim has applied, and before it has noted that in its settings.
func TestANewDevicesInterruptedClaimAfterARestoreCanBeRepeated(t *testing.T) {
	faketime.Test(t, testANewDevicesInterruptedClaimAfterARestoreCanBeRepeated)
}

func testANewDevicesInterruptedClaimAfterARestoreCanBeRepeated(t *testing.T) {
	th := newTheft(t)
	th.newcomerAfterRestore(func(alice user) { th.enrol(alice, "erin", "erin") })
	th.alice.ok(os.CopyFS(th.Home("killed"), os.DirFS(th.Home("new"))))
	th.alice.ok(os.Chmod(filepath.Join(th.Home("killed"), "key"), 0o600))
	claimant := as(t, th.Cluster, "new")
	claimant.ok(claimant.withKeys(th.RecoveryKey()).EnrolItself(claimant.ctx))
	claimant.ok(claimant.Close(claimant.ctx))
	claimant.ok(os.CopyFS(filepath.Join(th.Home("killed"), "state"), os.DirFS(filepath.Join(th.Home("new"), "state"))))
	again := as(t, th.Cluster, "killed")
	again.ok(again.withKeys(th.RecoveryKey()).Claim(again.ctx, client.Alone))
	again.stat("/keys")
}
