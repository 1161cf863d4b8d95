// Command largest sends the first node many of the largest calls and reads at once, from each of the given homes. The node may refuse them.
package main

import (
	"context"
	"os"
	"slices"
	"sync"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/device/home"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
	"forkguard.dev/forkguard/internal/rpc/blockrpc"
	"forkguard.dev/forkguard/internal/rpc/wire"
)

const connections, calls = 2, 4

func main() {
	ctx, junk := context.Background(), make([]byte, wire.MaxFrame)
	first := fx.Must(client.Open(ctx, client.Options{Home: os.Args[1]}))
	fx.Must(first.Stat(ctx, "/"))
	head := format.Head(first.Status().Head)
	fx.Must(0, first.Close(ctx))
	ballast := slices.Repeat([]format.Change{{Attr: format.Attr{Xattrs: make([]byte, 8000)}}}, 1900)
	queries := []format.Query{{}, {Kind: format.DryRun, Update: format.Update{Changes: ballast}}}

	var floods sync.WaitGroup
	for _, path := range os.Args[1:] {
		dir := home.Dir(path)
		fs, nodes := fx.Must(dir.Settings()).Pinned()
		endpoint := wire.NewEndpoint(fx.Must(dir.Key(nil)), nil)
		flood := func(service wire.Service, kind wire.Kind) {
			for _, size := range []int{wire.MaxFrame, wire.MaxFrame / 2, wire.MaxFrame / 4} {
				request := codec.Func(func(c *codec.Coder) { c.Fixed(junk[:size-64]) })
				caller := wire.NewRPCClient(fx.Must(endpoint.Dial(ctx, nodes[0].Addr, nodes[0].Key, service)))
				for range calls {
					caller.Call(ctx, kind, request, wire.Nothing)
				}
				caller.Close()
			}
		}
		for range connections {
			floods.Go(func() { flood(wire.Archive, wire.CallPolicy) })
			floods.Go(func() { flood(blockrpc.Service, blockrpc.KindPut) })
			floods.Go(func() {
				session := fx.Must(endpoint.Dial(ctx, nodes[0].Addr, nodes[0].Key, wire.Session))
				defer session.Close()
				session.Send(wire.KindHello, &wire.Hello{FS: fs, Head: head, Accepted: head.Size, VectorSize: 1})
				for id := range uint64(2 * calls) {
					ask := wire.ReadOptions{ID: id + 1, Part: format.QueryRange{SkipLast: 1}}
					session.Send(wire.KindReads, &wire.Reads{Structure: format.Structure{Queries: queries}, Options: []wire.ReadOptions{ask}})
				}
			})
		}
	}
	floods.Wait()
}
