package client_test

import (
	"context"
	"math"
	"path/filepath"
	"testing"
	"time"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/device/home"
	"forkguard.dev/forkguard/internal/lab/faketime"
	"forkguard.dev/forkguard/internal/lab/inproc"
	"forkguard.dev/forkguard/internal/lab/skip"
	"forkguard.dev/forkguard/internal/rpc/blockrpc"
	"forkguard.dev/forkguard/internal/rpc/wire"
	"forkguard.dev/forkguard/internal/server/frontend"
	"forkguard.dev/forkguard/internal/server/mesh"
	"forkguard.dev/forkguard/internal/server/node"
)

// dialAs opens a connection with any key. It is closed when the user's time is up.
func (u user) dialAs(key format.PrivateKey, to client.Node, service wire.Service) *wire.Conn {
	conn := must(wire.NewEndpoint(key, nil).Dial(u.ctx, to.Addr, to.Key, service))
	context.AfterFunc(u.ctx, func() { conn.Close() })
	return conn
}

// awaitClosed fails the test unless the other side closes a connection.
func (u user) awaitClosed(conn *wire.Conn) {
	u.t.Helper()
	for {
		_, _, err := conn.Recv()
		if u.ctx.Err() != nil {
			u.t.Fatalf("the connection for %v stays open", conn.Service)
		}
		if err != nil {
			return
		}
	}
}

// sendFalseVouches claims that Bob and Carol have vouched for some epochs.
func sendFalseVouches(conn *wire.Conn, from, to uint64) error {
	var words []frontend.VouchMsg
	for size := from; size < to; size++ {
		for _, device := range []format.DeviceID{1, 2} {
			words = append(words, frontend.VouchMsg{Vouch: format.Vouch{Device: device, Base: 1, Size: size}})
		}
	}
	return sendWords(conn, words)
}

func sendWords(conn *wire.Conn, words []frontend.VouchMsg) error {
	var messages [][]byte
	for _, word := range words {
		messages = append(messages, codec.Encode(&frontend.PeerMsg{Vouch: &word}))
	}
	return conn.Send(0, codec.Func(func(c *codec.Coder) {
		codec.Each(c, &messages, len(messages), func(c *codec.Coder, m *[]byte) { c.Bytes(m, mesh.MaxMessage) })
	}))
}

func TestARemovedNodeLosesItsConnectionsAndItsWord(t *testing.T) {
	faketime.Test(t, testARemovedNodeLosesItsConnectionsAndItsWord)
}

func testARemovedNodeLosesItsConnectionsAndItsWord(t *testing.T) {
	faketime.Parallel(t)
	cluster := inproc.Start(t, 4)
	alice := as(t, cluster, "alice")
	key := must(node.ReadKey(filepath.Join(cluster.NodeDir(3), "key")))
	const later = 200 // epochs, which is after the removal
	from := alice.Status().Head.Size + later
	var conns []*wire.Conn
	for _, n := range must(alice.Policy(alice.ctx)).Nodes[:3] {
		news, blocks := alice.dialAs(key, n, mesh.Service), alice.dialAs(key, n, blockrpc.Service)
		alice.ok(sendFalseVouches(news, from, from+20))
		conns = append(conns, news, blocks)
	}
	alice.ok(alice.SetNodeState(alice.ctx, 3, client.Removed))
	for _, conn := range conns {
		alice.awaitClosed(conn)
	}
	for alice.Status().Head.Size < from+20 {
		must(alice.WriteFile(alice.ctx, "/f", nil))
	}
	if bad := alice.Status().BadAnswers; bad > 0 {
		t.Errorf("honest nodes gave %d bad answers", bad)
	}
}

func TestADeviceThatHoldsBackItsHelloGetsNoSessionOnceItIsRevoked(t *testing.T) {
	faketime.Test(t, testADeviceThatHoldsBackItsHelloGetsNoSessionOnceItIsRevoked)
}

func testADeviceThatHoldsBackItsHelloGetsNoSessionOnceItIsRevoked(t *testing.T) {
	faketime.Parallel(t)
	cluster := inproc.Start(t, 1)
	alice := as(t, cluster, "alice")
	policy := must(alice.FreshPolicy(alice.ctx))
	head := format.Head(alice.Status().Head)
	conn := alice.dialAs(must(home.Dir(cluster.Home("bob")).Key(nil)), must(alice.Policy(alice.ctx)).Nodes[0], wire.Session)
	revoked := make(chan error, 1)
	go func() { revoked <- alice.Revoke(alice.ctx, "bob") }()
	alice.until("Bob is revoked", func() bool { return must(alice.FreshPolicy(alice.ctx)).Devices[1].Revoked })

	conn.Send(wire.KindHello, &wire.Hello{FS: policy.FS, Head: head, Accepted: head.Size, VectorSize: 1})
	read := format.Structure{Device: 1, View: head, Queries: []format.Query{{Kind: format.Stat}}}
	conn.Send(wire.KindRequest, &wire.Request{Structure: read, ReadOptions: wire.ReadOptions{ID: 1}})
	for kind, _, err := conn.Recv(); err == nil; kind, _, err = conn.Recv() {
		if kind == wire.KindReply {
			t.Fatal("the node answers a revoked device")
		}
	}
	alice.ok(<-revoked)
}

// The devices would find the vouches false, and blame the honest nodes that served them.
func TestNoNodePassesOnAnotherNodesFalseVouches(t *testing.T) {
	skip.Slow(t)
	t.Parallel()
	cluster := inproc.Start(t, 3)
	alice := as(t, cluster, "alice")
	must(alice.WriteFile(alice.ctx, "/f", nil))
	key := must(node.ReadKey(filepath.Join(cluster.NodeDir(2), "key")))
	cluster.Stop(2)
	const span = 100 // epochs
	to := alice.Status().Head.Size + span
	var conns []*wire.Conn
	for _, n := range must(alice.Policy(alice.ctx)).Nodes[:2] {
		conns = append(conns, alice.dialAs(key, n, mesh.Service))
	}
	for alice.Status().Head.Size < to && alice.Status().BadAnswers == 0 {
		for _, conn := range conns {
			alice.ok(sendFalseVouches(conn, to-span, to))
		}
		_, err := alice.WriteFile(alice.ctx, "/f", nil)
		alice.ok(err)
	}
	if bad := alice.Status().BadAnswers; bad > 0 {
		t.Errorf("honest nodes gave %d bad answers", bad)
	}
}

// The vouches are true, but nobody has signed that their devices go on vouching. Nodes
// that counted on those would hold new updates back until they had caught up.
func TestANodeThatRepeatsOldVouchesHoldsUpNoSaves(t *testing.T) {
	faketime.Test(t, testANodeThatRepeatsOldVouchesHoldsUpNoSaves)
}

func testANodeThatRepeatsOldVouchesHoldsUpNoSaves(t *testing.T) {
	faketime.Parallel(t)
	cluster := inproc.Start(t, 3, "alice", "bob", "carol", "dave")
	alice := as(t, cluster, "alice")
	key := must(node.ReadKey(filepath.Join(cluster.NodeDir(2), "key")))
	cluster.Stop(2)
	nodes := must(alice.Policy(alice.ctx)).Nodes[:2]
	vouchers := []user{as(t, cluster, "bob"), as(t, cluster, "carol"), as(t, cluster, "dave")}
	for _, voucher := range vouchers {
		voucher.stat("/")
	}
	for _, name := range []string{"bob", "carol", "dave"} {
		cluster.CloseClient(name)
	}
	must(alice.WriteFile(alice.ctx, "/f", nil))
	var words []frontend.VouchMsg
	for i, voucher := range vouchers {
		vouch := voucher.VouchFor(format.DeviceID(i+1), alice.Status().Head)
		words = append(words, frontend.VouchMsg{Vouch: vouch, ActiveMs: math.MaxUint32, Priority: math.MaxUint32, Node: 2})
	}
	for _, n := range nodes {
		conn := alice.dialAs(key, n, mesh.Service)
		go func() {
			for pace := time.Tick(20 * time.Millisecond); sendWords(conn, words) == nil; {
				<-pace
			}
		}()
	}
	for range 5 {
		must(alice.WriteFile(alice.ctx, "/f", nil))
	}
}
