package gc

import (
	"context"
	"log/slog"
	"path/filepath"
	"testing"
	"time"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/lab/fixture"
	"forkguard.dev/forkguard/internal/server/blocks/bucket"
	"forkguard.dev/forkguard/internal/server/ledger/epoch"
)

// emptyStore has no blocks, and says what a test has set.
type emptyStore struct {
	Blocks
	isGarbageLeft   bool
	arrival, spared time.Time
	share           bucket.Share
	unusedSince     time.Time // of the last sweep
}

func (s *emptyStore) Sweep(_ context.Context, _ func(format.Hash) bool, unusedSince time.Time) error {
	s.unusedSince = unusedSince
	return nil
}

func (s *emptyStore) TakeOldestSpared() time.Time { return s.spared }

func (s *emptyStore) Share() bucket.Share { return s.share }

func (*emptyStore) SweepMargin() time.Duration { return 0 }

func (s *emptyStore) LeftGarbage() bool { return s.isGarbageLeft }

func (s *emptyStore) TakeOldestArrival() (t time.Time) {
	t, s.arrival = s.arrival, t
	return t
}

func TestANodeClaimsASweepOnlyWhileNoGarbageIsLeftOrHasArrived(t *testing.T) {
	team := fixture.NewTeam(0)
	server, admin := team.Server(), team.Client(0)
	defer server.Close()
	server.OrderOps(admin.SignCounted(format.Structure{Op: format.OpSeal}))
	horizon := server.Size()
	server.Limit(epoch.Limits{Horizon: horizon})
	fixture.Must(0, server.Saver.Checkpoint(func() error { return nil }))

	store, file, now := new(emptyStore), filepath.Join(t.TempDir(), "swept"), time.Now()
	start := func() *Collector {
		return &Collector{Ledger: server.Ledger, Blocks: store, SweptFile: file, Logger: slog.New(slog.DiscardHandler)}
	}
	c := start()
	c.growth.add(now.Add(-time.Hour), horizon)
	want := func(when string, size uint64) {
		t.Helper()
		if running, restarted := c.Swept(), start().Swept(); running != size || restarted != size {
			t.Errorf("%s it claims %d, and after a restart %d; want %d", when, running, restarted, size)
		}
	}
	store.isGarbageLeft = true
	fixture.Must(c.sweepExpired(t.Context(), now, horizon))
	want("with garbage in a trash", 0)
	store.isGarbageLeft = false
	fixture.Must(c.sweepExpired(t.Context(), now, horizon))
	want("with none", horizon)
	store.arrival = now.Add(time.Second)
	want("once a new block has come", horizon)
	store.arrival = now.Add(-time.Second)
	want("once an old block has come", 0)
	fixture.Must(c.sweepExpired(t.Context(), now, horizon))
	want("after the next sweep", horizon)

	store.spared = now.Add(-2 * time.Hour)
	fixture.Must(c.sweepExpired(t.Context(), now, horizon))
	want("once it has spared an expired version for its late upload", 0)
	store.spared = now.Add(-time.Minute)
	fixture.Must(c.sweepExpired(t.Context(), now, horizon))
	want("once it has spared only a later one", horizon)

	store.spared = time.Time{}
	store.share.Add(7)
	want("once it has taken over a part of the bucket", 0)
	c = start()
	c.last.time = now.Add(time.Minute)
	fixture.Must(c.sweepExpired(t.Context(), now.Add(-24*time.Hour), horizon))
	if want("after a sweep of that part", horizon); !store.unusedSince.Equal(now) {
		t.Errorf("that sweep spared all since %v", store.unusedSince)
	}
	store.share = bucket.Share{}
	want("once it has given the part back", horizon)
}
