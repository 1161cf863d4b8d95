package branch

import (
	"context"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/proof"
	"forkguard.dev/forkguard/internal/core/state"
	"forkguard.dev/forkguard/internal/device/home"
	"forkguard.dev/forkguard/internal/device/rootkey"
	"forkguard.dev/forkguard/internal/lab/faketime"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
	"forkguard.dev/forkguard/internal/rpc/blockrpc"
	"forkguard.dev/forkguard/internal/rpc/wire"
)

// A stage serves one branch to real clients, and lets a test send them replies
// of its own making. Devices go by the names of their homes.
type stage struct {
	*Branch
	t       *testing.T
	ctx     context.Context
	dir     string
	genesis format.Genesis
	blocks  sync.Map
	scripts sync.Map // from a device's key to its script

	// admitsForks has a device that is on another history shown so, as honest nodes do.
	admitsForks atomic.Bool
	// swallows, unless nil, picks requests that get no answer.
	swallows atomic.Pointer[func(*wire.Request) bool]
}

// A script runs after a device's hello. It reports whether the session goes on.
type script func(*wire.Conn, *Cursor) bool

// newStage returns a file system whose administrator is alice, on the device "founder".
func newStage(t *testing.T) *stage {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	t.Cleanup(cancel)
	s := &stage{t: t, ctx: ctx, dir: t.TempDir()}
	listener := fx.Must(faketime.Listen())
	t.Cleanup(func() { listener.Close() })

	key := fx.Key("node")
	nodes := []client.NodeInfo{{Key: key.Public(), Addr: listener.Addr().String()}}
	fx.Must(client.NewDevice(s.home("founder"), "alice", "founder", nil))
	s.ok(codec.Decode(fx.Must(client.Found(ctx, client.Options{Home: s.home("founder")}, nodes)), &s.genesis))
	s.Branch = fx.Must(New(&s.genesis.Amendment, key))
	s.grants = s.genesis.Grants
	s.Root = fx.Must(new(rootkey.Ring).Read(s.rootKeys().Files[0]))
	go wire.NewEndpoint(key, nil).Serve(ctx, listener, []wire.Service{wire.Session, wire.Archive, blockrpc.Service}, s.serve)
	return s
}

func (s *stage) ok(err error) {
	s.t.Helper()
	if err != nil {
		s.t.Fatal(err)
	}
}

func (s *stage) home(name string) string { return filepath.Join(s.dir, name) }

func (s *stage) keyOf(name string) format.PrivateKey { return fx.Must(home.Dir(s.home(name)).Key(nil)) }

func (s *stage) state() (tip state.State) {
	s.Use(func(h *History) { tip = h.Tip().State })
	return tip
}

func (s *stage) deviceOf(key format.PublicKey) format.DeviceID {
	for _, d := range s.state().Policy.Devices {
		if d.Key == key {
			return d.ID
		}
	}
	return 0
}

// rootKeys are at the hand of every device that a test runs.
func (s *stage) rootKeys() client.RootKeys {
	return client.RootKeys{Files: client.RememberedRootKeys(s.home("founder"))}
}

// as runs a device for as long as do takes.
func (s *stage) as(name string, do func(*client.Client)) {
	c := fx.Must(client.Open(s.ctx, client.Options{Home: s.home(name), RootKeys: s.rootKeys()}))
	defer c.Close(s.ctx)
	do(c)
}

// enrol admits users with one device each. The device "laptop" is alice's.
func (s *stage) enrol(admin *client.Client, names ...string) {
	var requests []client.Request
	for _, name := range names {
		user := name
		if name == "laptop" {
			user = "alice"
		}
		requests = append(requests, fx.Must(client.NewDevice(s.home(name), user, name, nil)))
		s.ok(client.Accept(s.home(name), admin.Invitation()))
	}
	s.ok(admin.Enrol(s.ctx, requests...))
}

// vouch signs a vouch with a key that the servers have got hold of.
func (s *stage) vouch(name string, head format.Head, policy format.Hash) format.Vouch {
	key := s.keyOf(name)
	v := format.Vouch{Device: s.deviceOf(key.Public()), Base: 1, Size: head.Size}
	v.Signature = key.Sign(v.Claim(policy, head.Root))
	return v
}

// backdate returns the founder's word that a head was there in 1970.
func (s *stage) backdate(head format.Head) proof.TimeAttestations {
	seal := format.Structure{Op: format.OpSeal, View: head}
	seal.Signature = s.keyOf("founder").Sign(format.StructureClaim(s.genesis.Amendment.Hash(), seal.Hash()))
	return proof.TimeAttestations{{Structure: seal}}
}

// harvest sends a device one reply in place of an answer, and returns its vouch.
func (s *stage) harvest(name string, bait func(from uint64) *wire.Reply) format.Vouch {
	vouches := make(chan format.Vouch, 1)
	ctx, cancel := context.WithCancel(s.ctx)
	defer cancel()
	key := s.keyOf(name).Public()
	s.scripts.Store(key, script(func(conn *wire.Conn, c *Cursor) bool {
		defer cancel()
		conn.Send(wire.KindReply, bait(c.Size))
		for {
			kind, body, err := conn.Recv()
			if err != nil {
				return false
			}
			var v format.Vouch
			if kind == wire.KindVouch && codec.Decode(body, &v) == nil {
				vouches <- v
				return false
			}
		}
	}))
	c := fx.Must(client.Open(s.ctx, client.Options{Home: s.home(name)}))
	c.Stat(ctx, "/")
	c.Close(ctx)
	s.scripts.Delete(key)
	if len(vouches) == 0 {
		s.t.Fatalf("%s did not take the bait, so the attack was not tried", name)
	}
	return <-vouches
}

// lead has every session of a device begin with a jump to a size.
func (s *stage) lead(name string, size uint64, vouches []proof.VouchProof) {
	s.scripts.Store(s.keyOf(name).Public(), script(func(conn *wire.Conn, c *Cursor) bool {
		if c.Size >= size {
			return true
		}
		r := new(wire.Reply)
		s.Use(func(h *History) {
			r.Steps, r.Leaves = h.jump(c.Size, size)
			r.Tally = wholeTally(h.At(size).State.Tally)
			r.Signature = s.checkpoint(size).Signature
		})
		r.Vouches = vouches
		c.Size = size
		return conn.Send(wire.KindReply, r) == nil
	}))
}

func (s *stage) serve(conn *wire.Conn) {
	if conn.Service == wire.Session {
		s.serveSession(conn)
		return
	}
	wire.ServeRPC(conn, 4, func(kind wire.Kind, request []byte) (codec.Value, error) {
		device := s.deviceOf(conn.Peer)
		switch {
		case conn.Service == blockrpc.Service:
			data, _ := s.blocks.Load(format.Hash(request))
			block, _ := data.([]byte)
			return &blockrpc.Block{Data: block}, nil
		case kind == wire.CallWho:
			return &wire.Who{Genesis: s.genesis.Amendment, Device: device}, nil
		case kind == wire.CallGrants:
			return new(wire.Grants(s.Grants(device))), nil
		case kind == wire.CallCompare:
			// After this refusal a mount looks for a file by listing. After any other it would ask for ever.
			return nil, wire.ErrNotEnrolled
		}
		return s.Call(kind, request)
	})
}

func (s *stage) refuseOtherHistory(conn *wire.Conn, head format.Head) bool {
	divergence := s.Divergence(head)
	if divergence != nil {
		conn.Send(wire.KindDiverged, divergence)
		conn.Recv() // until the device hangs up
	}
	return divergence != nil
}

func (s *stage) serveSession(conn *wire.Conn) {
	var cursor Cursor
	for {
		kind, body, err := conn.Recv()
		if err != nil {
			return
		}
		var request wire.Request
		switch kind {
		case wire.KindHello:
			var hello wire.Hello
			codec.Decode(body, &hello)
			cursor = CursorOf(&hello)
			if s.admitsForks.Load() && s.refuseOtherHistory(conn, hello.Head) {
				return
			}
			run, scripted := s.scripts.Load(conn.Peer)
			if scripted && !run.(script)(conn, &cursor) {
				return
			}
			continue
		case wire.KindRequest:
			codec.Decode(body, &request)
		case wire.KindReads:
			var reads wire.Reads
			codec.Decode(body, &reads)
			request = wire.Request{Structure: reads.Structure, ReadOptions: reads.Options[0]}
		default:
			continue
		}
		if swallows := s.swallows.Load(); swallows != nil && (*swallows)(&request) {
			continue
		}
		for _, block := range request.Blocks {
			s.blocks.Store(format.BlockHash(block), block)
		}
		for _, reply := range s.Answer(&cursor, &request) {
			conn.Send(wire.KindReply, reply)
		}
	}
}
