package client_test

import (
	"slices"
	"testing"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/state"
	"forkguard.dev/forkguard/internal/lab/faketime"
	"forkguard.dev/forkguard/internal/lab/inproc"
)

// giveBobEverything makes him a reader of /by-group and /by-name, the writer of /pages, and more.
func giveBobEverything(alice user) {
	ctx := alice.ctx
	alice.ok(alice.AddToGroup(ctx, "release", "alice", "bob"))
	alice.apply(client.Mkdir("/by-group", none), client.Mkdir("/by-name", none), client.Mkdir("/pages", none))
	alice.ok(alice.rule("/by-group", who("@release"), who("@release"), false))
	alice.ok(alice.rule("/by-name", who("alice", "bob"), who("alice", "bob"), true))
	alice.ok(alice.rule("/pages", nil, who("bob"), true))
	alice.ok(alice.SetVouching(ctx, "bob", false))
	alice.ok(alice.SetQuotas(ctx, client.Usage{Bytes: 1 << 40}, "bob"))
	alice.ok(alice.AddListener(ctx, client.Listener{User: "bob", Addr: "127.0.0.1:1"}))
	alice.apply(alice.file("/by-group/f", "secret"), alice.file("/f", "public"))
	alice.apply(alice.file("/by-name/f", "secret"))
}

func checkNewBobHasNothing(cluster *inproc.Cluster, alice user) {
	alice.t.Helper()
	newcomer := enrolDevice(cluster, alice, "bob", "newcomer")
	newcomer.cannotRead("/by-group")
	newcomer.cannotRead("/by-name")
	newcomer.is(newcomer.try(client.Write("/pages/f", nil, none)), client.ErrPermission)
	newcomer.is(newcomer.SetVouchers(newcomer.ctx, 1), client.ErrPermission)
	newcomer.reads("/f", "public")
	policy := must(alice.Policy(alice.ctx))
	bob := policy.Users[slices.IndexFunc(policy.Users, func(u client.User) bool { return u.Name == "bob" })]
	if !bob.Vouches || bob.Admin || len(bob.Groups) > 0 || bob.Rules > 0 || len(policy.Listeners) > 0 {
		alice.t.Errorf("the name keeps rights: %+v, %v", bob, policy.Listeners)
	}
	if tokens := must(alice.Tokens(alice.ctx, "bob")); len(tokens) > 0 {
		alice.t.Errorf("the name keeps tokens: %v", tokens)
	}
}

func TestWhoeverGetsALeaversNameHasNoneOfHisRights(t *testing.T) {
	for name, before := range map[string]func(alice user){
		"an ordinary user":          func(user) {},
		"an administrator":          func(alice user) { alice.ok(alice.SetAdmin(alice.ctx, "bob", true)) },
		"whose devices are revoked": func(alice user) { alice.ok(alice.Revoke(alice.ctx, "bob", "test")) },
		"too large for one amendment": func(alice user) {
			alice.ok(alice.EditPolicy(alice.ctx, func(p *state.Policy) {
				for len(p.Rules) <= 1000 {
					p.Rules = append(p.Rules, format.Rule{ID: format.RuleID(len(p.Rules)), Removed: true})
				}
			}))
			alice.ok(alice.Revoke(alice.ctx, "bob", "test"))
		},
	} {
		faketime.Run(t, name, func(t *testing.T) {
			cluster, alice, bob := start(t, 1)
			giveBobEverything(alice)
			bob.apply(bob.file("/pages/page", "his last"))
			_, _, err := bob.CreateToken(bob.ctx, client.TokenSpec{Dirs: who("/by-group"), TTL: client.MaxTokenTTL, Confirm: client.ConfirmBySeal})
			bob.ok(err)
			before(alice)
			alice.ok(alice.Revoke(alice.ctx, "bob"))
			checkNewBobHasNothing(cluster, alice)
			alice.reads("/pages/page", "his last")
			if quotas := must(alice.Quotas(alice.ctx)); len(quotas) > 0 {
				t.Errorf("the name keeps its quota: %v", quotas)
			}
		})
	}
}

func TestAUserWhoLosesHisOnlyDeviceKeepsHisRights(t *testing.T) {
	faketime.Test(t, testAUserWhoLosesHisOnlyDeviceKeepsHisRights)
}

func testAUserWhoLosesHisOnlyDeviceKeepsHisRights(t *testing.T) {
	cluster, alice, _ := start(t, 1)
	giveBobEverything(alice)
	alice.ok(alice.Revoke(alice.ctx, "bob", "test"))
	bob := enrolDevice(cluster, alice, "bob", "replacement")
	bob.reads("/by-group/f", "secret")
	bob.reads("/by-name/f", "secret")
}

func TestAResumeGivesALeaversNameNoRightsBack(t *testing.T) {
	faketime.Test(t, testAResumeGivesALeaversNameNoRightsBack)
}

func testAResumeGivesALeaversNameNoRightsBack(t *testing.T) {
	th := newTheft(t)
	giveBobEverything(th.alice)
	th.rollBack(quiet)
	th.alice.ok(th.alice.resume())
	checkNewBobHasNothing(th.Cluster, th.alice)
}

// Dave knows that Carol may not vouch, and has not heard that she has left.
func TestRevokingAUserWhoMayNotVouchStopsNoRecovery(t *testing.T) {
	faketime.Test(t, func(t *testing.T) {
		th := newTheft(t)
		alice := th.alice
		alice.ok(alice.SetVouching(alice.ctx, "carol", false))
		th.rollBack(quiet)
		alice.ok(alice.resume())
		alice.ok(alice.Revoke(alice.ctx, "carol"))
		must(th.dave.Recover(th.dave.ctx))
	})
}
