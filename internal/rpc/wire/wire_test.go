package wire

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"runtime"
	"sync"
	"testing"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
)

var serverKey, clientKey = format.NewPrivateKey([32]byte{1}), format.NewPrivateKey([32]byte{2})

func raw(b []byte) codec.Value { return codec.Func(func(c *codec.Coder) { c.Fixed(b) }) }

func listen(t *testing.T, handle func(*Conn)) string {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { l.Close() })
	go NewEndpoint(serverKey, nil).Serve(t.Context(), l, []Service{Archive}, handle)
	return l.Addr().String()
}

func connect(t *testing.T, handle func(*Conn)) *Conn {
	conn, err := NewEndpoint(clientKey, nil).Dial(t.Context(), listen(t, handle), serverKey.Public(), Archive)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { conn.Close() })
	return conn
}

func TestBothEndsAreKnownByTheirKeys(t *testing.T) {
	tell := func(c *Conn) { c.Send(0, &c.Peer) }
	if _, seen, err := connect(t, tell).Recv(); err != nil || format.PublicKey(seen) != clientKey.Public() {
		t.Errorf("the server saw %x, %v", seen, err)
	}
	client, addr := NewEndpoint(clientKey, nil), listen(t, tell)
	if _, err := client.Dial(t.Context(), addr, clientKey.Public(), Archive); !errors.Is(err, ErrWrongKey) {
		t.Errorf("with another key pinned: %v", err)
	}
	if _, err := client.Dial(t.Context(), addr, serverKey.Public(), Session); err == nil {
		t.Error("a service that is not offered was agreed")
	}
}

func TestCertificateWithoutItsKeyIsRefused(t *testing.T) {
	thief := NewEndpoint(format.NewPrivateKey([32]byte{3}), nil)
	thief.cert.Certificate = NewEndpoint(clientKey, nil).cert.Certificate
	conn, err := thief.Dial(t.Context(), listen(t, func(c *Conn) { c.Send(0, Nothing) }), serverKey.Public(), Archive)
	if err == nil {
		defer conn.Close()
		_, _, err = conn.Recv()
	}
	if err == nil {
		t.Error("the handler ran")
	}
}

func fed(data []byte) *Conn { return newConn(nil, bytes.NewBuffer(data), format.PublicKey{}, Archive) }

func TestBadFrames(t *testing.T) {
	for name, c := range map[string]struct {
		data string
		want error
	}{
		"oversized":        {"\x02\x00\x00\x01\x00", codec.ErrMalformed},
		"half a prefix":    {"\x00\x00", io.ErrUnexpectedEOF},
		"half a body":      {"\x00\x00\x00\x02\x00x", io.ErrUnexpectedEOF},
		"a size, and lies": {"\x02\x00\x00\x00\x00x", io.ErrUnexpectedEOF},
	} {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		_, _, err := fed([]byte(c.data)).Recv()
		runtime.ReadMemStats(&after)
		if spent := after.TotalAlloc - before.TotalAlloc; !errors.Is(err, c.want) || spent > MaxFrame/4 {
			t.Errorf("%s: %v, and %d bytes allocated", name, err, spent)
		}
	}
}

func TestOversizedMessageLeavesTheConnectionUsable(t *testing.T) {
	c := fed(nil)
	if c.Send(1, raw(make([]byte, MaxFrame+1))) == nil || c.Send(2, raw(make([]byte, MaxFrame))) != nil {
		t.Fatal("the limit is in the wrong place")
	}
	if kind, body, err := c.Recv(); kind != 2 || len(body) != MaxFrame || err != nil {
		t.Fatalf("kind %d, %d bytes, %v", kind, len(body), err)
	}
}

func TestCloseUnblocksSenders(t *testing.T) {
	near, far := net.Pipe()
	c := newConn(near, near, format.PublicKey{}, Archive)
	var senders sync.WaitGroup
	for range 8 {
		senders.Go(func() {
			for c.Send(0, raw(make([]byte, maxQueued))) == nil {
			}
		})
	}
	far.Read(make([]byte, 1))
	c.Close()
	senders.Wait()
}

func TestCalls(t *testing.T) {
	const echo, refuse, stall, flood Kind = 0, 1, 2, 3
	caller := NewRPCClient(connect(t, func(c *Conn) {
		ServeRPC(c, 4, func(kind Kind, request []byte) (codec.Value, error) {
			switch kind {
			case refuse:
				return nil, ErrNotEnrolled
			case stall:
				<-t.Context().Done()
			case flood:
				request = make([]byte, MaxFrame)
			}
			return raw(request), nil
		})
	}))
	var calls sync.WaitGroup
	for i := range uint64(100) {
		calls.Go(func() {
			var got Range
			if err := caller.Call(t.Context(), echo, &Range{i, i}, &got); err != nil || got.From != i {
				t.Errorf("call %d: %v, %v", i, got, err)
			}
		})
	}
	calls.Wait()
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	var refusal Refusal
	if err := caller.Call(ended, stall, nil, nil); !errors.Is(err, context.Canceled) {
		t.Errorf("a stalled call: %v", err)
	}
	if err := caller.Call(t.Context(), refuse, nil, nil); !errors.Is(err, ErrNotEnrolled) {
		t.Errorf("a refused call: %v", err)
	}
	if err := caller.Call(t.Context(), flood, nil, nil); !errors.As(err, &refusal) {
		t.Errorf("an oversized result: %v", err)
	}
	if err := caller.Call(t.Context(), echo, nil, new(Range)); !errors.Is(err, codec.ErrMalformed) {
		t.Errorf("an empty result: %v", err)
	}
}

func TestAnAbandonedCallLetsGoOfItsRequest(t *testing.T) {
	near, far := net.Pipe()
	conn, peer := newConn(near, near, format.PublicKey{}, Archive), newConn(far, far, format.PublicKey{}, Archive)
	defer conn.Close()
	jam := make([]byte, maxQueued)
	go conn.Send(0, raw(jam))
	peer.readPrefix()      // so that one is being written,
	conn.Send(0, raw(jam)) // and this one fills the queue

	ended, cancel := context.WithCancel(t.Context())
	cancel()
	NewRPCClient(conn).Call(ended, 1, raw([]byte("by now another's")), nil)
	peer.readBody(nil, len(jam))
	peer.Recv()
	if kind, body, err := peer.Recv(); kind != 1 || len(body) != 8 {
		t.Errorf("a call of kind %d: %q, %v", kind, body, err)
	}
}

func TestAnswerWithoutANumberEndsTheConnection(t *testing.T) {
	caller := NewRPCClient(connect(t, func(c *Conn) {
		c.Recv()
		c.Send(kindResult, Nothing)
		c.Recv()
	}))
	if err := caller.Call(t.Context(), 0, nil, nil); !errors.Is(err, codec.ErrMalformed) || !caller.Broken() {
		t.Errorf("got %v", err)
	}
}
