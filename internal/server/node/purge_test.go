package node_test

import (
	"context"
	"errors"
	"math/rand/v2"
	"testing"
	"time"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/lab/faketime"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
	"forkguard.dev/forkguard/internal/lab/inproc"
)

func TestAPurgeReachesColdHistory(t *testing.T) { faketime.Test(t, testAPurgeReachesColdHistory) }

func testAPurgeReachesColdHistory(t *testing.T) {
	faketime.Parallel(t)
	c := startCold(t, 1, nil)
	alice := c.Client("alice")
	fx.Must(0, alice.Purge(c.ctx, fx.Must(alice.PlanPurge(c.ctx, "/plan"))))
	carol := c.Client("carol")
	for i, epoch := range c.epochs {
		if _, _, err := fx.Must(carol.ViewAt(c.ctx, epoch)).ReadFile(c.ctx, "/plan"); !errors.Is(err, client.ErrPurged) {
			t.Errorf("version %d gave %v", i, err)
		}
	}
	fx.Must(carol.Auditor().Advance(c.ctx, func() {}))
}

// A missing index otherwise stops all collection, for as long as a snapshot has its file.
func TestTheRestOfAPurgedFileIsCollectedThoughASnapshotHasIt(t *testing.T) {
	faketime.Test(t, testTheRestOfAPurgedFileIsCollectedThoughASnapshotHasIt)
}

func testTheRestOfAPurgedFileIsCollectedThoughASnapshotHasIt(t *testing.T) {
	faketime.Parallel(t)
	c := inproc.Start(t, 1)
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	defer cancel()
	alice := c.Client("alice")
	leak := make([]byte, 6<<20)
	rand.NewChaCha8([32]byte{}).Read(leak)
	fx.Must(alice.WriteFile(ctx, "/leak", leak))
	fx.Must(alice.WriteFile(ctx, "/other", []byte("other")))
	fx.Must(0, alice.AddSnapshot(ctx, "kept", fx.Must(alice.View(ctx))))
	fx.Must(alice.Apply(ctx, client.Remove("/leak"), client.Remove("/other")))
	fx.Must(0, alice.Purge(ctx, fx.Must(alice.PlanPurge(ctx, "/leak"))))
	fx.Must(0, alice.SetRetention(ctx, time.Second))
	waitFor(ctx, t, "the file's blocks are freed", func() bool { return c.Stats(0).Blocks.Bytes < 1<<20 })
	if got, _, err := fx.Must(c.Client("bob").ViewSnapshot(ctx, "kept")).ReadFile(ctx, "/other"); string(got) != "other" {
		t.Errorf("the snapshot's other file reads %q, %v", got, err)
	}
}
