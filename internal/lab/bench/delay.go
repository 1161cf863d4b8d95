package bench

import (
	"bytes"
	"context"
	"io"
	"net"
	"sync"
	"time"
)

// Delayed returns a dialer whose connections take roundTrip longer, half each
// way, without any limit on their rate. For 0 it returns nil.
func Delayed(roundTrip time.Duration) func(context.Context, string) (net.Conn, error) {
	if roundTrip == 0 {
		return nil
	}
	return func(ctx context.Context, addr string) (net.Conn, error) {
		far, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
		if err != nil {
			return nil, err
		}
		time.Sleep(roundTrip) // TCP's own handshake
		user, near := net.Pipe()
		hangUp := sync.OnceFunc(func() { near.Close(); far.Close() })
		go relay(far, near, roundTrip/2, hangUp)
		go relay(near, far, roundTrip/2, hangUp)
		return user, nil
	}
}

func relay(to io.Writer, from io.Reader, delay time.Duration, hangUp func()) {
	type packet struct {
		due  time.Time
		data []byte
	}
	inFlight := make(chan packet, 512)
	go func() {
		defer close(inFlight)
		for buffer := make([]byte, 16<<10); ; {
			n, err := from.Read(buffer)
			if err != nil {
				return
			}
			inFlight <- packet{time.Now().Add(delay), bytes.Clone(buffer[:n])}
		}
	}()
	defer hangUp()
	for p := range inFlight {
		time.Sleep(time.Until(p.due))
		if _, err := to.Write(p.data); err != nil {
			hangUp()
		}
	}
}
