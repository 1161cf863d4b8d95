package gc_test

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/lab/fixture"
	"forkguard.dev/forkguard/internal/lab/skip"
	"forkguard.dev/forkguard/internal/server/blocks/bucket"
	"forkguard.dev/forkguard/internal/server/gc"
	"forkguard.dev/forkguard/internal/server/ledger/epoch"
)

// A stopper is a block store whose node is shut down in the middle of a sweep.
type stopper struct {
	gc.Blocks
	stop func()
}

func (s stopper) Sweep(ctx context.Context, _ func(format.Hash) bool, _ time.Time) error {
	s.stop()
	return ctx.Err()
}

func (stopper) SweepMargin() time.Duration { return 0 }

func (stopper) LeftGarbage() bool { return false }

func (stopper) TakeOldestArrival() time.Time { return time.Time{} }

func (stopper) TakeOldestSpared() time.Time { return time.Time{} }

func (stopper) Share() bucket.Share { return bucket.Share{} }

func (stopper) LacksVersioning(context.Context) bool { return false }

// briefServer returns a server whose rounds are due every second.
func briefServer(t *testing.T) *fixture.Server {
	team := fixture.NewTeam(0)
	server, admin := team.Server(), team.Client(0)
	t.Cleanup(func() { server.Close() })
	settings := admin.Policy.Settings
	settings.Retention = 2
	amendment := team.Amendment(admin.Policy, 0, format.Edits{Settings: &settings})
	server.OrderOps(admin.SignCounted(format.Structure{Op: format.OpAmend, Amendment: amendment}))
	return server
}

// Such a round would fail, and put off the next.
func TestNoRoundBeginsBeforeTheNodeIsReady(t *testing.T) {
	skip.Slow(t)
	t.Parallel()
	server, limit := briefServer(t), patient(t)
	ctx, stop := context.WithCancel(limit)
	defer stop()
	readyAt := time.Now().Add(2 * time.Second)
	ready := func() bool { return time.Now().After(readyAt) }
	c := gc.Collector{
		Ready:  ready,
		Ledger: server.Ledger, Blocks: stopper{}, LastRoundFile: filepath.Join(t.TempDir(), "diary"), Clock: time.Now, Logger: slog.New(slog.DiscardHandler),
		Propose: func([]byte) error {
			if !ready() {
				t.Error("a round has begun")
			}
			stop()
			return ctx.Err()
		},
	}
	c.Run(ctx)
	ok(t, limit.Err())
}

func TestARoundThatAShutdownCutsShortIsNotDone(t *testing.T) {
	skip.Slow(t)
	t.Parallel()
	server := briefServer(t)
	diary, long := filepath.Join(t.TempDir(), "diary"), time.Now().Add(-time.Hour).Truncate(time.Second)
	ok(t, os.WriteFile(diary, nil, 0o600))
	ok(t, os.Chtimes(diary, long, long))
	limit := patient(t)
	ctx, stop := context.WithCancel(limit)
	defer stop()
	c := gc.Collector{
		Ready:  func() bool { return true },
		Ledger: server.Ledger, Blocks: stopper{stop: stop}, LastRoundFile: diary, Clock: time.Now, Logger: slog.New(slog.DiscardHandler),
		Propose: func(encoded []byte) error {
			var item epoch.Item
			ok(t, codec.Decode(encoded, &item))
			server.Limit(*item.Limits)
			return server.Saver.Checkpoint(func() error { return nil })
		},
		Barrier: func() (uint64, error) { return server.Size(), nil },
	}
	c.Run(ctx)
	ok(t, limit.Err())
	if done := fixture.Must(os.Stat(diary)).ModTime(); !done.Equal(long) {
		t.Errorf("the round counts as done at %v", done)
	}
}
