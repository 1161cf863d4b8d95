package client_test

import (
	"context"
	"errors"
	"slices"
	"strings"
	"testing"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/format"
	"forkguard.dev/forkguard/internal/state"
)

// No listing shows a place in a group or a rule whose ID has yet to be given out.
func TestANewGroupOrUserInheritsNothingThatAThiefPlanted(t *testing.T) {
	s := stealKey(t)
	alice := s.alice
	accomplice := enrolDevice(s.Cluster, alice, "mallory", "mallory")
	policy := must(s.thief.FreshPolicy(s.thief.ctx))
	nextGroup := format.GroupID(len(policy.Groups))
	nextUser := format.UserID(len(policy.Users))
	mallory := policy.Users[nextUser-1]
	mallory.Groups = []format.GroupID{nextGroup}
	rule := policy.Rules[privateZone]
	rule.Readers = &format.Set{Users: append(slices.Clone(rule.Readers.Users), nextUser), Groups: []format.GroupID{nextGroup + 1}}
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
		t.Run(name, func(t *testing.T) {
			s := stealKey(t)
			alice := s.alice
			planted := enrolDevice(s.Cluster, s.thief, "carol", "planted")
			dave := enrolDevice(s.Cluster, alice, "dave", "dave")
			s.thief.ok(s.thief.SetAdmin(s.thief.ctx, "dave", true))
			// This must not make Alice one of his appointees.
			s.thief.ok(s.thief.EditPolicy(s.thief.ctx, func(p *state.Policy) { p.Users[0].Admin = false }))
			s.thief.ok(s.thief.SetAdmin(s.thief.ctx, "alice", true))

			err := dismiss(alice.ctx, alice)
			if !errors.Is(err, client.ErrAppointees) || !strings.HasSuffix(err.Error(), ": device carol/planted, administrator dave") {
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

func TestANewLaptopDoubtsAllThatTheOldOneDidAndNothingOfItsOwn(t *testing.T) {
	cluster, old, _ := start(t, 1)
	laptop := enrolDevice(cluster, old, "alice", "laptop")
	enrolDevice(cluster, laptop, "dave", "dave")
	enrolDevice(cluster, old, "carol", "planted")
	err := laptop.Revoke(laptop.ctx, "alice", "test")
	if !errors.Is(err, client.ErrAppointees) || !strings.HasSuffix(err.Error(), ": device bob/test, device carol/test, device carol/planted") {
		t.Errorf("the revocation gives %v", err)
	}
	laptop.ok(laptop.Revoke(laptop.ctx, "carol"))
	laptop.ok(laptop.Revoke(laptop.ctx, "bob"))
	laptop.ok(laptop.Revoke(laptop.ctx, "alice", "test"))
}

// The thief has a copy of the key, and its owner still uses it to give the revoking device its rights.
func TestADeviceThatAThiefEnrolledBeforeTheRevokingOneOpensNothing(t *testing.T) {
	t.Parallel()
	for _, how := range []string{"enrolled", "appointed"} {
		t.Run(how, func(t *testing.T) {
			cluster, old, heir := start(t, 1)
			planted := enrolDevice(cluster, old, "carol", "planted")
			if how == "enrolled" {
				heir = enrolDevice(cluster, old, "alice", "laptop")
			} else {
				old.ok(old.SetAdmin(old.ctx, "bob", true))
			}
			err := heir.Revoke(heir.ctx, "alice", "test")
			if !errors.Is(err, client.ErrAppointees) || !strings.HasSuffix(err.Error(), "device carol/planted") {
				t.Errorf("the revocation gives %v", err)
			}

			heir.ok(heir.Revoke(client.RevokeAppointees(heir.ctx), "alice", "test"))
			heir.apply(heir.file("/new", "the new release key"))
			if data, _, err := planted.ReadFile(planted.ctx, "/new"); err == nil {
				t.Errorf("the thief reads %q", data)
			}
		})
	}
}

// Bob steps down because he fears that his key was copied.
func TestAKeyThatGivesUpItsOwnRightsNamesItsAppointees(t *testing.T) {
	s := stealKey(t)
	bob := s.thief
	enrolDevice(s.Cluster, bob, "carol", "planted")
	err := bob.SetAdmin(bob.ctx, "bob", false)
	if !errors.Is(err, client.ErrAppointees) || !strings.HasSuffix(err.Error(), ": device carol/planted") {
		t.Errorf("the demotion gives %v", err)
	}
}

func TestAThiefHidesNoAppointeeByAppointingEverybodyForAMoment(t *testing.T) {
	s := stealKey(t)
	dave := enrolDevice(s.Cluster, s.alice, "dave", "dave")
	enrolDevice(s.Cluster, s.thief, "carol", "planted")
	for _, isAdmin := range []bool{true, false} {
		s.thief.ok(s.thief.EditPolicy(s.thief.ctx, func(p *state.Policy) { p.Users[3].Admin = isAdmin }))
	}
	s.alice.ok(s.alice.SetAdmin(s.alice.ctx, "dave", true))
	err := dave.Revoke(dave.ctx, "bob")
	if !errors.Is(err, client.ErrAppointees) || !strings.HasSuffix(err.Error(), ": device carol/planted") {
		t.Errorf("the revocation gives %v", err)
	}
}
