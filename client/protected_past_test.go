package client_test

import (
	"slices"
	"testing"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/lab/faketime"
)

func (u user) readsIn(view *client.View, path, want string) {
	u.t.Helper()
	if got, _, err := view.ReadFile(u.ctx, path); err != nil || string(got) != want {
		u.t.Fatalf("%s in epoch %d: got %.40q, %v; want %.40q", path, view.Epoch(), got, err, want)
	}
}

func (u user) failsIn(view *client.View, path string, want error) {
	u.t.Helper()
	_, _, err := view.ReadFile(u.ctx, path)
	u.is(err, want)
}

func (u user) protectFor(dir string, writers ...string) {
	u.t.Helper()
	u.ok(u.SetRule(u.ctx, client.Rule{Path: dir, Writers: writers, Protected: true}))
}

func TestVersionsOutlastTheirProtection(t *testing.T) {
	faketime.Test(t, testVersionsOutlastTheirProtection)
}

func testVersionsOutlastTheirProtection(t *testing.T) {
	_, alice, _ := start(t, 1)
	alice.apply(client.Mkdir("/keys", none))
	alice.protectFor("/keys", "alice")
	alice.apply(alice.file("/keys/k", "first"))
	old := alice.keepSnapshot("old")
	alice.apply(client.Remove("/keys/k"))
	isShown := func() {
		t.Helper()
		alice.readsIn(old, "/keys/k", "first")
		alice.ok(alice.Log("/keys/k").Each(alice.ctx, func(client.Version) bool { return true }))
	}
	alice.ok(alice.RemoveRule(alice.ctx, "/keys"))
	isShown()
	alice.protectFor("/keys", "bob")
	alice.failsIn(old, "/keys/k", client.ErrUnprotected)
	alice.is(alice.Log("/keys/k").Each(alice.ctx, func(client.Version) bool { return true }), client.ErrUnprotected)
	alice.ok(alice.SetRule(alice.ctx, client.Rule{Path: "/keys", Writers: who("alice"), Readers: who("alice"), Protected: true}))
	isShown()
	alice.ok(old.Restore(alice.ctx, "/keys", nil))
	alice.reads("/keys/k", "first")
}

func TestADiffGoesOnPastWhatAProtectionHides(t *testing.T) {
	faketime.Test(t, testADiffGoesOnPastWhatAProtectionHides)
}

func testADiffGoesOnPastWhatAProtectionHides(t *testing.T) {
	_, alice, _ := start(t, 1)
	alice.apply(client.Mkdir("/a", none), alice.file("/a/k", "unsigned"), client.Symlink("/b", "elsewhere", none), alice.file("/c", "code"))
	old := alice.keepSnapshot("old")
	alice.apply(client.Remove("/a/k"), client.Remove("/b"), client.Mkdir("/b", none), client.Remove("/c"))
	alice.protectFor("/a", "alice")
	alice.protectFor("/b", "alice")
	var got []string
	alice.ok(old.Diff(alice.ctx, must(alice.View(alice.ctx)), "/", func(d client.Difference) error {
		if d.Unreadable {
			d.Path += "?"
		}
		got = append(got, d.Path+d.Before.Target)
		return nil
	}))
	if want := []string{"/a?", "/b?", "/c"}; !slices.Equal(got, want) {
		t.Fatalf("got %q, want %q", got, want)
	}
}

func TestAListingGoesOnPastAHiddenSymlink(t *testing.T) {
	faketime.Test(t, testAListingGoesOnPastAHiddenSymlink)
}

func testAListingGoesOnPastAHiddenSymlink(t *testing.T) {
	_, alice, _ := start(t, 1)
	alice.apply(client.Symlink("/keys", "elsewhere", none), alice.file("/code", "code"))
	old := alice.keepSnapshot("old")
	alice.apply(client.Remove("/keys"), client.Mkdir("/keys", none))
	alice.protectFor("/keys", "alice")
	var names []string
	var last error
	for info, err := range old.List(alice.ctx, "/") {
		names, last = append(names, info.Name), err
	}
	if alice.is(last, client.ErrUnprotected); !slices.Equal(names, []string{"code", ""}) {
		t.Errorf("it lists %q", names)
	}
	for range 2 { // the second could come from the home
		tree := must(old.Subtree(alice.ctx, "/"))
		listing, err := tree.List(alice.ctx, "/", new(tree.Top()))
		if alice.is(err, client.ErrUnprotected); len(listing.Entries) != 1 || listing.Entries[0].Name != "code" {
			t.Errorf("a walk lists %+v", listing)
		}
	}
}

func TestWhoeverIsShutOutStillReadsEarlierSnapshots(t *testing.T) {
	faketime.Test(t, testWhoeverIsShutOutStillReadsEarlierSnapshots)
}

func testWhoeverIsShutOutStillReadsEarlierSnapshots(t *testing.T) {
	_, alice, bob := start(t, 1)
	alice.apply(client.Mkdir("/public", none), client.Mkdir("/shared", none))
	alice.ok(alice.rule("/shared", who("alice", "bob"), who("alice"), false))
	alice.apply(alice.file("/public/f", "old"), alice.file("/shared/f", "old"))
	alice.keepSnapshot("before")
	alice.apply(client.Remove("/public/f"))
	dirs := []string{"/public", "/shared"}
	for _, dir := range dirs {
		alice.ok(alice.rule(dir, who("alice"), who("alice"), false))
		alice.apply(alice.file(dir+"/f", "new"))
	}
	alice.keepSnapshot("after")
	before, after := must(bob.ViewSnapshot(bob.ctx, "before")), must(bob.ViewSnapshot(bob.ctx, "after"))
	for _, dir := range dirs {
		bob.readsIn(before, dir+"/f", "old")
		if _, entries, err := before.ReadDir(bob.ctx, dir); len(entries) != 1 {
			t.Errorf("%s lists %v: %v", dir, entries, err)
		}
		bob.failsIn(after, dir+"/f", client.ErrPermission)
	}
}

func TestAProtectionUnderNewKeysHidesOnlyItsOwnPast(t *testing.T) {
	faketime.Test(t, testAProtectionUnderNewKeysHidesOnlyItsOwnPast)
}

func testAProtectionUnderNewKeysHidesOnlyItsOwnPast(t *testing.T) {
	_, alice, _ := start(t, 1)
	alice.apply(client.Mkdir("/team", none), client.Mkdir("/team/keys", none), alice.file("/team/keys/k", "unsigned"), alice.file("/team/plan", "plan"))
	old := alice.keepSnapshot("old")
	alice.apply(client.RemoveAll("/team/keys"), client.Remove("/team/plan"))
	alice.ok(alice.rule("/team", who("alice"), who("alice"), false))
	alice.apply(client.Mkdir("/team/keys", none))
	alice.protectFor("/team/keys", "alice")
	alice.readsIn(old, "/team/plan", "plan")
	alice.ok(alice.Log("/team/plan").Each(alice.ctx, func(client.Version) bool { return true }))
	alice.failsIn(old, "/team/keys/k", client.ErrUnprotected)
	alice.is(alice.Log("/team/keys/k").Each(alice.ctx, func(client.Version) bool { return true }), client.ErrUnprotected)
}
