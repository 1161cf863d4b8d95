package gc_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"testing"
	"time"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/lab/faketime"
	"forkguard.dev/forkguard/internal/lab/fixture"
	"forkguard.dev/forkguard/internal/lab/inproc"
	"forkguard.dev/forkguard/internal/lab/seeded"
)

// Rounds keep their former pace for a while, but the client keeps its blocks alive by the new period.
func TestAnUploadOutlastsARetentionThatGrows(t *testing.T) {
	faketime.Test(t, testAnUploadOutlastsARetentionThatGrows)
}

func testAnUploadOutlastsARetentionThatGrows(t *testing.T) {
	faketime.Parallel(t)
	c, ctx := inproc.Start(t, 1), patient(t)
	alice := c.Client("alice")
	ok(t, alice.SetRetention(ctx, 10*time.Second))
	growAfterARound := stall(func() {
		for c.Frontend(0).Ledger.History.Horizon() == 1 {
			keepBusy(ctx, c)
		}
		ok(t, alice.SetRetention(ctx, time.Hour))
		awaitSweeps(ctx, t, alice)
	})
	content := fixture.Must(alice.Upload(ctx, "/slow", io.MultiReader(bytes.NewReader(noise(1, 20<<20)), growAfterARound)))
	_, err := alice.Apply(ctx, client.Write("/slow", content, client.Attr{}))
	ok(t, err)
}

func awaitSweeps(ctx context.Context, t *testing.T, c *client.Client) {
	err := client.ErrUnswept
	for errors.Is(err, client.ErrUnswept) && ctx.Err() == nil {
		err = c.AwaitSweeps(ctx)
	}
	ok(t, err)
}

// Once the horizon rests, a sweep spares only what is served, and no longer all that the ledger keeps.
func TestASweepAtARestingHorizonSparesEveryServedState(t *testing.T) {
	faketime.Test(t, testASweepAtARestingHorizonSparesEveryServedState)
}

func testASweepAtARestingHorizonSparesEveryServedState(t *testing.T) {
	faketime.Parallel(t)
	c, ctx, dice := inproc.Start(t, 1), patient(t), seeded.Rand(t)
	alice, bob := c.Client("alice"), c.Client("bob")
	fixture.Must(alice.Apply(ctx, client.Mkdir("/cache", client.Attr{})))
	lasting := []string{"/a", "/b", "/c"}
	names := lasting
	if dice.IntN(2) == 0 {
		ok(t, alice.SetRule(ctx, client.Rule{Path: "/cache", Writers: []string{"alice", "bob"}, Scratch: true}))
		names = append([]string{"/cache/a", "/cache/b"}, lasting...)
	}
	var epochs []uint64
	save := func(by *client.Client, name string) {
		saved, err := by.WriteFile(ctx, name, noise(uint64(len(epochs)), 100<<10))
		ok(t, err)
		epochs = append(epochs, saved.Epoch)
	}
	for _, name := range names {
		save(alice, name)
	}
	epochs = epochs[len(epochs)-1:]
	ok(t, alice.SetRetention(ctx, 4*time.Second))
	snapshots := 0
	for i := 0; i < 60 || c.Frontend(0).Ledger.History.Horizon() <= epochs[10]; i++ {
		save([]*client.Client{alice, bob}[i%2], names[dice.IntN(len(names))])
		if dice.IntN(12) == 0 {
			ok(t, alice.AddSnapshot(ctx, fmt.Sprint("s", snapshots), fixture.Must(alice.View(ctx))))
			snapshots++
		}
		time.Sleep(200 * time.Millisecond)
	}
	ok(t, alice.SetRetention(ctx, time.Hour))
	awaitSweeps(ctx, t, alice)

	carol := c.Client("carol") // who has no block in her cache
	wantWhole := func(v *client.View, names []string) {
		t.Helper()
		for _, name := range names {
			if err := fixture.Must(v.OpenFile(ctx, name)).Verify(ctx, io.Discard); err != nil {
				t.Errorf("%s at epoch %d: %v", name, v.Epoch(), err)
			}
		}
	}
	wantWhole(fixture.Must(carol.View(ctx)), names)
	for i := range snapshots {
		wantWhole(fixture.Must(carol.ViewSnapshot(ctx, fmt.Sprint("s", i))), lasting)
	}
	for epoch := fixture.Must(carol.Retention(ctx)).Horizon; epoch <= epochs[len(epochs)-1]; epoch++ {
		wantWhole(fixture.Must(carol.ViewAt(ctx, epoch)), lasting)
	}
}
