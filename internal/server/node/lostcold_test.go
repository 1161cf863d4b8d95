package node_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/lab/faketime"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
	"forkguard.dev/forkguard/internal/lab/skip"
)

func TestAPurgeErasesWhatItFindsBesideLostHistory(t *testing.T) {
	faketime.Test(t, testAPurgeErasesWhatItFindsBesideLostHistory)
}

func testAPurgeErasesWhatItFindsBesideLostHistory(t *testing.T) {
	faketime.Parallel(t)
	c := startCold(t, 1, nil)
	c.Stop(0)
	fx.Must(0, os.RemoveAll(filepath.Join(c.data(0), "blocks")))
	c.WarmFor = time.Hour
	c.Restart(0)
	alice := c.Client("alice")
	fx.Must(alice.WriteFile(c.ctx, "/plan", []byte("secret")))
	old := fx.Must(alice.OpenFile(c.ctx, "/plan"))
	fx.Must(alice.Apply(c.ctx, client.Remove("/plan")))
	plan, err := alice.PlanPurge(c.ctx, "/plan")
	if err != nil || !plan.Partial || len(plan.Versions) != 0 || len(plan.Shared) != 1 {
		t.Fatalf("the plan is %+v: %v", plan, err)
	}
	plan.Versions = plan.Shared
	fx.Must(0, alice.Purge(c.ctx, plan))
	if _, err := old.ReadAt(c.ctx, make([]byte, 1), 0); !errors.Is(err, client.ErrPurged) {
		t.Errorf("the version gives %v", err)
	}
}

func (c *coldCluster) restartWarmFor(d time.Duration) {
	c.Stop(0)
	c.WarmFor = d
	c.Restart(0)
}

func TestALostBlockOfColdHistoryLeavesSnapshotsReadable(t *testing.T) {
	skip.Slow(t)
	faketime.Test(t, testALostBlockOfColdHistoryLeavesSnapshotsReadable)
}

func testALostBlockOfColdHistoryLeavesSnapshotsReadable(t *testing.T) {
	faketime.Parallel(t)
	c := startCold(t, 1, nil)
	alice := c.Client("alice")
	briefly := c.WarmFor
	c.restartWarmFor(time.Hour) // or on a slow machine the state could be cold before it is a snapshot
	fx.Must(alice.WriteFile(c.ctx, "/empty", nil))
	snapshot := fx.Must(alice.View(c.ctx))
	fx.Must(0, alice.AddSnapshot(c.ctx, "kept", snapshot))
	c.restartWarmFor(briefly)
	c.awaitCold(0, fx.Must(alice.Apply(c.ctx, client.Remove("/empty"))).Epoch)
	c.Stop(0)
	blocks, kept := filepath.Join(c.data(0), "blocks"), filepath.Join(t.TempDir(), "blocks")
	fx.Must(0, os.CopyFS(kept, os.DirFS(blocks)))
	c.Restart(0)
	c.awaitCold(0, fx.Must(alice.WriteFile(c.ctx, "/later", nil)).Epoch)
	c.Stop(0) // and it loses only blocks that were made after the snapshot's
	fx.Must(0, errors.Join(os.RemoveAll(blocks), os.CopyFS(blocks, os.DirFS(kept))))
	c.Restart(0)
	if _, err := snapshot.Stat(c.ctx, "/empty"); err != nil {
		t.Errorf("the snapshot gives: %v", err)
	}
}

func TestASnapshotOfAStateThatWasColdAlreadyOutlastsAllColdBlocks(t *testing.T) {
	skip.Slow(t)
	faketime.Test(t, testASnapshotOfAStateThatWasColdAlreadyOutlastsAllColdBlocks)
}

func testASnapshotOfAStateThatWasColdAlreadyOutlastsAllColdBlocks(t *testing.T) {
	faketime.Parallel(t)
	c := startCold(t, 1, nil)
	alice := c.Client("alice")
	snapshot := fx.Must(alice.ViewAt(c.ctx, c.epochs[0]))
	fx.Must(0, alice.AddSnapshot(c.ctx, "kept", snapshot))
	c.awaitCold(0, fx.Must(alice.WriteFile(c.ctx, "/later", nil)).Epoch)
	c.Stop(0)
	fx.Must(0, os.RemoveAll(filepath.Join(c.data(0), "blocks")))
	c.Restart(0)
	if _, err := snapshot.Stat(c.ctx, "/plan"); err != nil {
		t.Errorf("the snapshot gives: %v", err)
	}
}
