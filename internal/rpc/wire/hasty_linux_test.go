package wire

import (
	"bytes"
	"testing"
)

// The test hangs if TrySend waits for the peer.
func TestTrySendNeverWaitsAndKeepsTheOrder(t *testing.T) {
	frame := func(i int) []byte {
		if i%100 == 99 {
			return bytes.Repeat([]byte{byte(i)}, maxHasty)
		}
		return bytes.Repeat([]byte{byte(i)}, 1+i*7919%60_000)
	}
	mayRead, received := make(chan struct{}), make(chan []byte)
	c := connect(t, func(c *Conn) {
		<-mayRead
		for _, body, err := c.Recv(); err == nil; _, body, err = c.Recv() {
			received <- body
		}
	})
	sent := 0
	for c.TrySend(0, raw(frame(sent))) {
		sent++
	}
	if sent == 0 {
		t.Fatal("nothing could be sent on a new connection")
	}
	const more = 2000
	go func() {
		for i := sent; i < sent+more; i++ {
			if !c.TrySend(0, raw(frame(i))) && c.Send(0, raw(frame(i))) != nil {
				return
			}
		}
	}()
	close(mayRead)
	for i := range sent + more {
		if !bytes.Equal(<-received, frame(i)) {
			t.Fatalf("frame %d is another, after %d were sent to a peer that did not read", i, sent)
		}
	}
}
