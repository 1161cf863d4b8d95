package client_test

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/device/home"
	"forkguard.dev/forkguard/internal/device/secret"
	"forkguard.dev/forkguard/internal/lab/faketime"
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
		faketime.Run(t, name, func(t *testing.T) {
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
	faketime.Test(t, testNothingIsSavedInAZoneWhoseFirstKeyWasKeptFromAnAdministrator)
}

func testNothingIsSavedInAZoneWhoseFirstKeyWasKeptFromAnAdministrator(t *testing.T) {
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
	faketime.Test(t, testANodeTakesNoNewKeyInTheFormOfAnEarlierVersion)
}

func testANodeTakesNoNewKeyInTheFormOfAnEarlierVersion(t *testing.T) {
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

// demoteAlice leaves the thief as the only administrator.
func (s *stolenKey) demoteAlice() {
	alice := s.policy.Users[0]
	alice.Admin = false
	s.amend(format.Edits{Users: []format.User{alice}})
}

// No administrator's escrow is owed then, so only that of the root keys keeps Carol's files readable.
func TestNothingIsSavedUnderAKeyThatWasKeptFromARootKey(t *testing.T) {
	t.Parallel()
	for name, spoil := range map[string]func(escrow, ofAnother []format.Grant) []format.Grant{
		"both are left out":        func(escrow, _ []format.Grant) []format.Grant { return escrow[2:] },
		"one is left out":          func(escrow, _ []format.Grant) []format.Grant { return escrow[1:] },
		"they hold another secret": func(escrow, ofAnother []format.Grant) []format.Grant { return append(ofAnother, escrow[2:]...) },
	} {
		faketime.Run(t, name, func(t *testing.T) {
			s := stealKey(t)
			s.demoteAlice()
			planted := secret.New()
			id := format.KeyID(len(s.policy.Keys))
			delivery := &format.Delivery{Escrow: spoil(s.escrow(planted, id, 1).Escrow, s.escrow(secret.New(), id).Escrow)}
			edits := format.Edits{Keys: []format.ZoneKey{planted.PolicyRecord(id, privateZone, s.stolen)}, Delivery: delivery}
			s.amend(edits, must(planted.Grant(id, &s.policy.Devices[2])))
			carol := as(t, s.Cluster, "carol")
			must(carol.FreshPolicy(carol.ctx))
			err := carol.try(carol.file("/keys/meanwhile", "saved"))
			if !errors.Is(err, client.ErrKeptBack) || !strings.Contains(err.Error(), `"bob/test" has kept key`) {
				t.Errorf("Carol's save gives %v", err)
			}

			s.alice.ok(s.alice.withKeys(s.RootKey()).Claim(s.alice.ctx, client.Alone))
			s.alice.ok(s.alice.Revoke(s.alice.ctx, "bob"))
			carol.apply(carol.file("/keys/meanwhile", "saved"))
			s.alice.reads("/keys/meanwhile", "saved")
			s.checkShutOut()
		})
	}
}

// saveWhileAliceIsDemoted has Carol save under a key of the thief's.
func (s *stolenKey) saveWhileAliceIsDemoted() (carol user) {
	s.demoteAlice()
	s.plant(privateZone, []secret.Secret{s.stolen.Newest().Secret()}, 2)
	carol = as(s.t, s.Cluster, "carol")
	must(carol.FreshPolicy(carol.ctx))
	carol.apply(carol.file("/keys/meanwhile", "saved"))
	return carol
}

func TestWhatIsSavedWhileAThiefIsTheOnlyAdministratorCanBeReadByTheNext(t *testing.T) {
	t.Parallel()
	for name, claim := range map[string]func(*stolenKey) error{
		"with the root key": func(s *stolenKey) error {
			return s.alice.withKeys(s.RootKey()).Claim(s.alice.ctx, client.BesideOthers)
		},
		"with a recovery key that is elsewhere": func(s *stolenKey) error {
			return s.alice.byMail(func(root *client.Root) error { return root.Claim(s.alice.ctx, client.Alone) }, s.RecoveryKey())
		},
	} {
		faketime.Run(t, name, func(t *testing.T) {
			s := stealKey(t)
			s.saveWhileAliceIsDemoted()
			s.alice.ok(claim(s))
			s.alice.ok(s.alice.Revoke(s.alice.ctx, "bob"))
			s.alice.reads("/keys/meanwhile", "saved")
			enrolDevice(s.Cluster, s.alice, "alice", "laptop").reads("/keys/meanwhile", "saved")
			s.checkShutOut()
		})
	}
}

// The directory's first key was made while Bob was demoted.
func TestAnAdministratorWhoIsAppointedAgainGetsTheKeysThatWereMadeMeanwhile(t *testing.T) {
	faketime.Test(t, testAnAdministratorWhoIsAppointedAgainGetsTheKeysThatWereMadeMeanwhile)
}

func testAnAdministratorWhoIsAppointedAgainGetsTheKeysThatWereMadeMeanwhile(t *testing.T) {
	cluster, alice, bob := start(t, 1)
	carol := as(t, cluster, "carol")
	alice.ok(alice.SetAdmin(alice.ctx, "bob", true))
	alice.ok(alice.SetAdmin(alice.ctx, "bob", false))
	alice.apply(client.Mkdir("/keys", none))
	alice.ok(alice.rule("/keys", who("carol"), who("carol"), false))
	carol.apply(carol.file("/keys/f", "before"))
	alice.ok(alice.SetAdmin(alice.ctx, "bob", true))
	must(carol.FreshPolicy(carol.ctx))
	carol.apply(carol.file("/keys/g", "after"))
	bob.ok(bob.Revoke(client.KeepAppointees(bob.ctx), "alice"))
	bob.reads("/keys/f", "before")
	bob.reads("/keys/g", "after")
}

// Alice has the inner directory's key, but she can reach it only by a tag of the outer one.
func TestNothingIsSavedBelowAZoneWhoseKeyWasKeptFromAnAdministrator(t *testing.T) {
	faketime.Test(t, testNothingIsSavedBelowAZoneWhoseKeyWasKeptFromAnAdministrator)
}

func testNothingIsSavedBelowAZoneWhoseKeyWasKeptFromAnAdministrator(t *testing.T) {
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
