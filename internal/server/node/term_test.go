package node_test

import (
	"path/filepath"
	"testing"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/lab/faketime"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
	"forkguard.dev/forkguard/internal/lab/inproc"
	"forkguard.dev/forkguard/internal/server/ledger"
	"forkguard.dev/forkguard/internal/server/ledger/store"
)

func TestANodesLedgerRecordsTheTermOfItsLastEntry(t *testing.T) {
	faketime.Test(t, testANodesLedgerRecordsTheTermOfItsLastEntry)
}

func testANodesLedgerRecordsTheTermOfItsLastEntry(t *testing.T) {
	faketime.Parallel(t)
	c := inproc.Start(t, 1, "alice")
	first := c.Stats(0).Log.Term
	fx.Must(c.Client("alice").WriteFile(t.Context(), "/file", nil))
	c.CloseClient("alice")
	c.Stop(0)

	var genesis format.Genesis
	fx.Must(0, codec.Decode(c.Genesis, &genesis))
	l := fx.Must(ledger.Open(store.Options{Dir: filepath.Join(c.NodeDir(0), "data", "ledger")}, &genesis))
	defer l.Close()
	if term := l.History.Term(); term < max(first, 1) {
		t.Errorf("the ledger has term %d, though the file was saved in term %d or later", term, first)
	}
}
