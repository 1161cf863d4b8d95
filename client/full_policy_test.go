package client_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/device/secret"
	"forkguard.dev/forkguard/internal/lab/faketime"
	"forkguard.dev/forkguard/internal/lab/inproc"
	"forkguard.dev/forkguard/internal/lab/skip"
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
		s.thief.ok(s.thief.AmendBare(s.thief.ctx, s.chartered(format.Edits{Devices: part})))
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
	skip.Slow(t)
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
	skip.Slow(t)
	if testing.Short() {
		t.Skip("the policy is large")
	}
	s := stealKey(t)
	var users []format.User
	for id := len(s.policy.Users); len(users) < 2400; id++ {
		users = append(users, format.User{ID: format.UserID(id), Name: fmt.Sprint("u", id), Admin: true, Groups: make([]format.GroupID, 1024)})
	}
	for part := range slices.Chunk(users, 800) {
		s.thief.ok(s.thief.AmendBare(s.thief.ctx, s.chartered(format.Edits{Users: part})))
	}
	s.alice.ok(s.alice.SetAdmin(client.RevokeAppointees(s.alice.ctx), "bob", false))
	s.checkNoAppointees()
	s.checkShutOut()
}

// The thief keeps the keys of all his zones back, so each takes a while.
func TestAThiefWithManyZonesLosesHisRightsBeforeTheirKeysAreReplaced(t *testing.T) {
	skip.Slow(t)
	faketime.Test(t, testAThiefWithManyZonesLosesHisRightsBeforeTheirKeysAreReplaced)
}

func testAThiefWithManyZonesLosesHisRightsBeforeTheirKeysAreReplaced(t *testing.T) {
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
		edits.Rules = append(edits.Rules, format.Rule{ID: zone, Path: must(s.thief.TagsOf(s.thief.ctx, path)), Readers: new(format.UserSet)})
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

func (s *stolenKey) protectWithLargeRules(count int) (dirs []string) {
	for i := range count {
		dir := fmt.Sprint("/protected", i)
		s.thief.apply(client.Mkdir(dir, none))
		rule := format.Rule{ID: format.RuleID(len(s.policy.Rules) + i), Path: must(s.thief.TagsOf(s.thief.ctx, dir)), Chain: uint32(i + 1)}
		rule.Writers.Users = slices.Repeat([]format.UserID{1}, 900_000)
		s.thief.ok(s.thief.AmendBare(s.thief.ctx, &format.Edits{Rules: []format.Rule{rule}}))
		s.thief.apply(s.thief.file(dir+"/file", "his"))
		dirs = append(dirs, dir)
	}
	return dirs
}

// The thief is the last writer of protected directories whose rules do not fit in one amendment.
func TestAThiefCannotBlockHisRevocationWithLargeRulesToAnchor(t *testing.T) {
	skip.Slow(t)
	if testing.Short() {
		t.Skip("the policy is large")
	}
	s := stealKeyWithoutCharter(t)
	s.protectWithLargeRules(3)
	s.alice.ok(s.alice.Revoke(s.alice.ctx, "bob"))
	s.alice.reads("/protected2/file", "his")
	s.checkShutOut()
}

// The same, and he goes on saving, so that no anchor that is made beforehand stays true.
func TestAThiefCannotBlockHisRevocationBySavingUnderLargeRules(t *testing.T) {
	skip.Slow(t)
	if testing.Short() {
		t.Skip("the policy is large")
	}
	s := stealKeyWithoutCharter(t)
	dirs := s.protectWithLargeRules(4)
	ctx, stop := context.WithCancel(s.thief.ctx)
	var saving sync.WaitGroup
	saving.Go(func() {
		for i := 0; ctx.Err() == nil; i++ {
			s.thief.WriteFile(ctx, dirs[i%len(dirs)]+"/more", nil)
		}
	})
	err := s.alice.Revoke(s.alice.ctx, "bob")
	stop()
	saving.Wait()
	s.alice.ok(err)
	s.checkShutOut()
}

// stealKeyWithoutCharter is stealKey under version 3 of apply, which has no limit on a protected directory's rule.
func stealKeyWithoutCharter(t *testing.T) *stolenKey {
	faketime.Parallel(t)
	cluster := inproc.StartWithoutCharter(t, 1)
	alice, thief := as(t, cluster, "alice"), as(t, cluster, "bob")
	bob := must(alice.FreshPolicy(alice.ctx)).Users[1]
	bob.Admin = true
	alice.ok(alice.AmendBare(alice.ctx, &format.Edits{Users: []format.User{bob}}))
	return newStolenKey(cluster, alice, thief, func() {})
}

// The thief makes the rules of two directories that he wrote in last too large for any amendment that is not padded.
func TestAThiefCannotBlockHisRevocationWithRulesThatOnlyPaddingMadeFit(t *testing.T) {
	skip.Slow(t)
	if testing.Short() {
		t.Skip("the policy is large")
	}
	s := stealKeyWithoutCharter(t)
	users := slices.Repeat([]format.UserID{1}, 800_000)
	padding := &format.Delivery{Escrow: slices.Repeat([]format.Grant{{Wrapped: make([]byte, 100)}}, 40_000)}
	for _, dir := range []string{"/p", "/q"} {
		s.thief.apply(client.Mkdir(dir, none))
		s.thief.ok(s.thief.rule(dir, who("bob"), who("alice", "bob"), true))
		s.thief.apply(s.thief.file(dir+"/file", "his"))
	}
	for _, rule := range must(s.thief.FreshPolicy(s.thief.ctx)).Rules[len(s.policy.Rules):] {
		rule.Writers = format.UserSet{Users: users, Groups: make([]format.GroupID, len(users))}
		rule.Readers = &format.UserSet{Users: append(users[1:], 0)}
		s.thief.ok(s.thief.AmendBare(s.thief.ctx, &format.Edits{Rules: []format.Rule{rule}, Delivery: padding}))
	}
	s.alice.ok(s.alice.Revoke(s.alice.ctx, "bob"))
	s.alice.reads("/q/file", "his")
	s.checkShutOut()
}

// addManyGroups has the thief add 100,000 groups, which are empty.
func (s *stolenKey) addManyGroups() (ids []format.GroupID) {
	var groups []format.Group
	for id := format.GroupID(len(s.policy.Groups)); len(groups) < 100_000; id++ {
		groups = append(groups, format.Group{ID: id, Name: fmt.Sprint("g", id)})
		ids = append(ids, id)
	}
	s.thief.ok(s.thief.AmendBare(s.thief.ctx, &format.Edits{Groups: groups}))
	return ids
}

// The rules list real groups, each once, so that only cutting them short makes room.
func TestAThiefCannotBlockHisRevocationWithRulesThatListManyGroups(t *testing.T) {
	skip.Slow(t)
	if testing.Short() {
		t.Skip("the policy is large")
	}
	s := stealKeyWithoutCharter(t)
	groups := s.addManyGroups()
	writers := format.UserSet{Users: []format.UserID{0, 1}, Groups: groups}
	var rules []format.Rule
	for i := range 64 {
		dir := fmt.Sprint("/protected", i)
		s.thief.apply(client.Mkdir(dir, none))
		path := must(s.thief.TagsOf(s.thief.ctx, dir))
		rules = append(rules, format.Rule{ID: format.RuleID(len(s.policy.Rules) + i), Path: path, Chain: uint32(i + 1), Writers: writers})
	}
	for part := range slices.Chunk(rules, 16) {
		s.thief.ok(s.thief.AmendBare(s.thief.ctx, &format.Edits{Rules: part}))
	}
	for i := range rules {
		s.thief.apply(s.thief.file(fmt.Sprint("/protected", i, "/file"), "his"))
	}
	s.alice.ok(s.alice.Revoke(s.alice.ctx, "bob"))
	s.alice.reads("/protected2/file", "his")
	s.alice.apply(s.alice.file("/protected2/file", "hers"))
	if rules := must(s.alice.FreshPolicy(s.alice.ctx)).Rules; len(rules[len(rules)-1].Writers.Groups) == len(groups) {
		t.Error("the attack was not set up: no rule had to be cut")
	}
	s.checkShutOut()
}

// The thief anchors such rules and gives up his own rights. Alice's saves make the anchors stale, so every amendment must clear them.
func TestAThiefWhoHasNoRightsLeftCannotBlockNewKeysWithLargeRules(t *testing.T) {
	skip.Slow(t)
	if testing.Short() {
		t.Skip("the policy is large")
	}
	s := stealKeyWithoutCharter(t)
	var dirs []string
	for i := range 64 {
		dir := fmt.Sprint("/protected", i)
		s.thief.apply(client.Mkdir(dir, none))
		s.thief.ok(s.thief.rule(dir, nil, who("bob"), true))
		s.thief.apply(s.thief.file(dir+"/file", "his"))
		dirs = append(dirs, dir)
	}
	writers := format.UserSet{Users: []format.UserID{0}, Groups: s.addManyGroups()}
	rules := slices.Clone(must(s.thief.FreshPolicy(s.thief.ctx)).Rules[len(s.policy.Rules):])
	for i := range rules {
		rules[i].Writers = writers
	}
	for part := range slices.Chunk(rules, 8) { // his device anchors them, since they lose their last writer
		s.thief.ok(s.thief.AmendBare(s.thief.ctx, &format.Edits{Rules: part}))
	}
	device, user := s.policy.Devices[1], s.policy.Users[1]
	device.Revoked = true
	user.Admin = false
	s.amend(format.Edits{Devices: []format.Device{device}, Users: []format.User{user}})
	for _, dir := range dirs {
		s.alice.apply(s.alice.file(dir+"/file", "hers"))
	}
	s.alice.ok(s.alice.Revoke(s.alice.ctx, "bob"))
	s.alice.reads("/protected2/file", "hers")
	s.checkShutOut()
}

// The thief's rules are as large as can be. Their anchors are true when he is revoked, and Alice's saves make them stale afterwards.
func TestSavesUnderARevokedThiefsLargeRulesBlockNoAmendment(t *testing.T) {
	skip.Slow(t)
	count := format.MaxProtected
	if testing.Short() {
		count = 16 // All of them take a minute of CPU under the race detector.
	}
	s := stealKey(t)
	var dirs []string
	for i := range count {
		dir := fmt.Sprint("/protected", i)
		s.thief.apply(client.Mkdir(dir, none))
		s.thief.ok(s.thief.rule(dir, nil, who("bob"), true))
		s.thief.apply(s.thief.file(dir+"/file", "his"))
		dirs = append(dirs, dir)
	}
	writers := format.UserSet{Users: []format.UserID{0}, Groups: s.addManyGroups()}
	rules := slices.Clone(must(s.thief.FreshPolicy(s.thief.ctx)).Rules[len(s.policy.Rules):])
	for i := range rules {
		rules[i].Writers = writers
	}
	if s.thief.AmendBare(s.thief.ctx, &format.Edits{Rules: rules[:8]}) == nil {
		t.Fatal("a protected directory's rule lists 100,000 groups")
	}
	for i := range rules {
		rules[i].Writers.Groups = writers.Groups[len(writers.Groups)-format.MaxProtectedSet+1:]
	}
	for part := range slices.Chunk(rules, 8) {
		s.thief.ok(s.thief.AmendBare(s.thief.ctx, &format.Edits{Rules: part}))
	}
	s.alice.ok(s.alice.Revoke(s.alice.ctx, "bob"))
	for _, dir := range dirs {
		s.alice.apply(s.alice.file(dir+"/file", "hers"))
	}
	s.alice.apply(client.Mkdir("/new", none))
	s.alice.ok(s.alice.rule("/new", nil, who("alice"), false))
}

func TestARevocationInPartsReplacesEveryKeyAfterTheLastDeviceIsOut(t *testing.T) {
	faketime.Test(t, testARevocationInPartsReplacesEveryKeyAfterTheLastDeviceIsOut)
}

func testARevocationInPartsReplacesEveryKeyAfterTheLastDeviceIsOut(t *testing.T) {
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
	faketime.Test(t, testAnInterruptedRevocationInPartsIsFinishedByRepeatingIt)
}

func testAnInterruptedRevocationInPartsIsFinishedByRepeatingIt(t *testing.T) {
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
	faketime.Test(t, testADeviceDoesNotRevokeItselfInParts)
}

func testADeviceDoesNotRevokeItselfInParts(t *testing.T) {
	s := stealKey(t)
	err := s.alice.RevokeInParts(s.alice.ctx, "alice", 1, func() error { return nil })
	if !errors.Is(err, client.ErrTooLarge) || must(s.alice.FreshPolicy(s.alice.ctx)).Number != s.policy.Number {
		t.Errorf("it began what it could not finish: %v", err)
	}
}

// Carol has never worked, so she lacks them all. She gets them from the call that resume and recover use too.
func TestADeviceJoinsAfterMoreAmendmentsHaveExpiredThanAFrameHolds(t *testing.T) {
	skip.Slow(t)
	if testing.Short() {
		t.Skip("it hashes hundreds of megabytes")
	}
	cluster, alice, bob := start(t, 1)
	group := format.Group{ID: format.GroupID(len(must(alice.FreshPolicy(alice.ctx)).Groups)), Name: strings.Repeat("g", 255)}
	for range 4 {
		alice.ok(alice.AmendBare(alice.ctx, &format.Edits{Groups: slices.Repeat([]format.Group{group}, 33_000)}))
	}
	alice.apply(alice.file("/f", "saved"))
	afterAmendments := alice.view()
	alice.ok(alice.SetRetention(alice.ctx, time.Second))
	for pace := time.Tick(100 * time.Millisecond); ; <-pace {
		must(alice.WriteFile(alice.ctx, "/clock", nil))
		must(bob.WriteFile(bob.ctx, "/clock", nil))
		_, err := afterAmendments.Stat(alice.ctx, "/f")
		if errors.Is(err, client.ErrExpired) {
			break
		}
		alice.ok(err)
	}
	carol := as(t, cluster, "carol")
	if got, _, err := carol.ReadFile(carol.ctx, "/f"); string(got) != "saved" {
		t.Errorf("Carol reads %q: %v", got, err)
	}
}
