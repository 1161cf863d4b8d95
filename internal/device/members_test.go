package device

import (
	"context"
	"net"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	fx "forkguard.dev/forkguard/internal/lab/fixture"
	"forkguard.dev/forkguard/internal/rpc/wire"
)

// No node can send it away, and a small cluster can be replaced within the half minute after which others ask.
func TestAnIdleDeviceWithNoSessionSoonAsksForNewNodes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var dials atomic.Int32
		refuse := func(context.Context, string) (net.Conn, error) {
			dials.Add(1)
			return nil, syscall.ECONNREFUSED
		}
		d := fx.Must(Open(Config{
			Dir: t.TempDir(), Key: team.Keys[bob], FS: team.Policy.FS, Nodes: team.Policy.Nodes,
			Endpoint: wire.NewEndpoint(team.Keys[bob], refuse),
		}))
		defer d.Close(t.Context())
		d.mu.Lock()
		d.verifier.DurableState = team.Client(bob).DurableState
		d.policyChanged()
		d.mu.Unlock()

		time.Sleep(2 * time.Second)
		if dials.Load() > 0 {
			t.Fatal("it is not idle")
		}
		time.Sleep(8 * time.Second)
		if dials.Load() == 0 {
			t.Error("it has asked no node in ten seconds")
		}
	})
}
