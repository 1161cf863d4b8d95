package client_test

import (
	"bytes"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/lab/faketime"
	"forkguard.dev/forkguard/internal/lab/inproc"
)

func (u user) planPurge(path string, wantSizes []int64, wantKept ...string) *client.Purge {
	u.t.Helper()
	plan, err := u.PlanPurge(u.ctx, path)
	u.ok(err)
	var sizes []int64
	for _, v := range plan.Versions {
		sizes = append(sizes, v.Size)
	}
	if !slices.Equal(sizes, wantSizes) || !slices.Equal(plan.Kept, wantKept) {
		u.t.Fatalf("it would purge %v and keep %v, want %v and %v", sizes, plan.Kept, wantSizes, wantKept)
	}
	return plan
}

func (u user) keepSnapshot(name string) *client.View {
	u.t.Helper()
	view, err := u.View(u.ctx)
	u.ok(err)
	u.ok(u.AddSnapshot(u.ctx, name, view))
	return view
}

// filesHolding returns the files of a node that have any of the blocks in them.
func filesHolding(cluster *inproc.Cluster, node int, blocks [][]byte) (names []string) {
	filepath.WalkDir(cluster.NodeDir(node), func(name string, _ fs.DirEntry, _ error) error {
		data, _ := os.ReadFile(name) // it may be a folder, or gone by now
		if slices.ContainsFunc(blocks, func(block []byte) bool { return bytes.Contains(data, block) }) {
			names = append(names, name)
		}
		return nil
	})
	return names
}

func (u user) awaitErased(cluster *inproc.Cluster, node int, blocks [][]byte) {
	u.t.Helper()
	for len(filesHolding(cluster, node, blocks)) > 0 {
		if u.ctx.Err() != nil {
			u.t.Fatalf("purged blocks are still in %v", filesHolding(cluster, node, blocks))
		}
		time.Sleep(200 * time.Millisecond)
	}
}

func TestAPurgeReachesEveryFileOfEveryNode(t *testing.T) {
	faketime.Test(t, testAPurgeReachesEveryFileOfEveryNode)
}

func testAPurgeReachesEveryFileOfEveryNode(t *testing.T) {
	cluster, alice, bob := start(t, 3)
	var blocks [][]byte
	bob.apply(client.Mkdir("/d", none), bob.file("/d/other", "beside it in the pack"))
	var views []*client.View
	for i, size := range []int64{100, 300 << 10, 5 << 20} {
		bob.apply(bob.file("/d/leak", noiseText(byte(i), size)))
		block, err := bob.Block(bob.ctx, bob.stat("/d/leak").Tree)
		bob.ok(err)
		blocks = append(blocks, block)
		views = append(views, alice.keepSnapshot(strings.Repeat("s", i+1)))
	}
	for len(filesHolding(cluster, 2, blocks)) < 3 { // its log, and a pack each of small and large blocks
		bob.ok(bob.ctx.Err())
		time.Sleep(50 * time.Millisecond)
	}
	cluster.Stop(2)
	bob.apply(client.RemoveAll("/d"))
	plan := bob.planPurge("/d/leak", []int64{100, 300 << 10, 5 << 20})
	bob.is(bob.Purge(bob.ctx, plan), client.ErrPermission)
	alice.ok(alice.Purge(alice.ctx, plan))
	alice.awaitErased(cluster, 0, blocks)
	alice.awaitErased(cluster, 1, blocks)
	cluster.Restart(2)
	alice.awaitErased(cluster, 2, blocks)

	for node := range 3 {
		cluster.Stop(node)
	}
	for node := range 3 {
		cluster.Restart(node)
	}
	for _, view := range views {
		_, _, err := view.ReadFile(alice.ctx, "/d/leak")
		alice.is(err, client.ErrPurged)
	}
	alice.is(views[0].Restore(alice.ctx, "/d", nil), client.ErrPurged)
	carol := as(t, cluster, "carol")
	carol.lists("/d", "other")
	carol.reads("/d/other", "beside it in the pack")
	alice.planPurge("/d/leak", nil)

	// The same bytes can be saved again, though the device remembers their old block.
	bob.lists("/d", "other")
	bob.apply(bob.file("/d/leak", noiseText(1, 300<<10)))
	carol.reads("/d/leak", noiseText(1, 300<<10))
}

func TestAFileThatIsPurgedWhileOpenIsNoTampering(t *testing.T) {
	faketime.Test(t, testAFileThatIsPurgedWhileOpenIsNoTampering)
}

func testAFileThatIsPurgedWhileOpenIsNoTampering(t *testing.T) {
	cluster, alice, bob := start(t, 1)
	alice.apply(alice.file("/leak", noiseText(1, 100<<10)))
	file, err := bob.OpenFile(bob.ctx, "/leak")
	bob.ok(err)
	block, err := alice.Block(alice.ctx, file.Info().Tree)
	alice.ok(err)
	alice.apply(client.Remove("/leak"))
	alice.ok(alice.Purge(alice.ctx, alice.planPurge("/leak", []int64{100 << 10})))
	alice.awaitErased(cluster, 0, [][]byte{block})
	_, err = file.ReadAt(bob.ctx, make([]byte, 1), 0)
	bob.is(err, client.ErrPurged)
	bob.is(bob.try(client.Write("/copy", file.Content(), none)), client.ErrPurged)
}

func TestAPurgeFollowsAFileThroughItsNames(t *testing.T) {
	faketime.Test(t, testAPurgeFollowsAFileThroughItsNames)
}

func testAPurgeFollowsAFileThroughItsNames(t *testing.T) {
	_, alice, _ := start(t, 1)
	write := func(path string, size int) { alice.apply(alice.file(path, strings.Repeat("x", size))) }
	alice.apply(client.Mkdir("/old", none))
	write("/old/f", 100) // another file, which only had the same name
	alice.apply(client.Remove("/old/f"))
	write("/old/f", 1)
	write("/old/f", 2)
	alice.apply(client.Rename("/old", "/new"), client.Rename("/new/f", "/leak"), client.Link("/leak", "/link"))
	write("/link", 3)
	alice.apply(client.Rename("/leak", "/leak~"))
	write("/leak", 4)
	write("/leak~", 5)
	alice.apply(client.Remove("/leak~"))
	write("/leak~", 101)
	write("/link", 6)
	write("/link", 7)
	alice.planPurge("/leak", []int64{1, 2, 3, 5, 6}, "/leak", "/link")
	_, err := alice.PlanPurge(alice.ctx, "/never")
	alice.is(err, client.ErrNotExist)
}

func TestAPurgeHarmsNoPresentFile(t *testing.T) { faketime.Test(t, testAPurgeHarmsNoPresentFile) }

func testAPurgeHarmsNoPresentFile(t *testing.T) {
	_, alice, bob := start(t, 1)
	alice.apply(alice.file("/leak", "template"))
	alice.apply(client.Write("/copy", alice.OpenInfo(alice.stat("/leak")).Content(), none))
	const oneLeaf = 768 << 10
	alice.apply(alice.file("/leak", string(make([]byte, oneLeaf))))
	alice.apply(alice.extended("/zeros", alice.OpenInfo(alice.stat("/leak")), 3*oneLeaf))
	alice.apply(alice.file("/leak", "secret"))
	alice.apply(alice.file("/leak", "clean"))
	alice.ok(alice.Purge(alice.ctx, alice.planPurge("/leak", []int64{6}, "/copy", "/leak", "/zeros")))
	bob.reads("/copy", "template")
	bob.reads("/leak", "clean")
	bob.reads("/zeros", string(make([]byte, 3*oneLeaf)))
}

func TestAPurgeFindsAFileInASnapshotThatNoLogReaches(t *testing.T) {
	faketime.Test(t, testAPurgeFindsAFileInASnapshotThatNoLogReaches)
}

func testAPurgeFindsAFileInASnapshotThatNoLogReaches(t *testing.T) {
	cluster, alice, _ := start(t, 1)
	alice.apply(client.Mkdir("/d", none), alice.file("/d/first", "1"), alice.file("/leak", "22"), alice.file("/other", "other"))
	alice.keepSnapshot("old")
	alice.apply(client.Rename("/d/first", "/leak"), alice.file("/leak", "333"))
	alice.expireHistory(cluster)
	plan, err := alice.PlanPurge(alice.ctx, "/leak")
	alice.ok(err)
	alice.ok(alice.Purge(alice.ctx, plan))
	old, err := alice.ViewSnapshot(alice.ctx, "old")
	alice.ok(err)
	for name, want := range map[string]error{"/d/first": client.ErrPurged, "/leak": client.ErrPurged, "/other": nil} {
		_, _, err := old.ReadFile(alice.ctx, name)
		alice.is(err, want)
	}
}

func TestAPurgeFindsWhatWasWrittenOnlyThroughAnotherLink(t *testing.T) {
	for _, how := range []string{"linked from it", "linked to it", "before the horizon"} {
		faketime.Run(t, how, func(t *testing.T) {
			cluster, alice, _ := start(t, 1)
			first, second := "/leak", "/link"
			if how == "linked to it" {
				first, second = second, first
			}
			alice.apply(alice.file(first, "1"), client.Link(first, second))
			if how == "before the horizon" {
				alice.expireHistory(cluster)
			}
			alice.apply(client.Remove("/leak"), client.Rename("/link", "/moved"))
			alice.apply(alice.file("/moved", "22"))
			alice.apply(client.Remove("/moved"))
			alice.planPurge("/leak", []int64{1, 2})
		})
	}
}

func TestAPurgeFindsRefusedSaves(t *testing.T) { faketime.Test(t, testAPurgeFindsRefusedSaves) }

func testAPurgeFindsRefusedSaves(t *testing.T) {
	_, alice, _ := start(t, 1)
	alice.apply(client.Mkdir("/d", none), alice.file("/other", "4444"))
	other := alice.stat("/other")
	alice.apply(client.Remove("/other"))
	refuse := func(change client.Change) { alice.is(alice.try(change, client.Remove("/nothing")), client.ErrNotExist) }
	refuse(alice.file("/d/leak", "1"))
	refuse(client.Recreate("/d/leak", other))
	alice.ok(alice.rule("/d", who("alice"), who("alice"), false))
	refuse(alice.file("/d/leak", "22"))
	refuse(alice.file("/d/unrelated", "333"))
	plan := alice.planPurge("/d/leak", []int64{1, 2})
	if len(plan.Shared) != 1 || plan.Shared[0].FirstAt != "/other" {
		t.Errorf("it counts %+v as shared", plan.Shared)
	}
	alice.ok(alice.Purge(alice.ctx, plan))
	alice.planPurge("/d/leak", nil)
}

func TestAPurgeFollowsAFileOnFromASnapshot(t *testing.T) {
	faketime.Test(t, testAPurgeFollowsAFileOnFromASnapshot)
}

func testAPurgeFollowsAFileOnFromASnapshot(t *testing.T) {
	cluster, alice, _ := start(t, 1)
	alice.apply(client.Mkdir("/a", none), alice.file("/a/leak", "1"))
	alice.keepSnapshot("old")
	alice.apply(client.Rename("/a", "/b"))
	alice.expireHistory(cluster)
	alice.apply(alice.file("/b/leak", "22"))
	alice.apply(client.RemoveAll("/b"))
	alice.planPurge("/a/leak", []int64{1, 2})
}

func TestAPurgeReachesWhatAProtectionHides(t *testing.T) {
	faketime.Test(t, testAPurgeReachesWhatAProtectionHides)
}

func testAPurgeReachesWhatAProtectionHides(t *testing.T) {
	cluster, alice, _ := start(t, 1)
	alice.apply(client.Mkdir("/keys", none), alice.file("/keys/k", "1"))
	old := alice.keepSnapshot("old")
	alice.apply(client.Remove("/keys/k"))
	alice.expireHistory(cluster)
	alice.apply(alice.file("/keys/k", "22"))
	alice.apply(client.Remove("/keys/k"))
	alice.protectFor("/keys", "alice")
	alice.ok(alice.Purge(alice.ctx, alice.planPurge("/keys/k", []int64{1, 2})))
	alice.ok(alice.RemoveRule(alice.ctx, "/keys"))
	alice.failsIn(old, "/keys/k", client.ErrPurged)
}

func TestAPurgeDoubtsAnOlderFileWhoseIndexIsMissing(t *testing.T) {
	faketime.Test(t, testAPurgeDoubtsAnOlderFileWhoseIndexIsMissing)
}

func testAPurgeDoubtsAnOlderFileWhoseIndexIsMissing(t *testing.T) {
	cluster, alice, _ := start(t, 1)
	alice.apply(alice.file("/large", noiseText(1, 5<<20)))
	alice.loseAllBlocks(cluster)
	alice.apply(alice.file("/leak", "secret"))
	alice.apply(client.Remove("/leak"))
	if _, err := alice.PlanPurge(alice.ctx, "/leak"); err == nil || !strings.Contains(err.Error(), "/large") {
		t.Fatalf("beside a present file with no index: %v", err)
	}
	alice.apply(client.Remove("/large"))
	if shared := alice.planPurge("/leak", nil).Shared; len(shared) != 1 || shared[0].FirstAt != "/large" {
		t.Fatalf("got %v", shared)
	}
}
