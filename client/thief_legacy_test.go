package client_test

import (
	"context"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/state"
	"forkguard.dev/forkguard/internal/lab/faketime"
	"forkguard.dev/forkguard/internal/lab/inproc"
)

// appointeesIn returns whom an ErrAppointees names, without the numbers of the changes.
func appointeesIn(err error) string {
	if !errors.Is(err, client.ErrAppointees) {
		return ""
	}
	_, names, _ := strings.Cut(err.Error(), client.ErrAppointees.Error()+": ")
	return regexp.MustCompile(` \(change \d+\)`).ReplaceAllString(names, "")
}

// No listing shows a place in a group or a rule whose ID has yet to be given out.
func TestANewGroupOrUserInheritsNothingThatAThiefPlanted(t *testing.T) {
	faketime.Test(t, testANewGroupOrUserInheritsNothingThatAThiefPlanted)
}

func testANewGroupOrUserInheritsNothingThatAThiefPlanted(t *testing.T) {
	s := stealKey(t)
	alice := s.alice
	accomplice := enrolDevice(s.Cluster, alice, "mallory", "mallory")
	policy := must(s.thief.FreshPolicy(s.thief.ctx))
	nextGroup := format.GroupID(len(policy.Groups))
	nextUser := format.UserID(len(policy.Users))
	mallory := policy.Users[nextUser-1]
	mallory.Groups = []format.GroupID{nextGroup}
	rule := policy.Rules[privateZone]
	rule.Readers = &format.UserSet{Users: append(slices.Clone(rule.Readers.Users), nextUser), Groups: []format.GroupID{nextGroup + 1}}
	s.amend(format.Edits{Users: []format.User{mallory}, Rules: []format.Rule{rule}})
	alice.ok(alice.Revoke(alice.ctx, "bob"))

	alice.ok(alice.AddToGroup(alice.ctx, "release", "carol"))
	alice.apply(client.Mkdir("/release", none))
	alice.ok(alice.rule("/release", who("@release"), who("alice"), false))
	alice.apply(alice.file("/release/key", "secret"))
	alice.ok(alice.AddToGroup(alice.ctx, "guests", "mallory"))
	newcomer := enrolDevice(s.Cluster, alice, "dave", "dave")
	wantRefused := func(who string, reader user, path string) {
		if data, _, err := reader.ReadFile(reader.ctx, path); !errors.Is(err, client.ErrPermission) {
			t.Errorf("%s reads %q in %s: %v", who, data, path, err)
		}
	}
	wantRefused("the accomplice", accomplice, "/release/key")
	wantRefused("a new group's member", accomplice, "/keys/old")
	wantRefused("a new user", newcomer, "/keys/old")
	as(t, s.Cluster, "carol").reads("/release/key", "secret")
}

func TestARevokedDevicesAppointeesAreListed(t *testing.T) {
	faketime.Test(t, testARevokedDevicesAppointeesAreListed)
}

func testARevokedDevicesAppointeesAreListed(t *testing.T) {
	s := stealKey(t)
	alice := s.alice
	planted := enrolDevice(s.Cluster, s.thief, "alice", "planted")
	enrolDevice(s.Cluster, planted, "eve", "eve")
	enrolDevice(s.Cluster, s.thief, "frank", "frank")
	enrolDevice(s.Cluster, alice, "dave", "dave")
	s.thief.ok(s.thief.SetAdmin(s.thief.ctx, "carol", true))
	alice.ok(alice.Revoke(alice.ctx, "frank"))
	alice.ok(alice.Revoke(client.KeepAppointees(alice.ctx), "bob"))
	want := []string{"device alice/planted", "device eve/eve", "administrator carol"}
	if got := must(alice.Appointees(alice.ctx, "bob")); !slices.Equal(got, want) {
		t.Errorf("got %q, want %q", got, want)
	}
}

func TestADeviceThatAThiefEnrolledOpensNothingAfterHisRevocation(t *testing.T) {
	t.Parallel()
	for name, dismiss := range map[string]func(context.Context, user) error{
		"revoked": func(ctx context.Context, alice user) error { return alice.Revoke(ctx, "bob") },
		"demoted": func(ctx context.Context, alice user) error { return alice.SetAdmin(ctx, "bob", false) },
	} {
		faketime.Run(t, name, func(t *testing.T) {
			s := stealKey(t)
			alice := s.alice
			planted := enrolDevice(s.Cluster, s.thief, "carol", "planted")
			dave := enrolDevice(s.Cluster, alice, "dave", "dave")
			s.thief.ok(s.thief.SetAdmin(s.thief.ctx, "dave", true))
			// This must not make Alice one of his appointees, who would trust what he did before.
			s.thief.ok(s.thief.EditPolicy(s.thief.ctx, func(p *state.Policy) { p.Users[0].Admin = false }))
			s.thief.ok(s.thief.SetAdmin(s.thief.ctx, "alice", true))

			err := dismiss(alice.ctx, alice)
			if appointeesIn(err) != "device carol/planted, administrator dave" {
				t.Errorf("with appointees in the way, it gives %v", err)
			}
			if must(alice.FreshPolicy(alice.ctx)).Administers(1) {
				t.Error("the stolen key has kept its rights meanwhile")
			}

			alice.ok(dismiss(client.RevokeAppointees(alice.ctx), alice))
			s.checkShutOut()
			for _, appointee := range []user{planted, dave} {
				if data, _, err := appointee.ReadFile(appointee.ctx, "/keys/new"); err == nil {
					t.Errorf("the thief reads %q", data)
				}
			}
		})
	}
}

func TestARevocationDoubtsNoColleagueWhoWasEnrolledBeforeTheTheft(t *testing.T) {
	faketime.Test(t, testARevocationDoubtsNoColleagueWhoWasEnrolledBeforeTheTheft)
}

func testARevocationDoubtsNoColleagueWhoWasEnrolledBeforeTheTheft(t *testing.T) {
	cluster, old, _ := start(t, 1)
	laptop := enrolDevice(cluster, old, "alice", "laptop")
	since := must(laptop.Policy(laptop.ctx)).Number
	enrolDevice(cluster, laptop, "dave", "dave")
	enrolDevice(cluster, old, "carol", "planted")
	err := laptop.RevokeStolen(laptop.ctx, since, "alice", "test")
	if appointeesIn(err) != "device carol/planted" {
		t.Errorf("the revocation gives %v", err)
	}
	laptop.ok(laptop.Revoke(laptop.ctx, "carol", "planted"))
	laptop.ok(laptop.RevokeStolen(laptop.ctx, since, "alice", "test"))
	laptop.is(laptop.RevokeStolen(laptop.ctx, 1000, "alice", "test"), client.ErrInvalid)
}

// The thief has a copy of the key, and its owner still uses it to enrol her new laptop.
func TestADeviceThatAThiefEnrolledBeforeTheRevokingOneOpensNothing(t *testing.T) {
	faketime.Test(t, testADeviceThatAThiefEnrolledBeforeTheRevokingOneOpensNothing)
}

func testADeviceThatAThiefEnrolledBeforeTheRevokingOneOpensNothing(t *testing.T) {
	cluster, old, bob := start(t, 1)
	planted := enrolDevice(cluster, old, "carol", "planted")
	since := must(old.Policy(old.ctx)).Number
	laptop := enrolDevice(cluster, old, "alice", "laptop")
	err := laptop.Revoke(laptop.ctx, "alice", "test")
	if !errors.Is(err, client.ErrAppointees) || !strings.Contains(err.Error(), fmt.Sprintf("device carol/planted (change %d)", since)) {
		t.Fatalf("the revocation gives %v", err)
	}
	laptop.ok(laptop.RevokeStolen(client.RevokeAppointees(laptop.ctx), since, "alice", "test"))
	laptop.apply(laptop.file("/new", "the new release key"))
	if data, _, err := planted.ReadFile(planted.ctx, "/new"); err == nil {
		t.Errorf("the thief reads %q", data)
	}
	bob.reads("/new", "the new release key")
}

// As above, but the thief has kept an administrator's rights for himself.
func TestAnAdministratorThatAThiefLeftBeforeTheRevokingOneOpensNothing(t *testing.T) {
	t.Parallel()
	for owner, named := range map[string]string{
		"alice": "device bob/test, device alice/planted, device bob/extra",
		"carol": "device bob/test, device carol/planted, device bob/extra, administrator carol",
	} {
		faketime.Run(t, owner, func(t *testing.T) {
			cluster, old, bob := start(t, 1)
			old.ok(old.Revoke(old.ctx, "carol"))
			planted := enrolDevice(cluster, old, owner, "planted")
			since := must(old.Policy(old.ctx)).Number
			old.ok(old.SetAdmin(old.ctx, owner, true))
			extra := enrolDevice(cluster, planted, "bob", "extra")
			laptop := enrolDevice(cluster, old, "alice", "laptop")
			err := laptop.Revoke(laptop.ctx, "alice", "test")
			if appointeesIn(err) != named {
				t.Errorf("the revocation gives %v", err)
			}

			laptop.ok(laptop.RevokeStolen(client.RevokeAppointees(laptop.ctx), since, "alice", "test"))
			laptop.apply(laptop.file("/new", "the new release key"))
			for _, thief := range []user{planted, extra} {
				if data, _, err := thief.ReadFile(thief.ctx, "/new"); err == nil {
					t.Errorf("the thief reads %q", data)
				}
			}
			_, _, err = bob.ReadFile(bob.ctx, "/new")
			bob.ok(err)
		})
	}
}

// Bob steps down because he fears that his key was copied.
func TestAKeyThatGivesUpItsOwnRightsNamesItsAppointees(t *testing.T) {
	faketime.Test(t, testAKeyThatGivesUpItsOwnRightsNamesItsAppointees)
}

func testAKeyThatGivesUpItsOwnRightsNamesItsAppointees(t *testing.T) {
	s := stealKey(t)
	bob := s.thief
	enrolDevice(s.Cluster, bob, "carol", "planted")
	err := bob.SetAdmin(bob.ctx, "bob", false)
	if appointeesIn(err) != "device carol/planted" {
		t.Errorf("the demotion gives %v", err)
	}
}

// Dave owes his rights to Alice, so nothing that the thief's key did is trusted on his account.
func TestAThiefHidesNoAppointeeByAppointingEverybodyForAMoment(t *testing.T) {
	faketime.Test(t, testAThiefHidesNoAppointeeByAppointingEverybodyForAMoment)
}

func testAThiefHidesNoAppointeeByAppointingEverybodyForAMoment(t *testing.T) {
	s := stealKey(t)
	dave := enrolDevice(s.Cluster, s.alice, "dave", "dave")
	enrolDevice(s.Cluster, s.thief, "carol", "planted")
	s.thief.ok(s.thief.SetAdmin(s.thief.ctx, "dave", true))
	s.thief.ok(s.thief.EditPolicy(s.thief.ctx, func(p *state.Policy) { p.Users[3].Admin = false }))
	s.alice.ok(s.alice.SetAdmin(s.alice.ctx, "dave", true))
	err := dave.Revoke(dave.ctx, "bob")
	if appointeesIn(err) != "device carol/planted" {
		t.Errorf("the revocation gives %v", err)
	}
}

// The thief has a copy of Alice's key, and has done all this before Bob gets his rights.
func TestAThiefHidesNoAdministratorsDeviceBehindAnotherDevice(t *testing.T) {
	t.Parallel()
	for name, plant := range map[string]func(*inproc.Cluster, user) user{
		"a user whom he appointed for a moment enrols it": func(cluster *inproc.Cluster, old user) user {
			proxy := enrolDevice(cluster, old, "carol", "proxy")
			old.ok(old.SetAdmin(old.ctx, "carol", true))
			planted := enrolDevice(cluster, proxy, "alice", "planted")
			old.ok(old.SetAdmin(client.KeepAppointees(old.ctx), "carol", false))
			old.ok(old.SetAdmin(old.ctx, "bob", true))
			return planted
		},
		"it appoints the one who revokes": func(cluster *inproc.Cluster, old user) user {
			planted := enrolDevice(cluster, old, "alice", "planted")
			planted.ok(planted.SetAdmin(planted.ctx, "bob", true))
			return planted
		},
	} {
		faketime.Run(t, name, func(t *testing.T) {
			cluster, old, bob := start(t, 1)
			planted := plant(cluster, old)
			err := bob.Revoke(bob.ctx, "alice", "test")
			if !strings.HasSuffix(appointeesIn(err), "device alice/planted") {
				t.Errorf("the revocation gives %v", err)
			}
			bob.ok(bob.Revoke(client.RevokeAppointees(bob.ctx), "alice", "test"))
			if planted.SetAdmin(planted.ctx, "carol", true) == nil {
				t.Error("the thief still administers")
			}
		})
	}
}
