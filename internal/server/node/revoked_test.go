package node

import (
	"bytes"
	"context"
	"path/filepath"
	"testing"
	"time"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/device/home"
	"forkguard.dev/forkguard/internal/lab/faketime"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
	"forkguard.dev/forkguard/internal/lab/loopback"
	"forkguard.dev/forkguard/internal/rpc/blockrpc"
	"forkguard.dev/forkguard/internal/rpc/wire"
)

// A snapshot replaces the front, which alone knows whose connections to close at a revocation.
func TestNoConnectionForBlocksOutlivesTheFrontThatAdmittedIt(t *testing.T) {
	faketime.Test(t, testNoConnectionForBlocksOutlivesTheFrontThatAdmittedIt)
}

func testNoConnectionForBlocksOutlivesTheFrontThatAdmittedIt(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	dir, alices := t.TempDir(), filepath.Join(t.TempDir(), "alice")
	listener := fx.Must(loopback.Listen())
	self := client.NodeInfo{Key: fx.Must(Init(dir)), Addr: listener.Addr().String()}
	fx.Must(client.NewDevice(alices, "alice", "test", nil))
	genesis := fx.Must(client.Found(ctx, client.Options{Home: alices}, []client.NodeInfo{self}))
	n := fx.Must(Start(Config{KeyFile: filepath.Join(dir, "key"), DataDir: filepath.Join(dir, "data"), Genesis: genesis, Listener: listener}))
	defer n.Close()
	alice := fx.Must(client.Open(ctx, client.Options{Home: alices}))
	fx.Must(alice.Stat(ctx, "/"))
	alice.Close(ctx)

	endpoint := wire.NewEndpoint(fx.Must(home.Dir(alices).Key(nil)), nil)
	caller := wire.NewRPCClient(fx.Must(endpoint.Dial(ctx, self.Addr, self.Key, blockrpc.Service)))
	defer caller.Close()
	put := func() error {
		return caller.Call(ctx, blockrpc.KindPut, &blockrpc.Blocks{{Data: []byte("a block")}}, nil)
	}
	if err := put(); err != nil {
		t.Fatal(err)
	}
	r := n.replica.Load()
	snapshot := new(bytes.Buffer)
	fx.Must(0, r.Snapshot(snapshot))
	fx.Must(0, r.Restore(snapshot))
	for put() == nil {
		time.Sleep(10 * time.Millisecond)
	}
	if ctx.Err() != nil {
		t.Error("the connection stays open")
	}
}
