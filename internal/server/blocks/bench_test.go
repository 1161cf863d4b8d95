package blocks

import (
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"forkguard.dev/forkguard/internal/core/format"
)

func BenchmarkDisks(b *testing.B) { benchmark(b) }
func BenchmarkS3(b *testing.B)    { benchmark(b, onS3(b)) }

// benchmark runs five nodes in this process, on the real disk.
func benchmark(b *testing.B, options ...func(*cluster)) {
	run := func(title string, size, workers int, prepare func(*cluster, [][]byte, []format.Hash) func(int) error) {
		b.Run(title, func(b *testing.B) {
			c := newCluster(b, 5, append(options, func(c *cluster) {
				c.timing, c.newDisk = usualTiming, func() (vfs.FS, string) { return vfs.Default, b.TempDir() }
			})...)
			blocks, names := someBlocks(b.N, size)
			b.SetBytes(int64(size))
			measure(b, workers, prepare(c, blocks, names))
		})
	}
	nodePuts := func(c *cluster, blocks [][]byte, _ []format.Hash) func(int) error {
		return func(i int) error { return c.nodes[i%5].Put(c.ctx, blocks[i:i+1]) }
	}
	nodeGets := func(pause bool) func(*cluster, [][]byte, []format.Hash) func(int) error {
		return func(c *cluster, blocks [][]byte, names []format.Hash) func(int) error {
			c.must(c.client().Put(c.ctx, blocks))
			if pause {
				timer := time.AfterFunc(50*time.Millisecond, c.nodes[4].paused.Lock)
				c.Cleanup(func() {
					if !timer.Stop() {
						c.nodes[4].paused.Unlock()
					}
				})
			}
			return func(i int) error { _, err := c.nodes[rand.N(4)].Get(c.ctx, names[i]); return err }
		}
	}
	run("small/put/alone", 2000, 1, nodePuts)
	run("small/put/busy", 2000, 32, nodePuts)
	run("small/get/alone", 2000, 1, nodeGets(false))
	run("small/get/busy", 2000, 16, nodeGets(false))
	run("small/get/paused", 2000, 16, nodeGets(true))
	run("large/put", 1<<20, 16, func(c *cluster, blocks [][]byte, _ []format.Hash) func(int) error {
		client := c.client()
		return func(i int) error { return client.Put(c.ctx, blocks[i:i+1]) }
	})
	run("large/get", 1<<20, 16, func(c *cluster, blocks [][]byte, names []format.Hash) func(int) error {
		client := c.client()
		c.must(client.Put(c.ctx, blocks))
		return func(i int) error { _, err := client.Get(c.ctx, names[i]); return err }
	})
}

func measure(b *testing.B, workers int, op func(int) error) {
	took := make([]time.Duration, b.N)
	var running sync.WaitGroup
	b.ResetTimer()
	for w := range workers {
		running.Go(func() {
			for i := w; i < b.N; i += workers {
				began := time.Now()
				if err := op(i); err != nil {
					b.Error(err)
					return
				}
				took[i] = time.Since(began)
			}
		})
	}
	running.Wait()
	b.StopTimer()
	slices.Sort(took)
	b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "op/s")
	for unit, i := range map[string]int{"p50-ms": b.N / 2, "p99-ms": b.N * 99 / 100, "max-ms": b.N - 1} {
		b.ReportMetric(took[i].Seconds()*1000, unit)
	}
}
