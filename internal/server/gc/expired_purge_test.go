package gc_test

import (
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/lab/fixture"
	"forkguard.dev/forkguard/internal/lab/inproc"
	"forkguard.dev/forkguard/internal/lab/skip"
)

// The index of another file is lost, so no sweep frees what has expired. See journal/bugs/a-purge-left-refused-saves.md.
func TestAPurgeErasesAVersionThatHasExpired(t *testing.T) {
	skip.Slow(t)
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

	first, plan := leakAndExpire(ctx, t, c)
	if err := alice.Purge(ctx, plan); !errors.Is(err, client.ErrUnswept) || !strings.Contains(err.Error(), "node 0 has not freed") {
		t.Fatalf("a purge gives %v, and reading the version that had expired %v", err, first.Verify(ctx, io.Discard))
	}
	if again := fixture.Must(alice.PlanPurge(ctx, "/leak")); len(again.Versions)+len(again.Shared) > 0 {
		t.Errorf("these are not purged: %+v", again)
	}

	ok(t, alice.RemoveSnapshot(ctx, "kept"))
	ok(t, alice.SetRetention(ctx, time.Second))
	for errors.Is(alice.AwaitSweeps(ctx), client.ErrUnswept) && ctx.Err() == nil {
		keepBusy(ctx, c)
	}
	if first.Verify(ctx, io.Discard) == nil || ctx.Err() != nil {
		t.Error("the node still gives the version that had expired", ctx.Err())
	}
}

func keepBusy(ctx context.Context, c *inproc.Cluster) {
	fixture.Must(c.Client("alice").WriteFile(ctx, "/busy", nil))
	fixture.Must(c.Client("bob").WriteFile(ctx, "/busy", nil))
	time.Sleep(50 * time.Millisecond)
}

// expire moves the horizon past an epoch. Retention is then long again.
func expire(ctx context.Context, t *testing.T, c *inproc.Cluster, epoch uint64) {
	alice := c.Client("alice")
	ok(t, alice.SetRetention(ctx, time.Second))
	for c.Frontend(0).Ledger.History.Horizon() <= epoch {
		keepBusy(ctx, c)
	}
	ok(t, alice.SetRetention(ctx, time.Hour))
}

// leakAndExpire returns a file's first version, which has expired, and a plan to purge the second.
func leakAndExpire(ctx context.Context, t *testing.T, c *inproc.Cluster) (first *client.File, plan *client.Purge) {
	alice := c.Client("alice")
	fixture.Must(alice.WriteFile(ctx, "/leak", []byte("first secret")))
	first = fixture.Must(alice.OpenFile(ctx, "/leak"))
	expire(ctx, t, c, fixture.Must(alice.WriteFile(ctx, "/leak", []byte("second secret"))).Epoch)
	fixture.Must(alice.Apply(ctx, client.Remove("/leak")))
	plan = fixture.Must(alice.PlanPurge(ctx, "/leak"))
	plan.Versions = append(plan.Versions, plan.Shared...)
	return first, plan
}

func TestAPurgeSucceedsOnlyWhileEveryNodeHasFreedWhatExpired(t *testing.T) {
	skip.Slow(t)
	t.Parallel()
	c := inproc.Start(t, 3)
	ctx := patient(t)
	alice := c.Client("alice")
	first, plan := leakAndExpire(ctx, t, c)
	ok(t, alice.Purge(ctx, plan))
	if first.Verify(ctx, io.Discard) == nil {
		t.Error("a node still gives the version that had expired")
	}

	wantUnswept := func(why string) {
		t.Helper()
		if err := alice.AwaitSweeps(ctx); !errors.Is(err, client.ErrUnswept) || !strings.Contains(err.Error(), why) {
			t.Errorf("want %q, got %v", why, err)
		}
	}
	c.Stop(2)
	wantUnswept("node 2 does not answer")
	ok(t, os.RemoveAll(filepath.Join(c.NodeDir(2), "data", "swept")))
	c.Restart(2)
	wantUnswept("node 2 has not freed")
}

// The version shares a pack with so much else that the pack is not rewritten.
func TestARestartBringsBackNoVersionThatHadExpired(t *testing.T) {
	skip.Slow(t)
	t.Parallel()
	c := inproc.Start(t, 1)
	ctx := patient(t)
	alice := c.Client("alice")
	fixture.Must(alice.WriteFile(ctx, "/other", noise(1, 60<<10)))
	fixture.Must(alice.WriteFile(ctx, "/leak", []byte("first secret")))
	first := fixture.Must(alice.OpenFile(ctx, "/leak"))
	expire(ctx, t, c, fixture.Must(alice.Apply(ctx, client.Remove("/leak"))).Epoch)
	ok(t, alice.AwaitSweeps(ctx))
	c.Stop(0)
	c.Restart(0)
	if first.Verify(ctx, io.Discard) == nil {
		t.Error("the node gives the version again")
	}
	ok(t, alice.AwaitSweeps(ctx))
}

func TestAPurgeWaitsForWhatOnlyARemovedSnapshotHad(t *testing.T) {
	skip.Slow(t)
	t.Parallel()
	c := inproc.Start(t, 1)
	ctx := patient(t)
	alice := c.Client("alice")
	fixture.Must(alice.WriteFile(ctx, "/leak", []byte("first secret")))
	first := fixture.Must(alice.OpenFile(ctx, "/leak"))
	ok(t, alice.AddSnapshot(ctx, "kept", fixture.Must(alice.View(ctx))))
	expire(ctx, t, c, fixture.Must(alice.Apply(ctx, client.Remove("/leak"))).Epoch)
	ok(t, alice.AwaitSweeps(ctx))
	ok(t, alice.RemoveSnapshot(ctx, "kept"))
	if err := alice.AwaitSweeps(ctx); err == nil && first.Verify(ctx, io.Discard) == nil {
		t.Error("the node says that it has freed a version, and gives it")
	}

	ok(t, alice.SetRetention(ctx, time.Second))
	for errors.Is(alice.AwaitSweeps(ctx), client.ErrUnswept) && ctx.Err() == nil {
		keepBusy(ctx, c)
	}
	if first.Verify(ctx, io.Discard) == nil || ctx.Err() != nil {
		t.Error("the node still gives the version", ctx.Err())
	}
}

// See journal/bugs/a-purge-trusted-a-lagging-nodes-horizon.md.
func TestAPurgeDoesNotGoByALaggingNodesHorizon(t *testing.T) {
	skip.Slow(t)
	t.Parallel()
	c := inproc.Start(t, 3)
	ctx := patient(t)
	alice := c.Client("alice")
	c.Stop(2)
	leakAndExpire(ctx, t, c)
	c.Stop(0)
	c.Stop(1)
	c.Restart(2)
	for !alice.Nodes(ctx)[2].Up && ctx.Err() == nil {
		time.Sleep(50 * time.Millisecond)
	}
	if err := alice.AwaitSweeps(ctx); !errors.Is(err, client.ErrUnswept) {
		t.Errorf("only a node that has heard of no expiry answers, and the wait for sweeps gives %v", err)
	}
}
