package abuse_test

import (
	"context"
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"testing"
	"time"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/lab/abuse"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
	"forkguard.dev/forkguard/internal/lab/inproc"
	"forkguard.dev/forkguard/internal/lab/skip"
)

func TestAStrangerAddsNothingToTheHistory(t *testing.T) {
	skip.Slow(t)
	c := inproc.Start(t, 3)
	size := func() uint64 {
		return max(c.Stats(0).Frontend.Size, c.Stats(1).Frontend.Size, c.Stats(2).Frontend.Size)
	}
	before := size()
	var strikes sync.WaitGroup
	for _, node := range nodesOf(c) {
		strikes.Go(func() { abuse.StrangerAttacks[1].Strike(t.Context(), node) })
	}
	strikes.Wait()
	// Each node may have added an epoch of its own, to tell the others the time.
	if made := size() - before; made > 3 {
		t.Errorf("made-up keys added %d epochs", made)
	}
}

func TestAStrangerIsSoonCutOff(t *testing.T) {
	skip.Slow(t)
	node := nodesOf(inproc.Start(t, 1))[0]
	conns := []net.Conn{fx.Must(net.Dial("tcp", node.Addr))}
	defer conns[0].Close()
	for _, service := range abuse.Services {
		conns = append(conns, fx.Must(abuse.DialRaw(t.Context(), node, abuse.NewKey(), service)))
	}
	deadline := time.Now().Add(patience)
	for i, conn := range conns {
		conn.SetReadDeadline(deadline)
		if _, err := io.Copy(io.Discard, conn); errors.Is(err, os.ErrDeadlineExceeded) {
			t.Errorf("connection %d is still open", i)
		}
	}
}

// The node was away when the device was enrolled, and strangers keep it asking the others.
func TestANewcomerGetsInAtANodeThatLags(t *testing.T) {
	skip.Slow(t)
	c := inproc.Start(t, 3)
	node := nodesOf(c)[2]
	c.Stop(2)
	c.Enrol("dave")
	c.Restart(2)
	ctx, stop := context.WithCancel(within(t, patience))
	var attacking sync.WaitGroup
	defer attacking.Wait()
	defer stop()
	attacking.Go(func() { abuse.StrangerAttacks[1].Repeat(ctx, node) })
	onlyThere := func(ctx context.Context, addr string) (net.Conn, error) {
		if addr != node.Addr {
			return nil, errors.New("unreachable")
		}
		return new(net.Dialer).DialContext(ctx, "tcp", addr)
	}
	dave, err := client.Open(ctx, client.Options{Home: c.Home("dave"), Dial: onlyThere})
	must(t, "dave opens", err)
	defer dave.Close(ctx)
	_, err = dave.Apply(ctx, client.Mkdir("/dave", client.Attr{}))
	must(t, "dave saves", err)
}
