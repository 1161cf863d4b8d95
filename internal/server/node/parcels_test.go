package node_test

import (
	"fmt"
	"testing"
	"time"

	fx "forkguard.dev/forkguard/internal/lab/fixture"
	"forkguard.dev/forkguard/internal/lab/inproc"
	"forkguard.dev/forkguard/internal/lab/skip"
)

func TestSmallFilesInALargeClusterGetThreeCopiesAndOutliveItsRestart(t *testing.T) {
	skip.Slow(t)
	const nodes, files = 16, 40
	c, ctx := inproc.Start(t, nodes, "writer", "reader"), t.Context()
	for i := range files {
		fx.Must(c.Client("writer").WriteFile(ctx, fmt.Sprint("/", i), fmt.Append(nil, "text ", i)))
	}
	copies := func() (sum int) {
		for i := range nodes {
			sum += int(c.Stats(i).Blocks.Blocks)
		}
		return sum
	}
	for deadline := time.Now().Add(time.Minute); copies() < 3*files; time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("%d files have %d copies", files, copies())
		}
	}
	c.CloseClient("writer")
	for i := range nodes {
		c.Stop(nodes - 1 - i)
	}
	for i := range nodes {
		c.Restart(i)
	}
	for i := range files {
		if data, _, err := c.Client("reader").ReadFile(ctx, fmt.Sprint("/", i)); string(data) != fmt.Sprint("text ", i) {
			t.Fatalf("file %d: %q, %v", i, data, err)
		}
	}
}
