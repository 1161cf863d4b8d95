//go:build linux

package mount

import (
	"context"
	"testing"

	"forkguard.dev/forkguard/internal/lab/fixture"
	"forkguard.dev/forkguard/internal/lab/inproc"
	"forkguard.dev/forkguard/internal/lab/mounttest"
)

func TestAMountOfThePastLeavesTheOrderOfItsClientsUpdatesAlone(t *testing.T) {
	mounttest.NeedFUSE(t)
	alice := inproc.Start(t, 1, "alice").Client("alice")
	var ordered bool
	alice.OrderUpdates(beforeUpdate(func() { ordered = true })) // as a mount with Writeback does
	view := fixture.Must(alice.View(t.Context()))
	past := fixture.Must(Start(alice, t.TempDir(), Options{At: view, Writeback: true, TempDir: t.TempDir()}))
	fixture.Must(0, past.Close(t.Context()))
	fixture.Must(alice.WriteFile(t.Context(), "/file", nil))
	if !ordered {
		t.Fatal("the update has gone past the first mount")
	}
}

// beforeUpdate is called ahead of each update of a client.
type beforeUpdate func()

func (do beforeUpdate) BeforeUpdate(context.Context, []string) (done func(), err error) {
	do()
	return func() {}, nil
}
