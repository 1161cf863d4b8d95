package client_test

import (
	"context"
	"errors"
	"testing"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/device/home"
	"forkguard.dev/forkguard/internal/lab/faketime"
	"forkguard.dev/forkguard/internal/lab/fixture"
	"forkguard.dev/forkguard/internal/lab/inproc"
)

func (u user) protect(dir string) {
	fixture.Must(u.Apply(u.ctx, client.Mkdir(dir, none)))
	u.ok(u.SetRule(u.ctx, client.Rule{Path: dir, Writers: []string{client.Everyone}, Protected: true}))
}

// wantSealedAfter runs an operation, which may be refused, and looks at once.
func (u user) wantSealedAfter(name string, operation func() error) {
	u.t.Helper()
	if err := operation(); err != nil && !errors.Is(err, client.ErrNotExist) {
		u.t.Fatal(err)
	}
	if !u.Status().Sealed {
		u.t.Errorf("%s returned before its seal", name)
	}
}

func (u user) wantEveryOperationSealed(ctx context.Context, dir string) {
	u.t.Helper()
	u.wantSealedAfter("a save", func() error {
		_, err := u.WriteFile(ctx, dir+"/saved", []byte("x"))
		return err
	})
	u.wantReadsSealed(ctx, dir)
}

func (u user) wantReadsSealed(ctx context.Context, dir string) {
	u.t.Helper()
	u.wantSealedAfter("a read of a missing file", func() error {
		_, _, err := u.ReadFile(ctx, dir+"/missing")
		return err
	})
	u.wantSealedAfter("a listing", func() error {
		_, _, err := u.ReadDir(ctx, dir)
		return err
	})
	u.wantSealedAfter("a read through a view", func() error {
		_, err := fixture.Must(u.ViewOf(u.ctx, "/elsewhere")).Stat(ctx, dir+"/missing")
		return err
	})
}

// sealAlways gives a home "settings seal always".
func sealAlways(cluster *inproc.Cluster, name string) {
	cluster.CloseClient(name)
	folder := home.Dir(cluster.Home(name))
	settings := fixture.Must(folder.Settings())
	settings.SealFirst = true
	fixture.Must(0, folder.SetSettings(settings))
}

func TestAReadInAProtectedDirectoryIsSealedFirstWhateverTheSetting(t *testing.T) {
	faketime.Test(t, testAReadInAProtectedDirectoryIsSealedFirstWhateverTheSetting)
}

func testAReadInAProtectedDirectoryIsSealedFirstWhateverTheSetting(t *testing.T) {
	cluster, alice, _ := start(t, 1)
	bob := as(t, cluster, "bob")
	alice.protect("/keys")
	bob.wantReadsSealed(bob.ctx, "/keys")
	fixture.Must(alice.WriteFile(alice.ctx, "/keys/release", []byte("x")))
	bob.wantReadsSealed(bob.ctx, "/keys")
}

func TestEveryOperationIsSealedFirstWithTheSettingOrOnRequest(t *testing.T) {
	faketime.Test(t, testEveryOperationIsSealedFirstWithTheSettingOrOnRequest)
}

func testEveryOperationIsSealedFirstWithTheSettingOrOnRequest(t *testing.T) {
	cluster, alice, _ := start(t, 1)
	bob := as(t, cluster, "bob")
	alice.protect("/keys")
	fixture.Must(alice.Apply(alice.ctx, client.Mkdir("/plain", none)))
	for _, dir := range []string{"/plain", "/keys"} {
		bob.wantEveryOperationSealed(client.SealFirst(bob.ctx), dir)
	}

	sealAlways(cluster, "carol")
	carol := as(t, cluster, "carol")
	for _, dir := range []string{"/plain", "/keys"} {
		carol.wantEveryOperationSealed(carol.ctx, dir)
	}
}

func TestByDefaultAReadTakesOneRoundTripAndOneSync(t *testing.T) {
	faketime.Test(t, testByDefaultAReadTakesOneRoundTripAndOneSync)
}

func testByDefaultAReadTakesOneRoundTripAndOneSync(t *testing.T) {
	_, alice, bob := start(t, 1)
	fixture.Must(alice.WriteFile(alice.ctx, "/f", []byte("x")))
	fixture.Must(bob.WriteFile(bob.ctx, "/g", nil)) // which dates his work, so that no seal falls due
	stats := bob.Stats()
	trips, syncs, releases := stats.RoundTrips.Load(), stats.Syncs.Load(), stats.Releases.Load()
	const reads = 5
	for range reads {
		if data, _, err := bob.ReadFile(bob.ctx, "/f"); string(data) != "x" {
			t.Fatalf("got %q, and %v", data, err)
		}
	}
	if n := stats.RoundTrips.Load() - trips; n != reads || stats.Seals.Load() > 0 {
		t.Errorf("%d reads took %d round trips, and there were %d seals", reads, n, stats.Seals.Load())
	}
	if n := stats.Syncs.Load() - syncs; n < reads || n > reads+stats.Releases.Load()-releases {
		t.Errorf("%d reads took %d syncs", reads, n)
	}
}

// BenchmarkSealFirst measures one operation at a time on three nodes.
func BenchmarkSealFirst(b *testing.B) {
	cluster := inproc.Start(b, 3)
	alice := cluster.Client("alice")
	for name, ctx := range map[string]context.Context{"pins": b.Context(), "first": client.SealFirst(b.Context())} {
		b.Run("save/"+name, func(b *testing.B) {
			for b.Loop() {
				fixture.Must(alice.WriteFile(ctx, "/f", []byte("x")))
			}
		})
		b.Run("read/"+name, func(b *testing.B) {
			for b.Loop() {
				fixture.Must(alice.Stat(ctx, "/f"))
			}
		})
	}
	fixture.Must(alice.Apply(b.Context(), client.Mkdir("/keys", none)))
	if err := alice.SetRule(b.Context(), client.Rule{Path: "/keys", Writers: []string{"alice"}, Protected: true}); err != nil {
		b.Fatal(err)
	}
	b.Run("read/protected", func(b *testing.B) {
		for b.Loop() {
			fixture.Must(alice.Stat(b.Context(), "/keys"))
		}
	})
}
