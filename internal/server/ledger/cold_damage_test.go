package ledger_test

import (
	"maps"
	"testing"

	fx "forkguard.dev/forkguard/internal/lab/fixture"
	"forkguard.dev/forkguard/internal/lab/skip"
)

// The only node has no other source than its damaged ledger and its blocks.
func TestColdHistoryMakesUpForDamageToTheOnlyLedger(t *testing.T) {
	skip.Slow(t)
	t.Parallel()
	c := newCooler(newWanderer(t, 0))
	old := c.update(c.write("old"))
	c.makeManyFiles("a")
	c.coolAll()
	c.CompactAll() // so that the hash of the genesis is in the bad block too
	for name, at := range map[string]flip{"the tree": {'l', 50}, "hashes": {'t', 5}} {
		t.Run(name, func(t *testing.T) {
			c.t = t
			l := c.successor(c.damaged(c.Server, at))
			if !l.History.Lack().IsZero() || !maps.Equal(served(l), served(c.Ledger)) || !maps.Equal(c.filesIn(l, old), c.files(old)) {
				t.Errorf("it has other files, and lacks %q", l.History.Lack())
			}
		})
	}
}

// Every cold state is undone from the first warm one, whose header is also in the last run.
func TestDamagedWarmHeadersCostNoColdState(t *testing.T) {
	t.Parallel()
	c := newCooler(newWanderer(t, 0))
	old := c.update(c.write("old"))
	c.makeManyFiles("a")
	c.coolAll()
	c.update(c.write("new"))
	fx.Must(0, c.Saver.Checkpoint(unpaced))
	if l := c.successor(c.damaged(c.Server, flip{'h', 5})); !maps.Equal(c.filesIn(l, old), c.files(old)) {
		t.Error("a cold state has other files")
	}
}
