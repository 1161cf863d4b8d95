package pack

import (
	"runtime"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// BenchmarkOpen opens a store of b.N blocks: try -benchtime 7000000x.
func BenchmarkOpen(b *testing.B) {
	dir := b.TempDir()
	s, err := Open(vfs.Default, dir)
	must(b, err)
	for range b.N {
		must(b, s.Write(newBlocks(1, 100)))
	}
	must(b, s.Close())

	began := time.Now()
	s, err = Open(vfs.Default, dir)
	must(b, err)
	b.ReportMetric(time.Since(began).Seconds(), "s/open")
	var memory runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&memory)
	b.ReportMetric(float64(memory.HeapAlloc)/1e6, "MB-heap")
	must(b, s.Close())
}
