package abuse_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/state"
	"forkguard.dev/forkguard/internal/device"
	"forkguard.dev/forkguard/internal/device/home"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
	"forkguard.dev/forkguard/internal/lab/inproc"
	"forkguard.dev/forkguard/internal/lab/skip"
	"forkguard.dev/forkguard/internal/rpc/wire"
)

// addBallast adds 800 KB to the tree.
func addBallast(ctx context.Context, c *client.Client, part int) error {
	ballast := client.Attr{Xattrs: map[string][]byte{"user.x": make([]byte, 8000)}}
	var changes []client.Change
	for i := range 100 {
		changes = append(changes, client.Write(fmt.Sprint("/a", part, "-", i), nil, ballast))
	}
	_, err := c.Apply(ctx, changes...)
	return err
}

// awaitRoom returns once the tree is well within its memory.
func awaitRoom(t *testing.T, ctx context.Context, c *inproc.Cluster) {
	for c.Stats(0).Frontend.TreeNearlyFull {
		_, err := c.Client("alice").Stat(ctx, "/a0-1")
		must(t, "alice finds what was saved", err)
	}
}

// A burst can outrun the writing of pages. It then waits for that, and is never refused.
func TestATreeThatOutgrowsANodesMemoryStaysWithinIt(t *testing.T) {
	skip.Slow(t)
	c := inproc.Start(t, 1, "alice", "bob", "carol", "mallory")
	c.TreeMemory = 8 << 20
	c.Restart(0)
	ctx, mallory := within(t, 3*patience), c.Client("mallory")
	for part := range 12 {
		must(t, "mallory adds more than fits", addBallast(ctx, mallory, part))
		if s := c.Stats(0).Frontend; s.TreeBytes > c.TreeMemory*3/2 { // as a flush ends, its pages count twice
			t.Fatalf("the tree takes %d bytes", s.TreeBytes)
		}
	}
	awaitRoom(t, ctx, c)
	work(t, c)
}

// Only a node that cannot write the tree's pages runs out of memory for it.
func TestAUserCannotGrowTheTreeBeyondANodesMemory(t *testing.T) {
	skip.Slow(t)
	c := inproc.Start(t, 1, "alice", "bob", "carol", "mallory")
	c.TreeMemory = 32 << 20
	c.Restart(0)
	obstacle := filepath.Join(c.NodeDir(0), "data", "ledger", "tree.pages")
	must(t, "a folder takes the place of the pages", os.Mkdir(obstacle, 0o700))
	ctx, mallory := within(t, 3*patience), c.Client("mallory")
	var err error
	for part := 0; err == nil && part < 50; part++ {
		err = addBallast(ctx, mallory, part)
	}
	if !errors.Is(err, client.ErrNoSpace) || c.Stats(0).Trouble() == "" {
		t.Fatalf("mallory is told %v, and the operator %q", err, c.Stats(0).Trouble())
	}
	work(t, c)
	_, err = mallory.Apply(ctx, client.Remove("/a0-0"))
	must(t, "mallory removes a file", err)
	must(t, "alice revokes", c.Client("alice").Revoke(ctx, "mallory"))
	must(t, "the operator makes way", os.Remove(obstacle))
	awaitRoom(t, ctx, c)
	c.Restart(0)
	work(t, c)
}

// The blocks ride on updates that create nothing, which a full node still takes.
func TestAUserCannotCarryTinyBlocksIntoAFullIndex(t *testing.T) {
	skip.Slow(t)
	c := inproc.Start(t, 1, "alice", "mallory")
	c.TreeMemory = 1 << 20 // which leaves the index room for 7,282 blocks
	c.Restart(0)
	ctx := within(t, 3*patience)
	dir := home.Dir(c.Home("mallory"))
	fs, nodes := fx.Must(dir.Settings()).Pinned()
	key := fx.Must(dir.Key(nil))
	mallory, err := device.Open(device.Config{Dir: dir.State(), Key: key, FS: fs, Nodes: nodes, Endpoint: wire.NewEndpoint(key, nil)})
	must(t, "mallory opens her home", err)
	defer mallory.Close(ctx)

	for update := range 30 {
		draft := device.Draft{Changes: []format.Change{{Action: format.Check}}}
		for block := range 1000 {
			draft.Blocks = append(draft.Blocks, fmt.Append(nil, update, block))
		}
		pending, err := mallory.Submit(ctx, func(*state.Policy) (device.Draft, error) { return draft, nil })
		must(t, "mallory signs", err)
		pending.Wait(ctx) // it may be void
	}
	if s := c.Stats(0).Blocks; !s.IndexFull || s.Blocks > 8000 {
		t.Fatalf("the node has %+v", s)
	}
}
