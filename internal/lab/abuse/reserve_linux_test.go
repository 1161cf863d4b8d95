package abuse_test

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/device/home"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
	"forkguard.dev/forkguard/internal/lab/inproc"
	"forkguard.dev/forkguard/internal/lab/skip"
	"forkguard.dev/forkguard/internal/rpc/blockrpc"
	"forkguard.dev/forkguard/internal/rpc/wire"
)

// onSmallDisk moves a node's data to a disk of 400 MB, and returns a function that says how much of that is free.
func onSmallDisk(t *testing.T, c *inproc.Cluster, node int) (free func() int64) {
	c.Stop(node)
	data := filepath.Join(c.NodeDir(node), "data")
	must(t, "moving", errors.Join(os.Rename(data, data+".old"), os.Mkdir(data, 0o700)))
	if err := syscall.Mount("tmpfs", data, "tmpfs", 0, "size=400m"); err != nil {
		skip.Loudly(t, "tmpfs", "it takes root to mount one: "+err.Error())
	}
	t.Cleanup(func() { syscall.Unmount(data, syscall.MNT_DETACH) })
	t.Cleanup(func() { c.Stop(node) })
	must(t, "copying", exec.Command("cp", "-a", data+".old/.", data).Run())
	c.Restart(node)
	return func() int64 {
		var s syscall.Statfs_t
		must(t, "measuring", syscall.Statfs(data, &s))
		return int64(s.Bavail) * int64(s.Bsize)
	}
}

// awaitLogsRoom waits until the log has set 8 MB aside, as it does on starting, so that what is free then stays so.
func awaitLogsRoom(t *testing.T, c *inproc.Cluster) {
	ctx := within(t, 3*patience)
	for size := int64(0); size < 8<<20; {
		_, err := c.Client("alice").WriteFile(ctx, "/early", nil)
		must(t, "saving", err)
		segments := fx.Must(filepath.Glob(filepath.Join(c.NodeDir(0), "data", "log", "*.log")))
		size = fx.Must(os.Stat(segments[len(segments)-1])).Size()
	}
}

// Each kind of update would take the whole reserve of 40 MB, if it were ordered as it was sent.
func TestAUserCannotTakeTheReserveOfAFullDisk(t *testing.T) {
	skip.Slow(t)
	c := inproc.Start(t, 1, "alice", "bob", "mallory")
	free := onSmallDisk(t, c, 0)
	ctx, bob, mallory := within(t, 3*patience), c.Client("bob"), c.Client("mallory")
	for _, path := range []string{"/kept", "/doomed"} {
		_, err := bob.WriteFile(ctx, path, []byte("hello"))
		must(t, "saving", err)
	}
	others := filepath.Join(c.NodeDir(0), "data", "others")
	must(t, "filling the disk", os.WriteFile(others, make([]byte, free()-39<<20), 0o600))

	ballast := client.Attr{Xattrs: map[string][]byte{"user.x": make([]byte, 8000)}}
	attacks := []struct {
		change      client.Change
		size, times int
	}{
		{client.Write("/new", nil, ballast), 200, 30},
		{client.SetAttr("/kept", ballast), 200, 30},
		{client.SetAttr("/absent", ballast), 10, 600},
	}
	for _, attack := range attacks {
		changes := slices.Repeat([]client.Change{attack.change}, attack.size)
		attacking := within(t, 5*time.Second)
		for i := 0; i < attack.times && attacking.Err() == nil; i++ {
			mallory.Apply(attacking, changes...) // it fails, or she has to wait
		}
		if free() < 20<<20 {
			t.Fatalf("%d KB of the reserve are left", free()>>10)
		}
	}
	_, _, err := bob.ReadFile(ctx, "/kept")
	must(t, "bob reads", err)
	_, err = bob.Apply(ctx, client.Remove("/doomed"))
	must(t, "bob removes a file", err)
	must(t, "alice revokes", c.Client("alice").Revoke(ctx, "mallory"))
}

// Each of these calls has the node catch up with the log first, and an epoch for that would stay on its disk.
func TestCallsThatAreNotOrderedDoNotTakeTheReserve(t *testing.T) {
	skip.Slow(t)
	c := inproc.Start(t, 1, "alice", "mallory")
	free := onSmallDisk(t, c, 0)
	ctx := within(t, 3*patience)
	awaitLogsRoom(t, c)
	others := filepath.Join(c.NodeDir(0), "data", "others")
	must(t, "filling the disk", os.WriteFile(others, make([]byte, free()-6<<20), 0o600))
	if _, err := c.Client("alice").WriteFile(ctx, "/f", nil); !errors.Is(err, client.ErrNoSpace) {
		t.Fatalf("a save on a full disk gave %v", err)
	}

	dir := home.Dir(c.Home("mallory"))
	_, nodes := fx.Must(dir.Settings()).Pinned()
	endpoint := wire.NewEndpoint(fx.Must(dir.Key(nil)), nil)
	for name, test := range map[string]struct {
		service     wire.Service
		kind        wire.Kind
		request     codec.Value
		times, most int
	}{
		"a block that is sought":   {blockrpc.Service, blockrpc.KindFetchCaughtUp, new(format.Hash), 20, 10},
		"grants":                   {wire.Archive, wire.CallGrants, nil, 20, 10},
		"a range beyond the head":  {wire.Archive, wire.CallConsistency, &wire.Range{From: 1, To: 1 << 40}, 20, 10},
		"a head beyond the node's": {wire.Archive, wire.CallProbe, &format.Head{Size: 1 << 40}, 1000, 500}, // its proof needs an epoch
	} {
		conn, err := endpoint.Dial(ctx, nodes[0].Addr, nodes[0].Key, test.service)
		must(t, "mallory calls", err)
		caller := wire.NewRPCClient(conn)
		before := c.Stats(0).Frontend.Size
		for range test.times {
			caller.Call(ctx, test.kind, test.request, nil) // it may be refused
		}
		conn.Close()
		if epochs := int(c.Stats(0).Frontend.Size - before); epochs > test.most {
			t.Errorf("asking %d times for %s made %d epochs", test.times, name, epochs)
		}
	}
}

// The node makes thousands of epochs for one small announcement, so that the turn lapses.
func TestTheEpochsThatMakeATurnLapseAreChargedToItsWriter(t *testing.T) {
	skip.Slow(t)
	c := inproc.Start(t, 1, "alice", "bob", "mallory")
	free := onSmallDisk(t, c, 0)
	ctx, alice := within(t, 3*patience), c.Client("alice")
	_, err := alice.Apply(ctx, client.Mkdir("/keys", client.Attr{}))
	must(t, "making the directory", err)
	must(t, "protecting it", alice.SetRule(ctx, client.Rule{Path: "/keys", Writers: []string{"alice", "mallory"}, Protected: true}))
	awaitLogsRoom(t, c)
	others := filepath.Join(c.NodeDir(0), "data", "others")
	must(t, "filling the disk", os.WriteFile(others, make([]byte, free()-5<<20), 0o600))
	if _, err := alice.WriteFile(ctx, "/f", nil); !errors.Is(err, client.ErrNoSpace) {
		t.Fatalf("a save on a full disk gave %v", err)
	}

	c.Squat("mallory")
	// These are worth over six minutes of her allowance.
	for end := c.Stats(0).Frontend.Size + 1200; c.Stats(0).Frontend.Size < end; time.Sleep(10 * time.Millisecond) {
		must(t, "waiting for epochs", ctx.Err())
	}
	probe := func(user string) error { // its proof needs an epoch
		dir := home.Dir(c.Home(user))
		_, nodes := fx.Must(dir.Settings()).Pinned()
		conn, err := wire.NewEndpoint(fx.Must(dir.Key(nil)), nil).Dial(ctx, nodes[0].Addr, nodes[0].Key, wire.Archive)
		must(t, "calling", err)
		defer conn.Close()
		return wire.NewRPCClient(conn).Call(ctx, wire.CallProbe, &format.Head{Size: 1 << 40}, nil)
	}
	if err := probe("mallory"); !strings.Contains(fmt.Sprint(err), "rationed") {
		t.Errorf("her next call gives %v", err)
	}
	if err := probe("bob"); strings.Contains(fmt.Sprint(err), "rationed") {
		t.Errorf("another user's call gives %v", err)
	}
}
