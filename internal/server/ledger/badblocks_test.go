package ledger_test

import (
	"testing"

	"forkguard.dev/forkguard/internal/core/format"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
	"forkguard.dev/forkguard/internal/server/ledger"
	"forkguard.dev/forkguard/internal/server/ledger/store"
)

// The node neither serves nor votes until it has a successor, and each read of a rotten block can take a tenth of a second.
func TestRemainsReadARottenBlockOnlyOnce(t *testing.T) {
	a := newAging(t)
	for i := range 2000 {
		a.Order(nil, format.Hash{byte(i), byte(i >> 8)})
	}
	fx.Must(0, a.Saver.Checkpoint(unpaced))
	a.Restart()
	name, size := a.LargestTable('t')
	fx.Must(0, a.Close())
	disk := &rottenDisk{FS: a.Options.FS, file: name, offset: size / 8}
	remains := fx.Must(ledger.OpenRemains(store.Options{Dir: a.Options.Dir, FS: disk}))

	successor := a.successor(remains)
	if reads := disk.reads.Load(); reads != 1 {
		t.Errorf("the rotten block was read %d times", reads)
	}
	fx.Must(0, remains.Close())
	a.Ledger = fx.Must(ledger.Open(a.Options, &a.team.Genesis))
	a.wantWhole(successor, a.Ledger)
}
