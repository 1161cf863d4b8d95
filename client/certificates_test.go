package client_test

import (
	"testing"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/device/home"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
	"forkguard.dev/forkguard/internal/rpc/wire"
)

func TestADeviceFetchesAndKeepsTheCertificateOfAnAddedNode(t *testing.T) {
	cluster, _, bob := start(t, 1)
	cluster.AddNode()
	fx.Must(bob.WriteFile(bob.ctx, "/f", nil))
	fx.Must(bob.Note(bob.ctx)) // this waits for the fetch
	cluster.CloseClient("bob")
	cluster.Stop(0)
	cluster.Stop(1)

	newcomer := t.TempDir() + "/home"
	fx.Must(client.NewDevice(newcomer, "dave", "laptop", nil))
	bob.ok(client.Accept(newcomer, cluster.Client("bob").Invitation()))
	if settings := fx.Must(home.Dir(newcomer).Settings()); len(settings.Certificates) != 1 {
		t.Errorf("his invitation has %d certificates", len(settings.Certificates))
	}
}

func TestANodeCertifiesOnlyNodes(t *testing.T) {
	cluster, _, bob := start(t, 1)
	key := fx.Must(home.Dir(cluster.Home("bob")).Key(nil))
	conn := fx.Must(wire.NewEndpoint(key, nil).DialAny(bob.ctx, fx.Must(home.Dir(cluster.Home("bob")).Settings()).Nodes[0].Addr, wire.Archive))
	caller := wire.NewRPCClient(conn)
	defer caller.Close()
	bob.ok(caller.Call(bob.ctx, wire.CallCertify, &conn.Peer, new(format.Signature)))
	if caller.Call(bob.ctx, wire.CallCertify, new(key.Public()), new(format.Signature)) == nil {
		t.Error("a device's key was certified as a node's")
	}
}
