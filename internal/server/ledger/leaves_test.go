package ledger_test

import (
	"maps"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"forkguard.dev/forkguard/internal/core/format"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
	"forkguard.dev/forkguard/internal/server/ledger/epoch"
	"forkguard.dev/forkguard/internal/server/ledger/store"
)

// Of expired epochs only the hashes are left, and the subtrees above them from 32 epochs up. One ledger has
// lost those just before some epoch, and the other those from there on. So neither can prove what it has there.
func TestTheHashesOfExpiredEpochsAreJoinedFromTwoDamagedLedgers(t *testing.T) {
	a := newAging(t)
	for i := range 3000 {
		a.Order(nil, format.Hash{byte(i), byte(i >> 8)})
	}
	fx.Must(0, a.Saver.Checkpoint(unpaced))
	var damaged []giver
	for _, lost := range []epoch.Span{{From: 390, To: 781}, {From: 781, To: 1170}} {
		s := a.Fork(a.Size())
		defer s.Close()
		fx.Must(0, s.Saver.Checkpoint(unpaced))
		s.LoseExpiredHashes(lost)
		damaged = append(damaged, s.AsRemains())
	}
	l, _, err := catchUp(store.Options{Dir: "new", FS: vfs.NewMem()}, &a.team.Genesis, fx.Must(a.History.Target()), from(damaged...))
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	if !maps.Equal(l.StoredRecords("t"), a.StoredRecords("t")) {
		t.Error("the hashes are not those of the history")
	}
}
