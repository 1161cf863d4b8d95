package wire

import (
	"bytes"
	"errors"
	"net"
	"os"
	"runtime"
	"slices"
	"testing"
	"time"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/lab/seeded"
	"forkguard.dev/forkguard/internal/sys/crew"
)

// A mirror sends each frame back through an inbox. These tests hang if a frame or an end is missed.
type mirror struct {
	*Inbox
	t        *testing.T
	addr     string
	joined   chan *Reception
	received chan Kind
	ended    chan error
}

// A hidingListener's sockets cannot be polled, like those in memory.
type hidingListener struct{ net.Listener }

func (l hidingListener) Accept() (net.Conn, error) {
	c, err := l.Listener.Accept()
	return struct{ net.Conn }{c}, err
}

func withMirrors(t *testing.T, test func(*testing.T, *mirror)) {
	for name, isPolled := range map[string]bool{"polled": true, "not polled": false} {
		t.Run(name, func(t *testing.T) {
			l, err := net.Listen("tcp", "127.0.0.1:0")
			if err != nil {
				t.Fatal(err)
			}
			defer l.Close()
			e := &mirror{NewInbox(), t, l.Addr().String(), make(chan *Reception), make(chan Kind, 1000), make(chan error, 100)}
			defer e.Close()
			if !isPolled {
				l = hidingListener{l}
			}
			go NewEndpoint(serverKey, nil).Serve(t.Context(), l, []Service{Archive}, func(c *Conn) {
				r := new(Reception)
				if r.Join(e.Inbox, c); (r.member != nil) != (isPolled && runtime.GOOS == "linux") {
					t.Error("the socket is of the other kind")
				}
				e.joined <- r
				e.ended <- r.Serve(func() error { return e.sendBack(c) }, nil)
			})
			test(t, e)
		})
	}
}

func (e *mirror) sendBack(c *Conn) error {
	kind, body, err := c.Recv()
	if err != nil {
		return err
	}
	e.received <- kind
	return c.Send(kind, raw(body))
}

func (e *mirror) connect() (*Conn, *Reception) {
	c, err := NewEndpoint(clientKey, nil).Dial(e.t.Context(), e.addr, serverKey.Public(), Archive)
	if err != nil {
		e.t.Fatal(err)
	}
	e.t.Cleanup(func() { c.Close() })
	r := <-e.joined
	c.Send(0, Nothing)
	c.Recv()
	<-e.received
	return c, r
}

func TestAnInboxTakesFramesHoweverTheyAreCut(t *testing.T) {
	choices := seeded.Rand(t)
	withMirrors(t, func(t *testing.T, e *mirror) {
		c, _ := e.connect()
		var stream []byte
		var bodies [][]byte
		for _, size := range []int{0, 1, 500, 5 << 20, 3, recordBytes, 70_000, 0, 9} {
			bodies = append(bodies, bytes.Repeat([]byte{byte(size + 1)}, size))
			stream = codec.Append(append(stream, byte(size>>24), byte(size>>16), byte(size>>8), byte(size), 7), raw(bodies[len(bodies)-1]))
		}
		go func() {
			for step := 0; len(stream) > 0; step++ {
				n := 1 + choices.IntN(1<<20)
				if step < 20 || len(stream) < 1<<20 && step%2 == 0 {
					n = 3
					time.Sleep(time.Millisecond)
				}
				n = min(n, len(stream))
				c.stream.Write(stream[:n])
				stream = stream[n:]
			}
		}()
		for i, sent := range bodies {
			if _, body, err := c.Recv(); err != nil || !slices.Equal(body, sent) {
				t.Fatalf("frame %d: %d bytes for %d, %v", i, len(body), len(sent), err)
			}
		}
	})
}

func TestARestingInboxHearsOnlyUrgentConnections(t *testing.T) {
	withMirrors(t, func(t *testing.T, e *mirror) {
		plain, _ := e.connect()
		urgent, r := e.connect()
		time.Sleep(50 * time.Millisecond) // for the first frames' tasks to end
		r.SetUrgent(true)
		e.Rest(true)
		urgent.Send(1, Nothing)
		urgent.Recv()
		<-e.received
		time.Sleep(50 * time.Millisecond)
		plain.Send(2, Nothing)
		if time.Sleep(50 * time.Millisecond); len(e.received) > 0 {
			t.Fatal("a frame was taken during the rest")
		}
		for struck := make(chan bool); len(e.received) == 0; <-struck {
			e.Collect(crew.NewTask(func() { struck <- true }))
		}
		plain.Recv()
		plain.Send(3, Nothing)
		time.Sleep(10 * time.Millisecond)
		e.Rest(false)
		plain.Recv()
	})
}

func TestPeersThatStallHoldUpNoOthers(t *testing.T) {
	withMirrors(t, func(t *testing.T, e *mirror) {
		for range 10 {
			mute, _ := e.connect()
			mute.stream.Write([]byte{0, 0, 0, 9, 0, 1}) // the start of a frame
		}
		deaf, _ := e.connect()
		deaf.Send(0, raw(make([]byte, MaxFrame/2)))
		<-e.received
		c, _ := e.connect()
		c.Send(5, Nothing)
		if kind, _, err := c.Recv(); kind != 5 || err != nil {
			t.Error(kind, err)
		}
	})
}

func TestEveryEndOfAConnectionEndsItsReception(t *testing.T) {
	withMirrors(t, func(t *testing.T, e *mirror) {
		c, _ := e.connect()
		e.Rest(true)
		c.Send(1, Nothing)
		c.Close() // with its last frame, so that there is news of both at once
		e.Rest(false)
		<-e.ended
		if len(e.received) != 1 {
			t.Fatal("the last frame was lost")
		}
		<-e.received

		_, r := e.connect()
		r.conn.socket.Close()
		<-e.ended

		c, r = e.connect()
		c.stream.Write([]byte{0, 0, 0, 9, 0, 1})
		time.Sleep(10 * time.Millisecond)
		r.conn.Close()
		<-e.ended

		c, r = e.connect()
		c.Send(0, raw(make([]byte, MaxFrame/2)))
		<-e.received
		r.conn.socket.SetWriteDeadline(time.Now().Add(10 * time.Millisecond))
		if err := <-e.ended; !errors.Is(err, os.ErrDeadlineExceeded) {
			t.Errorf("a write that was not taken gave %v", err)
		}
	})
}
