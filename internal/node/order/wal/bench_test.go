package wal

import (
	"crypto/rand"
	"encoding/binary"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
)

// BenchmarkSyncedWrite has five voters on one disk write the same entries.
func BenchmarkSyncedWrite(b *testing.B) {
	stores := map[string]func(*testing.B) func(uint64, []byte) error{
		"wal": func(b *testing.B) func(uint64, []byte) error {
			l, _ := open(b, b.TempDir())
			b.Cleanup(func() { l.Close() })
			return func(index uint64, entry []byte) error { return l.Append(entry, index, true) }
		},
		"pebble": func(b *testing.B) func(uint64, []byte) error {
			db, err := pebble.Open(b.TempDir(), &pebble.Options{MemTableSize: 16 << 20})
			must(b, err)
			b.Cleanup(func() { db.Close() })
			return func(index uint64, entry []byte) error {
				return db.Set(binary.BigEndian.AppendUint64(nil, index), entry, pebble.Sync)
			}
		},
	}
	for _, size := range []int{500, 20000} {
		for name, store := range stores {
			b.Run(fmt.Sprintf("%s/%d", name, size), func(b *testing.B) {
				entry, waits := make([]byte, size), make([]time.Duration, 5*b.N)
				rand.Read(entry)
				var voters sync.WaitGroup
				for v := range 5 {
					write := store(b)
					voters.Go(func() {
						for i := range b.N {
							start := time.Now()
							if err := write(uint64(i), entry); err != nil {
								b.Error(err)
							}
							waits[v*b.N+i] = time.Since(start)
						}
					})
				}
				voters.Wait()
				slices.Sort(waits)
				b.ReportMetric(waits[len(waits)/2].Seconds()*1000, "p50-ms")
				b.ReportMetric(waits[len(waits)*99/100].Seconds()*1000, "p99-ms")
			})
		}
	}
}
