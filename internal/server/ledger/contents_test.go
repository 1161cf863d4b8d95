package ledger_test

import (
	"maps"
	"math/rand/v2"
	"testing"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/lab/fixture"
	"forkguard.dev/forkguard/internal/lab/seeded"
	"forkguard.dev/forkguard/internal/server/ledger/epoch"
)

// Backups and sweeps go by this list. With a file too few they lose it, and with one too many they wait for blocks that are gone.
func TestTheServedContentsAreTheFilesOfTheServedStates(t *testing.T) {
	for seed := range seeded.Seeds(t, 6) {
		if seed > 0 && testing.Short() {
			break
		}
		a := newAging(t)
		r := rand.New(rand.NewPCG(seed, 1))
		was := map[uint64]map[format.Hash]bool{}
		for range 200 {
			served := a.History.Horizon() + r.Uint64N(a.Size()-a.History.Horizon()+1)
			switch n := r.IntN(30); {
			case n < 3:
				fixture.Must(0, a.Saver.Checkpoint(unpaced))
			case n < 5:
				a.snapshot(uint32(r.IntN(min(len(a.client.Policy.Snapshots)+1, 3))), uint64(r.IntN(2))*served)
			case n < 7:
				a.limit(epoch.Limits{Horizon: served})
				a.prune()
				a.Restart()
				a.checkServed(was)
			default:
				a.save(fixture.Update(a.client.Policy, a.randomChange(r)), 0)
			}
			was[a.Size()] = a.files(a.Size())
		}
	}
}

func (a *aging) checkServed(was map[uint64]map[format.Hash]bool) {
	want := map[format.Hash]bool{}
	for size, files := range was {
		if size >= a.History.Horizon() || a.client.Policy.IsSnapshot(size) {
			maps.Copy(want, files)
		}
	}
	got := map[format.Hash]bool{}
	fixture.Must(0, a.Lister.ServedContents(unpaced, func(h format.Hash, _ uint8) error {
		got[h] = true
		return nil
	}))
	if !maps.Equal(got, want) {
		a.t.Fatalf("%d files are listed, and %d are served", len(got), len(want))
	}
}
