package client_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/lab/faketime"
)

func (u user) makeScratch(dir string) {
	u.t.Helper()
	u.ok(u.SetRule(u.ctx, client.Rule{Path: dir, Writers: who(client.Everyone), Scratch: true}))
}

// fillPastABatch writes more files than one update of a restore holds.
func (u user) fillPastABatch(dir string, size int) {
	u.t.Helper()
	changes := []client.Change{client.EnsureDir(dir, none)}
	for i := range 300 {
		changes = append(changes, u.file(fmt.Sprint(dir, "/", i), strings.Repeat("x", size)))
	}
	u.apply(changes...)
}

func TestRestoreKeepsScratchFilesWithTheirDirectories(t *testing.T) {
	faketime.Test(t, testRestoreKeepsScratchFilesWithTheirDirectories)
}

func testRestoreKeepsScratchFilesWithTheirDirectories(t *testing.T) {
	_, alice, _ := start(t, 1)
	alice.apply(client.Mkdir("/tmp", none), alice.file("/tmp/f", "old"))
	first := alice.stat("/tmp/f")
	old := alice.keepSnapshot("old")
	alice.apply(client.Mkdir("/tmp/a", none), client.Mkdir("/tmp/b", none), alice.file("/tmp/a/plain", "1"), alice.file("/tmp/b/plain", "2"))
	alice.makeScratch("/tmp")
	alice.apply(client.Mkdir("/tmp/a/deep", none), alice.file("/tmp/a/deep/s", "scratch"), alice.file("/tmp/f", "new"))
	alice.ok(old.Restore(alice.ctx, "/", nil))
	alice.is(old.Restore(alice.ctx, "/tmp/f", nil), client.ErrExist)
	alice.is(alice.RestoreVersion(alice.ctx, "/tmp/f", first), client.ErrExist)
	alice.lists("/tmp", "a", "f")
	alice.lists("/tmp/a", "deep")
	alice.reads("/tmp/a/deep/s", "scratch")
	alice.reads("/tmp/f", "new")
}

func TestRestoreKeepsAScratchFileThatIsWrittenMeanwhile(t *testing.T) {
	faketime.Test(t, testRestoreKeepsAScratchFileThatIsWrittenMeanwhile)
}

func testRestoreKeepsAScratchFileThatIsWrittenMeanwhile(t *testing.T) {
	_, alice, bob := start(t, 1)
	alice.fillPastABatch("/a", 1)
	alice.apply(client.Mkdir("/tmp", none), alice.file("/tmp/changed", "old"), alice.file("/tmp/removed", "old"))
	old := alice.keepSnapshot("old")
	alice.apply(client.RemoveAll("/a"), alice.file("/tmp/changed", "newer"), client.Remove("/tmp/removed"), client.Mkdir("/tmp/added", none))
	alice.makeScratch("/tmp")
	names := []string{"/tmp/changed", "/tmp/removed", "/tmp/added/f"}
	isWritten := false
	alice.ok(old.Restore(alice.ctx, "/", func(changes int) {
		if changes > 0 && !isWritten {
			isWritten = true
			bob.apply(bob.file(names[0], "scratch"), bob.file(names[1], "scratch"), bob.file(names[2], "scratch"))
		}
	}))
	for _, name := range names {
		alice.reads(name, "scratch")
	}
	alice.reads("/a/299", "x")
}

func TestRestoreMakesRoomOnlyIfItsResultFits(t *testing.T) {
	for _, subject := range []string{"/p", "alice"} {
		faketime.Run(t, subject, func(t *testing.T) {
			_, alice, _ := start(t, 1)
			alice.apply(client.Mkdir("/p", none))
			alice.fillPastABatch("/p/b", 100)
			alice.fillPastABatch("/p/c", 1)
			old := alice.keepSnapshot("old")
			alice.apply(client.Rename("/p/b", "/p/a"))
			alice.fillPastABatch("/p/a", 50)
			alice.fillPastABatch("/p/c", 40)
			limit := func(bytes int64) {
				alice.ok(alice.SetQuotas(alice.ctx, client.Usage{Bytes: bytes}, subject))
			}
			limit(300*101 - 1)
			alice.is(old.Restore(alice.ctx, "/p", nil), client.ErrOverQuota)
			alice.reads("/p/a/0", strings.Repeat("x", 50))
			limit(300 * 101)
			alice.ok(old.Restore(alice.ctx, "/p", nil))
			alice.lists("/p", "b", "c")
			alice.reads("/p/c/0", "x")
		})
	}
}

func TestRestoreRemovesNothingWhereTheQuotaIsPassedAlready(t *testing.T) {
	faketime.Test(t, testRestoreRemovesNothingWhereTheQuotaIsPassedAlready)
}

func testRestoreRemovesNothingWhereTheQuotaIsPassedAlready(t *testing.T) {
	_, alice, _ := start(t, 1)
	alice.fillPastABatch("/a", 10)
	old := alice.keepSnapshot("old")
	alice.apply(client.Rename("/a", "/b"))
	alice.fillPastABatch("/b", 10)
	alice.ok(alice.SetQuotas(alice.ctx, client.Usage{Bytes: 100}, "alice"))
	alice.is(old.Restore(alice.ctx, "/", nil), client.ErrOverQuota)
	alice.lists("/", "b")
}

func TestRestoreUndoesMovesOverAQuota(t *testing.T) {
	each := []client.Change{client.Mkdir("/p/b", none)}
	for i := range 300 {
		each = append(each, client.Rename(fmt.Sprint("/p/a/", i), fmt.Sprint("/p/b/", i)))
	}
	for name, moves := range map[string][]client.Change{
		"a directory":                {client.Rename("/p/a", "/p/b")},
		"one that has been added to": {client.Rename("/p/a", "/p/b"), client.Mkdir("/p/b/new", none)},
		"into a new directory":       {client.Mkdir("/p/b", none), client.Rename("/p/a", "/p/b/a")},
		"each file":                  each,
	} {
		faketime.Run(t, name, func(t *testing.T) {
			_, alice, _ := start(t, 1)
			alice.apply(client.Mkdir("/p", none))
			alice.fillPastABatch("/p/a", 10)
			old := alice.keepSnapshot("old")
			alice.apply(moves...)
			alice.ok(alice.SetQuotas(alice.ctx, client.Usage{Bytes: 100}, "/p", "alice"))
			alice.ok(old.Restore(alice.ctx, "/p", nil))
			alice.ok(old.Diff(alice.ctx, must(alice.View(alice.ctx)), "/p", func(d client.Difference) error {
				return fmt.Errorf("%s differs", d.Path)
			}))
		})
	}
}

func TestRestoreGoesOnPastADirectoryThatItCannotWrite(t *testing.T) {
	for _, why := range []error{client.ErrPermission, client.ErrOverQuota} {
		faketime.Run(t, why.Error(), func(t *testing.T) {
			_, alice, bob := start(t, 1)
			alice.apply(client.Mkdir("/hers", none), alice.file("/hers/f", "old"), alice.file("/hers/moved", "only copy"), alice.file("/main.go", "code"))
			old := must(bob.View(bob.ctx))
			alice.apply(alice.file("/hers/f", "new"), client.Rename("/hers/moved", "/moved"), client.Remove("/main.go"))
			if why == client.ErrPermission {
				alice.ok(alice.rule("/hers", nil, who("alice"), false))
			} else {
				alice.ok(alice.SetQuotas(alice.ctx, client.Usage{Bytes: 5}, "/hers"))
			}
			bob.is(old.Restore(bob.ctx, "/", nil), why)
			bob.reads("/main.go", "code")
			bob.reads("/hers/f", "new")
			bob.reads("/moved", "only copy")
		})
	}
}

func TestRestoreGoesOnPastADirectoryThatItCannotRemove(t *testing.T) {
	faketime.Test(t, testRestoreGoesOnPastADirectoryThatItCannotRemove)
}

func testRestoreGoesOnPastADirectoryThatItCannotRemove(t *testing.T) {
	_, alice, _ := start(t, 1)
	alice.apply(alice.file("/main.go", "code"))
	old := alice.keepSnapshot("old")
	alice.apply(client.Rename("/main.go", "/moved"), client.Mkdir("/keys", none))
	alice.protectFor("/keys", "alice")
	alice.apply(alice.file("/keys/k", "key"))
	alice.is(old.Restore(alice.ctx, "/", nil), client.ErrPinned)
	alice.lists("/", "keys", "main.go")
	alice.reads("/keys/k", "key")
}

func TestRestoreKeepsAMovedFileWhoseOldVersionIsPurged(t *testing.T) {
	faketime.Test(t, testRestoreKeepsAMovedFileWhoseOldVersionIsPurged)
}

func testRestoreKeepsAMovedFileWhoseOldVersionIsPurged(t *testing.T) {
	_, alice, _ := start(t, 1)
	alice.apply(client.Mkdir("/a", none), alice.file("/a/env", "secret"))
	old := alice.keepSnapshot("old")
	alice.apply(alice.file("/a/env", "clean"), client.Rename("/a", "/b"), alice.file("/added", "x"))
	alice.ok(alice.Purge(alice.ctx, alice.planPurge("/a/env", []int64{6}, "/b/env")))
	alice.is(old.Restore(alice.ctx, "/", nil), client.ErrPurged)
	alice.lists("/", "a", "b")
	alice.reads("/b/env", "clean")
}

func TestRestoreJoinsAndPartsNamesThatLookUnchanged(t *testing.T) {
	faketime.Test(t, testRestoreJoinsAndPartsNamesThatLookUnchanged)
}

func testRestoreJoinsAndPartsNamesThatLookUnchanged(t *testing.T) {
	_, alice, _ := start(t, 1)
	alice.apply(client.Mkdir("/d", none), client.Mkdir("/d/sub", none), alice.file("/d/a", "same"))
	twin := func(name string) client.Change { return client.Recreate(name, alice.stat("/d/a")) }
	alice.apply(twin("/d/apart"), client.Link("/d/a", "/d/b"), alice.file("/d/x", "x"), client.Link("/d/x", "/d/sub/y"))
	old := alice.keepSnapshot("old")
	alice.apply(client.Remove("/d/b"), twin("/d/b"), client.Remove("/d/apart"), client.Link("/d/a", "/d/apart"), client.Rename("/d/sub", "/d/moved"))
	alice.ok(old.Restore(alice.ctx, "/d", nil))
	alice.oneFile("same", "/d/a", "/d/b")
	alice.oneFile("same", "/d/apart")
	alice.oneFile("x", "/d/x", "/d/sub/y")
	restored := alice.stat("/d").Tree
	if alice.ok(old.Restore(alice.ctx, "/d", nil)); alice.stat("/d").Tree != restored {
		t.Error("a second restore changed something")
	}
}

func TestRestoreLinksTheNamesUnderEachRule(t *testing.T) {
	faketime.Test(t, testRestoreLinksTheNamesUnderEachRule)
}

func testRestoreLinksTheNamesUnderEachRule(t *testing.T) {
	_, alice, _ := start(t, 1)
	alice.apply(client.Mkdir("/ruled", none), alice.file("/a", "text"), client.Link("/a", "/b"), client.Link("/a", "/ruled/c"))
	old := alice.keepSnapshot("old")
	alice.ok(alice.rule("/ruled", nil, who("alice"), false))
	alice.apply(client.Remove("/b"))
	alice.ok(old.Restore(alice.ctx, "/", nil))
	alice.oneFile("text", "/a", "/b", "/ruled/c")
}

func TestRestoreGoesOnPastABarredVersion(t *testing.T) {
	faketime.Test(t, testRestoreGoesOnPastABarredVersion)
}

func testRestoreGoesOnPastABarredVersion(t *testing.T) {
	_, alice, _ := start(t, 1)
	alice.apply(alice.file("/leak", "secret"), alice.file("/other", "other"))
	old := alice.keepSnapshot("old")
	alice.apply(client.Remove("/leak"), client.Remove("/other"))
	alice.ok(alice.PurgeAround(alice.ctx, alice.planPurge("/leak", []int64{6}), func() {
		alice.is(old.Restore(alice.ctx, "/", nil), client.ErrPurged)
	}))
	alice.lists("/", "other")
}

// Each name changes its kind, and the steps that need room come before those that make it, in another update.
func TestRestoreMakesRoomWhereFilesAndDirectoriesChangePlaces(t *testing.T) {
	faketime.Test(t, testRestoreMakesRoomWhereFilesAndDirectoriesChangePlaces)
}

func testRestoreMakesRoomWhereFilesAndDirectoriesChangePlaces(t *testing.T) {
	_, alice, _ := start(t, 1)
	large := strings.Repeat("x", 60_000)
	alice.apply(client.Mkdir("/q", none), alice.file("/q/a", large), alice.file("/q/z", ""))
	alice.apply(client.Mkdir("/q/out", none))
	alice.fillPastABatch("/q/many", 200)
	var files, dirs []client.Change
	for i := range 600 {
		name := fmt.Sprint("/q/m", i)
		files = append(files, alice.file(name, strings.Repeat("y", 100)))
		dirs = append(dirs, client.Remove(name), client.Mkdir(name, none))
	}
	for batch := range slices.Chunk(files, 200) {
		alice.apply(batch...)
	}
	old := alice.keepSnapshot("old")
	for batch := range slices.Chunk(dirs, 200) {
		alice.apply(batch...)
	}
	alice.apply(client.RemoveAll("/q/many"), alice.file("/q/many", ""), client.Remove("/q/out"), alice.file("/q/out", large),
		client.Remove("/q/a"), client.Mkdir("/q/a", none),
		client.Remove("/q/z"), client.Mkdir("/q/z", none), alice.file("/q/z/1", large), alice.file("/q/z/2", large))
	alice.ok(alice.SetQuotas(alice.ctx, client.Usage{Bytes: 181_000}, "/q"))
	alice.ok(old.Restore(alice.ctx, "/q", nil))
	alice.ok(old.Diff(alice.ctx, must(alice.View(alice.ctx)), "/q", func(d client.Difference) error {
		return fmt.Errorf("%s differs", d.Path)
	}))
}
