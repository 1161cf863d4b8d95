package ledger_test

import (
	"bytes"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"forkguard.dev/forkguard/internal/core/format"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
	"forkguard.dev/forkguard/internal/server/ledger"
	"forkguard.dev/forkguard/internal/server/ledger/store"
)

func TestASnapshotHasTheTermOfItsLastEntryUntilItIsRenumbered(t *testing.T) {
	s := newStory(t)
	s.History.SetTerm(3)
	s.save(fx.Do(format.MakeDir, "dir"))
	s.History.SetTerm(5) // its entry is not applied before the checkpoint
	s.checkpoint()

	var snapshot bytes.Buffer
	fx.Must(0, s.Store.Snapshot(&snapshot))
	options := store.Options{Dir: "received", FS: vfs.NewMem()}
	fx.Must(0, store.Receive(options, &snapshot))
	expectTerm := func(want uint64) {
		t.Helper()
		received := fx.Must(ledger.Open(options, &team.Genesis))
		defer received.Close()
		if term := received.History.Term(); term != want {
			t.Errorf("it has term %d, not %d", term, want)
		}
	}
	expectTerm(3)
	fx.Must(0, store.Renumber(options, s.History.Durable()))
	expectTerm(0)
}
