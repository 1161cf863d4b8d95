package client_test

import (
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/lab/faketime"
)

func TestWatchReportsEachChangeBelowItsPath(t *testing.T) {
	faketime.Test(t, testWatchReportsEachChangeBelowItsPath)
}

func testWatchReportsEachChangeBelowItsPath(t *testing.T) {
	_, alice, bob := start(t, 1)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	alice.apply(client.Mkdir("/top", client.Attr{}), client.Mkdir("/top/d", client.Attr{}))
	watcher, err := bob.Watch(ctx, "/top/d")
	bob.ok(err)
	reports := func(want ...string) {
		t.Helper()
		var got []string
		for len(got) < len(want) {
			changes, err := watcher.Next(ctx)
			bob.ok(err)
			for _, c := range changes {
				got = append(got, strings.TrimSpace(c.User+" "+c.Action+" "+c.Path+" "+c.To))
			}
		}
		if !slices.Equal(got, want) {
			t.Fatalf("got %q, want %q", got, want)
		}
	}

	// This file is gone again before the watcher looks.
	alice.apply(alice.file("/top/d/brief", "text"))
	alice.apply(client.Remove("/top/d/brief"))
	reports("alice write /top/d/brief", "alice remove /top/d/brief")

	alice.apply(alice.file("/top/outside", "text"))
	alice.is(alice.try(client.Remove("/top/d/missing")), client.ErrNotExist)
	alice.apply(client.EnsureDir("/top/d", client.Attr{}), client.EnsureDir("/top/d/e", client.Attr{}))
	alice.apply(client.Rename("/top/outside", "/top/d/e/inside"))
	alice.apply(client.RemoveAll("/top"))
	reports("alice mkdir /top/d/e", "alice rename /top/outside /top/d/e/inside", "alice remove /top")
}

func TestAWatcherSeesAWriteThroughANameThatIsGone(t *testing.T) {
	t.Parallel()
	for name, steps := range map[string][2]string{
		"an old link": {"ln in/f other", "write other new; rm other"},
		"a brief one": {"", "ln in/f other; write other new; rm other"},
	} {
		faketime.Run(t, name, func(t *testing.T) {
			_, alice, bob := start(t, 1)
			alice.perform("mkdir .; mkdir in; write in/f old; " + steps[0])
			watcher, err := bob.Watch(bob.ctx, "/docs/in")
			bob.ok(err)
			alice.perform(steps[1] + "; mkdir in/end")
			changes, err := watcher.Next(bob.ctx)
			bob.ok(err)
			for _, change := range changes {
				if change.Action == "write" && change.Path == "/docs/other" {
					return
				}
			}
			t.Errorf("the write is not among %v", changes)
		})
	}
}

func TestWatchReportsWhatHappenedBeforeAChangeOfReaders(t *testing.T) {
	for _, path := range []string{"/d/x", "/d", "/"} {
		faketime.Run(t, path, func(t *testing.T) { watchAcrossChangesOfReaders(t, path) })
	}
}

func watchAcrossChangesOfReaders(t *testing.T, path string) {
	_, alice, bob := start(t, 1)
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	alice.apply(client.Mkdir("/d", client.Attr{}))
	watcher, err := bob.Watch(ctx, path)
	bob.ok(err)
	comeAndGo := func() {
		alice.apply(alice.file("/d/x", "text"))
		alice.apply(client.Remove("/d/x"))
	}
	comeAndGo()
	both := []string{"alice", "bob"}
	alice.ok(alice.SetRule(ctx, client.Rule{Path: "/d", Readers: both, Writers: both}))
	comeAndGo()
	alice.ok(alice.RemoveRule(ctx, "/d"))
	alice.apply(client.Mkdir("/d/x", client.Attr{}))
	var got []string
	for !slices.Contains(got, "mkdir /d/x") {
		changes, err := watcher.Next(ctx)
		bob.ok(err)
		for _, c := range changes {
			got = append(got, c.Action+" "+c.Path)
		}
	}
	if want := []string{"write /d/x", "remove /d/x", "write /d/x", "remove /d/x", "mkdir /d/x"}; !slices.Equal(got, want) {
		t.Errorf("got %q, want %q", got, want)
	}
}

func TestWatchReportsADirectoryThatReplacesSomethingInOneUpdate(t *testing.T) {
	faketime.Test(t, testWatchReportsADirectoryThatReplacesSomethingInOneUpdate)
}

func testWatchReportsADirectoryThatReplacesSomethingInOneUpdate(t *testing.T) {
	_, alice, bob := start(t, 1)
	ctx := t.Context()
	alice.apply(alice.file("/file", "text"), client.Mkdir("/dir", client.Attr{}), client.Mkdir("/stays", client.Attr{}))
	watcher, err := bob.Watch(ctx, "/")
	bob.ok(err)
	ensure := func(path string) client.Change { return client.EnsureDir(path, client.Attr{}) }
	alice.apply(client.Remove("/file"), ensure("/file"), client.Remove("/dir"), ensure("/dir"), ensure("/stays"))
	changes, err := watcher.Next(ctx)
	bob.ok(err)
	var got []string
	for _, c := range changes {
		got = append(got, c.Action+" "+c.Path)
	}
	if want := []string{"remove /file", "mkdir /file", "remove /dir", "mkdir /dir"}; !slices.Equal(got, want) {
		t.Errorf("got %q, want %q", got, want)
	}
}

func TestWatchGoesOnPastChangesInADirectoryThatHasSinceBecomeProtected(t *testing.T) {
	faketime.Test(t, testWatchGoesOnPastChangesInADirectoryThatHasSinceBecomeProtected)
}

func testWatchGoesOnPastChangesInADirectoryThatHasSinceBecomeProtected(t *testing.T) {
	_, alice, bob := start(t, 1)
	ctx := t.Context()
	alice.apply(client.Mkdir("/d", client.Attr{}))
	watcher, err := bob.Watch(ctx, "/")
	bob.ok(err)
	alice.apply(client.EnsureDir("/d/sub", client.Attr{}))
	alice.apply(alice.file("/d/sub/x", "text"))
	alice.apply(client.RemoveAll("/d/sub"))
	both := []string{"alice", "bob"}
	alice.ok(alice.SetRule(ctx, client.Rule{Path: "/d", Readers: both, Writers: both, Protected: true}))
	alice.apply(alice.file("/later", "text"))
	changes, err := watcher.Next(ctx)
	bob.ok(err)
	if len(changes) != 4 || changes[3].Path != "/later" {
		t.Errorf("got %v", changes)
	}
}

func TestWatchOfATreeWithHardLinksGoesOnPastADirectoryThatHasBecomeProtected(t *testing.T) {
	faketime.Test(t, testWatchOfATreeWithHardLinksGoesOnPastADirectoryThatHasBecomeProtected)
}

func testWatchOfATreeWithHardLinksGoesOnPastADirectoryThatHasBecomeProtected(t *testing.T) {
	_, alice, bob := start(t, 1)
	ctx := t.Context()
	alice.apply(client.Mkdir("/d", client.Attr{}), alice.file("/d/x", "text"), client.Link("/d/x", "/d/y"))
	watcher, err := bob.Watch(ctx, "/d")
	bob.ok(err)
	alice.apply(client.Remove("/d/x"), client.Remove("/d/y"))
	both := []string{"alice", "bob"}
	alice.ok(alice.SetRule(ctx, client.Rule{Path: "/d", Readers: both, Writers: both, Protected: true}))
	alice.apply(alice.file("/d/later", "text"))
	if _, err := watcher.Next(ctx); err != nil {
		t.Error(err)
	}
}

func TestWatchReportsADirectoryThatIsMadeAnewAndRemovedInOneEpoch(t *testing.T) {
	faketime.Test(t, testWatchReportsADirectoryThatIsMadeAnewAndRemovedInOneEpoch)
}

func testWatchReportsADirectoryThatIsMadeAnewAndRemovedInOneEpoch(t *testing.T) {
	_, alice, bob := start(t, 1)
	alice.apply(client.Mkdir("/d", client.Attr{}))
	watcher, err := bob.Watch(t.Context(), "/")
	bob.ok(err)
	alice.apply(client.Rmdir("/d"), client.EnsureDir("/d", client.Attr{}), client.Rmdir("/d"))
	changes, err := watcher.Next(t.Context())
	bob.ok(err)
	if !slices.ContainsFunc(changes, func(c client.RecentChange) bool { return c.Action == "mkdir" }) {
		t.Errorf("got %v", changes)
	}
}

func TestWatchReportsAWriteThroughAnOutsideLinkWhileADirectoryBecomesProtected(t *testing.T) {
	faketime.Test(t, testWatchReportsAWriteThroughAnOutsideLinkWhileADirectoryBecomesProtected)
}

func testWatchReportsAWriteThroughAnOutsideLinkWhileADirectoryBecomesProtected(t *testing.T) {
	_, alice, bob := start(t, 1)
	ctx := t.Context()
	alice.apply(client.Mkdir("/top", client.Attr{}), client.Mkdir("/top/d", client.Attr{}), client.Mkdir("/top/sub", client.Attr{}))
	alice.apply(alice.file("/top/sub/x", "text"), client.Link("/top/sub/x", "/outside"), alice.file("/top/d/y", "text"))
	watcher, err := bob.Watch(ctx, "/top")
	bob.ok(err)
	alice.apply(client.Remove("/top/d/y"))
	alice.ok(alice.SetRule(ctx, client.Rule{Path: "/top/d", Writers: []string{"alice", "bob"}, Protected: true}))
	alice.apply(alice.file("/outside", "newer"), alice.file("/unrelated", "text"))
	changes, err := watcher.Next(ctx)
	bob.ok(err)
	if len(changes) != 2 || changes[1].Path != "/outside" {
		t.Errorf("got %v", changes)
	}
}

func TestAWatcherReportsOnceWhatNoComparisonShows(t *testing.T) {
	type updates = [][]client.Change
	write, ensure := client.Write("/outside", nil, none), client.EnsureDir("/w/d/in/sub", none)
	for name, test := range map[string]struct {
		updates updates
		line    string
		times   int
	}{
		"a link that is removed":         {updates{{client.Link("/outside", "/w/d/l")}, {write}, {client.Unlink("/w/d/l")}}, "write /outside", 1},
		"a link that goes in one update": {updates{{client.Link("/outside", "/w/d/l")}, {write, client.Unlink("/w/d/l"), write}}, "write /outside", 1},
		"a link that is moved out":       {updates{{client.Link("/outside", "/w/d/l")}, {write}, {client.Rename("/w/d/l", "/l")}}, "write /outside", 1},
		"a link that is left alone":      {updates{{client.Mkdir("/w/d/n", none)}, {client.Link("/outside", "/w/d/n/l")}, {write}, {client.Unlink("/outside")}}, "write /outside", 1},
		"a directory that is moved in":   {updates{{client.Rename("/tree", "/w/d/in"), ensure}}, "mkdir /w/d/in/sub", 0},
		"a parent that is moved back":    {updates{{client.Rename("/w", "/x")}, {client.Rename("/x", "/w")}}, "rename /w", 1},
	} {
		faketime.Run(t, name, func(t *testing.T) {
			_, alice, bob := start(t, 1)
			alice.apply(client.Mkdir("/w", none), client.Mkdir("/w/d", none), client.Mkdir("/tree", none), client.Mkdir("/tree/sub", none), alice.file("/outside", "first"))
			watcher, err := bob.Watch(bob.ctx, "/w/d")
			bob.ok(err)
			for _, update := range test.updates {
				alice.apply(update...)
			}
			changes, err := watcher.Next(bob.ctx)
			bob.ok(err)
			times := 0
			for _, change := range changes {
				if change.Action+" "+change.Path == test.line {
					times++
				}
			}
			if times != test.times {
				t.Errorf("%q is reported %d times in %v", test.line, times, changes)
			}
		})
	}
}
