package client_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/format"
	"forkguard.dev/forkguard/internal/secret"
)

// enrolMany has the thief enrol devices with long names for a user.
func (s *stolenKey) enrolMany(owner format.UserID, count int) {
	var devices []format.Device
	for id := len(must(s.thief.FreshPolicy(s.thief.ctx)).Devices); len(devices) < count; id++ {
		d := format.Device{ID: format.DeviceID(id), User: owner, Name: fmt.Sprintf("%0255d", id), WrapKey: s.policy.Devices[1].WrapKey}
		copy(d.Key[:], fmt.Sprint(id))
		devices = append(devices, d)
	}
	for part := range slices.Chunk(devices, 20_000) {
		s.thief.ok(s.thief.AmendBare(s.thief.ctx, &format.Edits{Devices: part}))
	}
}

func (s *stolenKey) checkNoAppointees() {
	s.t.Helper()
	if left := must(s.alice.Appointees(s.alice.ctx, "bob")); len(left) > 0 {
		s.t.Errorf("%d of the thief's appointees have their rights", len(left))
	}
}

// The thief enrols more devices for an administrator than one amendment can revoke.
func TestAThiefCannotBlockHisRevocationByFillingThePolicy(t *testing.T) {
	if testing.Short() {
		t.Skip("the policy takes 20 MB")
	}
	s := stealKey(t)
	s.enrolMany(0, 60_000)
	s.plant(1, nil) // Alice needs all amendments to pass over this key, and hers make them more than a node can send
	s.alice.ok(s.alice.Revoke(client.RevokeAppointees(s.alice.ctx), "bob"))
	s.checkNoAppointees()
	s.checkShutOut()
}

// The thief appoints more administrators, each in many groups, than one amendment can demote.
func TestAThiefCannotBlockHisDemotionByAppointingMany(t *testing.T) {
	if testing.Short() {
		t.Skip("the policy is large")
	}
	s := stealKey(t)
	var users []format.User
	for id := len(s.policy.Users); len(users) < 2400; id++ {
		users = append(users, format.User{ID: format.UserID(id), Name: fmt.Sprint("u", id), Admin: true, Groups: make([]format.GroupID, 1024)})
	}
	for part := range slices.Chunk(users, 800) {
		s.thief.ok(s.thief.AmendBare(s.thief.ctx, &format.Edits{Users: part}))
	}
	s.alice.ok(s.alice.SetAdmin(client.RevokeAppointees(s.alice.ctx), "bob", false))
	s.checkNoAppointees()
	s.checkShutOut()
}

// The thief keeps the keys of all his zones back, so each takes a while.
func TestAThiefWithManyZonesLosesHisRightsBeforeTheirKeysAreReplaced(t *testing.T) {
	if testing.Short() {
		t.Skip("the policy is large")
	}
	s := stealKey(t)
	edits := format.Edits{Delivery: new(format.Delivery)}
	var dirs []client.Change
	for i := range 1001 {
		path := fmt.Sprint("/zone", i)
		dirs = append(dirs, client.Mkdir(path, none))
		zone := format.RuleID(len(s.policy.Rules) + i)
		edits.Rules = append(edits.Rules, format.Rule{ID: zone, Path: must(s.thief.TagsOf(s.thief.ctx, path)), Readers: new(format.Set)})
		edits.Keys = append(edits.Keys, secret.New().AnnounceAfter(format.KeyID(len(s.policy.Keys)+i), zone, nil))
	}
	s.thief.apply(dirs...)
	s.amend(edits)
	s.alice.ok(s.alice.Revoke(s.alice.ctx, "bob"))
	made := s.alice.KeptAmendments()[s.policy.Number+1:]
	if len(made) != 2 || len(made[0].Keys) > 0 || len(made[1].Keys) != len(s.policy.Rules) {
		t.Errorf("%d amendments were made, the first with %d keys", len(made), len(made[0].Keys))
	}
	s.checkShutOut()
}

// The thief is the last writer of protected directories whose rules do not fit in one amendment.
func TestAThiefCannotBlockHisRevocationWithLargeRulesToAnchor(t *testing.T) {
	if testing.Short() {
		t.Skip("the policy is large")
	}
	s := stealKey(t)
	for i := range 3 {
		dir := fmt.Sprint("/protected", i)
		s.thief.apply(client.Mkdir(dir, none))
		rule := format.Rule{ID: format.RuleID(len(s.policy.Rules) + i), Path: must(s.thief.TagsOf(s.thief.ctx, dir)), Chain: uint32(i + 1)}
		rule.Writers.Users = slices.Repeat([]format.UserID{1}, 900_000)
		s.thief.ok(s.thief.AmendBare(s.thief.ctx, &format.Edits{Rules: []format.Rule{rule}}))
		s.thief.apply(s.thief.file(dir+"/file", "his"))
	}
	s.alice.ok(s.alice.Revoke(s.alice.ctx, "bob"))
	s.alice.reads("/protected2/file", "his")
	s.checkShutOut()
}

func TestARevocationInPartsReplacesEveryKeyAfterTheLastDeviceIsOut(t *testing.T) {
	s := stealKey(t)
	s.enrolMany(1, 3)
	before := must(s.alice.FreshPolicy(s.alice.ctx))
	s.alice.ok(s.alice.RevokeInParts(s.alice.ctx, "bob", 1, func() error { return nil }))
	var steps []string
	for _, a := range s.alice.KeptAmendments()[before.Number+1:] {
		for _, d := range a.Devices {
			steps = append(steps, fmt.Sprint(a.Number-before.Number, ": device ", d.ID))
		}
		for _, k := range a.Keys {
			steps = append(steps, fmt.Sprint(a.Number-before.Number, ": zone ", k.Zone))
		}
	}
	want := []string{"1: device 1", "2: device 3", "3: device 4", "4: device 5", "5: zone 0", "6: zone 1"}
	if !slices.Equal(steps, want) {
		t.Errorf("the amendments were %q", steps)
	}
	s.checkShutOut()
}

func TestAnInterruptedRevocationInPartsIsFinishedByRepeatingIt(t *testing.T) {
	s := stealKey(t)
	s.enrolMany(1, 1)
	interruption := errors.New("interrupted")
	err := s.alice.RevokeInParts(s.alice.ctx, "bob", 1, func() error {
		if len(s.alice.KeptAmendments()) > int(s.policy.Number)+2 {
			return interruption
		}
		return nil
	})
	if !errors.Is(err, interruption) || must(s.alice.FreshPolicy(s.alice.ctx)).Device(1) != nil {
		t.Fatalf("the first part has not shut out the thief, or the second has not failed: %v", err)
	}
	s.alice.ok(s.alice.Revoke(s.alice.ctx, "bob"))
	s.checkShutOut()
}

func TestADeviceDoesNotRevokeItselfInParts(t *testing.T) {
	s := stealKey(t)
	err := s.alice.RevokeInParts(s.alice.ctx, "alice", 1, func() error { return nil })
	if !errors.Is(err, client.ErrTooLarge) || must(s.alice.FreshPolicy(s.alice.ctx)).Number != s.policy.Number {
		t.Errorf("it began what it could not finish: %v", err)
	}
}
