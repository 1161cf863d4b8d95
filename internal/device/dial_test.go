package device

import (
	"context"
	"net"
	"slices"
	"strconv"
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
		session
		want []format.NodeID
	}{
		"at first":            {session{}, []format.NodeID{3}},
		"other zones first":   {session{failures: 1}, []format.NodeID{3, 4, 6, 7, 5, 8}},
		"after a lie":         {session{failures: 1, liars: 1}, []format.NodeID{3}},
		"after a denial":      {session{failures: 1, refusals: 1}, []format.NodeID{3}},
		"after a whole round": {session{failures: 9}, []format.NodeID{3}},
	} {
		c.order = []int{0, 1, 2, 3, 4, 5, 6, 7, 8}
		c.node = 3
		var got []format.NodeID
		for _, n := range c.candidates(nineInThreeZones()) {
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
		se := &session{core: &core{ctx: t.Context()}, failures: 1}
		se.config.Endpoint = wire.NewEndpoint(format.NewPrivateKey([32]byte{}), func(ctx context.Context, _ string) (net.Conn, error) {
			dials.Add(1)
			<-ctx.Done()
			return nil, ctx.Err()
		})
		failure := make(chan error)
		go func() { failure <- se.dialFirst(se.candidates(nineInThreeZones()), silentFor).err }()
		time.Sleep(silentFor - 1)
		if dials.Load() != maxDials {
			t.Errorf("it has dialled %d nodes within one timeout", dials.Load())
		}
		if <-failure == nil {
			t.Error("no node answered, but there is no error")
		}
	})
}
