package node_test

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	fx "forkguard.dev/forkguard/internal/lab/fixture"
	"forkguard.dev/forkguard/internal/lab/inproc"
	"forkguard.dev/forkguard/internal/lab/skip"
	"forkguard.dev/forkguard/internal/server/node"
)

func TestARejoinKeepsTheSmallFilesThatOnlyItsLogHas(t *testing.T) {
	skip.Slow(t)
	for _, nodes := range []int{3, 16} { // in entries, and in parcels
		t.Run(fmt.Sprint(nodes), func(t *testing.T) {
			c := inproc.Start(t, nodes, "writer", "reader")
			ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
			defer cancel()
			data := func(i int) string { return filepath.Join(c.NodeDir(i), "data") }
			saved := fx.Must(c.Client("writer").WriteFile(ctx, "/small", []byte("text")))
			waitFor(ctx, t, "node 0 has the save", func() bool { return c.Stats(0).Frontend.Size >= saved.Epoch })
			c.CloseClient("writer")
			for i := nodes - 1; i >= 0; i-- {
				c.Stop(i)
				fx.Must(0, os.RemoveAll(filepath.Join(data(i), "blocks")))
			}
			fx.Must(0, node.Rejoin(data(0)))
			c.Restart(0)
			if c.Stats(0).Blocks.Blocks == 0 {
				t.Fatal("the block was set aside with the log")
			}
			for i := 1; i < nodes; i++ {
				c.Restart(i)
			}
			if text, _, err := c.Client("reader").ReadFile(ctx, "/small"); string(text) != "text" {
				t.Fatalf("the file reads %q, %v", text, err)
			}
		})
	}
}
