package frontend_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/device/home"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
	"forkguard.dev/forkguard/internal/lab/inproc"
	"forkguard.dev/forkguard/internal/rpc/wire"
)

// A device stops reading its answers, and goes on sending reads that are large.
func TestUnansweredReadsCannotFillANodesMemory(t *testing.T) {
	cluster, ctx := inproc.Start(t, 1), t.Context()
	alice := cluster.Client("alice")
	var files []client.Change
	for i := range 100 {
		files = append(files, client.Write(fmt.Sprint("/", i), nil, client.Attr{Xattrs: map[string][]byte{"user.x": make([]byte, 4000)}}))
	}
	fx.Must(alice.Apply(ctx, files...))

	dir, head := home.Dir(cluster.Home("bob")), alice.Status().Head
	fs, nodes := fx.Must(dir.Settings()).Pinned()
	conn := fx.Must(wire.NewEndpoint(fx.Must(dir.Key(nil)), nil).Dial(ctx, nodes[0].Addr, nodes[0].Key, wire.Session))
	defer conn.Close()
	err := conn.Send(wire.KindHello, &wire.Hello{FS: fs, Head: format.Head(head), Accepted: head.Size, VectorSize: 1})
	send := func(times int, queries ...format.Query) {
		for i := 0; i < times && err == nil; i++ {
			ask := wire.ReadOptions{Quick: true, Part: format.QueryRange{SkipLast: uint8(len(queries) - 1)}}
			err = conn.Send(wire.KindReads, &wire.Reads{Structure: format.Structure{Queries: queries}, Options: []wire.ReadOptions{ask}})
			time.Sleep(10 * time.Millisecond)
		}
	}
	if send(60, format.Query{Kind: format.List, Limit: 100}); err != nil {
		t.Fatal(err)
	}
	ballast := slices.Repeat([]format.Change{{Attr: format.Attr{Xattrs: make([]byte, 8000)}}}, 1000)
	send(20, format.Query{}, format.Query{Kind: format.DryRun, Update: format.Update{Changes: ballast}})
	if send(1000, format.Query{}); err == nil {
		t.Error("the node holds 160 MB for one session, and takes more")
	}
}
