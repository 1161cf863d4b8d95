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
	"forkguard.dev/forkguard/internal/lab/skip"
	"forkguard.dev/forkguard/internal/rpc/wire"
)

// A device stops reading its answers, and goes on sending reads that are large.
func TestUnansweredReadsCannotFillANodesMemory(t *testing.T) {
	skip.Slow(t)
	cluster, ctx := inproc.Start(t, 1), t.Context()
	alice := cluster.Client("alice")
	var files []client.Change
	for i := range 100 {
		files = append(files, client.Write(fmt.Sprint("/", i), nil, client.Attr{Xattrs: map[string][]byte{"user.x": make([]byte, 4000)}}))
	}
	fx.Must(alice.Apply(ctx, files...))

	bob := dialRaw(t, cluster, "bob")
	list := format.Query{Kind: format.List, Limit: 100}
	for range 60 {
		bob.read(list)
		time.Sleep(10 * time.Millisecond)
	}
	ballast := slices.Repeat([]format.Change{{Attr: format.Attr{Xattrs: make([]byte, 8000)}}}, 1000)
	go func() { // the node stops reading once it cannot send
		for bob.read(list, format.Query{Kind: format.DryRun, Update: format.Update{Changes: ballast}}) == nil {
		}
	}()
	for looksSinceDecline := 0; looksSinceDecline < 50; time.Sleep(10 * time.Millisecond) {
		declined := cluster.Stats(0).Frontend.Declined
		if held := cluster.Frontend(0).BufferedBytes(); held > 64<<20 || declined == 0 && bob.Context().Err() != nil {
			t.Fatalf("the node holds %d MB for one session, and has declined %d reads", held>>20, declined)
		}
		if declined > 0 {
			looksSinceDecline++
		}
	}
}

// A rawSession sends frames as a device, and verifies nothing.
type rawSession struct {
	*wire.Conn
	key    format.PrivateKey
	fs     format.Hash
	view   format.Head
	lastID uint64
}

func dialRaw(t *testing.T, cluster *inproc.Cluster, user string) *rawSession {
	alice := cluster.Client("alice")
	fx.Must(alice.Stat(t.Context(), "/"))
	dir := home.Dir(cluster.Home(user))
	fs, nodes := fx.Must(dir.Settings()).Pinned()
	s := &rawSession{key: fx.Must(dir.Key(nil)), fs: fs, view: format.Head(alice.Status().Head)}
	s.Conn = fx.Must(wire.NewEndpoint(s.key, nil).Dial(t.Context(), nodes[0].Addr, nodes[0].Key, wire.Session))
	timeout := time.AfterFunc(time.Minute, func() { s.Close() })
	t.Cleanup(func() { timeout.Reset(0) })
	if err := s.Send(wire.KindHello, &wire.Hello{FS: fs, Head: s.view, Accepted: s.view.Size, VectorSize: 1}); err != nil {
		t.Fatal(err)
	}
	return s
}

// read asks for the answer to the first query.
func (s *rawSession) read(queries ...format.Query) error {
	s.lastID++
	ask := wire.ReadOptions{ID: s.lastID, Part: format.QueryRange{SkipLast: uint8(len(queries) - 1)}}
	return s.Send(wire.KindReads, &wire.Reads{Structure: format.Structure{Queries: queries}, Options: []wire.ReadOptions{ask}})
}
