package client_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"math"
	"net"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/verify"
	"forkguard.dev/forkguard/internal/device"
	"forkguard.dev/forkguard/internal/device/home"
	"forkguard.dev/forkguard/internal/lab/faketime"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
	"forkguard.dev/forkguard/internal/lab/inproc"
	"forkguard.dev/forkguard/internal/lab/skip"
	"forkguard.dev/forkguard/internal/rpc/blockrpc"
	"forkguard.dev/forkguard/internal/rpc/wire"
	"forkguard.dev/forkguard/internal/server/node"
	"forkguard.dev/forkguard/internal/sys/dial"
)

// A meddler sees each frame that a device sends to a hostile node. It returns the body
// to pass on, or nil if it has answered by itself.
type meddler func(device *wire.Conn, kind wire.Kind, body []byte) []byte

type frameBody []byte

func (b frameBody) Code(c *codec.Coder) { c.Fixed(b) }

// openBehindOneHostileNode opens Bob's client. The first node that it calls is hostile: that
// is played by a front before the honest one, which has Bob's key only to get through to it.
func openBehindOneHostileNode(t *testing.T, cluster *inproc.Cluster, meddle meddler) *client.Client {
	ctx := t.Context()
	fx.Must(cluster.Client("bob").WriteFile(ctx, "/bob", []byte("bob")))
	cluster.CloseClient("bob")
	var genesis format.Genesis
	fx.Must(0, codec.Decode(cluster.Genesis, &genesis))
	inside := wire.NewEndpoint(fx.Must(home.Dir(cluster.Home("bob")).Key(nil)), nil)
	fronts := map[string]string{}
	for _, n := range genesis.Amendment.Nodes {
		front := listen(t)
		t.Cleanup(func() { front.Close() })
		fronts[n.Addr] = front.Addr().String()
		key := fx.Must(node.ReadKey(filepath.Join(cluster.NodeDir(int(n.ID)), "key")))
		go wire.NewEndpoint(key, nil).Serve(ctx, front, []wire.Service{wire.Session, wire.Archive, blockrpc.Service}, func(outer *wire.Conn) {
			inner, err := inside.Dial(ctx, n.Addr, n.Key, outer.Service)
			if err != nil {
				return
			}
			go passFrames(inner, outer, func(_ *wire.Conn, _ wire.Kind, body []byte) []byte { return body })
			passFrames(outer, inner, meddle)
		})
	}
	var hostile atomic.Value
	dial := func(ctx context.Context, addr string) (net.Conn, error) {
		if hostile.CompareAndSwap(nil, addr) || hostile.Load() == addr {
			addr = fronts[addr]
		}
		return dial.TCP(ctx, addr)
	}
	bob := fx.Must(client.Open(ctx, client.Options{Home: cluster.Home("bob"), Dial: dial}))
	t.Cleanup(func() { bob.Close(ctx) })
	return bob
}

func passFrames(from, to *wire.Conn, meddle meddler) {
	defer to.Close()
	for {
		kind, body, err := from.Recv()
		if err != nil {
			return
		}
		if passed := meddle(from, kind, body); passed != nil || len(body) == 0 {
			to.Send(kind, frameBody(passed))
		}
	}
}

// Anybody can redact an update, and that makes it void.
func TestADeviceLeavesANodeThatVoidsItsUpdates(t *testing.T) {
	faketime.Test(t, testADeviceLeavesANodeThatVoidsItsUpdates)
}

func testADeviceLeavesANodeThatVoidsItsUpdates(t *testing.T) {
	bob := openBehindOneHostileNode(t, inproc.Start(t, 3), func(device *wire.Conn, kind wire.Kind, body []byte) []byte {
		var request wire.Request
		if device.Service != wire.Session || kind != wire.KindRequest || codec.Decode(body, &request) != nil {
			return body
		}
		request.Structure = request.Structure.Redact()
		return codec.Encode(&request)
	})
	var err error
	for range 10 {
		if _, err = bob.WriteFile(t.Context(), "/file", []byte("file")); err == nil {
			return
		}
	}
	t.Error("two honest nodes are there, and ten saves in a row have failed:", err)
}

func TestOneNodeThatSaysExpiredFailsNoAudit(t *testing.T) {
	faketime.Test(t, testOneNodeThatSaysExpiredFailsNoAudit)
}

func testOneNodeThatSaysExpiredFailsNoAudit(t *testing.T) {
	bob := openBehindOneHostileNode(t, inproc.Start(t, 3), func(device *wire.Conn, kind wire.Kind, body []byte) []byte {
		if device.Service != wire.Archive || kind != wire.CallEpochs {
			return body
		}
		const refused wire.Kind = 1
		device.Send(refused, frameBody(append(body[:8:8], wire.ErrExpired...)))
		return nil
	})
	for range 30 { // each audit starts at a node of its own choice
		if _, err := bob.Auditor().Advance(t.Context(), func() {}); err != nil {
			t.Fatal("two honest nodes have every epoch, yet:", err)
		}
	}
}

// A device with an alarm first calls a node to ask for the amendments.
func TestOneNodeThatHidesAResumeFailsNoRecovery(t *testing.T) {
	faketime.Test(t, testOneNodeThatHidesAResumeFailsNoRecovery)
}

func testOneNodeThatHidesAResumeFailsNoRecovery(t *testing.T) {
	faketime.Parallel(t)
	cluster := inproc.Start(t, 3)
	bob := openBehindOneHostileNode(t, cluster, func(device *wire.Conn, kind wire.Kind, body []byte) []byte {
		if device.Service != wire.Archive || kind != wire.CallPolicy || !bytes.HasSuffix(body, codec.Encode(&wire.Range{To: math.MaxUint64})) {
			return body
		}
		return codec.Append(body[:8:8], &wire.Range{To: 1})
	})
	note := fx.Must(device.ParseNote(fx.Must(bob.Note(t.Context()))))
	forger := verify.Client{Key: fx.Key("anybody")}
	forger.Head = note.Head
	forger.Head.Header.Tickets[0]++
	forger.Window = verify.Window{Before: forger.Head.Before, Header: forger.Head.Header, Tally: note.Window.Tally}
	key := fx.Must(node.ReadKey(filepath.Join(cluster.NodeDir(int(forger.Head.Node)), "key")))
	forger.Head.Signature = key.Sign(forger.Head.Head().Claim(note.FS, 0))
	if verdict, err := bob.Compare(t.Context(), device.FormatNote(forger.Note(note.FS))); verdict != client.Forked {
		t.Fatal("the attack was not set up:", verdict, err)
	}
	fx.Must(0, as(t, cluster, "alice").resume())
	if _, err := bob.Recover(t.Context()); err != nil {
		t.Error("two honest nodes show the resume, yet:", err)
	}
}

// Each block is first asked for and sent at a node of its own, so a large file meets the hostile one each time.
func TestOneNodeThatClaimsEveryBlockFailsNoLargeSave(t *testing.T) {
	skip.Slow(t)
	t.Parallel()
	const result wire.Kind = 0
	for name, lies := range map[string][]wire.Kind{
		"it says that they are held":   {blockrpc.KindCheck},
		"it drops those that it takes": {blockrpc.KindPut},
		"it does both, and confirms":   {blockrpc.KindCheck, blockrpc.KindPut, blockrpc.KindMissing},
	} {
		t.Run(name, func(t *testing.T) {
			bob := openBehindOneHostileNode(t, inproc.Start(t, 3), func(device *wire.Conn, kind wire.Kind, body []byte) []byte {
				if device.Service != blockrpc.Service || !slices.Contains(lies, kind) {
					return body
				}
				answer := body[:8:8]
				if kind != blockrpc.KindPut {
					var names blockrpc.Names
					codec.Decode(body[8:], &names)
					answer = codec.Append(answer, &blockrpc.Presence{Held: slices.Repeat([]bool{true}, len(names))})
				}
				device.Send(result, frameBody(answer))
				return nil
			})
			data := make([]byte, 32<<20)
			if testing.Short() {
				data = data[:8<<20]
			}
			rand.Read(data)
			var err error
			for range 4 {
				if _, err = bob.WriteFile(t.Context(), "/large", data); err == nil {
					return
				}
			}
			t.Error("two honest nodes are there, and four saves in a row have failed:", err)
		})
	}
}
