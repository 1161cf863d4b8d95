package wire

import (
	"io"
	"net"
	"runtime"
	"slices"
	"testing"
	"testing/synctest"
)

func TestHandshakesTakeTurnsFromBothEndsOfTheQueue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var turns handshakeTurns
		for range max(runtime.GOMAXPROCS(0)/2, 1) {
			turns.take()
		}
		var order []int
		for i := range 5 {
			go func() {
				turns.take()
				order = append(order, i)
				turns.release()
			}()
			synctest.Wait()
		}
		turns.release()
		synctest.Wait()
		if !slices.Equal(order, []int{0, 4, 1, 3, 2}) {
			t.Errorf("the order was %v", order)
		}
	})
}

func TestNoTurnIsSpentOnAPeerThatHasHungUp(t *testing.T) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	far, err := net.Dial("tcp", l.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	near, err := l.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer near.Close()
	stranger := &untrustedSocket{Conn: near, set: new(untrustedSet)}
	if err := stranger.awaitTurn(); err != nil {
		t.Errorf("while the peer waits: %v", err)
	}
	stranger.endTurn()
	far.Close()
	io.Copy(io.Discard, near)
	if err := stranger.awaitTurn(); err != errAbandoned {
		t.Errorf("once it has hung up: %v", err)
	}
}
