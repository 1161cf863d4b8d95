package blocks

import (
	"sync"
	"testing"
	"time"
)

// BenchmarkSilentZone reports the longest wait of each step of a save and a read, for three seconds after a zone falls silent.
// Run it with -benchtime 1x.
func BenchmarkSilentZone(b *testing.B) {
	var mu sync.Mutex
	longest := map[string]time.Duration{}
	timed := func(step string, do func() error) {
		began := time.Now()
		if err := do(); err != nil {
			b.Error(err)
		}
		mu.Lock()
		defer mu.Unlock()
		longest[step] = max(longest[step], time.Since(began))
	}
	for b.Loop() {
		c := newCluster(b, 39, threeZones, func(c *cluster) { c.timing = usualTiming })
		// Each step has a client of its own, which has learnt nothing from the others.
		work := func(asker, writer, reader service) {
			blocks, names := someBlocks(8, 100<<10)
			timed("missing", func() error { _, err := asker.Missing(c.ctx, names); return err })
			timed("8puts", func() error {
				for i := range blocks {
					timed("put", func() error { return writer.Put(c.ctx, blocks[i:i+1]) })
				}
				return nil
			})
			timed("check", func() error { _, err := c.nodes[0].Lost(c.ctx, names); return err })
			timed("get", func() error { _, err := reader.Get(c.ctx, names[0]); return err })
		}
		var clients sync.WaitGroup
		for range 4 {
			clients.Go(func() {
				asker, writer, reader := c.client(), c.client(), c.client()
				for began := time.Now(); time.Since(began) < 6*time.Second; time.Sleep(200 * time.Millisecond) {
					work(asker, writer, reader)
				}
			})
		}
		time.Sleep(3 * time.Second)
		mu.Lock()
		clear(longest)
		mu.Unlock()
		for _, n := range c.inZones("1") {
			n.paused.Lock()
			b.Cleanup(n.paused.Unlock)
		}
		clients.Wait()
	}
	for step, wait := range longest {
		b.ReportMetric(float64(wait.Milliseconds()), "ms/"+step)
	}
}
