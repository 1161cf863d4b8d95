package client_test

import (
	"errors"
	"math"
	"os"
	"strconv"
	"strings"
	"testing"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/state"
	"forkguard.dev/forkguard/internal/device/secret"
	"forkguard.dev/forkguard/internal/lab/faketime"
	"forkguard.dev/forkguard/internal/lab/fixture"
)

// In these attacks a thief gives nobody a right. He leaves something in the policy
// that does its harm after the new generation has begun.

// wantRefusal has Alice resume. If she can, harm says what has become of that.
func (th *theft) wantRefusal(harm func() any) {
	th.t.Helper()
	err := th.alice.resume()
	if err == nil {
		th.t.Fatalf("Alice has resumed, and then: %v", harm())
	}
	th.alice.is(err, client.ErrInvalid)
}

// A link whose hash is the anchor needs no signature.
func TestResumeRefusesAnAnchorForALinkYetToBeForged(t *testing.T) {
	faketime.Test(t, testResumeRefusesAnAnchorForALinkYetToBeForged)
}

func testResumeRefusesAnAnchorForALinkYetToBeForged(t *testing.T) {
	th := newTheft(t)
	alice, ctx := th.alice, th.alice.ctx
	fixture.Must(alice.WriteFile(ctx, "/keys/release", []byte("the release key")))
	th.rollBack(quiet)
	forged := new(format.PlacedLink)
	rule := fixture.Must(th.thief.FreshPolicy(ctx)).Rules[1]
	rule.Anchor = forged.Hash()
	th.thief.ok(th.thief.AmendBare(ctx, &format.Edits{Rules: []format.Rule{rule}}))
	th.wantRefusal(func() any {
		policy := fixture.Must(alice.FreshPolicy(ctx))
		return map[string]bool{"an unsigned link speaks for /keys": policy.AcceptsTip(&policy.Rules[1], forged)}
	})
}

func TestResumeRefusesABranchWithNoChainLeft(t *testing.T) {
	faketime.Test(t, testResumeRefusesABranchWithNoChainLeft)
}

func testResumeRefusesABranchWithNoChainLeft(t *testing.T) {
	th := newTheft(t)
	ctx := th.alice.ctx
	th.rollBack(quiet)
	th.thief.ok(th.thief.EditPolicy(ctx, func(p *state.Policy) {
		last := format.Rule{ID: format.RuleID(len(p.Rules)), Chain: format.MaxProtected, Removed: true}
		last.Path = p.Rules[1].Path
		p.Rules = append(p.Rules, last)
	}))
	th.wantRefusal(func() any {
		return th.alice.SetRule(ctx, client.Rule{Path: "/vault", Writers: who("alice"), Protected: true})
	})
}

func TestAThiefCannotUseUpTheGenerations(t *testing.T) {
	faketime.Test(t, testAThiefCannotUseUpTheGenerations)
}

func testAThiefCannotUseUpTheGenerations(t *testing.T) {
	th := newTheft(t)
	th.rollBack(quiet)
	th.thief.is(th.thief.EditPolicy(th.alice.ctx, func(p *state.Policy) { p.Settings.Generation = math.MaxUint32 - 1 }), client.ErrInvalid)
	th.alice.ok(th.alice.resume())
	if r := fixture.Must(th.dave.Recover(th.alice.ctx)); r.Generation != 1 {
		t.Errorf("the generation is %d", r.Generation)
	}
}

// Carol has lost an amendment, but has never heard of the theft. Between the two that she
// makes to resume, the thief revokes himself and replaces no key.
func TestNoKeyThatAThiefHeldOutlivesResume(t *testing.T) {
	faketime.Test(t, testNoKeyThatAThiefHeldOutlivesResume)
}

func testNoKeyThatAThiefHeldOutlivesResume(t *testing.T) {
	th := newTheft(t)
	alice, ctx := th.alice, th.alice.ctx
	alice.ok(alice.SetAdmin(ctx, "carol", true))
	th.whileStopped(func(data string) error { return os.CopyFS(th.backup, os.DirFS(data)) })
	alice.ok(as(t, th.Cluster, "carol").AddToGroup(ctx, "lost", "carol"))
	th.CloseClient("carol")
	alice.ok(alice.Revoke(ctx, "bob"))
	th.whileStopped(func(data string) error { return errors.Join(os.RemoveAll(data), os.Rename(th.backup, data)) })

	thief, carol := as(t, th.Cluster, "bob"), as(t, th.Cluster, "carol")
	keys := len(fixture.Must(thief.FreshPolicy(ctx)).Keys)
	var stolen *secret.Zone
	leave := func() {
		if stolen != nil {
			return
		}
		policy := fixture.Must(thief.FreshPolicy(ctx))
		if len(policy.Keys) == keys {
			return
		}
		stolen = fixture.Must(thief.Zone(ctx, "/"))
		self := policy.Devices[1]
		self.Revoked = true
		thief.AmendBare(ctx, &format.Edits{Devices: []format.Device{self}}) // he may be shut out before he hears
	}
	fixture.Must(carol.Resume(ctx, fixture.Must(carol.Survey(ctx, quiet)).Head, leave))
	if stolen.Holds(fixture.Must(carol.FreshPolicy(ctx)).NewestKey(0)) {
		t.Error("the thief has the key of the new generation")
	}
}

// Dave must refuse too, though Carol, who never heard of the theft, has resumed.
func TestNobodyGoesOnWhereAThiefChangedMoreThanPeople(t *testing.T) {
	t.Parallel()
	for name, change := range map[string]func(thief user){
		"rules": func(thief user) {
			thief.ok(thief.SetRule(thief.ctx, client.Rule{Path: "/site", Writers: who(client.Everyone)}))
		},
		"nodes": func(thief user) {
			fixture.Must(thief.AddNode(thief.ctx, client.NodeInfo{Key: fixture.Key("rogue").Public(), Addr: "127.0.0.1:1"}))
		},
		"snapshots": func(thief user) { thief.ok(thief.AddSnapshot(thief.ctx, "planted", thief.view())) },
	} {
		faketime.Run(t, name, func(t *testing.T) {
			th := newTheft(t)
			ctx := th.alice.ctx
			th.alice.ok(th.alice.SetAdmin(ctx, "carol", true))
			th.rollBack(quiet)
			change(th.thief)
			th.alice.is(th.alice.resume(), client.ErrInvalid)

			carol := as(t, th.Cluster, "carol")
			carol.ok(carol.Revoke(ctx, "bob"))
			carol.ok(carol.resume())
			_, err := th.dave.Recover(ctx)
			if !errors.Is(err, client.ErrNoResume) || !strings.Contains(err.Error(), "changed "+name) {
				t.Errorf("recovery gave %v", err)
			}
		})
	}
}

// Dave is an administrator in Alice's policy, so by that the thief has given him nothing.
func TestResumeRefusesABranchOnWhichAThiefUndidAWithdrawal(t *testing.T) {
	faketime.Test(t, testResumeRefusesABranchOnWhichAThiefUndidAWithdrawal)
}

func testResumeRefusesABranchOnWhichAThiefUndidAWithdrawal(t *testing.T) {
	th := newTheft(t)
	alice, ctx := th.alice, th.alice.ctx
	alice.ok(alice.SetAdmin(ctx, "carol", true))
	alice.ok(alice.SetAdmin(ctx, "dave", true))
	th.rollBack(quiet)
	alice.ok(as(t, th.Cluster, "carol").SetAdmin(ctx, "dave", false))
	th.thief.ok(th.thief.SetAdmin(ctx, "dave", true))
	th.wantRefusal(func() any { return fixture.Must(alice.Policy(ctx)).Users })
}

// Later users are matched by name. The thief enrols a device of his own under
// the name and with the rights of an administrator who was cut off.
func TestRecoverRefusesANewcomerWhomAThiefPassesOffAsAnAdministrator(t *testing.T) {
	faketime.Test(t, testRecoverRefusesANewcomerWhomAThiefPassesOffAsAnAdministrator)
}

func testRecoverRefusesANewcomerWhomAThiefPassesOffAsAnAdministrator(t *testing.T) {
	th := newTheft(t)
	alice, ctx := th.alice, th.alice.ctx
	alice.ok(alice.SetAdmin(ctx, "carol", true))
	th.rollBack(func() {
		th.enrol(alice, "frank", "frank")
		alice.ok(alice.SetAdmin(ctx, "frank", true))
	})
	carol := as(t, th.Cluster, "carol")
	mallory := th.enrol(th.thief, "mallory", "frank")
	th.thief.ok(th.thief.SetAdmin(ctx, "frank", true))
	carol.ok(carol.Revoke(client.KeepAppointees(ctx), "bob"))
	carol.ok(carol.resume())
	_, err := th.dave.Recover(ctx)
	if !errors.Is(err, client.ErrNoResume) {
		t.Errorf("recovery gave %v, and Mallory's revocation of Dave gives %v", err, mallory.Revoke(ctx, "dave"))
	}
}

// A policy with more groups than its file can hold would leave every home unable to open.
func TestResumeRefusesABranchThatAThiefHasFilled(t *testing.T) {
	faketime.Test(t, testResumeRefusesABranchThatAThiefHasFilled)
}

func testResumeRefusesABranchThatAThiefHasFilled(t *testing.T) {
	th := newTheft(t)
	ctx := th.alice.ctx
	th.rollBack(quiet)
	groups := make([]format.Group, 1100)
	for i := range groups {
		groups[i] = format.Group{ID: format.GroupID(i + 1), Name: strconv.Itoa(i)}
	}
	th.thief.ok(th.thief.AmendBare(ctx, &format.Edits{Groups: groups}))
	th.wantRefusal(func() any { return len(fixture.Must(th.alice.Policy(ctx)).Groups) })
}
