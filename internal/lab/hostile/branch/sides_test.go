package branch

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/device/rootkey"
	"forkguard.dev/forkguard/internal/lab/faketime"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
	"forkguard.dev/forkguard/internal/lab/inproc"
	"forkguard.dev/forkguard/internal/rpc/blockrpc"
	"forkguard.dev/forkguard/internal/rpc/wire"
)

// A world is a stage whose servers can put each device on a side of its own, for its
// session and for the archive alike.
type world struct {
	*stage
	main  *side
	seats sync.Map // from a device's key to its here, if that is not main
}

// A side is one branch, and how the servers behave on it.
type side struct {
	*Branch
	node atomic.Uint32 // that signs its heads
	// filter, if set, sees each request first, and may change it. It returns false to ignore it.
	filter atomic.Pointer[func(*wire.Conn, *wire.Request) bool]
	// noPrefixes refuses to prove that a colleague's head is on the history.
	noPrefixes atomic.Bool
}

func (here *side) intercept(f func(*wire.Conn, *wire.Request) bool) { here.filter.Store(&f) }

// ignoreAll is a filter for servers that have gone silent.
func ignoreAll(*wire.Conn, *wire.Request) bool { return false }

// newWorld enrols some users beside alice, on "founder", and has each save a file.
func newWorld(t *testing.T, names ...string) *world {
	return newWorldAt(t, format.ApplyVersion, names...)
}

// newWorldAt is newWorld for a file system that was founded under version 3 or 4 of apply.
func newWorldAt(t *testing.T, apply uint32, names ...string) *world {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	t.Cleanup(cancel)
	w := &world{stage: &stage{t: t, ctx: ctx, dir: t.TempDir()}}
	listener := fx.Must(faketime.Listen())
	t.Cleanup(func() { listener.Close() })

	key := fx.Key("node")
	nodes := []client.NodeInfo{{Key: key.Public(), Addr: listener.Addr().String()}}
	fx.Must(client.NewDevice(w.home("founder"), "alice", "founder", nil))
	w.ok(codec.Decode(fx.Must(client.Found(ctx, client.Options{Home: w.home("founder")}, nodes)), &w.genesis))
	if apply < format.ApplyCharter {
		w.ok(inproc.RefoundWithoutCharter(w.home("founder"), &w.genesis.Amendment))
	}
	w.Branch = fx.Must(New(&w.genesis.Amendment, key))
	w.grants = w.genesis.Grants
	w.Root = fx.Must(new(rootkey.Ring).Read(w.rootKeys().Files[0]))
	w.main = &side{Branch: w.Branch}
	go wire.NewEndpoint(key, nil).Serve(ctx, listener, []wire.Service{wire.Session, wire.Archive, blockrpc.Service}, w.route)

	w.as("founder", func(c *client.Client) { w.enrol(c, names...) })
	for _, name := range append(names, "founder") {
		w.noteOf(name)
	}
	return w
}

// split returns a new side that is a copy of main, and seats some devices there.
func (w *world) split(names ...string) *side {
	here := &side{Branch: w.Fork(w.Size())}
	for _, name := range names {
		w.seat(name, here)
	}
	return here
}

func (w *world) seat(name string, here *side) { w.seats.Store(w.keyOf(name).Public(), here) }

// command runs a device as a command of the program does: with every operation sealed first.
func (w *world) command(name string, do func(context.Context, *client.Client)) {
	c := fx.Must(client.Open(w.ctx, client.Options{Home: w.home(name), NoLeases: true, RootKeys: w.rootKeys()}))
	do(client.SealFirst(w.ctx), c)
	closing, cancel := context.WithTimeout(w.ctx, time.Second)
	defer cancel()
	c.Close(closing)
}

// note is "forkguard note".
func (w *world) note(name string) (note string) {
	w.command(name, func(ctx context.Context, c *client.Client) {
		ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
		defer cancel()
		note = fx.Must(c.Note(ctx))
	})
	return note
}

// compare is "forkguard compare".
func (w *world) compare(name, note string) (verdict client.Verdict, err error) {
	w.command(name, func(ctx context.Context, c *client.Client) {
		ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
		defer cancel()
		verdict, err = c.Compare(ctx, note)
	})
	return verdict, err
}

// goesOn reports whether a device still saves a file.
func (w *world) goesOn(name string) (saved bool) {
	w.command(name, func(ctx context.Context, c *client.Client) {
		ctx, cancel := context.WithTimeout(ctx, 10*time.Second)
		defer cancel()
		_, err := c.WriteFile(ctx, "/later", []byte("later"))
		saved = err == nil
	})
	return saved
}

func (w *world) route(conn *wire.Conn) {
	here := w.main
	if seated, ok := w.seats.Load(conn.Peer); ok {
		here = seated.(*side)
	}
	if conn.Service == wire.Session {
		w.session(conn, here)
		return
	}
	view := &stage{Branch: here.Branch}
	wire.ServeRPC(conn, 4, func(kind wire.Kind, request []byte) (codec.Value, error) {
		switch {
		case conn.Service == blockrpc.Service:
			data, _ := w.blocks.Load(format.Hash(request))
			block, _ := data.([]byte)
			return &blockrpc.Block{Data: block}, nil
		case kind == wire.CallStatus:
			return &wire.NodeStatus{Ready: true}, nil
		case kind == wire.CallWho:
			return &wire.Who{Genesis: w.genesis.Amendment, Device: view.deviceOf(conn.Peer)}, nil
		case kind == wire.CallGrants:
			return new(wire.Grants(here.Grants(view.deviceOf(conn.Peer)))), nil
		case kind == wire.CallConsistency && here.noPrefixes.Load():
			return nil, errCall
		}
		return here.Call(kind, request)
	})
}

func (w *world) session(conn *wire.Conn, here *side) {
	var cursor Cursor
	for {
		kind, body, err := conn.Recv()
		if err != nil {
			return
		}
		var (
			hello   wire.Hello
			request wire.Request
			reads   wire.Reads
		)
		switch {
		case kind == wire.KindHello && codec.Decode(body, &hello) == nil:
			cursor = CursorOf(&hello)
			continue
		case kind == wire.KindRequest && codec.Decode(body, &request) == nil:
		case kind == wire.KindReads && codec.Decode(body, &reads) == nil:
			request = wire.Request{Structure: reads.Structure, ReadOptions: reads.Options[0]}
		default:
			continue
		}
		if request.Structure.Unvouched > 0 {
			cursor.Newest = max(cursor.Newest, request.Structure.View.Size)
		}
		if filter := here.filter.Load(); filter != nil && !(*filter)(conn, &request) {
			continue
		}
		for _, block := range request.Blocks {
			w.blocks.Store(format.BlockHash(block), block)
		}
		for _, reply := range here.Answer(&cursor, &request) {
			reply.Node = format.NodeID(here.node.Load())
			conn.Send(wire.KindReply, reply)
		}
	}
}

// splitAt makes other a copy of here just before the first request that is picked. The
// request is then applied on other, and ordered with a status here.
func splitAt(here, other *side, status format.Status, picked func(*format.Structure) bool) {
	var once sync.Once
	here.intercept(func(_ *wire.Conn, r *wire.Request) bool {
		if !picked(&r.Structure) {
			return true
		}
		once.Do(func() {
			here.Use(func(h *History) {
				other.Use(func(theirs *History) {
					*theirs = h.prefix(h.Size())
					theirs.Order(Random(), format.Counted{Structure: r.Structure})
					other.grants = append(other.grants, r.Grants...)
				})
				h.Order(Random(), format.Counted{Structure: r.Structure, Result: format.Result{Status: status}})
			})
		})
		return true
	})
}
