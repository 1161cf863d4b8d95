package client_test

import (
	"context"
	"fmt"
	"io/fs"
	"strings"
	"testing"
	"time"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/lab/faketime"
)

// oneFile checks that these are all the names of one file.
func (u user) oneFile(text string, names ...string) {
	u.t.Helper()
	first := u.stat(names[0])
	for _, name := range names {
		u.reads(name, text)
		info := u.stat(name)
		if info.ID != first.ID || info.Links != len(names) || info.Mode != first.Mode || !info.ChangeTime.Equal(first.ChangeTime) {
			u.t.Fatalf("%s is %+v, and %s is %+v", name, info, names[0], first)
		}
	}
}

func TestAChangeThroughOneNameShowsThroughAll(t *testing.T) {
	faketime.Test(t, testAChangeThroughOneNameShowsThroughAll)
}

func testAChangeThroughOneNameShowsThroughAll(t *testing.T) {
	cluster, alice, bob := start(t, 1)
	alice.apply(client.Mkdir("/d", none), client.Mkdir("/d/e", none), alice.file("/f", "one"), client.Link("/f", "/d/e/g"))
	bob.oneFile("one", "/f", "/d/e/g")
	bob.lists("/d/e", "g")
	if root, d := bob.stat("/"), bob.stat("/d"); root.Links != 3 || d.Links != 3 || bob.stat("/d/e").Links != 2 {
		t.Errorf("the root has %d links, and /d has %d", root.Links, d.Links)
	}
	tree := bob.stat("/d").Tree
	alice.apply(alice.file("/f", "two"), client.SetAttr("/f", client.Attr{Mode: new(fs.FileMode(0o600))}))
	bob.oneFile("two", "/f", "/d/e/g")
	if bob.stat("/d").Tree == tree {
		t.Error("a directory's hash does not cover a write through another name")
	}

	bob.apply(client.Rename("/d", "/moved"))
	cluster.Stop(0)
	cluster.Restart(0)
	bob.apply(client.Link("/moved/e/g", "/h"), bob.file("/h", "three"), client.Rename("/h", "/f"))
	alice.oneFile("three", "/f", "/h", "/moved/e/g")
	bob.apply(client.RemoveAll("/moved"), bob.file("/new", "four"), client.Rename("/new", "/f"))
	alice.oneFile("three", "/h")
	alice.oneFile("four", "/f")
}

func TestHardLinksInAProtectedDirectory(t *testing.T) {
	faketime.Test(t, testHardLinksInAProtectedDirectory)
}

func testHardLinksInAProtectedDirectory(t *testing.T) {
	_, alice, bob := start(t, 1)
	alice.apply(client.Mkdir("/p", none), alice.file("/outside", "text"))
	alice.ok(alice.rule("/p", nil, who("alice"), true))
	alice.apply(alice.file("/p/f", "one"), client.Mkdir("/p/d", none))
	alice.apply(client.Link("/p/f", "/p/d/g"))
	alice.apply(alice.file("/p/d/g", "two"))
	bob.oneFile("two", "/p/f", "/p/d/g")
	alice.is(alice.try(client.Link("/p/f", "/out")), client.ErrCrossZone)
	alice.is(alice.try(client.Link("/outside", "/p/in")), client.ErrCrossZone)
	alice.is(alice.try(client.Rename("/p/d", "/d")), client.ErrCrossZone)
	bob.is(bob.try(client.Link("/p/f", "/out")), client.ErrCrossZone)
	bob.is(bob.try(client.Link("/p/f", "/p/h")), client.ErrPermission)
	alice.apply(client.RemoveAll("/p/d"))
	bob.oneFile("two", "/p/f")
}

func TestTheHistoryOfALinkedFile(t *testing.T) { faketime.Test(t, testTheHistoryOfALinkedFile) }

func testTheHistoryOfALinkedFile(t *testing.T) {
	_, alice, bob := start(t, 1)
	alice.apply(client.Mkdir("/d", none), alice.file("/f", "one"))
	alice.apply(client.Link("/f", "/d/g"))
	before := bob.view()
	watcher, err := bob.Watch(bob.ctx, "/d")
	bob.ok(err)
	bob.apply(bob.file("/unrelated", "text"), bob.file("/f", "two"))

	changes, err := watcher.Next(bob.ctx)
	if err != nil || len(changes) != 1 || changes[0].Path != "/f" {
		t.Errorf("the watcher reports %+v: %v", changes, err)
	}
	if lines := bob.diff(before, bob.view(), "/d"); len(lines) != 1 || !strings.Contains(lines[0], "/d/g") {
		t.Errorf("the differences are %q", lines)
	}
	if old, _, err := before.ReadFile(bob.ctx, "/d/g"); string(old) != "one" {
		t.Errorf("the old view has %q: %v", old, err)
	}
	alice.apply(client.Unlink("/f"))
	var events []string
	_, versions := bob.log("/d/g")
	for _, v := range versions {
		events = append(events, v.User+" "+v.Action)
	}
	bob.same(events, "bob write", "alice link")
}

func TestRestoreChangesNoNameOutsideItsPath(t *testing.T) {
	faketime.Test(t, testRestoreChangesNoNameOutsideItsPath)
}

func testRestoreChangesNoNameOutsideItsPath(t *testing.T) {
	_, alice, _ := start(t, 1)
	alice.apply(client.Mkdir("/d", none), alice.file("/d/a", "shared"), client.Link("/d/a", "/d/b"))
	alice.apply(alice.file("/d/c", "c"), alice.file("/d/e", "e"))
	before := alice.view()
	alice.apply(alice.file("/d/a", "spoilt"), client.Link("/d/a", "/outside"))
	alice.apply(client.Unlink("/d/e"), client.Link("/d/c", "/d/e"))
	alice.ok(before.Restore(alice.ctx, "/d", nil))
	alice.oneFile("shared", "/d/a", "/d/b")
	alice.oneFile("spoilt", "/outside")
	alice.oneFile("c", "/d/c")
	alice.oneFile("e", "/d/e")

	// Names that have come under different rules can only be restored as copies.
	alice.apply(client.Mkdir("/d/ruled", none), client.Link("/d/c", "/d/ruled/c"))
	alice.ok(alice.rule("/d/ruled", nil, who("alice"), false))
	before = alice.view()
	alice.apply(alice.file("/d/c", "spoilt"))
	alice.ok(before.Restore(alice.ctx, "/d", nil))
	alice.oneFile("c", "/d/c")
	alice.oneFile("c", "/d/ruled/c")
}

func TestATreeWithThousandsOfLinksIsRemovedInParts(t *testing.T) {
	faketime.Test(t, testATreeWithThousandsOfLinksIsRemovedInParts)
}

func testATreeWithThousandsOfLinksIsRemovedInParts(t *testing.T) {
	_, alice, _ := start(t, 1)
	const files = 3000
	changes := []client.Change{client.Mkdir("/store", none), client.Mkdir("/project", none), client.Mkdir("/project/modules", none)}
	for i := range files {
		stored := fmt.Sprint("/store/", i)
		changes = append(changes, client.Write(stored, nil, none), client.Link(stored, fmt.Sprint("/project/modules/", i)))
		if len(changes) > 500 || i == files-1 {
			alice.apply(changes...)
			changes = nil
		}
	}
	alice.is(alice.try(client.RemoveAll("/project")), client.ErrTooLarge)
	alice.ok(alice.ApplyInParts(alice.ctx, client.RemoveAll("/project")))
	alice.lists("/", "store")
	for info, err := range alice.List(alice.ctx, "/store") {
		if err != nil || info.Links != 1 {
			t.Fatalf("%s has %d links: %v", info.Name, info.Links, err)
		}
	}
}

func TestAChangeThroughAnotherNameLeavesNoStaleCache(t *testing.T) {
	t.Parallel()
	for name, change := range map[string]client.Change{
		"write":       client.Write("/out/g", nil, none),
		"chmod":       client.SetAttr("/out/g", client.Attr{Mode: new(fs.FileMode(0o700))}),
		"link":        client.Link("/out/g", "/out/h"),
		"link in":     client.Link("/out/plain", "/in/d/new"),
		"link out":    client.Link("/in/d/plain", "/out/h"),
		"link inside": client.Link("/in/d/plain", "/in/d/new"),
		"unlink":      client.Unlink("/out/g"),
		"rename":      client.Rename("/out/g", "/out/h"),
		"rename over": client.Rename("/out/plain", "/out/g"),
		"replace":     client.Symlink("/out/g", "target", none),
		"remove tree": client.RemoveAll("/out"),
	} {
		for _, writer := range []string{"alice", "bob"} {
			faketime.Run(t, name+" by "+writer, func(t *testing.T) {
				cluster, alice, bob := start(t, 1)
				bob.apply(client.Mkdir("/in", none), client.Mkdir("/in/d", none), client.Mkdir("/out", none))
				bob.apply(bob.file("/in/d/plain", "1"), bob.file("/out/plain", "1"))
				if !strings.HasPrefix(name, "link ") {
					bob.apply(bob.file("/in/d/f", "1"), client.Link("/in/d/f", "/out/g"))
				}
				paths := []string{"/in/d/f", "/in/d/plain", "/in/d/new", "/in/d"}
				for _, path := range paths {
					bob.lease(path)
				}
				as(t, cluster, writer).apply(change)
				for _, path := range paths {
					bob.seesAs(alice, path)
				}
			})
		}
	}
}

// Once others have seen a holder's write, so must the holder, though it may have no answer yet.
func TestAHolderSeesItsOwnWriteThroughAnotherNameAsSoonAsOthersDo(t *testing.T) {
	cluster, alice, _ := start(t, 1)
	var deaf deafness
	bob := reopen(t, cluster, "bob", client.Options{Dial: deaf.dial})
	bob.apply(client.Mkdir("/in", none), bob.file("/in/f", "1"), client.Link("/in/f", "/g"))
	bob.lease("/in/f")
	write := bob.file("/g", "longer")
	deaf.Lock()
	pending, err := bob.Submit(bob.ctx, write)
	bob.ok(err)
	alice.until("the write shows", func() bool { return alice.stat("/g").Size > 1 })
	ctx, cancel := context.WithTimeout(bob.ctx, 100*time.Millisecond)
	defer cancel()
	info, err := bob.Stat(ctx, "/in/f")
	deaf.Unlock()
	if err == nil && info.Size == 1 {
		t.Error("the cache gave the old version")
	}
	_, err = pending.Wait(bob.ctx)
	bob.ok(err)
}

func TestAHardLinkCannotMakeAColleaguesFileUnwritable(t *testing.T) {
	faketime.Test(t, testAHardLinkCannotMakeAColleaguesFileUnwritable)
}

func testAHardLinkCannotMakeAColleaguesFileUnwritable(t *testing.T) {
	cluster, alice, bob := start(t, 1)
	alice.apply(client.Mkdir("/carol", none))
	alice.ok(alice.rule("/carol", nil, who("carol"), false))
	bob.apply(bob.file("/draft", "one"))
	carol := as(t, cluster, "carol")
	carol.is(carol.try(client.Link("/draft", "/x"), client.Rename("/x", "/carol/x")), client.ErrCrossZone)
	carol.is(carol.try(client.Mkdir("/d", none), client.Link("/draft", "/d/x"), client.Rename("/d", "/carol/d")), client.ErrCrossZone)
	bob.apply(bob.file("/draft", "two"))
}
