package netcut

import (
	"errors"
	"io"
	"net"
	"testing"
	"time"
)

// pair returns a connection dialled through n, and its far end.
func pair(t *testing.T, n *Network) (near, far net.Conn, addr string) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	if near, err = n.Dial(t.Context(), l.Addr().String()); err != nil {
		t.Fatal(err)
	}
	if far, err = l.Accept(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { n.Set(Cuts{}); near.Close(); far.Close() })
	return near, far, l.Addr().String()
}

func read(c net.Conn) <-chan error {
	done := make(chan error, 1)
	go func() {
		_, err := c.Read(make([]byte, 1))
		done <- err
	}()
	return done
}

func silent(t *testing.T, done <-chan error) {
	t.Helper()
	select {
	case err := <-done:
		t.Fatalf("something crossed the cut: %v", err)
	case <-time.After(50 * time.Millisecond):
	}
}

func TestOneWay(t *testing.T) {
	var n Network
	near, far, addr := pair(t, &n)
	n.Set(Cuts{To: []string{addr}})
	go near.Write([]byte{1})
	held := read(far)
	silent(t, held)
	far.Write([]byte{2})
	if err := <-read(near); err != nil {
		t.Fatal(err)
	}
	n.Set(Cuts{})
	if err := <-held; err != nil {
		t.Fatal(err)
	}
}

func TestCutHidesDataAndClose(t *testing.T) {
	var n Network
	near, far, _ := pair(t, &n)
	here, there := read(near), read(far)
	n.Set(Cuts{All: true})
	far.Write([]byte{1})
	silent(t, here)
	near.Close()
	if err := <-here; !errors.Is(err, net.ErrClosed) {
		t.Fatalf("a read of a closed connection gave %v", err)
	}
	silent(t, there)
	n.Set(Cuts{})
	if err := <-there; err != io.EOF {
		t.Fatalf("after the cut the peer saw %v", err)
	}
}
