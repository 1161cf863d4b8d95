package ledger_test

import (
	"crypto/rand"
	"fmt"
	"testing"

	"forkguard.dev/forkguard/internal/core/format"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
	"forkguard.dev/forkguard/internal/lab/skip"
	"forkguard.dev/forkguard/internal/server/ledger/epoch"
)

func TestExpiredHistoryLeavesTheDisk(t *testing.T) {
	skip.Slow(t)
	if testing.Short() {
		t.Skip("it writes 150 MB")
	}
	a := newAging(t)
	for range 75 {
		var changes []format.Change
		for i := range 250 {
			c := a.write(fmt.Sprint(i))
			c.Attr.Xattrs = make([]byte, 4000)
			rand.Read(c.Attr.Xattrs)
			changes = append(changes, c)
		}
		if status := a.save(fx.Update(a.client.Policy, changes...), 0); status != format.OK {
			t.Fatal(status)
		}
		fx.Must(0, a.Saver.Checkpoint(unpaced))
	}
	a.limit(epoch.Limits{Horizon: a.Size()})
	a.prune()
	fx.Must(0, a.Pruner.Compact(t.Context()))
	if tables := a.Settle().Total().TablesSize; tables > 20<<20 {
		t.Errorf("1 MB of entries takes %d MB of tables", tables>>20)
	}
	if a.Restart(); len(a.files(a.Size())) != 250 {
		t.Error("files are missing")
	}
}
