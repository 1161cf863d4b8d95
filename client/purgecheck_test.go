package client_test

import (
	"errors"
	"fmt"
	"strings"
	"sync"
	"testing"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/lab/faketime"
)

func TestAPurgeSparesAVersionThatReturnsAfterItsPlan(t *testing.T) {
	const oneLeaf = 768 << 10
	for _, how := range []string{"restored", "copied", "inside a longer file", "in an epoch that has expired"} {
		faketime.Run(t, how, func(t *testing.T) {
			cluster, alice, _ := start(t, 1)
			path, text := "/leak", string(make([]byte, oneLeaf))
			alice.apply(alice.file(path, text))
			file := alice.OpenInfo(alice.stat(path))
			old := alice.keepSnapshot("old")
			alice.apply(client.Remove(path))
			plan := alice.planPurge(path, []int64{oneLeaf})
			switch how {
			case "restored":
				alice.ok(old.Restore(alice.ctx, path, nil))
			case "copied":
				path = "/copy"
				alice.apply(client.Write(path, file.Content(), none))
			case "inside a longer file":
				path, text = "/longer", text+text+text
				alice.apply(alice.extended(path, file, 3*oneLeaf))
			default:
				alice.ok(old.Restore(alice.ctx, path, nil))
				alice.expireHistory(cluster)
			}
			alice.is(alice.Purge(alice.ctx, plan), client.ErrConflict)
			as(t, cluster, "carol").reads(path, text)
		})
	}
}

func TestOtherSavesDoNotOutdateAPurgesPlan(t *testing.T) {
	faketime.Test(t, testOtherSavesDoNotOutdateAPurgesPlan)
}

func testOtherSavesDoNotOutdateAPurgesPlan(t *testing.T) {
	_, alice, bob := start(t, 1)
	alice.apply(alice.file("/leak", "secret"))
	old := alice.keepSnapshot("old")
	alice.apply(client.Remove("/leak"))
	plan := alice.planPurge("/leak", []int64{6})
	bob.apply(bob.file("/leak", "clean"), bob.file("/large", noiseText(1, 2<<20)))
	alice.ok(alice.Purge(alice.ctx, plan))
	_, _, err := old.ReadFile(alice.ctx, "/leak")
	alice.is(err, client.ErrPurged)
}

// The version can return only if another amendment lifts the bar. Either the restore fails, or the purge does.
func TestAPurgeSparesAVersionThatReturnsAfterItsLastCheck(t *testing.T) {
	faketime.Test(t, testAPurgeSparesAVersionThatReturnsAfterItsLastCheck)
}

func testAPurgeSparesAVersionThatReturnsAfterItsLastCheck(t *testing.T) {
	cluster, alice, bob := start(t, 1)
	alice.apply(alice.file("/leak", "secret"))
	old := alice.keepSnapshot("old")
	alice.apply(client.Remove("/leak"))
	alice.is(alice.PurgeAround(alice.ctx, alice.planPurge("/leak", []int64{6}), func() {
		bob.is(must(bob.ViewSnapshot(bob.ctx, "old")).Restore(bob.ctx, "/leak", nil), client.ErrPurged)
		alice.keepSnapshot("another")
		alice.ok(old.Restore(alice.ctx, "/leak", nil))
	}), client.ErrConflict)
	as(t, cluster, "carol").reads("/leak", "secret")
}

// longer returns a write of a file with more bytes, which has the present version as its first block.
func (u user) longer(path, to, text string) (client.Change, string) {
	u.t.Helper()
	all := text + noiseText(2, 4<<20)
	kept, size := int64(len(text)), int64(len(all))
	edit := client.Edit{Size: size, Kept: kept, Written: []client.Extent{{Start: kept, End: size}}, Bytes: strings.NewReader(all)}
	return client.Write(to, must(must(u.OpenFile(u.ctx, path)).Rewrite(u.ctx, to, edit)), none), all
}

func TestNoSaveTakesInABlockThatIsBeingPurged(t *testing.T) {
	faketime.Test(t, testNoSaveTakesInABlockThatIsBeingPurged)
}

func testNoSaveTakesInABlockThatIsBeingPurged(t *testing.T) {
	const oneLeaf = 768 << 10
	_, alice, bob := start(t, 1)
	text := string(make([]byte, oneLeaf))
	bob.apply(bob.file("/leak", text))
	longer, _ := bob.longer("/leak", "/longer", text)
	unrelated := bob.file("/unrelated", noiseText(3, 2<<20))
	alice.apply(client.Remove("/leak"))
	alice.ok(alice.PurgeAround(alice.ctx, alice.planPurge("/leak", []int64{oneLeaf}), func() {
		bob.apply(unrelated)
		bob.is(bob.try(longer), client.ErrNotSaved)
	}))
	bob.is(bob.try(longer), client.ErrNotSaved)
	alice.lists("/", "unrelated")
}

func TestOfASaveAndAPurgeThatRaceOneFails(t *testing.T) {
	faketime.Test(t, testOfASaveAndAPurgeThatRaceOneFails)
}

func testOfASaveAndAPurgeThatRaceOneFails(t *testing.T) {
	const oneLeaf = 768 << 10
	_, alice, bob := start(t, 3)
	for round := range 8 {
		path, to, text := fmt.Sprint("/leak", round), fmt.Sprint("/longer", round), strings.Repeat(fmt.Sprint(round), oneLeaf)
		bob.apply(bob.file(path, text))
		longer, all := bob.longer(path, to, text)
		bob.apply(client.Remove(path))
		plan := alice.planPurge(path, []int64{oneLeaf})
		var purge error
		var purging sync.WaitGroup
		purging.Go(func() { purge = alice.Purge(alice.ctx, plan) })
		for range round {
			bob.stat("/")
		}
		save := bob.try(longer)
		if purging.Wait(); save == nil {
			alice.is(purge, client.ErrConflict)
			alice.reads(to, all)
			bob.apply(longer) // no bar is left
		} else if !errors.Is(save, client.ErrNotSaved) || purge != nil {
			t.Fatalf("the save: %v; the purge: %v", save, purge)
		}
	}
}

func TestAPurgedBlockInsideAFileIsToldWhileANodeIsDown(t *testing.T) {
	faketime.Test(t, testAPurgedBlockInsideAFileIsToldWhileANodeIsDown)
}

func testAPurgedBlockInsideAFileIsToldWhileANodeIsDown(t *testing.T) {
	const oneLeaf = 768 << 10
	cluster, alice, _ := start(t, 3)
	text := string(make([]byte, oneLeaf))
	alice.apply(alice.file("/leak", text))
	longer, _ := alice.longer("/leak", "/longer", text)
	alice.apply(longer)
	old := alice.keepSnapshot("old")
	alice.apply(client.Remove("/leak"), client.Remove("/longer"))
	cluster.Stop(2)
	alice.ok(alice.Purge(alice.ctx, alice.planPurge("/leak", []int64{oneLeaf})))
	alice.is(must(old.OpenFile(alice.ctx, "/longer")).Verify(alice.ctx, new(strings.Builder)), client.ErrPurged)
	alice.is(old.Restore(alice.ctx, "/longer", nil), client.ErrPurged)
}
