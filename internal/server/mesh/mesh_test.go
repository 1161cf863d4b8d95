package mesh

import (
	"context"
	"net"
	"testing"
	"time"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/rpc/wire"
)

func TestUrgentNewsEndsTheRestAndAHangUpIsTold(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	key, heard, lost := format.NewPrivateKey([32]byte{1}), make(chan string, 8), make(chan format.NodeID, 64)
	far := &Mesh{Receive: func(message []byte) { heard <- string(message) }}
	ctx, hangUp := context.WithCancel(t.Context())
	defer hangUp()
	go wire.NewEndpoint(key, nil).Serve(ctx, listener, []wire.Service{Service}, far.Serve)

	m := &Mesh{Endpoint: wire.NewEndpoint(format.NewPrivateKey([32]byte{2}), nil), PeerLost: func(n format.NodeID) { lost <- n }}
	greeted := make(chan bool)
	m.InitialMessages = func() [][]byte { <-greeted; return [][]byte{[]byte("hello")} }
	m.SetMembers([]format.Node{{ID: 7, Key: key.Public(), Addr: listener.Addr().String()}})
	defer m.Close()
	m.batchDelay.Store(int64(time.Hour))
	close(greeted)
	<-heard

	m.Send([]byte("idle"), func(n format.NodeID) bool { return n != 7 })
	if time.Sleep(100 * time.Millisecond); len(heard) > 0 {
		t.Error("the link did not rest")
	}
	m.Send([]byte("urgent"), func(n format.NodeID) bool { return n == 7 })
	if got := <-heard + " " + <-heard; got != "idle urgent" {
		t.Errorf("the peer heard %q", got)
	}
	hangUp()
	if n := <-lost; n != 7 {
		t.Errorf("node %d was lost", n)
	}
}
