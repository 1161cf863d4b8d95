package client_test

import (
	"slices"
	"testing"
	"time"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/device/secret"
	"forkguard.dev/forkguard/internal/lab/faketime"
	"forkguard.dev/forkguard/internal/lab/inproc"
)

// plant saves a file that names any block as its root.
func (u user) plant(path string, root format.Hash, levels uint8, blocks ...[]byte) {
	u.t.Helper()
	u.ok(u.Forge(u.ctx, u.file(path, "bait"), func(_ *secret.Zone, c *format.Change) {
		c.Content.Root = root
		c.Content.Levels = levels
	}, blocks...))
}

func (u user) wantShared(plan *client.Purge, want ...string) {
	u.t.Helper()
	if !slices.EqualFunc(plan.Shared, want, func(v client.PurgedVersion, path string) bool { return v.FirstAt == path }) {
		u.t.Fatalf("shared are %+v, want those of %v", plan.Shared, want)
	}
}

func (u user) expireHistory(cluster *inproc.Cluster) {
	u.t.Helper()
	u.ok(u.SetRetention(u.ctx, time.Second))
	for end := cluster.Stats(0).Frontend.Size; cluster.Stats(0).Frontend.Horizon <= end; time.Sleep(100 * time.Millisecond) {
		u.apply(client.Write("/clock", nil, none))
	}
	u.ok(u.SetRetention(u.ctx, time.Hour))
}

func TestAPurgeSparesWhatAWriterHasPlantedFromOtherFiles(t *testing.T) {
	faketime.Test(t, testAPurgeSparesWhatAWriterHasPlantedFromOtherFiles)
}

func testAPurgeSparesWhatAWriterHasPlantedFromOtherFiles(t *testing.T) {
	cluster, alice, bob := start(t, 1)
	large := noiseText(1, 5<<20) // Keys are random, so only what is over the largest leaf is sure to be cut.
	alice.apply(client.Mkdir("/private", none))
	alice.ok(alice.SetRule(alice.ctx, client.Rule{Path: "/private", Readers: []string{"alice", "carol"}, Writers: []string{"alice"}}))
	alice.apply(alice.file("/private/small", "release 1"), alice.file("/private/large", large))
	alice.keepSnapshot("v1")
	block, err := alice.Block(alice.ctx, alice.stat("/private/large").Tree)
	alice.ok(err)
	var index format.Index
	alice.ok(codec.Decode(block, &index))
	bob.plant("/leak", alice.stat("/private/small").Tree, 1)
	bob.plant("/leak", index.Children[1], 1)
	bob.apply(bob.file("/leak", "secret"))
	bob.apply(client.Write("/copy", bob.OpenInfo(bob.stat("/leak")).Content(), none))
	alice.apply(client.Remove("/leak"), client.Remove("/copy"), client.Remove("/private/small"), client.Remove("/private/large"))

	plan := alice.planPurge("/leak", []int64{6})
	alice.wantShared(plan, "/private/small", "/private/large")
	alice.ok(alice.Purge(alice.ctx, plan))
	carol := as(t, cluster, "carol")
	view, err := carol.ViewSnapshot(carol.ctx, "v1")
	carol.ok(err)
	for path, want := range map[string]string{"/private/small": "release 1", "/private/large": large} {
		if got, _, err := view.ReadFile(carol.ctx, path); string(got) != want {
			t.Errorf("%s has %d other bytes: %v", path, len(got), err)
		}
	}
}

func TestAPurgeSparesWhatWasPlantedBeforeTheHorizon(t *testing.T) {
	faketime.Test(t, testAPurgeSparesWhatWasPlantedBeforeTheHorizon)
}

func testAPurgeSparesWhatWasPlantedBeforeTheHorizon(t *testing.T) {
	cluster, alice, _ := start(t, 1)
	alice.apply(alice.file("/snapped", "1"), alice.file("/lasting", "22"))
	alice.plant("/leak", alice.stat("/snapped").Tree, 1)
	alice.keepSnapshot("old")
	alice.plant("/leak", alice.stat("/lasting").Tree, 1)
	alice.apply(client.Remove("/snapped"))
	alice.expireHistory(cluster)
	alice.apply(client.Remove("/lasting"), client.Remove("/leak"))
	alice.wantShared(alice.planPurge("/leak", nil), "/snapped", "/lasting")
}

func TestAPurgePassesOverWhatADirectoryHeldBeforeItWasProtected(t *testing.T) {
	faketime.Test(t, testAPurgePassesOverWhatADirectoryHeldBeforeItWasProtected)
}

func testAPurgePassesOverWhatADirectoryHeldBeforeItWasProtected(t *testing.T) {
	cluster, alice, _ := start(t, 1)
	alice.apply(client.Mkdir("/p", none), alice.file("/p/f", "1"))
	alice.keepSnapshot("old")
	alice.expireHistory(cluster)
	alice.apply(alice.file("/p/f", "22"))
	alice.plant("/leak", alice.stat("/p/f").Tree, 1)
	alice.apply(client.Remove("/p/f"), alice.file("/leak", "secret"))
	alice.ok(alice.SetRule(alice.ctx, client.Rule{Path: "/p", Writers: []string{"alice"}, Protected: true}))
	alice.apply(client.Remove("/leak"))
	alice.planPurge("/leak", []int64{6})
}
