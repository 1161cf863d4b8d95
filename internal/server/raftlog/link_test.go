package raftlog

import (
	"context"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/lab/faketime"
	"forkguard.dev/forkguard/internal/rpc/wire"
)

func TestANodeRejoinsThoughEveryHandshakeIsSlow(t *testing.T) {
	faketime.Test(t, testANodeRejoinsThoughEveryHandshakeIsSlow)
}

func testANodeRejoinsThoughEveryHandshakeIsSlow(t *testing.T) {
	faketime.Parallel(t)
	c := newCluster(t, 3, Config{})
	n := c.nodes[2]
	c.kill(n)
	c.nodes[0].save(1, 100)
	c.slowHandshakes.Store(true)
	c.start(n)
	c.eventually("the node has its vote again", func() bool { return n.status().Voter })
	c.settle(n)
}

func TestASnapshotIsFetchedThoughEveryHandshakeIsSlow(t *testing.T) {
	faketime.Test(t, testASnapshotIsFetchedThoughEveryHandshakeIsSlow)
}

func testASnapshotIsFetchedThoughEveryHandshakeIsSlow(t *testing.T) {
	faketime.Parallel(t)
	c := newCluster(t, 3, Config{Keep: 1})
	c.nodes[0].save(1, 100)
	n := c.except(c.leader())[0]
	c.kill(n)
	c.eventually("the logs are compacted", func() bool {
		c.leader().save(1, 100)
		return c.leader().log.Load().Base() > 0
	})
	n.putBack(image{})
	c.slowHandshakes.Store(true)
	c.start(n)
	c.settle(n)
}

// A cloggedConn confirms probes, and takes no other frame.
type cloggedConn struct {
	probed signal
	closed context.Context
	close  context.CancelFunc
}

func (c cloggedConn) Send(kind wire.Kind, _ codec.Value) error {
	if kind == kindProbe {
		c.probed.raise()
		return nil
	}
	<-c.closed.Done()
	return net.ErrClosed
}

func (cloggedConn) TrySend(wire.Kind, codec.Value) bool { return false }

func (c cloggedConn) Recv() (wire.Kind, []byte, error) {
	select {
	case <-c.probed:
		return kindDone, nil, nil
	case <-c.closed.Done():
		return 0, nil, net.ErrClosed
	}
}

func (c cloggedConn) Close() error {
	c.close()
	return nil
}

func TestALinkThatBlocksBetweenTwoProbesIsGivenUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, k := &Log{host: realHost{}}, &link{wake: newSignal()}
		conn := cloggedConn{probed: newSignal()}
		conn.closed, conn.close = context.WithCancel(t.Context())
		go l.writeLink(t.Context(), k, conn)
		for range 2 {
			k.mu.Lock()
			k.queue = messages{{item: []byte("item")}}
			k.mu.Unlock()
			k.wake.raise()
			synctest.Wait()
		}
		if conn.closed.Err() != nil {
			t.Fatal("the link was given up at once")
		}
		time.Sleep(2 * stallTimeout)
		if conn.closed.Err() == nil {
			t.Error("the link is still waiting")
		}
	})
}
