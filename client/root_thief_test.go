package client_test

import (
	"errors"
	"math"
	"path/filepath"
	"slices"
	"sync"
	"testing"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/device/home"
	"forkguard.dev/forkguard/internal/lab/faketime"
	"forkguard.dev/forkguard/internal/lab/skip"
)

// A thief changes one thing in a true request on its way to the root key.
func TestASignerSeesAllThatARequestWouldHaveSigned(t *testing.T) {
	faketime.Test(t, testASignerSeesAllThatARequestWouldHaveSigned)
}

func testASignerSeesAllThatARequestWouldHaveSigned(t *testing.T) {
	_, alice, _ := start(t, 1)
	head := must(alice.Survey(alice.ctx, func() {})).Head
	_, err := alice.withKeys().Resume(alice.ctx, client.Resumption{Head: client.Head(head)}, func() {})
	request := alice.requestOf(err)
	for what, doctor := range map[string]func(*format.Charter){
		"number":     func(h *format.Charter) { h.Number++ },
		"threshold":  func(h *format.Charter) { h.Roots[0].Threshold++ },
		"wrap key":   func(h *format.Charter) { h.Roots[0].Keys[1].WrapKey[0]++ },
		"admin":      func(h *format.Charter) { h.Admins[0][0]++ },
		"node":       func(h *format.Charter) { h.Nodes[0][31]++ },
		"bearer":     func(h *format.Charter) { h.Bearer = h.Admins[0] },
		"generation": func(h *format.Charter) { h.Generation++ },
		"start":      func(h *format.Charter) { h.Start.Root[31]++ },
		"base":       func(h *format.Charter) { h.Base[31]++ },
	} {
		doctored := mailed(request)
		doctor(doctored.Charter())
		if slices.Equal(doctored.Describe(), request.Describe()) {
			t.Errorf("a request with another %s reads the same", what)
		}
	}
	// After either, no charter or no resume could ever follow.
	for what, doctor := range map[string]func(*format.Charter){
		"number":     func(h *format.Charter) { h.Number = math.MaxUint64 },
		"generation": func(h *format.Charter) { h.Generation = math.MaxUint32 },
	} {
		doctored := mailed(request)
		doctor(doctored.Charter())
		if _, err := client.ParseRootRequest(doctored.String()); !errors.Is(err, format.ErrCharter) {
			t.Errorf("a request for the last %s gives %v", what, err)
		}
	}
}

// The thief has seen the new device's key in its request, and enrols it first, with a wrap key of his own.
func TestAThiefGetsNoKeysThroughADeviceThatTakesOffice(t *testing.T) {
	faketime.Test(t, testAThiefGetsNoKeysThroughADeviceThatTakesOffice)
}

func testAThiefGetsNoKeysThroughADeviceThatTakesOffice(t *testing.T) {
	s := stealKey(t)
	join(s.Cluster, s.alice, "alice", "new")
	key := must(home.Dir(s.Home("new")).Key(nil)).Public()
	id := format.DeviceID(len(s.policy.Devices))
	s.amend(format.Edits{
		Users:   []format.User{{ID: format.UserID(len(s.policy.Users)), Name: "planted"}},
		Devices: []format.Device{{ID: id, User: format.UserID(len(s.policy.Users)), Name: "new", Key: key, WrapKey: s.policy.Devices[1].WrapKey}},
	})
	alice := as(t, s.Cluster, "new")
	err := alice.withKeys(s.RecoveryKey()).Claim(alice.ctx, client.Alone)
	if !errors.Is(err, client.ErrPermission) || must(alice.FreshPolicy(alice.ctx)).Administers(id) {
		t.Errorf("a device whose keys go to the thief has taken office: %v", err)
	}
}

// The stolen laptop's name is free again once that is revoked, and not before.
func TestADeviceTakesOfficeUnderTheNameOfARevokedOne(t *testing.T) {
	faketime.Test(t, testADeviceTakesOfficeUnderTheNameOfARevokedOne)
}

func testADeviceTakesOfficeUnderTheNameOfARevokedOne(t *testing.T) {
	cluster, alice, _ := start(t, 1)
	enrolDevice(cluster, alice, "bob", "laptop")
	must(client.NewDevice(cluster.Home("second"), "bob", "laptop", nil))
	alice.ok(client.Accept(cluster.Home("second"), alice.Invitation()))
	bob := as(t, cluster, "second")
	before := alice.changes()
	if err := bob.withKeys(cluster.RootKey()).Claim(bob.ctx, client.BesideOthers); err == nil || alice.changes() != before {
		t.Fatalf("under a name that is in use, the claim gives %v", err)
	}
	alice.ok(alice.Revoke(alice.ctx, "bob", "laptop"))
	bob.ok(bob.withKeys(cluster.RootKey()).Claim(bob.ctx, client.BesideOthers))
	bob.ok(bob.AddToGroup(bob.ctx, "in-office"))
}

func TestOneOfTwoWhoMakeTheFirstRootKeysAtOnceIsTold(t *testing.T) {
	faketime.Test(t, testOneOfTwoWhoMakeTheFirstRootKeysAtOnceIsTold)
}

func testOneOfTwoWhoMakeTheFirstRootKeysAtOnceIsTold(t *testing.T) {
	s := stealKeyWithoutCharter(t)
	alice, bob := s.alice, s.thief
	var drafted, done sync.WaitGroup
	drafted.Add(2)
	var errs [2]error
	var files [2]string
	for i, admin := range []user{alice, bob} {
		files[i] = filepath.Join(t.TempDir(), "root")
		first := client.FirstRootKeys{File: files[i], Made: func(string, string) {
			drafted.Done()
			drafted.Wait()
		}}
		done.Go(func() { errs[i] = admin.WithRoot(client.RootKeys{First: first}).Init(admin.ctx) })
	}
	done.Wait()
	winner := slices.Index(errs[:], nil)
	if winner < 0 || !errors.Is(errs[1-winner], client.ErrExist) {
		t.Fatal("they are told", errs)
	}
	must(alice.withKeys(files[winner]).AddNode(alice.ctx, someNode("node")))
}

func TestARootKeyThatCameInPartsOpensEverything(t *testing.T) {
	faketime.Test(t, testARootKeyThatCameInPartsOpensEverything)
}

func testARootKeyThatCameInPartsOpensEverything(t *testing.T) {
	s := stealKey(t)
	file := filepath.Join(t.TempDir(), "key")
	before := s.alice.changes()
	s.alice.ok(s.alice.withKeys(s.RootKey()).ReplaceFirstKeyInParts(s.alice.ctx, must(client.NewRootKey("", file, nil))))
	if made := s.alice.changes() - before; made != 3 {
		t.Errorf("the charter and two zones took %d amendments", made)
	}
	carol := as(t, s.Cluster, "carol")
	carol.apply(carol.file("/keys/new", "the new release key"))
	join(s.Cluster, s.alice, "alice", "new")
	alice := as(t, s.Cluster, "new")
	alice.ok(alice.withKeys(file).Claim(alice.ctx, client.Alone))
	alice.reads("/keys/old", "the old release key")
	alice.reads("/keys/new", "the new release key")
}

// The thief is the last writer of protected directories whose rules do not fit in one amendment.
func TestAThiefCannotBlockTheFirstRootKeysWithLargeRules(t *testing.T) {
	skip.Slow(t)
	if testing.Short() {
		t.Skip("the policy is large")
	}
	s := stealKeyWithoutCharter(t)
	s.protectWithLargeRules(3)
	s.alice.ok(s.alice.WithRoot(client.RootKeys{}).Init(s.alice.ctx))
	s.alice.ok(s.alice.Revoke(s.alice.ctx, "bob"))
	s.alice.reads("/protected2/file", "his")
	s.checkShutOut()
}
