package ledger_test

import (
	"testing"

	"forkguard.dev/forkguard/internal/core/format"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
	"forkguard.dev/forkguard/internal/lab/skip"
	"forkguard.dev/forkguard/internal/server/ledger/epoch"
)

// loseWarmEpochs goes on with a new ledger, to which nobody can give those.
func (c *cooler) loseWarmEpochs(numbers ...uint64) {
	fx.Must(c.client.Accept(c.Answer(c.client, nil, c.Size(), nil)))
	fx.Must(0, c.Saver.Checkpoint(unpaced))
	old := c.goOnWith(fx.Must(c.History.Target()), c.Ledger)
	for _, number := range numbers {
		old.LoseStructures(number)
	}
	backfill(c.Ledger, old)
}

func TestLostEpochsExpireBesideAColdSnapshot(t *testing.T) {
	skip.Slow(t)
	seeds(t, 8, func(w *wanderer) {
		c := newCooler(w)
		c.work(false)
		c.snapshot(0, c.update(fx.Do(format.MakeDir, "gone"), c.write("gone/file"), fx.Do(format.MakeDir, "gone/moved"), c.write("gone/moved/file")))
		c.coolAll()
		c.snapshot(1, c.History.Chain().End())
		lost := c.Size()
		c.snapshot(2, lost)
		c.update(fx.Do(format.MakeDir, "new"), fx.Move("gone/moved", "new/moved"))
		c.update(fx.Do(format.RemoveTree, "gone"), c.write("new/moved/file"))
		c.work(false)
		c.loseWarmEpochs(lost, lost+1, lost+2, c.Size()-1)
		if c.cool(c.Size()); c.History.Lack().IsZero() || c.History.Chain().End() != c.History.Lack().Epochs[0].From {
			t.Fatalf("cold history goes up to %d, and the ledger lacks %q, which have not expired", c.History.Chain().End(), c.History.Lack())
		}

		c.work(false)
		c.limit(epoch.Limits{Horizon: c.Size()})
		for range 12 { // so that the bridges are merged too
			c.work(false)
			c.cool(c.Size())
		}
		if !c.History.Lack().IsZero() {
			t.Fatalf("with the horizon at %d, the ledger still lacks %q", c.History.Horizon(), c.History.Lack())
		}
		c.coolAll()
		c.checkAnswers()
	})
}
