package node_test

import (
	"context"
	"testing"
	"time"

	"forkguard.dev/forkguard/internal/device/home"
	"forkguard.dev/forkguard/internal/lab/faketime"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
	"forkguard.dev/forkguard/internal/lab/inproc"
	"forkguard.dev/forkguard/internal/rpc/blockrpc"
	"forkguard.dev/forkguard/internal/rpc/wire"
)

func TestEveryNodeKnowsWhetherTheClusterIsIdle(t *testing.T) {
	faketime.Test(t, testEveryNodeKnowsWhetherTheClusterIsIdle)
}

func testEveryNodeKnowsWhetherTheClusterIsIdle(t *testing.T) {
	c := inproc.Start(t, 3, "reader", "mover")
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	mover := home.Dir(c.Home("mover"))
	_, nodes := fx.Must(mover.Settings()).Pinned()
	pool := blockrpc.NewPool(wire.NewEndpoint(fx.Must(mover.Key(nil)), nil))
	defer pool.Close()
	await := func(want bool, meanwhile func()) {
		for i := range nodes {
			for got := !want; got != want; {
				var pressure blockrpc.Pressure
				if meanwhile(); pool.Call(ctx, &nodes[i], blockrpc.KindBackpressure, 0, nil, &pressure) != nil && ctx.Err() != nil {
					t.Fatalf("node %d never said %v", i, want)
				}
				got = pressure == blockrpc.Idle
			}
		}
	}
	reader := c.Client("reader")
	await(true, func() { time.Sleep(10 * time.Millisecond) })
	await(false, func() { fx.Must(reader.Stat(ctx, "/")) })
	await(true, func() { time.Sleep(10 * time.Millisecond) })
}
