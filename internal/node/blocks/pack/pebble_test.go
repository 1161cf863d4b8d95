package pack

import (
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"forkguard.dev/forkguard/internal/format"
)

type engine interface {
	Put([]Block) error
	Get(format.Hash) ([]byte, error)
	Close() error
}

type pebbleStore struct{ *pebble.DB }

func openPebble(dir string, separate bool) (engine, error) {
	o := &pebble.Options{FormatMajorVersion: pebble.FormatNewest, MemTableSize: 64 << 20, CacheSize: 192 << 20}
	o.CompactionConcurrencyRange = func() (int, int) { return 1, 4 }
	o.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
	o.Levels[0].Compression = func() *sstable.CompressionProfile { return sstable.NoCompression }
	o.Experimental.ValueSeparationPolicy = func() pebble.ValueSeparationPolicy {
		return pebble.ValueSeparationPolicy{Enabled: separate, MinimumSize: 512, MaxBlobReferenceDepth: 100,
			RewriteMinimumAge: time.Hour, TargetGarbageRatio: 0.25}
	}
	db, err := pebble.Open(dir, o)
	return pebbleStore{db}, err
}

func (p pebbleStore) Put(blocks []Block) error {
	batch := p.NewBatch()
	defer batch.Close()
	for _, b := range blocks {
		batch.Set(b.Hash[:], b.Data, nil)
	}
	return batch.Commit(pebble.Sync)
}

func (p pebbleStore) Get(h format.Hash) ([]byte, error) {
	data, closer, err := p.DB.Get(h[:])
	if err != nil {
		return nil, err
	}
	defer closer.Close()
	if format.BlockHash(data) != h {
		return nil, ErrDamaged
	}
	return slices.Clone(data), nil
}

func bytesWritten() (n float64) {
	text, _ := os.ReadFile("/proc/self/io")
	fmt.Sscanf(string(text), "rchar: %f\nwchar: %f", new(float64), &n)
	return n
}

func cpuSeconds() float64 {
	var u syscall.Rusage
	syscall.Getrusage(syscall.RUSAGE_SELF, &u)
	return float64(u.Utime.Nano()+u.Stime.Nano()) / 1e9
}

// BenchmarkEngines has 32 writers put b.N blocks, one in 500 of them large.
func BenchmarkEngines(b *testing.B) {
	for _, name := range []string{"packs", "pebble", "pebble-separated"} {
		b.Run(name, func(b *testing.B) {
			var e engine
			var err error
			if name == "packs" {
				e, err = Open(vfs.Default, b.TempDir())
			} else {
				e, err = openPebble(b.TempDir(), name != "pebble")
			}
			must(b, err)
			names, sizes, took := make([]format.Hash, b.N), make([]int, b.N), make([]time.Duration, b.N)
			written, cpu := bytesWritten(), cpuSeconds()
			var writers sync.WaitGroup
			for w := range 32 {
				writers.Go(func() {
					for i := w; i < b.N; i += 32 {
						if sizes[i] = 100 << rand.N(8); i%500 == 499 {
							sizes[i] = 1 << 20
						}
						block, began := newBlocks(1, sizes[i]), time.Now()
						if err := e.Put(block); err != nil {
							b.Error(err)
						}
						names[i], took[i] = block[0].Hash, time.Since(began)
					}
				})
			}
			writers.Wait()
			b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "put/s")
			b.ReportMetric((cpuSeconds()-cpu)*1e6/float64(b.N), "cpu-µs/put")
			total := 0
			for _, size := range sizes {
				total += size
			}
			b.ReportMetric((bytesWritten()-written)/float64(total), "written/put")
			slices.Sort(took)
			b.ReportMetric(took[b.N/2].Seconds()*1e3, "p50-ms")
			b.ReportMetric(took[b.N*99/100].Seconds()*1e3, "p99-ms")
			began := time.Now()
			for range 20_000 {
				_, err := e.Get(names[rand.N(b.N)])
				must(b, err)
			}
			b.ReportMetric(time.Since(began).Seconds()*1e6/20_000, "µs/get")
			must(b, e.Close())
		})
	}
}
