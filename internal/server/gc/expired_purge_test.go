package gc_test

import (
	"io"
	"os"
	"path/filepath"
	"testing"
	"time"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/lab/fixture"
	"forkguard.dev/forkguard/internal/lab/inproc"
	"forkguard.dev/forkguard/internal/lab/openbug"
)

// The index of another file is lost, so no sweep frees what has expired. See journal/bugs/a-purge-left-refused-saves.md.
func TestAPurgeErasesAVersionThatHasExpired(t *testing.T) {
	openbug.Expect(t)
	t.Parallel()
	c := inproc.Start(t, 1)
	ctx := patient(t)
	alice := c.Client("alice")
	fixture.Must(alice.WriteFile(ctx, "/large", noise(1, 10<<20)))
	ok(t, alice.AddSnapshot(ctx, "kept", fixture.Must(alice.View(ctx))))
	fixture.Must(alice.Apply(ctx, client.Remove("/large")))
	c.Stop(0)
	ok(t, os.RemoveAll(filepath.Join(c.NodeDir(0), "data", "blocks")))
	c.Restart(0)

	fixture.Must(alice.WriteFile(ctx, "/leak", []byte("first secret")))
	first := fixture.Must(alice.OpenFile(ctx, "/leak"))
	replaced := fixture.Must(alice.WriteFile(ctx, "/leak", []byte("second secret"))).Epoch
	ok(t, alice.SetRetention(ctx, time.Second))
	for c.Frontend(0).Ledger.Horizon() <= replaced {
		fixture.Must(alice.WriteFile(ctx, "/busy", nil))
		fixture.Must(c.Client("bob").WriteFile(ctx, "/busy", nil))
		time.Sleep(50 * time.Millisecond)
	}
	ok(t, alice.SetRetention(ctx, time.Hour))
	fixture.Must(alice.Apply(ctx, client.Remove("/leak")))
	plan := fixture.Must(alice.PlanPurge(ctx, "/leak"))
	plan.Versions = append(plan.Versions, plan.Shared...)
	ok(t, alice.Purge(ctx, plan))
	if first.Verify(ctx, io.Discard) == nil {
		openbug.Shown(t, "the node still gives the version that had expired")
	}
}
