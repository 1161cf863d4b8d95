package abuse_test

import (
	"errors"
	"fmt"
	"testing"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/state"
	"forkguard.dev/forkguard/internal/device"
	"forkguard.dev/forkguard/internal/device/home"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
	"forkguard.dev/forkguard/internal/lab/inproc"
	"forkguard.dev/forkguard/internal/rpc/wire"
)

func TestAUserCannotGrowTheTreeBeyondANodesMemory(t *testing.T) {
	c := inproc.Start(t, 1, "alice", "bob", "carol", "mallory")
	c.TreeMemory = 32 << 20
	c.Restart(0)
	ctx, mallory := within(t, 3*patience), c.Client("mallory")
	ballast := client.Attr{Xattrs: map[string][]byte{"user.x": make([]byte, 8000)}}
	var err error
	for i := 0; err == nil && i < 50; i++ { // 40 MB
		var changes []client.Change
		for j := range 100 {
			changes = append(changes, client.Write(fmt.Sprint("/", i, "-", j), nil, ballast))
		}
		_, err = mallory.Apply(ctx, changes...)
	}
	if !errors.Is(err, client.ErrNoSpace) || c.Stats(0).Trouble() == "" {
		t.Fatalf("mallory is told %v, and the operator %q", err, c.Stats(0).Trouble())
	}
	work(t, c)
	_, err = mallory.Apply(ctx, client.Remove("/0-0"))
	must(t, "mallory removes a file", err)
	must(t, "alice revokes", c.Client("alice").Revoke(ctx, "mallory"))
	c.Restart(0)
	work(t, c)
}

// The blocks ride on updates that create nothing, which a full node still takes.
func TestAUserCannotCarryTinyBlocksIntoAFullIndex(t *testing.T) {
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
