package apply_test

import (
	"testing"

	"forkguard.dev/forkguard/internal/core/format"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
)

// The indexes of leases are stored like directories, so whatever looks for blocks meets them.
func TestLeasesDoNotStopTheSearchForBlocks(t *testing.T) {
	team := fx.NewTeam(0)
	server, c := team.Server(), team.Client(0)
	defer server.Close()
	take := &format.Acquire{Serial: 1, Kind: format.SharedLease}
	server.OrderOps(c.SignCounted(format.Structure{Op: format.OpSeal, Incarnation: 1, Renewal: &format.Renewal{Acquire: take}}))
	if err := server.Saver.Checkpoint(func() error { return nil }); err != nil || server.History.Tip().Header.Holders != 1 {
		t.Fatalf("no lease was stored: %v", err)
	}
	err := server.Lister.PresentContents(func() error { return nil }, func(format.Hash, uint8) error {
		t.Error("a lease names a block")
		return nil
	})
	if err != nil {
		t.Error(err)
	}
}
