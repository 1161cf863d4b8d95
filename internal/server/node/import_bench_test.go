package node_test

import (
	"context"
	"flag"
	"fmt"
	"math"
	"path"
	"strings"
	"sync"
	"testing"
	"time"

	"forkguard.dev/forkguard/client"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
	"forkguard.dev/forkguard/internal/lab/inproc"
)

var (
	importedFiles = flag.Int("files", 100_000, "that BenchmarkAfterImport puts")
	filesPerDir   = flag.Int("per-dir", math.MaxInt, "how many of them share a directory")
)

func importedPath(file int) string { return fmt.Sprint("/big/", file / *filesPerDir, "/", file) }

// BenchmarkAfterImport times a colleague's first operations after one user has imported files.
// If nobody else was at work meanwhile, the import has too few vouches, and the colleague must replay it.
//
//	go test ./internal/server/node -run - -bench AfterImport -benchtime 1x -files 1000000
func BenchmarkAfterImport(b *testing.B) {
	b.Run("vouched", func(b *testing.B) { afterImport(b, true, false) })
	b.Run("alone", func(b *testing.B) { afterImport(b, false, false) })
	b.Run("restarted", func(b *testing.B) { afterImport(b, false, true) }) // so the node has kept no witness
}

func afterImport(b *testing.B, isVouched, restarts bool) {
	ctx, c := b.Context(), inproc.Start(b, 1)
	timed := func(what string, work func()) {
		began := time.Now()
		work()
		b.ReportMetric(time.Since(began).Seconds(), what+"-s")
	}
	fx.Must(c.Client("bob").Apply(ctx, client.Mkdir("/big", client.Attr{})))
	c.CloseClient("bob")
	working, stop := context.WithCancel(ctx)
	var carol sync.WaitGroup
	carol.Go(func() {
		for ; isVouched && working.Err() == nil; time.Sleep(100 * time.Millisecond) {
			fx.Must(c.Client("carol").WriteFile(ctx, "/carol", nil))
		}
	})
	var halfWay uint64
	timed("import", func() { halfWay = importFiles(ctx, c.Client("alice")) })
	stop()
	carol.Wait()
	c.CloseClient("alice")
	c.CloseClient("carol")
	if restarts {
		c.Stop(0)
		c.Restart(0)
		for !c.Stats(0).Ready() {
			time.Sleep(10 * time.Millisecond)
		}
	}

	timed("stat", func() { fx.Must(c.Client("bob").Stat(ctx, importedPath(0))) })
	bob := c.Client("bob")
	log := func(file int, toTheEnd bool) {
		fx.Must(0, bob.Log(importedPath(file)).Each(ctx, func(client.Version) bool { return toTheEnd }))
	}
	timed("log-versions", func() { log(*importedFiles*95/100, false) })
	timed("log", func() { log(*importedFiles*9/10, true) }) // which also reads the import, to prove that the path was empty before
	timed("old-stat", func() { fx.Must(fx.Must(bob.ViewAt(ctx, halfWay)).Stat(ctx, importedPath(0))) })
}

// importFiles returns the epoch at which half of them were there.
func importFiles(ctx context.Context, c *client.Client) (halfWay uint64) {
	const perUpdate = 1000
	empty := fx.Must(c.Upload(ctx, "/big/0", new(strings.Reader)))
	for first := 0; first < *importedFiles; first += perUpdate {
		var changes []client.Change
		for i := range perUpdate {
			name := importedPath(first + i)
			if (first+i)%*filesPerDir == 0 {
				changes = append(changes, client.Mkdir(path.Dir(name), client.Attr{}))
			}
			changes = append(changes, client.Write(name, empty, client.Attr{}))
		}
		if saved := fx.Must(c.ApplyPatiently(ctx, changes...)); first <= *importedFiles/2 {
			halfWay = saved.Epoch
		}
	}
	return halfWay
}
