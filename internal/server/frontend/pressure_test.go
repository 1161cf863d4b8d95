package frontend

import (
	"testing"
	"time"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/state"
	"forkguard.dev/forkguard/internal/rpc/blockrpc"
	"forkguard.dev/forkguard/internal/server/ledger/epoch"
)

func TestPressureIsJudgedByTheUsualWait(t *testing.T) {
	var p pressure
	for _, step := range []struct {
		windows int
		wait    time.Duration
		want    blockrpc.Pressure
	}{
		{100, 4 * time.Millisecond, blockrpc.Calm},
		{3, 10 * time.Millisecond, blockrpc.Strained},
		{3, 50 * time.Millisecond, blockrpc.Overloaded},
		{1, 5 * time.Millisecond, blockrpc.Calm},
		{100, 10 * time.Millisecond, blockrpc.Calm},
		{10_000, 50 * time.Millisecond, blockrpc.Strained},
	} {
		for range step.windows {
			p.longest = step.wait
			p.endWindow()
		}
		if got := p.level(); got != step.want {
			t.Errorf("%+v: got %d", step, got)
		}
	}
}

func TestANodeKeepsClientsWaitingOnlyWhileALargeClusterStarts(t *testing.T) {
	for _, c := range []struct {
		nodes, serving int
		age            time.Duration
		want           bool
	}{{40, 0, 0, true}, {40, 5, 0, true}, {40, 21, 0, false}, {40, 0, time.Minute, false}, {5, 0, 0, false}} {
		f := &Frontend{tip: &epoch.Epoch{State: &state.State{Policy: &state.Policy{Nodes: make([]format.Node, c.nodes)}}}}
		f.health.peers = map[format.NodeID]peerLatency{}
		f.start.at = time.Now().Add(-c.age)
		for id := range c.serving {
			f.ReceiveLatency(LatencyMsg{Node: format.NodeID(id)})
		}
		if got := f.keepsWaiting(true); got != c.want {
			t.Errorf("%+v: got %v", c, got)
		}
	}
}
