package blockrpc

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/lab/faketime"
	"forkguard.dev/forkguard/internal/rpc/wire"
)

var (
	block = []byte("a block")
	name  = format.BlockHash(block)
)

func sends(data []byte) wire.Handler {
	return func(wire.Kind, []byte) (codec.Value, error) { return &Block{Data: data}, nil }
}

func refuses(err error) wire.Handler {
	return func(wire.Kind, []byte) (codec.Value, error) { return nil, err }
}

func after(d time.Duration, h wire.Handler) wire.Handler {
	return func(k wire.Kind, b []byte) (codec.Value, error) { time.Sleep(d); return h(k, b) }
}

// clientOf starts a node for each handler, ranked in that order for the block.
func clientOf(t *testing.T, handlers ...wire.Handler) (*Client, []*format.Node) {
	return clientOfNodes(t, numbered(len(handlers)), handlers)
}

func clientOfNodes(t *testing.T, nodes []format.Node, handlers []wire.Handler) (*Client, []*format.Node) {
	ranked := NewPlacement(nodes).Rank(name)
	for i, n := range ranked {
		l, err := faketime.Listen()
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { l.Close() })
		key := format.NewPrivateKey([32]byte{byte(i)})
		n.Key, n.Addr = key.Public(), l.Addr().String()
		go wire.NewEndpoint(key, nil).Serve(t.Context(), l, []wire.Service{Service},
			func(c *wire.Conn) { wire.ServeRPC(c, 16, handlers[i]) })
	}
	c := NewClient(wire.NewEndpoint(format.NewPrivateKey([32]byte{99}), nil), func() []format.Node { return nodes })
	t.Cleanup(func() { c.Close() })
	return c, ranked
}

func numbered(n int) []format.Node {
	nodes := make([]format.Node, n)
	for i := range nodes {
		nodes[i].ID = format.NodeID(i)
	}
	return nodes
}

func TestGet(t *testing.T) {
	good, bad, none, silent := sends(block), sends([]byte("a black")), sends(nil), after(time.Hour, nil)
	for title, test := range map[string]struct {
		nodes []wire.Handler
		want  error
	}{
		"the last node has it":        {[]wire.Handler{bad, none, refuses(ErrBusy), silent, good}, nil},
		"the only node is slow":       {[]wire.Handler{after(time.Second, good)}, nil},
		"all deny it":                 {[]wire.Handler{none, none, none}, ErrMissing},
		"all alter or deny it":        {[]wire.Handler{none, bad, none}, ErrCorrupt},
		"silence is no denial":        {[]wire.Handler{none, silent, none}, context.DeadlineExceeded},
		"a refusal is no denial":      {[]wire.Handler{none, refuses(ErrMissing)}, context.DeadlineExceeded},
		"the object store is down":    {[]wire.Handler{refuses(ErrBackend), refuses(ErrBackend), none}, ErrBackend},
		"one node's trouble is local": {[]wire.Handler{refuses(ErrBackend), good}, nil},
	} {
		t.Run(title, func(t *testing.T) {
			t.Parallel()
			c, _ := clientOf(t, test.nodes...)
			limit := time.Minute
			if test.want == context.DeadlineExceeded {
				limit = time.Second
			}
			ctx, cancel := context.WithTimeout(t.Context(), limit)
			defer cancel()
			got, err := c.Get(ctx, name)
			if !errors.Is(err, test.want) || (err == nil) != bytes.Equal(got, block) || err != nil && got != nil {
				t.Errorf("got %q, %v; want %v", got, err, test.want)
			}
		})
	}
}

func TestGetWaitsForOwnersThatAreBehind(t *testing.T) {
	var asked atomic.Int32
	c, _ := clientOf(t, func(k wire.Kind, b []byte) (codec.Value, error) {
		if asked.Add(1) < 4 {
			return sends(nil)(k, b)
		}
		return sends(block)(k, b)
	})
	if _, err := c.Get(t.Context(), name); err != nil {
		t.Error(err)
	}
}

func TestOnlyIdleConnectionsAreClosed(t *testing.T) {
	c, nodes := clientOf(t, after(100*time.Millisecond, sends(block)))
	pool := c.pool
	pool.idle = 10 * time.Millisecond
	l := &pool.peer(nodes[0]).links[0]
	for range 2 {
		if err := pool.Call(t.Context(), nodes[0], 0, 0, nil, new(Block)); err != nil {
			t.Fatal(err)
		}
		for open, began := true, time.Now(); open; time.Sleep(time.Millisecond) {
			l.mu.Lock()
			open = l.dial != nil
			l.mu.Unlock()
			if time.Since(began) > 20*time.Second {
				t.Fatal("the connection stays open")
			}
		}
	}
}

func TestBadCopiesAreReported(t *testing.T) {
	c, nodes := clientOf(t, sends(nil), sends([]byte("x")))
	var reports sync.Map
	c.OnBad = func(n format.NodeID, h format.Hash) { reports.Store(n, h) }
	c.Get(t.Context(), name)
	_, innocent := reports.Load(nodes[0].ID)
	if h, _ := reports.Load(nodes[1].ID); h != name || innocent {
		t.Errorf("the liar was reported for %v; the other node: %v", h, innocent)
	}
}

func TestAnAnswerOfTheWrongLengthIsNotUsed(t *testing.T) {
	says := func(held ...bool) wire.Handler {
		return func(wire.Kind, []byte) (codec.Value, error) { return &Presence{Held: held}, nil }
	}
	c, _ := clientOf(t, says(), says(false, false), says(false))
	if got, err := c.Missing(t.Context(), []format.Hash{name}); err != nil || !slices.Equal(got, []format.Hash{name}) {
		t.Errorf("got %v, %v", got, err)
	}
}

func TestAPutEndsThoughTheNodeThatDisputesItTakesNothing(t *testing.T) {
	takes := func(wire.Kind, []byte) (codec.Value, error) { return nil, nil }
	disputes := func(kind wire.Kind, _ []byte) (codec.Value, error) {
		if kind == KindMissing {
			return &Presence{Held: []bool{false}}, nil
		}
		return nil, ErrBusy
	}
	c, _ := clientOf(t, takes, disputes)
	c.secondPutLimit = 50 * time.Millisecond
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if err := c.PutOne(ctx, name, block, nil); err != nil {
		t.Error(err)
	}
}

func FuzzMessages(f *testing.F) {
	f.Add(codec.Encode(&Blocks{{Data: block, Age: 3}}))
	f.Add(codec.Encode(&Names{{Hash: name}}))
	f.Add(codec.Encode(&Presence{Held: []bool{true}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		for _, v := range []codec.Value{new(Block), new(Blocks), new(Names), new(Presence), new(Pong)} {
			if codec.Decode(data, v) == nil && !bytes.Equal(codec.Encode(v), data) {
				t.Errorf("%T does not encode back to %x", v, data)
			}
		}
	})
}
