package failover

import (
	"context"
	"net"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/rpc/wire"
)

func nineInThreeZones() []format.Node {
	nodes := make([]format.Node, 9)
	for i := range nodes {
		nodes[i] = format.Node{ID: format.NodeID(i), FailureZone: format.FailureZone(strconv.Itoa(i % 3))}
	}
	return nodes
}

func TestWhichNodesADeviceDialsTogether(t *testing.T) {
	for name, c := range map[string]struct {
		failures, lies, denials int
		want                    []format.NodeID
	}{
		"at first":            {0, 0, 0, []format.NodeID{3}},
		"other zones first":   {1, 0, 0, []format.NodeID{3, 4, 6, 7, 5, 8}},
		"after a lie":         {1, 1, 0, []format.NodeID{3}},
		"after a denial":      {1, 0, 1, []format.NodeID{3}},
		"after a whole round": {9, 0, 0, []format.NodeID{3}},
	} {
		rota := Rota{Turn: 3, order: []int{0, 1, 2, 3, 4, 5, 6, 7, 8}}
		var got []format.NodeID
		for _, n := range rota.Candidates(nineInThreeZones(), c.failures, c.lies, c.denials) {
			got = append(got, n.ID)
		}
		if !slices.Equal(got, c.want) {
			t.Errorf("%s: it dials %v, want %v", name, got, c.want)
		}
	}
}

func TestSilentNodesDoNotEachCostATimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var dials atomic.Int32
		endpoint := wire.NewEndpoint(format.NewPrivateKey([32]byte{}), func(ctx context.Context, _ string) (net.Conn, error) {
			dials.Add(1)
			<-ctx.Done()
			return nil, ctx.Err()
		})
		failure := make(chan error)
		dial := func(ctx context.Context, n format.Node) (*wire.Conn, error) {
			return endpoint.DialWithin(ctx, SilentFor, n.Addr, n.Key, wire.Session)
		}
		candidates := new(Rota).Candidates(nineInThreeZones(), 1, 0, 0)
		go func() { failure <- DialFirst(t.Context(), new(sync.WaitGroup), candidates, SilentFor, dial).Err }()
		time.Sleep(SilentFor - 1)
		if dials.Load() != maxDials {
			t.Errorf("it has dialled %d nodes within one timeout", dials.Load())
		}
		if <-failure == nil {
			t.Error("no node answered, but there is no error")
		}
	})
}

// Racks are numbered in order, and each node that is cut off costs a device a longer timeout than the last.
func TestADeviceDoesNotTryTheNodesOfOneRackInARow(t *testing.T) {
	const devices, cutOff = 1000, 10
	nodes := make([]format.Node, 40)
	for i := range nodes {
		nodes[i].ID = format.NodeID(i)
	}
	unlucky := 0 // about 2 are to be expected, and 175 if each went on to the next number
	for range devices {
		var l Rota
		tried := map[format.NodeID]bool{}
		for turn := range nodes {
			tried[l.NodeAt(nodes, turn).ID] = true
		}
		if len(tried) != len(nodes) {
			t.Fatalf("a round has only %d nodes", len(tried))
		}
		failures := 0
		for l.NodeAt(nodes, failures).ID < cutOff {
			failures++
		}
		if failures >= 4 {
			unlucky++
		}
	}
	if unlucky > 40 {
		t.Errorf("%d devices of %d meet four such nodes in a row", unlucky, devices)
	}
}
