package node_test

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/lab/faketime"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
	"forkguard.dev/forkguard/internal/lab/inproc"
)

// A node meets the damage as it admits an update, or in the middle of applying it.
func TestNodesWhosePagesAreDamagedMakeThemAnewAndStillAgree(t *testing.T) {
	faketime.Test(t, testNodesWhosePagesAreDamagedMakeThemAnewAndStillAgree)
}

func testNodesWhosePagesAreDamagedMakeThemAnewAndStillAgree(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	defer cancel()
	const files = 100
	c := inproc.Start(t, 1, "alice")
	c.TreeMemory = 4 << 20
	ballast := client.Attr{Xattrs: map[string][]byte{"user.x": make([]byte, 8000)}}
	var writes, removals []client.Change
	for i := range files {
		writes = append(writes, client.Write(fmt.Sprint("/", i), nil, ballast))
		removals = append(removals, client.Remove(fmt.Sprint("/", i)))
	}
	alice := c.Client("alice")
	fx.Must(alice.Apply(ctx, writes...))
	c.AddNode()
	ledgerOf := func(i int) string { return filepath.Join(c.NodeDir(i), "data", "ledger") }
	for i := range 2 {
		waitFor(ctx, t, "both nodes are ready", func() bool { return c.Stats(0).Ready() && c.Stats(1).Ready() })
		c.Restart(i)
		waitFor(ctx, t, "the tree is in pages", func() bool { return c.Stats(i).Frontend.TreePages.Bytes > files*8000 })
		c.Restart(i) // which empties the cache
	}
	for i := range 2 {
		fx.Must(0, os.Truncate(filepath.Join(ledgerOf(i), "tree.pages"), 64<<10))
	}

	fx.Must(alice.Apply(ctx, removals[:files/2]...))
	lock := alice.NewLock("/99", fx.Must(alice.Stat(ctx, "/99")).ID, client.FileLock)
	fx.Must(0, lock.Lock(ctx, client.WholeFile(true)))
	if _, left, err := alice.ReadDir(ctx, "/"); len(left) != files/2 {
		t.Errorf("%d files are left: %v", len(left), err)
	}
	c.CloseClient("alice")
	waitFor(ctx, t, "the nodes agree", func() bool { return c.Header(0) == c.Header(1) })
	for i := range 2 {
		if setAside, _ := filepath.Glob(ledgerOf(i) + ".*"); len(setAside) > 0 {
			t.Errorf("a whole ledger was given up: %s", setAside)
		}
	}
}
