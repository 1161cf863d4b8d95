package client_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/state"
	"forkguard.dev/forkguard/internal/device/keyfile"
	"forkguard.dev/forkguard/internal/device/secret"
	"forkguard.dev/forkguard/internal/lab/faketime"
	"forkguard.dev/forkguard/internal/lab/inproc"
)

// A stolenKey is a file system with a directory that is private to Carol, in which a
// thief has the key of Bob, who is an administrator.
type stolenKey struct {
	*inproc.Cluster
	t            *testing.T
	alice, thief user
	policy       *state.Policy // as the thief last saw it
	stolen       *secret.Zone
}

const privateZone format.RuleID = 1

func stealKey(t *testing.T) *stolenKey {
	cluster, alice, thief := start(t, 1)
	return newStolenKey(cluster, alice, thief, func() { alice.ok(alice.SetAdmin(alice.ctx, "bob", true)) })
}

func newStolenKey(cluster *inproc.Cluster, alice, thief user, appoint func()) *stolenKey {
	alice.apply(client.Mkdir("/keys", none))
	alice.ok(alice.rule("/keys", who("carol"), who("alice", "carol"), false))
	alice.apply(alice.file("/keys/old", "the old release key"))
	appoint()
	policy := must(thief.FreshPolicy(thief.ctx))
	return &stolenKey{cluster, alice.t, alice, thief, policy, must(thief.Zone(thief.ctx, "/keys/old"))}
}

// amend does not wait for the thief's answer, as a device that has revoked itself may get none.
func (s *stolenKey) amend(edits format.Edits, grants ...format.Grant) {
	before := must(s.thief.FreshPolicy(s.thief.ctx)).Number
	go s.thief.AmendBare(s.thief.ctx, &edits, grants...)
	s.alice.until("the thief has amended", func() bool {
		s.policy = must(s.alice.FreshPolicy(s.alice.ctx))
		return s.policy.Number > before
	})
}

// chartered gives edits a charter, for a thief who has the root key too.
func (s *stolenKey) chartered(edits format.Edits) *format.Edits {
	policy := must(s.thief.FreshPolicy(s.thief.ctx))
	edits.Charter = policy.DraftCharter()
	edits.Charter.Sign(policy.FS, must(keyfile.Root.Read(s.RootKey(), nil)))
	return &edits
}

// plant announces a key that holds some earlier ones. It grants it to some devices, and
// puts it in escrow for those, the thief's own and the root keys.
func (s *stolenKey) plant(zone format.RuleID, earlier []secret.Secret, to ...format.DeviceID) {
	planted := secret.New()
	id := format.KeyID(len(must(s.thief.FreshPolicy(s.thief.ctx)).Keys))
	var grants []format.Grant
	for _, device := range to {
		grants = append(grants, must(planted.Grant(id, &s.policy.Devices[device])))
	}
	delivery := s.escrow(planted, id, append(to, 1)...)
	s.amend(format.Edits{Keys: []format.ZoneKey{planted.AnnounceAfter(id, zone, earlier)}, Delivery: delivery}, grants...)
}

func (s *stolenKey) escrow(planted secret.Secret, id format.KeyID, to ...format.DeviceID) *format.Delivery {
	delivery := &format.Delivery{Escrow: client.EscrowToRoots(planted, id, s.policy.Charter)}
	for _, device := range to {
		wrapped, _ := planted.Escrow(id, &s.policy.Devices[device])
		delivery.Escrow = append(delivery.Escrow, wrapped)
	}
	return delivery
}

// checkShutOut checks that old files can be read, and that the stolen keys open no new one.
func (s *stolenKey) checkShutOut() {
	s.t.Helper()
	alice := s.alice
	alice.reads("/keys/old", "the old release key")
	as(s.t, s.Cluster, "carol").reads("/keys/old", "the old release key")
	alice.apply(alice.file("/keys/new", "the new release key"))
	stored, _, err := alice.Stored(alice.ctx, "/keys/new")
	alice.ok(err)
	wrapped := s.stolen.ParseKey(stored.Secret)
	if _, err := wrapped.Unwrap(&stored); err == nil {
		s.t.Error("the thief can decrypt what was saved afterwards")
	}
}

// forgetKeys opens a client again without the grants that its home had kept.
func forgetKeys(t *testing.T, cluster *inproc.Cluster, name string) user {
	cluster.CloseClient(name)
	if err := os.RemoveAll(filepath.Join(cluster.Home(name), "grants")); err != nil {
		t.Fatal(err)
	}
	return as(t, cluster, name)
}

// enrolDevice has an administrator admit a new home as a device of some user.
func enrolDevice(cluster *inproc.Cluster, by user, owner, name string) user {
	request := must(client.NewDevice(cluster.Home(name), owner, name, nil))
	by.ok(client.Accept(cluster.Home(name), by.Invitation()))
	by.ok(by.Enrol(by.ctx, request))
	return as(by.t, cluster, name)
}

// unusedDevice returns a device whose key nobody uses.
func unusedDevice(id int, owner format.UserID, name string) format.Device {
	key := format.NewPrivateKey([32]byte{9, byte(id), byte(id >> 8)})
	return format.Device{ID: format.DeviceID(id), User: owner, Name: name, Key: key.Public(), WrapKey: secret.NewIdentity(key).Public()}
}

func TestAnUnusableWrapKeyBlocksNoRevocation(t *testing.T) {
	faketime.Test(t, testAnUnusableWrapKeyBlocksNoRevocation)
}

func testAnUnusableWrapKeyBlocksNoRevocation(t *testing.T) {
	s := stealKey(t)
	planted := unusedDevice(len(s.policy.Devices), 2, "planted")
	planted.WrapKey = [32]byte{}
	s.amend(format.Edits{Devices: []format.Device{planted}})
	s.alice.ok(s.alice.Revoke(client.KeepAppointees(s.alice.ctx), "bob"))
	s.checkShutOut()
}

// Without a charter a thief can plant one that is owed an escrow. It must not block the first root keys either.
func TestAnAdministratorsUnusableWrapKeyBlocksNoRevocation(t *testing.T) {
	faketime.Test(t, testAnAdministratorsUnusableWrapKeyBlocksNoRevocation)
}

func testAnAdministratorsUnusableWrapKeyBlocksNoRevocation(t *testing.T) {
	s := stealKeyWithoutCharter(t)
	planted := unusedDevice(len(s.policy.Devices), 0, "planted")
	planted.WrapKey = [32]byte{}
	s.amend(format.Edits{Devices: []format.Device{planted}})
	s.alice.ok(s.alice.Revoke(client.KeepAppointees(s.alice.ctx), "bob"))
	s.alice.ok(s.alice.WithRoot(client.RootKeys{}).Init(s.alice.ctx))
	s.checkShutOut()
}

func TestARevocationPassesOverAKeyThatNobodyWasGranted(t *testing.T) {
	faketime.Test(t, testARevocationPassesOverAKeyThatNobodyWasGranted)
}

func testARevocationPassesOverAKeyThatNobodyWasGranted(t *testing.T) {
	s := stealKey(t)
	s.plant(privateZone, []secret.Secret{s.stolen.Newest().Secret()})
	s.plant(0, nil)
	s.alice = forgetKeys(t, s.Cluster, "alice")
	s.alice.ok(s.alice.Revoke(s.alice.ctx, "bob"))
	s.checkShutOut()
}

func TestARevocationPassesOverAZoneWhoseKeyNobodyWasGranted(t *testing.T) {
	faketime.Test(t, testARevocationPassesOverAZoneWhoseKeyNobodyWasGranted)
}

func testARevocationPassesOverAZoneWhoseKeyNobodyWasGranted(t *testing.T) {
	s := stealKey(t)
	s.thief.apply(client.Mkdir("/dead", none))
	everyone := format.UserSet{Everyone: true}
	rule := format.Rule{ID: privateZone + 1, Path: format.Path{must(s.thief.Zone(s.thief.ctx, "/dead")).Tag("dead")}, Readers: &everyone}
	key := secret.New().PolicyRecord(format.KeyID(len(s.policy.Keys)), rule.ID, nil)
	s.amend(format.Edits{Rules: []format.Rule{rule}, Keys: []format.ZoneKey{key}})
	s.alice.ok(s.alice.Revoke(s.alice.ctx, "bob"))
	s.checkShutOut()
	enrolDevice(s.Cluster, s.alice, "alice", "laptop").reads("/keys/old", "the old release key")
	s.alice.ok(s.alice.RemoveRule(s.alice.ctx, "/dead"))
}

func TestARevocationMendsABrokenChainOfKeys(t *testing.T) {
	t.Parallel()
	for _, holds := range []string{"nothing", "junk", "only the first"} {
		faketime.Run(t, holds, func(t *testing.T) {
			s := stealKey(t)
			alice := s.alice
			alice.ok(alice.SetAdmin(alice.ctx, "carol", true))
			alice.ok(alice.SetAdmin(alice.ctx, "carol", false))
			alice.apply(alice.file("/keys/middle", "under the second key"))
			earlier := map[string][]secret.Secret{"junk": {secret.New()}, "only the first": {s.stolen.Newest().Secret()}}
			s.plant(privateZone, earlier[holds], 0, 2)
			alice = forgetKeys(t, s.Cluster, "alice")
			s.alice = alice

			alice.ok(alice.Revoke(alice.ctx, "bob"))
			enrolDevice(s.Cluster, alice, "carol", "laptop").reads("/keys/middle", "under the second key")
			s.checkShutOut()
		})
	}
}

// One key holds at most seven others.
func TestARevocationMendsAChainThatIsBrokenInManyPlaces(t *testing.T) {
	faketime.Test(t, testARevocationMendsAChainThatIsBrokenInManyPlaces)
}

func testARevocationMendsAChainThatIsBrokenInManyPlaces(t *testing.T) {
	s := stealKey(t)
	alice := s.alice
	const breaks = 2 * secret.MaxEarlier
	for i := range breaks {
		s.plant(privateZone, []secret.Secret{s.stolen.Newest().Secret()}, 0)
		alice.apply(alice.file(fmt.Sprint("/keys/", i), "saved"))
	}
	alice.ok(alice.Revoke(alice.ctx, "bob"))
	carol := as(t, s.Cluster, "carol")
	for i := range breaks {
		carol.reads(fmt.Sprint("/keys/", i), "saved")
	}
}

// Under a key that claims to be a zone's first, the zone would look empty, and what
// was saved there would be lost once the chain is mended.
func TestAKeyThatPosesAsTheFirstHidesNothing(t *testing.T) {
	faketime.Test(t, testAKeyThatPosesAsTheFirstHidesNothing)
}

func testAKeyThatPosesAsTheFirstHidesNothing(t *testing.T) {
	s := stealKey(t)
	s.plant(privateZone, nil, 0)
	s.alice = forgetKeys(t, s.Cluster, "alice")
	s.alice.reads("/keys/old", "the old release key") // by her own grant of the first key
	s.alice.ok(s.alice.Revoke(s.alice.ctx, "bob"))
	s.checkShutOut()
}

func TestAThiefCannotSpoilGrants(t *testing.T) { faketime.Test(t, testAThiefCannotSpoilGrants) }

func testAThiefCannotSpoilGrants(t *testing.T) {
	s := stealKey(t)
	var junk []format.Grant
	for id := range format.KeyID(3 * len(s.policy.Keys)) { // future keys too
		junk = append(junk, format.Grant{Device: 0, Key: id}, format.Grant{Device: 2, Key: id})
	}
	s.amend(format.Edits{}, junk...)
	s.Stop(0) // which makes a checkpoint
	s.Restart(0)
	forgetKeys(t, s.Cluster, "carol").reads("/keys/old", "the old release key")
	s.alice = forgetKeys(t, s.Cluster, "alice")
	s.alice.ok(s.alice.Revoke(s.alice.ctx, "bob"))
	s.checkShutOut()
}

// Servers that withhold an administrator's grant must not make her pass over a true key.
func TestAnAdministratorGetsNewKeysFromTheAmendmentItself(t *testing.T) {
	faketime.Test(t, testAnAdministratorGetsNewKeysFromTheAmendmentItself)
}

func testAnAdministratorGetsNewKeysFromTheAmendmentItself(t *testing.T) {
	s := stealKey(t)
	bob := s.thief
	bob.ok(bob.ReplaceKeysWithoutGrantsFor(bob.ctx, 0))
	bob.apply(client.Mkdir("/made", none))
	s.alice.ok(s.alice.Revoke(s.alice.ctx, "bob"))
	as(t, s.Cluster, "carol").lists("/", "keys", "made")
	enrolDevice(s.Cluster, s.alice, "carol", "laptop").lists("/", "keys", "made")
}

func TestARevocationWhoseGrantsExceedOneRequest(t *testing.T) {
	faketime.Test(t, testARevocationWhoseGrantsExceedOneRequest)
}

func testARevocationWhoseGrantsExceedOneRequest(t *testing.T) {
	s := stealKey(t)
	s.alice.LimitGrants(1)
	s.alice.ok(s.alice.Revoke(s.alice.ctx, "bob"))
	if steps := must(s.alice.FreshPolicy(s.alice.ctx)).Number - s.policy.Number; steps != 5 {
		t.Errorf("four grants and the new tags of /keys took %d amendments", steps)
	}
	s.checkShutOut()
}

func TestDemotingAnAdministratorWhoSteppedDownReplacesEveryKey(t *testing.T) {
	faketime.Test(t, testDemotingAnAdministratorWhoSteppedDownReplacesEveryKey)
}

func testDemotingAnAdministratorWhoSteppedDownReplacesEveryKey(t *testing.T) {
	s := stealKey(t)
	owner := s.policy.Users[1]
	owner.Admin = false
	s.amend(format.Edits{Users: []format.User{owner}})
	s.alice.ok(s.alice.SetAdmin(s.alice.ctx, "bob", false))
	s.checkShutOut()
}

// The thief revokes another device of his, which has never amended anything, and replaces no key.
func TestRevokingADeviceAgainReplacesEveryKey(t *testing.T) {
	faketime.Test(t, testRevokingADeviceAgainReplacesEveryKey)
}

func testRevokingADeviceAgainReplacesEveryKey(t *testing.T) {
	s := stealKey(t)
	second := unusedDevice(len(s.policy.Devices), 1, "second")
	second.Revoked = true
	s.amend(*s.chartered(format.Edits{Devices: []format.Device{second}}))
	s.alice.ok(s.alice.Revoke(s.alice.ctx, "bob", "second"))
	s.checkShutOut()
}

func TestAnAdministratorsNewDeviceReadsThePastOfARetiredZone(t *testing.T) {
	t.Parallel()
	for _, how := range []string{"enrolled", "promoted"} {
		faketime.Run(t, how, func(t *testing.T) {
			cluster, alice, heir := start(t, 1)
			alice.apply(client.Mkdir("/keys", none))
			alice.ok(alice.rule("/keys", who("alice"), who("alice"), false))
			alice.apply(alice.file("/keys/release", "the release key"))
			alice.ok(alice.AddSnapshot(alice.ctx, "v1", alice.view()))
			alice.ok(alice.Revoke(alice.ctx, "carol"))
			alice.apply(client.Remove("/keys/release"))
			alice.ok(alice.RemoveRule(alice.ctx, "/keys"))
			if how == "enrolled" {
				heir = enrolDevice(cluster, alice, "alice", "laptop")
			} else {
				alice.ok(alice.SetAdmin(alice.ctx, "bob", true))
			}
			heir.ok(heir.Revoke(client.KeepAppointees(heir.ctx), "alice", "test"))

			past := must(heir.ViewSnapshot(heir.ctx, "v1"))
			if data, _, err := past.ReadFile(heir.ctx, "/keys/release"); string(data) != "the release key" {
				t.Errorf("the snapshot gives %q: %v", data, err)
			}
			if _, entries, err := past.ReadDir(heir.ctx, "/keys"); len(entries) != 1 {
				t.Errorf("the snapshot lists %v: %v", entries, err)
			}
		})
	}
}

// Under another name a thief would escape his revocation, and with another device's wrap key outlive it.
func TestNoAmendmentChangesWhoIsWho(t *testing.T) { faketime.Test(t, testNoAmendmentChangesWhoIsWho) }

func testNoAmendmentChangesWhoIsWho(t *testing.T) {
	s := stealKey(t)
	s.alice.ok(s.alice.AddToGroup(s.alice.ctx, "release"))
	renamedDevice := s.policy.Devices[1]
	renamedDevice.Name = "other"
	victim := s.policy.Devices[0]
	victim.WrapKey = s.policy.Devices[1].WrapKey
	for what, edits := range map[string]format.Edits{
		"a device's name":        {Devices: []format.Device{renamedDevice}},
		"a wrap key":             {Devices: []format.Device{victim}},
		"a user's name":          {Users: []format.User{{ID: 1, Name: "other", Admin: true}}},
		"whom a name stands for": {Devices: []format.Device{unusedDevice(len(s.policy.Devices), 0, s.policy.Devices[0].Name)}},
		"the rules of names":     {Users: []format.User{{ID: format.UserID(len(s.policy.Users)), Name: "a/b; rm"}}},
		"a group's name":         {Groups: []format.Group{{Name: "other"}}},
	} {
		must(s.thief.FreshPolicy(s.thief.ctx))
		if err := s.thief.AmendBare(s.thief.ctx, &edits); err == nil {
			t.Errorf("the thief changed %s", what)
		}
	}
	s.alice.ok(s.alice.Revoke(s.alice.ctx, "bob", "test"))
	s.checkShutOut()
}

// Carol has just been answered, and hears nothing more. The node would store what she sends.
func TestNoSaveLeavesUnderTheOldKeysOnceAccessHasBeenTakenAway(t *testing.T) {
	t.Parallel()
	for name, takeAway := range map[string]func(alice user) error{
		"revoked":      func(alice user) error { return alice.Revoke(alice.ctx, "bob") },
		"made private": func(alice user) error { return alice.rule("/keys", who("carol"), who("carol"), false) },
	} {
		t.Run(name, func(t *testing.T) {
			cluster, alice, _ := start(t, 1)
			alice.apply(client.Mkdir("/keys", none))
			var deaf deafness
			carol := reopen(t, cluster, "carol", client.Options{Dial: deaf.dial, NoLeases: true})
			release := carol.file("/keys/release", "the release key")
			carol.stat("/keys")
			deaf.Lock()
			alice.ok(takeAway(alice))
			pending := must(carol.Submit(carol.ctx, release))
			time.Sleep(time.Second) // for an update that must never come
			for _, n := range must(alice.History(alice.ctx)) {
				if n.Result.Status == format.Void {
					t.Error("Carol has sent an update before she heard of the new keys")
				}
			}
			deaf.Unlock()
			must(pending.Wait(carol.ctx))
			alice.reads("/keys/release", "the release key")
		})
	}
}

// A link whose hash is the anchor needs no signature, so the servers could show it after his revocation.
func TestARevocationClearsAnAnchorThatAThiefPlanted(t *testing.T) {
	faketime.Test(t, testARevocationClearsAnAnchorThatAThiefPlanted)
}

func testARevocationClearsAnAnchorThatAThiefPlanted(t *testing.T) {
	s := stealKey(t)
	alice := s.alice
	alice.apply(client.Mkdir("/release", none))
	alice.ok(alice.rule("/release", nil, who("alice"), true))
	alice.apply(alice.file("/release/f", "true"))
	forged := new(format.PlacedLink)
	rule := must(s.thief.FreshPolicy(s.thief.ctx)).Rules[privateZone+1]
	rule.Anchor = forged.Hash()
	s.amend(format.Edits{Rules: []format.Rule{rule}})
	if !s.policy.AcceptsTip(&s.policy.Rules[rule.ID], forged) {
		t.Fatal("the anchor was not planted")
	}
	alice.ok(alice.Revoke(alice.ctx, "bob"))
	if policy := must(alice.FreshPolicy(alice.ctx)); policy.AcceptsTip(&policy.Rules[rule.ID], forged) {
		t.Error("an unsigned link still speaks for the directory")
	}
	as(t, s.Cluster, "carol").reads("/release/f", "true")
}
