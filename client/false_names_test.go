package client_test

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/access/transfer"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/device/secret"
	"forkguard.dev/forkguard/internal/lab/faketime"
	"forkguard.dev/forkguard/internal/lab/fixture"
	"forkguard.dev/forkguard/internal/lab/skip"
)

func falseName(_ *secret.Zone, c *format.Change) { c.Name = []byte("nonsense") }

func (u user) differencesSince(then *client.View) (paths []string) {
	u.t.Helper()
	u.ok(then.Diff(u.ctx, u.view(), "/", func(d client.Difference) error {
		paths = append(paths, d.Path)
		return nil
	}))
	return paths
}

func TestDiffShowsAndRestoreRemovesEntriesWithFalseNames(t *testing.T) {
	faketime.Test(t, testDiffShowsAndRestoreRemovesEntriesWithFalseNames)
}

func testDiffShowsAndRestoreRemovesEntriesWithFalseNames(t *testing.T) {
	_, alice, bob := start(t, 1)
	alice.apply(alice.file("/Makefile", "build"), alice.file("/README", "read me"))
	clean := alice.view()
	bob.apply(client.Remove("/Makefile"), client.Remove("/README"))
	bob.ok(bob.Forge(bob.ctx, bob.file("/GNUmakefile", "backdoor"), falseName))
	bob.ok(bob.Forge(bob.ctx, bob.file("/Makefile", "backdoor"), falseName))
	bob.ok(bob.Forge(bob.ctx, client.Mkdir("/README", none), falseName))
	if paths := strings.Join(alice.differencesSince(clean), " "); strings.Count(paths, "/.forkguard-unnamed-") != 3 {
		t.Errorf("the differences are %s", paths)
	}

	alice.ok(clean.Restore(alice.ctx, "/", nil))
	_, err := alice.Stat(alice.ctx, "/GNUmakefile")
	alice.is(err, client.ErrNotExist)
	alice.lists("/", "Makefile", "README")
	alice.reads("/Makefile", "build")
	if paths := alice.differencesSince(clean); len(paths) > 0 {
		t.Errorf("after the restore, these differ: %s", paths)
	}
}

func TestAnEntryWithAFalseNameIsRemovedByItsStandIn(t *testing.T) {
	faketime.Test(t, testAnEntryWithAFalseNameIsRemovedByItsStandIn)
}

func testAnEntryWithAFalseNameIsRemovedByItsStandIn(t *testing.T) {
	_, alice, bob := start(t, 1)
	empty := alice.view()
	bob.ok(bob.Forge(bob.ctx, bob.file("/f", "ballast"), func(z *secret.Zone, c *format.Change) {
		c.Path = format.Path{format.Tag{1, 2, 3}.Name()} // which is no name's
	}))
	paths := alice.differencesSince(empty)
	if len(paths) != 1 {
		t.Fatalf("the differences are %s", paths)
	}
	alice.apply(client.Remove(paths[0]))
	if alice.stat("/").Tree != fixture.Must(empty.Stat(alice.ctx, "/")).Tree {
		t.Error("the root is not empty")
	}
}

// Such an entry would be listed under a harmless name with no warning, and still open by its true one.
func TestAStandInIsNobodysTrueName(t *testing.T) { faketime.Test(t, testAStandInIsNobodysTrueName) }

func testAStandInIsNobodysTrueName(t *testing.T) {
	_, alice, bob := start(t, 1)
	tags := fixture.Must(bob.TagsOf(bob.ctx, "/GNUmakefile"))
	bob.apply(bob.file("/"+secret.StandIn(tags[0]), "backdoor"))
	alice.reads("/GNUmakefile", "backdoor")
	alice.lists("/") // it is left out with a warning, as any false name is
}

func TestSymlinksThatNoDiskCanHoldDoNotEndAFetch(t *testing.T) {
	faketime.Test(t, testSymlinksThatNoDiskCanHoldDoNotEndAFetch)
}

func testSymlinksThatNoDiskCanHoldDoNotEndAFetch(t *testing.T) {
	_, alice, bob := start(t, 1)
	const files = 200
	var changes []client.Change
	for i := range files {
		changes = append(changes, client.Write(fmt.Sprint("/", i), nil, none))
	}
	alice.apply(changes...)
	for i, target := range []string{"", "a\x00b", "\x00"} {
		bob.ok(bob.Forge(bob.ctx, client.Symlink(fmt.Sprint("/link", i), "x", none), func(z *secret.Zone, c *format.Change) {
			c.Content.Secret = z.Encrypt(secret.Target, []byte(target))
		}))
	}
	out := t.TempDir()
	err := transfer.GetTree(alice.ctx, alice.Client, alice.view(), "/", out, transfer.Options{})
	if got := len(fixture.Must(os.ReadDir(out))); got != files || !strings.Contains(fmt.Sprint(err), "left out 3") {
		t.Errorf("%d of %d files were fetched: %v", got, files, err)
	}
}

func TestThousandsOfLinksWithFalseNamesGoWithTheirDirectory(t *testing.T) {
	skip.Slow(t)
	if testing.Short() {
		t.Skip("is about sizes, and takes most of a minute of CPU under the race detector")
	}
	_, alice, bob := start(t, 1)
	alice.apply(client.Mkdir("/d", none))
	for i := range 20 {
		var changes []client.Change
		for j := range 400 {
			name := fmt.Sprint("/d/", i, "-", j)
			changes = append(changes, client.Write(name, nil, none), client.Link(name, name+"-twin"))
		}
		bob.ok(bob.ApplyWithoutNames(bob.ctx, changes))
	}
	_, err := alice.Apply(alice.ctx, client.RemoveAll("/d"))
	alice.is(err, client.ErrTooLarge)
	alice.ok(alice.ApplyInParts(alice.ctx, client.RemoveAll("/d")))
	alice.lists("/")
}
