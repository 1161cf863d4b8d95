package client_test

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/state"
	"forkguard.dev/forkguard/internal/device/home"
	"forkguard.dev/forkguard/internal/device/secret"
	"forkguard.dev/forkguard/internal/lab/openbug"
	"forkguard.dev/forkguard/internal/rpc/wire"
)

// Carol's save must be refused, and say why, or else stay readable to her and to Alice.
func TestAnAdministratorReadsWhatWasSavedUnderAKeyThatAThiefKeptFromHer(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		escrow  func(s *stolenKey, planted secret.Secret, id format.KeyID) *format.Delivery
		isSaved bool
	}{
		"no escrow": {escrow: func(*stolenKey, secret.Secret, format.KeyID) *format.Delivery { return nil }},
		"an escrow for the thief alone": {escrow: func(s *stolenKey, planted secret.Secret, id format.KeyID) *format.Delivery {
			return s.escrow(planted, id, 1)
		}},
		"an escrow of another secret": {escrow: func(s *stolenKey, planted secret.Secret, id format.KeyID) *format.Delivery {
			return &format.Delivery{Escrow: append(s.escrow(secret.New(), id, 0).Escrow, s.escrow(planted, id, 1).Escrow...)}
		}},
		"a true escrow behind a false one": {isSaved: true, escrow: func(s *stolenKey, planted secret.Secret, id format.KeyID) *format.Delivery {
			return &format.Delivery{Escrow: append(s.escrow(secret.New(), id, 0).Escrow, s.escrow(planted, id, 0, 1).Escrow...)}
		}},
	} {
		t.Run(name, func(t *testing.T) {
			s := stealKey(t)
			planted := secret.New()
			id := format.KeyID(len(s.policy.Keys))
			edits := format.Edits{Keys: []format.ZoneKey{planted.PolicyRecord(id, privateZone, s.stolen)}, Delivery: c.escrow(s, planted, id)}
			s.amend(edits, must(planted.Grant(id, &s.policy.Devices[2])))
			carol := as(t, s.Cluster, "carol")
			must(carol.FreshPolicy(carol.ctx))
			err := carol.try(carol.file("/keys/meanwhile", "saved"))
			isRefused := errors.Is(err, client.ErrPermission) && strings.Contains(err.Error(), `"bob/test" has kept key`)
			if c.isSaved && err != nil || !c.isSaved && !isRefused {
				t.Errorf("Carol's save gives %v", err)
			}
			carol.reads("/keys/old", "the old release key")

			s.alice.ok(s.alice.Revoke(s.alice.ctx, "bob"))
			if err != nil {
				carol.apply(carol.file("/keys/meanwhile", "saved"))
			}
			carol.reads("/keys/meanwhile", "saved")
			enrolDevice(s.Cluster, s.alice, "alice", "laptop").reads("/keys/meanwhile", "saved")
			s.checkShutOut()
		})
	}
}

// Alice's own next key does not help, as she cannot compute the zone's tags.
func TestNothingIsSavedInAZoneWhoseFirstKeyWasKeptFromAnAdministrator(t *testing.T) {
	s := stealKey(t)
	s.thief.apply(client.Mkdir("/trap", none))
	everyone := format.UserSet{Everyone: true}
	rule := format.Rule{ID: privateZone + 1, Path: must(s.thief.TagsOf(s.thief.ctx, "/trap")), Readers: &everyone, Writers: everyone}
	planted := secret.New()
	id := format.KeyID(len(s.policy.Keys))
	edits := format.Edits{Rules: []format.Rule{rule}, Keys: []format.ZoneKey{planted.PolicyRecord(id, rule.ID, nil)}}
	s.amend(edits, must(planted.Grant(id, &s.policy.Devices[2])))
	s.alice.ok(s.alice.Revoke(s.alice.ctx, "bob"))
	carol := as(t, s.Cluster, "carol")
	must(carol.FreshPolicy(carol.ctx))
	carol.is(carol.try(carol.file("/trap/f", "saved")), client.ErrPermission)

	s.alice.ok(s.alice.RemoveRule(s.alice.ctx, "/trap"))
	carol.apply(carol.file("/trap/f", "saved"))
	s.alice.reads("/trap/f", "saved")
}

// Writers trust the keys of earlier versions, which made no escrow.
func TestANodeTakesNoNewKeyInTheFormOfAnEarlierVersion(t *testing.T) {
	cluster, alice, _ := start(t, 1)
	alice.ok(alice.SetAdmin(alice.ctx, "carol", true))
	p := must(alice.FreshPolicy(alice.ctx))
	key := must(home.Dir(cluster.Home("carol")).Key(nil))
	amendment := &format.Amendment{Number: p.Number + 1, Prev: p.Hash, Signer: 2}
	amendment.Keys = []format.ZoneKey{secret.New().PolicyRecord(format.KeyID(len(p.Keys)), 0, nil)}
	amendment.Signature = key.Sign(amendment.Claim(p.FS))
	head := format.Head(alice.Status().Head)
	structure := format.Structure{Device: 2, View: head, Op: format.OpAmend, Counter: 1, Amendment: amendment}
	structure.Signature = key.Sign(format.StructureClaim(p.FS, structure.Hash()))
	conn := alice.dialAs(key, must(alice.Policy(alice.ctx)).Nodes[0], wire.Session)
	alice.ok(conn.Send(wire.KindHello, &wire.Hello{FS: p.FS, Head: head, Accepted: head.Size, VectorSize: 1}))
	alice.ok(conn.Send(wire.KindRequest, &wire.Request{Structure: structure}))

	alice.until("the amendment is ordered", func() bool {
		return slices.ContainsFunc(must(alice.Records(alice.ctx)), func(n format.Counted) bool { return n.Structure.Device == 2 })
	})
	if must(alice.FreshPolicy(alice.ctx)).Number != p.Number {
		t.Error("the amendment has applied")
	}
}

// setAlice has the thief change only whether Alice is an administrator.
func (s *stolenKey) setAlice(isAdmin bool) {
	alice := s.policy.Users[0]
	alice.Admin = isAdmin
	s.amend(format.Edits{Users: []format.User{alice}})
}

func TestAThiefWhoDemotesEveryOtherAdministratorForAWhileLosesNobodysFile(t *testing.T) {
	t.Parallel()
	for _, when := range []string{"before the appointment", "with the appointment"} {
		t.Run(when, func(t *testing.T) {
			s := stealKey(t)
			carol := as(t, s.Cluster, "carol")
			carol.WaitForAppointments(0)
			s.setAlice(false)
			planted := secret.New()
			id := format.KeyID(len(s.policy.Keys))
			edits := format.Edits{Keys: []format.ZoneKey{planted.PolicyRecord(id, privateZone, s.stolen)}, Delivery: s.escrow(planted, id, 1)}
			grant := must(planted.Grant(id, &s.policy.Devices[2]))
			if when == "with the appointment" {
				edits.Users = []format.User{{ID: 0, Name: "alice", Admin: true}}
				s.amend(edits, grant)
			} else {
				s.amend(edits, grant)
				must(carol.FreshPolicy(carol.ctx))
				carol.apply(carol.file("/keys/scratch", ""), client.Remove("/keys/scratch")) // so she has found the key good once
				s.setAlice(true)
			}
			must(carol.FreshPolicy(carol.ctx))
			err := carol.try(carol.file("/keys/meanwhile", "saved"))
			if !errors.Is(err, client.ErrKeptBack) || !strings.Contains(err.Error(), `"bob/test" made key`) {
				t.Errorf("Carol's save gives %v", err)
			}

			s.alice.ok(s.alice.Revoke(s.alice.ctx, "bob"))
			carol.apply(carol.file("/keys/meanwhile", "saved"))
			s.alice.reads("/keys/meanwhile", "saved")
			s.checkShutOut()
		})
	}
}

// The directory's first key was made while Bob was demoted, too.
func TestASaveWaitsForAnInterruptedAppointmentToBeRepeated(t *testing.T) {
	cluster, alice, bob := start(t, 1)
	carol := as(t, cluster, "carol")
	alice.ok(alice.SetAdmin(alice.ctx, "bob", true))
	alice.ok(alice.SetAdmin(alice.ctx, "bob", false))
	alice.apply(client.Mkdir("/keys", none))
	alice.ok(alice.rule("/keys", who("carol"), who("carol"), false))
	alice.ok(alice.EditPolicy(alice.ctx, func(p *state.Policy) { p.Users[1].Admin = true }))
	must(carol.FreshPolicy(carol.ctx))
	change := carol.file("/keys/f", "saved")
	carol.WaitForAppointments(0)
	carol.is(carol.try(change), client.ErrKeptBack)

	carol.WaitForAppointments(time.Hour)
	saved := make(chan error)
	go func() { saved <- carol.try(change) }()
	alice.ok(alice.SetAdmin(alice.ctx, "bob", true))
	carol.ok(<-saved)
	bob.reads("/keys/f", "saved")

	enrolDevice(cluster, alice, "bob", "laptop")
	must(carol.FreshPolicy(carol.ctx))
	carol.apply(carol.file("/keys/g", "saved"))
}

// saveWhileAliceIsDemoted has Carol save under the thief's key, who then appoints Alice again and is revoked.
func (s *stolenKey) saveWhileAliceIsDemoted() (carol user) {
	s.setAlice(false)
	s.plant(privateZone, []secret.Secret{s.stolen.Newest().Secret()}, 2)
	carol = as(s.t, s.Cluster, "carol")
	must(carol.FreshPolicy(carol.ctx))
	carol.apply(carol.file("/keys/meanwhile", "saved"))
	s.setAlice(true)
	s.alice.ok(s.alice.Revoke(s.alice.ctx, "bob"))
	return carol
}

func TestWhatIsSavedWhileAThiefIsTheOnlyAdministratorCanBeReadByTheNext(t *testing.T) {
	openbug.Expect(t)
	s := stealKey(t)
	s.saveWhileAliceIsDemoted()
	if _, _, err := s.alice.ReadFile(s.alice.ctx, "/keys/meanwhile"); err != nil {
		openbug.Shown(t, "only its writer's device has the key: %v", err)
	}
}

func TestAWriterWhoIsAppointedPassesOnAKeyThatAThiefKeptBack(t *testing.T) {
	s := stealKey(t)
	carol := s.saveWhileAliceIsDemoted()
	carol.reads("/keys/meanwhile", "saved")
	s.alice.ok(s.alice.SetAdmin(s.alice.ctx, "carol", true))
	carol.ok(carol.Revoke(client.KeepAppointees(carol.ctx), "bob"))
	s.alice.reads("/keys/meanwhile", "saved")
}

// Alice has the inner directory's key, but she can reach it only by a tag of the outer one.
func TestNothingIsSavedBelowAZoneWhoseKeyWasKeptFromAnAdministrator(t *testing.T) {
	s := stealKey(t)
	s.thief.apply(client.Mkdir("/trap", none))
	everyone := format.UserSet{Everyone: true}
	outer := format.Rule{ID: privateZone + 1, Path: must(s.thief.TagsOf(s.thief.ctx, "/trap")), Readers: &everyone, Writers: everyone}
	hidden := secret.New()
	id := format.KeyID(len(s.policy.Keys))
	edits := format.Edits{Rules: []format.Rule{outer}, Keys: []format.ZoneKey{hidden.PolicyRecord(id, outer.ID, nil)}}
	s.amend(edits, must(hidden.Grant(id, &s.policy.Devices[1])), must(hidden.Grant(id, &s.policy.Devices[2])))
	must(s.thief.FreshPolicy(s.thief.ctx))
	inner := format.Rule{ID: outer.ID + 1, Path: must(s.thief.TagsOf(s.thief.ctx, "/trap/inner")), Readers: &everyone, Writers: everyone}
	must(s.thief.SaveAsIs(s.thief.ctx, format.Change{Action: format.MakeDir, Path: inner.Path}))
	shown := secret.New()
	edits = format.Edits{Rules: []format.Rule{inner}, Keys: []format.ZoneKey{shown.PolicyRecord(id+1, inner.ID, nil)}, Delivery: s.escrow(shown, id+1, 0, 1)}
	s.amend(edits, must(shown.Grant(id+1, &s.policy.Devices[2])))

	carol := as(t, s.Cluster, "carol")
	must(carol.FreshPolicy(carol.ctx))
	carol.is(carol.try(carol.file("/trap/inner/f", "saved")), client.ErrKeptBack)
	carol.is(carol.MayWrite(carol.ctx, "/trap/inner/f"), client.ErrKeptBack)

	s.alice.ok(s.alice.Revoke(s.alice.ctx, "bob"))
	must(carol.FreshPolicy(carol.ctx))
	carol.is(carol.try(carol.file("/trap/inner/f", "saved")), client.ErrKeptBack)
}
