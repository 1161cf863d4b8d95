package wire

import (
	"context"
	"crypto/tls"
	"net"
	"sync/atomic"
	"testing"

	"forkguard.dev/forkguard/internal/core/format"
)

type countedConn struct {
	net.Conn
	bytes *atomic.Int64
}

func (c countedConn) Write(p []byte) (int, error) {
	c.bytes.Add(int64(len(p)))
	return c.Conn.Write(p)
}

// shakeHands returns the key exchange that was agreed on, with a caller that offers some or, if nil, the usual.
func shakeHands(tb testing.TB, e *Endpoint, offered []tls.CurveID, bytes *atomic.Int64) tls.CurveID {
	near, far := net.Pipe()
	defer near.Close()
	defer far.Close()
	config := e.config(Archive)
	if offered != nil {
		config.CurvePreferences = offered
	}
	caller := tls.Client(countedConn{near, bytes}, config)
	called := make(chan error)
	go func() { called <- caller.HandshakeContext(context.Background()) }()
	if err := tls.Server(countedConn{far, bytes}, e.config(Archive)).Handshake(); err != nil {
		tb.Fatal(err)
	}
	if err := <-called; err != nil {
		tb.Fatal(err)
	}
	return caller.ConnectionState().CurveID
}

func TestKeysAreExchangedInAWayThatResistsQuantumComputers(t *testing.T) {
	e := NewEndpoint(format.NewPrivateKey([32]byte{1}), nil)
	if got := shakeHands(t, e, nil, new(atomic.Int64)); got != tls.X25519MLKEM768 {
		t.Errorf("the key exchange is %v", got)
	}
	// An earlier program must get far enough to be refused in words.
	shakeHands(t, e, []tls.CurveID{tls.X25519}, new(atomic.Int64))
}

// BenchmarkHandshake is of both sides together.
func BenchmarkHandshake(b *testing.B) {
	e := NewEndpoint(format.NewPrivateKey([32]byte{1}), nil)
	for name, offered := range map[string][]tls.CurveID{"X25519": {tls.X25519}, "hybrid": nil} {
		b.Run(name, func(b *testing.B) {
			var bytes atomic.Int64
			for b.Loop() {
				shakeHands(b, e, offered, &bytes)
			}
			b.ReportMetric(float64(bytes.Load())/float64(b.N), "sent-B/op")
		})
	}
}
