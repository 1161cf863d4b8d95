package ledger_test

import (
	"errors"
	"testing"

	fx "forkguard.dev/forkguard/internal/lab/fixture"
	"forkguard.dev/forkguard/internal/server/ledger/epoch"
)

// The others have pruned what a new ledger still wants, since they have heard of a later horizon.
func TestEpochsThatHaveExpiredElsewhereAreNotCalledLost(t *testing.T) {
	for name, catchUp := range map[string]func(*aging, epoch.Limits) error{
		"it is cut off":          func(*aging, epoch.Limits) error { return errors.New("no leader") },
		"it hears of that later": func(a *aging, limits epoch.Limits) error { a.Limit(limits); return nil },
	} {
		t.Run(name, func(t *testing.T) {
			a := newAging(t)
			for range 3 {
				a.save(fx.Update(a.client.Policy, a.write("file")), 0)
				fx.Must(0, a.Saver.Checkpoint(unpaced))
			}
			limits := epoch.Limits{Horizon: a.Size()}
			other := a.Fork(a.Size())
			defer other.Close()
			a.goOnWith(fx.Must(a.History.Target()), a.Ledger)
			fx.Must(0, other.Saver.Checkpoint(unpaced))
			other.Limit(limits)
			fx.Must(0, other.Saver.Checkpoint(unpaced))
			fx.Must(other.Pruner.Prune(unpaced))

			fetch := from(other.Ledger)
			fetch.Freshen = func() error { return catchUp(a, limits) }
			fx.Must(0, a.Taker.Backfill(fetch, func() {}))
			if a.History.Lack().IsZero() || a.Store.Sought() {
				t.Errorf("it lacks %q, and calls that lost: %v", a.History.Lack(), a.Store.Sought())
			}
		})
	}
}
