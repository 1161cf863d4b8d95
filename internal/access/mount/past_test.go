//go:build linux

package mount

import (
	"testing"

	"forkguard.dev/forkguard/internal/lab/inproc"
	"forkguard.dev/forkguard/internal/lab/mounttest"
)

func TestAMountOfThePastLeavesTheOrderOfItsClientsUpdatesAlone(t *testing.T) {
	mounttest.NeedFUSE(t)
	b := lockBench{T: t}
	alice := inproc.Start(t, 1, "alice").Client("alice")
	var ordered bool
	alice.OrderUpdates(beforeUpdate(func() { ordered = true })) // as a mount with Writeback does
	view, err := alice.View(t.Context())
	b.check(err)
	past, err := Start(alice, t.TempDir(), Options{At: view, Writeback: true, TempDir: t.TempDir()})
	b.check(err)
	b.check(past.Close(t.Context()))
	_, err = alice.WriteFile(t.Context(), "/file", nil)
	b.check(err)
	if !ordered {
		t.Fatal("the update has gone past the first mount")
	}
}
