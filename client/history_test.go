package client_test

import (
	"fmt"
	"io"
	"io/fs"
	"slices"
	"strings"
	"testing"
	"time"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/lab/faketime"
)

// log returns a line for each version: who did what, and the bytes.
func (u user) log(path string) (lines []string, versions []client.Version) {
	u.t.Helper()
	u.ok(u.Log(path).Each(u.ctx, func(v client.Version) bool {
		var text strings.Builder
		if v.Info == nil {
			text.WriteString("gone")
		} else if v.Info.Mode.IsRegular() {
			_, err := u.OpenInfo(*v.Info).WriteTo(u.ctx, &text)
			u.ok(err)
		}
		lines, versions = append(lines, v.User+" "+v.Action+" "+text.String()), append(versions, v)
		return true
	}))
	return lines, versions
}

func (u user) same(got []string, want ...string) {
	u.t.Helper()
	if !slices.Equal(got, want) {
		u.t.Fatalf("got %q, want %q", got, want)
	}
}

func (u user) view() *client.View {
	u.t.Helper()
	v, err := u.View(u.ctx)
	u.ok(err)
	return v
}

func (u user) diff(from, to *client.View, path string) (lines []string) {
	u.t.Helper()
	u.ok(from.Diff(u.ctx, to, path, func(d client.Difference) error {
		sign := map[[2]bool]string{{true, false}: "+", {false, true}: "-", {}: "M"}[[2]bool{d.Before == nil, d.After == nil}]
		if d.Unreadable {
			sign = "?"
		}
		lines = append(lines, sign+d.Path)
		return nil
	}))
	return lines
}

func TestLogShowsEveryVersion(t *testing.T) { faketime.Test(t, testLogShowsEveryVersion) }

func testLogShowsEveryVersion(t *testing.T) {
	cluster, alice, bob := start(t, 1)
	alice.apply(client.Mkdir("/d", none), alice.file("/d/f", "1"))
	second := bob.apply(bob.file("/d/f", "2"))
	alice.apply(alice.file("/d/f", "3"), alice.file("/d/other", "x"), alice.file("/d/f", "4")) // one epoch
	bob.is(bob.try(bob.file("/d/f", "refused"), client.Remove("/none")), client.ErrNotExist)
	bob.apply(bob.file("/d/new", "5"), client.Rename("/d/new", "/d/f"))
	// The same version comes back to the path, after another has been there.
	alice.apply(client.Rename("/d", "/away"))
	bob.apply(client.Mkdir("/d", none), bob.file("/d/f", "6"))
	bob.apply(client.RemoveAll("/d"))
	alice.apply(client.Rename("/away", "/d"))
	alice.apply(client.SetAttr("/d", client.Attr{Mode: new(fs.FileMode(0o700))}))
	bob.apply(client.Remove("/d/f"))

	for range 2 {
		lines, versions := bob.log("/d/f")
		bob.same(lines, "bob remove gone", "alice rename 5", "bob remove gone", "bob write 6", "alice rename gone",
			"bob rename 5", "alice write 4", "alice write 3", "bob write 2", "alice write 1")
		if got := versions[8]; got.Epoch != second.Epoch || got.Info.Version != second.Version(0) {
			t.Fatalf("%+v is not the update %+v", got, second)
		}
		cluster.Restart(0) // so that all of it comes from the disk
	}
	lines, _ := bob.log("/never")
	bob.same(lines)

	old, err := alice.ViewAt(alice.ctx, second.Epoch)
	alice.ok(err)
	if data, _, err := old.ReadFile(alice.ctx, "/d/f"); string(data) != "2" {
		t.Fatalf("read %q, %v", data, err)
	}
	_, err = alice.ViewAt(alice.ctx, 1<<40)
	alice.is(err, client.ErrInvalid)
}

func TestLogOfAProtectedFileAcrossPolicies(t *testing.T) {
	faketime.Test(t, testLogOfAProtectedFileAcrossPolicies)
}

func testLogOfAProtectedFileAcrossPolicies(t *testing.T) {
	cluster, alice, bob := start(t, 1)
	alice.apply(client.Mkdir("/keys", none))
	alice.ok(alice.SetRule(alice.ctx, client.Rule{Path: "/keys", Writers: []string{"alice", "bob"}, Protected: true}))
	alice.apply(alice.file("/keys/k", "1"))
	before := alice.view()
	cluster.Enrol("dave")
	bob.apply(bob.file("/keys/k", "2"))
	alice.apply(alice.file("/outside", "x"))
	lines, _ := as(t, cluster, "dave").log("/keys/k")
	bob.same(lines, "bob write 2", "alice write 1")
	alice.ok(before.Restore(alice.ctx, "/", nil))
	bob.reads("/keys/k", "1")
	bob.lists("/", "keys")
}

func TestDiffCostsWhatChanged(t *testing.T) { faketime.Test(t, testDiffCostsWhatChanged) }

func testDiffCostsWhatChanged(t *testing.T) {
	cluster, alice, bob := start(t, 1)
	changes := []client.Change{client.Mkdir("/big", none)}
	for i := range 4000 {
		changes = append(changes, client.Write(fmt.Sprintf("/big/%d", i), nil, none))
	}
	empty := bob.view()
	alice.apply(changes[0])
	made := bob.view()
	alice.apply(changes[1:]...)
	before := bob.view()
	alice.apply(alice.file("/big/7", "x"), client.Remove("/big/8"), client.Mkdir("/big/new", none), alice.file("/big/new/f", "y"))
	after := bob.view()
	for range 2 {
		if _, received := bob.traffic(func() { bob.same(bob.diff(before, after, "/"), "M/big/7", "-/big/8", "+/big/new") }); received > 30_000 {
			t.Errorf("three differences among 4,000 entries took %d bytes", received)
		}
		cluster.Restart(0)
	}
	bob.same(bob.diff(empty, after, "/"), "+/big")
	bob.same(bob.diff(after, after, "/"))
	if all := bob.diff(made, before, "/big"); len(slices.Compact(all)) != 4000 || len(all) != 4000 {
		t.Fatalf("%d differences in several pages, not 4000", len(all))
	}
}

func TestRestoreASnapshot(t *testing.T) { faketime.Test(t, testRestoreASnapshot) }

func testRestoreASnapshot(t *testing.T) {
	_, alice, bob := start(t, 1)
	alice.apply(client.Mkdir("/p", none), client.Mkdir("/p/d", none), client.Mkdir("/p/d/sub", none), alice.file("/p/d/sub/f", "deep"),
		alice.file("/p/d/a", "a"), alice.file("/p/d/kind", "file"), client.Symlink("/p/d/link", "a", none),
		client.Mkdir("/secret", none))
	alice.ok(alice.SetRule(alice.ctx, client.Rule{Path: "/secret", Writers: []string{"alice"}, Readers: []string{"alice"}}))
	bob.is(bob.AddSnapshot(bob.ctx, "mine", bob.view()), client.ErrPermission)
	alice.ok(alice.AddSnapshot(alice.ctx, "good", alice.view()))
	alice.is(alice.AddSnapshot(alice.ctx, "good", alice.view()), client.ErrExist)
	alice.is(alice.AddSnapshot(alice.ctx, "12", alice.view()), client.ErrInvalid)

	alice.apply(client.RemoveAll("/p/d/sub"), alice.file("/p/d/a", "spoilt"), alice.file("/p/d/junk", "j"), alice.file("/secret/s", "s"),
		client.Remove("/p/d/kind"), client.Mkdir("/p/d/kind", none), alice.file("/p/d/kind/x", "x"), client.Symlink("/p/d/link", "junk", none))
	good, err := bob.ViewSnapshot(bob.ctx, "good")
	bob.ok(err)
	bob.same(bob.diff(good, bob.view(), "/"), "M/p/d/a", "+/p/d/junk", "M/p/d/kind", "M/p/d/link", "-/p/d/sub", "?/secret")
	for range 2 {
		bob.ok(good.Restore(bob.ctx, "/p/d", nil))
		bob.same(bob.diff(good, bob.view(), "/p"))
		alice.reads("/p/d/sub/f", "deep")
		alice.reads("/p/d/kind", "file")
		alice.apply(client.RemoveAll("/p"))
	}
	bob.is(good.Restore(bob.ctx, "/p/none", nil), client.ErrNotExist)

	alice.ok(alice.RemoveSnapshot(alice.ctx, "good"))
	_, err = bob.ViewSnapshot(bob.ctx, "good")
	bob.is(err, client.ErrNotExist)
}

func TestRecentChanges(t *testing.T) { faketime.Test(t, testRecentChanges) }

func testRecentChanges(t *testing.T) {
	_, alice, bob := start(t, 1)
	alice.apply(client.Mkdir("/d", none), client.Mkdir("/secret", none))
	alice.ok(alice.SetRule(alice.ctx, client.Rule{Path: "/secret", Writers: []string{"alice"}, Readers: []string{"alice"}}))
	var since uint64
	recent := func(limit int) (lines []string) {
		changes, epoch, err := bob.Recent(bob.ctx, since, limit)
		bob.ok(err)
		for _, c := range changes {
			lines = append(lines, strings.TrimSpace(c.User+" "+c.Action+" "+c.Path+" "+c.To))
		}
		since = epoch
		return lines
	}
	bob.same(recent(1), "alice mkdir /secret")
	alice.apply(alice.file("/d/f", "x"), alice.file("/secret/s", "x"))
	bob.apply(client.Rename("/d/f", "/d/g"))
	bob.apply(client.RemoveAll("/d"))
	bob.same(recent(10), "bob remove /d", "bob rename /d/f /d/g", "alice write /secret/?", "alice write /d/f")
	bob.same(recent(10))
}

func TestAnOpenFileFollowsItsBlocksToNewNodes(t *testing.T) {
	faketime.Test(t, testAnOpenFileFollowsItsBlocksToNewNodes)
}

func testAnOpenFileFollowsItsBlocksToNewNodes(t *testing.T) {
	cluster, alice, bob := start(t, 1)
	alice.apply(alice.file("/f", strings.Repeat("x", 100<<10)))
	info := bob.stat("/f")
	cluster.CloseClient("bob") // so that he hears nothing of this
	cluster.AddNode()
	alice.ok(alice.SetNodeState(alice.ctx, 0, client.Draining))
	for !cluster.Stats(0).Blocks.Drained {
		bob.ok(bob.ctx.Err())
		time.Sleep(50 * time.Millisecond)
	}
	bob.ok(cluster.Client("bob").OpenInfo(info).Verify(bob.ctx, io.Discard))
}

// The file comes and goes within one epoch, so no old state holds it.
func TestLogShowsNoVersionFromBeforeProtection(t *testing.T) {
	faketime.Test(t, testLogShowsNoVersionFromBeforeProtection)
}

func testLogShowsNoVersionFromBeforeProtection(t *testing.T) {
	_, alice, bob := start(t, 1)
	bob.apply(client.Mkdir("/keys", none))
	bob.apply(bob.file("/keys/release.pub", "Bob's key"), client.Remove("/keys/release.pub"))
	alice.ok(alice.SetRule(alice.ctx, client.Rule{Path: "/keys", Writers: who("alice"), Protected: true}))
	alice.apply(alice.file("/keys/release.pub", "the real key"))
	var writers []string
	err := alice.Log("/keys/release.pub").Each(alice.ctx, func(v client.Version) bool {
		writers = append(writers, v.User)
		return true
	})
	alice.same(writers, "alice")
	alice.is(err, client.ErrUnprotected)
}
