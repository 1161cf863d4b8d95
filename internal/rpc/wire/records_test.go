package wire

import (
	"bytes"
	"context"
	"crypto/rand"
	"net"
	"sync/atomic"
	"testing"

	"forkguard.dev/forkguard/internal/core/format"
)

type countedSocket struct {
	net.Conn
	writes *atomic.Int64
}

func (s countedSocket) Write(b []byte) (int, error) {
	s.writes.Add(1)
	return s.Conn.Write(b)
}

func TestALargeFrameTakesFewWrites(t *testing.T) {
	addr := listen(t, echo)
	var writes atomic.Int64
	endpoint := NewEndpoint(format.NewPrivateKey([32]byte{7}), func(ctx context.Context, addr string) (net.Conn, error) {
		socket, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
		return countedSocket{socket, &writes}, err
	})
	conn, err := endpoint.DialAny(t.Context(), addr, Archive)
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	const prefix = 5
	for size, want := range map[int]int64{recordBytes: 1, recordBytes + 1: 1, writeBytes: 1, writeBytes + 1: 2, 16 * writeBytes: 16} {
		sent := make([]byte, size-prefix)
		rand.Read(sent)
		writes.Store(0)
		if err := conn.Send(0, raw(sent)); err != nil {
			t.Fatal(err)
		}
		_, back, err := conn.Recv()
		if err != nil || !bytes.Equal(back, sent) {
			t.Fatalf("a frame of %d bytes did not come back whole: %v", size, err)
		}
		if got := writes.Load(); got != want {
			t.Errorf("a frame of %d bytes took %d writes, not %d", size, got, want)
		}
	}
}

func echo(c *Conn) {
	for err := error(nil); err == nil; {
		err = c.Borrow(func(kind Kind, body []byte) (bool, error) { return false, c.Send(kind, raw(body)) })
	}
}
