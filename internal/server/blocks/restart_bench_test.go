package blocks

import (
	"encoding/binary"
	"flag"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/server/blocks/pack"
)

var storedBlocks = flag.Int("blocks", 1_000_000, "on each node of BenchmarkRestart")

// BenchmarkRestart times a node's start until its refill has ended, on real disks.
//
//	go test ./internal/server/blocks -run - -bench Restart -benchtime 1x -blocks 10000000
func BenchmarkRestart(b *testing.B) {
	c := newCluster(b, 3, func(c *cluster) {
		c.timing = usualTiming
		c.ctx = b.Context()
		c.newDisk = func() (vfs.FS, string) { return vfs.Default, b.TempDir() + "/blocks" }
	})
	n, stored := c.nodes[0], 0
	add := func(count int, nodes ...*testNode) {
		var adding sync.WaitGroup
		for _, n := range nodes {
			adding.Go(func() {
				for i := range count {
					data := binary.BigEndian.AppendUint64(nil, uint64(stored+i))
					n.disk.Write([]pack.Block{{Hash: format.BlockHash(data), Data: data, Used: time.Now().Add(-time.Hour)}})
				}
			})
		}
		adding.Wait()
		stored += count
	}
	restart := func(what string, meanwhile func()) {
		c.stop(n)
		meanwhile()
		began := time.Now()
		c.start(n)
		b.ReportMetric(time.Since(began).Seconds(), what+"-open-s")
		c.eventually("it is refilled", n.Refilled)
		b.ReportMetric(time.Since(began).Seconds(), what+"-ready-s")
		if n.disk.Count() != int64(stored) {
			b.Fatalf("it has %d blocks of %d", n.disk.Count(), stored)
		}
	}
	for _, n := range c.nodes {
		c.eventually("the first refill", n.Refilled)
	}
	add(*storedBlocks, c.nodes...)
	restart("whole", func() { time.Sleep(2 * time.Second) })
	restart("missed30k", func() { add(30_000, c.nodes[1:]...) })
	restart("swept", func() {
		go c.nodes[1].Sweep(c.ctx, func(format.Hash) bool { return true }, time.Now())
	})
}
