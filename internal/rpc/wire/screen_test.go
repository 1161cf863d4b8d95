package wire

import (
	"container/list"
	"errors"
	"fmt"
	"net"
	"os"
	"testing"
	"time"

	"forkguard.dev/forkguard/internal/core/format"
)

// A visitor is a socket that only has an address, and can be closed.
type visitor struct {
	net.Conn
	host   string
	closed chan struct{}
}

func (v *visitor) RemoteAddr() net.Addr { return &net.TCPAddr{IP: net.ParseIP(v.host)} }

func (v *visitor) Close() error {
	v.closed <- struct{}{}
	return nil
}

func TestAFloodOfStrangersPushesOutOnlyItsOwn(t *testing.T) {
	l := &untrustedSet{byHost: map[string]*list.List{}}
	enter := func(host string, closed chan struct{}) {
		s := l.enter(&visitor{host: host, closed: closed})
		s.deadline.Stop()
	}
	honest, flood := make(chan struct{}, 1), make(chan struct{}, 3*maxUntrusted)
	enter("10.0.0.1", honest)
	for i := range 3 * maxUntrusted {
		enter(fmt.Sprint("10.1.0.", i%100), flood)
	}
	if len(honest) > 0 || len(flood) != 2*maxUntrusted+1 {
		t.Errorf("%d of the flood were closed, and %d others", len(flood), len(honest))
	}
}

func TestAPeerThatNeverReadsIsGivenUp(t *testing.T) {
	near, far := net.Pipe()
	defer far.Close()
	conn := newConn(near, near, format.PublicKey{}, Session)
	conn.LimitStalls(10 * time.Millisecond)
	if err := conn.Send(KindHeartbeat, Nothing); !errors.Is(err, os.ErrDeadlineExceeded) || conn.Context().Err() == nil {
		t.Errorf("the connection is still open, or sending gave %v", err)
	}
}

func TestDrainingKeepsAStrangerToItsLimit(t *testing.T) {
	near, far := net.Pipe()
	defer far.Close()
	conn := newConn(near, near, format.PublicKey{}, Session)
	conn.untrusted = &untrustedSocket{Conn: near, left: untrustedBytes}
	go conn.Drain(100 * time.Millisecond)
	if taken, _ := far.Write(make([]byte, 1<<20)); taken > untrustedBytes {
		t.Errorf("%d bytes were read", taken)
	}
}
